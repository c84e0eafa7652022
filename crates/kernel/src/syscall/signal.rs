//! Handling, masking, sending and waiting for signals.

use linux_raw_sys::general::{self as linux, O_CLOEXEC, O_NONBLOCK, O_RDWR, SI_TKILL, SI_USER};

use super::timeout;
use crate::file::{PidFd, SignalFd};
use crate::prelude::*;
use crate::signal::{self, Action, Info, SigAltStack, Signal, SignalSet, Target};
use crate::time::Timespec;

syscalls![
    rt_sigaction(Signal, SignalAction, SignalAction, _),
    rt_sigprocmask(SignalHow, SignalSet, SignalSet, _),
    rt_sigpending(SignalSet, _),
    rt_sigreturn,
    sigaltstack,
    kill(_, Signal),
    tkill(_, Signal),
    tgkill(_, _, Signal),
    rt_sigqueueinfo,
    rt_tgsigqueueinfo,
    pidfd_send_signal,
    pause,
    rt_sigsuspend(SignalSet, _),
    rt_sigtimedwait(SignalSet, _, Timespec, _),
    restart_syscall,
    signalfd,
    signalfd4
];

/// Linux drops the others, so that a program can see which it knows.
const ACTION_FLAGS: u32 = linux::SA_NOCLDSTOP
    | linux::SA_NOCLDWAIT
    | linux::SA_SIGINFO
    | linux::SA_EXPOSE_TAGBITS
    | linux::SA_RESTORER
    | linux::SA_ONSTACK
    | linux::SA_RESTART
    | linux::SA_NODEFER
    | linux::SA_RESETHAND;

fn rt_sigaction(
    kernel: &mut Kernel,
    number: i32,
    new: UserPtr<Action>,
    old: UserPtr<Action>,
    set_bytes: usize,
) -> SyscallResult {
    let (signal, new) = (Signal::new(number)?, kernel.user.read_optional(new)?);
    if set_bytes != size_of::<SignalSet>()
        || (new.is_some() && SignalSet::UNCATCHABLE.contains(signal))
    {
        return Err(Errno::EINVAL.into());
    }
    let before = kernel.process().signals.action(signal);
    if let Some(action) = new {
        let (flags, mask) =
            (action.flags & u64::from(ACTION_FLAGS), action.mask - SignalSet::UNCATCHABLE);
        signal::set_action(kernel, signal, Action { flags, mask, ..action });
    }
    kernel.user.write_optional(old, &before)?;
    Ok(0)
}

fn rt_sigprocmask(
    kernel: &mut Kernel,
    how: i32,
    new: UserPtr<SignalSet>,
    old: UserPtr<SignalSet>,
    set_bytes: usize,
) -> SyscallResult {
    if set_bytes != size_of::<SignalSet>() {
        return Err(Errno::EINVAL.into());
    }
    let before = kernel.thread().signals.mask;
    if let Some(set) = kernel.user.read_optional(new)? {
        let mask = match how as u32 {
            linux::SIG_BLOCK => before | set,
            linux::SIG_UNBLOCK => before - set,
            linux::SIG_SETMASK => set,
            _ => return Err(Errno::EINVAL.into()),
        };
        signal::set_mask(kernel, mask);
    }
    kernel.user.write_optional(old, &before)?;
    Ok(0)
}

fn rt_sigpending(kernel: &mut Kernel, into: u64, set_bytes: usize) -> SyscallResult {
    let set = signal::pending(kernel) & kernel.thread().signals.mask;
    kernel.user.write_bytes(into, set.as_bytes().get(..set_bytes).ok_or(Errno::EINVAL)?)?;
    Ok(0)
}

fn rt_sigreturn(kernel: &mut Kernel) -> SyscallResult {
    Err(signal::pop_frame(kernel))
}

fn sigaltstack(
    kernel: &mut Kernel,
    new: UserPtr<SigAltStack>,
    old: UserPtr<SigAltStack>,
) -> SyscallResult {
    let stack_pointer = kernel.context().registers.rsp;
    let before = kernel.thread().signals.alternate.seen_from(stack_pointer);
    if !new.is_null() {
        // The structure has padding, which must stay out of the trace.
        let stack = kernel.user.peek(new)?;
        kernel.thread().signals.alternate.replace(stack, stack_pointer)?;
    }
    kernel.user.write_optional(old, &before)?;
    Ok(0)
}

/// What the caller wants sent; `None` only asks whether it could.
type Message = Option<Info>;

fn from_caller(kernel: &Kernel, number: i32, code: i32) -> Result<Message> {
    Ok(Signal::optional(number)?.map(|signal| Info::from_caller(kernel, signal, code)))
}

/// A program may pose as the kernel, or as `kill`, only to itself.
fn from_memory(kernel: &Kernel, number: i32, info: UserPtr<Info>, to: u32) -> Result<Message> {
    let (info, view) = (kernel.user.read(info)?, kernel.view());
    if (info.code >= 0 || info.code == SI_TKILL) && to != view.show(kernel.tid().0) {
        return Err(Errno::EPERM.into());
    }
    Ok(Signal::optional(number)?
        .map(|signal| info.with_signal(signal).with_ids(|id| view.find(id))))
}

/// `target` is `pid` or one of its threads. The host's process 1 handles no signal, so those for it are dropped.
/// A container's gets none from within that it couldn't handle.
fn send(kernel: &mut Kernel, pid: Pid, target: Target, message: Message) -> SyscallResult {
    let session = kernel.process().session;
    if !kernel.tasks.exists(pid) {
        return Err(Errno::ESRCH.into());
    }
    let process = kernel.process_of(pid);
    let owner = process.credentials.uid;
    let continues_job =
        message.is_some_and(|info| info.signal() == Signal::SIGCONT) && process.session == session;
    if pid != kernel.pid() && !continues_job && !kernel.credentials().may_signal(&owner) {
        return Err(Errno::EPERM.into());
    }
    let is_own_init = kernel.view().init() == Some(pid);
    let message =
        message.filter(|info| !(is_own_init && SignalSet::UNCATCHABLE.contains(info.signal())));
    message.map(|info| signal::send(kernel, target, info)).transpose()?;
    Ok(0)
}

fn send_to_process(kernel: &mut Kernel, id: i32, message: Message) -> SyscallResult {
    let pid = if id > 0 { kernel.find_process(id)? } else { return Err(Errno::ESRCH.into()) };
    send(kernel, pid, Target::Process(pid), message)
}

fn send_to_thread(
    kernel: &mut Kernel,
    group: Option<i32>,
    id: i32,
    message: Message,
) -> SyscallResult {
    if id <= 0 || group.is_some_and(|group| group <= 0) {
        return Err(Errno::EINVAL.into());
    }
    let pid = kernel.find_process(id)?;
    if group.is_some_and(|group| group as u32 != kernel.view().show(pid.0)) {
        return Err(Errno::ESRCH.into());
    }
    send(kernel, pid, Target::Thread(Tid(kernel.view().find(id as u32))), message)
}

fn kill(kernel: &mut Kernel, id: i32, number: i32) -> SyscallResult {
    let message = from_caller(kernel, number, SI_USER as i32)?;
    let group = match id {
        1.. => return send_to_process(kernel, id, message),
        0 => Some(kernel.process().group),
        -1 => None,
        _ => Some(Pid(kernel.view().find(id.unsigned_abs()))),
    };
    let mut pids = kernel.tasks.select(|process| group.is_none_or(|group| process.group == group));
    pids.retain(|&pid| group.is_some() || pid != kernel.pid() && kernel.view().show(pid.0) > 1);
    let outcomes = pids.into_iter().map(|pid| send(kernel, pid, Target::Process(pid), message));
    outcomes.fold(Err(Errno::ESRCH.into()), Result::or)
}

fn tkill(kernel: &mut Kernel, id: i32, number: i32) -> SyscallResult {
    send_to_thread(kernel, None, id, from_caller(kernel, number, SI_TKILL)?)
}

fn tgkill(kernel: &mut Kernel, group: i32, id: i32, number: i32) -> SyscallResult {
    send_to_thread(kernel, Some(group), id, from_caller(kernel, number, SI_TKILL)?)
}

fn rt_sigqueueinfo(
    kernel: &mut Kernel,
    id: i32,
    number: i32,
    info: UserPtr<Info>,
) -> SyscallResult {
    send_to_process(kernel, id, from_memory(kernel, number, info, id as u32)?)
}

fn rt_tgsigqueueinfo(
    kernel: &mut Kernel,
    group: i32,
    id: i32,
    number: i32,
    info: UserPtr<Info>,
) -> SyscallResult {
    send_to_thread(kernel, Some(group), id, from_memory(kernel, number, info, id as u32)?)
}

fn pidfd_send_signal(
    kernel: &mut Kernel,
    fd: Fd,
    number: i32,
    info: UserPtr<Info>,
    flags: u32,
) -> SyscallResult {
    super::allow_only(flags, 0)?;
    let pid = match process_dir(kernel, fd) {
        Some(pid) => pid,
        None => PidFd::target(kernel, fd)?.ok_or(Errno::ESRCH)?,
    };
    let message = match kernel.user.read_optional(info)? {
        None => from_caller(kernel, number, SI_USER as i32)?,
        Some(given) if given.number() != number => return Err(Errno::EINVAL.into()),
        Some(_) => from_memory(kernel, number, info, kernel.view().show(pid.0))?,
    };
    send(kernel, pid, Target::Process(pid), message)
}

/// An open `/proc/PID` names a process too, as it did before there were pidfds.
fn process_dir(kernel: &mut Kernel, fd: Fd) -> Option<Pid> {
    let file = kernel.file(fd).ok()?;
    let path = kernel.files[file].dentry.as_ref()?.path();
    let id = core::str::from_utf8(path.strip_prefix(b"/proc/")?).ok()?.parse().ok()?;
    Some(Pid(kernel.view().find(id)))
}

fn pause(_: &mut Kernel) -> SyscallResult {
    Err(Error::Block(Interruption::RestartsUnlessHandled))
}

fn rt_sigsuspend(kernel: &mut Kernel, mask: UserPtr<SignalSet>, set_bytes: usize) -> SyscallResult {
    if mask.is_null() {
        return Err(Errno::EFAULT.into());
    }
    signal::mask_during_call(kernel, mask, set_bytes)?;
    pause(kernel)
}

fn rt_sigtimedwait(
    kernel: &mut Kernel,
    set: UserPtr<SignalSet>,
    into: u64,
    timeout: UserPtr<Timespec>,
    set_bytes: usize,
) -> SyscallResult {
    kernel.thread().signals.awaited = SignalSet::EMPTY;
    let enter = |kernel: &mut Kernel| {
        Ok(signal::read_set(&kernel.user, set, set_bytes)? - SignalSet::UNCATCHABLE)
    };
    kernel.with_state(enter, |kernel, &mut wanted| {
        let deadline = timeout::after(kernel, timeout, Timespec::span)?;
        if let Some(info) = signal::take(kernel, wanted) {
            kernel.user.write_optional(UserPtr::new(into), &info.padded())?;
            return Ok(info.number() as u64);
        }
        if deadline.has_passed(kernel) {
            return Err(Errno::EAGAIN.into());
        }
        kernel.thread().signals.awaited = wanted;
        kernel.wait_on(Channel::SIGNALS, Events::IN);
        Err(deadline.block_with_slack(kernel, Interruption::Fails))
    })
}

/// Only Linux itself has a use for this. Called by a program, it has nothing to restart.
fn restart_syscall(_: &mut Kernel) -> SyscallResult {
    Err(Errno::EINTR.into())
}

fn signalfd(
    kernel: &mut Kernel,
    fd: Fd,
    set: UserPtr<SignalSet>,
    set_bytes: usize,
) -> SyscallResult {
    signalfd4(kernel, fd, set, set_bytes, 0)
}

fn signalfd4(
    kernel: &mut Kernel,
    fd: Fd,
    set: UserPtr<SignalSet>,
    set_bytes: usize,
    flags: u32,
) -> SyscallResult {
    let wanted = signal::read_set(&kernel.user, set, set_bytes)? - SignalSet::UNCATCHABLE;
    super::allow_only(flags, O_CLOEXEC | O_NONBLOCK)?;
    if fd == Fd(-1) {
        return kernel.open_object(Rc::new(SignalFd::new(wanted)), flags | O_RDWR);
    }
    let file = kernel.file(fd)?;
    kernel.files[file].object_as::<SignalFd>().ok_or(Errno::EINVAL)?.set_wanted(kernel, wanted);
    Ok(fd.0 as u64)
}
