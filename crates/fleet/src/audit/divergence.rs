//! Which runs of a sweep have proved nondeterministic. They have no result, so no worker makes them again.
//!
//! This must agree with `History::state`, which a test checks.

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
    /// Each of these two has runs with one of their attempts.
    forgiven: HashSet<u64>,
    doubted: HashSet<u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Outcome {
    attempt: u64,
    /// `None` if the attempt has strayed.
    verdict: Option<Verdict>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Verdict {
    digest: u64,
    failures: u32,
    is_pass: bool,
    /// No pardon makes such a result void.
    keeps_trace: bool,
}

impl Divergences {
    pub fn apply(&mut self, Attempt { run, id, event }: &Attempt) {
        let hasher = &self.hasher;
        let name = |id| hasher.hash_one((run, id));
        let verdict = match event {
            Event::Ran(ran) => Some(Verdict {
                digest: hasher.hash_one(ran.digest),
                failures: hasher.hash_one(&ran.failures) as u32,
                is_pass: ran.failures.is_empty(),
                keeps_trace: ran.keeps_trace,
            }),
            Event::Strayed { .. } => None,
            Event::Forgiven(attempts) => return self.forgiven.extend(attempts.iter().map(name)),
            Event::Doubted { attempts, .. } => {
                return self.doubted.extend(attempts.iter().map(name));
            }
            _ => return,
        };
        self.outcomes.insert((hasher.hash_one(run), Outcome { attempt: name(id), verdict }));
    }

    pub fn contains(&self, run: &RunId) -> bool {
        let run = self.hasher.hash_one(run);
        let later = self.outcomes.range((run, Outcome::default())..);
        let (mut has_strayed, mut doubted, mut verdicts) = (false, Vec::new(), Vec::new());
        for (_, Outcome { attempt, verdict }) in later.take_while(|(other, _)| *other == run) {
            match *verdict {
                _ if self.forgiven.contains(attempt)
                    && verdict.is_none_or(|verdict| !verdict.keeps_trace) => {}
                None => has_strayed = true,
                Some(verdict) if self.doubted.contains(attempt) => doubted.push(verdict),
                Some(verdict) => verdicts.push(verdict),
            }
        }
        let overrules = |new: &Verdict| {
            new.keeps_trace && new.is_pass && doubted.iter().all(|old| old.digest == new.digest)
        };
        if !verdicts.iter().any(overrules) {
            verdicts.extend(doubted);
        }
        let distinct =
            BTreeSet::from_iter(verdicts.iter().map(|verdict| (verdict.digest, verdict.failures)));
        distinct.len() > 1 || has_strayed
    }
}

#[test]
fn it_agrees_with_a_history_on_random_facts() {
    use tidelock_ledger::{AttemptId, Body};
    use tidelock_store::attempt::{Doubt, Entry, Event};
    use tidelock_store::{History, State};

    let id = |nonce| AttemptId { started_ms: 0, nonce };
    for seed in 0..2000 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (mut history, mut divergences) = (History::of(1.into()), Divergences::default());
        for nonce in 0..6 {
            let some = Vec::from_iter((0..6).filter(|_| random.bool()).map(id));
            let failures = if random.bool() { vec!["checker"] } else { Vec::new() };
            let digest = if random.u8(..4) == 0 { "22" } else { "11" }.repeat(32);
            let result = serde_json::json!({
                "digest": digest,
                "outcome": "passed", "failures": failures, "is_rerun": false, "worker": "",
                "started_ms": 0, "finished_ms": 0, "run_ms": 0, "cpu_us": 0,
            });
            let result = serde_json::from_str(&result.to_string()).unwrap();
            let event = match random.u8(..4) {
                0 => Event::Forgiven(some),
                1 => Event::Doubted(Doubt { attempts: some, blobs: Vec::new() }),
                _ => Event::Ran(tidelock_store::RunResult { keeps_trace: random.bool(), ..result }),
            };
            let entry = Entry { attempt: id(nonce), event };
            let Body::Attempt(attempt) = entry.to_body(&history.name) else { unreachable!() };
            divergences.apply(&attempt);
            history.add(entry);
            let has_diverged = matches!(history.state(), State::Diverged(_));
            assert_eq!(divergences.contains(&attempt.run), has_diverged, "{history:?}");
        }
    }
}
