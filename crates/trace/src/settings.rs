//! How a run was made, beyond its seed, its attachments and its inputs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Not;
use std::path::PathBuf;

use serde::{Deserialize, Serialize, Serializer};
use tidelock_protocol::counted::Onset;
use tidelock_protocol::time::StartDate;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Where the scenario was. Its programs are looked for relative to that.
    pub scenario: PathBuf,
    /// By the names that the scenario gives them. Each is attached under its place in this list.
    pub side_files: Vec<String>,
    /// There was chaos from the start, even if the scenario asks for none.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub chaos: bool,
    /// Each is `TIME:SEED` or `TIME:calm`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub branches: Vec<String>,
    /// `TIME:SEED`: until that time, the run is that seed's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork: Option<String>,
    /// It replays a run of format 7 or earlier, so its listed faults are drawn as they were then.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub draws_of_format_7: bool,
    /// It replays a run of format 9 or earlier, so its scenario has the defaults of that time.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub defaults_of_format_9: bool,
    /// It replays a run of format 10, so its scenario means what it meant then.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub edition_of_format_10: bool,
    /// The same for format 11.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub edition_of_format_11: bool,
    /// What the hosts' clocks read at the start, in nanoseconds since 1970. Formats up to 9 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date_ns: Option<StartDate>,
    /// Where each host, by its number, began to be counted.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub counted: BTreeMap<u32, Onset>,
    /// The numbers of the hosts whose first stores into private pages have to be watched.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub watched: BTreeSet<u32>,
    /// `hosts/` has the old bytes that no guest read. A replay must store them too.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub whole_files: bool,
    /// Given in a replay of one host. The others have no records in it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only_host: Option<String>,
    /// What only an earlier release acts on. It is kept so that the manifest gives its own bytes again.
    #[serde(flatten)]
    pub retired: BTreeMap<String, serde_json::Value>,
}

impl Settings {
    /// Writes the keys in alphabetical order, the retired ones among them, as every format has them.
    pub(crate) fn in_order<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::to_value(self).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }
}
