//! What names a process: its ids, its group and session, and pidfds.

use core::cmp::Ordering;

use linux_raw_sys::general as linux;

use crate::file::PidFd;
use crate::prelude::*;

syscalls![
    getpid,
    gettid,
    getppid,
    getpgid,
    getpgrp,
    setpgid,
    getsid,
    setsid,
    pidfd_open,
    pidfd_getfd,
    kcmp
];

/// Returns the host's `id` as the caller knows it.
pub(super) fn shown(id: u32, kernel: &Kernel) -> SyscallResult {
    Ok(kernel.view().show(id).into())
}

fn getpid(kernel: &mut Kernel) -> SyscallResult {
    shown(kernel.pid().0, kernel)
}

fn gettid(kernel: &mut Kernel) -> SyscallResult {
    shown(kernel.tid().0, kernel)
}

fn getppid(kernel: &mut Kernel) -> SyscallResult {
    shown(kernel.process().parent.0, kernel)
}

fn getpgrp(kernel: &mut Kernel) -> SyscallResult {
    getpgid(kernel, 0)
}

fn getpgid(kernel: &mut Kernel, id: i32) -> SyscallResult {
    let pid = kernel.find_process(id)?;
    shown(kernel.process_of(pid).group.0, kernel)
}

fn getsid(kernel: &mut Kernel, id: i32) -> SyscallResult {
    let pid = kernel.find_process(id)?;
    shown(kernel.process_of(pid).session.0, kernel)
}

fn setpgid(kernel: &mut Kernel, id: i32, group: i32) -> SyscallResult {
    if group < 0 {
        return Err(Errno::EINVAL.into());
    }
    let (caller, session) = (kernel.pid(), kernel.process().session);
    let pid = kernel.find_process(id)?;
    let group = if group == 0 { pid } else { Pid(kernel.view().find(group as u32)) };
    let is_thread = id != 0 && pid.0 != kernel.view().find(id as u32);
    let members = kernel.tasks.select(|it| it.group == group && it.session == session);
    let process = kernel.process_of(pid);
    let refusal = match pid == caller {
        _ if is_thread => Errno::EINVAL,
        false if process.parent != caller => Errno::ESRCH,
        false if process.session != session => Errno::EPERM,
        false if process.has_execed => Errno::EACCES,
        _ if process.session == pid || (group != pid && members.is_empty()) => Errno::EPERM,
        _ => {
            process.group = group;
            return Ok(0);
        }
    };
    Err(refusal.into())
}

fn setsid(kernel: &mut Kernel) -> SyscallResult {
    let pid = kernel.pid();
    if kernel.tasks.processes().any(|(_, process)| process.group == pid) {
        return Err(Errno::EPERM.into());
    }
    let process = kernel.process();
    (process.group, process.session) = (pid, pid);
    shown(pid.0, kernel)
}

fn pidfd_open(kernel: &mut Kernel, id: i32, flags: u32) -> SyscallResult {
    let pid = Pid(kernel.view().find(id as u32));
    if id <= 0 || flags & !linux::O_NONBLOCK != 0 || kernel.find_process(id)? != pid {
        return Err(Errno::EINVAL.into());
    }
    PidFd::open(kernel, pid, flags)
}

fn pidfd_getfd(kernel: &mut Kernel, pidfd: Fd, fd: Fd, flags: u32) -> SyscallResult {
    super::allow_only(flags, 0)?;
    let pid = PidFd::target(kernel, pidfd)?.ok_or(Errno::ESRCH)?;
    require_ptrace_access(kernel, pid)?;
    let file = kernel.process_of(pid).descriptors.get(fd)?.file;
    kernel.files.retain(file);
    Ok(kernel.install(file, true)?.0 as u64)
}

/// Orders two processes' open files, which shows whether they are the same.
fn kcmp(
    kernel: &mut Kernel,
    id: i32,
    other_id: i32,
    kind: i32,
    fd: Fd,
    other_fd: Fd,
) -> SyscallResult {
    const FILE: i32 = 0;
    const OTHERS: [&str; 7] = ["VM", "FILES", "FS", "SIGHAND", "IO", "SYSVSEM", "EPOLL_TFD"];
    let find = |id| if id == 0 { Err(Errno::ESRCH) } else { kernel.find_process(id) };
    let (pid, other) = (find(id)?, find(other_id)?);
    require_ptrace_access(kernel, pid).and(require_ptrace_access(kernel, other))?;
    match kind {
        FILE => {}
        1..=7 => {
            let feature = format!("kcmp:KCMP_{}", OTHERS[kind as usize - 1]);
            return Err(Error::unsupported(feature, Errno::ENOSYS));
        }
        _ => return Err(Errno::EINVAL.into()),
    }
    let file = kernel.process_of(pid).descriptors.get(fd)?.file;
    Ok(match file.cmp(&kernel.process_of(other).descriptors.get(other_fd)?.file) {
        Ordering::Equal => 0,
        Ordering::Less => 1,
        Ordering::Greater => 2,
    })
}

/// The caller may look into its own user's processes, and with a privilege into any.
fn require_ptrace_access(kernel: &mut Kernel, pid: Pid) -> Result<(), Errno> {
    let owner = kernel.process_of(pid).credentials.clone();
    match kernel.credentials().is_same_user(&owner) {
        true => Ok(()),
        false => kernel.credentials().require(linux::CAP_SYS_PTRACE),
    }
}
