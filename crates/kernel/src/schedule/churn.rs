//! Counted threads *churn* when they keep pushing each other out of their cycles, and make no call. They may be handing
//! work over, or only contending for a spinlock. That is taken for work, unless a [`Look`] at their memory shows
//! otherwise:
//!
//! - If no page holds anything new, the thread stays parked for longer, up to its next look or call.
//! - If all the memory and all the threads are just as they once were, the time in between has provably been of no
//!   use. All retries then *rest* for a share of that time, or until the host makes [headway](Churn::note_headway).
//!
//! Threads with a large memory, or in several processes, seldom or never get a whole look. Meanwhile each is followed
//! from one parking to the next, for the [trail](tidelock_protocol::counted::Cycle::trail) of its stores. Trails that
//! only repeat have the same two effects.

use super::park::{Parking, SHARE_OF_LULL};
use super::{Scheduler, ThreadContext};
use crate::prelude::*;
use crate::timers::Timers;

/// How much memory may be hashed for each parking, which takes about as much real time.
const BYTES_A_PARKING: u64 = 128 << 10;
/// A thread is trailed after so many parkings with no whole look.
const PARKINGS_BEFORE_TRAILS: u64 = 1 << 10;
/// Threads are idle once they have left so many old trails in a row, and one more for each of their states. So a job
/// that only does again what it did before is not.
const MIN_OLD_TRAILS: usize = 64;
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
    /// Since when all parkings have had old trails, and how many have since the last rest.
    old_trails: Option<(Instant, usize)>,
    has_made_headway: bool,
    rest_until: Instant,
}

/// One thread's part in that.
#[derive(Default)]
pub(super) struct Churner {
    parkings_since_look: u64,
    parkings_since_whole_look: u64,
    has_seen_nothing_new: bool,
    is_in_new_state: bool,
    old_trails: usize,
}

impl Churner {
    pub(super) fn wants_trail(&self) -> bool {
        self.parkings_since_whole_look >= PARKINGS_BEFORE_TRAILS
    }
}

impl Parking {
    pub(super) fn may_be_working(&self) -> bool {
        let Churner { is_in_new_state, has_seen_nothing_new, old_trails, .. } = self.churner;
        is_in_new_state || !has_seen_nothing_new && old_trails < MIN_OLD_TRAILS + self.states.len()
    }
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

    fn forget_all_before_headway(&mut self) {
        if core::mem::take(&mut self.has_made_headway) {
            (self.states, self.old_trails, self.rest_until) = Default::default();
        }
    }

    /// The time `since` then has been of no use.
    fn rest(&mut self, since: Instant, now: Instant, timers: &mut Timers) {
        self.rest_until = now + (now - since) / SHARE_OF_LULL;
        if self.is_resting(now) {
            let end = |kernel: &mut Kernel, _| kernel.scheduler.plan_retries(&mut kernel.timers);
            timers.arm(self.rest_until, end, 0);
        }
    }

    /// Returns when the host was first in this `state`.
    fn note_state(&mut self, state: u64, now: Instant) -> Instant {
        if self.states.len() == MAX_STATES {
            self.states.clear();
        }
        *self.states.entry(state).or_insert(now)
    }
}

impl ThreadContext {
    /// It is to be parked, and may have got on since it last was. Returns how much memory a look may hash now.
    pub fn save_up_for_look(&mut self) -> u64 {
        self.parking.churner.parkings_since_whole_look += 1;
        self.parking.churner.parkings_since_look += 1;
        self.parking.churner.parkings_since_look * BYTES_A_PARKING
    }
}

impl Scheduler {
    /// The current thread is to be parked in this `state`, which covers all its registers, and its trail if it has one.
    pub fn note_parked_state(
        &mut self,
        state: u64,
        has_trail: bool,
        now: Instant,
        timers: &mut Timers,
    ) {
        let Parking { states, churner, .. } = &mut self.current().parking;
        if states.len() == MAX_STATES {
            states.clear();
        }
        churner.is_in_new_state = states.insert(state);
        let is_old_trail = has_trail && !churner.is_in_new_state;
        churner.old_trails = if is_old_trail { churner.old_trails + 1 } else { 0 };
        if churner.is_in_new_state {
            self.churn.note_headway();
        }
        self.churn.forget_all_before_headway();
        match is_old_trail {
            true => self.note_old_trail(now, timers),
            false => self.churn.old_trails = None,
        }
    }

    fn note_old_trail(&mut self, now: Instant, timers: &mut Timers) {
        let states: usize = self.threads().map(|(_, context)| context.parking.states.len()).sum();
        let (since, count) = self.churn.old_trails.unwrap_or((now, 0));
        let is_idle = count >= MIN_OLD_TRAILS + states;
        self.churn.old_trails = Some((since, if is_idle { 0 } else { count + 1 }));
        if is_idle {
            self.churn.rest(since, now, timers);
        }
    }

    /// The current thread has paid for this `look`.
    pub fn note_look(&mut self, look: &Look, now: Instant, timers: &mut Timers) {
        let has_seen_nothing_new = !self.churn.note_pages(&look.pages);
        let churner = &mut self.current().parking.churner;
        (churner.parkings_since_look, churner.has_seen_nothing_new) = (0, has_seen_nothing_new);
        let Some(threads) = look.threads else { return };
        churner.parkings_since_whole_look = 0;
        let state = look.pages.iter().copied().fold(threads, u64::wrapping_add);
        let since = self.churn.note_state(state, now);
        self.churn.rest(since, now, timers);
    }
}
