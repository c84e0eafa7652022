//! The stack's side of its interfaces: changes to their tables, and the queues of tunnels.
//!
//! A program reads and writes a tunnel's packets, so they have true checksums, which no other packet needs.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::net::IpAddr;

use tidelock_protocol::Instant;

use super::Stack;
use super::counters::InterfaceCounters;
use crate::collections::PacketQueue;
use crate::routing::{Change, Routing};
use crate::wire::{self, IpHeader};
use crate::{ETHERNET_INDEX, LOOPBACK_INDEX, SocketId};

#[derive(Default)]
pub struct Tunnels {
    by_index: BTreeMap<u32, Tunnel>,
    /// Those that have got a packet since the last [`Stack::take_device_news`].
    readable: BTreeSet<u32>,
}

#[derive(Default)]
struct Tunnel {
    unread: PacketQueue<()>,
    counters: InterfaceCounters,
}

/// What the stack's user must pass on to programs.
pub struct DeviceNews {
    pub changes: Vec<Change>,
    /// The indices of the tunnels that have new packets.
    pub readable: BTreeSet<u32>,
}

impl Stack {
    pub fn routing(&self) -> &Routing {
        &self.routing
    }

    /// Changes the tables. Connections then take the ways that the new tables give.
    pub fn reconfigure<T>(&mut self, now: Instant, change: impl FnOnce(&mut Routing) -> T) -> T {
        let result = change(&mut self.routing);
        self.follow_routing(now);
        self.run_loopback(now);
        result
    }

    fn follow_routing(&mut self, now: Instant) {
        self.routing.settle();
        self.has_device_news = true;
        let routing = &self.routing;
        self.tunnels.by_index.retain(|&index, _| routing.interface(index).is_some());
        let connections = self.sockets.iter().filter(|(_, socket)| socket.hashed);
        for id in Vec::from_iter(connections.map(|(id, _)| id)) {
            self.reroute(now, id);
        }
    }

    /// The MTU of the path to `peer` has changed, and nothing else.
    pub(super) fn follow_path_mtu(&mut self, now: Instant, peer: IpAddr) {
        self.routing.settle();
        for id in self.connections_to(peer) {
            self.reroute(now, id);
        }
    }

    fn reroute(&mut self, now: Instant, id: SocketId) {
        let socket = &mut self.sockets[id];
        let Some(remote) = socket.remote else { return };
        let found = self.routing.way(socket.query(Some(socket.local.ip()), remote.ip()));
        let way = found
            .unwrap_or(crate::routing::Way { mtu: socket.way.mtu, ..crate::routing::Way::NOWHERE });
        let old = core::mem::replace(&mut socket.way, way);
        if old.exit != way.exit {
            // It will wait in other queues.
            (socket.awaits_link, socket.awaits_pull) = (false, false);
        }
        if old != way {
            let most = super::handshake::max_segment_bytes(&way, remote.ip());
            self.drive(now, id, |connection, _| connection.follow_path(most));
        }
    }

    #[inline]
    pub fn take_device_news(&mut self) -> Option<DeviceNews> {
        core::mem::take(&mut self.has_device_news).then(|| DeviceNews {
            changes: self.routing.take_changes(),
            readable: core::mem::take(&mut self.tunnels.readable),
        })
    }

    #[inline]
    pub(crate) fn take_link_loss(&mut self) -> bool {
        self.routing.take_link_loss()
    }

    pub fn interface_counters(&self, index: u32) -> InterfaceCounters {
        match index {
            LOOPBACK_INDEX => self.counters.loopback,
            ETHERNET_INDEX => self.counters.ethernet,
            _ => self.tunnels.by_index.get(&index).map(|it| it.counters).unwrap_or_default(),
        }
    }

    /// As on Linux, a tunnel whose queue is full drops the packet, and no sender waits.
    pub(super) fn send_by_tunnel(&mut self, index: u32, packet: &[u8]) {
        let Some(interface) = self.routing.interface(index) else { return };
        let tunnel = self.tunnels.by_index.entry(index).or_default();
        if interface.is_running() && tunnel.unread.len() < interface.queue_packets as usize {
            tunnel.unread.push((), &[packet]);
            self.tunnels.readable.insert(index);
            self.has_device_news = true;
        } else {
            tunnel.counters.sent_dropped += 1;
        }
    }

    pub fn has_tunnel_packet(&self, index: u32) -> bool {
        self.tunnels.by_index.get(&index).is_some_and(|tunnel| !tunnel.unread.is_empty())
    }

    /// Takes the next packet that the host has sent by a tunnel.
    pub fn read_tunnel(&mut self, index: u32) -> Option<Vec<u8>> {
        let (tunnel, mut packet) = (self.tunnels.by_index.get_mut(&index)?, Vec::new());
        tunnel.unread.pop_into(&mut packet)?;
        tunnel.counters.sent.add(packet.len());
        wire::fill_checksums(&mut packet);
        Some(packet)
    }

    /// The host receives `packet` by a tunnel. Any bytes at all are safe.
    pub fn write_tunnel(&mut self, now: Instant, index: u32, packet: &[u8]) {
        self.tunnels.by_index.entry(index).or_default().counters.received.add(packet.len());
        let Some((header, packet)) = wire::verified(packet) else { return };
        let has_ipv6 = self.routing.interface(index).is_some_and(|tunnel| tunnel.can_have_ipv6());
        if !self.is_martian(&header, index) && (has_ipv6 || header.source.is_ipv4()) {
            self.input(now, packet, Some(index));
            self.run_loopback(now);
        }
    }

    /// Whether no honest neighbour could have sent a packet with these addresses: RFC 1812, 5.3.7.
    fn is_martian(&self, &IpHeader { source, destination, .. }: &IpHeader, arrival: u32) -> bool {
        let is_accepted =
            || self.routing.is_own(source) && self.routing.accepts_own_source(arrival);
        source.is_loopback()
            || source.is_multicast()
            || destination.is_loopback()
            || destination.is_unspecified()
            || source.is_ipv4() && self.routing.kind_of(source).is_some() && !is_accepted()
    }
}
