//! Which runs of a sweep have proved nondeterministic. They have no result, so no worker makes them again.

use std::collections::hash_map::RandomState;
use std::collections::{BTreeSet, HashSet};
use std::hash::BuildHasher;

use tidelock_ledger::{Attempt, Event, RunId};

/// It holds only hashes, since a sweep may have millions of runs.
#[derive(Default)]
pub struct Divergences {
    hasher: RandomState,
    /// By their runs.
    outcomes: BTreeSet<(u64, Outcome)>,
    /// Each is a run with one of its attempts.
    forgiven: HashSet<u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Outcome {
    /// `None` if the attempt has strayed.
    verdict: Option<u64>,
    /// `None` if the attempt has stored a trace, which no pardon makes void.
    attempt: Option<u64>,
}

impl Divergences {
    pub fn apply(&mut self, Attempt { run, id, event }: &Attempt) {
        let hasher = &self.hasher;
        let attempt = Some(hasher.hash_one((run, id)));
        let outcome = match event {
            Event::Ran(ran) => Outcome {
                verdict: Some(hasher.hash_one((ran.digest, &ran.failures))),
                attempt: attempt.filter(|_| !ran.keeps_trace),
            },
            Event::Strayed { .. } => Outcome { verdict: None, attempt },
            Event::Forgiven(ids) => {
                return self.forgiven.extend(ids.iter().map(|id| hasher.hash_one((run, id))));
            }
            _ => return,
        };
        self.outcomes.insert((hasher.hash_one(run), outcome));
    }

    pub fn contains(&self, run: &RunId) -> bool {
        let run = self.hasher.hash_one(run);
        let later = self.outcomes.range((run, Outcome::default())..);
        let verdicts = later
            .take_while(|(other, _)| *other == run)
            .filter(|(_, outcome)| outcome.attempt.is_none_or(|id| !self.forgiven.contains(&id)))
            .map(|(_, outcome)| outcome.verdict);
        let verdicts = BTreeSet::from_iter(verdicts);
        verdicts.len() > 1 || verdicts.contains(&None)
    }
}
