//! The other hosts that have a copy of one of this host's shared volumes.

use tidelock_protocol::HostId;
use tidelock_protocol::notice::Notice;
use tidelock_protocol::world::HostPlan;
use tidelock_protocol::world::container::SharedChange;

use crate::prelude::*;

/// No engine starts two containers at the same instant. Replicas that did would never hear of each other in time.
const START_GAP: Span = Span::from_millis(17);
/// Each is in the trace once for every host. Later changes are missed, and stop a run that looks at them.
const MAX_TOLD: u64 = 8192;

#[derive(Default)]
pub struct Sharers {
    /// Each with the names of the volumes that it has.
    hosts: Vec<(HostId, BTreeSet<Vec<u8>>)>,
    told: u64,
    /// Folders' times are counted apart, so that they take no other change's place.
    told_times: u64,
}

fn volume_of(path: &[u8]) -> &[u8] {
    path.split(|&byte| byte == b'/').next().unwrap_or_default()
}

fn volumes(plan: &HostPlan) -> BTreeSet<Vec<u8>> {
    let paths = plan.files.iter().filter_map(|file| file.shared.as_ref());
    paths.map(|path| volume_of(path.as_bytes()).into()).collect()
}

pub fn find(kernel: &mut Kernel) {
    let (own, world) = (volumes(&kernel.plan), kernel.world);
    if !own.is_empty() {
        let others = world.hosts().filter(|&host| host != kernel.host);
        let others = others.map(|host| (host, volumes(&world.plan(host))));
        kernel.supervisor.sharers.hosts = others.filter(|(_, it)| !it.is_disjoint(&own)).collect();
    }
}

/// Returns how much longer this host's containers take to be created.
pub fn start_delay(kernel: &Kernel) -> Span {
    let earlier = kernel.supervisor.sharers.hosts.partition_point(|(host, _)| *host < kernel.host);
    Span::from_nanos(START_GAP.as_nanos() * earlier as u64)
}

pub fn tell_sharers(
    kernel: &mut Kernel,
    path: &[u8],
    change: SharedChange,
    bytes: &[u8],
) -> Option<u64> {
    let Sharers { hosts, told, told_times } = &mut kernel.supervisor.sharers;
    let told = if path.ends_with(b"/") { told_times } else { told };
    let number = Some(*told).filter(|&told| told < MAX_TOLD)?;
    *told += 1;
    let having = hosts.iter().filter(|(_, volumes)| volumes.contains(volume_of(path)));
    for host in Vec::from_iter(having.map(|(host, _)| *host)) {
        super::notice::send(kernel, host, Notice::Shared { number, path, change, bytes });
    }
    Some(number)
}
