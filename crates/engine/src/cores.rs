//! Which processors the workers use. A worker and its hosts take turns on one, because waking a
//! process elsewhere costs several times as much.
//!
//! Runs that share a machine stay out of each other's way: each claims its processors by binding
//! abstract sockets, which vanish with the process.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::{Error, cannot, guests};

/// When all processors are claimed, they are claimed a second time, and so on up to this.
const MAX_SHARING: usize = 16;

pub struct Cores {
    by_worker: Vec<usize>,
    is_crowded: bool,
    _claims: Vec<UnixDatagram>,
}

impl Cores {
    pub fn claim(workers: usize) -> Result<Self, Error> {
        let allowed = allowed_processors().map_err(cannot("list the processors"))?;
        let (mut cpus, mut claims, mut is_crowded) = (Vec::new(), Vec::new(), false);
        let places =
            (0..MAX_SHARING).flat_map(|round| allowed.iter().map(move |&cpu| (round, cpu)));
        for (round, cpu) in places {
            if cpus.len() == workers.min(allowed.len()) {
                break;
            }
            let name = name_of_claim(cpu, round);
            if !cpus.contains(&cpu)
                && let Ok(claim) = name.and_then(|name| UnixDatagram::bind_addr(&name))
            {
                is_crowded |= round > 0;
                cpus.push(cpu);
                claims.push(claim);
            }
        }
        if cpus.is_empty() {
            cpus = allowed;
            let first = std::process::id() as usize % cpus.len();
            cpus.rotate_left(first);
        }
        is_crowded |= claims.len() < workers;
        let by_worker = cpus.into_iter().cycle().take(workers).collect();
        Ok(Self { by_worker, is_crowded, _claims: claims })
    }

    pub fn of(&self, worker: usize) -> usize {
        self.by_worker[worker]
    }

    pub fn all(&self) -> &[usize] {
        &self.by_worker
    }

    /// Whether some worker has to share its processor.
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }
}

/// Returns how many of this process's processors no run has claimed.
pub fn unclaimed_processors() -> io::Result<usize> {
    let (probe, mut count) = (UnixDatagram::unbound()?, 0);
    for cpu in allowed_processors()? {
        count += usize::from(probe.connect_addr(&name_of_claim(cpu, 0)?).is_err());
    }
    Ok(count)
}

fn allowed_processors() -> io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect())
}

fn name_of_claim(cpu: usize, round: usize) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("tidelock/cpu/{cpu}/{round}"))
}

pub fn pin_guest(pid: u32, cpu: usize) {
    if let Some(pid) = guests::child(pid) {
        pin(Some(pid), &[cpu]);
    }
}

/// Confines a process, or the calling thread. Failing to costs only speed.
pub fn pin(pid: Option<Pid>, cpus: &[usize]) {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu % CpuSet::MAX_CPU));
    let _only_speed = sched_setaffinity(pid, &set);
}
