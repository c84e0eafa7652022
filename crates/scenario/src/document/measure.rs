//! The section `measures`, and the values of the checks that bound a measure or ask for a share of the hosts.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::units::{Drawn, Fraction, Time};
use super::values::from_scalar;
use super::{Located, Words};

/// Has one of `from` with `to`, `value`, `link` and `scrape`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Measure {
    /// Those that give the samples. All that run a process by default.
    pub hosts: Option<Located<Words>>,
    /// Only what begins in this time counts.
    pub between: Option<Located<Drawn<Time>>>,
    /// A regular expression for the line, of any host, that begins a span. Its groups are the span's id.
    pub from: Option<Located<String>>,
    /// The same for the line that ends it.
    pub to: Option<Located<String>>,
    /// With `from`: a span is for the host that began it to end, and for no other.
    pub same_host: Option<Located<bool>>,
    /// With `from`: a span that takes longer is missed.
    pub within: Option<Located<Time>>,
    /// A regular expression whose first group is a number.
    pub value: Option<Located<String>>,
    /// With `value` or `scrape`: what the number counts, such as `ms`, `KiB` or `Mbit`.
    pub unit: Option<Located<String>>,
    /// The rate of each host's link in this direction.
    pub link: Option<Located<LinkDirection>>,
    /// A URL on each host's own machine that has metrics in Prometheus's text format.
    pub scrape: Option<Located<String>>,
    /// With `scrape`: a name, and perhaps `{label="value"}`. The series that match are summed.
    pub metric: Option<Located<String>>,
    /// With `scrape`: the metric is a counter, and a sample is its growth in a second.
    pub rate: Option<Located<bool>>,
    /// The time between samples: by default 1 s for `link`, and 10 s for `scrape`.
    pub every: Option<Located<Time>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkDirection {
    Up,
    Down,
}

/// How many of a check's hosts must meet it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quota {
    Share(Fraction),
    Hosts(usize),
}

impl Quota {
    pub fn of(self, hosts: usize) -> usize {
        match self {
            Self::Share(share) => (hosts as u64 * share.0).div_ceil(1_000_000_000) as usize,
            Self::Hosts(count) => count,
        }
    }
}

impl FromStr for Quota {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let share = || text.parse().ok().filter(|_| text.ends_with('%')).map(Self::Share);
        let quota = text.parse().ok().map(Self::Hosts).or_else(share);
        quota.filter(|quota| quota.of(1) > 0).ok_or_else(|| {
            format!("`{text}` is no part of the hosts; write a share above zero, such as `90%`, or a number of hosts")
        })
    }
}

impl fmt::Display for Quota {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Share(share) => write!(f, "{}%", share.0 as f64 / 1e7),
            Self::Hosts(count) => count.fmt(f),
        }
    }
}

impl Serialize for Quota {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Quota {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        from_scalar(deserializer)
    }
}

impl JsonSchema for Quota {
    fn schema_name() -> Cow<'static, str> {
        "Quota".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "type": ["string", "integer"], "examples": ["90%"] })
    }
}
