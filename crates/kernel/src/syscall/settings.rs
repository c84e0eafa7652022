//! A thread's and a process's settings: `prctl`, segment bases, personality and limits.

use linux_raw_sys::general::{CAP_LAST_CAP, CAP_SETPCAP, CAP_SYS_RESOURCE, RLIMIT_NOFILE};
use linux_raw_sys::prctl as option;
use tidelock_protocol::layout::USER_END;
use tidelock_protocol::xsave;

use super::seccomp::{SECCOMP_SET_MODE_FILTER, SECCOMP_SET_MODE_STRICT, seccomp};
use crate::filesystem::assertions;
use crate::prelude::*;
use crate::signal::{Signal, timer};
use crate::task::{Credentials, Limit, Limits, Name};

syscalls![
    prctl,
    arch_prctl,
    personality,
    getrlimit(_, Limit),
    setrlimit(_, Limit),
    prlimit64(_, _, Limit, Limit)
];

fn prctl(
    kernel: &mut Kernel,
    which: i32,
    first: u64,
    second: u64,
    third: u64,
    fourth: u64,
) -> SyscallResult {
    let (which, into) = (which as u32, UserPtr::<u32>::new(first));
    // Only the newer options look at the arguments that they don't use.
    let used = match which {
        option::PR_GET_NO_NEW_PRIVS | option::PR_GET_THP_DISABLE | option::PR_MCE_KILL_GET => 0,
        option::PR_SET_NO_NEW_PRIVS
        | option::PR_SET_THP_DISABLE
        | option::PR_GET_SPECULATION_CTRL => 1,
        option::PR_CAP_AMBIENT if first == option::PR_CAP_AMBIENT_CLEAR_ALL.into() => 1,
        option::PR_CAP_AMBIENT | option::PR_SET_SPECULATION_CTRL => 2,
        _ => 4,
    };
    if [first, second, third, fourth][used..].iter().any(|&spare| spare != 0) {
        return Err(Errno::EINVAL.into());
    }
    if let Some(value) = query(kernel, which) {
        return Ok(value);
    }
    match which {
        assertions::PR_REPORT_ASSERTION if kernel.plan.hears_assertions => {
            assertions::report(kernel, first, second)?;
        }
        option::PR_SET_NAME => kernel.thread().name = read_name(kernel, first)?,
        option::PR_GET_NAME => {
            let name = kernel.thread().name;
            kernel.user.write(into.cast(), &name)?;
        }
        option::PR_SET_PDEATHSIG => {
            let number = first.try_into().map_err(|_| Errno::EINVAL)?;
            kernel.process().parent_death_signal = Signal::optional(number)?;
        }
        option::PR_GET_PDEATHSIG => {
            let number = kernel.process().parent_death_signal.map_or(0, Signal::number);
            kernel.user.write(into, &number.into())?;
        }
        option::PR_SET_CHILD_SUBREAPER => kernel.process().is_subreaper = first != 0,
        option::PR_GET_CHILD_SUBREAPER => {
            let is_subreaper = kernel.process().is_subreaper;
            kernel.user.write(into, &is_subreaper.into())?;
        }
        option::PR_GET_TID_ADDRESS => {
            let word = kernel.thread().clear_on_exit;
            kernel.user.write(into.cast(), &word)?;
        }
        option::PR_SET_DUMPABLE if first <= 1 => kernel.process().is_dumpable = first == 1,
        option::PR_SET_THP_DISABLE => kernel.process().are_huge_pages_off = first != 0,
        option::PR_SET_TIMERSLACK => {
            kernel.tasks.note_timer_slack();
            let default = kernel.thread().scheduling.default_timer_slack_ns;
            kernel.thread().scheduling.timer_slack_ns = if first == 0 { default } else { first };
        }
        option::PR_SET_SECCOMP if first == 1 => {
            return seccomp(kernel, SECCOMP_SET_MODE_STRICT, 0, 0);
        }
        option::PR_SET_SECCOMP if first == 2 => {
            return seccomp(kernel, SECCOMP_SET_MODE_FILTER, 0, second);
        }
        option::PR_GET_TSC => kernel.user.write(into, &option::PR_TSC_ENABLE)?,
        option::PR_SET_TSC if first == option::PR_TSC_ENABLE.into() => {}
        option::PR_SET_TIMING if first == option::PR_TIMING_STATISTICAL.into() => {}
        // There are no performance counters to switch.
        option::PR_TASK_PERF_EVENTS_DISABLE | option::PR_TASK_PERF_EVENTS_ENABLE => {}
        // The simulated processor is not affected by any speculation bug.
        option::PR_GET_SPECULATION_CTRL => {}
        option::PR_SET_SPECULATION_CTRL => return Err(Errno::ENXIO.into()),
        option::PR_SET_TSC
        | option::PR_SET_MM
        | option::PR_MCE_KILL
        | option::PR_SET_IO_FLUSHER
        | option::PR_SET_SYSCALL_USER_DISPATCH => {
            return Err(Error::unsupported(format!("prctl:{}", name_of(which)), Errno::EINVAL));
        }
        _ => return control_privileges(kernel, which, first, second),
    }
    Ok(0)
}

fn name_of(which: u32) -> &'static str {
    match which {
        option::PR_SET_TSC => "PR_SET_TSC",
        option::PR_SET_MM => "PR_SET_MM",
        option::PR_MCE_KILL => "PR_MCE_KILL",
        option::PR_SET_IO_FLUSHER => "PR_SET_IO_FLUSHER",
        _ => "PR_SET_SYSCALL_USER_DISPATCH",
    }
}

/// The options whose answer is the call's result.
fn query(kernel: &mut Kernel, which: u32) -> Option<u64> {
    let secure_bits = kernel.credentials().secure_bits;
    Some(match which {
        option::PR_GET_DUMPABLE => kernel.process().is_dumpable.into(),
        option::PR_GET_THP_DISABLE => kernel.process().are_huge_pages_off.into(),
        option::PR_GET_TIMERSLACK => kernel.thread().scheduling.timer_slack_ns,
        option::PR_GET_NO_NEW_PRIVS => kernel.credentials().has_no_new_privileges.into(),
        option::PR_GET_KEEPCAPS => (secure_bits & Credentials::KEEP_CAPABILITIES != 0).into(),
        option::PR_GET_SECUREBITS => secure_bits.into(),
        option::PR_MCE_KILL_GET => option::PR_MCE_KILL_DEFAULT.into(),
        option::PR_GET_SECCOMP => kernel.thread().sandbox.mode().into(),
        option::PR_GET_TIMING | option::PR_GET_IO_FLUSHER => 0,
        _ => return None,
    })
}

fn read_name(kernel: &Kernel, address: u64) -> Result<Name> {
    let longest = || kernel.user.read(UserPtr::<[u8; 15]>::new(address)).map(Vec::from);
    Ok(Name::new(&kernel.user.read_text(Text(address), 15)?.map_or_else(longest, Ok)?))
}

/// Any other option gets `EINVAL`, as from a Linux 6.1 built without names for mappings, core
/// scheduling and the Yama security module.
fn control_privileges(kernel: &mut Kernel, which: u32, first: u64, second: u64) -> SyscallResult {
    let mut new = kernel.credentials().clone();
    match which {
        option::PR_CAPBSET_READ => return Ok((new.capabilities.bounding & bit(first)? != 0).into()),
        option::PR_CAPBSET_DROP => {
            new.require(CAP_SETPCAP)?;
            new.capabilities.bounding &= !bit(first)?;
        }
        option::PR_SET_NO_NEW_PRIVS if first == 1 => new.has_no_new_privileges = true,
        option::PR_SET_KEEPCAPS if first <= 1 => {
            let keep = Credentials::KEEP_CAPABILITIES;
            new.set_secure_bits(u64::from(new.secure_bits & !keep) | (first * u64::from(keep)))?;
        }
        option::PR_SET_SECUREBITS => {
            new.require(CAP_SETPCAP).and_then(|()| new.set_secure_bits(first))?
        }
        option::PR_CAP_AMBIENT => {
            let sets = &mut new.capabilities;
            let may_raise = new.secure_bits & Credentials::NO_AMBIENT_RAISE == 0;
            match first.try_into().map_err(|_| Errno::EINVAL)? {
                option::PR_CAP_AMBIENT_IS_SET => {
                    return Ok((sets.ambient & bit(second)? != 0).into());
                }
                option::PR_CAP_AMBIENT_RAISE
                    if may_raise && sets.permitted & sets.inheritable & bit(second)? != 0 =>
                {
                    sets.ambient |= bit(second)?;
                }
                option::PR_CAP_AMBIENT_RAISE => return Err(Errno::EPERM.into()),
                option::PR_CAP_AMBIENT_LOWER => sets.ambient &= !bit(second)?,
                option::PR_CAP_AMBIENT_CLEAR_ALL => sets.ambient = 0,
                _ => return Err(Errno::EINVAL.into()),
            }
        }
        _ => return Err(Errno::EINVAL.into()),
    }
    kernel.change_credentials(|credentials| *credentials = new);
    Ok(0)
}

fn bit(capability: u64) -> Result<u64, Errno> {
    if capability <= CAP_LAST_CAP.into() { Ok(1 << capability) } else { Err(Errno::EINVAL) }
}

fn arch_prctl(kernel: &mut Kernel, which: u32, argument: u64) -> SyscallResult {
    const ARCH_SET_GS: u32 = 0x1001;
    const ARCH_SET_FS: u32 = 0x1002;
    const ARCH_GET_FS: u32 = 0x1003;
    const ARCH_GET_GS: u32 = 0x1004;
    const ARCH_GET_CPUID: u32 = 0x1011;
    const ARCH_SET_CPUID: u32 = 0x1012;
    const ARCH_GET_XCOMP_SUPP: u32 = 0x1021;
    const ARCH_GET_XCOMP_PERM: u32 = 0x1022;
    const ARCH_REQ_XCOMP_PERM: u32 = 0x1023;
    let answer = match which {
        ARCH_SET_FS | ARCH_SET_GS if argument >= USER_END => return Err(Errno::EPERM.into()),
        ARCH_SET_FS | ARCH_SET_GS => {
            let cpu = kernel.cpu_state();
            *(if which == ARCH_SET_FS { &mut cpu.fs_base } else { &mut cpu.gs_base }) = argument;
            return Ok(0);
        }
        ARCH_GET_FS => kernel.cpu_state().fs_base,
        ARCH_GET_GS => kernel.cpu_state().gs_base,
        ARCH_GET_XCOMP_SUPP | ARCH_GET_XCOMP_PERM => xsave::COMPONENTS.into(),
        // The simulated processor can't make `cpuid` fault, and has no state that needs asking for.
        ARCH_GET_CPUID => return Ok(1),
        ARCH_SET_CPUID => return Err(Errno::ENODEV.into()),
        ARCH_REQ_XCOMP_PERM => return Err(Errno::EOPNOTSUPP.into()),
        _ => return Err(Errno::EINVAL.into()),
    };
    kernel.user.write(UserPtr::new(argument), &answer)?;
    Ok(0)
}

fn personality(kernel: &mut Kernel, persona: u32) -> SyscallResult {
    /// Holds whether it is asked for or not.
    const ADDR_NO_RANDOMIZE: u32 = 0x4_0000;
    let before = kernel.process().personality;
    match persona {
        u32::MAX => {}
        0 | ADDR_NO_RANDOMIZE => kernel.process().personality = persona,
        _ => return Err(Error::unsupported(format!("personality:{persona:#x}"), Errno::EINVAL)),
    }
    Ok(before.into())
}

fn getrlimit(kernel: &mut Kernel, resource: i32, into: UserPtr<Limit>) -> SyscallResult {
    let limit = kernel.process().limits.get(resource as u32).ok_or(Errno::EINVAL)?;
    kernel.user.write(into, &limit)?;
    Ok(0)
}

fn setrlimit(kernel: &mut Kernel, resource: i32, new: UserPtr<Limit>) -> SyscallResult {
    if new.is_null() {
        Err(Errno::EFAULT.into())
    } else {
        prlimit64(kernel, 0, resource, new, UserPtr::NULL)
    }
}

fn prlimit64(
    kernel: &mut Kernel,
    id: i32,
    resource: i32,
    new: UserPtr<Limit>,
    old: UserPtr<Limit>,
) -> SyscallResult {
    let (resource, new) = (resource as u32, kernel.user.read_optional(new)?);
    let pid = kernel.find_process(id)?;
    let owner = kernel.process_of(pid).credentials.clone();
    if pid != kernel.pid() && !kernel.credentials().is_same_user(&owner) {
        kernel.credentials().require(CAP_SYS_RESOURCE)?;
    }
    let before = kernel.process_of(pid).limits.get(resource).ok_or(Errno::EINVAL)?;
    if let Some(new) = new {
        if new.current > new.maximum {
            return Err(Errno::EINVAL.into());
        }
        if resource == RLIMIT_NOFILE && new.maximum > Limits::MAX_DESCRIPTORS {
            return Err(Errno::EPERM.into());
        }
        if new.maximum > before.maximum {
            kernel.credentials().require(CAP_SYS_RESOURCE)?;
        }
        kernel.process_of(pid).limits.set(resource, new);
        kernel.user.stack_rooms().owner = None;
        timer::limit_cpu_time(kernel, pid);
    }
    kernel.user.write_optional(old, &before)?;
    Ok(0)
}
