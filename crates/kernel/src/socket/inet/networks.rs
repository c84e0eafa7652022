//! Containers with no network in common can't reach each other. The verdict sees only which hosts have talked,
//! which says too little of a machine with several containers. So such a run stops here.

use core::net::{IpAddr, SocketAddr};

use tidelock_protocol::world::container::Container;
use tidelock_protocol::world::{HostPlan, ipv6_for};

use crate::prelude::*;

/// The addresses that each container, by its place, has been found free to reach.
#[derive(Default)]
pub struct Reachable(BTreeSet<(u32, IpAddr)>);

/// Returns the caller's place and networks, if some container has none of those.
pub(super) fn of_caller(kernel: &Kernel) -> Option<(u32, &[String])> {
    let place = kernel.tasks.process(kernel.pid())?.origin;
    let container = kernel.plan.processes.get(place as usize)?.lifecycle.container.as_ref()?;
    (!container.networks.is_empty()).then_some((place, &container.networks))
}

/// The caller is about to connect to `peer`, or to send it a datagram.
pub(super) fn guard(kernel: &mut Kernel, peer: SocketAddr) {
    let address = peer.ip().to_canonical();
    let Some((place, ours)) = of_caller(kernel) else { return };
    let is_new = |_: &_| !kernel.sockets.reachable.0.contains(&(place, address));
    let Some(host) = kernel.world.host_at(address).filter(is_new) else { return };
    let plan = kernel.world.plan(host);
    let is_joined = kernel.plan.tenants().chain(plan.tenants()).next().is_some();
    let theirs = container_at(&plan, address).map_or(&[][..], |other| &other.networks);
    if is_joined && !theirs.is_empty() && ours.iter().all(|name| !theirs.contains(name)) {
        let text = format!("this container has no network in common with that at {address}");
        kernel.stop("SeparateNetworks", &text);
    } else {
        kernel.sockets.reachable.0.insert((place, address));
    }
}

fn container_at(plan: &HostPlan, address: IpAddr) -> Option<&Container> {
    let mut all = plan.processes.iter().filter_map(|own| own.lifecycle.container.as_deref());
    let has_address = |own: &&Container| {
        let tenant = own.tenant.as_ref();
        tenant.is_some_and(|own| address == own.address || address == ipv6_for(own.address))
    };
    all.clone().find(has_address).or_else(|| all.find(|own| own.tenant.is_none()))
}
