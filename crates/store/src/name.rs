//! What a store calls a run: a seed, and the points at which it branches off.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;
use tidelock_ledger::RunId;
use tidelock_protocol::Instant;
use tidelock_scenario::{Branch, Fork};

use crate::Definition;

/// With the sweep's definition, this is all that it takes to make the run again from nothing. Two
/// branches of one seed are two runs, so their digests may differ.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunName {
    pub seed: u64,
    /// In the order of their times. A sweep's runs have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub branches: Vec<Branch>,
}

impl RunName {
    /// Returns the time until which it shares its past with other runs of that `definition`.
    pub fn own_since(&self, definition: &Definition) -> Instant {
        let (fork, branch) = (definition.course.fork, self.branches.last());
        fork.map(Fork::at).max(branch.map(|branch| branch.at)).unwrap_or_default()
    }

    /// Stands for the branch points.
    pub(crate) fn branch_id(&self) -> Option<Hash> {
        let hash = || Hash::of(&serde_json::to_vec(&self.branches).expect("it is plain data"));
        (!self.branches.is_empty()).then(hash)
    }

    /// The seed, or for a branch a number that is as good as random.
    pub fn number(&self) -> u64 {
        let id = self.branch_id().map(|id| format!("{:.16}", id.to_string()));
        self.seed ^ id.and_then(|id| u64::from_str_radix(&id, 16).ok()).unwrap_or(0)
    }
}

impl From<u64> for RunName {
    fn from(seed: u64) -> Self {
        Self { seed, branches: Vec::new() }
    }
}

impl From<&RunName> for RunId {
    fn from(run: &RunName) -> Self {
        let branches = run.branches.iter().map(|branch| (branch.at.as_nanos(), branch.seed));
        Self { seed: run.seed, branches: branches.collect() }
    }
}

impl From<RunId> for RunName {
    fn from(run: RunId) -> Self {
        let branch = |(at_ns, seed)| Branch { at: Instant::from_nanos(at_ns), seed };
        Self { seed: run.seed, branches: run.branches.into_iter().map(branch).collect() }
    }
}

/// `41`, or `41+1a2b3c4d` for a branch.
impl fmt::Display for RunName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.branch_id() {
            None => self.seed.fmt(formatter),
            Some(id) => formatter.pad(&format!("{}+{:.8}", self.seed, id.to_string())),
        }
    }
}
