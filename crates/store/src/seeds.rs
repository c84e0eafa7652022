//! A set of seeds, written like `1..2000` or `7,41,100..199`. Ranges include both ends.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A sweep keeps about a hundred bytes in memory for each.
pub(crate) const MAX_SEEDS: u64 = 10_000_000;

/// It holds the first and last of each run of consecutive seeds, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>")]
pub struct Seeds(Vec<(u64, u64)>);

impl Seeds {
    pub fn ranges(&self) -> Vec<(u64, u64)> {
        self.0.clone()
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> + use<> {
        self.ranges().into_iter().flat_map(|(first, last)| first..=last)
    }

    pub fn contains(&self, seed: u64) -> bool {
        let range = self.0.get(self.0.partition_point(|&(_, last)| last < seed));
        range.is_some_and(|&(first, _)| first <= seed)
    }

    pub fn len(&self) -> usize {
        let lengths =
            self.0.iter().map(|(first, last)| ((last - first) as usize).saturating_add(1));
        lengths.fold(0, usize::saturating_add)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn union(&self, other: &Self) -> Self {
        [self.ranges(), other.ranges()].concat().into()
    }

    /// It is quick if `seed` is the largest so far.
    pub fn insert(&mut self, seed: u64) {
        let start = self.0.partition_point(|&(_, last)| last.saturating_add(1) < seed);
        let end = self.0.partition_point(|&(first, _)| first <= seed.saturating_add(1));
        let join =
            |(first, last): (u64, u64), other: &(u64, u64)| (first.min(other.0), last.max(other.1));
        let joined = self.0[start..end].iter().fold((seed, seed), join);
        self.0.splice(start..end, [joined]);
    }

    /// The first and last of one range, or of one seed.
    pub fn range(text: &str) -> Result<(u64, u64), String> {
        let number = |text: &str| {
            text.trim().parse::<u64>().map_err(|_| "write seeds like 1..2000 or 7,41".to_owned())
        };
        let (first, last) = text.split_once("..").unwrap_or((text, text));
        match (number(first)?, number(last)?) {
            (first, last) if first <= last => Ok((first, last)),
            _ => Err(format!("{text} holds no seed; put the smaller end first")),
        }
    }

    /// Fails if they are more than a store may hold.
    pub(crate) fn of_ranges(ranges: Vec<(u64, u64)>) -> Result<Self, String> {
        let seeds = Some(Self::from(ranges)).filter(|seeds| seeds.len() as u64 <= MAX_SEEDS);
        seeds.ok_or_else(|| format!("a store holds {MAX_SEEDS} seeds at most"))
    }
}

/// The ranges may overlap, and come in any order.
impl From<Vec<(u64, u64)>> for Seeds {
    fn from(mut ranges: Vec<(u64, u64)>) -> Self {
        ranges.retain(|(first, last)| first <= last);
        ranges.sort_unstable();
        ranges.dedup_by(|(first, last), (_, end)| {
            let touches = *first <= end.saturating_add(1);
            *end = if touches { *last.max(end) } else { *end };
            touches
        });
        Self(ranges)
    }
}

impl FromIterator<u64> for Seeds {
    fn from_iter<I: IntoIterator<Item = u64>>(seeds: I) -> Self {
        Vec::from_iter(seeds.into_iter().map(|seed| (seed, seed))).into()
    }
}

impl FromStr for Seeds {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_thousands = |part: &str| {
            part.starts_with('0') && part.bytes().take_while(u8::is_ascii_digit).count() == 3
        };
        if text.split(',').skip(1).any(is_thousands) {
            return Err("a comma separates seeds; write 2000, and not 2,000".into());
        }
        if is_range_of_thousands(text) {
            let (range, list) = (text.replace(',', ""), as_plain_list(text));
            return Err(format!(
                "a comma separates seeds; write {range} for one range, or {list} for a list"
            ));
        }
        Self::of_ranges(text.split(',').map(Self::range).collect::<Result<_, _>>()?)
    }
}

/// Whether a list can also be read as one range whose numbers have commas, as `1..2,500` can.
fn is_range_of_thousands(text: &str) -> bool {
    let is_grouped = |number: &str| match number.split_once(',') {
        Some((head, rest)) => head.len() <= 3 && rest.split(',').all(|group| group.len() == 3),
        None => true,
    };
    text.split_once("..")
        .is_some_and(|(first, last)| last.contains(',') && is_grouped(first) && is_grouped(last))
        && Seeds::range(&text.replace(',', "")).is_ok()
}

/// Writes the last seed of such a list as a range, which leaves only one reading.
fn as_plain_list(text: &str) -> String {
    format!("{text}..{}", text.rsplit(',').next().unwrap_or_default())
}

/// A precision, as in `{:.8}`, limits the number of ranges.
impl fmt::Display for Seeds {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let most = formatter.precision().unwrap_or(usize::MAX);
        let ranges = self.0.iter().take(most).map(|(first, last)| match first == last {
            true => first.to_string(),
            false => format!("{first}..{last}"),
        });
        let text =
            Vec::from_iter(ranges.chain((self.0.len() > most).then(|| "…".into()))).join(",");
        formatter.write_str(&if is_range_of_thousands(&text) { as_plain_list(&text) } else { text })
    }
}

#[test]
fn a_list_that_is_also_a_range_of_thousands_is_neither_read_nor_printed() {
    for text in ["1..2,500", "0..65,535", "1,500..2,500", "1..1,250,500"] {
        assert!(text.parse::<Seeds>().unwrap_err().contains(&text.replace(',', "")), "{text}");
    }
    for text in
        ["1..2,500..500", "100,200", "7,41,100..199", "1..1000,2500", "1..3,17", "1..3,17,500"]
    {
        assert_eq!(text.parse::<Seeds>().unwrap().to_string(), text);
    }
}

#[test]
fn seeds_read_back_as_they_are_printed() {
    let seeds: Seeds = "9,1..3,2,3..4,18446744073709551615".parse().unwrap();
    assert_eq!(seeds.to_string(), "1..4,9,18446744073709551615");
    assert_eq!(format!("{seeds:.1}"), "1..4,…");
    for bad in ["", "5..1", "1..", "-1", "0..18446744073709551615", "1..6000000,7000000..13000000"]
    {
        assert!(bad.parse::<Seeds>().is_err(), "{bad}");
    }
}

#[test]
fn seeds_are_the_same_set_in_whatever_order_they_are_inserted() {
    for case in 0..1000 {
        let mut random = fastrand::Rng::with_seed(case);
        let chosen = [(); 12].map(|()| random.u64(..20).wrapping_sub(5));
        let mut seeds = Seeds::default();
        chosen.iter().for_each(|&seed| seeds.insert(seed));
        assert_eq!(seeds, Seeds::from_iter(chosen));
        assert!(seeds.iter().eq(std::collections::BTreeSet::from(chosen)));
        assert!((0..20).all(|seed| seeds.contains(seed) == chosen.contains(&seed)));
    }
}
