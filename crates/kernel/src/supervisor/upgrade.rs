//! Takes the host to another of its plan's versions.
//!
//! The services that the version changes are asked to end, and none of them starts again until all
//! have. Only then is the version installed, so an old program never meets a new image. Whatever else
//! ends them meanwhile, such as a power cut, only hastens that.
//!
//! An upgrade waits for a finished step that it runs again, but not for one that has never finished, such as a workload.
//! It passes over a process that has been shut down, but some process of some host must run the new version.

use tidelock_protocol::world::HostFault;

use super::{amendments, faults, service, strikes};
use crate::prelude::*;

pub fn begin(kernel: &mut Kernel, version: u32, signal: u8, grace: Span) {
    kernel.supervisor.coming_versions.push_back(version);
    for process in Vec::from_iter(places_of(kernel, version)) {
        faults::begin_part(kernel, HostFault::GracefulRestart { process, signal, grace });
    }
}

fn places_of(kernel: &Kernel, version: u32) -> impl Iterator<Item = u32> {
    kernel.plan.versions[version as usize].programs.iter().map(|program| program.place)
}

/// Whether the service at `place` is to get a program that is not installed yet.
pub fn is_coming(kernel: &Kernel, place: u32) -> bool {
    let mut versions = kernel.supervisor.coming_versions.iter();
    versions.any(|&version| places_of(kernel, version).any(|other| other == place))
}

/// A process is ending, which may be the last that a version waits for.
pub fn on_exit(kernel: &mut Kernel) {
    if !kernel.supervisor.coming_versions.is_empty() {
        super::wake_at(kernel, kernel.now);
    }
}

/// Installs the versions whose services have ended.
pub fn reconcile(kernel: &mut Kernel) {
    while let Some(&version) = kernel.supervisor.coming_versions.front() {
        let places = Vec::from_iter(places_of(kernel, version));
        let mut services = places.iter().map(|&place| service::view(kernel, place).0);
        if services.any(|service| service.is_up() || service.start.drain.is_some()) {
            return;
        }
        let has_image = kernel.plan.versions[version as usize].image.is_some();
        let left = kernel.tasks.select(|process| {
            !process.is_zombie() && (has_image || places.iter().any(|&place| process.is_of(place)))
        });
        for &pid in &left {
            if kernel.process_of(pid).is_alive() {
                strikes::kill_leftover(kernel, pid);
            }
        }
        if !left.is_empty() {
            return;
        }
        kernel.supervisor.coming_versions.pop_front();
        let before = kernel.plan.processes.clone();
        amendments::install(kernel, version);
        let name = &kernel.plan.versions[version as usize].name;
        faults::record(kernel, &format!("install version {name}"));
        if has_image {
            crate::filesystem::replace_root(kernel);
        }
        for place in places {
            if has_image || before[place as usize] != kernel.plan.processes[place as usize] {
                service::renew(kernel, place);
            }
        }
    }
}
