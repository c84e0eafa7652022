//! Notices a keeper whose machine may have gone back to a snapshot, with its memory.
//!
//! Nothing in such a keeper says so, but its monotonic clock has lost the time since the snapshot.
//! So each answer to another keeper carries the clock, and a majority counts only if its clocks have
//! kept step since those keepers were last known to hold every fact. The time of day plays no part,
//! since any machine's may be set at any moment. See `journal/keepers.md`.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use tidelock_ledger::Id;

use super::decision::{KeeperIndex, majority};

/// In a question this header has the asker's [`ClockId`], and in an answer a [`Stamp`] in JSON.
pub const HEADER: &str = "tidelock-clock";
/// Two clocks keep step if they part by no more than this, beyond what the network's delay explains.
const SLACK_MS: i64 = 100;
/// An exchange that spends longer on the network says too little of a clock.
const MAX_DELAY_MS: i64 = 1000;

/// Drawn by each process, whose clock starts at zero.
pub type ClockId = u64;

/// What a keeper says of its clock with an answer.
#[derive(Serialize, Deserialize)]
pub struct Stamp {
    clock: ClockId,
    asked_ms: i64,
    answered_ms: i64,
    /// Always zero. Keepers of 0.11.0 require it, and distrust a keeper for which it grows.
    origin_ms: i64,
    /// What it trusts of the asker's clock. An asker that has gone back may not remember their meeting.
    asker: Option<Reading>,
}

/// How far a keeper's clock is ahead of this one's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    clock: ClockId,
    least_ms: i64,
    most_ms: i64,
    /// As [`Stamp::origin_ms`].
    origin_ms: i64,
}

#[derive(Clone, Default)]
struct Known {
    latest: Option<Reading>,
    /// When the question that gave `latest` was sent.
    sent_ms: i64,
    /// For each of the keeper's processes, a reading before which it has forgotten nothing.
    trusted: HashMap<ClockId, Reading>,
    /// A reading to be trusted once the keeper has confirmed the round of that number.
    candidate: Option<(u64, Reading)>,
}

pub struct Clocks {
    pub id: ClockId,
    me: KeeperIndex,
    origin: Instant,
    keepers: Mutex<Vec<Known>>,
}

impl Clocks {
    pub fn new(me: KeeperIndex, keepers: usize) -> Self {
        let (id, keepers) = (u128::from_le_bytes(Id::random().0), vec![Known::default(); keepers]);
        Self { id: id as ClockId, me, origin: Instant::now(), keepers: keepers.into() }
    }

    pub fn now_ms(&self) -> i64 {
        self.origin.elapsed().as_millis() as i64
    }

    /// Returns what is known of each keeper's clock, with a new reading of this one's.
    fn keepers(&self) -> MutexGuard<'_, Vec<Known>> {
        let mut keepers = self.keepers.lock().expect("nothing panics with this lock");
        let own = Reading { clock: self.id, least_ms: 0, most_ms: 0, origin_ms: 0 };
        keepers[self.me].latest = Some(own);
        keepers[self.me].trusted.entry(self.id).or_insert(own);
        keepers
    }

    /// Returns the stamp for an answer to a question that came at `asked_ms`.
    pub fn stamp(&self, asker: Option<ClockId>, asked_ms: i64) -> Stamp {
        let asker = self.keepers().iter().find_map(|known| known.trusted.get(&asker?).copied());
        Stamp { clock: self.id, asked_ms, answered_ms: self.now_ms(), origin_ms: 0, asker }
    }

    /// Notes the answer to a question that was sent at `sent_ms`. Returns whether it came soon enough.
    pub fn note(&self, keeper: KeeperIndex, sent_ms: i64, stamp: Stamp) -> bool {
        let Stamp { clock, asked_ms, answered_ms, asker, .. } = stamp;
        let (least_ms, most_ms) = (answered_ms - self.now_ms(), asked_ms - sent_ms);
        if most_ms - least_ms > MAX_DELAY_MS {
            return false;
        }
        let reading = Reading { clock, least_ms, most_ms, origin_ms: 0 };
        let mirrored =
            |ours: Reading| Reading { least_ms: -ours.most_ms, most_ms: -ours.least_ms, ..reading };
        let known = &mut self.keepers()[keeper];
        // A new process has forgotten nothing, as it catches up before it votes.
        known.trusted.entry(clock).or_insert(asker.map_or(reading, mirrored));
        if sent_ms >= known.sent_ms {
            (known.latest, known.sent_ms) = (Some(reading), sent_ms);
        }
        true
    }

    /// The latest reading of each keeper's clock.
    pub fn readings(&self) -> Vec<Option<Reading>> {
        self.keepers().iter().map(|known| known.latest).collect()
    }

    /// Notes that the round `number`, which began after `readings`, has succeeded. A keeper that confirms
    /// it has all that it may have forgotten before. `answered` has the last round that each has confirmed.
    pub fn settle(&self, number: u64, readings: Vec<Option<Reading>>, answered: &[u64]) {
        for ((known, reading), &answered) in self.keepers().iter_mut().zip(readings).zip(answered) {
            let offered = reading.map(|reading| (number, reading));
            for (number, reading) in [known.candidate.take(), offered].into_iter().flatten() {
                if answered >= number {
                    known.trusted.insert(reading.clock, reading);
                } else {
                    known.candidate.get_or_insert((number, reading));
                }
            }
        }
    }

    /// Whether the keepers that have answered are all of them, or include a majority that has kept step.
    pub fn is_quorum(&self, has_answered: impl Fn(KeeperIndex) -> bool) -> bool {
        let keepers = self.keepers();
        let present = Vec::from_iter((0..keepers.len()).filter(|&keeper| has_answered(keeper)));
        let gains = Vec::from_iter(present.iter().filter_map(|&keeper| keepers[keeper].gain_ms()));
        let agreeing = |gain_ms| gains.iter().filter(|other| other.contains(gain_ms)).count();
        present.len() == keepers.len()
            || gains.iter().any(|gain| agreeing(gain.start()) >= majority(keepers.len()))
    }
}

impl Known {
    /// What the clock may have gained on this keeper's since it was trusted.
    fn gain_ms(&self) -> Option<std::ops::RangeInclusive<i64>> {
        let now = self.latest?;
        let then = self.trusted.get(&now.clock)?;
        Some(now.least_ms - then.most_ms..=now.most_ms - then.least_ms + SLACK_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stamp(clocks: &Clocks, clock: ClockId, lead_ms: i64) -> Stamp {
        let now_ms = clocks.now_ms() + lead_ms;
        Stamp { clock, asked_ms: now_ms, answered_ms: now_ms, origin_ms: 0, asker: None }
    }

    /// Keeper 0 hears from the keepers 1, 2 and so on, whose clocks have these leads.
    fn hear(clocks: &Clocks, leads_ms: &[i64]) {
        for (keeper, &lead_ms) in (1..).zip(leads_ms) {
            clocks.note(keeper, clocks.now_ms(), stamp(clocks, keeper as ClockId, lead_ms));
        }
    }

    fn acquainted(keepers: usize) -> Clocks {
        let clocks = Clocks::new(0, keepers);
        hear(&clocks, &vec![0; keepers - 1]);
        clocks
    }

    fn is_quorum(clocks: &Clocks, keepers: &[KeeperIndex]) -> bool {
        clocks.is_quorum(|keeper| keepers.contains(&keeper))
    }

    #[test]
    fn a_keeper_that_lost_time_counts_again_once_it_confirms_a_later_round() {
        let clocks = acquainted(3);
        let earlier = clocks.readings();
        hear(&clocks, &[-60_000, 0]);
        assert!(is_quorum(&clocks, &[0, 2]) && !is_quorum(&clocks, &[0]));
        clocks.settle(1, earlier, &[1, 1, 1]);
        clocks.settle(2, clocks.readings(), &[2, 1, 2]);
        assert!(!is_quorum(&clocks, &[0, 1]));
        clocks.settle(3, clocks.readings(), &[3, 2, 3]);
        assert!(is_quorum(&clocks, &[0, 1]));
    }

    #[test]
    fn a_keeper_that_lost_time_itself_needs_a_majority_of_others_or_else_all() {
        let clocks = acquainted(5);
        hear(&clocks, &[60_000, 60_000, 60_000, 30_000]);
        assert!(is_quorum(&clocks, &[0, 1, 2, 3]) && !is_quorum(&clocks, &[0, 1, 2, 4]));
        hear(&clocks, &[10_000, 20_000]);
        assert!(is_quorum(&clocks, &[0, 1, 2, 3, 4]));
    }

    #[test]
    fn a_process_that_was_forgotten_shows_a_restore_and_a_step_of_the_date_does_not() {
        let clocks = acquainted(3);
        let met = Reading { clock: clocks.id, least_ms: 60_000, most_ms: 60_000, origin_ms: 0 };
        clocks.note(1, clocks.now_ms(), Stamp { asker: Some(met), ..stamp(&clocks, 7, 0) });
        clocks.note(2, clocks.now_ms(), Stamp { origin_ms: 60_000, ..stamp(&clocks, 2, 0) });
        assert!(!is_quorum(&clocks, &[0, 1]) && is_quorum(&clocks, &[0, 2]));
        clocks.note(1, clocks.now_ms(), stamp(&clocks, 8, -90_000));
        assert!(is_quorum(&clocks, &[0, 1]));
    }
}
