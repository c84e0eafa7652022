//! Calls on descriptors as such, and on the flags of any open file.

use linux_raw_sys::general::*;
use linux_raw_sys::ioctl::{
    FIOASYNC, FIOCLEX, FIOGETOWN, FIONBIO, FIONCLEX, FIOSETOWN, SIOCGPGRP, SIOCSPGRP, TCGETS,
    TIOCGWINSZ,
};

use crate::file::owner::Recipient;
use crate::file::{Output, Pipe, owner};
use crate::filesystem;
use crate::prelude::*;
use crate::signal::Signal;
use crate::socket::Lingering;
use crate::task::Descriptor;

syscalls![
    close,
    close_range,
    dup,
    dup2,
    dup3(_, _, DescriptorFlags),
    fcntl(_, Fcntl, _),
    ioctl(_, Ioctl, _)
];

const CLOSE_RANGE_UNSHARE: u32 = 2;
const CLOSE_RANGE_CLOEXEC: u32 = 4;

/// What `F_SETFL` changes, besides `O_ASYNC`.
const STATUS_FLAGS: u32 = O_APPEND | O_NONBLOCK | O_DIRECT | O_NOATIME;

/// Runs `close`, which closes descriptors with [`close_lingering`], once. Then waits for the sockets
/// that it has left lingering, and returns its result.
#[inline]
fn closing(
    kernel: &mut Kernel,
    close: impl FnOnce(&mut Kernel, &mut Vec<Lingering>) -> SyscallResult,
) -> SyscallResult {
    let enter = |kernel: &mut Kernel| {
        let mut lingering = Vec::new();
        Ok((close(kernel, &mut lingering)?, lingering))
    };
    kernel.with_state(enter, |kernel, (result, lingering)| {
        lingering.iter().try_for_each(|socket| socket.wait(kernel)).map(|()| *result)
    })
}

fn close_lingering(kernel: &mut Kernel, fd: Fd, lingering: &mut Vec<Lingering>) -> SyscallResult {
    lingering.extend(Lingering::begin(kernel, fd));
    kernel.close(fd)?;
    Ok(0)
}

fn close(kernel: &mut Kernel, fd: Fd) -> SyscallResult {
    closing(kernel, |kernel, lingering| close_lingering(kernel, fd, lingering))
}

fn close_range(kernel: &mut Kernel, first: Fd, last: Fd, flags: u32) -> SyscallResult {
    let range = first.0 as u32..=last.0 as u32;
    if range.is_empty() || flags & !(CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC) != 0 {
        return Err(Errno::EINVAL.into());
    }
    if flags & CLOSE_RANGE_UNSHARE != 0 {
        if kernel.process().threads.len() > 1 {
            return Err(Error::unsupported("close_range:CLOSE_RANGE_UNSHARE", Errno::EINVAL));
        }
        kernel.unshare_descriptors(kernel.pid());
    }
    closing(kernel, |kernel, lingering| {
        let open = kernel.process().descriptors.iter().map(|(fd, _)| fd);
        for fd in open.filter(|fd| range.contains(&(fd.0 as u32))).collect::<Vec<_>>() {
            if flags & CLOSE_RANGE_CLOEXEC != 0 {
                set_close_on_exec(kernel, fd, true)?
            } else {
                close_lingering(kernel, fd, lingering)?
            };
        }
        Ok(0)
    })
}

fn set_close_on_exec(kernel: &mut Kernel, fd: Fd, close_on_exec: bool) -> SyscallResult {
    let descriptors = &mut kernel.process().descriptors;
    descriptors.set(fd, Some(Descriptor { close_on_exec, ..descriptors.get(fd)? }));
    Ok(0)
}

/// Makes `fd` name `file`, and no longer whatever it named.
fn duplicate(kernel: &mut Kernel, file: FileId, fd: Fd, close_on_exec: bool) -> SyscallResult {
    kernel.files.retain(file);
    let _it_may_have_been_free = kernel.close(fd);
    kernel.process().descriptors.set(fd, Some(Descriptor { file, close_on_exec }));
    Ok(fd.0 as u64)
}

fn dup(kernel: &mut Kernel, fd: Fd) -> SyscallResult {
    let (file, free) = (kernel.file(fd)?, kernel.free_descriptor(0)?);
    duplicate(kernel, file, free, false)
}

fn dup2(kernel: &mut Kernel, old: Fd, new: Fd) -> SyscallResult {
    if old == new { Ok(kernel.file(old).map(|_| new.0 as u64)?) } else { dup3(kernel, old, new, 0) }
}

fn dup3(kernel: &mut Kernel, old: Fd, new: Fd, flags: u32) -> SyscallResult {
    if old == new || flags & !O_CLOEXEC != 0 {
        return Err(Errno::EINVAL.into());
    }
    if new.0 as usize >= kernel.process().descriptor_limit() {
        return Err(Errno::EBADF.into());
    }
    let file = kernel.file(old)?;
    closing(kernel, |kernel, lingering| {
        if kernel.process().descriptors.is_reserved(new) {
            return Err(Errno::EBUSY.into());
        }
        lingering.extend(Lingering::begin(kernel, new));
        duplicate(kernel, file, new, flags != 0)
    })
}

/// Commands that take no argument leave rubbish in its register, which the trace shows. It is the
/// program's own rubbish, so it is the same in every run.
fn fcntl(kernel: &mut Kernel, fd: Fd, command: i32, argument: u64) -> SyscallResult {
    let (file, command, number) = (kernel.file(fd)?, command as u32, argument as u32);
    match command {
        F_DUPFD | F_DUPFD_CLOEXEC if number as usize >= kernel.process().descriptor_limit() => {
            Err(Errno::EINVAL.into())
        }
        F_DUPFD | F_DUPFD_CLOEXEC => {
            let free = kernel.free_descriptor(number as usize)?;
            duplicate(kernel, file, free, command == F_DUPFD_CLOEXEC)
        }
        F_GETFD => Ok(kernel.process().descriptors.get(fd)?.close_on_exec.into()),
        F_SETFD => set_close_on_exec(kernel, fd, number & FD_CLOEXEC != 0),
        F_GETFL => Ok(kernel.files[file].flags.into()),
        _ if kernel.files[file].flags & O_PATH != 0 => Err(Errno::EBADF.into()),
        F_SETFL => set_flags(kernel, fd, file, number),
        F_GETPIPE_SZ => size_pipe(kernel, file, None),
        F_SETPIPE_SZ => size_pipe(kernel, file, Some(number as usize)),
        F_GETOWN | F_SETOWN | F_GETOWN_EX | F_SETOWN_EX | F_GETSIG | F_SETSIG => {
            control_owner(kernel, file, command, argument)
        }
        _ => filesystem::control(kernel, fd, command, argument),
    }
}

fn size_pipe(kernel: &mut Kernel, file: FileId, wanted_bytes: Option<usize>) -> SyscallResult {
    if let Some(output) = kernel.files[file].object_as::<Output>() {
        let before = output.capacity_bytes.get();
        output.capacity_bytes.set(Pipe::grant(kernel, before, wanted_bytes.unwrap_or(before))?);
        return Ok(output.capacity_bytes.get() as u64);
    }
    let pipe = kernel.files[file].object_as::<Pipe>().ok_or(Errno::EBADF)?;
    wanted_bytes.map_or(Ok(()), |bytes| pipe.resize(kernel, bytes))?;
    Ok(pipe.capacity_bytes() as u64)
}

fn set_flags(kernel: &mut Kernel, fd: Fd, file: FileId, flags: u32) -> SyscallResult {
    let gains_noatime = flags & !kernel.files[file].flags & O_NOATIME != 0;
    if gains_noatime && !filesystem::dentry_of(kernel, file).is_callers(kernel) {
        return Err(Errno::EPERM.into());
    }
    let open = &mut kernel.files[file];
    let is_regular = open.dentry.as_ref().is_some_and(|dentry| dentry.regular().is_some());
    if flags & O_DIRECT != 0 && !is_regular && !open.is_pipe() {
        return Err(Errno::EINVAL.into());
    }
    open.flags = (open.flags & !STATUS_FLAGS) | (flags & STATUS_FLAGS);
    if (open.flags ^ flags) & FASYNC != 0 {
        open.owner.fd = fd.0;
        owner::set_asynchronous(kernel, file, flags & FASYNC != 0);
    }
    Ok(0)
}

fn control_owner(kernel: &mut Kernel, file: FileId, command: u32, argument: u64) -> SyscallResult {
    let owner = kernel.files[file].owner;
    let [kind, id] = match owner.recipient {
        Some(Recipient::Thread(tid)) => [F_OWNER_TID, tid.0],
        Some(Recipient::Process(pid)) => [F_OWNER_PID, pid.0],
        Some(Recipient::Group(group)) => [F_OWNER_PGRP, group.0],
        None => [F_OWNER_TID, 0],
    };
    let (id, number) = (kernel.view().show(id), argument as i32);
    match command {
        F_GETOWN => {
            return Ok(if kind == F_OWNER_PGRP { u64::from(id).wrapping_neg() } else { id.into() });
        }
        F_GETSIG => return Ok(owner.signal.map_or(0, |signal| signal.number().into())),
        F_GETOWN_EX => kernel.user.write(UserPtr::new(argument), &[kind, id])?,
        F_SETSIG => kernel.files[file].owner.signal = Signal::optional(number)?,
        F_SETOWN => set_recipient(
            kernel,
            file,
            [if number < 0 { F_OWNER_PGRP } else { F_OWNER_PID }, number.unsigned_abs()],
        )?,
        _ => set_recipient(kernel, file, kernel.user.read(UserPtr::new(argument))?)?,
    }
    Ok(0)
}

fn set_recipient(kernel: &mut Kernel, file: FileId, [kind, id]: [u32; 2]) -> Result<(), Errno> {
    let (is_thread, id) = (kernel.find_thread(id as i32).is_ok(), kernel.view().find(id));
    let recipient = match kind {
        F_OWNER_TID => Recipient::Thread(Tid(id)),
        F_OWNER_PID => Recipient::Process(Pid(id)),
        F_OWNER_PGRP => Recipient::Group(Pid(id)),
        _ => return Err(Errno::EINVAL),
    };
    let exists = is_thread
        || kernel.tasks.processes().any(|(pid, process)| pid.0 == id || process.group.0 == id);
    if id != 0 && !exists {
        return Err(Errno::ESRCH);
    }
    kernel.files[file].owner.recipient = (id != 0).then_some(recipient);
    Ok(())
}

fn has_terminal(kernel: &Kernel) -> bool {
    let caller = kernel.tasks.process(kernel.pid());
    let mut programs = kernel.plan.terminal_programs.iter();
    caller.is_some_and(|caller| programs.any(|program| **program == *caller.program))
}

fn ioctl(kernel: &mut Kernel, fd: Fd, request: u32, argument: u64) -> SyscallResult {
    let file = kernel.usable_file(fd)?;
    let (object, number) = (kernel.files[file].object.clone(), UserPtr::<i32>::new(argument));
    let is_socket = || object.mode_and_inode().0 & S_IFMT == S_IFSOCK;
    match request {
        FIOCLEX | FIONCLEX => set_close_on_exec(kernel, fd, request == FIOCLEX),
        FIONBIO | FIOASYNC => {
            let flag = if request == FIONBIO { O_NONBLOCK } else { FASYNC };
            let (others, is_on) =
                (kernel.files[file].flags & !flag, kernel.user.read(number)? != 0);
            set_flags(kernel, fd, file, if is_on { others | flag } else { others })
        }
        // Whoever only asks whether it is a terminal reads nothing of the answer.
        TCGETS | TIOCGWINSZ if fd == Fd(1) && has_terminal(kernel) => Ok(0),
        FIOSETOWN | SIOCSPGRP if is_socket() => {
            control_owner(kernel, file, F_SETOWN, kernel.user.read(number)? as u64)
        }
        FIOGETOWN | SIOCGPGRP if is_socket() => {
            let id = control_owner(kernel, file, F_GETOWN, 0)?;
            kernel.user.write(number, &(id as i32))?;
            Ok(0)
        }
        _ => filesystem::ioctl::for_any_inode(kernel, file, request, argument)
            .unwrap_or_else(|| object.ioctl(kernel, file, request, argument)),
    }
}
