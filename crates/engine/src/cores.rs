//! Which processors the workers use. A worker and its hosts take turns on one, because waking a
//! process elsewhere costs several times as much.
//!
//! Runs that share a machine stay out of each other's way: each claims its processors by binding
//! abstract sockets, which vanish with the process. Another container has other sockets, so the search begins
//! where Linux has found room for this thread, and a worker may [move](crate::crowding) later.

use std::collections::BTreeMap;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::{Error, cannot, guests};

/// When all processors are claimed, they are claimed a second time, and so on up to this.
const MAX_SHARING: usize = 16;

pub struct Cores {
    allowed: Vec<usize>,
    by_worker: Vec<AtomicUsize>,
    is_crowded: bool,
    /// By worker, but for those that have none.
    claims: Mutex<BTreeMap<usize, UnixDatagram>>,
}

impl Cores {
    pub fn claim(workers: usize) -> Result<Self, Error> {
        let mut allowed = allowed_processors().map_err(cannot("list the processors"))?;
        // An aligned block is the likeliest to share a cache.
        let here = sched_getcpu();
        let place = allowed.iter().position(|&cpu| cpu == here).unwrap_or(0);
        allowed.rotate_left(place - place % workers.next_power_of_two());
        let (mut cpus, mut claims, mut is_crowded) = (Vec::new(), BTreeMap::new(), false);
        let places =
            (0..MAX_SHARING).flat_map(|round| allowed.iter().map(move |&cpu| (round, cpu)));
        for (round, cpu) in places {
            if cpus.len() == workers.min(allowed.len()) {
                break;
            }
            if !cpus.contains(&cpu)
                && let Ok(claim) = bind_claim(cpu, round)
            {
                is_crowded |= round > 0;
                claims.insert(cpus.len(), claim);
                cpus.push(cpu);
            }
        }
        if cpus.is_empty() {
            cpus.clone_from(&allowed);
        }
        is_crowded |= claims.len() < workers;
        let by_worker = cpus.into_iter().cycle().take(workers).map(AtomicUsize::new).collect();
        Ok(Self { allowed, by_worker, is_crowded, claims: claims.into() })
    }

    pub fn of(&self, worker: usize) -> usize {
        self.by_worker[worker].load(Relaxed)
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.workers()).map(|worker| self.of(worker)).collect()
    }

    pub fn workers(&self) -> usize {
        self.by_worker.len()
    }

    /// Gives the `worker` the first of the `wanted` processors that it can claim. Returns whether there was one.
    pub fn move_worker(&self, worker: usize, wanted: &[usize]) -> bool {
        for &cpu in wanted.iter().filter(|cpu| self.allowed.contains(cpu)) {
            if let Ok(claim) = bind_claim(cpu, 0) {
                self.claims.lock().insert(worker, claim);
                self.by_worker[worker].store(cpu, Relaxed);
                return true;
            }
        }
        false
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

fn bind_claim(cpu: usize, round: usize) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&name_of_claim(cpu, round)?)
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
