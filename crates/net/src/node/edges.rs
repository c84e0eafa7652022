//! Shared bottlenecks. Each direction of an edge that has a bandwidth is a host with no programs, whose downlink has
//! the edge's rate and queue. A packet that would cross the edge is handed to that host, which hands it on unchanged.

use alloc::vec::Vec;

use tidelock_protocol::{HostId, Instant};

use super::{Node, Outside};

impl Node<'_> {
    pub(super) fn is_edge(&self, host: HostId) -> bool {
        self.first_edge.is_some_and(|first| host >= first)
    }

    /// The edge that a packet from `source` for `peer` is handed to, unless it goes straight there.
    #[inline]
    pub(super) fn edge_between(&self, source: HostId, peer: HostId) -> Option<HostId> {
        self.world.edge_between([source, peer], self.first_edge?)
    }

    /// Returns the packet in what `source` has handed to this host, with its sender and its receiver.
    #[inline]
    pub(super) fn without_ends<'p>(
        &self,
        source: HostId,
        bytes: &'p [u8],
    ) -> (&'p [u8], [HostId; 2]) {
        if (self.is_edge(source) || self.is_edge(self.host))
            && let Some((rest, &receiver)) = bytes.split_last_chunk()
            && let Some((packet, &sender)) = rest.split_last_chunk()
        {
            return (packet, [sender, receiver].map(|end| HostId(u32::from_le_bytes(end))));
        }
        (bytes, [source, self.host])
    }

    /// This host is an edge, which the packets that are due have crossed.
    #[inline(never)]
    pub(super) fn relay(&mut self, now: Instant, outside: &mut impl Outside) {
        let mut packet = core::mem::take(&mut self.packet);
        while let Some(&label) = self.inbound.label()
            && label.crossed <= now
        {
            self.inbound.pop_into(&mut packet);
            self.sender = label.origin;
            self.send(now, (label.receiver, None), &packet, outside);
        }
        self.packet = packet;
    }
}

/// What an edge is handed, and hands on: a packet, and then its sender and its receiver. The packet's addresses don't
/// show a router, nor which of several hosts with one address is meant, nor a receiver that moves meanwhile.
#[inline(never)]
pub(super) fn with_ends(packet: &[u8], [sender, receiver]: [HostId; 2]) -> Vec<u8> {
    [packet, &sender.0.to_le_bytes(), &receiver.0.to_le_bytes()].concat()
}
