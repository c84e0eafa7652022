//! Reading and setting clocks, and sleeping.

use linux_raw_sys::general::{self as linux, CAP_SYS_TIME, TIMER_ABSTIME};

use crate::prelude::*;
use crate::settime::{set_discipline, set_realtime};
use crate::signal;
use crate::signal::timer;
use crate::time::{Clock, Clocks, Deadline, Timespec, Timeval, Timex};

syscalls![
    clock_gettime(Clock, Timespec),
    clock_getres(Clock, Timespec),
    gettimeofday,
    time,
    clock_settime(Clock, Timespec),
    settimeofday,
    adjtimex,
    clock_adjtime,
    nanosleep(Timespec, Timespec),
    clock_nanosleep(Clock, _, Timespec, Timespec)
];

fn clock_gettime(kernel: &mut Kernel, id: i32, into: UserPtr<Timespec>) -> SyscallResult {
    let time = match id as u32 {
        linux::CLOCK_REALTIME_COARSE => kernel.clocks.coarse_realtime(kernel.now),
        _ => kernel.clock(Clock::from_id(kernel, id)?),
    };
    kernel.user.write(into, &time.into())?;
    Ok(0)
}

fn clock_getres(kernel: &mut Kernel, id: i32, into: UserPtr<Timespec>) -> SyscallResult {
    Clock::from_id(kernel, id)?;
    kernel.user.write_optional(into, &Span::from_nanos(1).into())?;
    Ok(0)
}

fn gettimeofday(
    kernel: &mut Kernel,
    into: UserPtr<Timeval>,
    zone: UserPtr<[i32; 2]>,
) -> SyscallResult {
    kernel.user.write_optional(into, &kernel.realtime().into())?;
    kernel.user.write_optional(zone, &[0; 2])?;
    Ok(0)
}

fn time(kernel: &mut Kernel, into: UserPtr<u64>) -> SyscallResult {
    let seconds = kernel.clocks.coarse_realtime(kernel.now).as_secs();
    kernel.user.write_optional(into, &seconds)?;
    Ok(seconds)
}

fn clock_settime(kernel: &mut Kernel, id: i32, time: UserPtr<Timespec>) -> SyscallResult {
    if id as u32 != linux::CLOCK_REALTIME {
        return Err(Errno::EINVAL.into());
    }
    step(kernel, kernel.user.read(time)?.span()?)
}

fn settimeofday(
    kernel: &mut Kernel,
    time: UserPtr<Timeval>,
    zone: UserPtr<[i32; 2]>,
) -> SyscallResult {
    let time = kernel.user.read_optional(time)?.map(Timeval::span).transpose()?;
    kernel.credentials().require(CAP_SYS_TIME)?;
    if kernel.user.read_optional(zone)?.is_some_and(|zone| zone != [0; 2]) {
        return Err(Error::unsupported("settimeofday:timezone", Errno::EINVAL));
    }
    time.map_or(Ok(0), |time| step(kernel, time))
}

fn step(kernel: &mut Kernel, realtime: Span) -> SyscallResult {
    if realtime >= Clocks::LATEST_STEP {
        return Err(Errno::EINVAL.into());
    }
    kernel.credentials().require(CAP_SYS_TIME)?;
    set_realtime(kernel, realtime);
    set_discipline(kernel, kernel.clocks.discipline().stepped(), Some(0));
    Ok(0)
}

fn adjtimex(kernel: &mut Kernel, state: UserPtr<Timex>) -> SyscallResult {
    let asked = kernel.user.read(state)?;
    let is_adjtime = asked.has(Timex::ADJTIME);
    if is_adjtime && !asked.has(Timex::SLEW) {
        return Err(Errno::EINVAL.into());
    }
    let offset = if is_adjtime { kernel.clocks.slew_left_ns(kernel.now) / 1000 } else { 0 };
    if asked.modes != 0 && !asked.has(Timex::READ_SLEW) {
        kernel.credentials().require(CAP_SYS_TIME)?;
        adjust(kernel, &asked)?;
    }
    let discipline = kernel.clocks.discipline().aged_to(kernel.clock(Clock::Monotonic));
    kernel.user.write(state, &discipline.report(asked.modes, offset, kernel.realtime()))?;
    Ok(discipline.state())
}

fn adjust(kernel: &mut Kernel, asked: &Timex) -> Result<()> {
    let before = kernel.clocks.discipline().aged_to(kernel.clock(Clock::Monotonic));
    if asked.has(Timex::SLEW) {
        set_discipline(kernel, before, Some(asked.offset.saturating_mul(1000)));
        return Ok(());
    }
    let step_ns = asked.step_ns()?;
    let after = if step_ns.is_some() { before.stepped() } else { before }.adjusted(asked)?;
    if let Some(step_ns) = step_ns {
        let realtime = kernel.realtime().as_nanos().checked_add_signed(step_ns);
        step(kernel, Span::from_nanos(realtime.ok_or(Errno::EINVAL)?))?;
    }
    set_discipline(kernel, after, None);
    Ok(())
}

fn clock_adjtime(kernel: &mut Kernel, id: i32, state: UserPtr<Timex>) -> SyscallResult {
    Clock::from_id(kernel, id)?;
    if id as u32 == linux::CLOCK_REALTIME {
        adjtimex(kernel, state)
    } else {
        Err(Errno::EOPNOTSUPP.into())
    }
}

fn nanosleep(
    kernel: &mut Kernel,
    span: UserPtr<Timespec>,
    left: UserPtr<Timespec>,
) -> SyscallResult {
    clock_nanosleep(kernel, linux::CLOCK_MONOTONIC as i32, 0, span, left)
}

fn clock_nanosleep(
    kernel: &mut Kernel,
    id: i32,
    flags: u32,
    time: UserPtr<Timespec>,
    left: UserPtr<Timespec>,
) -> SyscallResult {
    let is_absolute = flags & TIMER_ABSTIME != 0;
    let deadline = kernel.call_deadline(|kernel| {
        let clock = match Clock::for_waiting(kernel, id)? {
            _ if id as u32 == linux::CLOCK_THREAD_CPUTIME_ID => {
                return Err(Errno::EOPNOTSUPP.into());
            }
            Clock::ThreadCpu(tid) if tid == kernel.tid() => return Err(Errno::EINVAL.into()),
            clock if is_absolute => clock,
            clock => clock.steady(),
        };
        let start = if is_absolute { Span::ZERO } else { kernel.clock(clock) };
        let deadline = Deadline::at(clock, start + kernel.user.read(time)?.span()?);
        timer::announce_deadline(kernel, deadline);
        Ok(deadline)
    })?;
    if deadline.has_passed(kernel) {
        return Ok(0);
    }
    if is_absolute {
        return Err(deadline.block_with_slack(kernel, Interruption::RestartsUnlessHandled));
    }
    if signal::is_interrupted(kernel) {
        kernel.user.write_optional(left, &deadline.left(kernel).into())?;
    }
    Err(deadline.block_with_slack(kernel, Interruption::ResumesUnlessHandled))
}
