//! Files that exist to be waited on: pipes, event counters and timers.

use linux_raw_sys::general::*;

use crate::file::{EventFd, Pipe, TimerFd};
use crate::prelude::*;
use crate::time::{Clock, ITimerSpec};

syscalls![
    pipe(Descriptors),
    pipe2(Descriptors, DescriptorFlags),
    eventfd,
    eventfd2(_, DescriptorFlags),
    timerfd_create(Clock, DescriptorFlags),
    timerfd_settime,
    timerfd_gettime
];

const OPEN_FLAGS: u32 = O_CLOEXEC | O_NONBLOCK;
/// `O_NOTIFICATION_PIPE`.
const NOTIFICATIONS: u32 = O_EXCL;

fn pipe(kernel: &mut Kernel, ends: UserPtr<[Fd; 2]>) -> SyscallResult {
    pipe2(kernel, ends, 0)
}

fn pipe2(kernel: &mut Kernel, ends: UserPtr<[Fd; 2]>, flags: u32) -> SyscallResult {
    super::allow_only(flags, OPEN_FLAGS | O_DIRECT | NOTIFICATIONS)?;
    if flags & NOTIFICATIONS != 0 {
        return Err(Error::unsupported("pipe2:O_NOTIFICATION_PIPE", Errno::ENOPKG));
    }
    kernel.promise_pair(ends)?;
    let pipe = Pipe::new(&mut kernel.waits);
    for end_flags in [O_RDONLY | (flags & O_NONBLOCK), O_WRONLY | (flags & !O_CLOEXEC)] {
        let file = pipe.open(&mut kernel.files, end_flags);
        kernel.install(file, flags & O_CLOEXEC != 0)?;
    }
    Ok(0)
}

fn eventfd(kernel: &mut Kernel, count: i32) -> SyscallResult {
    eventfd2(kernel, count, 0)
}

fn eventfd2(kernel: &mut Kernel, count: i32, flags: u32) -> SyscallResult {
    super::allow_only(flags, OPEN_FLAGS | EFD_SEMAPHORE)?;
    let counter =
        EventFd::new(&mut kernel.waits, (count as u32).into(), flags & EFD_SEMAPHORE != 0);
    kernel.open_object(Rc::new(counter), O_RDWR | (flags & OPEN_FLAGS))
}

fn timerfd_create(kernel: &mut Kernel, clock: i32, flags: u32) -> SyscallResult {
    super::allow_only(flags, OPEN_FLAGS)?;
    Clock::check_right_to_wake(kernel, clock)?;
    let id = clock as u32;
    let clock = match id {
        CLOCK_REALTIME | CLOCK_REALTIME_ALARM => Clock::Realtime,
        CLOCK_MONOTONIC | CLOCK_BOOTTIME | CLOCK_BOOTTIME_ALARM => Clock::Monotonic,
        _ => return Err(Errno::EINVAL.into()),
    };
    let timer = TimerFd::new(&mut kernel.waits, clock);
    timer.asked.set((id, 0));
    kernel.open_object(Rc::new(timer), O_RDWR | flags)
}

fn timerfd_settime(
    kernel: &mut Kernel,
    fd: Fd,
    flags: u32,
    new: UserPtr<ITimerSpec>,
    old: UserPtr<ITimerSpec>,
) -> SyscallResult {
    let new = kernel.user.read(new)?;
    let (value, interval) = (new.value.ktime()?, new.interval.ktime()?);
    super::allow_only(flags, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET)?;
    let (file, timer) = kernel.object_at::<TimerFd>(fd)?;
    let previous = timer.setting(kernel);
    timer.asked.update(|(id, _)| (id, flags));
    timer.set(
        kernel,
        file,
        value,
        interval,
        flags & TFD_TIMER_ABSTIME != 0,
        flags & TFD_TIMER_CANCEL_ON_SET != 0,
    )?;
    kernel.user.write_optional(old, &previous)?;
    Ok(0)
}

fn timerfd_gettime(kernel: &mut Kernel, fd: Fd, setting: UserPtr<ITimerSpec>) -> SyscallResult {
    let (_, timer) = kernel.object_at::<TimerFd>(fd)?;
    kernel.user.write(setting, &timer.setting(kernel))?;
    Ok(0)
}
