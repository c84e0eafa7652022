//! What a run needs of the machine, checked before it starts.

mod cgroup;
mod cpu;

use std::fs;
use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, getuid, setrlimit};
use rustix::time::{ClockId, clock_getres};
use tidelock_protocol::Span;

pub use self::cgroup::refused_forks;
pub use self::cpu::{cpu_of_family, cpu_of_tree};
use crate::Error;

/// About what a host with one small program takes, page tables included.
const BYTES_PER_HOST: u64 = 300 << 10;
/// For the workers, and for whatever else starts on the machine meanwhile.
const SPARE_PROCESSES: u64 = 100;

pub struct Need {
    pub what: &'static str,
    /// If it isn't met: what is wrong, and what to do.
    pub problem: Option<String>,
}

/// For so many hosts, which start as so many real processes.
pub fn needs(hosts: usize, real_processes: usize) -> Vec<Need> {
    let hosts = hosts as u64;
    vec![
        Need { what: "user-space thread switching", problem: segment_bases() },
        Need { what: "seccomp filters", problem: seccomp() },
        Need { what: "processes", problem: processes(hosts, real_processes as u64) },
        Need { what: "memory", problem: memory(hosts) },
    ]
}

/// How often the real kernel's timer interrupt comes, which is also the step of its coarse clock.
pub(crate) fn jiffy() -> Span {
    Span::from_nanos(clock_getres(ClockId::MonotonicCoarse).tv_nsec.cast_unsigned())
}

pub(crate) fn make_room_for(hosts: usize, real_processes: usize) -> Result<(), Error> {
    use Resource::{As, Cpu, Data, Fsize, Nofile, Nproc};
    for resource in [As, Cpu, Data, Fsize, Nofile, Nproc] {
        let Rlimit { maximum, .. } = getrlimit(resource);
        let _named_if_it_matters = setrlimit(resource, Rlimit { current: maximum, maximum });
    }
    let problem = needs(hosts, real_processes).into_iter().find_map(|need| need.problem);
    problem.map_or(Ok(()), |problem| Err(Error::Machine(problem)))
}

fn segment_bases() -> Option<String> {
    const HWCAP2_FSGSBASE: usize = 1 << 1;
    let (_, hwcap2) = rustix::param::linux_hwcap();
    (hwcap2 & HWCAP2_FSGSBASE == 0).then(|| "FSGSBASE is off; it needs Linux 5.9 or later".into())
}

fn seccomp() -> Option<String> {
    let is_built_in = rustix::thread::secure_computing_mode().is_ok();
    (!is_built_in).then(|| "this Linux was built without seccomp; use another".into())
}

/// Each limit on processes, how to raise it, and how many more it allows.
fn process_limits() -> [(&'static str, &'static str, Option<u64>); 4] {
    let own_limit = getrlimit(Resource::Nproc).maximum.filter(|_| !getuid().is_root());
    let in_use = read("/proc/loadavg").and_then(|load| load.split(['/', ' ']).nth(4)?.parse().ok());
    let left_of = |path| Some(number(path)?.saturating_sub(in_use.unwrap_or(0)));
    [
        ("`ulimit -u`", "give its container `--ulimit nproc=-1`", own_limit),
        (
            "kernel.pid_max",
            "run `sysctl kernel.pid_max=4194304`",
            left_of("/proc/sys/kernel/pid_max"),
        ),
        (
            "kernel.threads-max",
            "run `sysctl kernel.threads-max=1000000`",
            left_of("/proc/sys/kernel/threads-max"),
        ),
        (
            "the cgroup's pids.max",
            "give its container `--pids-limit=-1`",
            cgroup::spare_processes(),
        ),
    ]
}

pub fn spare_processes() -> u64 {
    process_limits().into_iter().filter_map(|(.., room)| room).min().unwrap_or(u64::MAX)
}

/// Whether each of so many hosts can have a real process now.
pub fn has_processes_for(hosts: usize) -> bool {
    processes(hosts as u64, hosts as u64).is_none()
}

/// Whether the whole machine has a processor for the calling thread alone, at this moment.
pub fn has_idle_processor() -> bool {
    let runnable = || -> Option<usize> {
        let load = std::fs::read_to_string("/proc/loadavg").ok()?;
        load.split([' ', '/']).nth(3)?.parse().ok()
    };
    let times = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let processors = times.lines().skip(1).take_while(|line| line.starts_with("cpu")).count();
    runnable().is_none_or(|runnable| runnable <= processors.max(1))
}

/// How many a run may have. A fork bomb on many hosts must leave some for the user's other programs.
pub(crate) fn share_of_processes(hosts: usize) -> u32 {
    let beyond_hosts = spare_processes().min(i32::MAX as u64).saturating_sub(hosts as u64);
    (hosts as u64 + beyond_hosts / 8 * 7) as u32
}

/// The room on the disk that holds `file`.
pub(crate) fn free_bytes(file: &std::fs::File) -> u64 {
    rustix::fs::fstatvfs(file).map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// How many mappings one real process may have.
pub(crate) fn max_mappings() -> u64 {
    const LINUXS_DEFAULT: u64 = 65_530;
    number("/proc/sys/vm/max_map_count").unwrap_or(LINUXS_DEFAULT)
}

/// What could be used now without swapping, or passing the cgroup's limit.
pub fn spare_memory_bytes() -> u64 {
    let available = field("/proc/meminfo", "MemAvailable:").map(|kib| kib << 10);
    [available, cgroup::spare_memory_bytes()].into_iter().flatten().min().unwrap_or(u64::MAX)
}

/// Reads the machine's memory, again and again.
pub(crate) struct Gauge {
    has_cgroup_limit: bool,
}

pub(crate) struct Reading {
    /// What could be used now. Swap counts, except under a cgroup's limit, where the machine's figure says little.
    pub spare_bytes: u64,
    /// What all processes take, of the kinds of memory that a census counts.
    pub taken_bytes: u64,
}

impl Gauge {
    pub fn new() -> Self {
        Self { has_cgroup_limit: cgroup::memory_bytes().is_some() }
    }

    pub fn read(&self) -> Reading {
        let meminfo = read("/proc/meminfo").unwrap_or_default();
        let bytes = |name| Some(field_in(&meminfo, name)? << 10);
        let available = bytes("MemAvailable:").unwrap_or(u64::MAX);
        let spare_bytes = match self.has_cgroup_limit {
            true => available.min(cgroup::spare_memory_bytes().unwrap_or(u64::MAX)),
            false => available.saturating_add(bytes("SwapFree:").unwrap_or(0)),
        };
        let taken_bytes =
            ["AnonPages:", "Shmem:", "PageTables:"].into_iter().filter_map(bytes).sum();
        Reading { spare_bytes, taken_bytes }
    }
}

/// All that the machine has, or that the cgroup allows.
pub(crate) fn memory_bytes() -> Option<u64> {
    let total = field("/proc/meminfo", "MemTotal:")? << 10;
    Some(cgroup::memory_bytes().map_or(total, |limit| limit.min(total)))
}

/// How many process ids must be free before a run starts so many `real_processes`.
pub fn ids_for(real_processes: u64) -> u64 {
    real_processes.saturating_add(SPARE_PROCESSES.min(real_processes.saturating_add(8)))
}

/// How many processes Linux has killed for lack of memory, on the whole machine.
pub fn memory_kills() -> u64 {
    field("/proc/vmstat", "oom_kill").unwrap_or(0)
}

fn processes(hosts: u64, real_processes: u64) -> Option<String> {
    let needed = ids_for(real_processes);
    process_limits().into_iter().find_map(|(name, remedy, room)| {
        let room = room.filter(|&room| room < needed)?;
        Some(format!(
            "{hosts} hosts need {needed} processes, and {name} allows {room} more; try --pack, or {remedy}"
        ))
    })
}

fn memory(hosts: u64) -> Option<String> {
    let (needed_mib, limit_mib) = ((hosts * BYTES_PER_HOST) >> 20, memory_bytes()? >> 20);
    (needed_mib > limit_mib).then(|| {
        let remedy = match cgroup::memory_bytes().is_some_and(|bytes| bytes >> 20 == limit_mib) {
            true => format!("give its container `--memory={}m`", 2 * needed_mib),
            false => "use a larger machine".into(),
        };
        format!("{hosts} hosts need at least {needed_mib} MiB, and there are {limit_mib}; {remedy}")
    })
}

fn field(path: impl AsRef<Path>, name: &str) -> Option<u64> {
    field_in(&read(path)?, name)
}

/// The number after the word `name`.
pub(crate) fn field_in(text: &str, name: &str) -> Option<u64> {
    text.split_ascii_whitespace().skip_while(|word| *word != name).nth(1)?.parse().ok()
}

fn number(path: impl AsRef<Path>) -> Option<u64> {
    read(path)?.trim().parse().ok()
}

fn read(path: impl AsRef<Path>) -> Option<String> {
    fs::read_to_string(path).ok()
}
