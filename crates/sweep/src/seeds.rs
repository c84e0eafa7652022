//! A set of seeds, written like `1..2000` or `7,41,100..199`. Ranges include both ends.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

/// A sweep keeps a few hundred bytes in memory for each.
pub(crate) const MAX_SEEDS: u64 = 10_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seeds(pub BTreeSet<u64>);

impl Seeds {
    /// The first and last of each run of consecutive seeds.
    pub(crate) fn ranges(&self) -> Vec<(u64, u64)> {
        let mut ranges = Vec::<(u64, u64)>::new();
        for &seed in &self.0 {
            match ranges.last_mut() {
                Some((_, last)) if *last + 1 == seed => *last = seed,
                _ => ranges.push((seed, seed)),
            }
        }
        ranges
    }

    /// The first and last of one range, or of one seed.
    pub(crate) fn range(text: &str) -> Result<(u64, u64), String> {
        let number = |text: &str| {
            text.trim().parse::<u64>().map_err(|_| "write seeds like 1..2000 or 7,41".to_owned())
        };
        let (first, last) = text.split_once("..").unwrap_or((text, text));
        match (number(first)?, number(last)?) {
            (first, last) if first <= last => Ok((first, last)),
            _ => Err(format!("{text} holds no seed; put the smaller end first")),
        }
    }

    /// Counts the seeds before it takes any memory for them.
    pub(crate) fn of_ranges(mut ranges: Vec<(u64, u64)>) -> Result<Self, String> {
        ranges.sort_unstable();
        ranges.dedup_by(|(first, last), (_, end)| {
            let overlaps = first <= end;
            *end = if overlaps { *last.max(end) } else { *end };
            overlaps
        });
        let count: u128 = ranges.iter().map(|(first, last)| u128::from(last - first) + 1).sum();
        if count > MAX_SEEDS.into() {
            return Err(format!("a store holds {MAX_SEEDS} seeds at most"));
        }
        Ok(Self(ranges.into_iter().flat_map(|(first, last)| first..=last).collect()))
    }
}

impl FromStr for Seeds {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::of_ranges(text.split(',').map(Self::range).collect::<Result<_, _>>()?)
    }
}

/// A precision, as in `{:.8}`, limits the number of ranges.
impl fmt::Display for Seeds {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (place, (first, last)) in self.ranges().into_iter().enumerate() {
            let comma = if place == 0 { "" } else { "," };
            match formatter.precision() {
                Some(most) if place == most => return write!(formatter, ",…"),
                _ if first == last => write!(formatter, "{comma}{first}")?,
                _ => write!(formatter, "{comma}{first}..{last}")?,
            }
        }
        Ok(())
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
