//! Which runs of a sweep have proved nondeterministic. They have no result, so no worker makes them again.

use std::collections::hash_map::RandomState;
use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;

use tidelock_ledger::{Attempt, Event, RunId};

#[derive(Default)]
pub struct Divergences {
    hasher: RandomState,
    /// The first verdict of each run. Both are hashed, since there are millions.
    verdicts: HashMap<u64, u64>,
    runs: HashSet<RunId>,
}

impl Divergences {
    pub fn apply(&mut self, Attempt { run, event, .. }: &Attempt) {
        let has_diverged = match event {
            Event::Ran(ran) => {
                let verdict = self.hasher.hash_one((ran.digest, &ran.failures));
                *self.verdicts.entry(self.hasher.hash_one(run)).or_insert(verdict) != verdict
            }
            event => matches!(event, Event::Strayed { .. }),
        };
        self.runs.extend(has_diverged.then(|| run.clone()));
    }

    pub fn contains(&self, run: &RunId) -> bool {
        self.runs.contains(run)
    }
}
