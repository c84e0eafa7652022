//! The limits that control groups put on this process, as in a container. Both versions of
//! cgroups are in use, and the tightest limit may be on any ancestor, as it is in Kubernetes.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use super::{field, number, read};

/// Version 1 writes "no limit" as a number near 2^63.
const UNLIMITED: u64 = 1 << 60;

/// The files that hold the limits. A sweep reads them several times for each seed, since they can be changed.
static PROCESS_LIMITS: LazyLock<Vec<PathBuf>> = LazyLock::new(|| files("pids", &["pids.max"]));
/// Above `memory.high` Linux kills nothing, but throttles the group almost to a standstill.
static MEMORY_LIMITS: LazyLock<Vec<PathBuf>> =
    LazyLock::new(|| files("memory", &["memory.max", "memory.high", "memory.limit_in_bytes"]));

pub fn spare_processes() -> Option<u64> {
    let room = |limit: &PathBuf| {
        Some(number(limit)?.saturating_sub(number(limit.with_file_name("pids.current"))?))
    };
    PROCESS_LIMITS.iter().filter_map(room).min()
}

/// A count that rises whenever a group's limit refuses a fork. Some versions of Linux count that in the
/// group that forked, and others in the one that has the limit.
pub fn refused_forks() -> u64 {
    let above = PROCESS_LIMITS.iter().skip(1).filter(|limit| number(limit).is_some());
    let limits = PROCESS_LIMITS.first().into_iter().chain(above);
    limits.filter_map(|limit| field(limit.with_file_name("pids.events"), "max")).sum()
}

pub fn memory_bytes() -> Option<u64> {
    MEMORY_LIMITS.iter().filter_map(|file| memory_limit(file)).min()
}

/// The page cache counts as spare, since Linux gives it up before it kills.
pub fn spare_memory_bytes() -> Option<u64> {
    let room = |file: &PathBuf| {
        let (limit, stat) = (memory_limit(file)?, file.with_file_name("memory.stat"));
        let kinds: &[&str] = match field(&stat, "total_rss") {
            Some(_) => &["total_rss", "total_shmem"],
            None => &["anon", "shmem", "pagetables"],
        };
        Some(limit.saturating_sub(kinds.iter().filter_map(|kind| field(&stat, kind)).sum()))
    };
    MEMORY_LIMITS.iter().filter_map(room).min()
}

fn memory_limit(file: &Path) -> Option<u64> {
    number(file).filter(|&bytes| bytes < UNLIMITED)
}

/// Returns the files with any of these `names` in the [`groups`] for `controller`.
fn files(controller: &str, names: &[&str]) -> Vec<PathBuf> {
    let in_group = |group: PathBuf| names.iter().map(move |name| group.join(name));
    groups(controller).into_iter().flat_map(in_group).filter(|file| file.exists()).collect()
}

/// The directories of our group for `controller`, and of its ancestors. A container may be told
/// the host's name for a group that it has mounted as the root, so some of them may not exist.
fn groups(controller: &str) -> Vec<PathBuf> {
    let mut directories = Vec::new();
    for line in read("/proc/self/cgroup").unwrap_or_default().lines() {
        let [_, controllers, group] = line.splitn(3, ':').collect::<Vec<_>>()[..] else { continue };
        if controllers.is_empty() || controllers.split(',').any(|it| it == controller) {
            let mount = Path::new("/sys/fs/cgroup").join(controllers);
            let ancestors = Path::new(group.trim_start_matches('/')).ancestors();
            directories.extend(ancestors.map(|ancestor| mount.join(ancestor)));
        }
    }
    directories
}
