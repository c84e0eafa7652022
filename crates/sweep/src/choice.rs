//! The runs that the user has asked for. Only their guests are shown this machine's files.
//!
//! A store names other runs: in its layers, and in records that are damaged or unfinished. Its writer
//! could pick one whose guests read a private file. So such a run gets only files that the store has,
//! and that a chosen run has seen here too.

use std::fmt::Display;
use std::sync::Arc;

use crate::{Error, RunName, Seeds};

pub(crate) const ALLOW_FILES: &str =
    "if the store may have whatever this scenario reads with any seed, give --allow-files";

#[derive(Clone)]
pub struct Choice {
    /// One of them, by which to find the files that all runs read.
    pub(crate) sample: RunName,
    includes: Arc<dyn Fn(&RunName) -> bool + Send + Sync>,
}

impl Choice {
    pub fn new(
        sample: RunName,
        includes: impl Fn(&RunName) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { sample, includes: Arc::new(includes) }
    }

    pub fn of_seeds(seeds: &Seeds) -> Self {
        let seeds = seeds.clone();
        Self::new(seeds.iter().next().unwrap_or_default().into(), move |run| {
            run.branches.is_empty() && seeds.contains(run.seed)
        })
    }

    /// With `allows_files`, the user takes the store's word for which runs to make.
    pub fn widened(self, allows_files: bool) -> Self {
        if allows_files { Self::new(self.sample, |_| true) } else { self }
    }

    pub fn includes(&self, run: &RunName) -> bool {
        (self.includes)(run)
    }
}

pub(crate) fn refusal(run: &RunName, path: impl Display) -> Error {
    Error::Unasked {
        problem: format!(
            "the store wants seed {run} run here, which you didn't ask for, and it looks at {path}"
        ),
        help: format!(
            "{ALLOW_FILES}; or use another store. A sweep can also leave out the scenario"
        ),
    }
}
