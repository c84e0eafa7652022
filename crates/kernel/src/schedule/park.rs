//! Parks a thread that spins without making any syscall, once the shim's watchdog has proved that
//! it is in a cycle of states.
//!
//! Only a change from outside can end such a loop, so the thread is blocked until another thread
//! has run, a signal arrives or a ring gets a completion. It is then retried. A retry that provably changes no memory is *still*,
//! and is no reason to retry the others. So threads that all wait for each other come to rest.

use super::pace::CALL_COST;
use super::{Scheduler, ThreadContext};
use crate::prelude::*;
use crate::recorder::Recorder;
use crate::timers::Timers;

/// A thread stays parked for at least this long, since catching it again costs real time.
const MIN_PARKING: Span = Span::from_micros(100);

#[derive(Default)]
pub struct Parking {
    times: u64,
    /// Set while it is parked.
    since: Option<Instant>,
    /// Whether it has yet to go back to its own code after that.
    pub(super) is_retry_to_come: bool,
    /// The host's [activity](Scheduler::activity) when it was parked.
    activity: u64,
    /// How often in a row its whole state has been compared, and has differed.
    pub failed_proofs: u32,
}

impl Parking {
    /// A real spinner would be using the processor, and may be waiting for a CPU timer.
    pub(super) fn unpaid(&self, now: Instant) -> Span {
        self.since.map_or(Span::ZERO, |since| now - since)
    }
}

impl ThreadContext {
    pub fn is_parked(&self) -> bool {
        self.parking.since.is_some()
    }

    pub fn times_parked(&self) -> u64 {
        self.parking.times
    }

    fn unpark(&mut self, now: Instant) {
        let Self { parking, pace, .. } = self;
        pace.add_to_total(parking.unpaid(now));
        pace.computed = Span::ZERO;
        parking.since = None;
    }
}

impl Scheduler {
    /// The current thread is in a cycle, which only something outside it can end.
    pub fn park(&mut self, is_still: bool, now: Instant, recorder: &mut Recorder) {
        self.charge(CALL_COST, None, now, recorder);
        self.current().note_cycle();
        self.steps += u64::from(!is_still);
        let (activity, parking) = (self.activity(), &mut self.current().parking);
        parking.times += 1;
        (parking.activity, parking.is_retry_to_come) = (activity, true);
        self.rest(now, |_| {});
        self.parked.push((self.tid(), now + MIN_PARKING));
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

    /// A count that changes whenever guests' memory may have.
    fn activity(&self) -> u64 {
        self.steps + self.calls()
    }

    /// The kernel has changed guests' memory, which may be what the parked threads wait for.
    #[cold]
    pub fn retry_parked(&mut self, timers: &mut Timers) {
        self.steps += 1;
        self.plan_retries(timers);
    }

    /// A thread is about to take a step.
    #[cold]
    pub(super) fn plan_retries(&mut self, timers: &mut Timers) {
        for (tid, earliest) in self.parked.drain(..) {
            let retry =
                |kernel: &mut Kernel, tid| kernel.scheduler.retry(Tid(tid as u32), kernel.now);
            timers.arm(earliest, retry, tid.0.into());
        }
    }

    fn retry(&mut self, tid: Tid, now: Instant) {
        match self.get(tid).is_some_and(|context| context.parking.activity == self.activity()) {
            true => self.parked.push((tid, now)),
            false => self.wake(tid),
        }
    }
}
