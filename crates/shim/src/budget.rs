//! Ends an attempt in which a host uses real CPU time and has no virtual time to show for it, whatever
//! calls it makes. Real time decides only whether there is a result, and never what it is.

use tidelock_kernel::Stall;
use tidelock_protocol::counted::{WORK_PERIOD, start_of_period};
use tidelock_protocol::{Instant, Span};

/// A host that is this many times slower than real time is stalled, unless it moves new data.
const STALLED_SLOWDOWN: u64 = 20;
/// One that does move new data is probably working. It may be slower, and for several budgets.
const WORKING_SLOWDOWN: u64 = 200;
const WORKING_BUDGETS: u64 = 5;
/// The price of slowed calls takes thousands of them to rise, so a host that makes any gets this long.
const MIN_BUDGET_WITH_CALLS: Span = Span::from_millis(10_000);
/// A stall earns a warning after this long, or after a quarter of the budget.
const MAX_PATIENCE: Span = Span::from_millis(4_000);

/// One host's real CPU time, less what its virtual time has paid off.
#[derive(Clone, Copy, Default)]
pub struct Debts {
    now: Instant,
    fresh_work: u64,
    /// New data cancel the first, and not the second.
    stalled: Span,
    working: Span,
    /// The part of `working` that the present stretch has spent metered. That is excused while the stretch lasts, since it
    /// leads to counting, however slow its work is.
    excused: Span,
    has_warned: bool,
}

pub enum Judgement {
    Warn(Stall),
    GiveUp(Stall),
}

impl Debts {
    /// Adds a `tick` of CPU time, at which the host has these achievements.
    pub fn charge(&mut self, tick: Span, (now, fresh_work): (Instant, u64)) {
        let before = core::mem::replace(&mut self.now, now);
        let passed = now.as_nanos().saturating_sub(before.as_nanos());
        let owed = |debt: Span, slowdown| {
            Span::from_nanos(
                (debt + tick).as_nanos().saturating_sub(passed.saturating_mul(slowdown)),
            )
        };
        let has_worked = core::mem::replace(&mut self.fresh_work, fresh_work) != fresh_work;
        self.stalled = if has_worked { Span::ZERO } else { owed(self.stalled, STALLED_SLOWDOWN) };
        self.working = owed(self.working, WORKING_SLOWDOWN);
        self.has_warned &= self.stalled.max(self.working) > Span::ZERO;
        let is_same_stretch = !has_worked && before >= start_of_period(now, WORK_PERIOD);
        self.excused = if is_same_stretch { self.excused.min(self.working) } else { Span::ZERO };
    }

    /// The `tick` that was just charged has been spent on metered work.
    pub fn excuse(&mut self, tick: Span) {
        (self.stalled, self.excused) = (Span::ZERO, (self.excused + tick).min(self.working));
    }

    /// `silence` is the CPU time since the host's last call.
    pub fn judge(&mut self, silence: Span, budget: Span) -> Option<Judgement> {
        let silent = Stall { cpu_time: silence, is_silent: true };
        let stall = match self.stalled.max(self.working) {
            cpu_time if silence > self.stalled / 2 && silence > cpu_time / WORKING_BUDGETS => {
                silent
            }
            cpu_time => Stall { cpu_time, is_silent: false },
        };
        let debt_less = |excused| self.stalled.max((self.working - excused) / WORKING_BUDGETS);
        if silence > budget {
            Some(Judgement::GiveUp(silent))
        } else if debt_less(self.excused) > budget.max(MIN_BUDGET_WITH_CALLS) {
            Some(Judgement::GiveUp(stall))
        } else if debt_less(Span::ZERO) > MAX_PATIENCE.min(budget / 4)
            && !core::mem::replace(&mut self.has_warned, true)
        {
            Some(Judgement::Warn(stall))
        } else {
            None
        }
    }
}
