//! A cluster would drop what its network policies don't allow. All hosts reach each other, so the run stops there.

use core::net::{IpAddr, SocketAddr};

use tidelock_net::{Protocol, SocketId};
use tidelock_protocol::world::container::GuardedPeers;

use crate::prelude::*;

const DNS_PORT: u16 = 53;

/// The local port and the source of datagrams that the host has read. A policy lets all answers through.
#[derive(Default)]
pub struct Flows(BTreeSet<(u16, IpAddr, u16)>);

fn flow(kernel: &Kernel, id: SocketId, peer: SocketAddr) -> (u16, IpAddr, u16) {
    (kernel.network.stack.local_address(id).port(), peer.ip().to_canonical(), peer.port())
}

/// The caller is about to connect to `peer`.
pub(super) fn guard_connection(kernel: &mut Kernel, protocol: Protocol, peer: SocketAddr) {
    // A resolver connects a UDP socket to each address that it sorts, and sends nothing.
    if kernel.plan.is_pod && protocol == Protocol::Tcp {
        guard(kernel, protocol, peer);
    }
}

/// The caller is about to send a datagram to `peer`.
pub(super) fn guard_datagram(kernel: &mut Kernel, id: SocketId, peer: SocketAddr) {
    if !kernel.sockets.flows.0.contains(&flow(kernel, id, peer)) {
        guard(kernel, Protocol::Udp, peer);
    }
}

/// The caller has read a datagram from `peer`.
pub(super) fn note_datagram(kernel: &mut Kernel, id: SocketId, peer: SocketAddr) {
    if barred(kernel, Protocol::Udp, peer).is_some() {
        let flow = flow(kernel, id, peer);
        kernel.sockets.flows.0.insert(flow);
    }
}

fn guard(kernel: &mut Kernel, protocol: Protocol, peer: SocketAddr) {
    if let Some(name) = barred(kernel, protocol, peer) {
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
    let open = if protocol == Protocol::Tcp { tcp } else { udp };
    let name = host.map_or("the name server", |host| kernel.world.name(host));
    open.iter().all(|&[first, last]| !(first..=last).contains(&port)).then(|| name.into())
}
