//! `timerfd`. Only the first expiry after a read is an event; later ones are counted when someone
//! looks, so a fast timer that nobody reads costs nothing.

use core::cell::Cell;

use super::{Object, OpenFiles, Transfer};
use crate::prelude::*;
use crate::time::{Clock, ITimerSpec, catch_up};
use crate::timers::TimerId;
use crate::wait::Waits;

pub struct TimerFd {
    channel: Channel,
    clock: Clock,
    /// The clock's id and the flags of the last setting, as the program gave them, for `/proc`.
    pub asked: Cell<(u32, u32)>,
    /// The first expiry that is not in `expiries`.
    next: Cell<Option<(Clock, Span)>>,
    interval: Cell<Span>,
    expiries: Cell<u64>,
    alarm: Cell<Option<TimerId>>,
    /// With `TFD_TIMER_CANCEL_ON_SET`: how far `CLOCK_REALTIME` was ahead of `CLOCK_MONOTONIC` when
    /// the timer was set. A change in that shows that the clock has been stepped.
    realtime_lead_ns: Cell<Option<u64>>,
    /// There has been such a step, and nobody has been told. Undoing the step doesn't clear it.
    is_cancelled: Cell<bool>,
}

fn realtime_lead_ns(kernel: &Kernel) -> u64 {
    kernel.realtime().as_nanos().wrapping_sub(kernel.clock(Clock::Monotonic).as_nanos())
}

impl TimerFd {
    pub fn new(waits: &mut Waits, clock: Clock) -> Self {
        Self {
            channel: waits.channel(),
            clock,
            asked: Cell::default(),
            next: Cell::default(),
            interval: Cell::default(),
            expiries: Cell::default(),
            alarm: Cell::default(),
            realtime_lead_ns: Cell::default(),
            is_cancelled: Cell::default(),
        }
    }

    pub fn setting(&self, kernel: &Kernel) -> ITimerSpec {
        self.count_expiries(kernel);
        let left = self.next.get().map_or(Span::ZERO, |(clock, next)| next - kernel.clock(clock));
        ITimerSpec { interval: self.interval.get().into(), value: left.into() }
    }

    /// A `value` of zero disarms it. `ECANCELED` tells of a step, and the timer is set all the same.
    pub fn set(
        &self,
        kernel: &mut Kernel,
        own: FileId,
        value: Span,
        interval: Span,
        is_absolute: bool,
        reports_steps: bool,
    ) -> Result<(), Errno> {
        let steady = self.clock.steady();
        let next =
            if is_absolute { (self.clock, value) } else { (steady, kernel.clock(steady) + value) };
        self.next.set((value != Span::ZERO).then_some(next));
        self.interval.set(interval);
        self.expiries.set(0);
        let reports_steps = reports_steps && next.0 == Clock::Realtime;
        self.realtime_lead_ns.set(reports_steps.then(|| realtime_lead_ns(kernel)));
        self.arm(kernel, own);
        match reports_steps {
            true if value != Span::ZERO && self.is_cancelled.take() => {
                return Err(Errno::ECANCELED);
            }
            true => {}
            false => self.is_cancelled.set(false),
        }
        Ok(())
    }

    fn count_expiries(&self, kernel: &Kernel) {
        let Some((clock, next)) = self.next.get() else { return };
        let (expiries, next) = catch_up(next, self.interval.get(), kernel.clock(clock));
        self.expiries.update(|count| count.saturating_add(expiries));
        self.next
            .set((expiries == 0 || self.interval.get() != Span::ZERO).then_some((clock, next)));
    }

    fn has_realtime_stepped(&self, kernel: &Kernel) -> bool {
        self.realtime_lead_ns.get().is_some_and(|lead| lead != realtime_lead_ns(kernel))
    }

    fn arm(&self, kernel: &mut Kernel, own: FileId) {
        self.release(kernel, own);
        let ring = |kernel: &mut Kernel, own| {
            let channel = kernel.files[FileId(own as u32)].object.channel();
            kernel.notify(channel.expect("a timer has a channel"), Events::READABLE);
        };
        let at = self.next.get().map(|(clock, next)| kernel.instant_of(clock, next));
        self.alarm.set(at.map(|at| kernel.timers.arm(at, ring, own.0.into())));
    }
}

fn all_timers(files: &OpenFiles) -> impl Iterator<Item = (FileId, Rc<TimerFd>)> {
    files.iter().filter_map(|(own, file)| Some((own, file.object_as::<TimerFd>()?)))
}

/// The host's clocks are about to change. An expiry that has happened stays, even if they step back.
pub fn count_timer_expiries(kernel: &Kernel) {
    all_timers(&kernel.files).for_each(|(_, timer)| timer.count_expiries(kernel));
}

/// The host's clocks have been stepped, or have changed their rate.
pub fn follow_clocks(kernel: &mut Kernel) {
    for (own, timer) in all_timers(&kernel.files).collect::<Vec<_>>() {
        timer.arm(kernel, own);
        if timer.has_realtime_stepped(kernel) {
            timer.realtime_lead_ns.set(Some(realtime_lead_ns(kernel)));
            timer.is_cancelled.set(true);
        }
        if !timer.readiness(kernel, own).is_empty() {
            kernel.notify(timer.channel, Events::READABLE);
        }
    }
}

impl Object for TimerFd {
    fn details(&self, kernel: &Kernel) -> String {
        self.count_expiries(kernel);
        let left = self.next.get().map_or(Span::ZERO, |(clock, next)| next - kernel.clock(clock));
        let pair = |span: Span| format!("({}, {})", span.as_secs(), span.subsec_nanos());
        let ((clock, flags), ticks) = (self.asked.get(), self.expiries.get());
        let (value, interval) = (pair(left), pair(self.interval.get()));
        format!(
            "clockid: {clock}\nticks: {ticks}\nsettime flags: 0{flags:o}\n\
             it_value: {value}\nit_interval: {interval}\n"
        )
    }

    fn describe(&self, _: &Kernel) -> Vec<u8> {
        b"anon_inode:[timerfd]".into()
    }

    fn read(&self, kernel: &mut Kernel, own: FileId, transfer: &mut Transfer) -> SyscallResult {
        if transfer.buffer.remaining() < size_of::<u64>() {
            return Err(Errno::EINVAL.into());
        }
        if self.readiness(kernel, own).is_empty() {
            return Err(transfer.wait(kernel, self.channel, Events::IN));
        }
        let expiries = self.expiries.take();
        self.arm(kernel, own);
        if self.is_cancelled.take() {
            return Err(Errno::ECANCELED.into());
        }
        transfer.buffer.put(&kernel.user, expiries.as_bytes())?;
        Ok(size_of::<u64>() as u64)
    }

    fn seek(&self, _: &mut Kernel, _: FileId, _: i64, _: u32) -> SyscallResult {
        Ok(0)
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn readiness(&self, kernel: &mut Kernel, _: FileId) -> Events {
        self.count_expiries(kernel);
        if self.expiries.get() > 0 || self.is_cancelled.get() {
            Events::IN
        } else {
            Events::empty()
        }
    }

    fn release(&self, kernel: &mut Kernel, _: FileId) {
        if let Some(alarm) = self.alarm.take() {
            kernel.timers.cancel(alarm);
        }
    }
}
