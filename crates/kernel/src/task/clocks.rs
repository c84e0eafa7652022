//! The clocks as a thread sees them, those of CPU time among them, and waiting for a [`Deadline`].

use linux_raw_sys::general as linux;

use super::Scheduling;
use crate::prelude::*;
use crate::time::{Clock, Deadline};

impl Clock {
    /// The clock that the caller means by a `clockid_t`.
    pub fn from_id(kernel: &Kernel, id: i32) -> Result<Self, Errno> {
        match id as u32 {
            linux::CLOCK_MONOTONIC_RAW => Ok(Self::Raw),
            linux::CLOCK_MONOTONIC
            | linux::CLOCK_MONOTONIC_COARSE
            | linux::CLOCK_BOOTTIME
            | linux::CLOCK_BOOTTIME_ALARM => Ok(Self::Monotonic),
            linux::CLOCK_REALTIME | linux::CLOCK_REALTIME_COARSE | linux::CLOCK_REALTIME_ALARM => {
                Ok(Self::Realtime)
            }
            linux::CLOCK_TAI => Ok(Self::Tai),
            linux::CLOCK_PROCESS_CPUTIME_ID => Ok(Self::ProcessCpu(kernel.pid())),
            linux::CLOCK_THREAD_CPUTIME_ID => Ok(Self::ThreadCpu(kernel.tid())),
            _ if id < 0 && id & 3 != 3 => Self::of_task(kernel, id).ok_or(Errno::EINVAL),
            _ => Err(Errno::EINVAL),
        }
    }

    /// The same, for a clock that one wants to wait for.
    pub fn for_waiting(kernel: &Kernel, id: i32) -> Result<Self, Errno> {
        match id as u32 {
            linux::CLOCK_MONOTONIC_RAW
            | linux::CLOCK_MONOTONIC_COARSE
            | linux::CLOCK_REALTIME_COARSE => Err(Errno::EOPNOTSUPP),
            _ => Self::check_right_to_wake(kernel, id).and_then(|()| Self::from_id(kernel, id)),
        }
    }

    pub fn check_right_to_wake(kernel: &Kernel, id: i32) -> Result<(), Errno> {
        match id as u32 {
            linux::CLOCK_REALTIME_ALARM | linux::CLOCK_BOOTTIME_ALARM => {
                kernel.credentials().require(linux::CAP_WAKE_ALARM)
            }
            _ => Ok(()),
        }
    }

    /// A negative id holds the complement of a task's id, and a bit that marks a thread.
    fn of_task(kernel: &Kernel, id: i32) -> Option<Self> {
        let task = kernel.view().find(!(id >> 3) as u32);
        if id & 4 != 0 {
            let tid = if task == 0 { kernel.tid() } else { Tid(task) };
            (kernel.tasks.thread(tid)?.pid == kernel.pid()).then_some(Self::ThreadCpu(tid))
        } else {
            let pid = if task == 0 { kernel.pid() } else { Pid(task) };
            kernel.tasks.exists(pid).then_some(Self::ProcessCpu(pid))
        }
    }
}

impl Kernel {
    /// The CPU clock of a task that is gone reads zero.
    pub(crate) fn clock(&self, clock: Clock) -> Span {
        match clock {
            Clock::Realtime => self.realtime(),
            Clock::Tai => self.realtime() + self.clocks.discipline().tai_offset(),
            Clock::Monotonic => self.clocks.monotonic(self.now),
            Clock::Raw => self.clocks.raw(self.now),
            Clock::ThreadCpu(tid) => {
                self.scheduler.get(tid).map_or(Span::ZERO, |context| context.cpu_time(self.now))
            }
            Clock::ProcessCpu(pid) => self.tasks.process(pid).map_or(Span::ZERO, |process| {
                let live = process.threads.iter().map(|&tid| self.clock(Clock::ThreadCpu(tid)));
                live.fold(process.ended.time, |sum, time| sum + time)
            }),
        }
    }

    /// The time since the Unix epoch.
    pub(crate) fn realtime(&self) -> Span {
        self.clocks.realtime(self.now)
    }

    /// Whether a CPU clock can still advance. That of init can't, nor that of a task that has ended.
    fn can_advance(&self, clock: Clock) -> bool {
        match clock {
            Clock::ProcessCpu(pid) => self.tasks.process(pid).is_some_and(|it| it.is_alive()),
            Clock::ThreadCpu(tid) => self.scheduler.get(tid).is_some(),
            _ => false,
        }
    }

    /// When `clock` will have reached `reading`, unless the clocks are changed first; now, if it
    /// already has. For a CPU clock this is only the time at which to look again.
    pub(crate) fn instant_of(&self, clock: Clock, reading: Span) -> Instant {
        /// Linux, too, looks at CPU timers only once a tick.
        const TICK: Span = Span::from_millis(4);
        let left = reading - self.clock(clock);
        let clocks = &self.clocks;
        match clock {
            _ if left == Span::ZERO => self.now,
            _ if reading == Span::MAX => Instant::NEVER,
            Clock::Realtime => clocks.when_realtime_reads(reading),
            Clock::Tai => self.instant_of(Clock::Realtime, self.realtime() + left),
            Clock::Monotonic | Clock::Raw => clocks.when_monotonic_reads(reading),
            Clock::ProcessCpu(_) | Clock::ThreadCpu(_) if !self.can_advance(clock) => {
                Instant::NEVER
            }
            // A process's threads may be working on all the processors.
            Clock::ProcessCpu(_) => self.now + (left / u64::from(self.plan.cpus)).max(TICK),
            Clock::ThreadCpu(_) => self.now + left.max(TICK),
        }
    }
}

impl Deadline {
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
        let slack = match kernel.tasks.has_timer_slack {
            true => kernel.thread().scheduling.timer_slack() - Scheduling::USUAL_TIMER_SLACK,
            false => Span::ZERO,
        };
        Self::at(self.clock, self.reading + slack).block(kernel, interruption)
    }
}
