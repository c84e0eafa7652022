//! Metered execution, in which no poller is slower than on a real machine (`runner/src/naps.rs`).
//!
//! A metered host's native processes run from translations, as counted ones do. But their work takes
//! no time, and no thread is preempted, so they do what they would do natively. The count only says
//! how long a round of a poller takes, and no nap is longer than that.

use tidelock_protocol::record::{Event, Record};

use crate::prelude::*;

/// A thread that makes no call may be spinning. Natively its fences would let others run and the clock
/// creep on, so after each so much work it gives way, and pays for one unit in [`CREEP`].
const LONG_WORK: u64 = 1 << 29;
const CREEP: u64 = 256;
/// The translator has no watchdog. So where that would give up, all work is paid for: beyond a budget
/// since the thread's last call, or a budget and this much a nanosecond since the host's last new data.
const FREE_WORK_A_NANOSECOND: u64 = 40;
/// The watchdog gives up on a host that does move new data too, only later.
const WORKING_WORK_A_NANOSECOND: u64 = 400;
const WORKING_BUDGETS: u64 = 5;
/// Until a host's naps add up to this, they have cost a job no more than a busy machine might.
const HARMLESS_NAPS: Span = Span::from_millis(100);

/// It outlasts a power cut.
#[derive(Default)]
pub struct Meter {
    /// The host's count of new data, when that was last seen to change, and the free work since.
    stall: (u64, Instant, u64),
    /// All free work, less what the time until that instant has paid off. New data don't cancel it.
    debt: (Instant, u64),
    /// The naps that may have been longer than their rounds, until the trace is told of them.
    guessed: Span,
    /// The work of the rounds whose naps were shortened, and how many those were.
    spent: u64,
    rounds: u64,
    /// What those two were when a job last ended.
    jobs: Option<(u64, u64)>,
}

impl Kernel {
    /// Whether the current thread is.
    pub(super) fn is_metered(&mut self) -> bool {
        self.plan.allowance.is_some() && {
            let origin = self.process().origin as usize;
            !self.plan.processes[origin].is_counted
        }
    }

    /// The current thread, which is metered, has done `units` of work. Returns how many take time.
    pub(super) fn meter_work(&mut self, units: u64) -> u64 {
        let before = self.context().note_metered_work(units);
        let (budget, fresh_work) = (self.plan.work_budget, self.scheduler.fresh_work());
        if self.meter.stall.0 != fresh_work {
            self.meter.stall = (fresh_work, self.now, 0);
        }
        let (_, since, used) = &mut self.meter.stall;
        let earned = (self.now - *since).as_nanos().saturating_mul(FREE_WORK_A_NANOSECOND);
        let left = earned.saturating_add(budget) - *used;
        let (settled, debt) = &mut self.meter.debt;
        let passed = (self.now - core::mem::replace(settled, self.now)).as_nanos();
        *debt = debt.saturating_sub(passed.saturating_mul(WORKING_WORK_A_NANOSECOND));
        let credit = budget.saturating_mul(WORKING_BUDGETS) - *debt;
        let free = units.min(left).min(credit).min(budget.saturating_sub(before));
        *used += free;
        *debt += free;
        if free < units {
            self.platform.note_stall();
        }
        let crept = |work: u64| work / LONG_WORK * (LONG_WORK / CREEP);
        units - free + crept(before + free) - crept(before)
    }

    /// What is left of a `nap` that the current thread takes though it may be working.
    pub(super) fn meter_nap(&mut self, nap: Span) -> Span {
        if let Some(allowance) = self.plan.allowance {
            self.note_end_of_job();
            let work = core::mem::take(&mut self.context().idleness().work);
            let round = self.processors().time_for(work);
            if round >= nap {
                return nap;
            }
            if self.meter.spent < allowance {
                self.meter.spent += work;
                self.meter.rounds += 1;
                self.context().idleness().is_hurried = true;
                return round;
            }
        }
        if self.meter.guessed < HARMLESS_NAPS {
            self.meter.guessed += nap;
            if self.meter.guessed >= HARMLESS_NAPS {
                let (process, thread) = (self.pid().0, self.tid().0);
                self.record_event(Event::Napping { process, thread });
            }
        }
        nap
    }

    pub(crate) fn note_end_of_job(&mut self) {
        if self.scheduler.take_end_of_job() {
            self.meter.jobs = Some((self.meter.spent, self.meter.rounds));
        }
    }

    pub(super) fn record_jobs(&mut self) {
        self.note_end_of_job();
        if let Some((work, rounds)) = self.meter.jobs {
            self.recorder.record(self.now, &Record::Event(Event::Jobs { work, rounds }));
        }
    }
}
