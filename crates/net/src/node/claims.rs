//! The addresses that programs have added to their hosts' `eth0`, and the packets that tell who has one.
//!
//! Notices say which hosts have *claimed* an address. No fault touches a notice, so they only say whom to ask, and spare a
//! question to the whole LAN. Where packets go is decided by [answers and announcements](super::resolution), which are
//! packets, and meet every fault.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use core::net::{IpAddr, Ipv6Addr};

use tidelock_protocol::world::{link_local_for, network};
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

    /// The addresses that this host's programs have added.
    pub fn own_claims(&self) -> Vec<IpAddr> {
        let all = self.stack.routing().addresses_on(ETHERNET_INDEX).map(|address| address.local);
        all.filter(|&address| self.world.host_at(address) != Some(self.host)).collect()
    }

    /// `host` has added `address`, or has given it up.
    pub fn follow_claim(&mut self, host: HostId, address: IpAddr, is_claimed: bool) {
        let claimants = self.claims().claimants.entry(address).or_default();
        if is_claimed {
            claimants.insert(host);
        } else {
            claimants.remove(&host);
        }
    }

    /// The hosts that have claimed `address`: those on the LAN, or else any in reach, if the network is to find it.
    pub(super) fn claimants(&self, address: IpAddr, is_for_network: bool) -> Vec<HostId> {
        let all = self.claims.iter().filter_map(|claims| claims.claimants.get(&address)).flatten();
        let (near, far): (Vec<_>, _) = (all.copied().filter(|&host| self.is_in_reach(host)))
            .partition(|&host| self.share_lan(self.host, host));
        if near.is_empty() && is_for_network { far } else { near }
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

    /// A program has added `address`. Other hosts need to be told only if they may take it to be another's. Flush afterwards.
    pub fn announce(&mut self, now: Instant, address: IpAddr) {
        if !self.claims().has_heard_of(address) && self.world.host_at(address).is_none() {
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
