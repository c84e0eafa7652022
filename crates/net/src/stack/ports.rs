//! Who has which port, and the look-ups that lead a packet to its socket.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::cell::Cell;
use core::net::{IpAddr, SocketAddr};
use core::ops::RangeInclusive;

use hashbrown::HashTable;
use tidelock_protocol::{Instant, prefetch};

use super::Stack;
use super::socket::{Kind, Owner, Socket};
use crate::routing::Exit;
use crate::tcp::Connection;
use crate::{Error, Family, Protocol, SocketId};

/// Linux's `ip_local_port_range`.
const EPHEMERAL: RangeInclusive<u16> = 32_768..=60_999;

/// How a socket holds its port. Sorted so that a look-up passes over no connection, of which a
/// server's port may have thousands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// A listener or a datagram socket.
    Receiving,
    Bound,
    /// Chosen by `connect`, which may choose it again for another peer.
    Shared,
}

const MAX_SPARE_PORTS: usize = 1024;

#[derive(Default)]
pub struct Tables {
    claims: BTreeSet<(Protocol, u16, Claim, SocketId)>,
    /// The last [`Socket::bind_order`] that was given out.
    binds: u32,
    /// By both ends' addresses. Never iterated, so its order can't be seen.
    connections: HashTable<(u64, SocketId)>,
    /// The entry that was last found there, which may have gone since. A client needs no other.
    last_found: Cell<Option<(u64, SocketId)>>,
    /// The same by their peers' addresses. Only a host that has discovered a path's MTU has this.
    by_peer: Option<BTreeSet<(IpAddr, SocketId)>>,
    /// For each source and peer between which `connect` has lately found no port, the only ports that may be free by now.
    spare_ports: BTreeMap<(IpAddr, SocketAddr), BTreeSet<u16>>,
}

impl Tables {
    pub fn prefetch_claims(&self) {
        self.claims.first().into_iter().for_each(|first| prefetch::lines(first, 1));
    }

    /// `port` may have become free for the ends that are `meant`. Once many have, a plain search is quick again.
    fn spare(&mut self, port: u16, is_meant: impl Fn((IpAddr, SocketAddr)) -> bool) {
        self.spare_ports.retain(|&ends, ports| {
            ports.extend((is_meant(ends) && EPHEMERAL.contains(&port)).then_some(port));
            ports.len() < MAX_SPARE_PORTS
        });
    }

    fn holders(
        &self,
        protocol: Protocol,
        port: u16,
        up_to: Claim,
    ) -> impl Iterator<Item = SocketId> + Clone {
        let first = (protocol, port, Claim::Receiving, SocketId(0));
        self.claims.range(first..=(protocol, port, up_to, SocketId(u32::MAX))).map(|claim| claim.3)
    }
}

impl Stack {
    pub fn bind(&mut self, id: SocketId, address: SocketAddr) -> Result<(), Error> {
        let socket = &self.sockets[id];
        let address = socket.import(address).map_err(|error| match error {
            Error::NetworkUnreachable => Error::Invalid,
            error => error,
        })?;
        let ip = address.ip();
        let is_icmp = matches!(socket.protocol, Protocol::Ping | Protocol::Raw);
        if is_icmp && socket.family == Family::V6 && ip.is_ipv4() {
            let is_raw = socket.protocol == Protocol::Raw;
            return Err(if is_raw { Error::AddressNotAvailable } else { Error::Invalid });
        }
        if socket.protocol.is_stream() && ip.is_ipv6() && ip.is_multicast() {
            return Err(Error::Invalid);
        }
        if !(ip.is_unspecified()
            || self.routing.kind_of(ip).is_some()
                && !self.is_of_other_tenant(socket.options.tenant, ip)
            || socket.options.free_bind
            || socket.options.transparent)
        {
            return Err(Error::AddressNotAvailable);
        }
        if socket.protocol == Protocol::Raw {
            self.attach_raw(id, ip);
            return Ok(());
        }
        if socket.bound.port() == 0 && socket.connection().is_some_and(Connection::only_waits) {
            // Linux has split TIME_WAIT off the socket, port and all. We end it.
            self.retire(id);
        }
        let socket = &self.sockets[id];
        if socket.claim.is_some() {
            return Err(Error::Invalid);
        }
        let claim = if socket.protocol.is_stream() { Claim::Bound } else { Claim::Receiving };
        let is_deferred = address.port() == 0 && socket.options.defer_port;
        let before = core::mem::replace(&mut self.sockets[id].local, address);
        match if is_deferred { Ok(()) } else { self.claim_port(id, claim) } {
            Ok(()) => {
                self.sockets[id].bound = address;
                self.sockets[id].options.v6_only |= ip.is_ipv6() && !ip.is_unspecified();
            }
            Err(error) => {
                self.sockets[id].local = before;
                return Err(error);
            }
        }
        Ok(())
    }

    /// Claims the socket's port, or a free one if it has none.
    pub(super) fn claim_port(&mut self, id: SocketId, claim: Claim) -> Result<(), Error> {
        let Socket { protocol, local, .. } = self.sockets[id];
        if local.port() == 0 {
            let mut ports = ports_from(self.draw_port());
            let is_free = |&port: &u16| {
                let mut others = self.tables.holders(protocol, port, Claim::Shared);
                // A ping's identifier is the whole host's.
                !others.any(|other| {
                    protocol == Protocol::Ping || overlap(&self.sockets[id], &self.sockets[other])
                })
            };
            let port = ports.find(is_free).ok_or(Error::AddressInUse)?;
            self.sockets[id].local.set_port(port);
        } else {
            let mut others = self.tables.holders(protocol, local.port(), Claim::Shared);
            if others.any(|other| other != id && conflict(&self.sockets[id], &self.sockets[other]))
            {
                return Err(Error::AddressInUse);
            }
        }
        self.set_claim(id, Some(claim));
        Ok(())
    }

    /// A port from which `source` has no connection to `remote`.
    pub(super) fn choose_port(
        &mut self,
        source: IpAddr,
        remote: SocketAddr,
        exit: Exit,
    ) -> Result<u16, Error> {
        // No old segment can be under way on loopback: Linux's default `tcp_tw_reuse`.
        let (first, may_reuse) = (self.draw_port(), exit == Exit::Loopback);
        let take = |stack: &mut Self, port| {
            stack.take_port(SocketAddr::new(source, port), remote, may_reuse)
        };
        let known = self.tables.spare_ports.remove(&(source, remote)).filter(|_| !may_reuse);
        let Some(mut spare) = known else {
            let found = ports_from(first).find(|&port| take(self, port));
            self.tables
                .spare_ports
                .extend(found.is_none().then_some(((source, remote), BTreeSet::new())));
            return found.ok_or(Error::AddressNotAvailable);
        };
        let next = || {
            spare
                .range(first..)
                .next()
                .or(spare.first())
                .copied()
                .and_then(|port| spare.take(&port))
        };
        let found = core::iter::from_fn(next).find(|&port| take(self, port));
        self.tables.spare_ports.insert((source, remote), spare);
        found.ok_or(Error::AddressNotAvailable)
    }

    fn take_port(&mut self, local: SocketAddr, remote: SocketAddr, may_reuse: bool) -> bool {
        let is_old = |old| self.sockets[old].connection().is_some_and(Connection::is_over);
        self.tables.holders(Protocol::Tcp, local.port(), Claim::Bound).next().is_none()
            && local != remote
            && self.find_connection(local, remote).is_none_or(|old| may_reuse && is_old(old))
            && self.vacate(local, remote)
    }

    /// Whether a new connection may have these ends. One in TIME_WAIT makes room, since timestamps
    /// tell its segments from the new one's: Linux's `tcp_twsk_unique`.
    pub(super) fn vacate(&mut self, local: SocketAddr, remote: SocketAddr) -> bool {
        let Some(old) = self.find_connection(local, remote) else { return true };
        let may_go = self.sockets[old].connection().is_some_and(Connection::only_waits);
        if may_go {
            self.retire(old);
        }
        may_go
    }

    fn draw_port(&mut self) -> u16 {
        EPHEMERAL.start() + self.random.below(EPHEMERAL.len() as u64) as u16
    }

    pub(super) fn set_claim(&mut self, id: SocketId, claim: Option<Claim>) {
        let socket = &mut self.sockets[id];
        let entry = |claim| (socket.protocol, socket.local.port(), claim, id);
        if let Some(old) = socket.claim {
            self.tables.claims.remove(&entry(old));
            if old != Claim::Shared && socket.protocol == Protocol::Tcp {
                self.tables.spare(socket.local.port(), |_| true);
            }
        }
        self.tables.claims.extend(claim.map(entry));
        if claim == Some(Claim::Receiving) && socket.claim != claim {
            self.tables.binds = self.tables.binds.wrapping_add(1);
            socket.bind_order = self.tables.binds;
        }
        socket.claim = claim;
    }

    /// Goes back to the address that the user asked for, but for a port that it `keeps`.
    pub(super) fn release_address(&mut self, id: SocketId, keeps: bool) {
        let Socket { mut bound, protocol, local, .. } = self.sockets[id];
        if keeps {
            bound.set_port(local.port());
        }
        let kept = if protocol.is_stream() { Claim::Bound } else { Claim::Receiving };
        self.set_claim(id, Some(kept).filter(|_| bound.port() != 0));
        (self.sockets[id].local, self.sockets[id].remote) = (bound, None);
    }

    pub(super) fn hash_connection(&mut self, id: SocketId, remote: SocketAddr) {
        let socket = &mut self.sockets[id];
        (socket.hashed, socket.remote) = (true, Some(remote));
        let hash = hash(socket.local, remote);
        self.tables.connections.insert_unique(hash, (hash, id), |entry| entry.0);
        if let Some(by_peer) = &mut self.tables.by_peer {
            by_peer.insert((remote.ip(), id));
        }
    }

    /// No packet or timer reaches it afterwards.
    pub(super) fn forget_connection(&mut self, id: SocketId) {
        let socket = &mut self.sockets[id];
        if let Some(remote) = socket.remote.filter(|_| core::mem::take(&mut socket.hashed))
            && let Ok(entry) = self
                .tables
                .connections
                .find_entry(hash(socket.local, remote), |entry| entry.1 == id)
        {
            entry.remove();
            self.tables.spare(socket.local.port(), |ends| ends == (socket.local.ip(), remote));
            if let Some(by_peer) = &mut self.tables.by_peer {
                by_peer.remove(&(remote.ip(), id));
            }
        }
        self.set_deadline(id, Instant::NEVER);
    }

    pub(super) fn connections_to(&mut self, peer: IpAddr) -> Vec<SocketId> {
        let by_peer = self.tables.by_peer.get_or_insert_with(|| {
            let connections = self.sockets.iter().filter(|(_, socket)| socket.hashed);
            connections.filter_map(|(id, socket)| Some((socket.remote?.ip(), id))).collect()
        });
        by_peer.range((peer, SocketId(0))..=(peer, SocketId(u32::MAX))).map(|&(_, id)| id).collect()
    }

    /// Ends a connection's hold on its addresses, and on its socket unless someone owns that.
    pub(super) fn retire(&mut self, id: SocketId) {
        match self.sockets[id].owner {
            Owner::User | Owner::AcceptQueue => {
                if self.sockets[id].hashed && self.sockets[id].bound.port() == 0 {
                    self.set_claim(id, None);
                }
                self.forget_connection(id);
            }
            Owner::Handshake(listener) => {
                self.listener(listener).handshakes.remove(&id);
                self.destroy(id);
            }
            Owner::Nobody => self.destroy(id),
        }
    }

    pub(super) fn find_connection(
        &self,
        local: SocketAddr,
        remote: SocketAddr,
    ) -> Option<SocketId> {
        let hash = hash(local, remote);
        let matches = |&(entry_hash, id): &(u64, SocketId)| {
            entry_hash == hash
                && self.sockets.get(id).is_some_and(|socket| {
                    socket.hashed && socket.local == local && socket.remote == Some(remote)
                })
        };
        let Tables { connections, last_found, .. } = &self.tables;
        let entry = last_found
            .get()
            .filter(matches)
            .or_else(|| connections.find(hash, matches).copied())?;
        last_found.set(Some(entry));
        Some(entry.1)
    }

    /// As [`Self::find_connection`], but may be wrong, and reads no socket.
    pub(super) fn guess_connection(
        &self,
        local: SocketAddr,
        remote: SocketAddr,
    ) -> Option<SocketId> {
        let hash = hash(local, remote);
        match self.tables.last_found.get() {
            Some((last_hash, id)) if last_hash == hash => self.sockets.get(id).map(|_| id),
            _ => self.tables.connections.find(hash, |entry| entry.0 == hash).map(|entry| entry.1),
        }
    }

    /// Every listener or datagram socket that would take a packet with these ends, which has come `by` that interface.
    pub(super) fn receivers(
        &self,
        protocol: Protocol,
        local: SocketAddr,
        remote: SocketAddr,
        by: u32,
    ) -> impl Iterator<Item = SocketId> + Clone {
        let tenant = self.receiving_tenant(protocol, local, remote);
        self.tables.holders(protocol, local.port(), Claim::Receiving).filter(move |&id| {
            let socket = &self.sockets[id];
            let is_peer = matches!(protocol, Protocol::Ping | Protocol::Raw)
                || socket.remote.is_none_or(|peer| peer == remote);
            is_peer
                && socket.covers(local.ip())
                && socket.may_use(by)
                && tenant.is_none_or(|tenant| tenant == socket.options.tenant)
        })
    }

    /// The most specific of them. Among equals the one that was bound last wins, as on Linux,
    /// unless it has `SO_REUSEPORT`: then the ends choose among those that have it.
    pub(super) fn find_receiver(
        &self,
        protocol: Protocol,
        local: SocketAddr,
        remote: SocketAddr,
        by: u32,
    ) -> Option<SocketId> {
        let rank = |&id: &SocketId| {
            let socket = &self.sockets[id];
            (
                socket.remote.is_some(),
                !socket.local.ip().is_unspecified(),
                socket.options.device != 0,
                socket.local.is_ipv4(),
                socket.options.on_incoming_cpu,
            )
        };
        let receivers = self.receivers(protocol, local, remote, by);
        let best = receivers.clone().max_by_key(|id| (rank(id), self.sockets[*id].bind_order))?;
        if !self.sockets[best].options.reuse_port {
            return Some(best);
        }
        let mut equals =
            receivers.filter(|id| rank(id) == rank(&best) && self.sockets[*id].options.reuse_port);
        let count = equals.clone().count() as u64;
        equals.nth((hash(local, remote) % count) as usize)
    }
}

/// Whether `new` may not have the port that `old` has.
fn conflict(new: &Socket, old: &Socket) -> bool {
    let listens = matches!(old.kind, Kind::Listener(_));
    let waits = old.connection().is_some_and(Connection::only_waits);
    let share_address = new.options.reuse_address && old.options.reuse_address && !listens;
    let share_port = new.options.reuse_port
        && old.options.reuse_port
        && (waits || new.options.user == old.options.user);
    overlap(new, old) && !share_address && !share_port
}

/// Whether one packet could be for either socket, if they had the same port.
fn overlap(new: &Socket, old: &Socket) -> bool {
    let devices = [new.options.device, old.options.device];
    (new.covers(old.local.ip()) || old.covers(new.local.ip()))
        && (devices.contains(&0) || devices[0] == devices[1])
        && new.options.tenant == old.options.tenant
}

/// Of both ports and the remote address, whose low bits tell hosts apart in either family.
fn hash(local: SocketAddr, remote: SocketAddr) -> u64 {
    let address = match remote.ip() {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => address.to_bits() as u32,
    };
    let key = u64::from(address) << 32 | u64::from(local.port()) << 16 | u64::from(remote.port());
    let product = u128::from(key) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// All ephemeral ports, in turn.
fn ports_from(first: u16) -> impl Iterator<Item = u16> {
    (first..=*EPHEMERAL.end()).chain(*EPHEMERAL.start()..first)
}
