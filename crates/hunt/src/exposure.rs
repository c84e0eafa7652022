//! Whether trials have met the faults that a bug needs. One that hasn't says nothing of a fix.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::Instant;
use tidelock_runner::fault_of_claim;
use tidelock_scenario::{DELAYS, FaultKind, Scenario};
use tidelock_trace::Tested;

use crate::Rate;

/// The kinds of fault that struck in one run. All delays count as one, since a fix may change which can strike.
/// A listed fault that need not strike is also a kind of its own, for which no strike of chaos stands in.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kinds(BTreeSet<String>);

pub struct OldTrial {
    pub tested: Tested,
    pub ended: Instant,
    pub has_passed: bool,
    /// If it failed in the way that is looked for: [when](tidelock_runner::first_strikes) its faults came.
    pub first_strikes: Option<BTreeMap<String, Instant>>,
}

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
    pub fn in_run(tested: &Tested) -> Self {
        Self::of(&struck(tested).cloned().collect())
    }

    /// `names` are as in a scenario.
    pub(crate) fn of(names: &BTreeSet<String>) -> Self {
        let delays = DELAYS.map(FaultKind::name);
        let kind = |name| if delays.contains(name) { &delays[0] } else { name };
        Self(names.iter().map(kind).cloned().collect())
    }
}

fn struck(tested: &Tested) -> impl Iterator<Item = &String> {
    let met =
        tested.optional_assertions.iter().filter_map(|(claim, is_met)| is_met.then_some(claim));
    tested.faults.iter().chain(met.filter(|claim| fault_of_claim(claim).is_some()))
}

impl Baseline {
    /// A run that hangs collects faults that no sound run lasts to meet. So a failure that outlasts all passes counts
    /// with those that had struck when half of the passes had ended, and at least with its first and its listed ones.
    /// If none has passed, what all trials had may be the cause, and counts too.
    pub fn of(trials: &[OldTrial], scenario: &Scenario) -> Self {
        let mut ends = Vec::from_iter(trials.iter().filter(|it| it.has_passed).map(|it| it.ended));
        ends.sort_unstable();
        let usual_end = ends.get(ends.len() / 2);
        let is_in_all = |name| {
            ends.is_empty() && trials.iter().all(|it| struck(&it.tested).any(|it| it == name))
        };
        let mut baseline = Self::default();
        for OldTrial { tested, ended, first_strikes, .. } in trials {
            let hangs = scenario.has_stop_after()
                && (*ended >= scenario.stop_time() || ends.last().is_some_and(|last| ended > last));
            let kinds = match first_strikes {
                Some(firsts) if hangs => {
                    let until = usual_end.max(firsts.values().min());
                    Kinds::of(
                        &struck(tested)
                            .filter(|&it| firsts.get(it) <= until || is_in_all(it))
                            .cloned()
                            .collect(),
                    )
                }
                _ => Kinds::in_run(tested),
            };
            baseline.add(kinds, first_strikes.is_some());
        }
        baseline
    }

    pub(crate) fn add(&mut self, struck: Kinds, has_failed: bool) {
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
