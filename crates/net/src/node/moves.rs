//! Hosts that have come back from a power cut with another address.
//!
//! The world leads every address that a host may ever have to that host, which drops the packets for all but its
//! present one. So only name servers need to hear of a move.

use core::net::Ipv4Addr;

use tidelock_protocol::world::{World, ipv6_for};
use tidelock_protocol::{HostId, Instant};

use super::Node;
use crate::routing::Attachment;
use crate::wire::IpHeader;

/// Whether the last address of the /24 around `address` is no host's.
pub(super) fn has_broadcast(world: &World, address: Ipv4Addr) -> bool {
    world.is_group((address | Ipv4Addr::from_bits(0xff)).into())
}

impl Node<'_> {
    /// The primary address that `host` has at present, as far as this one has heard.
    pub(super) fn address_of(&self, host: HostId) -> Ipv4Addr {
        self.moved.get(&host).copied().unwrap_or(self.world.ipv4(host))
    }

    /// Whether the packet is for one of the host's addresses that it doesn't have at present.
    pub(super) fn is_misaddressed(&self, packet: &[u8]) -> bool {
        let is_for_us =
            |address| self.stack.routing().is_own(address) || self.world.is_group(address);
        self.moved.contains_key(&self.host)
            && IpHeader::parse(packet).is_some_and(|(header, _)| !is_for_us(header.destination))
    }

    /// The name of `host` now stands for `address`. A host
    /// that may move begins with a move to its first address.
    pub fn follow_move(&mut self, now: Instant, host: HostId, address: Ipv4Addr) {
        self.moved.insert(host, address);
        if host == self.host {
            self.filter.get_or_insert_default();
        }
        if host == self.host && address != self.stack.addresses().0 {
            let attachment = Attachment {
                v4: address,
                v6: ipv6_for(address),
                has_broadcast: has_broadcast(&self.world, address),
                ..self.stack.routing().attachment().clone()
            };
            self.stack.reconfigure(now, |routing| routing.reattach(attachment));
        }
    }
}
