//! Counted threads *churn* when they keep pushing each other out of their cycles, and make no call. They may be handing
//! work over, or only contending for a spinlock. That is taken for work, unless a [`Look`] at their memory shows
//! otherwise:
//!
//! - If no page holds anything new, the thread stays parked for longer, up to its next look or call.
//! - If all the memory and all the threads are just as they once were, the time in between has provably been of no
//!   use. All retries then *rest* for a share of that time, or until the host makes [headway](Churn::note_headway).

use super::park::SHARE_OF_LULL;
use super::{Scheduler, ThreadContext};
use crate::prelude::*;
use crate::timers::Timers;

/// How much memory may be hashed for each parking, which takes about as much real time.
const BYTES_A_PARKING: u64 = 128 << 10;
const MAX_PAGES: usize = 1 << 18;
const MAX_STATES: usize = 1 << 14;

/// Hashes of the current process.
pub struct Look {
    pub pages: Vec<u64>,
    /// That of the threads' registers. `None` if a thread of another process may be running too.
    pub threads: Option<u64>,
}

#[derive(Default)]
pub(super) struct Churn {
    pages: BTreeSet<u64>,
    /// The whole states since the last headway, and when each was first seen.
    states: BTreeMap<u64, Instant>,
    has_made_headway: bool,
    rest_until: Instant,
}

/// One thread's part in that.
#[derive(Default)]
pub(super) struct Churner {
    parkings_since_look: u64,
    pub(super) has_seen_nothing_new: bool,
}

impl Churn {
    /// Something other than churn has happened.
    #[inline]
    pub(super) fn note_headway(&mut self) {
        self.has_made_headway = true;
    }

    pub(super) fn is_resting(&self, now: Instant) -> bool {
        now < self.rest_until && !self.has_made_headway
    }

    /// Returns whether any of the `pages` is new.
    fn note_pages(&mut self, pages: &[u64]) -> bool {
        if self.pages.len() >= MAX_PAGES {
            self.pages.clear();
        }
        let known = self.pages.len();
        self.pages.extend(pages);
        self.pages.len() > known
    }

    /// Returns when the host was first in this `state`.
    fn note_state(&mut self, state: u64, now: Instant) -> Instant {
        if core::mem::take(&mut self.has_made_headway) || self.states.len() == MAX_STATES {
            self.states.clear();
        }
        *self.states.entry(state).or_insert(now)
    }
}

impl ThreadContext {
    /// It is to be parked, and may have got on since it last was. Returns how much memory a look may hash now.
    pub fn save_up_for_look(&mut self) -> u64 {
        self.parking.churner.parkings_since_look += 1;
        self.parking.churner.parkings_since_look * BYTES_A_PARKING
    }
}

impl Scheduler {
    /// The current thread has paid for this `look`.
    pub fn note_look(&mut self, look: &Look, now: Instant, timers: &mut Timers) {
        let has_seen_nothing_new = !self.churn.note_pages(&look.pages);
        self.current().parking.churner = Churner { parkings_since_look: 0, has_seen_nothing_new };
        let Some(threads) = look.threads else { return };
        let state = look.pages.iter().copied().fold(threads, u64::wrapping_add);
        let since = self.churn.note_state(state, now);
        self.churn.rest_until = now + (now - since) / SHARE_OF_LULL;
        if self.churn.is_resting(now) {
            let end = |kernel: &mut Kernel, _| kernel.scheduler.plan_retries(&mut kernel.timers);
            timers.arm(self.churn.rest_until, end, 0);
        }
    }
}
