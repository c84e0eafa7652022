//! Priorities, policies and processors. They are checked, kept and reported as on Linux, but the
//! seed alone decides which thread runs.

use linux_raw_sys::general::{self as linux, CAP_SYS_NICE, SCHED_RESET_ON_FORK};

use crate::prelude::*;
use crate::schedule::Affinity;
use crate::task::rseq::Registration;
use crate::task::{Scheduling, Thread};
use crate::time::Timespec;

syscalls![
    sched_yield,
    sched_getaffinity,
    sched_setaffinity,
    getcpu(Int, Int),
    rseq,
    membarrier,
    getpriority,
    setpriority,
    ioprio_get,
    ioprio_set,
    sched_getscheduler,
    sched_setscheduler,
    sched_getparam,
    sched_setparam,
    sched_getattr,
    sched_setattr,
    sched_get_priority_min,
    sched_get_priority_max,
    sched_rr_get_interval,
];

fn sched_yield(kernel: &mut Kernel) -> SyscallResult {
    kernel.scheduler.end_turn();
    Ok(0)
}

fn settings(kernel: &mut Kernel, id: i32) -> Result<&mut Scheduling> {
    if id < 0 {
        return Err(Errno::EINVAL.into());
    }
    let tid = kernel.find_thread_or_zombie(id)?;
    Ok(&mut kernel.thread_of(tid).scheduling)
}

/// Fails unless the caller may change how `tid` is scheduled.
fn require_owner(kernel: &mut Kernel, tid: Tid) -> Result<(), Errno> {
    let owner = kernel.thread_of(tid).credentials.uid;
    let caller = kernel.credentials();
    if [owner.real, owner.effective].contains(&caller.uid.effective) {
        Ok(())
    } else {
        caller.require(CAP_SYS_NICE)
    }
}

/// A bit for each of the host's processors, in whole words.
fn all_cpus(kernel: &Kernel) -> Vec<u8> {
    let cpus = kernel.plan.cpus.max(1);
    let byte = |first: u32| ((1_u32 << cpus.saturating_sub(first).min(8)) - 1) as u8;
    (0..cpus.next_multiple_of(64)).step_by(8).map(byte).collect()
}

fn sched_getaffinity(kernel: &mut Kernel, id: i32, bytes: i32, into: u64) -> SyscallResult {
    let (all, bytes) = (all_cpus(kernel), bytes as u32 as usize);
    if bytes < all.len() || !bytes.is_multiple_of(8) {
        return Err(Errno::EINVAL.into());
    }
    let tid = kernel.find_thread_or_zombie(id)?;
    let affinity = kernel.thread_of(tid).scheduling.affinity.clone();
    kernel.user.write_bytes(into, affinity.mask().unwrap_or(&all))?;
    Ok(all.len() as u64)
}

fn sched_setaffinity(kernel: &mut Kernel, id: i32, bytes: i32, from: UserPtr<u8>) -> SyscallResult {
    let all = all_cpus(kernel);
    let mut wanted = kernel.user.read_array(from, all.len().min(bytes as u32 as usize))?;
    wanted.resize(all.len(), 0);
    let mask = all.iter().zip(wanted).map(|(all, wanted)| all & wanted).collect();
    let tid = kernel.find_thread_or_zombie(id)?;
    require_owner(kernel, tid)?;
    kernel.thread_of(tid).scheduling.affinity = Affinity::of_mask(mask).ok_or(Errno::EINVAL)?;
    kernel.scheduler.migrate(tid);
    Ok(0)
}

fn getcpu(kernel: &mut Kernel, cpu: UserPtr<u32>, node: UserPtr<u32>) -> SyscallResult {
    let number = kernel.thread().scheduling.cpu();
    kernel.user.write_optional(cpu, &number)?;
    kernel.user.write_optional(node, &0)?;
    Ok(0)
}

fn rseq(kernel: &mut Kernel, area: u64, bytes: i32, flags: u32, signature: u32) -> SyscallResult {
    const UNREGISTER: u32 = 1;
    const AREA_BYTES: u32 = 32;
    const NO_CPU: u32 = u32::MAX;
    let given = Registration { area, bytes: bytes as u32, signature };
    let cpu = kernel.thread().scheduling.cpu();
    let (words, registration) = match (kernel.thread().rseq, flags) {
        (None, 0) if given.bytes == AREA_BYTES && area.is_multiple_of(AREA_BYTES.into()) => {
            ([cpu; 2], Some(given))
        }
        (Some(own), UNREGISTER) if own == given => ([0, NO_CPU], None),
        (Some(own), 0) if own == given => return Err(Errno::EBUSY.into()),
        (Some(own), 0 | UNREGISTER) if (own.area, own.bytes) == (area, given.bytes) => {
            return Err(Errno::EPERM.into());
        }
        _ => return Err(Errno::EINVAL.into()),
    };
    given.write_cpu(&kernel.user, words)?;
    if registration.is_some() {
        // A new thread's area may lie in the stack of an old one.
        given.clear_sequence(&kernel.user)?;
    }
    kernel.thread().rseq = registration;
    Ok(0)
}

/// One thread runs at a time, so every barrier has already happened.
fn membarrier(kernel: &mut Kernel, command: u32, flags: u32, _cpu: i32) -> SyscallResult {
    const ALL: u32 = 0x1ff;
    /// The private expedited commands. Each needs the command after it first, which registers.
    const PRIVATE: u32 = 0xa8;
    const FOR_RSEQ: u32 = 0x80;
    let registered = &mut kernel.process().barriers;
    match command {
        _ if flags > u32::from(command == FOR_RSEQ) => Err(Errno::EINVAL.into()),
        0 => Ok(ALL.into()),
        _ if command & ALL == 0 || !command.is_power_of_two() => Err(Errno::EINVAL.into()),
        _ if command & PRIVATE != 0 && *registered & command << 1 == 0 => Err(Errno::EPERM.into()),
        _ => {
            *registered |= command;
            Ok(0)
        }
    }
}

/// The threads that `PRIO_PROCESS`, `PRIO_PGRP` or `PRIO_USER` selects: at least one.
fn select(kernel: &mut Kernel, which: i32, who: i32) -> Result<Vec<Tid>> {
    let (group, uid) = (kernel.process().group, kernel.credentials().uid.real);
    let (group, uid) = match who as u32 {
        0 => (group, uid),
        who => (Pid(kernel.view().find(who)), who),
    };
    let group_of = |thread: &Thread| kernel.tasks.process(thread.pid).map(|process| process.group);
    let threads = kernel.tasks.threads();
    let tids: Vec<Tid> = match which as u32 {
        linux::PRIO_PROCESS => vec![kernel.find_thread_or_zombie(who)?],
        linux::PRIO_PGRP => {
            threads.filter(|(_, it)| group_of(it) == Some(group)).map(|it| it.0).collect()
        }
        linux::PRIO_USER => {
            threads.filter(|(_, it)| it.credentials.uid.real == uid).map(|it| it.0).collect()
        }
        _ => return Err(Errno::EINVAL.into()),
    };
    if tids.is_empty() { Err(Errno::ESRCH.into()) } else { Ok(tids) }
}

fn getpriority(kernel: &mut Kernel, which: i32, who: i32) -> SyscallResult {
    let nices =
        select(kernel, which, who)?.into_iter().map(|tid| kernel.thread_of(tid).scheduling.nice);
    Ok(nices.map(as_limit).max().unwrap_or_default())
}

/// A niceness, on the scale from 1 to 40 of `getpriority` and `RLIMIT_NICE`.
fn as_limit(nice: i32) -> u64 {
    (20 - nice) as u64
}

fn may_renice(kernel: &mut Kernel, tid: Tid, nice: i32) -> bool {
    let thread = kernel.thread_of(tid);
    let (pid, before) = (thread.pid, thread.scheduling.nice);
    nice >= before
        || as_limit(nice) <= kernel.process_of(pid).limits.current(linux::RLIMIT_NICE)
        || kernel.credentials().can(CAP_SYS_NICE)
}

fn setpriority(kernel: &mut Kernel, which: i32, who: i32, nice: i32) -> SyscallResult {
    let nice = nice.clamp(-20, 19);
    for tid in select(kernel, which, who)? {
        require_owner(kernel, tid)?;
        if !may_renice(kernel, tid, nice) {
            return Err(Errno::EACCES.into());
        }
        kernel.thread_of(tid).scheduling.nice = nice;
    }
    Ok(0)
}

fn ioprio_get(kernel: &mut Kernel, which: i32, who: i32) -> SyscallResult {
    let tids = select(kernel, which.wrapping_sub(1), who)?.into_iter();
    Ok(tids
        .map(|tid| kernel.thread_of(tid).scheduling.io_priority)
        .min()
        .unwrap_or_default()
        .into())
}

fn ioprio_set(kernel: &mut Kernel, which: i32, who: i32, priority: u32) -> SyscallResult {
    const REAL_TIME: u32 = 1;
    match (priority >> 13, priority & 0x1fff) {
        (REAL_TIME, 0..8) => kernel.credentials().require(CAP_SYS_NICE)?,
        (0, 0) | (2, 0..8) | (3, _) => {}
        _ => return Err(Errno::EINVAL.into()),
    }
    for tid in select(kernel, which.wrapping_sub(1), who)? {
        require_owner(kernel, tid)?;
        kernel.thread_of(tid).scheduling.io_priority = priority;
    }
    Ok(0)
}

fn priorities(policy: u32) -> Result<core::ops::RangeInclusive<u32>, Errno> {
    match policy {
        linux::SCHED_FIFO | linux::SCHED_RR => Ok(1..=99),
        linux::SCHED_NORMAL | linux::SCHED_BATCH | linux::SCHED_IDLE | linux::SCHED_DEADLINE => {
            Ok(0..=0)
        }
        _ => Err(Errno::EINVAL),
    }
}

fn sched_get_priority_min(_: &mut Kernel, policy: i32) -> SyscallResult {
    Ok((*priorities(policy as u32)?.start()).into())
}

fn sched_get_priority_max(_: &mut Kernel, policy: i32) -> SyscallResult {
    Ok((*priorities(policy as u32)?.end()).into())
}

fn change_policy(
    kernel: &mut Kernel,
    id: i32,
    change: impl FnOnce(&mut Scheduling),
) -> SyscallResult {
    let before = settings(kernel, id)?.clone();
    let (tid, mut new) = (kernel.find_thread_or_zombie(id)?, before.clone());
    change(&mut new);
    if !priorities(new.policy)?.contains(&new.priority) {
        return Err(Errno::EINVAL.into());
    }
    if new.policy == linux::SCHED_DEADLINE {
        return Err(Error::unsupported("sched_setattr:SCHED_DEADLINE", Errno::EINVAL));
    }
    require_owner(kernel, tid)?;
    let pid = kernel.thread_of(tid).pid;
    let allowed =
        kernel.process_of(pid).limits.current(linux::RLIMIT_RTPRIO).max(before.priority.into());
    if u64::from(new.priority) > allowed
        || !may_renice(kernel, tid, new.nice)
        || (before.resets_on_fork && !new.resets_on_fork)
    {
        kernel.credentials().require(CAP_SYS_NICE)?;
    }
    kernel.thread_of(tid).scheduling = new;
    Ok(0)
}

fn sched_getscheduler(kernel: &mut Kernel, id: i32) -> SyscallResult {
    let settings = settings(kernel, id)?;
    Ok((settings.policy | if settings.resets_on_fork { SCHED_RESET_ON_FORK } else { 0 }).into())
}

fn sched_setscheduler(
    kernel: &mut Kernel,
    id: i32,
    policy: u32,
    priority: UserPtr<u32>,
) -> SyscallResult {
    let priority = kernel.user.read_optional(priority)?.ok_or(Errno::EINVAL)?;
    change_policy(kernel, id, |settings| {
        (settings.policy, settings.priority) = (policy & !SCHED_RESET_ON_FORK, priority);
        settings.resets_on_fork = policy & SCHED_RESET_ON_FORK != 0;
    })
}

fn sched_getparam(kernel: &mut Kernel, id: i32, into: UserPtr<u32>) -> SyscallResult {
    let priority = settings(kernel, id)?.priority;
    if into.is_null() {
        return Err(Errno::EINVAL.into());
    }
    kernel.user.write(into, &priority)?;
    Ok(0)
}

fn sched_setparam(kernel: &mut Kernel, id: i32, priority: UserPtr<u32>) -> SyscallResult {
    let priority = kernel.user.read_optional(priority)?.ok_or(Errno::EINVAL)?;
    change_policy(kernel, id, |settings| settings.priority = priority)
}

/// `struct sched_attr`, in its first version.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct SchedAttr {
    bytes: u32,
    policy: u32,
    flags: u64,
    nice: i32,
    priority: u32,
    deadline_times: [u64; 3],
}

fn sched_getattr(
    kernel: &mut Kernel,
    id: i32,
    into: UserPtr<SchedAttr>,
    room: i32,
    flags: u32,
) -> SyscallResult {
    let bytes = size_of::<SchedAttr>() as u32;
    if into.is_null() || flags != 0 || !(bytes..=4096).contains(&(room as u32)) {
        return Err(Errno::EINVAL.into());
    }
    let &mut Scheduling { policy, nice, priority, resets_on_fork, .. } = settings(kernel, id)?;
    let flags = resets_on_fork.into();
    kernel
        .user
        .write(into, &SchedAttr { bytes, policy, flags, nice, priority, deadline_times: [0; 3] })?;
    Ok(0)
}

fn sched_setattr(
    kernel: &mut Kernel,
    id: i32,
    from: UserPtr<SchedAttr>,
    flags: u32,
) -> SyscallResult {
    let given = kernel.user.read_optional(from)?.filter(|_| flags == 0).ok_or(Errno::EINVAL)?;
    if given.flags > linux::SCHED_FLAG_RESET_ON_FORK.into() {
        return Err(Error::unsupported("sched_setattr:flags", Errno::EINVAL));
    }
    change_policy(kernel, id, |settings| {
        (settings.policy, settings.priority) = (given.policy, given.priority);
        (settings.nice, settings.resets_on_fork) = (given.nice.clamp(-20, 19), given.flags != 0);
    })
}

fn sched_rr_get_interval(kernel: &mut Kernel, id: i32, into: UserPtr<Timespec>) -> SyscallResult {
    let slice_ms = match settings(kernel, id)?.policy {
        linux::SCHED_RR => 100,
        linux::SCHED_FIFO => 0,
        _ => 4,
    };
    kernel.user.write(into, &Span::from_millis(slice_ms).into())?;
    Ok(0)
}
