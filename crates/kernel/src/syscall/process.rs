//! Making, replacing and ending threads and processes.

use linux_raw_sys::general as linux;
use tidelock_protocol::layout::USER_END;

use crate::memory::{self, StringRoom};
use crate::prelude::*;
use crate::process;
use crate::process::create::{Request, create};
use crate::signal::Signal;
use crate::task::Change;

syscalls![
    clone(CloneFlags, _, _, _, _),
    clone3,
    fork,
    vfork,
    unshare,
    execve(_, Strings, _),
    execveat(_, _, Strings, _, At),
    exit,
    exit_group,
    set_tid_address
];

const NAMESPACES: u32 = linux::CLONE_NEWNS
    | linux::CLONE_NEWCGROUP
    | linux::CLONE_NEWUTS
    | linux::CLONE_NEWIPC
    | linux::CLONE_NEWUSER
    | linux::CLONE_NEWPID
    | linux::CLONE_NEWNET
    | linux::CLONE_NEWTIME;

fn clone(
    kernel: &mut Kernel,
    flags: u32,
    stack_pointer: u64,
    tid_in_parent: UserPtr<u32>,
    tid_in_child: UserPtr<u32>,
    tls: u64,
) -> SyscallResult {
    let request = Request {
        flags: (flags & !linux::CSIGNAL).into(),
        exit_signal: Signal::new((flags & linux::CSIGNAL) as i32).ok(),
        stack_pointer,
        tid_in_parent,
        tid_in_child,
        pidfd: tid_in_parent,
        tls,
    };
    create(kernel, |kernel| checked(kernel, request))
}

fn fork(kernel: &mut Kernel) -> SyscallResult {
    clone(kernel, linux::SIGCHLD, 0, UserPtr::NULL, UserPtr::NULL, 0)
}

fn vfork(kernel: &mut Kernel) -> SyscallResult {
    let flags = linux::CLONE_VM | linux::CLONE_VFORK | linux::SIGCHLD;
    clone(kernel, flags, 0, UserPtr::NULL, UserPtr::NULL, 0)
}

#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct CloneArgs {
    flags: u64,
    pidfd: UserPtr<u32>,
    tid_in_child: UserPtr<u32>,
    tid_in_parent: UserPtr<u32>,
    exit_signal: u64,
    stack: u64,
    stack_bytes: u64,
    tls: u64,
    chosen_ids: u64,
    chosen_id_count: u64,
    cgroup: u64,
}

fn clone3(kernel: &mut Kernel, arguments: UserPtr<CloneArgs>, bytes: usize) -> SyscallResult {
    create(kernel, |kernel| read_request(kernel, arguments, bytes))
}

fn read_request(kernel: &Kernel, arguments: UserPtr<CloneArgs>, bytes: usize) -> Result<Request> {
    let given =
        kernel.user.read_extensible(arguments, bytes, linux::CLONE_ARGS_SIZE_VER0 as usize)?;
    let known = u64::from(!(linux::CSIGNAL | linux::CLONE_DETACHED) | linux::CLONE_NEWTIME)
        | linux::CLONE_CLEAR_SIGHAND
        | linux::CLONE_INTO_CGROUP;
    let has_no_signal = given.flags & u64::from(linux::CLONE_THREAD | linux::CLONE_PARENT) != 0;
    if given.flags & !known != 0
        || (given.stack == 0) != (given.stack_bytes == 0)
        || (given.chosen_ids == 0) != (given.chosen_id_count == 0)
        || (has_no_signal && given.exit_signal != 0)
    {
        return Err(Errno::EINVAL.into());
    }
    if given.chosen_ids != 0 {
        return Err(Error::unsupported("clone3:set_tid", Errno::EPERM));
    }
    let request = Request {
        flags: given.flags,
        exit_signal: Signal::optional(given.exit_signal.try_into().map_err(|_| Errno::EINVAL)?)?,
        stack_pointer: given.stack.checked_add(given.stack_bytes).ok_or(Errno::EINVAL)?,
        tid_in_parent: given.tid_in_parent,
        tid_in_child: given.tid_in_child,
        pidfd: given.pidfd,
        tls: given.tls,
    };
    checked(kernel, request)
}

/// Gives Linux's answer to a caller that may make no such namespaces. A host allows no user namespace.
fn admit_namespaces(kernel: &Kernel, flags: u32) -> Result<(), Errno> {
    if flags & linux::CLONE_NEWUSER != 0 {
        Err(Errno::ENOSPC)
    } else if flags & NAMESPACES != 0 {
        kernel.credentials().require(linux::CAP_SYS_ADMIN)
    } else {
        Ok(())
    }
}

fn checked(kernel: &Kernel, request: Request) -> Result<Request> {
    let has = |flag: u32| request.has(flag);
    let is_thread = has(linux::CLONE_THREAD);
    if (is_thread && !has(linux::CLONE_SIGHAND))
        || (has(linux::CLONE_SIGHAND)
            && (!has(linux::CLONE_VM) || request.has(linux::CLONE_CLEAR_SIGHAND)))
        || (has(linux::CLONE_PIDFD) && (is_thread || has(linux::CLONE_DETACHED)))
        || (has(linux::CLONE_PIDFD)
            && has(linux::CLONE_PARENT_SETTID)
            && request.pidfd.address() == request.tid_in_parent.address())
    {
        return Err(Errno::EINVAL.into());
    }
    if has(linux::CLONE_SETTLS) && request.tls >= USER_END {
        return Err(Errno::EPERM.into());
    }
    admit_namespaces(kernel, request.flags as u32)?;
    if has(NAMESPACES) || request.has(linux::CLONE_INTO_CGROUP) {
        return Err(Error::unsupported("clone:namespaces", Errno::EINVAL));
    }
    if is_thread && !(has(linux::CLONE_FILES) && has(linux::CLONE_FS)) {
        return Err(Error::unsupported("clone:unshared_thread", Errno::EINVAL));
    }
    if !is_thread && has(linux::CLONE_SIGHAND) {
        return Err(Error::unsupported("clone:CLONE_SIGHAND", Errno::EINVAL));
    }
    Ok(request)
}

fn unshare(kernel: &mut Kernel, flags: u32) -> SyscallResult {
    let needs_one_thread = linux::CLONE_THREAD | linux::CLONE_SIGHAND | linux::CLONE_VM;
    let copied = linux::CLONE_FS | linux::CLONE_FILES | linux::CLONE_SYSVSEM;
    let is_alone = kernel.process().threads.len() == 1;
    if flags & !(NAMESPACES | needs_one_thread | copied) != 0
        || (flags & needs_one_thread != 0 && !is_alone)
    {
        Err(Errno::EINVAL.into())
    } else if flags & NAMESPACES != 0 {
        admit_namespaces(kernel, flags)?;
        Err(Error::unsupported("unshare:namespaces", Errno::EINVAL))
    } else if flags != 0 && !is_alone {
        Err(Error::unsupported("unshare:threads", Errno::EINVAL))
    } else {
        if flags & linux::CLONE_FILES != 0 {
            kernel.unshare_descriptors(kernel.pid());
        }
        if flags & linux::CLONE_SYSVSEM != 0 {
            crate::ipc::semaphores::undo(kernel, kernel.pid());
        }
        if flags & linux::CLONE_FS != 0 {
            kernel.filesystem.unshare_context(kernel.pid());
        }
        Ok(0)
    }
}

fn execve(
    kernel: &mut Kernel,
    path: Text,
    arguments: UserPtr<Text>,
    environment: UserPtr<Text>,
) -> SyscallResult {
    execveat(kernel, Fd::WORKING_DIRECTORY, path, arguments, environment, 0)
}

fn execveat(
    kernel: &mut Kernel,
    directory: Fd,
    path: Text,
    arguments: UserPtr<Text>,
    environment: UserPtr<Text>,
    flags: u32,
) -> SyscallResult {
    super::allow_only(flags, linux::AT_EMPTY_PATH | linux::AT_SYMLINK_NOFOLLOW)?;
    let path = kernel.user.read_path(path)?;
    let mut room = StringRoom::of_caller(kernel.process());
    let arguments = read_strings(kernel, arguments, &mut room)?;
    let environment = read_strings(kernel, environment, &mut room)?;
    let program = memory::prepare(kernel, directory, &path, flags, arguments, environment)?;
    let path = if path.is_empty() { program.dentry.path() } else { path };
    process::exec::exec(kernel, &path, program);
    Err(Error::NoReturn)
}

fn read_strings(
    kernel: &Kernel,
    list: UserPtr<Text>,
    room: &mut StringRoom,
) -> Result<Vec<Vec<u8>>> {
    let mut strings = Vec::new();
    while let Some(text @ Text(1..)) = kernel.user.read_optional(list.at(strings.len()))? {
        let string =
            kernel.user.read_text(text, StringRoom::MAX_STRING_BYTES)?.ok_or(Errno::E2BIG)?;
        room.take(&string)?;
        strings.push(string);
    }
    Ok(strings)
}

fn exit(kernel: &mut Kernel, code: i32) -> SyscallResult {
    process::end_thread(kernel, Change::Exited(code as u8));
    Err(Error::NoReturn)
}

fn exit_group(kernel: &mut Kernel, code: i32) -> SyscallResult {
    process::end_process(kernel, Change::Exited(code as u8));
    Err(Error::NoReturn)
}

fn set_tid_address(kernel: &mut Kernel, word: UserPtr<u32>) -> SyscallResult {
    kernel.thread().clear_on_exit = word;
    super::ids::shown(kernel.tid().0, kernel)
}
