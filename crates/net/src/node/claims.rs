//! The addresses that programs have added to their hosts' `eth0`, and the packets that tell who has one.
//!
//! Notices say which hosts have *claimed* an address. No fault touches a notice, so they only say whom to ask, and spare a
//! question to the whole LAN. Where packets go is decided by [answers and announcements](super::resolution), which are
//! packets, and meet every fault.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use core::net::{IpAddr, Ipv6Addr};

use tidelock_protocol::world::{ipv4_for, link_local_for, network};
use tidelock_protocol::{HostId, Instant};

use super::resolution::Cache;
use super::{Node, Outside};
use crate::ETHERNET_INDEX;
use crate::link::Wire;
use crate::routing::Prefix;
use crate::wire::{Discovery, DiscoveryKind};

const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);
/// So many times is an announcement sent, in case some are lost: keepalived's `vrrp_garp_master_repeat`.
const ANNOUNCEMENTS: usize = 5;
/// No question is answered while so many packets wait for the uplink.
const MAX_UNSENT_PACKETS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Claims {
    /// An address stays here after its last claimant has given it up. A claimant stays after it has lost its power.
    claimants: BTreeMap<IpAddr, BTreeSet<HostId>>,
    /// When this host added each address that it has not announced, since nobody else seemed to have had it.
    unannounced: BTreeMap<IpAddr, Instant>,
    pub cache: Cache,
    /// Packets that wait for room on the uplink, each for one host or for all that one crossing reaches.
    pub unsent: VecDeque<(Option<HostId>, Vec<u8>)>,
}

impl Claims {
    pub fn next_deadline(&self, uplink: &Wire) -> Instant {
        let refill = if self.unsent.is_empty() { Instant::NEVER } else { uplink.refill_at() };
        refill.min(self.cache.next_deadline())
    }

    pub fn crash(&mut self) {
        (self.unannounced, self.cache, self.unsent) = Default::default();
    }

    pub fn has_heard_of(&self, address: IpAddr) -> bool {
        self.claimants.contains_key(&address)
    }
}

impl Node<'_> {
    pub(super) fn claims(&mut self) -> &mut Claims {
        self.claims.get_or_insert_default()
    }

    /// Whether this host and `other` can hand each other packets, with no NAT between them.
    pub fn is_in_reach(&self, other: HostId) -> bool {
        other != self.host
            && !self.is_edge(other)
            && network::is_one_hop([self.host, other], |host| self.gateway_of(host))
    }

    pub fn hosts_in_reach(&self) -> Vec<HostId> {
        self.world.hosts().filter(|&other| self.is_in_reach(other)).collect()
    }

    /// Whether other hosts are to find `address` here once a program has added it. The world knows of the host's own
    /// addresses. A host with no LAN, like one on the Internet, attracts only the packets for its own subnets.
    pub fn may_claim(&self, address: IpAddr) -> bool {
        self.world.host_at(address) != Some(self.host)
            && (self.has_lan || self.is_for_network(Some(address), address))
    }

    /// The addresses that this host has claimed.
    pub fn own_claims(&self) -> Vec<IpAddr> {
        let all = self.stack.routing().addresses_on(ETHERNET_INDEX).map(|address| address.local);
        all.filter(|&address| self.may_claim(address)).collect()
    }

    /// `host` has added `address`, or has given it up.
    pub fn follow_claim(&mut self, host: HostId, address: IpAddr, is_claimed: bool) {
        let claimants = self.claims().claimants.entry(address).or_default();
        if is_claimed {
            claimants.insert(host);
        } else {
            claimants.remove(&host);
        }
        // A host behind this NAT may announce nothing, since it hears of no claim outside.
        if self.is_inside(host)
            && self.claims().cache.holder_of(address).is_some_and(|it| !self.is_inside(it))
            && self.claimants(address, true).contains(&host)
        {
            self.claims().cache.forget_holder(address);
        }
    }

    /// The hosts that have claimed `address`: those on the LAN, and any others in reach if the network is to find it.
    /// A NAT heeds only those on the side where the address belongs.
    pub(super) fn claimants(&self, address: IpAddr, is_for_network: bool) -> Vec<HostId> {
        let all = self.claims.iter().filter_map(|claims| claims.claimants.get(&address)).flatten();
        let mut all = Vec::from_iter(all.copied().filter(|&host| self.is_in_reach(host)));
        if self.nat.is_some() && !all.is_empty() {
            let is_inner = self.is_inner(address, &all);
            all.retain(|&host| self.is_inside(host) == is_inner);
        }
        all.retain(|&host| is_for_network || self.share_lan(self.host, host));
        all
    }

    /// The claimants on the LAN, which come before all others for as long as one of them answers.
    pub(super) fn near_claimants(&self, address: IpAddr) -> Vec<HostId> {
        self.claimants(address, false)
    }

    /// Whether `host` is behind this one.
    pub(super) fn is_inside(&self, host: HostId) -> bool {
        self.gateway_of(host) == Some(self.host)
    }

    /// Whether this NAT looks for `address` behind itself. It does if the host whose address that is is there. If no host
    /// in reach has been given the address, it does if a host there has claimed it, or is in its subnet.
    fn is_inner(&self, address: IpAddr, claimants: &[HostId]) -> bool {
        let v4 = ipv4_for(address);
        if let Some(owner) = self.first_owner(address).filter(|&it| v4 == Some(self.address_of(it)))
        {
            return self.is_inside(owner);
        }
        let mut inside = self.world.hosts().filter(|&host| self.is_inside(host));
        inside.any(|host| {
            claimants.contains(&host)
                || v4.is_some_and(|v4| network::share_subnet(v4, self.address_of(host)))
        })
    }

    pub(super) fn is_claimed(&self, address: IpAddr) -> bool {
        !self.claimants(address, true).is_empty()
    }

    /// The hosts that have claimed any address in `subnet`.
    pub(super) fn holders_in(&self, subnet: Prefix) -> BTreeSet<HostId> {
        let all =
            self.claims.iter().flat_map(|it| it.claimants.range(subnet.address..=subnet.last()));
        all.flat_map(|(_, claimants)| claimants).copied().collect()
    }

    /// The host that this one takes `address` to stand for.
    pub(super) fn holder_of(&self, address: IpAddr) -> Option<HostId> {
        let cached = self.claims.as_ref().and_then(|claims| claims.cache.holder_of(address));
        (cached.or_else(|| self.world.host_at(address)))
            .or_else(|| self.claimants(address, true).first().copied())
    }

    /// The host that `address` stands for in a packet which this one exchanges with `neighbour`.
    pub(super) fn other_end(&self, address: IpAddr, neighbour: HostId) -> Option<HostId> {
        let claimants = self.claims.as_ref().and_then(|claims| claims.claimants.get(&address));
        let has_address = claimants.is_some_and(|claimants| claimants.contains(&neighbour))
            || self.world.host_at(address) == Some(neighbour);
        if has_address { Some(neighbour) } else { self.holder_of(address) }
    }

    /// A program has added `address`. Other hosts need to be told only if they may take it to be another's, which a
    /// newcomer to a NAT's side can't rule out. Flush afterwards.
    pub fn announce(&mut self, now: Instant, address: IpAddr) {
        let is_first = !self.claims().has_heard_of(address) && !self.has_changed_sides();
        if is_first && self.world.host_at(address).is_none() {
            self.claims().unannounced.insert(address, now);
            return;
        }
        let packet = self.message(DiscoveryKind::Announcement, address).packet_to(ALL_NODES);
        let mut beyond_edges = self.hosts_in_reach();
        beyond_edges.retain(|&peer| self.edge_between(self.host, peer).is_some());
        for _ in 0..ANNOUNCEMENTS {
            let peers = [None].into_iter().chain(beyond_edges.iter().copied().map(Some));
            self.claims().unsent.extend(peers.map(|peer| (peer, packet.clone())));
        }
    }

    /// Another host has claimed `address` at the time `claimed`. If this one added it later, but before the notice came, it
    /// announces it after all. Flush afterwards.
    pub fn announce_if_later(&mut self, now: Instant, address: IpAddr, claimed: Instant) {
        let added = self.claims().unannounced.remove(&address);
        if added > Some(claimed) && self.stack.routing().is_on_ethernet(address) {
            self.announce(now, address);
        }
    }

    pub(super) fn tell(&mut self, peer: HostId, kind: DiscoveryKind, target: IpAddr) {
        let packet = self.message(kind, target).packet_to(link_local_for(self.address_of(peer)));
        if self.claims().unsent.len() < MAX_UNSENT_PACKETS {
            self.claims().unsent.push_back((Some(peer), packet));
        }
    }

    fn message(&self, kind: DiscoveryKind, target: IpAddr) -> Discovery {
        Discovery { kind, sender: link_local_for(self.address_of(self.host)), target }
    }

    /// Sends the messages, and the packets that have waited for an answer, as far as the uplink has room.
    #[inline]
    pub(super) fn send_resolved(&mut self, now: Instant, outside: &mut impl Outside) {
        while let Some(claims) = &mut self.claims
            && (self.is_router || self.uplink.has_room(now))
            && let Some((peer, packet)) = claims.unsent.pop_front()
        {
            self.send_unsent(now, peer, &packet, outside);
        }
    }

    #[inline(never)]
    fn send_unsent(
        &mut self,
        now: Instant,
        peer: Option<HostId>,
        packet: &[u8],
        outside: &mut impl Outside,
    ) {
        if let Some(peer) = peer {
            return self.hand_to(now, peer, packet, outside);
        }
        let mut peers = self.hosts_in_reach();
        peers.retain(|&peer| self.edge_between(self.host, peer).is_none());
        self.copy_to(now, peers, packet, outside);
    }
}
