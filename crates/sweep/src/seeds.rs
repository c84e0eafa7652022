//! A set of seeds, written like `1..2000` or `7,41,100..199`. Ranges include both ends.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

/// A sweep keeps a few hundred bytes in memory for each.
const MOST_SEEDS: u64 = 10_000_000;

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
}

impl FromStr for Seeds {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |text: &str| {
            text.trim().parse::<u64>().map_err(|_| "write seeds like 1..2000 or 7,41".to_owned())
        };
        let mut seeds = BTreeSet::new();
        for range in text.split(',') {
            let (first, last) = range.split_once("..").unwrap_or((range, range));
            let (first, last) = (number(first)?, number(last)?);
            match last.checked_sub(first) {
                None => return Err(format!("{range} holds no seed; put the smaller end first")),
                Some(MOST_SEEDS..) => return Err(format!("sweep {MOST_SEEDS} seeds at most")),
                Some(_) => seeds.extend(first..=last),
            }
        }
        Ok(Self(seeds))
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
    let seeds: Seeds = "9,1..3,4,18446744073709551615".parse().unwrap();
    assert_eq!(seeds.to_string(), "1..4,9,18446744073709551615");
    assert_eq!(format!("{seeds:.1}"), "1..4,…");
    for bad in ["", "5..1", "1..", "-1", "0..18446744073709551615"] {
        assert!(bad.parse::<Seeds>().is_err(), "{bad}");
    }
}
