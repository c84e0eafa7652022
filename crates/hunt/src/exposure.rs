//! Whether trials have met the faults that a bug needs. One that hasn't says nothing of a fix.

use std::collections::BTreeSet;

use crate::Rate;

/// The kinds of fault that struck in one run, as a scenario names them.
pub type Kinds = BTreeSet<String>;

/// The trials of the old programs.
#[derive(Default)]
pub struct Baseline {
    failed: Vec<Kinds>,
    others: Vec<Kinds>,
}

/// The trials of both sides in which the faults struck that all the old failures have in common.
pub struct Exposure {
    /// Those faults. If there are none, though each failure had some fault, any fault counts.
    pub kinds: Kinds,
    pub before: Rate,
    pub runs_now: u64,
}

impl Baseline {
    pub fn add(&mut self, struck: Kinds, has_failed: bool) {
        if has_failed { self.failed.push(struck) } else { self.others.push(struck) }
    }

    pub fn rate(&self) -> Rate {
        let failures = self.failed.len() as u64;
        Rate { failures, runs: failures + self.others.len() as u64 }
    }

    /// Returns `None` if the failure needs no fault. `now` has what struck in each new trial.
    pub fn exposure(&self, now: &[Kinds]) -> Option<Exposure> {
        if self.failed.iter().any(Kinds::is_empty) {
            return None;
        }
        let kinds = self.failed.iter().cloned().reduce(|common, struck| &common & &struck)?;
        let is_exposed = |struck: &&Kinds| !struck.is_empty() && struck.is_superset(&kinds);
        let count = |trials: &[Kinds]| trials.iter().filter(is_exposed).count() as u64;
        let failures = count(&self.failed);
        let before = Rate { failures, runs: failures + count(&self.others) };
        let runs_now = count(now);
        Some(Exposure { kinds, before, runs_now })
    }
}
