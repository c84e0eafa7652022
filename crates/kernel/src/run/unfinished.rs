//! Computations that don't end, on a host that `execution: auto` has counted.
//!
//! Nobody has asked for such work to take time, and nobody can tell whether it would end. So a run neither
//! follows it for ever, nor passes before it is done. A thread's *computation* is its counted work since it last
//! moved new data, slept or was parked, less [`POLLING_WORK`] for each call.
//!
//! No end waits for a thread whose whole state comes back between its polls, since that proves that it would never be done.

use tidelock_protocol::counted::{Execution, UNFINISHED_COMPUTATION};
use tidelock_protocol::record::{Event, Record};

use crate::prelude::*;
use crate::supervisor::barrier;

/// A loop that does less than this between its calls doesn't have its host counted, and is only polling.
const POLLING_WORK: u64 = 400_000;
/// A run doesn't pass in the middle of so long a computation. The one that has its host counted begins with this much.
pub(super) const LONG_COMPUTATION: Span = Span::from_millis(250);
/// A `cpu_budget` may have been made small for the sake of real time.
const MIN_BUDGET: Span = Span::from_millis(4_000);
/// How often a host that holds the early end looks whether it still has to.
const HOLD_PERIOD: Span = Span::from_millis(10);
const STILL_COMPUTING: &str = "a thread was still computing when the run ended; \
    make the run longer, or give its host `execution: counted` if it need not finish";

/// Whether the host keeps `stop_after` from ending the run. It outlasts a power cut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EarlyEnd {
    Free,
    /// A timer is about to tell the barrier's collector.
    Wanted,
    Held,
}

impl Kernel {
    /// The running thread, which is counted at this `speed`, has paid for its work and makes a call.
    pub(super) fn allow_for_polling(&mut self, speed: u64) {
        let allowance = Span::from_nanos(POLLING_WORK * 1_000_000_000 / speed);
        let computed = &mut self.context().pace.computed;
        *computed = (*computed).max(allowance) - allowance;
    }

    #[inline]
    pub(super) fn is_in_long_computation(&mut self) -> bool {
        self.context().pace.computed >= LONG_COMPUTATION
    }

    /// The running thread has made a call, which [may have been in vain](crate::schedule::is_vain_poll).
    pub(super) fn review_computation(&mut self, is_vain: bool) {
        if !is_vain || !self.is_in_long_computation() {
            return self.scheduler.end_recurrence();
        }
        let affordable = self.context().save_up_for_state();
        if let Some(state) = self.hash_whole_state(affordable) {
            self.context().note_polled_state(state);
        }
    }

    /// Returns whether the run has stopped, since the running thread has used up its budget. It might take hours
    /// of real time to reach the stop time. Until then its computation holds an early end.
    pub(super) fn stop_if_endless(&mut self) -> bool {
        if self.is_in_long_computation() {
            self.hold_early_end();
        }
        let budget = self.plan.cpu_budget.max(MIN_BUDGET);
        let is_endless =
            self.context().pace.computed > budget && self.setting_of(self.pid()) == Execution::Auto;
        if is_endless {
            let detail = "a thread has computed for all of `cpu_budget`, and has neither slept nor moved new data; \
                          raise that, or give its host `execution: counted`";
            self.stop("EndlessComputation", detail);
        }
        is_endless
    }

    /// Has `stop_after` wait until the host is in no long computation.
    fn hold_early_end(&mut self) {
        if self.plan.early_end.is_some()
            && self.early_end == EarlyEnd::Free
            && self.long_computation().is_some()
        {
            self.early_end = EarlyEnd::Wanted;
            self.review_early_end_at(self.now);
            self.quiet_until = self.now;
        }
    }

    pub(crate) fn review_early_end_at(&mut self, at: Instant) {
        self.timers.arm(at, |kernel, _| kernel.review_early_end(), 0);
    }

    fn review_early_end(&mut self) {
        let Some(end) = self.plan.early_end else { return };
        let is_computing = self.long_computation().is_some();
        match (self.early_end == EarlyEnd::Held, is_computing) {
            (false, true) => barrier::hold(self, end),
            (true, false) => barrier::arrive(self, end),
            _ => {}
        }
        self.early_end = if is_computing { EarlyEnd::Held } else { EarlyEnd::Free };
        if is_computing {
            self.review_early_end_at(self.now + HOLD_PERIOD);
        }
    }

    /// Returns a thread that is in a long computation, unless something holds it up.
    fn long_computation(&self) -> Option<(Pid, Tid)> {
        let (tid, context) = self.scheduler.threads().find(|(_, context)| {
            context.pace.computed >= LONG_COMPUTATION
                && !context.has_recurred_within(LONG_COMPUTATION)
                && !context.is_suspended()
                && self.setting_of(context.pid()) == Execution::Auto
        })?;
        Some((context.pid(), tid))
    }

    /// At the end of the run, names such a thread. Its hold may have come too late for an early end.
    pub(super) fn record_unfinished_computation(&mut self) {
        let Some((Pid(process), Tid(thread))) = self.long_computation() else {
            return;
        };
        let event = Event::Stopped {
            name: UNFINISHED_COMPUTATION,
            feature: STILL_COMPUTING,
            process,
            thread,
            number: None,
            arguments: Default::default(),
        };
        self.recorder.record(self.now, &Record::Event(event));
    }
}
