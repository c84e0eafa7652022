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

    /// Whether lower runs that are `followed` have had reruns for all the failures of `history`. A hunt follows the
    /// runs of other orders too, and the reruns that those promise may never come.
    pub fn is_covered(
        &self,
        history: &History,
        policy: &Policy,
        is_followed: impl Fn(&RunName) -> bool,
    ) -> bool {
        let has_had_rerun = |run: &RunName| is_followed(run) && self.history(run).was_rerun();
        self.cover_of(history, policy, has_had_rerun) == Cover::Made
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

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tidelock_inputs::Hash;
    use tidelock_trace::Digest;

    use super::Cover::{Lacking, Made, Promised};
    use super::*;
    use crate::attempt::{Entry, RunResult};
    use crate::history::Keeping;

    const DIGEST: Digest = Digest([1; 32]);

    fn add(survey: &mut Survey, seed: u64, event: Event) {
        survey.update(seed.into(), |history| history.add(Entry::now(event)));
    }

    /// Each letter of `failures` is a signature.
    fn ran(failures: &str, is_rerun: bool) -> Event {
        let result = json!({
            "digest": DIGEST, "outcome": "failed", "failures": Vec::from_iter(failures.chars()),
            "is_rerun": is_rerun, "wants_rerun": !is_rerun,
            "worker": "", "started_ms": 0, "finished_ms": 0, "run_ms": 0,
        });
        Event::Ran(RunResult { keeps_trace: !is_rerun, ..serde_json::from_value(result).unwrap() })
    }

    /// Seeds 1 to 4 each ask for a rerun.
    fn survey() -> Survey {
        let (mut survey, blob) = (Survey::default(), Hash::of(b""));
        for (seed, failures) in (1..).zip(["a", "a", "ab", "b"]) {
            add(&mut survey, seed, ran(failures, false));
            survey.add_trace(seed.into(), blob, DIGEST, 1);
        }
        survey.set_keeping(blob, Keeping::Kept, |_| {});
        survey
    }

    fn covers(survey: &Survey, policy: Policy, first_ordered: u64) -> [Cover; 4] {
        [1, 2, 3, 4].map(|seed| {
            survey.cover_of(&survey.history(&seed.into()), &policy, |run| run.seed >= first_ordered)
        })
    }

    #[test]
    fn a_wish_lapses_only_when_each_of_its_failures_has_had_a_rerun() {
        let (mut survey, policy) = (survey(), Policy::default());
        assert_eq!(covers(&survey, policy, 1), [Lacking, Promised, Lacking, Promised]);
        add(&mut survey, 1, ran("a", true));
        assert_eq!(covers(&survey, policy, 1), [Lacking, Made, Lacking, Promised]);
        assert_eq!(covers(&survey, policy, 2), [Lacking, Lacking, Lacking, Promised]);
        assert_eq!(covers(&survey, Policy { rerun_percent: 100.0, ..policy }, 1), [Lacking; 4]);
    }

    #[test]
    fn a_rerun_that_is_made_covers_though_a_lower_one_never_comes() {
        let (mut survey, policy) = (survey(), Policy::default());
        let is_covered = |survey: &Survey, seed: u64| {
            survey.is_covered(&survey.history(&seed.into()), &policy, |_| true)
        };
        add(&mut survey, 5, ran("a", false));
        survey.add_trace(5.into(), Hash::of(b""), DIGEST, 1);
        assert!(!is_covered(&survey, 5));
        add(&mut survey, 2, ran("a", true));
        assert_eq!([1, 3, 5].map(|seed| is_covered(&survey, seed)), [false, false, true]);
    }

    #[test]
    fn a_run_that_is_given_up_or_may_be_overruled_covers_nothing() {
        for event in [Event::SetAside("no room".into()), Event::Unvouched] {
            let mut survey = survey();
            assert_eq!(covers(&survey, Policy::default(), 1)[1], Promised);
            add(&mut survey, 1, event);
            assert_eq!(covers(&survey, Policy::default(), 1)[1], Lacking);
        }
    }
}
