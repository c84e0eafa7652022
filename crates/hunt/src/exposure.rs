//! Whether trials have met the faults that a bug needs. One that hasn't says nothing of a fix.

use std::collections::BTreeSet;

use tidelock_scenario::{DELAYS, FaultKind};

use crate::Rate;

/// The kinds of fault that struck in one run. All delays count as one, since a fix may change which can strike.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kinds(BTreeSet<String>);

/// The trials of the old programs.
#[derive(Default)]
pub struct Baseline {
    failed: Vec<Kinds>,
    others: Vec<Kinds>,
}

/// The trials of both sides that had every kind of fault which some old failure had.
#[derive(Clone, Copy)]
pub struct Exposure {
    pub before: Rate,
    pub runs_now: u64,
}

impl Kinds {
    /// `names` are as in a scenario.
    pub fn of(names: &BTreeSet<String>) -> Self {
        let delays = DELAYS.map(FaultKind::name);
        let kind = |name| if delays.contains(name) { &delays[0] } else { name };
        Self(names.iter().map(kind).cloned().collect())
    }
}

impl Baseline {
    pub fn add(&mut self, struck: Kinds, has_failed: bool) {
        if has_failed { self.failed.push(struck) } else { self.others.push(struck) }
    }

    pub fn rate(&self) -> Rate {
        let failures = self.failed.len() as u64;
        Rate { failures, runs: failures + self.others.len() as u64 }
    }

    /// `now` has what struck in each new trial.
    pub fn exposure(&self, now: &[Kinds]) -> Exposure {
        let enough = BTreeSet::from_iter(&self.failed);
        let is_exposed =
            |struck: &&Kinds| enough.iter().any(|kinds| struck.0.is_superset(&kinds.0));
        let count = |trials: &[Kinds]| trials.iter().filter(is_exposed).count() as u64;
        let failures = self.rate().failures;
        let before = Rate { failures, runs: failures + count(&self.others) };
        Exposure { before, runs_now: count(now) }
    }
}
