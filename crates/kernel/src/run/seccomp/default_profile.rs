//! The seccomp profile that a runtime gives a container by default, as in `seccomp/default.json` of moby's `profiles`.
//!
//! It is no filter of the threads' own, since any of those keeps a whole host off the fast path.

use linux_raw_sys::general::*;
use syscalls::Sysno;

use crate::prelude::*;
use crate::schedule::Call;

const NEVER: u64 = 0;
const ADMIN: u64 = 1 << CAP_SYS_ADMIN;

/// The calls that it may refuse, by the capabilities of which any one lets a container make them.
#[rustfmt::skip]
const GUARDED: [(u64, &[Sysno]); 14] = {
    use Sysno::*;
    [
        (NEVER, &[
            add_key, io_uring_enter, io_uring_register, io_uring_setup, kexec_file_load, kexec_load, keyctl,
            migrate_pages, move_pages, personality, pivot_root, request_key, swapoff, swapon, sysfs, uselib,
            userfaultfd, ustat,
        ]),
        (ADMIN, &[
            clone, clone3, fanotify_init, fsconfig, fsmount, fsopen, fspick, mount, mount_setattr, move_mount,
            open_tree, quotactl, quotactl_fd, setdomainname, sethostname, setns, umount2, unshare,
        ]),
        (ADMIN | 1 << CAP_BPF, &[bpf]),
        (ADMIN | 1 << CAP_PERFMON, &[perf_event_open]),
        (ADMIN | 1 << CAP_SYSLOG, &[syslog]),
        (1 << CAP_DAC_READ_SEARCH, &[open_by_handle_at]),
        (1 << CAP_SYS_BOOT, &[reboot]),
        (1 << CAP_SYS_CHROOT, &[chroot]),
        (1 << CAP_SYS_MODULE, &[delete_module, finit_module, init_module]),
        (1 << CAP_SYS_NICE, &[get_mempolicy, mbind, set_mempolicy, set_mempolicy_home_node]),
        (1 << CAP_SYS_PACCT, &[acct]),
        (1 << CAP_SYS_PTRACE, &[kcmp, pidfd_getfd, process_madvise]),
        (1 << CAP_SYS_RAWIO, &[ioperm, iopl]),
        (1 << CAP_SYS_TIME, &[clock_settime, settimeofday]),
    ]
};

/// By the call's number.
static IS_GUARDED: [bool; 512] = {
    let (mut all, mut row) = ([false; 512], 0);
    while row < GUARDED.len() {
        let mut rest = GUARDED[row].1;
        while let [first, others @ ..] = rest {
            all[first.id() as usize] = true;
            rest = others;
        }
        row += 1;
    }
    all
};

/// The flags of `clone` that make a namespace.
const NEW_NAMESPACES: u64 = 0x7e02_0000;
/// Linux's own, that for 32 bits, each with `UNAME26`, and the question.
const PERSONALITIES: [u64; 5] = [0, 8, 0x2_0000, 0x2_0008, 0xffff_ffff];

#[inline]
pub fn admit(kernel: &mut Kernel, call: &Call) -> Result<(), Errno> {
    if IS_GUARDED.get(call.number as usize) == Some(&true) { judge(kernel, call) } else { Ok(()) }
}

#[cold]
fn judge(kernel: &mut Kernel, call: &Call) -> Result<(), Errno> {
    let (origin, owner) = (kernel.process().origin, kernel.process().owner);
    let container = &kernel.plan.processes[origin as usize].lifecycle.container;
    let Some(own) = container.as_ref().filter(|_| owner.is_of_service()) else { return Ok(()) };
    let own = &own.privileges;
    let Some(syscall) = Sysno::new(call.number as usize) else { return Ok(()) };
    let mut rows = GUARDED.iter().filter(|(_, calls)| calls.contains(&syscall));
    match syscall {
        _ if !own.has_default_profile => Ok(()),
        _ if rows.any(|(needed, _)| needed & !own.dropped_capabilities != 0) => Ok(()),
        Sysno::clone if call.arguments[0] & NEW_NAMESPACES == 0 => Ok(()),
        Sysno::personality if PERSONALITIES.contains(&call.arguments[0]) => Ok(()),
        // A filter can't read its flags, and C libraries then use `clone`.
        Sysno::clone3 => Err(Errno::ENOSYS),
        _ => Err(Errno::EPERM),
    }
}
