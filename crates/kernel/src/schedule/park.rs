//! Parks a thread that spins without making any syscall, once the shim's watchdog has proved that
//! it is in a cycle of states.
//!
//! Only a change from outside can end such a loop, so the thread is blocked until another thread
//! has run, a signal arrives or a ring gets a completion. It is then retried. Catching it again costs real milliseconds, so
//! retries that change nothing back off exponentially in virtual time.

use core::ops::Range;

use super::pace::CALL_COST;
use super::recent::RecentCalls;
use super::{Scheduler, ThreadContext};
use crate::prelude::*;
use crate::recorder::Recorder;
use crate::timers::Timers;

const FIRST_DELAY: Span = Span::from_micros(100);
/// The delay grows by this share, so a spinner sees its event late by no more than this share of
/// its wait.
const SHARE_OF_WAIT: u64 = 8;
const MAX_CHANGES: usize = 1024;

/// One thread's history of being parked.
#[derive(Default)]
pub struct Parking {
    times: u64,
    delay: Span,
    /// The thread's CPU time when it last went on. If it is still the same, the thread has made no call since.
    cpu_time: Span,
    /// Set while it is parked.
    since: Option<Instant>,
    /// The identities of the cycles in which it has been caught. A new one shows progress, as with
    /// threads that hand work to each other without any syscall.
    cycles: RecentCalls,
    /// How often it has been caught in a known cycle since its memory was last looked at.
    pub repeats: u64,
    pub baseline: Option<Baseline>,
    /// What it has done to memory between a retry and the next parking. A new change shows progress too.
    changes: BTreeSet<u64>,
    /// How often in a row its whole state has been compared, and has differed.
    pub failed_proofs: u32,
}

/// Memory as a parked thread found it when it was retried.
pub struct Baseline {
    pub hash: u64,
    /// The part of its stack that the hash leaves out.
    pub scratch: Range<u64>,
    /// The host's count of calls.
    pub calls: u64,
}

impl Parking {
    /// A real spinner would be using the processor, and may be waiting for a CPU timer.
    pub(super) fn unpaid(&self, now: Instant) -> Span {
        self.since.map_or(Span::ZERO, |since| now - since)
    }

    /// A loop that takes and drops a lock changes memory too, but soon in no new way.
    pub fn is_new_change(&mut self, change: u64) -> bool {
        if self.changes.len() == MAX_CHANGES {
            self.changes.clear();
        }
        change != 0 && self.changes.insert(change)
    }
}

impl ThreadContext {
    pub fn is_parked(&self) -> bool {
        self.parking.since.is_some()
    }

    pub fn times_parked(&self) -> u64 {
        self.parking.times
    }

    /// What it has paid since it was retried was for fences, which are part of its wait.
    pub fn overlook_fences(&mut self) {
        self.parking.cpu_time = self.pace.total();
    }

    fn unpark(&mut self, now: Instant) {
        let Self { parking, pace, .. } = self;
        pace.add_to_total(parking.unpaid(now));
        pace.computed = Span::ZERO;
        (parking.since, parking.cpu_time) = (None, pace.total());
    }
}

impl Scheduler {
    /// Parks the current thread. `cycle` tells its loop from others, and `has_worked` says that it has
    /// been out of that loop since it was last parked. It runs `on_retry` when it goes on.
    pub fn park(
        &mut self,
        (cycle, has_worked): (u64, bool),
        now: Instant,
        recorder: &mut Recorder,
        on_retry: fn(&mut Kernel),
    ) {
        let (tid, cpu_time) = (self.tid(), self.current().pace.total());
        self.charge(CALL_COST, None, now, recorder);
        let context = self.current();
        context.note_cycle();
        let parking = &mut context.parking;
        let is_repeat = !parking.cycles.insert(cycle) && cpu_time == parking.cpu_time;
        parking.repeats = if is_repeat { parking.repeats + 1 } else { 0 };
        let grown = parking.delay + parking.delay / SHARE_OF_WAIT;
        let delay = if is_repeat && !has_worked { grown.max(FIRST_DELAY) } else { FIRST_DELAY };
        (parking.times, parking.delay) = (parking.times + 1, delay);
        self.rest(now, on_retry);
        self.parked.push((tid, now + delay));
    }

    /// Blocks the current thread where a real one would spin. It runs `then` when it is woken.
    pub(super) fn rest(&mut self, now: Instant, then: impl FnOnce(&mut Kernel) + 'static) {
        self.change(self.tid(), |context| {
            (context.parking.since, context.is_blocked) = (Some(now), true);
            context.task_work = Some(Box::new(|kernel| {
                kernel.scheduler.current().unpark(kernel.now);
                then(kernel);
            }));
        });
    }

    /// Guests' memory has changed or is about to, which may be what the parked threads wait for.
    #[cold]
    pub fn retry_parked(&mut self, timers: &mut Timers) {
        for (tid, earliest) in self.parked.drain(..) {
            Self::wake_at(tid, earliest, timers);
        }
    }
}
