//! Shared bottlenecks. Each direction of an edge that has a bandwidth is a host with no programs, whose downlink has
//! the edge's rate and queue. A packet that would cross the edge is handed to that host, which hands it on unchanged.

use tidelock_protocol::record::Dropped;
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
        let by_address = || self.world.host_at(IpHeader::parse(packet)?.0.source);
        self.is_edge(source).then(by_address).flatten().unwrap_or(source)
    }

    /// This host is an edge, which the packets that are due have crossed.
    #[inline(never)]
    pub(super) fn relay(&mut self, now: Instant, outside: &mut impl Outside) {
        let mut packet = core::mem::take(&mut self.packet);
        while self.inbound.label().is_some_and(|label| label.crossed <= now) {
            self.inbound.pop_into(&mut packet);
            match IpHeader::parse(&packet).and_then(|(header, _)| self.receiver_of(&header)) {
                Some(peer) => self.send(now, (peer, None), &packet, outside),
                None => self.discard(self.host, &packet, Dropped::NoRoute, outside),
            }
        }
        self.packet = packet;
    }

    /// The host that the packet's sender has meant it for. That sender has the packet's source, unless a NAT has let
    /// the packet in, and then it is for its destination.
    fn receiver_of(&self, header: &IpHeader) -> Option<HostId> {
        let as_from_source = self.world.host_at(header.source).and_then(|source| {
            let peer = self.hop_from(source, header.destination)?;
            let mut way = core::iter::successors(Some(source), |&at| self.edge_between(at, peer));
            way.any(|at| at == self.host).then_some(peer)
        });
        as_from_source.or_else(|| self.world.host_at(header.destination))
    }
}
