//! What a run has measured: a few exact figures for each measure, and a histogram that merges with other runs'.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The percentiles that a run keeps exactly. 0 is the least sample, and 100 the greatest.
pub const PERCENTILES: [u8; 7] = [0, 10, 50, 90, 95, 99, 100];

/// A bucket holds the numbers that share a sign, an exponent and seven bits of mantissa. So its middle is within
/// 0.4% of each of them.
const DROPPED_BITS: u32 = 52 - 7;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measured {
    pub name: String,
    pub unit: Unit,
    pub tally: Tally,
    pub mean: f64,
    /// The values at [`PERCENTILES`], or zeros if there is no sample.
    pub percentiles: [f64; PERCENTILES.len()],
    pub histogram: Histogram,
}

/// No sample is NaN.
impl Eq for Measured {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unit {
    #[serde(rename = "")]
    None,
    #[serde(rename = "ns")]
    Nanoseconds,
    #[serde(rename = "B")]
    Bytes,
    #[serde(rename = "bit/s")]
    BitsPerSecond,
}

/// What became of the chances of a sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The samples.
    pub count: u64,
    /// A host that was up never ended a span, or didn't answer a scrape.
    pub missed: u64,
    /// The host was down meanwhile.
    pub away: u64,
    /// The run ended too soon to tell.
    pub cut_off: u64,
    /// A line or a metric matched, and had no number.
    pub unreadable: u64,
    /// A line began a span whose id had been used.
    pub repeated: u64,
}

/// The buckets that hold any sample, in order: the distance of each from the last, and its count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram(Vec<(i32, u64)>);

impl Measured {
    /// Sorts the `samples`, which must be finite.
    pub fn of(name: &str, unit: Unit, samples: &mut [f64], others: Tally) -> Self {
        samples.sort_unstable_by(f64::total_cmp);
        let count = samples.len() as u64;
        let value_at = |percent| samples.get(rank(percent, count) as usize - 1).copied();
        let buckets = samples.chunk_by(|&one, &next| bucket_of(one) == bucket_of(next));
        let mean = samples.iter().sum::<f64>() / count.max(1) as f64;
        Self {
            name: name.into(),
            unit,
            tally: Tally { count, ..others },
            mean: mean.clamp(f64::MIN, f64::MAX) + 0.0,
            percentiles: PERCENTILES.map(|percent| value_at(percent).unwrap_or(0.0)),
            histogram: Histogram::of(buckets.map(|same| (bucket_of(same[0]), same.len() as u64))),
        }
    }

    /// Adds the samples of `other`. If both have some, the percentiles between the extremes come from the histogram.
    pub fn merge(&mut self, other: &Self) {
        let (own, others) = (self.tally.count as f64, other.tally.count as f64);
        self.tally += other.tally;
        if own == 0.0 {
            *self = Self { tally: self.tally, ..other.clone() };
        } else if others > 0.0 {
            let mut buckets = BTreeMap::<i32, u64>::new();
            for (bucket, count) in self.histogram.buckets().chain(other.histogram.buckets()) {
                let sum = buckets.entry(bucket).or_default();
                *sum = sum.saturating_add(count);
            }
            self.histogram = Histogram::of(buckets);
            self.mean += (other.mean - self.mean) * (others / (own + others));
            let (least, greatest) = (self.min().min(other.min()), self.max().max(other.max()));
            self.percentiles = PERCENTILES.map(|percent| match percent {
                0 => least,
                100 => greatest,
                _ => self.histogram.at(rank(percent, self.tally.count)).min(greatest).max(least),
            });
        }
    }

    pub fn min(&self) -> f64 {
        self.percentiles[0]
    }

    pub fn max(&self) -> f64 {
        self.percentiles[PERCENTILES.len() - 1]
    }

    /// Returns the value at one of [`PERCENTILES`], if there is a sample.
    pub fn percentile(&self, percent: u8) -> Option<f64> {
        let place = PERCENTILES.iter().position(|&kept| kept == percent)?;
        (self.tally.count > 0).then_some(self.percentiles[place])
    }

    /// Returns the share, from 0 to 1, of the chances at hosts that were up which gave a sample.
    pub fn reached(&self) -> Option<f64> {
        let chances = self.tally.count.saturating_add(self.tally.missed);
        (chances > 0).then(|| self.tally.count as f64 / chances as f64)
    }

    /// Returns `measures` as a ledger holds them, which is as nothing if there are none.
    pub fn encode_all(measures: &[Self]) -> Vec<u8> {
        if measures.is_empty() {
            return Vec::new();
        }
        postcard::to_allocvec(measures).expect("measures are plain data")
    }

    /// The reverse. Bytes that are no measures give none.
    pub fn decode_all(bytes: &[u8]) -> Vec<Self> {
        let mut measures: Vec<Self> = postcard::from_bytes(bytes).unwrap_or_default();
        measures.retain(|one| one.percentiles.iter().chain([&one.mean]).all(|at| at.is_finite()));
        measures
    }
}

/// Returns the nearest rank, which counts from 1: that of the least sample with `percent` of all at or below it.
fn rank(percent: u8, count: u64) -> u64 {
    ((u128::from(count) * u128::from(percent)).div_ceil(100) as u64).max(1)
}

fn bucket_of(value: f64) -> i32 {
    let size = (value.abs().to_bits() >> DROPPED_BITS) as i32;
    if value < 0.0 { -size } else { size }
}

fn middle_of(bucket: i32) -> f64 {
    let size = u64::from(bucket.unsigned_abs()) << DROPPED_BITS | 1 << (DROPPED_BITS - 1);
    f64::from_bits(size) * f64::from(bucket.signum())
}

impl Histogram {
    fn of(buckets: impl IntoIterator<Item = (i32, u64)>) -> Self {
        let mut last = 0;
        let step = |(bucket, count): (i32, u64)| {
            (bucket.wrapping_sub(std::mem::replace(&mut last, bucket)), count)
        };
        Self(buckets.into_iter().map(step).collect())
    }

    fn buckets(&self) -> impl Iterator<Item = (i32, u64)> {
        self.0.iter().scan(0_i32, |bucket, &(step, count)| {
            *bucket = bucket.wrapping_add(step);
            Some((*bucket, count))
        })
    }

    /// Returns the middle of each bucket, and how many samples are in it or below.
    pub fn cumulative(&self) -> impl Iterator<Item = (f64, u64)> {
        self.buckets().scan(0_u64, |so_far, (bucket, count)| {
            *so_far = so_far.saturating_add(count);
            Some((middle_of(bucket), *so_far))
        })
    }

    fn at(&self, rank: u64) -> f64 {
        self.cumulative().find(|&(_, so_far)| so_far >= rank).map_or(0.0, |(value, _)| value)
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.missed = self.missed.saturating_add(other.missed);
        self.away = self.away.saturating_add(other.away);
        self.cut_off = self.cut_off.saturating_add(other.cut_off);
        self.unreadable = self.unreadable.saturating_add(other.unreadable);
        self.repeated = self.repeated.saturating_add(other.repeated);
    }
}

impl Unit {
    /// Returns `value` with three or four digits, in the multiple of this unit that suits it.
    pub fn show(self, value: f64) -> String {
        let names: &[&str] = match self {
            Self::None => &["", " k", " M", " G", " T"],
            Self::Nanoseconds => &[" ns", " µs", " ms", " s"],
            Self::Bytes => &[" B", " kB", " MB", " GB", " TB"],
            Self::BitsPerSecond => &[" bit/s", " kbit/s", " Mbit/s", " Gbit/s"],
        };
        let (mut value, mut place) = (value, 0);
        while value.abs() >= 1000.0 && place + 1 < names.len() {
            (value, place) = (value / 1000.0, place + 1);
        }
        let rounded: f64 = format!("{value:.3e}").parse().unwrap_or(value);
        format!("{rounded}{}", names[place])
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn merged_runs_are_within_the_error_of_all_their_samples(
        runs in proptest::collection::vec(proptest::collection::vec(-1e3..1e12_f64, 0..200), 1..6),
    ) {
        let of = |samples: &[f64]| Measured::of("m", Unit::None, &mut samples.to_vec(), Tally::default());
        let (mut merged, exact) = (of(&[]), of(&runs.concat()));
        for run in &runs {
            merged.merge(&Measured::decode_all(&Measured::encode_all(&[of(run)]))[0]);
        }
        assert_eq!((merged.tally, &merged.histogram), (exact.tally, &exact.histogram));
        assert_eq!((merged.min(), merged.max()), (exact.min(), exact.max()));
        assert!((merged.mean - exact.mean).abs() <= 1e-9 * exact.max().abs());
        for (rough, exact) in merged.percentiles.into_iter().zip(exact.percentiles) {
            assert!((rough - exact).abs() <= 0.004 * exact.abs(), "{rough} for {exact}");
        }
    }
}
