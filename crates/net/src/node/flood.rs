//! Multicasts and broadcasts. One crosses its source's uplink once, and is then copied to every other
//! host on the LAN, as a switch would do. Each copy has its own latency and its own luck, and takes
//! its time on its destination's downlink.

use alloc::vec::Vec;
use core::net::IpAddr;

use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::strike::Direction;
use tidelock_protocol::{HostId, Instant};

use super::{Node, Outside};
use crate::nat::SSDP_GROUP;
use crate::wire::IpHeader;

impl Node<'_> {
    /// A subnet's broadcast is for the hosts that have an address in it. A copy that a fault holds up or duplicates
    /// crosses the uplink by itself.
    #[inline(never)]
    pub(super) fn flood(
        &mut self,
        now: Instant,
        group: IpAddr,
        packet: &[u8],
        outside: &mut impl Outside,
    ) {
        let mut peers = self.neighbours();
        // An edge with a bandwidth stands for a router.
        peers.retain(|&peer| self.edge_between(self.host, peer).is_none());
        if let Some(nat) = self.gateway_of(self.host).filter(|_| group == SSDP_GROUP)
            && self.world.plan(nat).network.nat.is_some_and(|plan| plan.has_upnp)
            && self.edge_between(self.host, nat).is_none()
        {
            peers.insert(peers.partition_point(|&peer| peer < nat), nat);
        }
        if let Some(subnet) = self.stack.routing().subnet_of_broadcast(group) {
            let holders = self.holders_in(subnet);
            peers.retain(|&peer| {
                subnet.contains(self.address_of(peer).into()) || holders.contains(&peer)
            });
        }
        self.copy_to(now, peers, packet, outside);
    }

    /// The `peers` are in order, and no edge with a bandwidth lies before any of them.
    pub(super) fn copy_to(
        &mut self,
        now: Instant,
        peers: Vec<HostId>,
        packet: &[u8],
        outside: &mut impl Outside,
    ) {
        let mut hops = Vec::new();
        for peer in peers {
            let flow = self.flow_of(Direction::Out, peer, packet);
            if !flow.is_some_and(|flow| self.stops(now, flow, packet, outside)) {
                hops.push((peer, flow));
            }
        }
        if hops.is_empty() {
            return;
        }
        let up = match self.cross_uplink(now, packet, outside) {
            Ok(up) => up,
            Err(why) => {
                return hops.iter().for_each(|&(peer, _)| self.discard(peer, packet, why, outside));
            }
        };
        let is_multicast =
            IpHeader::parse(packet).is_some_and(|(header, _)| header.destination.is_multicast());
        if hops.len() > 1 && !is_multicast {
            outside.record(&Record::Event(Event::Broadcast { copies: hops.len() as u32 }));
        }
        hops.retain(|(peer, flow)| {
            self.propagate(now, up, (*peer, flow.as_ref()), packet, outside)
        });
        for (duplicated, flow) in hops {
            self.transmit(now, (duplicated, flow.as_ref()), packet, outside);
        }
    }
}
