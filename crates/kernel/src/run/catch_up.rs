//! A poller that was slowed *catches up* before its end, in case its loop is a job.
//!
//! Slowed calls put a thread *behind* where it would be on Linux. Just before the run's stop time, or its
//! process's shutdown, it gets that time back as a [`Credit`] of work, which is metered or counted. A loop that
//! uses up its credit or naps is waiting. One that ends was a job, and the run is too short to show what follows.

use tidelock_protocol::counted::Execution;

use super::unfinished::LONG_COMPUTATION;
use crate::prelude::*;
use crate::schedule::{CALL_COST, Credit, FREE_CALL_COST};

/// Catching up begins this long before the end. The free calls take at most a third of that.
const LEAD: Span = Span::from_millis(64);
/// The most that the pollers of one host get back at once.
const MAX_CREDIT: Span = Span::from_millis(2_000);
/// No poll is quicker than this on Linux.
const QUICKEST_POLL: Span = Span::from_nanos(100);
/// A read of the clock may be this many times quicker, so a thread gets back that many times what it is behind.
const CLOCK_READS_A_POLL: u64 = 4;

impl Kernel {
    /// The current thread has been charged for a call, or a read of the clock, that lasts until `end`.
    #[inline]
    pub(crate) fn note_charge(&mut self, end: Instant) {
        let cost = end - self.now;
        if cost > CALL_COST {
            self.fall_behind(cost - CALL_COST);
        } else if cost == FREE_CALL_COST {
            self.meter.end_stretch(self.spaces.here());
        }
    }

    #[inline(never)]
    fn fall_behind(&mut self, time: Span) {
        let before = self.context().pace.fall_behind(time);
        if before < LONG_COMPUTATION
            && before + time >= LONG_COMPUTATION
            && let Some(at) = self.time_to_catch_up(self.pid())
            && at > self.now
            && self.scheduler.catch_ups.insert(at)
        {
            self.timers.arm(at, |kernel, _| kernel.give_credits(), 0);
            self.quiet_until = self.quiet_until.min(at);
        }
    }

    fn time_to_catch_up(&self, pid: Pid) -> Option<Instant> {
        let plan = self.plan_of(pid);
        let shutdown = plan.shutdown.map(|shutdown| shutdown.at).filter(|&at| at > self.now);
        let end = shutdown.unwrap_or(Instant::NEVER).min(self.world.stop_time());
        let at = Instant::ZERO + ((end - Instant::ZERO).max(LEAD) - LEAD);
        (plan.execution != Execution::Native).then_some(at)
    }

    fn give_credits(&mut self) {
        let pollers = Vec::from_iter(self.scheduler.threads().filter(|(_, context)| {
            context.pace.behind() >= LONG_COMPUTATION
                && self.time_to_catch_up(context.pid()) == Some(self.now)
        }));
        let speed = u128::from(self.plan.cpu_speed);
        let work_in = |time: Span| (u128::from(time.as_nanos()) * speed).div_ceil(1_000_000_000);
        let credits = Vec::from_iter(pollers.iter().map(|&(tid, context)| {
            let pace = &context.pace;
            let factor = if pace.is_watching_clock() { CLOCK_READS_A_POLL } else { 1 };
            let time = (pace.behind() * factor).min(MAX_CREDIT / pollers.len() as u64);
            let may_be_job = pace.behind_since_wait() >= LONG_COMPUTATION && !context.is_blocked();
            let (work, call_weight) = (work_in(time) as u64, work_in(QUICKEST_POLL) as u64);
            Credit::new((context.pid(), tid), may_be_job, work, call_weight)
        }));
        if !credits.is_empty() {
            self.scheduler.credits.extend(credits);
            self.meter.begin_metering();
        }
    }

    /// A thread that has ended, or come to wait, before it had caught up.
    pub(super) fn late_job(&self) -> Option<(Pid, Tid)> {
        let has_left_loop = |tid| {
            let context = self.scheduler.get(tid);
            context.is_none_or(|context| context.is_blocked() && !context.is_suspended())
        };
        let jobs = self.scheduler.credits.iter().filter(|credit| credit.may_be_job);
        jobs.map(|credit| credit.owner).find(|&(_, tid)| has_left_loop(tid))
    }
}
