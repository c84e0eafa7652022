//! Shared bottlenecks. Each direction of an edge that has a bandwidth is a host with no programs, whose downlink has
//! the edge's rate and queue. A packet that would cross the edge is handed to that host, which hands it on unchanged.

use alloc::vec::Vec;

use tidelock_protocol::{HostId, Instant};

use super::{Node, Outside};
use crate::wire::IpHeader;

impl Node<'_> {
    pub(super) fn is_edge(&self, host: HostId) -> bool {
        self.first_edge.is_some_and(|first| host >= first)
    }

    /// The edge that a packet from `source` for `peer` is handed to, unless it goes straight there.
    #[inline]
    pub(super) fn edge_between(&self, source: HostId, peer: HostId) -> Option<HostId> {
        self.world.edge_between([source, peer], self.first_edge?)
    }

    /// The host that has sent a packet which `source` has handed to this one.
    #[inline]
    pub(super) fn origin(&self, source: HostId, packet: &[u8]) -> HostId {
        let by_address = || self.holder_of(IpHeader::parse(packet)?.0.source);
        self.is_edge(source).then(by_address).flatten().unwrap_or(source)
    }

    /// Returns the packet in what has reached this host, and the host that the packet is meant for.
    #[inline]
    pub(super) fn without_receiver<'p>(&self, bytes: &'p [u8]) -> (&'p [u8], HostId) {
        match bytes.split_last_chunk().filter(|_| self.is_edge(self.host)) {
            Some((packet, &receiver)) => (packet, HostId(u32::from_le_bytes(receiver))),
            None => (bytes, self.host),
        }
    }

    /// This host is an edge, which the packets that are due have crossed.
    #[inline(never)]
    pub(super) fn relay(&mut self, now: Instant, outside: &mut impl Outside) {
        let mut packet = core::mem::take(&mut self.packet);
        while let Some(&label) = self.inbound.label()
            && label.crossed <= now
        {
            self.inbound.pop_into(&mut packet);
            self.send(now, (label.receiver, None), &packet, outside);
        }
        self.packet = packet;
    }
}

/// What an edge is handed: a packet, and then the host that its sender means it for. The packet's addresses don't show
/// that host if it is a router, or if the sender moves before the packet has crossed.
#[inline(never)]
pub(super) fn with_receiver(packet: &[u8], receiver: HostId) -> Vec<u8> {
    [packet, &receiver.0.to_le_bytes()].concat()
}
