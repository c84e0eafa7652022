//! Where hosts are: which address each has at present, and which NAT it is behind.
//!
//! The world leads every address that a host may ever have to that host, which drops the packets for all but its
//! present one. A host that moves tells all others, and what they have heard overrides the world's first places.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::net::{IpAddr, Ipv4Addr};

use tidelock_protocol::world::network::{Lan, share_subnet};
use tidelock_protocol::world::{World, ipv4_for, ipv6_for};
use tidelock_protocol::{HostId, Instant};

use super::Node;
use crate::routing::{Attachment, GATEWAY_V4, Prefix};
use crate::wire::{Discovery, IpHeader};

/// The places of the hosts that have moved.
#[derive(Default)]
pub(super) struct Places {
    pub addresses: BTreeMap<HostId, Ipv4Addr>,
    gateways: BTreeMap<HostId, Option<HostId>>,
}

/// `attachment`, as it is with this `address`.
pub(super) fn at(
    world: &World,
    address: Ipv4Addr,
    is_behind_nat: bool,
    attachment: Attachment,
) -> Attachment {
    Attachment {
        v4: address,
        v6: ipv6_for(address),
        has_broadcast: world.is_group((address | Ipv4Addr::from_bits(0xff)).into()),
        gateway: if is_behind_nat { inner_address(world, address) } else { GATEWAY_V4 },
        ..attachment
    }
}

/// The address under which a host that has this `address` knows its NAT: the first of its /24, unless a host has that.
pub(super) fn inner_address(world: &World, address: Ipv4Addr) -> Ipv4Addr {
    let first = Ipv4Addr::from_bits(address.to_bits() & !0xff | 1);
    if world.host_at(first.into()).is_none() { first } else { GATEWAY_V4 }
}

impl Node<'_> {
    /// The primary address that `host` has at present, as far as this one has heard.
    pub(super) fn address_of(&self, host: HostId) -> Ipv4Addr {
        self.places.addresses.get(&host).copied().unwrap_or(self.world.ipv4(host))
    }

    /// The NAT that `host` is behind at present, as far as this one has heard.
    pub fn gateway_of(&self, host: HostId) -> Option<HostId> {
        self.places.gateways.get(&host).copied().unwrap_or_else(|| self.world.gateway(host))
    }

    /// Whether this host has ever moved behind a NAT, or has left one.
    pub(super) fn has_changed_sides(&self) -> bool {
        self.places.gateways.contains_key(&self.host)
    }

    pub(super) fn has_hosts_behind_nats(&self) -> bool {
        self.world.has_hosts_behind_nats() || !self.places.gateways.is_empty()
    }

    /// The host to which `source` hands a packet for `address`. There is none if nobody has that
    /// address, or if it is private to a NAT or a LAN that `source` is outside of.
    #[inline]
    pub(super) fn hop_from(&self, source: HostId, address: IpAddr) -> Option<HostId> {
        let Some(destination) = self.world.host_at(address) else {
            let is_of_nat = |_: &_| address == inner_address(&self.world, self.address_of(source));
            return self.gateway_of(source).filter(is_of_nat);
        };
        if matches!(address, IpAddr::V6(address) if address.is_unicast_link_local()) {
            return self.share_lan(source, destination).then_some(destination);
        }
        if !self.has_hosts_behind_nats() {
            return Some(destination);
        }
        let (ours, theirs) = (self.gateway_of(source), self.gateway_of(destination));
        if theirs == ours || theirs == Some(source) { Some(destination) } else { ours }
    }

    /// Whether the network itself is to find `address`, which a packet's route has given with this `neighbour`. It does
    /// for the default routes, and within the subnets that it has given the host. Any other address must be on the LAN.
    pub(super) fn is_for_network(&self, neighbour: Option<IpAddr>, address: IpAddr) -> bool {
        let (v4, v6) = self.stack.addresses();
        let subnets = [Prefix::around(v4.into(), 24), Prefix::around(v6.into(), 64)];
        neighbour.is_none() || subnets.iter().any(|subnet| subnet.contains(address))
    }

    /// The NAT that gets a packet for an address that the world lacks, since a program outside may have added it.
    #[inline(never)]
    pub(super) fn nat_towards(&self, neighbour: Option<IpAddr>, address: IpAddr) -> Option<HostId> {
        let is_near =
            ipv4_for(address).is_some_and(|v4| share_subnet(v4, self.stack.addresses().0));
        let is_unknown = self.world.host_at(address).is_none();
        let goes_out = is_unknown && !is_near && self.is_for_network(neighbour, address);
        self.gateway_of(self.host).filter(|_| goes_out)
    }

    /// A host that has moved behind a NAT is on the LAN of all others there. One that has left its NAT is alone.
    pub(super) fn share_lan(&self, one: HostId, other: HostId) -> bool {
        let (lans, gateway) = ([one, other].map(|host| self.world.lan(host)), self.gateway_of(one));
        let is_at_home = |host| self.gateway_of(host) == self.world.gateway(host);
        !lans.contains(&Lan::NONE)
            && gateway == self.gateway_of(other)
            && if is_at_home(one) && is_at_home(other) {
                lans[0] == lans[1]
            } else {
                gateway.is_some()
            }
    }

    /// The other hosts on this one's LAN, in order.
    pub fn neighbours(&self) -> Vec<HostId> {
        if self.places.gateways.is_empty() {
            return self.world.neighbours(self.host).collect();
        }
        self.world
            .hosts()
            .filter(|&other| other != self.host && self.share_lan(self.host, other))
            .collect()
    }

    /// Whether the packet is for one of the host's addresses that it doesn't have at present.
    pub(super) fn is_misaddressed(&self, packet: &[u8]) -> bool {
        let is_former = |address| {
            self.world.host_at(address) == Some(self.host) && !self.stack.routing().is_own(address)
        };
        self.places.addresses.contains_key(&self.host)
            && !Discovery::is_in(packet)
            && IpHeader::parse(packet).is_some_and(|(header, _)| is_former(header.destination))
    }

    /// The name of `host` now stands for `address`. A host that may move begins with a move to its first address.
    pub fn follow_move(&mut self, now: Instant, host: HostId, address: Ipv4Addr) {
        self.follow_roaming((now, now), host, address, self.gateway_of(host));
    }

    /// The same, and `host` is now `behind` that NAT, or none. If it is this host, it has no link from `now` until `back`.
    pub fn follow_roaming(
        &mut self,
        (now, back): (Instant, Instant),
        host: HostId,
        address: Ipv4Addr,
        behind: Option<HostId>,
    ) {
        let old = self.address_of(host);
        self.places.addresses.insert(host, address);
        if behind != self.gateway_of(host) {
            self.places.gateways.insert(host, behind);
        }
        self.steady.forget_next_hop();
        if host == self.host {
            self.filter.get_or_insert_default();
        }
        match &mut self.nat {
            _ if address == old => return,
            Some(nat) if host == self.host => nat.readdress(address),
            Some(nat) => nat.follow_move(old, address),
            None => {}
        }
        if host == self.host {
            let present = self.stack.routing().attachment().clone();
            let attachment = at(&self.world, address, behind.is_some(), present);
            self.stack.reconfigure(now, |routing| routing.reattach(attachment, now, back));
        }
    }
}
