//! The supervisor's side of the faults of a disk: which are in force, and what they have done to whom.

use linux_raw_sys::general as linux;
use tidelock_protocol::record::{DiskError, DiskHarm};
use tidelock_protocol::world::{DiskFault, HostFault};

use super::service;
use crate::prelude::*;
use crate::task::Owner;

/// As a scenario writes it, if `fault` is one of the disk that stays in force.
pub fn name_of(fault: HostFault) -> Option<&'static str> {
    match fault {
        HostFault::SlowDisk { .. } => Some("slow_disk"),
        HostFault::HungDisk { .. } => Some("hung_disk"),
        _ => fault.disk_fault().map(DiskFault::name),
    }
}

#[inline]
pub fn disk_faults(kernel: &Kernel) -> impl Iterator<Item = HostFault> {
    // A control takes away only the errors, so that nothing else differs from the run.
    let is_sound = || kernel.plan.sound_disk_from.is_some_and(|from| from <= kernel.now);
    super::faults_in_force(kernel).filter(move |&fault| {
        name_of(fault).is_some() && !(fault.disk_fault().is_some() && is_sound())
    })
}

/// The calling process gets an error from `fault`, which it may answer by exiting. An error that
/// a readiness probe gets is no excuse for the service that it probes.
pub fn note_disk_error(kernel: &mut Kernel, fault: DiskFault) {
    let (at, place) = (kernel.now, kernel.process().origin);
    kernel.supervisor.faults.has_lost_pages |= fault == DiskFault::FailedSync;
    if let Owner::Exec(first) = kernel.process().owner {
        super::orders::execs::on_disk_error(kernel, first);
    }
    if kernel.process().owner != Owner::Service {
        return;
    }
    let is_related =
        |other: HostFault| other == HostFault::Repair || other.disk_fault() == Some(fault);
    let related = kernel.supervisor.faults.in_force().filter(|&(other, _)| is_related(other));
    let fault_ends = related.fold(at, |latest, (_, until)| latest.max(until));
    let (harm, start) = (harm_of_call(kernel), &mut service::service(kernel, place).start);
    let harm = start.disk_error.map_or(harm, |earlier| earlier.harm.max(harm));
    let is_early = start.holds.last_second_began(at) <= start.began;
    start.disk_error = Some(DiskError { at, fault_ends, harm, is_early });
}

pub fn is_server_with_disk_error(kernel: &Kernel) -> bool {
    kernel.tasks.process(kernel.pid()).is_some_and(|caller| {
        caller.owner == Owner::Service && {
            let start = &service::view(kernel, caller.origin).0.start;
            start.disk_error.is_some() && start.servers.contains(&kernel.pid())
        }
    })
}

fn harm_of_call(kernel: &mut Kernel) -> DiskHarm {
    match kernel.context().call().map(|call| call.number as u32) {
        Some(linux::__NR_statfs | linux::__NR_fstatfs) => DiskHarm::SawNoRoom,
        Some(
            linux::__NR_read
            | linux::__NR_pread64
            | linux::__NR_readv
            | linux::__NR_preadv
            | linux::__NR_preadv2,
        ) => DiskHarm::FailedRead,
        _ => DiskHarm::FailedChange,
    }
}

/// A slow or hung disk has kept the calling thread waiting `since` then.
pub fn note_disk_wait(kernel: &mut Kernel, since: Instant) {
    let (now, place) = (kernel.now, kernel.process().origin);
    service::service(kernel, place).start.holds.add(since..now, now);
}
