//! The limits that a check sets on a measure's figures.

use std::fmt;
use std::ops::RangeInclusive;

use super::{Dimension, Measure, Scale, Source};
use crate::document::units::Fraction;
use crate::document::{Check, Located};
use crate::error::Result;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statistic {
    /// 0 is the least sample, and 100 the greatest.
    Percentile(u8),
    Mean,
    Count,
    /// The share, from 0 to 1, of the chances at hosts that were up which gave a sample.
    Reached,
}

#[derive(Clone, Debug)]
pub struct Bound {
    pub statistic: Statistic,
    /// In base units.
    pub range: RangeInclusive<f64>,
    pub text: String,
}

impl fmt::Display for Statistic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Percentile(0) => f.write_str("min"),
            Self::Percentile(100) => f.write_str("max"),
            Self::Percentile(percent) => write!(f, "p{percent}"),
            Self::Mean => f.write_str("mean"),
            Self::Count => f.write_str("count"),
            Self::Reached => f.write_str("reached"),
        }
    }
}

pub fn written_bounds(check: &Check) -> impl Iterator<Item = (Statistic, &Located<String>)> {
    let Check { min, p10, p50, p90, p95, p99, max, mean, count, reached, .. } = check;
    let percentiles = [(0, min), (10, p10), (50, p50), (90, p90), (95, p95), (99, p99), (100, max)];
    let percentiles = percentiles.map(|(percent, text)| (Statistic::Percentile(percent), text));
    let others =
        [(Statistic::Mean, mean), (Statistic::Count, count), (Statistic::Reached, reached)];
    let all = percentiles.into_iter().chain(others);
    all.filter_map(|(statistic, text)| Some((statistic, text.as_ref()?)))
}

pub fn read_bounds(check: &Located<Check>, measure: &Measure) -> Result<Vec<Bound>> {
    let read = |(statistic, text)| read_bound(statistic, text, measure);
    let bounds = written_bounds(check).map(read).collect::<Result<Vec<_>>>()?;
    if bounds.is_empty() {
        return Err(check.mistake("this check sets no bound", "add one, such as `p99: ..2s`"));
    }
    Ok(bounds)
}

fn read_bound(statistic: Statistic, text: &Located<String>, measure: &Measure) -> Result<Bound> {
    if statistic == Statistic::Reached
        && matches!(measure.source, Source::Value(_) | Source::Link { .. })
    {
        return Err(text.mistake("only a span or a scrape can be missed", "bound its `count`"));
    }
    let scale =
        if statistic == Statistic::Count { Scale::of(Dimension::Number) } else { measure.scale };
    let example = match scale.dimension {
        _ if statistic == Statistic::Reached => "99%",
        Dimension::Number => "8",
        Dimension::Time => "2s",
        Dimension::Size => "64MiB",
        Dimension::Bandwidth => "10Mbit",
    };
    let read_end = |end: &str, open: f64| match end.trim() {
        "" => Some(open),
        end if statistic == Statistic::Reached => {
            end.parse::<Fraction>().ok().map(|share| share.0 as f64 / 1e9)
        }
        end if scale.dimension == Dimension::Number || end == "0" => scale.read(end),
        end => scale.read_with_units(end),
    };
    let range = text.split_once("..").filter(|_| text.trim() != "..").and_then(|(low, high)| {
        Some(read_end(low, f64::NEG_INFINITY)?..=read_end(high, f64::INFINITY)?)
    });
    let Some(range) = range.filter(|range| !range.is_empty()) else {
        let help = format!(
            "write `..{example}` for at most that, `{example}..` for at least, or both ends"
        );
        let problem = format!("`{}` is no range for {statistic} of `{}`", text.value, measure.name);
        return Err(text.mistake(problem, help));
    };
    Ok(Bound { statistic, range, text: text.value.clone() })
}
