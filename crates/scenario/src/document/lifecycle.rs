//! How a process shows that it is ready, and when it is started again, as they are written.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::units::Time;
use super::{AssertionLibrary, Entries, Located, Words};

/// Has one of `prints`, `port`, `udp_port`, `run`, `setup_complete` and `probes`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Ready {
    /// A regular expression that a line of its output matches.
    pub prints: Option<Located<String>>,
    /// It listens on this TCP port.
    pub port: Option<u16>,
    /// It has bound this UDP port.
    pub udp_port: Option<u16>,
    /// This command, which is run on the same host, exits with 0.
    #[serde(default, deserialize_with = "super::words::command")]
    pub run: Option<Located<Words>>,
    /// With `run`: the pause before each try. 250 ms by default.
    pub every: Option<Time>,
    /// With `run`: a try that takes longer is killed. 10 s by default.
    pub timeout: Option<Time>,
    /// It says so through this library.
    pub setup_complete: Option<AssertionLibrary>,
    /// The probes of its `container` have succeeded.
    pub probes: Option<bool>,
    /// A process that has started again, and is still not ready at the end of the run, fails it if it
    /// has had this long. By default a minute, and twice what it first took.
    pub recovery_time: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum RestartPolicy {
    /// Unless it exits with 0, or ends as expected.
    OnFailure,
    Always,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Runs {
    /// Once it has ended as expected, what it wrote is synced, and nothing starts it again.
    Once,
    /// It starts again at each reboot, even if it had ended as expected.
    AtEachBoot,
}

/// What an upgrade changes. All else is as the host's entry says.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Version {
    /// The host's new root. All its processes start again, and only its volumes, its binds and its working directory are kept.
    pub image: Option<Located<String>>,
    /// The process that gets the other keys, if the host has several: its first program's file name, or its place.
    pub process: Option<Located<String>>,
    pub path: Option<Located<String>>,
    pub args: Option<Located<Words>>,
    /// Variables besides the process's own.
    #[serde(default)]
    #[schemars(with = "Option<std::collections::BTreeMap<String, serde_json::Value>>")]
    pub environment: Entries<String>,
}
