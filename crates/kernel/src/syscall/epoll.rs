//! The `epoll` calls.

use linux_raw_sys::general::*;

use super::timeout;
use crate::file::{Epoll, EpollEvent};
use crate::prelude::*;
use crate::signal::{self, SignalSet};
use crate::time::{Deadline, Timespec};

syscalls![
    epoll_create,
    epoll_create1(DescriptorFlags),
    epoll_ctl(_, EpollOperation, _, EpollEvent),
    epoll_wait(_, EpollReady, _, _),
    epoll_pwait(_, EpollReady, _, _, SignalSet, _),
    epoll_pwait2(_, EpollReady, _, Timespec, SignalSet, _)
];

/// What may be asked for together with `EPOLLEXCLUSIVE`.
const EXCLUSIVE_EVENTS: u32 =
    EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP | EPOLLWAKEUP | EPOLLET | EPOLLEXCLUSIVE;
const MAX_EVENTS: i32 = i32::MAX / size_of::<EpollEvent>() as i32;

fn epoll_create(kernel: &mut Kernel, size: i32) -> SyscallResult {
    if size > 0 { epoll_create1(kernel, 0) } else { Err(Errno::EINVAL.into()) }
}

fn epoll_create1(kernel: &mut Kernel, flags: u32) -> SyscallResult {
    super::allow_only(flags, O_CLOEXEC)?;
    let user = kernel.credentials().uid.real;
    let epoll = Epoll::new(&mut kernel.waits, user);
    kernel.open_object(Rc::new(epoll), O_RDWR | flags)
}

fn epoll_ctl(
    kernel: &mut Kernel,
    epoll_fd: Fd,
    operation: i32,
    fd: Fd,
    request: UserPtr<EpollEvent>,
) -> SyscallResult {
    let operation = operation as u32;
    let request = if operation == EPOLL_CTL_DEL {
        EpollEvent::new_zeroed()
    } else {
        kernel.user.read(request)?
    };
    let (own, file) = (kernel.usable_file(epoll_fd)?, kernel.usable_file(fd)?);
    kernel.files[file].object.channel().ok_or(Errno::EPERM)?;
    let epoll =
        kernel.files[own].object_as::<Epoll>().filter(|_| own != file).ok_or(Errno::EINVAL)?;
    let may_be_exclusive = || {
        operation == EPOLL_CTL_ADD
            && request.events & !EXCLUSIVE_EVENTS == 0
            && kernel.files[file].object_as::<Epoll>().is_none()
    };
    match operation {
        _ if request.events & EPOLLEXCLUSIVE != 0 && !may_be_exclusive() => Err(Errno::EINVAL),
        EPOLL_CTL_ADD => epoll.add(kernel, own, fd, file, request),
        EPOLL_CTL_MOD => epoll.modify(kernel, own, fd, file, request),
        EPOLL_CTL_DEL => epoll.delete(&mut kernel.waits, own, fd, file),
        _ => Err(Errno::EINVAL),
    }?;
    Ok(0)
}

fn wait(
    kernel: &mut Kernel,
    fd: Fd,
    events: UserPtr<EpollEvent>,
    most: i32,
    deadline: Deadline,
) -> SyscallResult {
    if !(1..=MAX_EVENTS).contains(&most) {
        return Err(Errno::EINVAL.into());
    }
    let (_, epoll) = kernel.object_at::<Epoll>(fd)?;
    match epoll.collect(kernel, events, most as usize)? {
        0 if !deadline.has_passed(kernel) => {
            Err(deadline.block_with_slack(kernel, Interruption::Fails))
        }
        count => Ok(count as u64),
    }
}

fn epoll_wait(
    kernel: &mut Kernel,
    fd: Fd,
    events: UserPtr<EpollEvent>,
    most: i32,
    timeout_ms: i32,
) -> SyscallResult {
    let deadline = timeout::after_millis(kernel, timeout_ms)?;
    wait(kernel, fd, events, most, deadline)
}

fn epoll_pwait(
    kernel: &mut Kernel,
    fd: Fd,
    events: UserPtr<EpollEvent>,
    most: i32,
    timeout_ms: i32,
    mask: UserPtr<SignalSet>,
    mask_bytes: usize,
) -> SyscallResult {
    signal::mask_during_call(kernel, mask, mask_bytes)?;
    epoll_wait(kernel, fd, events, most, timeout_ms)
}

fn epoll_pwait2(
    kernel: &mut Kernel,
    fd: Fd,
    events: UserPtr<EpollEvent>,
    most: i32,
    timeout: UserPtr<Timespec>,
    mask: UserPtr<SignalSet>,
    mask_bytes: usize,
) -> SyscallResult {
    let deadline = timeout::after(kernel, timeout, Timespec::span)?;
    signal::mask_during_call(kernel, mask, mask_bytes)?;
    wait(kernel, fd, events, most, deadline)
}
