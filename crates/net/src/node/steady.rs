//! What a node remembers of the world's tables: its own link and the way to its latest peer, if no
//! fault ever changes them. Each table lies on other pages, which a host that has slept must walk to.

use core::net::IpAddr;

use tidelock_protocol::record::{Crossing, Dropped};
use tidelock_protocol::world::{Link, Path, World};
use tidelock_protocol::{HostId, Instant};

use super::{Node, Outside};
use crate::SocketId;
use crate::link::{Load, Wire};

pub(super) struct Steady {
    link: Option<Link>,
    next_hop: Option<(IpAddr, HostId)>,
    path: Option<(HostId, Path)>,
}

impl Steady {
    pub fn new(world: &World, host: HostId) -> Self {
        let link = world.is_steady(host).then(|| world.link(host, Instant::ZERO));
        Self { link, next_hop: None, path: None }
    }

    pub fn forget_next_hop(&mut self) {
        self.next_hop = None;
    }

    /// Whether no fault ever changes the host's own link.
    pub fn has_link(&self) -> bool {
        self.link.is_some()
    }

    /// Queues a packet on a `wire` of `host`, whose direction `rate_of` picks.
    #[inline]
    pub fn carry(
        &self,
        (world, host): (&World, HostId),
        wire: &mut Wire,
        now: Instant,
        load: Load,
        rate_of: impl Fn(Link) -> u64 + Copy,
    ) -> Result<Crossing, Dropped> {
        match self.link {
            Some(link) => wire.carry(now, load, |at| core::iter::once((at, rate_of(link)))),
            None => wire.carry(now, load, |at| {
                world.links_from(host, at).map(move |(at, link)| (at, rate_of(link)))
            }),
        }
    }
}

impl Node<'_> {
    #[inline]
    pub(super) fn next_hop(&mut self, address: IpAddr) -> Option<HostId> {
        match self.steady.next_hop {
            Some((known, peer)) if known == address => Some(peer),
            // An address that leads back to the host is one that it doesn't have at present.
            _ => (self.hop_from(self.host, address).filter(|&peer| peer != self.host))
                .inspect(|&peer| self.steady.next_hop = Some((address, peer))),
        }
    }

    /// Returns the path of a packet that leaves the uplink `at` that time.
    #[inline]
    pub(super) fn path_to(
        &mut self,
        peer: HostId,
        at: Instant,
        outside: &mut impl Outside,
    ) -> Path {
        if let Some((_, path)) = self.steady.path.filter(|&(known, _)| known == peer) {
            return path;
        }
        let path = self.world.path(self.host, peer, at);
        if !self.steady.has_link() || !self.world.is_steady(peer) {
            self.note_path(peer, at, outside);
        } else if !self.world.is_lossless(at) {
            self.steady.path = Some((peer, path));
        }
        path
    }

    /// For sending to `peer`, or to a host that is not known yet.
    pub fn prefetch_path(&self, peer: Option<HostId>) {
        if self.steady.path.is_none_or(|(known, _)| Some(known) != peer) {
            self.world.prefetch_path(self.host, peer);
        }
    }

    /// For sending on a socket that has been asked for.
    pub fn prefetch_way_out(&self, id: SocketId) {
        let address = self.stack.prefetch_behind(id);
        let hop = self.steady.next_hop.filter(|&(known, _)| Some(known) == address);
        if let (Some(address), None) = (address, hop) {
            self.world.prefetch_address(address);
        }
        self.prefetch_path(hop.map(|(_, peer)| peer));
    }
}
