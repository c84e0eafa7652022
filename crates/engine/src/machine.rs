//! What a run needs of the machine, checked before it starts.

use std::fs;

use rustix::process::{Resource, Rlimit, getrlimit, getuid, setrlimit};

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

pub fn needs(hosts: usize) -> Vec<Need> {
    let hosts = hosts as u64;
    vec![
        Need { what: "user-space thread switching", problem: segment_bases() },
        Need { what: "seccomp filters", problem: seccomp() },
        Need { what: "processes", problem: processes(hosts) },
        Need { what: "memory", problem: memory(hosts) },
    ]
}

pub(crate) fn make_room_for(hosts: usize) -> Result<(), Error> {
    use Resource::{As, Cpu, Data, Fsize, Nofile, Nproc};
    for resource in [As, Cpu, Data, Fsize, Nofile, Nproc] {
        let Rlimit { maximum, .. } = getrlimit(resource);
        let _named_if_it_matters = setrlimit(resource, Rlimit { current: maximum, maximum });
    }
    let problem = needs(hosts).into_iter().find_map(|need| need.problem);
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

/// Each limit on processes, and how many more it allows.
fn process_limits() -> [(&'static str, Option<u64>); 4] {
    let own_limit = getrlimit(Resource::Nproc).maximum.filter(|_| !getuid().is_root());
    let in_use = read("/proc/loadavg").and_then(|load| load.split(['/', ' ']).nth(4)?.parse().ok());
    let left_of = |path| Some(number(path)?.saturating_sub(in_use.unwrap_or(0)));
    [
        ("`ulimit -u`", own_limit),
        ("kernel.pid_max", left_of("/proc/sys/kernel/pid_max")),
        ("kernel.threads-max", left_of("/proc/sys/kernel/threads-max")),
        ("the cgroup's pids.max", cgroup("pids.max")),
    ]
}

pub fn spare_processes() -> u64 {
    process_limits().into_iter().filter_map(|(_, room)| room).min().unwrap_or(u64::MAX)
}

/// What could be used now without swapping, or passing the cgroup's limit.
pub fn spare_memory_bytes() -> u64 {
    let available = read("/proc/meminfo").and_then(|text| {
        text.split_once("MemAvailable:")?.1.split_whitespace().next()?.parse::<u64>().ok()
    });
    let limits = [available.map(|kib| kib << 10), cgroup("memory.max")];
    limits.into_iter().flatten().min().unwrap_or(u64::MAX)
}

fn processes(hosts: u64) -> Option<String> {
    let needed = hosts + SPARE_PROCESSES.min(hosts + 8);
    process_limits().into_iter().find_map(|(name, room)| {
        let room = room.filter(|&room| room < needed)?;
        Some(format!(
            "{hosts} hosts need {needed} processes, and {name} allows {room} more; raise it"
        ))
    })
}

fn memory(hosts: u64) -> Option<String> {
    let total = read("/proc/meminfo")?.split_whitespace().nth(1)?.parse::<u64>().ok()? << 10;
    let limit = cgroup("memory.max").map_or(total, |limit| limit.min(total));
    let (needed_mib, limit_mib) = ((hosts * BYTES_PER_HOST) >> 20, limit >> 20);
    (needed_mib > limit_mib).then(|| {
        format!("{hosts} hosts need at least {needed_mib} MiB, and there are {limit_mib}; use a larger machine")
    })
}

fn cgroup(file: &str) -> Option<u64> {
    let groups = read("/proc/self/cgroup")?;
    let group = groups.lines().find_map(|line| line.strip_prefix("0::"))?;
    number(&format!("/sys/fs/cgroup{group}/{file}"))
}

fn number(path: &str) -> Option<u64> {
    read(path)?.trim().parse().ok()
}

fn read(path: &str) -> Option<String> {
    fs::read_to_string(path).ok()
}
