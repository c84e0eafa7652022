//! Waiting for children, and what they and the caller have used.

use linux_raw_sys::general::{
    self as linux, __WALL, __WCLONE, __WNOTHREAD, WCONTINUED, WEXITED, WNOHANG, WNOWAIT, WSTOPPED,
};

use crate::file::PidFd;
use crate::memory;
use crate::prelude::*;
use crate::process::{self, inspect, usage};
use crate::signal::{Info, Signal};
use crate::task::{Change, Life, Process, Usage};
use crate::time::{self, Clock, Timeval};

syscalls![wait4(_, Int, Wait, _), waitid, getrusage, times];

const COMMON_OPTIONS: u32 = WNOHANG | WSTOPPED | WCONTINUED | __WNOTHREAD | __WCLONE | __WALL;

#[derive(Clone, Copy)]
enum Which {
    Any,
    Process(Pid),
    Group(Pid),
    OwnGroup,
}

/// `struct rusage`. All CPU time counts as the program's, and every file is in the page cache.
#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
struct RUsage {
    user_time: Timeval,
    system_time: Timeval,
    peak_kibibytes: u64,
    integral_sizes: [u64; 3],
    minor_faults: u64,
    major_faults_swaps_and_blocks_read: [u64; 3],
    blocks_written: u64,
    messages_and_signals: [u64; 3],
    voluntary_switches: u64,
    involuntary_switches: u64,
}

impl From<Usage> for RUsage {
    fn from(Usage { time, counters, faults, peak_bytes }: Usage) -> Self {
        Self {
            user_time: time.into(),
            peak_kibibytes: peak_bytes >> 10,
            minor_faults: faults,
            blocks_written: counters.disk_bytes.div_ceil(512),
            voluntary_switches: counters.voluntary_switches,
            involuntary_switches: counters.involuntary_switches,
            ..Self::default()
        }
    }
}

struct ChildReport {
    pid: Pid,
    change: Change,
    info: Info,
    usage: RUsage,
}

fn wait4(
    kernel: &mut Kernel,
    id: i32,
    status: UserPtr<u32>,
    options: u32,
    usage: UserPtr<RUsage>,
) -> SyscallResult {
    let named = kernel.view().find(id.unsigned_abs());
    let which = match id {
        _ if options & !COMMON_OPTIONS != 0 => return Err(Errno::EINVAL.into()),
        _ if id == i32::MIN => return Err(Errno::ESRCH.into()),
        -1 => Which::Any,
        0 => Which::OwnGroup,
        ..=-2 => Which::Group(Pid(named)),
        1.. => Which::Process(Pid(named)),
    };
    if id > 0 && inspect::take_news(kernel, Tid(named)) {
        kernel.user.write_optional(status, &Change::Stopped(Signal::SIGSTOP).status_word())?;
        return Ok(id as u64);
    }
    let Some(report) = wait(kernel, which, options | WEXITED)? else { return Ok(0) };
    kernel.user.write_optional(status, &report.change.status_word())?;
    kernel.user.write_optional(usage, &report.usage)?;
    super::ids::shown(report.pid.0, kernel)
}

fn waitid(
    kernel: &mut Kernel,
    kind: i32,
    id: i32,
    info: UserPtr<[u8; 28]>,
    options: u32,
    usage: UserPtr<RUsage>,
) -> SyscallResult {
    if options & !(COMMON_OPTIONS | WEXITED | WNOWAIT) != 0
        || options & (WEXITED | WSTOPPED | WCONTINUED) == 0
    {
        return Err(Errno::EINVAL.into());
    }
    let (named, mut is_nonblocking) = (kernel.view().find(id as u32), false);
    let which = match (kind as u32, id) {
        (linux::P_ALL, _) => Which::Any,
        (linux::P_PID, 1..) => Which::Process(Pid(named)),
        (linux::P_PGID, 0) => Which::OwnGroup,
        (linux::P_PGID, 1..) => Which::Group(Pid(named)),
        (linux::P_PIDFD, 0..) => {
            let file = kernel.file(Fd(id))?;
            is_nonblocking = kernel.files[file].is_nonblocking() && !kernel.call().has_blocked;
            Which::Process(PidFd::target(kernel, Fd(id))?.ok_or(Errno::ECHILD)?)
        }
        _ => return Err(Errno::EINVAL.into()),
    };
    // Linux writes only the fields up to `si_status`.
    let mut head = [0; 28];
    match wait(kernel, which, options) {
        Ok(Some(report)) => {
            head.copy_from_slice(&report.info.as_bytes()[..28]);
            kernel.user.write_optional(usage, &report.usage)?;
        }
        Ok(None) => {}
        Err(Error::Block(_)) if is_nonblocking => return Err(Errno::EAGAIN.into()),
        Err(error) => return Err(error),
    }
    kernel.user.write_optional(info, &head)?;
    Ok(0)
}

/// `None` only with `WNOHANG`.
fn wait(kernel: &mut Kernel, which: Which, options: u32) -> Result<Option<ChildReport>> {
    kernel.with_state(
        |kernel| Ok(kernel.process().group),
        |kernel, &mut own_group| look_at_children(kernel, which, own_group, options),
    )
}

fn look_at_children(
    kernel: &mut Kernel,
    which: Which,
    own_group: Pid,
    options: u32,
) -> Result<Option<ChildReport>> {
    let mut children = kernel.tasks.select(|child| is_eligible(kernel, child, options));
    children.retain(|&pid| match which {
        Which::Any => true,
        Which::Process(wanted) => pid == wanted,
        Which::Group(group) => kernel.process_of(pid).group == group,
        Which::OwnGroup => kernel.process_of(pid).group == own_group,
    });
    for &pid in &children {
        if let Some(change) = news(kernel.process_of(pid), options) {
            return Ok(Some(collect(kernel, pid, change, options)));
        }
    }
    let channel = kernel.process().channel;
    match children.iter().all(|&pid| kernel.process_of(pid).is_zombie()) {
        true => Err(Errno::ECHILD.into()),
        false if options & WNOHANG != 0 => Ok(None),
        false => Err(kernel.block_on(channel, Events::PRI)),
    }
}

fn is_eligible(kernel: &Kernel, child: &Process, options: u32) -> bool {
    let is_clone = child.exit_signal != Some(Signal::SIGCHLD);
    child.parent == kernel.pid()
        && (options & __WNOTHREAD == 0 || child.parent_thread == kernel.tid())
        && (options & __WALL != 0 || is_clone == (options & __WCLONE != 0))
}

fn news(child: &Process, options: u32) -> Option<Change> {
    let (change, option) = match (child.life, child.unreported) {
        (Life::Zombie(ending), _) => (ending, WEXITED),
        (Life::Alive, Some(Change::Continued)) => (Change::Continued, WCONTINUED),
        (Life::Alive, Some(stop)) => (stop, WSTOPPED),
        _ => return None,
    };
    (options & option != 0).then_some(change)
}

fn collect(kernel: &mut Kernel, pid: Pid, change: Change, options: u32) -> ChildReport {
    let mut used = usage::of_process(kernel, pid);
    used += kernel.process_of(pid).children;
    let info = Info::from_child(kernel, pid, change, Signal::SIGCHLD);
    let info = info.with_ids(|id| kernel.view().show(id));
    if options & WNOWAIT == 0 {
        kernel.process_of(pid).unreported = None;
        if kernel.process_of(pid).is_zombie() {
            kernel.process().children += used;
            kernel.on_collected(pid);
            process::reap(kernel, pid);
        }
    }
    ChildReport { pid, change, info, usage: used.into() }
}

fn getrusage(kernel: &mut Kernel, who: i32, into: UserPtr<RUsage>) -> SyscallResult {
    let used = match who as u32 {
        linux::RUSAGE_SELF | linux::RUSAGE_THREAD => {
            memory::update_residency(kernel, kernel.spaces.here())?;
            let whole = usage::of_process(kernel, kernel.pid());
            let Usage { time, counters, .. } = usage::of_thread(kernel, kernel.tid());
            if who as u32 == linux::RUSAGE_SELF { whole } else { Usage { time, counters, ..whole } }
        }
        _ if who == linux::RUSAGE_CHILDREN => kernel.process().children,
        _ => return Err(Errno::EINVAL.into()),
    };
    kernel.user.write(into, &used.into())?;
    Ok(0)
}

fn times(kernel: &mut Kernel, into: UserPtr<[u64; 4]>) -> SyscallResult {
    let own = time::ticks(kernel.clock(Clock::ProcessCpu(kernel.pid())));
    let children = time::ticks(kernel.process().children.time);
    kernel.user.write_optional(into, &[own, 0, children, 0])?;
    Ok(time::ticks(kernel.clock(Clock::Monotonic)))
}
