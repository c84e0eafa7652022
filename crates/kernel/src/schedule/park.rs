//! Parks a thread that spins without making any syscall, once the shim's watchdog has proved that
//! it is in a cycle of states.
//!
//! Only a change from outside can end such a loop, so the thread is blocked until another thread
//! has run, a signal arrives or a ring gets a completion. It is then retried. A retry that provably changes no memory is *still*,
//! and is no reason to retry the others. So threads that all wait for each other come to rest.
//!
//! A retry that only goes round its cycle may still stop with a lock released. So the others are retried after it,
//! but ever more seldom while nothing else happens.

use tidelock_protocol::counted::{Changes, Cycle};

use super::churn::Churner;
use super::pace::CALL_COST;
use super::proof_budget::ProofBudget;
use super::{Scheduler, ThreadContext};
use crate::prelude::*;
use crate::recorder::Recorder;
use crate::timers::Timers;

/// A thread stays parked for this long unless it is getting on, since catching it again costs real time.
const IDLE_PARKING: Span = Span::from_micros(100);
/// A lock that is seldom free takes many tries, so a [`Lull`] slows no retry until it is this long.
const SHORT_LULL: Span = Span::from_millis(10);
/// Retries are then apart by this share of its length so far.
pub(super) const SHARE_OF_LULL: u64 = 8;

/// A time in which the host's threads have provably only gone round their cycles.
#[derive(Default)]
pub(super) struct Lull {
    since: Instant,
    /// The lull is over once the host's [activity](Scheduler::activity) differs from this.
    activity: u64,
    next_retries: Option<Instant>,
}

#[derive(Default)]
pub struct Parking {
    times: u64,
    /// Set while it is parked.
    since: Option<Instant>,
    /// Whether it has yet to go back to its own code after that.
    pub(super) is_retry_to_come: bool,
    /// The host's [activity](Scheduler::activity) when it was parked.
    activity: u64,
    /// Hashes of the registers and trails with which it has been parked while it was counted.
    pub(super) states: BTreeSet<u64>,
    pub(super) churner: Churner,
    pub proofs: ProofBudget,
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
        parking.since = None;
    }
}

impl Scheduler {
    /// The current thread is in a cycle, which only something outside it can end.
    pub fn park(
        &mut self,
        cycle: Cycle,
        now: Instant,
        recorder: &mut Recorder,
        timers: &mut Timers,
    ) {
        self.charge(CALL_COST, None, now, recorder);
        let delay = self.parking_delay(cycle, now);
        self.current().note_cycle(cycle.period);
        self.steps += u64::from(cycle.changes == Changes::Unknown);
        if cycle.changes != Changes::None && cycle.period > 0 {
            self.prolong_lull(now, timers);
        }
        let (activity, parking) = (self.activity(), &mut self.current().parking);
        parking.times += 1;
        (parking.activity, parking.is_retry_to_come) = (activity, true);
        self.rest(now, |_| {});
        self.parked.push((self.tid(), now + delay));
    }

    /// Returns how long the current thread must stay parked. While counted threads [churn](super::churn), and may be
    /// handing work over, each only pays for its last slice.
    fn parking_delay(&mut self, cycle: Cycle, now: Instant) -> Span {
        if cycle.period == 0 || cycle.changes != Changes::Unknown {
            return IDLE_PARKING;
        }
        if self.current().parking.may_be_working() {
            self.handing_over_until = now + IDLE_PARKING;
        }
        match now < self.handing_over_until {
            true => self.current().unpaid_work().min(IDLE_PARKING),
            false => IDLE_PARKING,
        }
    }

    /// The current thread may be parked with a lock, which other parked threads must get to see free.
    fn prolong_lull(&mut self, now: Instant, timers: &mut Timers) {
        if self.lull.activity != self.activity() {
            self.lull = Lull { since: now, activity: self.activity(), next_retries: None };
        }
        if self.lull.next_retries.is_none() && self.threads().any(|(_, other)| other.is_parked()) {
            let length = now - self.lull.since;
            let delay = if length < SHORT_LULL { IDLE_PARKING } else { length / SHARE_OF_LULL };
            self.lull.next_retries = Some(now + delay);
            let retry = |kernel: &mut Kernel, _| {
                kernel.scheduler.retry_in_lull(kernel.now, &mut kernel.timers)
            };
            timers.arm(now + delay, retry, 0);
        }
    }

    fn retry_in_lull(&mut self, now: Instant, timers: &mut Timers) {
        if self.lull.next_retries.take_if(|due| *due <= now).is_some() {
            self.lull.activity += 1;
            self.steps += 1;
            self.plan_retries(timers);
        }
    }

    /// Blocks the current thread where a real one would spin. It runs `then` when it is woken.
    pub(super) fn rest(&mut self, now: Instant, then: impl FnOnce(&mut Kernel) + 'static) {
        self.change(self.tid(), |context| {
            (context.parking.since, context.is_blocked) = (Some(now), true);
            context.pace.computed = Span::ZERO;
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
        self.churn.note_headway();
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
        let has_seen_all = |context: &ThreadContext| context.parking.activity == self.activity();
        match self
            .get(tid)
            .is_some_and(|context| has_seen_all(context) || self.churn.is_resting(now))
        {
            true => self.parked.push((tid, now)),
            false => self.wake(tid),
        }
    }
}
