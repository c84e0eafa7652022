//! The `chaos` section as it is written.

use std::borrow::Cow;
use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelock_protocol::Instant;

use super::units::{Drawn, Time};
use super::values::from_scalar;
use super::{FaultKind, Located, Words};

#[derive(Clone, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Chaos {
    /// No stall or hold-up is longer, and no row of them. 1 s by default.
    pub longest_delay: Option<Time>,
    // Finds bugs of recovery, such as a death between two renames, in 21 of 200 seeds. Off because
    // only you know which hosts the system can do without. Name those. See journal/chaos.md.
    /// Hosts or groups that meet failures too, and not only delays.
    pub may_fail: Option<Located<Words>>,
    /// The failures that those hosts meet. By default all but `damage`, `wipes`, `memory` and `roaming`.
    pub failures: Option<Vec<Preset>>,
    // Each finds a bug of bench/corpus that nothing else does. Off because a correct system need not
    // survive them. Name those that yours claims to. See journal/chaos-failures.md.
    /// Further failures, such as those that are not drawn by default.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also: Vec<Preset>,
    /// Patterns for the files that `damage` and `wipes` strike. By default all that programs wrote.
    pub files: Option<Located<Words>>,
    // Finds a system that makes progress only once a failed host is back. Off because most checks
    // expect to hear from every host in the end. Set it if yours don't. See journal/chaos-failures.md.
    /// In half of the seeds the last failure never ends, and the other hosts must do without.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_stay: bool,
    /// No failure lasts longer. 10 s by default.
    pub longest_outage: Option<Time>,
    /// How many of a group may be down or damaged at once. By default a minority, or one.
    pub at_most: Option<NonZeroU32>,
    /// By default from when the hosts are ready until the quiet period, or else the last fifth.
    pub between: Option<Located<Drawn<Time>>>,
    // Spares a check that can't stand some fault, such as one that trusts the calendar. Off because
    // chaos then finds less. Set it after such a false failure. See journal/chaos.md.
    /// Kinds of fault that chaos leaves out, by their names under `faults`.
    #[serde(default)]
    pub without: Vec<FaultKind>,
    /// From each of these times on, chaos is drawn from another seed, or there is none.
    #[serde(default)]
    pub branches: Vec<Branch>,
}

/// A family of failures.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Preset {
    /// Partitions, slow and lossy links, clogged and reset connections, and failed look-ups.
    Network,
    /// Kills and power cuts.
    Crashes,
    /// SIGTERM, and a new start when the process has ended.
    Restarts,
    /// Disks that fail, are slow or hang.
    Disks,
    /// Long pauses, and slow processors.
    Pauses,
    /// Clocks that jump, or run fast or slow.
    Clocks,
    /// Stored files that are corrupted, cut short or lost.
    Damage,
    /// Hosts that come back with an empty disk.
    Wipes,
    /// The kill of a single process, even a child, for want of memory.
    Memory,
    /// Hosts and NATs that get another address while programs go on.
    Roaming,
}

impl Preset {
    /// Those that any system must survive which can do without a host.
    pub const USUAL: [Self; 6] =
        [Self::Network, Self::Crashes, Self::Restarts, Self::Disks, Self::Pauses, Self::Clocks];
}

/// `true`, `false` or the settings.
pub struct ChaosSection(pub Option<Chaos>);

impl<'de> Deserialize<'de> for ChaosSection {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self(None))
    }
}

impl<'de> Visitor<'de> for ChaosSection {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("`true`, `false`, or settings such as `may_fail`")
    }

    fn visit_bool<E>(self, is_on: bool) -> Result<Self, E> {
        Ok(Self(is_on.then(Chaos::default)))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self, A::Error> {
        Chaos::deserialize(MapAccessDeserializer::new(map)).map(|chaos| Self(Some(chaos)))
    }
}

impl JsonSchema for ChaosSection {
    fn schema_name() -> Cow<'static, str> {
        "ChaosSection".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        json_schema!({ "anyOf": [{ "type": "boolean" }, generator.subschema_for::<Chaos>()] })
    }
}

/// A point from which a run has other chaos. It is written `TIME:SEED`, or `TIME:calm`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Branch {
    pub at: Instant,
    /// With `None`, no strike begins from then on.
    pub seed: Option<u64>,
}

impl FromStr for Branch {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let wrong = || {
            format!(
                "`{text}` is not a branch; write a time and a seed, as in `12s:7`, or `12s:calm`"
            )
        };
        let (at, seed) = text.split_once(':').ok_or_else(wrong)?;
        let seed = match seed.trim() {
            "calm" => None,
            number => Some(number.parse().map_err(|_| wrong())?),
        };
        Ok(Self { at: at.parse::<Time>()?.instant(), seed })
    }
}

impl fmt::Display for Branch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let at = Time(self.at.as_nanos());
        match self.seed {
            Some(seed) => write!(f, "{at}:{seed}"),
            None => write!(f, "{at}:calm"),
        }
    }
}

impl Serialize for Branch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Branch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        from_scalar(deserializer)
    }
}

impl JsonSchema for Branch {
    fn schema_name() -> Cow<'static, str> {
        "Branch".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "type": "string", "examples": ["12s:7", "12s:calm"] })
    }
}
