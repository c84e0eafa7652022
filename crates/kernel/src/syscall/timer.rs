//! Interval timers, `alarm` and POSIX timers.

use linux_raw_sys::general::{self as linux, TIMER_ABSTIME};

use crate::prelude::*;
use crate::signal::timer::{self, Key, Timer};
use crate::signal::{Info, SigEvent, Signal, Target};
use crate::time::{Clock, ITimerSpec, Timeval};

syscalls![
    alarm,
    getitimer,
    setitimer,
    timer_create(Clock, _, _),
    timer_settime,
    timer_gettime,
    timer_getoverrun,
    timer_delete
];

/// The key and the clock of one of the caller's interval timers, which is made on first use.
fn interval_timer(kernel: &mut Kernel, which: i32) -> Result<(Key, Clock)> {
    let pid = kernel.pid();
    let (clock, signal) = match which as u32 {
        linux::ITIMER_REAL => (Clock::Monotonic, Signal::SIGALRM),
        linux::ITIMER_VIRTUAL => (Clock::ProcessCpu(pid), Signal::SIGVTALRM),
        linux::ITIMER_PROF => (Clock::ProcessCpu(pid), Signal::SIGPROF),
        _ => return Err(Errno::EINVAL.into()),
    };
    let notice = (Target::Process(pid), Info::kernel(signal));
    kernel.process().timers.add(!which, Timer::new(clock, Some(notice)));
    Ok((!which, clock))
}

/// Returns the old time left and interval.
fn set_interval_timer(
    kernel: &mut Kernel,
    which: i32,
    value: Span,
    interval: Span,
) -> Result<(Span, Span)> {
    let (key, clock) = interval_timer(kernel, which)?;
    let before = timer::setting(kernel, key);
    let expiry = (value != Span::ZERO).then(|| (clock, kernel.clock(clock) + value));
    timer::set(kernel, kernel.pid(), key, expiry, interval);
    timer::announce(kernel, kernel.pid(), key);
    Ok(before)
}

/// A timer that is running never seems to have no time left.
fn in_microseconds((left, interval): (Span, Span)) -> ITimerSpec<Timeval> {
    let value = if left == Span::ZERO { left } else { left.max(Span::from_micros(1)) };
    ITimerSpec { interval: interval.into(), value: value.into() }
}

fn alarm(kernel: &mut Kernel, seconds: i32) -> SyscallResult {
    let value = Span::from_secs((seconds as u32).into());
    let (left, _) = set_interval_timer(kernel, linux::ITIMER_REAL as i32, value, Span::ZERO)?;
    Ok((left + Span::from_millis(500)).as_secs().max((left != Span::ZERO).into()))
}

fn getitimer(kernel: &mut Kernel, which: i32, into: UserPtr<ITimerSpec<Timeval>>) -> SyscallResult {
    let (key, _) = interval_timer(kernel, which)?;
    let setting = in_microseconds(timer::setting(kernel, key));
    kernel.user.write(into, &setting)?;
    Ok(0)
}

fn setitimer(
    kernel: &mut Kernel,
    which: i32,
    new: UserPtr<ITimerSpec<Timeval>>,
    old: UserPtr<ITimerSpec<Timeval>>,
) -> SyscallResult {
    let new = kernel.user.read_optional(new)?.unwrap_or_default();
    let before = set_interval_timer(kernel, which, new.value.span()?, new.interval.span()?)?;
    kernel.user.write_optional(old, &in_microseconds(before))?;
    Ok(0)
}

fn timer_create(
    kernel: &mut Kernel,
    clock: i32,
    event: UserPtr<SigEvent>,
    into: UserPtr<i32>,
) -> SyscallResult {
    let (clock, event) = (Clock::for_waiting(kernel, clock)?, SigEvent::read(&kernel.user, event)?);
    if !crate::signal::has_room(&kernel.tasks, kernel.pid()) {
        return Err(Errno::EAGAIN.into());
    }
    let id = kernel.process().timers.unused_id();
    let (notice, value) = match event {
        Some(event) => (event.notice(kernel)?, event.value),
        None => (Some((Target::Process(kernel.pid()), Signal::SIGALRM)), id as u64),
    };
    kernel.user.write(into, &id)?;
    let notice = notice.map(|(target, signal)| (target, Info::from_timer(signal, id, value)));
    kernel.process().timers.add(id, Timer::new(clock, notice));
    Ok(0)
}

fn posix_timer(kernel: &mut Kernel, id: i32) -> Result<&mut Timer, Errno> {
    kernel.process().timers.get(id).filter(|_| id >= 0).ok_or(Errno::EINVAL)
}

fn timer_settime(
    kernel: &mut Kernel,
    id: i32,
    flags: u32,
    new: UserPtr<ITimerSpec>,
    old: UserPtr<ITimerSpec>,
) -> SyscallResult {
    let new = kernel.user.read_optional(new)?.ok_or(Errno::EINVAL)?;
    let (value, interval) = (new.value.ktime()?, new.interval.ktime()?);
    let clock = posix_timer(kernel, id)?.clock;
    if !old.is_null() {
        timer_gettime(kernel, id, old)?;
    }
    let expiry = match flags & TIMER_ABSTIME {
        0 => (clock.steady(), kernel.clock(clock.steady()) + value),
        _ => (clock, value),
    };
    timer::set(kernel, kernel.pid(), id, (value != Span::ZERO).then_some(expiry), interval);
    timer::announce(kernel, kernel.pid(), id);
    Ok(0)
}

fn timer_gettime(kernel: &mut Kernel, id: i32, into: UserPtr<ITimerSpec>) -> SyscallResult {
    posix_timer(kernel, id)?;
    let (left, interval) = timer::setting(kernel, id);
    kernel.user.write(into, &ITimerSpec { interval: interval.into(), value: left.into() })?;
    Ok(0)
}

fn timer_getoverrun(kernel: &mut Kernel, id: i32) -> SyscallResult {
    Ok(posix_timer(kernel, id)?.reported_overruns as u64)
}

fn timer_delete(kernel: &mut Kernel, id: i32) -> SyscallResult {
    posix_timer(kernel, id)?;
    timer::delete(kernel, kernel.pid(), id..=id);
    Ok(0)
}
