//! What a store calls a run: a seed, and the points at which it branches off.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;

/// With the sweep's definition, this is all that it takes to make the run again from nothing. Two
/// branches of one seed are two runs, so their digests may differ.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunName {
    pub seed: u64,
    /// In the order of their times. A sweep's runs have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub branches: Vec<Branch>,
}

/// The run is the same as without this point until `at_ns`, and draws from `seed` from then on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Branch {
    pub at_ns: u64,
    pub seed: u64,
}

impl RunName {
    /// Stands for the branch points in keys.
    pub(crate) fn branch_id(&self) -> Option<Hash> {
        let hash = || Hash::of(&serde_json::to_vec(&self.branches).expect("it is plain data"));
        (!self.branches.is_empty()).then(hash)
    }

    /// The seed, or for a branch a number that is as good as random.
    pub(crate) fn number(&self) -> u64 {
        let mix = |sum: u64, it: &Branch| sum.rotate_left(21).wrapping_add(it.at_ns) ^ it.seed;
        self.branches.iter().fold(self.seed, mix)
    }
}

impl From<u64> for RunName {
    fn from(seed: u64) -> Self {
        Self { seed, branches: Vec::new() }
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
