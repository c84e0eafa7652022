//! How a socket gets a peer: `listen`, `accept` and `connect`.

use alloc::boxed::Box;
use alloc::collections::{BTreeSet, VecDeque};
use core::net::{IpAddr, SocketAddr};

use tidelock_protocol::Instant;

use super::Stack;
use super::ports::Claim;
use super::socket::{Kind, Owner, Role, Socket};
use crate::routing::{Exit, Way};
use crate::tcp::{Connection, STATE_CHANGE, Setup};
use crate::wire::{IpHeader, Segment, TCP_FIXED_BYTES};
use crate::{Error, Events, Outgoing, Protocol, SocketId};

/// Handshakes aren't limited, as they aren't on Linux with SYN cookies.
#[derive(Default)]
pub struct Listener {
    pub backlog: u32,
    pub queue: VecDeque<SocketId>,
    pub handshakes: BTreeSet<SocketId>,
}

impl Listener {
    /// As on Linux, the queue holds one more than the backlog.
    fn is_full(&self) -> bool {
        self.queue.len() > self.backlog as usize
    }
}

impl Stack {
    pub fn listen(&mut self, id: SocketId, backlog: u32) -> Result<(), Error> {
        match self.sockets[id].kind {
            Kind::Datagram(_) => return Err(Error::NotSupported),
            Kind::Stream(_) => return Err(Error::Invalid),
            Kind::Listener(_) => {}
            Kind::Fresh if self.sockets[id].past == Some(Role::Stream) => {
                return Err(Error::Invalid);
            }
            Kind::Fresh => {
                self.claim_port(id, Claim::Receiving)?;
                self.sockets[id].kind = Kind::Listener(Box::default());
            }
        }
        self.listener(id).backlog = backlog;
        Ok(())
    }

    /// How many connections wait for `accept`.
    pub fn unaccepted(&self, id: SocketId) -> usize {
        if let Kind::Listener(listener) = &self.sockets[id].kind { listener.queue.len() } else { 0 }
    }

    /// The new socket, and its peer.
    pub fn accept(&mut self, id: SocketId) -> Result<(SocketId, SocketAddr), Error> {
        let accepted = match &mut self.sockets[id].kind {
            Kind::Listener(listener) => listener.queue.pop_front().ok_or(Error::WouldBlock)?,
            Kind::Datagram(_) => return Err(Error::NotSupported),
            Kind::Fresh | Kind::Stream(_) => return Err(Error::Invalid),
        };
        let socket = &mut self.sockets[accepted];
        socket.owner = Owner::User;
        Ok((accepted, socket.export(socket.remote.expect("a connection has a peer"))))
    }

    /// Sets a datagram socket's peer. For TCP it is Linux's non-blocking `connect`: it gives
    /// `InProgress`, then `Already` for a while, then the outcome once, then `AlreadyConnected`.
    pub fn connect(
        &mut self,
        now: Instant,
        id: SocketId,
        address: SocketAddr,
    ) -> Result<(), Error> {
        let socket = &mut self.sockets[id];
        match &socket.kind {
            Kind::Datagram(_) => self.connect_datagram(id, address),
            Kind::Fresh if socket.past == Some(Role::Listener) => Err(Error::Invalid),
            Kind::Fresh => self.begin_handshake(now, id, address).and(Err(Error::InProgress)),
            Kind::Stream(_) if socket.disconnecting => Err(Error::Invalid),
            Kind::Stream(connection) if socket.connecting && connection.is_opening() => {
                Err(Error::Already)
            }
            Kind::Stream(connection) if socket.connecting && connection.is_over() => {
                let error = socket.user_events.error.take().unwrap_or(Error::ConnectionAborted);
                self.disconnect(now, id);
                Err(error)
            }
            Kind::Stream(_) if core::mem::take(&mut socket.connecting) => Ok(()),
            Kind::Stream(_) | Kind::Listener(_) => Err(Error::AlreadyConnected),
        }
    }

    /// Whether a handshake with `peer` would join an address of `lo` to one of `eth0`, although an end is
    /// bound to its device. On Linux some of its packets would go astray.
    pub fn would_cross_interfaces(&self, id: SocketId, peer: SocketAddr) -> bool {
        let socket = &self.sockets[id];
        let ends = socket.import_peer(peer).and_then(|it| self.ends(id, &Outgoing::default(), it));
        let (Kind::Fresh, Ok((way, remote))) = (&socket.kind, ends) else { return false };
        let source = SocketAddr::new(way.source, 0);
        let listener = || self.find_receiver(Protocol::Tcp, remote, source, way.interface);
        way.source.is_loopback() != remote.ip().is_loopback()
            && way.exit == Exit::Loopback
            && [Some(id), listener()].into_iter().flatten().any(|it| self.options(it).device != 0)
    }

    fn begin_handshake(
        &mut self,
        now: Instant,
        id: SocketId,
        address: SocketAddr,
    ) -> Result<(), Error> {
        let socket = &self.sockets[id];
        let peer = socket.import_peer(address)?;
        if self.routing.is_group(peer.ip()) {
            return Err(Error::NetworkUnreachable);
        }
        let (mut way @ Way { source, .. }, remote) = self.ends(id, &Outgoing::default(), peer)?;
        if source.is_ipv4() && self.routing.may_route_by_source() {
            // Linux's `ip_route_connect` looks again, now that there is a source.
            (way, _) =
                self.ends(id, &Outgoing { source: Some(source), ..Outgoing::default() }, remote)?;
        }
        let (claim, port) = (socket.claim, socket.local.port());
        if claim.is_some() && !self.vacate(SocketAddr::new(source, port), remote) {
            return Err(Error::AddressNotAvailable);
        }
        let port = if claim.is_some() { port } else { self.choose_port(source, remote, way.exit)? };
        let setup = self.setup(&way, remote.ip());
        let socket = &mut self.sockets[id];
        socket.way = way;
        socket.kind = Kind::Stream(Connection::connect(now, &socket.options, setup));
        (socket.local, socket.connecting) = (SocketAddr::new(source, port), true);
        socket.user_events.error = None;
        self.counters.tcp.active_opens += 1;
        self.set_claim(id, claim.or(Some(Claim::Shared)));
        self.hash_connection(id, remote);
        self.update(now, id);
        self.run_loopback(now);
        Ok(())
    }

    fn setup(&mut self, way: &Way, peer: IpAddr) -> Setup {
        let advertised = Some(way.advertised_mss).filter(|&bytes| bytes != 0);
        Setup {
            initial_sequence: self.random.draw() as u32,
            max_segment_bytes: max_segment_bytes(way, peer).min(advertised.unwrap_or(u32::MAX)),
        }
    }

    /// `connect` to `AF_UNSPEC`: aborts whatever the socket was doing.
    pub fn disconnect(&mut self, now: Instant, id: SocketId) {
        let socket = &self.sockets[id];
        let is_only_bound = socket.claim == Some(Claim::Bound) && !socket.hashed;
        // Linux skips a window and two more sequence numbers, and counts them as written.
        let window_bytes = socket.connection().map(Connection::peers_widest_window_bytes);
        let owed = socket.connection().map_or(socket.owed, Connection::owed);
        self.sockets[id].owed = owed.map(|it| it.wrapping_add(window_bytes.unwrap_or(0) + 2));
        self.stop_listening(now, id);
        if self.sockets[id].connection().is_some_and(|connection| !connection.is_over()) {
            self.drive_or_reset(now, id, Connection::abort);
        }
        self.forget_connection(id);
        self.release_address(id, is_only_bound);
        let socket = &mut self.sockets[id];
        if socket.protocol.is_stream() {
            socket.past = match socket.kind {
                Kind::Stream(_) => Some(Role::Stream),
                Kind::Listener(_) => Some(Role::Listener),
                _ => socket.past,
            };
            (socket.kind, socket.connecting, socket.disconnecting) = (Kind::Fresh, false, false);
            socket.scope = 0;
            (socket.options.read_shut, socket.options.write_shut) = (false, false);
            // The next peer may be reached by another route, and so through another queue.
            (socket.awaits_link, socket.awaits_pull) = (false, false);
            self.announce(id, STATE_CHANGE);
        } else {
            socket.options.device = 0;
        }
        self.run_loopback(now);
    }

    /// Resets every connection that a listener hasn't handed over.
    pub(super) fn stop_listening(&mut self, now: Instant, id: SocketId) {
        let Kind::Listener(listener) = &mut self.sockets[id].kind else { return };
        let Listener { queue, handshakes, .. } = core::mem::take(&mut **listener);
        for child in queue.into_iter().chain(handshakes) {
            self.sockets[child].owner = Owner::Nobody;
            self.drive_or_reset(now, child, Connection::abort);
        }
    }

    pub(super) fn listener(&mut self, id: SocketId) -> &mut Listener {
        match &mut self.sockets[id].kind {
            Kind::Listener(listener) => listener,
            _ => unreachable!("a listener outlives its handshakes"),
        }
    }

    /// A SYN that finds the queue full is dropped, and the peer tries again.
    pub(super) fn handle_syn(
        &mut self,
        now: Instant,
        listener: SocketId,
        (local, remote): (SocketAddr, SocketAddr),
        syn: &Segment,
    ) {
        if self.listener(listener).is_full() {
            self.counters.tcp.listen_overflows += 1;
            return;
        }
        let is_link_local = matches!(remote.ip(), IpAddr::V6(peer) if peer.is_unicast_link_local());
        let scope = if is_link_local { self.arrival } else { 0 };
        let mut query = self.sockets[listener].query(Some(local.ip()), remote.ip());
        query.interface = query.interface.max(scope);
        let Ok(way) = self.routing.way(query) else { return };
        let setup = self.setup(&way, remote.ip());
        let Socket { family, options, bound, .. } = self.sockets[listener];
        let id = self.sockets.insert(Socket {
            kind: Kind::Stream(Connection::accept(now, &options, setup, syn)),
            owner: Owner::Handshake(listener),
            local,
            way,
            scope,
            bound: SocketAddr::new(bound.ip(), 0),
            ..Socket::new(family, Protocol::Tcp, options)
        });
        self.listener(listener).handshakes.insert(id);
        self.set_claim(id, Some(Claim::Bound));
        self.hash_connection(id, remote);
        self.update(now, id);
    }

    /// Whether the segment that would end a handshake must be dropped for now.
    pub(super) fn holds_back(&mut self, now: Instant, id: SocketId, is_bare: bool) -> bool {
        let socket = &self.sockets[id];
        let (Owner::Handshake(listener), Some(connection)) = (socket.owner, socket.connection())
        else {
            return false;
        };
        let is_deferred = is_bare && now < connection.opening_since() + socket.options.defer_accept;
        let overflows = !is_deferred && self.listener(listener).is_full();
        self.counters.tcp.listen_overflows += u64::from(overflows);
        is_deferred || overflows
    }

    pub(super) fn enqueue(&mut self, listener: SocketId, id: SocketId) {
        self.counters.tcp.passive_opens += 1;
        // Linux makes the socket only now, from the listener as it is now.
        let options = self.sockets[listener].options;
        let socket = &mut self.sockets[id];
        let before = core::mem::replace(&mut socket.options, options);
        socket.owner = Owner::AcceptQueue;
        if let Kind::Stream(connection) = &mut socket.kind
            && before.congestion_control != options.congestion_control
        {
            connection.switch_congestion_control(&options);
        }
        self.listener(listener).handshakes.remove(&id);
        self.listener(listener).queue.push_back(id);
        self.announce(listener, Events::READABLE);
    }
}

/// What the MTU of a `way` to `peer` leaves for TCP's options and data.
pub(super) fn max_segment_bytes(way: &Way, peer: IpAddr) -> u32 {
    way.mtu.saturating_sub((IpHeader::bytes_towards(peer) + TCP_FIXED_BYTES) as u32)
}
