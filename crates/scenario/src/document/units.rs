//! Quantities with units, such as `2.5 ms` and `100 Mbit`, and ranges of them. All are exact
//! integers of a base unit, and each prints in a form that reads back to the same value.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelock_protocol::random::Random;
use tidelock_protocol::world::Chance;
use tidelock_protocol::{Instant, Span};

use super::values::from_scalar;

const BILLION: u64 = 1_000_000_000;

const TIME_UNITS: &[(&[&str], u64)] = &[
    (&["h", "hr", "hrs", "hour", "hours"], 3600 * BILLION),
    (&["min", "m", "mins", "minute", "minutes"], 60 * BILLION),
    (&["s", "", "sec", "secs", "second", "seconds"], BILLION),
    (&["ms", "millisecond", "milliseconds"], 1_000_000),
    (&["us", "μs", "µs", "microsecond", "microseconds"], 1_000),
    (&["ns", "nanosecond", "nanoseconds"], 1),
    (&["d", "day", "days"], 24 * 3600 * BILLION),
];

const PREFIXES: &[(&[&str], u64)] = &[
    (&["T", "tera"], 1000 * BILLION),
    (&["G", "giga"], BILLION),
    (&["M", "mega"], 1_000_000),
    (&["K", "k", "kilo"], 1_000),
    (&[""], 1),
    (&["Ti", "tebi"], 1 << 40),
    (&["Gi", "gibi"], 1 << 30),
    (&["Mi", "mebi"], 1 << 20),
    (&["Ki", "kibi"], 1 << 10),
];

const FRACTION_UNITS: &[(&[&str], u64)] =
    &[(&[""], BILLION), (&["%"], BILLION / 100), (&["ppm"], 1_000), (&["ppb"], 1)];

/// Nanoseconds. A bare number is seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

/// Bits a second, never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bandwidth(pub u64);

/// Hertz, at least a thousand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frequency(pub u64);

/// Bytes.
#[derive(Clone, Copy, Debug)]
pub struct Size(pub u64);

/// Parts per billion, at most a billion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fraction(pub u64);

/// A whole number of things.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Count(pub u64);

pub trait Quantity: Copy + fmt::Display + FromStr<Err = String> {
    const EXAMPLE: &str;
    /// Whether the base unit is so small that draws may be rounded to thousands of it.
    const IS_FINE: bool = true;
    /// The largest that can be written.
    const MAX: i128 = i64::MAX as i128;
    fn number(self) -> i128;
    fn from_number(number: i128) -> Self;
}

macro_rules! quantity {
    ($($name:ident: $example:literal $(up to $max:expr)?),*) => {$(
        impl Quantity for $name {
            const EXAMPLE: &str = $example;
            $(const MAX: i128 = $max as i128;)?

            fn number(self) -> i128 {
                self.0.into()
            }

            fn from_number(number: i128) -> Self {
                Self(number as u64)
            }
        }
    )*};
}

quantity!(Time: "250 ms", Bandwidth: "100 Mbit", Frequency: "2 GHz", Fraction: "0.5%" up to BILLION, Size: "256 MiB");

impl Quantity for Count {
    const EXAMPLE: &str = "3";
    const IS_FINE: bool = false;

    fn number(self) -> i128 {
        self.0.into()
    }

    fn from_number(number: i128) -> Self {
        Self(number as u64)
    }
}

impl Time {
    pub fn span(self) -> Span {
        Span::from_nanos(self.0)
    }

    pub fn instant(self) -> Instant {
        Instant::from_nanos(self.0)
    }
}

impl Fraction {
    pub const WHOLE: Self = Self(BILLION);

    pub fn chance(self) -> Chance {
        Chance(self.0 as u32)
    }
}

impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (number, unit) = split_unit(text);
        let nanos = scale(number, unit, TIME_UNITS).filter(|&nanos| nanos <= i64::MAX as u64);
        nanos.map(Self).ok_or_else(|| {
            format!("`{text}` is not a time; write a number and ns, us, ms, s, min or h: `250 ms`")
        })
    }
}

impl FromStr for Bandwidth {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (number, unit) = split_unit(text);
        let prefix = ["bits", "bit/s", "bit"].iter().find_map(|bit| unit.strip_suffix(bit));
        match scale(number, prefix.unwrap_or(unit).trim_end(), PREFIXES) {
            Some(0) => Err("a bandwidth can't be zero; cut a host off with a `partition`".into()),
            Some(bits) => Ok(Self(bits)),
            None => Err(format!(
                "`{text}` is not a bandwidth; write a number and bit, Kbit, Mbit or Gbit: `100 Mbit`"
            )),
        }
    }
}

impl FromStr for Frequency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (number, unit) = split_unit(text);
        let hertz = unit.strip_suffix("Hz").and_then(|prefix| scale(number, prefix, PREFIXES));
        hertz.filter(|&hertz| hertz >= 1000).map(Self).ok_or_else(|| {
            format!("`{text}` is not a speed; write at least 1 kHz, in kHz, MHz or GHz: `500 MHz`")
        })
    }
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (number, unit) = split_unit(text);
        let bytes = unit.strip_suffix('B').and_then(|prefix| scale(number, prefix, PREFIXES));
        bytes.map(Self).ok_or_else(|| {
            format!("`{text}` is not a size; write a number and MB, MiB, GB or GiB: `4 GiB`")
        })
    }
}

impl FromStr for Fraction {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (number, unit) = split_unit(text);
        let parts = scale(number, unit, FRACTION_UNITS).filter(|&parts| parts <= BILLION);
        parts.map(Self).ok_or_else(|| {
            format!(
                "`{text}` is not a fraction; write a number from 0 to 1, or `0.5%`, or `20 ppm`"
            )
        })
    }
}

impl FromStr for Count {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let count = text.parse::<u32>().map(|count| Self(count.into()));
        count.map_err(|_| format!("`{text}` is not a count; write a whole number, such as `3`"))
    }
}

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

fn split_unit(text: &str) -> (&str, &str) {
    let text = text.trim();
    let number = text.trim_end_matches(|last: char| !last.is_ascii_digit());
    (number, text[number.len()..].trim_start())
}

/// A decimal number of `unit`s in base units, to the nearest.
fn scale(number: &str, unit: &str, units: &[(&[&str], u64)]) -> Option<u64> {
    let factor = units.iter().find(|(names, _)| names.contains(&unit))?.1;
    let (decimal, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    let fraction = fraction.get(..20).unwrap_or(fraction);
    let digits = whole.bytes().chain(fraction.bytes()).try_fold(0_u128, |value, digit| {
        value.checked_mul(10)?.checked_add(char::from(digit).to_digit(10)?.into())
    });
    let value = digits.filter(|_| !decimal.is_empty())?.checked_mul(factor.into())?;
    let exponent = i32::from(exponent.parse::<i16>().ok()?) - fraction.len() as i32;
    let value = match 10_u128.checked_pow(exponent.unsigned_abs()) {
        Some(power) if exponent < 0 => value.checked_add(power / 2)? / power,
        None if exponent < 0 => 0,
        power => value.checked_mul(power?)?,
    };
    value.try_into().ok()
}

/// Writes `value` in the first of `units` that divides it.
fn write_in(f: &mut fmt::Formatter<'_>, value: u64, units: &[(&[&str], u64)]) -> fmt::Result {
    let (names, factor) =
        units.iter().find(|unit| value.is_multiple_of(unit.1)).ok_or(fmt::Error)?;
    write!(f, "{}{}", value / factor, names[0])
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_in(f, self.0, &TIME_UNITS[2..])
    }
}

impl fmt::Display for Bandwidth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_in(f, self.0, PREFIXES)?;
        f.write_str("bit")
    }
}

impl fmt::Display for Frequency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_in(f, self.0, PREFIXES)?;
        f.write_str("Hz")
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}B", self.0)
    }
}

impl Serialize for Size {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl Serialize for Fraction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl fmt::Display for Fraction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_in(f, self.0, &FRACTION_UNITS[1..])
    }
}

/// A quantity that may have a minus sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signed<T> {
    negative: bool,
    size: T,
}

impl<T: Quantity> Quantity for Signed<T> {
    const EXAMPLE: &str = T::EXAMPLE;

    fn number(self) -> i128 {
        if self.negative { -self.size.number() } else { self.size.number() }
    }

    fn from_number(number: i128) -> Self {
        Self { negative: number < 0, size: T::from_number(number.abs()) }
    }
}

impl<T: Quantity> FromStr for Signed<T> {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let size = text.strip_prefix(['-', '+']).unwrap_or(text).parse()?;
        Ok(Self { negative: text.starts_with('-'), size })
    }
}

impl<T: Quantity> fmt::Display for Signed<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", if self.negative { "-" } else { "" }, self.size)
    }
}

/// A value, or a range `low..high` with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Drawn<T> {
    pub low: T,
    pub high: T,
}

impl<T: Quantity> Drawn<T> {
    pub fn exactly(value: T) -> Self {
        Self { low: value, high: value }
    }

    /// Uniform, in steps of a thousand base units where the ends allow, which reads better.
    pub fn draw(self, random: &mut Random) -> T {
        let (low, high) = (self.low.number(), self.high.number());
        let step = if T::IS_FINE && low % 1000 == 0 && high % 1000 == 0 { 1000 } else { 1 };
        let choices = u64::try_from((high - low) / step + 1).unwrap_or(u64::MAX);
        T::from_number(low + step * i128::from(random.below(choices)))
    }
}

impl<T: Quantity> FromStr for Drawn<T> {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let Some((low, high)) = text.split_once("..") else {
            return text.parse().map(Self::exactly);
        };
        let (low, high) = (low.trim(), high.trim());
        let ((low_number, low_unit), (_, high_unit)) = (split_unit(low), split_unit(high));
        if low_unit.is_empty() && !high_unit.is_empty() && !matches!(low_number, "0" | "") {
            return Err(format!("`{low}` has no unit; write `{low}{high_unit}..{high}`"));
        }
        let range = Self { low: low.parse()?, high: high.parse()? };
        if range.low.number() > range.high.number() {
            return Err(format!("this range runs backwards; write `{high}..{low}`"));
        }
        Ok(range)
    }
}

impl<T: Quantity> fmt::Display for Drawn<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.low.number() == self.high.number() {
            return self.low.fmt(f);
        }
        write!(f, "{}..{}", self.low, self.high)
    }
}

impl<T: Quantity> Serialize for Drawn<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de, T: Quantity> Deserialize<'de> for Drawn<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        from_scalar(deserializer)
    }
}

impl<T: Quantity> JsonSchema for Drawn<T> {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "Drawn".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "type": ["string", "number"], "examples": [T::EXAMPLE] })
    }
}

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
