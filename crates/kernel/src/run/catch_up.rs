//! A poller that was slowed *catches up* before its end, in case its loop is a job.
//!
//! Slowed calls put a process behind where it would be on Linux. Just before the run ends, or the process
//! is shut down, it gets that time back as a [`Credit`] of work, which is metered or counted. A loop that
//! goes on or naps is waiting. One that ends was a job, and the run is too short to show what follows.

use tidelock_protocol::counted::Execution;

use super::unfinished::LONG_COMPUTATION;
use crate::prelude::*;
use crate::schedule::{BREAK, CALL_COST, Credit};

/// Catching up begins this long before an end that is known. The free calls take at most a third of that.
const LEAD: Span = Span::from_millis(64);
/// What a free call then costs, so that a runtime's short timers still fire.
const TICK: Span = Span::from_nanos(1);
/// The most that the pollers of one host get back at once.
const MAX_CREDIT: Span = Span::from_millis(2_000);
const MAX_FREE_CALLS: u64 = 20_000_000;
/// Linux is hardly ever quicker than these.
const QUICK_POLL: Span = Span::from_nanos(100);
const QUICK_CLOCK_READ: Span = Span::from_nanos(25);
/// A loop makes at least so many calls between two sleeps, or it wouldn't have been slowed.
const MIN_CALLS_IN_TAIL: u32 = 256;

impl Kernel {
    /// The current thread has been charged for a call, or a read of the clock, that lasts until `end`.
    #[inline]
    pub(super) fn note_charge(&mut self, end: Instant) {
        let cost = end - self.now;
        if cost > CALL_COST {
            self.fall_behind(cost);
        } else if cost <= TICK {
            self.note_free_call(cost);
        }
    }

    #[inline(never)]
    fn note_free_call(&mut self, cost: Span) {
        self.meter.end_stretch(self.spaces.here());
        // Its next call would take the clock past the end, and so end the others' catching up.
        if cost == Span::ZERO && self.scheduler.credit().is_none() {
            self.timers.arm(
                self.now,
                |kernel, _| kernel.scheduler.run_only_credited(kernel.now),
                0,
            );
            self.quiet_until = self.now;
        }
    }

    #[inline(never)]
    fn fall_behind(&mut self, time: Span) {
        let before = self.scheduler.fall_behind(time, self.now);
        if before < LONG_COMPUTATION
            && before + time >= LONG_COMPUTATION
            && let Some(at) = self.time_to_catch_up(self.pid())
            && at > self.now
            && self.scheduler.plan_catch_up(at)
        {
            self.timers.arm(at, |kernel, _| kernel.give_credits(LEAD), 0);
            self.quiet_until = self.quiet_until.min(at);
        }
    }

    /// The run is done at `end`, which leaves no time. So the free calls take none.
    pub(super) fn catch_up_by(&mut self, end: Instant) {
        if self.scheduler.lags(self.now).any(|(_, lag)| lag.behind >= LONG_COMPUTATION) {
            let at = self.now + ((end - self.now).max(TICK) - TICK);
            self.timers.arm(at, |kernel, _| kernel.give_credits(Span::ZERO), 0);
        }
    }

    fn time_to_catch_up(&self, pid: Pid) -> Option<Instant> {
        let plan = self.plan_of(pid);
        let shutdown = plan.shutdown.map(|shutdown| shutdown.at).filter(|&at| at > self.now);
        let end = shutdown.unwrap_or(Instant::NEVER).min(self.world.stop_time());
        let at = Instant::ZERO + ((end - Instant::ZERO).max(LEAD) - LEAD);
        (plan.execution != Execution::Native && end != Instant::NEVER).then_some(at)
    }

    /// `lead` is the time until the end. If there is none, all that are behind are due.
    fn give_credits(&mut self, lead: Span) {
        let due = Vec::from_iter(self.scheduler.lags(self.now).filter_map(|(pid, lag)| {
            let threads = self.scheduler.threads().filter(|(_, context)| context.pid() == pid);
            let (tid, poller) = threads.min_by_key(|(_, context)| context.is_blocked())?;
            let is_due = self.time_to_catch_up(pid)? == self.now || lead == Span::ZERO;
            let call = if poller.pace.is_watching_clock() { QUICK_CLOCK_READ } else { QUICK_POLL };
            let job = (lag.streak >= LONG_COMPUTATION).then_some(tid);
            (is_due && lag.behind >= LONG_COMPUTATION).then_some((pid, job, lag.behind, call))
        }));
        let (speed, count) = (u128::from(self.plan.cpu_speed), due.len() as u64);
        let work_in =
            |time: Span| (u128::from(time.as_nanos()) * speed).div_ceil(1_000_000_000) as u64;
        for (pid, job, behind, call) in due {
            let time = behind.min(MAX_CREDIT / count);
            let credit = Credit {
                left: work_in(time),
                call_weight: work_in(call.max(time * count / MAX_FREE_CALLS)),
                call_cost: TICK.min(lead),
                job,
                tail_from: self.now + (LEAD - BREAK * 2),
                ..Credit::default()
            };
            self.scheduler.give_credit(pid, credit);
            self.meter.begin_metering();
        }
        if count > 0 && lead == Span::ZERO {
            self.scheduler.run_only_credited(self.now);
        }
    }

    /// A thread whose process ended, or came to wait, before it had caught up.
    pub(super) fn late_job(&self) -> Option<(Pid, Tid)> {
        self.scheduler.credits().iter().find_map(|(&pid, credit)| {
            let mut threads = self.scheduler.threads().filter(|(_, context)| context.pid() == pid);
            let has_left_loop = credit.calls_in_tail < MIN_CALLS_IN_TAIL
                && threads.all(|(_, context)| context.is_blocked() && !context.is_suspended());
            Some((pid, credit.job.filter(|_| has_left_loop)?))
        })
    }
}
