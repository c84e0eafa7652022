//! Limits on memory, and the OOM killer.
//!
//! Which pages a process has touched is the real machine's business. So a limit is on what the process has
//! *committed*, which changes only in its own calls. That is the most that Linux could have charged. The least is
//! what is [resident](count_resident_bytes), and between the two the verdict is undecided.

use tidelock_protocol::record::{Action, Event};
use tidelock_protocol::world::HostFault;

use super::service::{self, record};
use super::{family, strikes, targets};
use crate::memory::{count_resident_bytes, oom_badness};
use crate::prelude::*;
use crate::signal::{self, Info, Signal};

/// What a process that is killed had too much of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Charge {
    Committed,
    Resident,
}

/// The caller's address space is about to have so many committed bytes.
pub fn on_memory_growth(kernel: &mut Kernel, bytes: u64) {
    super::container::memory::on_growth(kernel);
    let is_limit = |(fault, _)| matches!(fault, HostFault::MemoryLimit { .. });
    if kernel.supervisor.faults.in_force().any(is_limit) {
        enforce(kernel, kernel.pid(), bytes);
    }
}

/// The caller has surely broken its container's limit of so many `bytes`.
pub fn on_full_container(kernel: &mut Kernel, bytes: u64) {
    let (pid, place) = (kernel.pid(), kernel.process().origin);
    if kernel.process().is_alive() {
        service::service(kernel, place).start.over_budget.insert(pid, Charge::Resident);
        kill(kernel, pid, bytes);
    }
}

/// A limit has begun for the service at `place`.
pub fn enforce_on_all(kernel: &mut Kernel, place: u32) {
    sizes(kernel, place).into_iter().for_each(|(bytes, pid)| enforce(kernel, pid, bytes));
}

/// Kills the largest process of the service at `place`, as `oom_score_adj` weighs them, or the youngest of those that tie.
/// Returns whether there was any.
pub fn kill_largest(kernel: &mut Kernel, place: u32, until: Instant) -> bool {
    let victim = sizes(kernel, place).into_iter().max_by_key(|&(bytes, pid)| {
        (oom_badness(bytes, kernel.process_of(pid).notes.oom_adjustment), bytes, pid)
    });
    let Some((bytes, pid)) = victim else { return false };
    targets::hit(kernel, HostFault::OomKill { process: place });
    strikes::excuse_kill(kernel, place, pid, until);
    kill(kernel, pid, bytes);
    true
}

/// The committed bytes of each of the service's processes.
fn sizes(kernel: &Kernel, place: u32) -> Vec<(u64, Pid)> {
    let with_size = |pid| {
        let process = kernel.tasks.process(pid).filter(|process| process.is_alive())?;
        let context = process.threads.iter().find_map(|&tid| kernel.scheduler.get(tid))?;
        Some((kernel.spaces.memory(context.space()).committed_bytes(), pid))
    };
    family::survivors(kernel, place).into_iter().filter_map(with_size).collect()
}

/// A limit that ends is a shortage, for which no process is blamed. One that lasts is a budget.
fn enforce(kernel: &mut Kernel, pid: Pid, bytes: u64) {
    let place = kernel.process_of(pid).origin;
    let Some(until) = end_of_exceeded_limits(kernel, place, bytes) else { return };
    if kernel.process_of(pid).is_alive() && family::survivors(kernel, place).contains(&pid) {
        if until < Instant::NEVER {
            strikes::excuse_kill(kernel, place, pid, until);
            super::wake_at(kernel, kernel.now);
        } else {
            service::service(kernel, place).start.over_budget.insert(pid, Charge::Committed);
        }
        kill(kernel, pid, bytes);
    }
}

/// The caller, of the service at `place`, ends for having more than a lasting limit.
pub fn record_broken_budget(kernel: &mut Kernel, place: u32, charge: Charge) {
    let (pid, bytes) = (kernel.pid(), count_resident_bytes(kernel));
    record(kernel, place, Some(pid), Action::BreaksBudget);
    if charge == Charge::Committed
        && end_of_exceeded_limits(kernel, place, bytes) != Some(Instant::NEVER)
    {
        record(kernel, place, Some(pid), Action::MayFitBudget);
    }
}

/// Returns when the last limit ends that a process of the service at `place` exceeds with so many `bytes`.
fn end_of_exceeded_limits(kernel: &Kernel, place: u32, bytes: u64) -> Option<Instant> {
    let exceeded = kernel.supervisor.faults.in_force().filter(|&(fault, _)| {
        matches!(fault, HostFault::MemoryLimit { process, bytes: limit } if process == place && limit < bytes)
    });
    exceeded.map(|(_, until)| until).max()
}

fn kill(kernel: &mut Kernel, pid: Pid, bytes: u64) {
    let program = kernel.process_of(pid).program.clone();
    let (name, kibibytes) = (service::file_name(&program), bytes >> 10);
    let text = format!("out of memory: kill {name}.{}, which has {kibibytes} KiB", pid.0);
    kernel.record_event(Event::Fault { text: &text });
    signal::send_to_process(kernel, pid, Info::from_process(Signal::SIGKILL, 0, Pid::INIT, 0, 0));
}
