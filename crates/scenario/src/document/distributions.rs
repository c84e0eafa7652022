//! Values that each host draws: a choice by weights, and a quantity with a skewed distribution.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::{self, Error as _, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelock_protocol::random::Random;

use super::units::{Count, Drawn, Fraction, Quantity};
use super::values::from_scalar;

/// Three thirds may be written as 33.3% each.
const TOLERANCE: Fraction = Fraction(Fraction::WHOLE.0 / 1000);
const SKEW_KEYS: [&str; 5] = ["median", "p90", "p99", "min", "max"];
/// The upper percentiles of a skewed distribution, each with its distance from the median in standard deviations.
const PERCENTILES: [(&str, f64); 2] =
    [("p90", 1.281_551_565_544_600_4), ("p99", 2.326_347_874_040_840_8)];

/// One of the things that a [`Choice`] is among.
pub trait Alternative: FromStr<Err = String> + fmt::Display {
    /// Alternatives are kept in this order, and then in that of their texts, so the order in the file changes no draw.
    fn rank(&self) -> (i128, i128) {
        (0, 0)
    }
}

impl<T: Quantity> Alternative for Drawn<T> {
    fn rank(&self) -> (i128, i128) {
        (self.low.number(), self.high.number())
    }
}

/// An alternative that only the rest of the scenario can check, such as a region.
#[derive(Clone, Debug)]
pub struct Name(pub String);

impl FromStr for Name {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Ok(Self(text.into()))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Alternative for Name {}

#[derive(Clone, Copy, Debug)]
pub struct Truth(pub bool);

impl FromStr for Truth {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse()
            .map(Self)
            .map_err(|_| format!("`{text}` is no truth value; write `true` or `false`"))
    }
}

impl fmt::Display for Truth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Alternative for Truth {}

/// A value, a list of equally likely ones, or a mapping that gives each its share: `{ a: 70%, b: 30% }`.
#[derive(Clone, Debug)]
pub struct Choice<T> {
    /// Never empty.
    weighted: Vec<(T, u64)>,
    has_shares: bool,
}

impl<T: Alternative> Choice<T> {
    fn read(written: Written) -> Result<Self, String> {
        let (mut weighted, has_shares) = match written {
            Written::Value(text) => (vec![(text.parse()?, 1)], false),
            Written::List(texts) => {
                let read = texts.iter().map(|text| Ok((text.parse()?, 1)));
                (read.collect::<Result<Vec<(T, u64)>, String>>()?, false)
            }
            Written::Mapping(entries) => (shares(&entries)?, true),
        };
        if weighted.is_empty() {
            return Err("there is nothing to choose from; give at least one value".into());
        }
        weighted.sort_by_cached_key(|(value, _)| (value.rank(), value.to_string()));
        Ok(Self { weighted, has_shares })
    }

    pub fn alternatives(&self) -> impl Iterator<Item = &T> + Clone {
        self.weighted.iter().map(|(value, _)| value)
    }

    /// Returns the value, if there is no other.
    pub fn only(&self) -> Option<&T> {
        self.alternatives().next().filter(|_| self.weighted.len() == 1)
    }

    /// A single value takes nothing from `random`.
    pub fn draw(&self, random: &mut Random) -> &T {
        if let Some(value) = self.only() {
            return value;
        }
        let mut left = random.below(self.weighted.iter().map(|(_, weight)| weight).sum());
        for (value, weight) in &self.weighted {
            match left.checked_sub(*weight) {
                Some(rest) => left = rest,
                None => return value,
            }
        }
        unreachable!("the draw is below the sum of the weights")
    }
}

fn shares<T: Alternative>(entries: &[(String, String)]) -> Result<Vec<(T, u64)>, String> {
    let mut weighted = Vec::new();
    for (value, share) in entries {
        let parsed = value.parse()?;
        let no_share = |_| format!("`{share}` is no share for `{value}`; write one such as `30%`");
        weighted.push((parsed, share.parse::<Fraction>().map_err(no_share)?.0));
    }
    let sum: u64 = weighted.iter().map(|(_, weight)| weight).sum();
    if sum.abs_diff(Fraction::WHOLE.0) > TOLERANCE.0 {
        let percent = sum as f64 * 100.0 / Fraction::WHOLE.0 as f64;
        return Err(format!("these shares add up to {percent}%; make them add up to 100%"));
    }
    Ok(weighted)
}

impl<T: Alternative> Serialize for Choice<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Some(value) = self.only() {
            serializer.collect_str(value)
        } else if self.has_shares {
            let shares = self.weighted.iter();
            serializer.collect_map(
                shares.map(|(value, share)| (value.to_string(), Fraction(*share).to_string())),
            )
        } else {
            serializer.collect_seq(self.alternatives().map(T::to_string))
        }
    }
}

/// A quantity's distribution: a [`Choice`] of values and ranges, or a log-normal one.
#[derive(Clone, Debug)]
pub struct Spread<T> {
    /// No draw is outside these two.
    pub low: T,
    pub high: T,
    shape: Shape<T>,
}

#[derive(Clone, Debug)]
enum Shape<T> {
    Mixed(Choice<Drawn<T>>),
    /// `upper` is the value at that place of [`PERCENTILES`].
    LogNormal {
        median: T,
        percentile: usize,
        upper: T,
    },
}

impl<T: Quantity> Spread<T> {
    fn read(written: Written) -> Result<Self, String> {
        if let Written::Mapping(entries) = &written
            && entries
                .iter()
                .any(|(key, _)| key.starts_with(|first: char| first.is_ascii_alphabetic()))
        {
            return Self::log_normal(entries);
        }
        let choice = Choice::<Drawn<T>>::read(written)?;
        let ends =
            choice.alternatives().flat_map(|range| [range.low.number(), range.high.number()]);
        let [low, high] =
            [ends.clone().min(), ends.max()].map(|end| T::from_number(end.unwrap_or(0)));
        Ok(Self { low, high, shape: Shape::Mixed(choice) })
    }

    fn log_normal(entries: &[(String, String)]) -> Result<Self, String> {
        if let Some((key, _)) = entries.iter().find(|(key, _)| !SKEW_KEYS.contains(&key.as_str())) {
            return Err(format!("unknown key `{key}`; {}", crate::error::suggest(key, SKEW_KEYS)));
        }
        let given = |wanted: &str| {
            entries
                .iter()
                .find(|(key, _)| key == wanted)
                .map(|(_, text)| text.parse::<T>())
                .transpose()
        };
        let (Some(median), (percentile, upper)) = (
            given("median")?,
            match [given("p90")?, given("p99")?] {
                [Some(upper), None] => (0, upper),
                [None, Some(upper)] => (1, upper),
                _ => {
                    return Err(
                        "a skewed draw has one upper percentile; give it either `p90` or `p99`"
                            .into(),
                    );
                }
            },
        ) else {
            return Err("a skewed draw needs its `median`; add that".into());
        };
        if median.number() == 0 || upper.number() < median.number() {
            let name = PERCENTILES[percentile].0;
            return Err(format!(
                "no distribution has these values; keep `median` above zero, and `{name}` above that"
            ));
        }
        let low = given("min")?.unwrap_or(T::from_number(median.number().min(Self::STEP)));
        let high = given("max")?.unwrap_or(T::from_number(T::MAX));
        if low.number() > median.number() || high.number() < upper.number() {
            return Err("the limits cut a percentile off; keep `min` below the median, and `max` above both".into());
        }
        Ok(Self { low, high, shape: Shape::LogNormal { median, percentile, upper } })
    }

    /// Skewed draws are rounded to this many base units, which reads better.
    const STEP: i128 = 1000;

    pub fn draw(&self, random: &mut Random) -> T {
        match &self.shape {
            Shape::Mixed(choice) => choice.draw(random).draw(random),
            Shape::LogNormal { median, percentile, upper } => {
                let [median, upper] = [median, upper].map(|value| value.number() as f64);
                let sigma = libm::log(upper / median) / PERCENTILES[*percentile].1;
                let value = (median * libm::exp(sigma * standard_normal(random))) as i128;
                let rounded = value.saturating_add(Self::STEP / 2) / Self::STEP * Self::STEP;
                T::from_number(rounded.clamp(self.low.number(), self.high.number()))
            }
        }
    }

    /// Draws again, given that the value is at least `least`. Returns `None` if that is all but impossible.
    pub fn draw_from(&self, least: T, random: &mut Random) -> Option<T> {
        const TRIES: usize = 10_000;
        if let Shape::Mixed(choice) = &self.shape
            && let Some(&Drawn { low, high }) = choice.only()
        {
            let low = T::from_number(low.number().max(least.number()));
            return (low.number() <= high.number()).then(|| Drawn { low, high }.draw(random));
        }
        (0..TRIES).map(|_| self.draw(random)).find(|value| value.number() >= least.number())
    }
}

/// By Box and Muller. `libm` rounds alike on all machines, which the system's library doesn't.
fn standard_normal(random: &mut Random) -> f64 {
    let mut uniform = || ((random.draw() >> 11) + 1) as f64 / (1_u64 << 53) as f64;
    libm::sqrt(-2.0 * libm::log(uniform())) * libm::cos(std::f64::consts::TAU * uniform())
}

impl<T: Quantity> Serialize for Spread<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.shape {
            Shape::Mixed(choice) => choice.serialize(serializer),
            Shape::LogNormal { median, percentile, upper } => {
                let max = (self.high.number() < T::MAX).then_some(("max", &self.high));
                let keys =
                    [("median", median), (PERCENTILES[*percentile].0, upper), ("min", &self.low)];
                serializer.collect_map(
                    keys.into_iter().chain(max).map(|(key, value)| (key, value.to_string())),
                )
            }
        }
    }
}

/// How many of a fault's hosts it strikes: a count or a share, or a range of either.
#[derive(Clone, Copy, Debug)]
pub enum Pick {
    Count(Drawn<Count>),
    Share(Drawn<Fraction>),
}

impl Pick {
    /// A share is rounded to the nearest count, but never down to none.
    pub fn among(self, hosts: usize) -> Drawn<Count> {
        let count = |Fraction(share)| {
            let nearest = (share * hosts as u64 + Fraction::WHOLE.0 / 2) / Fraction::WHOLE.0;
            Count(nearest.max((share > 0).into()))
        };
        match self {
            Self::Count(range) => range,
            Self::Share(Drawn { low, high }) => Drawn { low: count(low), high: count(high) },
        }
    }
}

impl FromStr for Pick {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.ends_with(['%', 'm', 'b']) {
            text.parse().map(Self::Share)
        } else {
            text.parse().map(Self::Count)
        }
    }
}

impl Serialize for Pick {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Count(range) => range.serialize(serializer),
            Self::Share(range) => range.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Pick {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        from_scalar(deserializer)
    }
}

/// The three shapes that YAML gives a distribution, with each scalar as text.
enum Written {
    Value(String),
    List(Vec<String>),
    Mapping(Vec<(String, String)>),
}

/// Calls `read` while the parser still knows the place, for its errors.
struct WrittenVisitor<T, F>(F, PhantomData<T>);

impl<'de, T, F: FnOnce(Written) -> Result<T, String>> Visitor<'de> for WrittenVisitor<T, F> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a value, a list of values, or a mapping from values to shares")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        self.0(Written::Value(text.into())).map_err(E::custom)
    }

    fn visit_bool<E: de::Error>(self, truth: bool) -> Result<T, E> {
        self.visit_str(&truth.to_string())
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<T, E> {
        self.visit_str(&number.to_string())
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<T, E> {
        self.visit_str(&number.to_string())
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<T, E> {
        self.visit_str(&number.to_string())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, values: A) -> Result<T, A::Error> {
        let texts = Vec::deserialize(de::value::SeqAccessDeserializer::new(values))?;
        self.0(Written::List(texts)).map_err(A::Error::custom)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<T, A::Error> {
        let mut entries = Vec::new();
        while let Some(entry) = map.next_entry()? {
            entries.push(entry);
        }
        self.0(Written::Mapping(entries)).map_err(A::Error::custom)
    }
}

impl<'de, T: Alternative> Deserialize<'de> for Choice<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(WrittenVisitor(Self::read, PhantomData))
    }
}

impl<'de, T: Quantity> Deserialize<'de> for Spread<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(WrittenVisitor(Self::read, PhantomData))
    }
}

macro_rules! inline_schema {
    ($name:ident $(<$parameter:ident>)?, $types:tt) => {
        impl$(<$parameter>)? JsonSchema for $name$(<$parameter>)? {
            fn inline_schema() -> bool {
                true
            }

            fn schema_name() -> Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                json_schema!({ "type": $types })
            }
        }
    };
}

inline_schema!(Choice<T>, ["string", "number", "boolean", "array", "object"]);
inline_schema!(Spread<T>, ["string", "number", "array", "object"]);
inline_schema!(Pick, ["string", "number"]);
