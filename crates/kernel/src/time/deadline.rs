//! When a wait ends. Like Linux's timers, a deadline is a reading of one of the host's own clocks,
//! so it is never early by that clock, whatever becomes of the clock's rate meanwhile.

use super::Clock;
use crate::prelude::*;
use crate::task::Scheduling;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Deadline {
    clock: Clock,
    reading: Span,
}

impl Deadline {
    pub const NEVER: Self = Self::at(Clock::Monotonic, Span::MAX);

    pub const fn at(clock: Clock, reading: Span) -> Self {
        Self { clock, reading }
    }

    #[inline]
    pub fn after(kernel: &Kernel, timeout: Span) -> Self {
        Self::at(Clock::Monotonic, kernel.clock(Clock::Monotonic) + timeout)
    }

    #[inline]
    pub fn left(self, kernel: &Kernel) -> Span {
        self.reading - kernel.clock(self.clock)
    }

    #[inline]
    pub fn has_passed(self, kernel: &Kernel) -> bool {
        self.reading != Span::MAX && self.left(kernel) == Span::ZERO
    }

    /// Blocks the present call until this time at the latest.
    #[inline]
    pub fn block(self, kernel: &mut Kernel, interruption: Interruption) -> Error {
        if self != Self::NEVER {
            kernel.wake_at(kernel.instant_of(self.clock, self.reading));
        }
        Error::Block(interruption)
    }

    /// The same for the calls whose timers Linux lets be late by the thread's timer slack. It counts
    /// only as far as it exceeds the default, so that an ordinary sleep takes exactly its time.
    #[inline]
    pub fn block_with_slack(self, kernel: &mut Kernel, interruption: Interruption) -> Error {
        let slack = match kernel.clocks.has_timer_slack {
            true => kernel.thread().scheduling.timer_slack() - Scheduling::USUAL_TIMER_SLACK,
            false => Span::ZERO,
        };
        Self::at(self.clock, self.reading + slack).block(kernel, interruption)
    }
}
