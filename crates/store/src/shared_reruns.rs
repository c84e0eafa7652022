//! One rerun serves all of an order's runs that fail alike.
//!
//! A worker knows only its own runs, so it asks for a rerun of the lowest that it has seen with each failure. The store has
//! all those wishes. A wish is granted unless, for each of the run's failures, a lower run of the same order has one too.
//! It waits for the reruns of those, and lapses only once they are made, so no kind of failure goes unchecked.

use crate::attempt::Event;
use crate::history::Need;
use crate::{History, Policy, RunName, Survey};

/// What lower runs do for a run that asks for a rerun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cover {
    /// Nothing, for at least one of its failures.
    Lacking,
    /// Some of their reruns are still to come.
    Promised,
    Made,
}

impl History {
    pub(crate) fn wishes_rerun_of_failure(&self) -> bool {
        self.results().any(|result| result.wants_rerun && !result.failures.is_empty())
    }
}

impl Survey {
    /// Returns the cover of `history` in an order with this `policy`, which has the runs that are `ordered`.
    pub fn cover_of(
        &self,
        history: &History,
        policy: &Policy,
        is_ordered: impl Fn(&RunName) -> bool,
    ) -> Cover {
        if history.need(policy) != Some(Need::Rerun) || policy.samples(&history.name) {
            return Cover::Lacking;
        }
        let lower = self.rerun_wishes().range(..&history.name).filter(|run| is_ordered(run));
        let cover_for = |failure: &String| {
            let mut others = lower.clone().map(|run| self.history(run));
            others.find_map(|other| cover_by(&other, failure, policy)).unwrap_or(Cover::Lacking)
        };
        let failures = history.results().flat_map(|result| &result.failures);
        failures.map(cover_for).min().unwrap_or(Cover::Lacking)
    }
}

fn cover_by(other: &History, failure: &String, policy: &Policy) -> Option<Cover> {
    // A failure that no pass has vouched for may yet be overruled, and a wish that has lapsed must stay so.
    let is_unvouched = other.events().any(|event| *event == Event::Unvouched);
    if is_unvouched || !other.results().any(|result| result.failures.contains(failure)) {
        return None;
    }
    if other.was_rerun() {
        return Some(Cover::Made);
    }
    (other.need(policy) == Some(Need::Rerun) && !other.is_waiting()).then_some(Cover::Promised)
}
