//! Putting a thread in a sandbox.

use linux_raw_sys::general::CAP_SYS_ADMIN;
use linux_raw_sys::ptrace::{
    self, SECCOMP_FILTER_FLAG_NEW_LISTENER, SECCOMP_FILTER_FLAG_TSYNC,
    SECCOMP_FILTER_FLAG_TSYNC_ESRCH,
};

use crate::prelude::*;
use crate::task::seccomp::program::Program;
use crate::task::seccomp::{ACTIONS, Sandbox, confine};

syscalls![seccomp];

pub(super) const SECCOMP_SET_MODE_STRICT: i32 = ptrace::SECCOMP_SET_MODE_STRICT as i32;
pub(super) const SECCOMP_SET_MODE_FILTER: i32 = ptrace::SECCOMP_SET_MODE_FILTER as i32;
const SECCOMP_GET_ACTION_AVAIL: i32 = ptrace::SECCOMP_GET_ACTION_AVAIL as i32;
const SECCOMP_GET_NOTIF_SIZES: i32 = ptrace::SECCOMP_GET_NOTIF_SIZES as i32;

const KNOWN_FLAGS: u32 = 63;

/// Of a notification, its response, and a filter's input. Libraries ask even if they won't listen.
const NOTIFICATION_SIZES: [u16; 3] = [80, 24, 64];

const MAX_INSTRUCTIONS: u16 = 4_096;
const MAX_INSTRUCTIONS_IN_ALL: usize = 32_768;

pub(super) fn seccomp(
    kernel: &mut Kernel,
    operation: i32,
    flags: u32,
    argument: u64,
) -> SyscallResult {
    match (operation, flags) {
        (SECCOMP_SET_MODE_STRICT, 0)
            if argument == 0 && kernel.thread().sandbox.filters().is_empty() =>
        {
            confine(kernel, kernel.tid(), Sandbox::Strict);
            Ok(0)
        }
        (SECCOMP_SET_MODE_FILTER, ..=KNOWN_FLAGS) => add_filter(kernel, flags, argument),
        (SECCOMP_GET_ACTION_AVAIL, 0) => {
            match kernel.user.read(UserPtr::<[u16; 2]>::new(argument))? {
                [0, action] if ACTIONS.contains(&action) => Ok(0),
                _ => Err(Errno::EOPNOTSUPP.into()),
            }
        }
        (SECCOMP_GET_NOTIF_SIZES, 0) => {
            kernel.user.write(UserPtr::new(argument), &NOTIFICATION_SIZES)?;
            Ok(0)
        }
        _ => Err(Errno::EINVAL.into()),
    }
}

/// `program` is a `struct sock_fprog`: a length, padding, and a pointer.
fn add_filter(kernel: &mut Kernel, flags: u32, program: u64) -> SyscallResult {
    let length @ 1..=MAX_INSTRUCTIONS = kernel.user.read(UserPtr::new(program))? else {
        return Err(Errno::EINVAL.into());
    };
    if !kernel.credentials().has_no_new_privileges && !kernel.credentials().can(CAP_SYS_ADMIN) {
        return Err(Errno::EACCES.into());
    }
    let code =
        kernel.user.read_array(kernel.user.read(UserPtr::new(program + 8))?, length.into())?;
    let mut filters = kernel.thread().sandbox.filters().to_vec();
    filters.push(Rc::new(Program::decode(&code).ok_or(Errno::EINVAL)?));
    if filters.iter().map(|filter| filter.length() + 4).sum::<usize>() > MAX_INSTRUCTIONS_IN_ALL {
        return Err(Errno::ENOMEM.into());
    }
    if flags & SECCOMP_FILTER_FLAG_NEW_LISTENER != 0 {
        return Err(Error::unsupported("seccomp:listener", Errno::EINVAL));
    }
    let tids = if flags & SECCOMP_FILTER_FLAG_TSYNC != 0 {
        kernel.process().threads.clone()
    } else {
        vec![kernel.tid()]
    };
    if let Some(tid) =
        tids.iter().find(|&&tid| has_diverged(&kernel.thread_of(tid).sandbox, &filters))
    {
        return if flags & SECCOMP_FILTER_FLAG_TSYNC_ESRCH != 0 {
            Err(Errno::ESRCH.into())
        } else {
            super::ids::shown(tid.0, kernel)
        };
    }
    let has_no_new_privileges = kernel.credentials().has_no_new_privileges;
    for tid in tids {
        confine(kernel, tid, Sandbox::Filtered(filters.clone()));
        Rc::make_mut(&mut kernel.thread_of(tid).credentials).has_no_new_privileges |=
            has_no_new_privileges;
    }
    Ok(0)
}

/// Whether a thread would lose a restriction of its own by taking on `filters`.
fn has_diverged(sandbox: &Sandbox, filters: &[Rc<Program>]) -> bool {
    let is_kept = |own| filters.iter().any(|filter| Rc::ptr_eq(filter, own));
    matches!(sandbox, Sandbox::Strict) || !sandbox.filters().iter().all(is_kept)
}
