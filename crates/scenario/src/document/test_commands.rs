//! How a host with `role: composer` runs Antithesis's test commands, as that is written.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::units::Time;
use super::{Located, Words};

#[derive(Clone, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TestCommands {
    /// The templates from which each seed chooses one. All by default.
    pub templates: Option<Located<Words>>,
    /// The longest time for which drivers are started. By default 2 min, or a fifth of a shorter run.
    pub duration: Option<Located<Time>>,
    /// The commands begin when these processes are ready, and not at the first `setup_complete`.
    pub after: Option<Located<Words>>,
    /// There may be no test command, and no `setup_complete`, for which chaos then waits a minute.
    pub optional: Option<bool>,
    /// The commands to start, in place of drawn ones. `shrink` writes this.
    pub sequence: Option<Vec<Step>>,
}

/// One start of a test command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// `TEMPLATE/NAME`.
    pub run: String,
    /// `HOST`, or `HOST/PLACE` for one of a pod's containers. By default the first that has the command.
    pub host: Option<String>,
    /// It starts no earlier, and only when the rules of its kind allow.
    pub at: Option<Time>,
}
