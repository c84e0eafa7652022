//! A cluster would drop what its network policies don't allow. All hosts reach each other, so the run stops there.

use core::net::SocketAddr;

use tidelock_net::Protocol;
use tidelock_protocol::world::container::GuardedPeers;

use crate::prelude::*;

const DNS_PORT: u16 = 53;

/// The caller is about to connect to `peer`.
pub fn guard(kernel: &mut Kernel, protocol: Protocol, peer: SocketAddr) {
    if let Some(name) = kernel.plan.is_pod.then(|| barred(kernel, protocol, peer)).flatten() {
        kernel.stop(
            "NetworkPolicy",
            &format!("none lets this pod reach port {} of {name}", peer.port()),
        );
    }
}

/// Returns the name of the peer, if the caller may not reach it.
fn barred(kernel: &Kernel, protocol: Protocol, peer: SocketAddr) -> Option<String> {
    let origin = kernel.tasks.process(kernel.pid())?.origin;
    let container = kernel.plan.processes[origin as usize].lifecycle.container.as_ref()?;
    let (address, port) = (peer.ip().to_canonical(), peer.port());
    let host = kernel.world.host_at(address);
    let is_meant = |peers: &&GuardedPeers| match (&peers.hosts, host) {
        (Some(hosts), Some(host)) => host != kernel.host && hosts.contains(&host),
        (None, None) => port == DNS_PORT && !address.is_loopback(),
        _ => false,
    };
    let GuardedPeers { tcp, udp, .. } = container.guarded_peers.iter().find(is_meant)?;
    // A resolver connects a UDP socket to each address that it sorts, and sends nothing.
    let open = match protocol {
        Protocol::Tcp => tcp,
        _ => host.is_none().then_some(udp)?,
    };
    let name = host.map_or("the name server", |host| kernel.world.name(host));
    open.iter().all(|&[first, last]| !(first..=last).contains(&port)).then(|| name.into())
}
