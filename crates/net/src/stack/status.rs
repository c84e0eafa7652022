//! Questions about a socket.

use core::net::SocketAddr;

use tidelock_protocol::{Instant, Span};

use super::Stack;
use super::socket::{Kind, Owner};
use crate::routing::{Exit, Way};
use crate::tcp::{Connection, DEFAULT_MSS};
use crate::{Error, Events, Listing, Outgoing, Queues, SocketId, State, TcpInfo};

impl Stack {
    /// As Linux's `poll`. A socket that is seen not to be writable announces when it is.
    pub fn readiness(&mut self, id: SocketId) -> Events {
        let socket = &mut self.sockets[id];
        let events = match &mut socket.kind {
            Kind::Fresh if socket.options.read_shut => {
                Events::WRITABLE | Events::HANG_UP | Events::READABLE | Events::READ_HANG_UP
            }
            Kind::Fresh => Events::WRITABLE | Events::HANG_UP,
            Kind::Listener(listener) if listener.queue.is_empty() => Events::empty(),
            Kind::Listener(_) => Events::READABLE,
            Kind::Stream(connection) => connection.readiness(&socket.options),
            Kind::Datagram(receive_queue) => receive_queue.readiness(&socket.options),
        };
        if socket.user_events.error.is_some() { events | Events::ERROR } else { events }
    }

    /// A datagram socket is established if it has a peer.
    pub fn state(&self, id: SocketId) -> State {
        let socket = &self.sockets[id];
        match &socket.kind {
            Kind::Listener(_) => State::Listen,
            Kind::Stream(connection) if !connection.is_over() => connection.state(),
            Kind::Datagram(_) if socket.remote.is_some() => State::Established,
            _ => State::Closed,
        }
    }

    pub fn local_address(&self, id: SocketId) -> SocketAddr {
        self.sockets[id].export(self.sockets[id].local)
    }

    pub fn peer_address(&self, id: SocketId) -> Result<SocketAddr, Error> {
        let socket = &self.sockets[id];
        let is_connected = !matches!(self.state(id), State::Closed | State::SynSent);
        let peer = socket.remote.filter(|peer| is_connected && peer.port() != 0);
        peer.map(|peer| socket.export(peer)).ok_or(Error::NotConnected)
    }

    /// `IP_MTU`.
    pub fn path_mtu(&self, id: SocketId) -> Result<u32, Error> {
        Ok(self.way_to_peer(id).ok_or(Error::NotConnected)?.mtu)
    }

    /// Whether the socket's peer is on this host.
    pub fn is_looped_back(&self, id: SocketId) -> bool {
        self.way_to_peer(id).is_some_and(|way| way.exit == Exit::Loopback)
    }

    /// The index of the interface on which the socket's link-local addresses are, or zero.
    pub fn scope(&self, id: SocketId) -> u32 {
        let socket = &self.sockets[id];
        let named = Some(socket.options.device).filter(|&index| index != 0);
        let of_peer = || self.way_to_peer(id).map(|way| way.interface);
        named.or_else(of_peer).or_else(|| self.routing.owner_of(socket.local.ip())).unwrap_or(0)
    }

    fn way_to_peer(&self, id: SocketId) -> Option<Way> {
        let (socket, peer) = (&self.sockets[id], self.sockets[id].remote?);
        match socket.kind {
            Kind::Stream(_) => Some(socket.way),
            _ => {
                let own = self.ends(id, &Outgoing::default(), peer).map(|(way, _)| way);
                own.or_else(|_| self.routing.way(socket.query(None, peer.ip()))).ok()
            }
        }
    }

    /// The user has asked how much a connection has queued, and may count on the rest of its buffer.
    pub fn promise_room(&mut self, id: SocketId) {
        let socket = &mut self.sockets[id];
        if let Kind::Stream(connection) = &mut socket.kind {
            connection.promise_room(&socket.options);
        }
    }

    /// How much of a write to a connection any Linux would take now, given what the user has been told.
    pub fn certain_room_bytes(&self, id: SocketId) -> usize {
        let socket = &self.sockets[id];
        socket.connection().map_or(0, |open| open.certain_room_bytes(&socket.options) as usize)
    }

    pub fn queues(&self, id: SocketId) -> Queues {
        let options = &self.sockets[id].options;
        let is_fresh = matches!(self.sockets[id].kind, Kind::Fresh);
        let [unacknowledged, unsent] = if is_fresh { self.sockets[id].owed } else { [0; 2] };
        match &self.sockets[id].kind {
            Kind::Stream(connection) => connection.queues(options),
            Kind::Datagram(receive_queue) => receive_queue.queues(options),
            Kind::Fresh | Kind::Listener(_) => Queues {
                unacknowledged: unacknowledged as usize,
                unsent: unsent as usize,
                send_capacity: options
                    .send_buffer_bytes
                    .unwrap_or(options.initial_send_buffer_bytes),
                receive_capacity: options
                    .receive_buffer_bytes
                    .unwrap_or(options.initial_receive_buffer_bytes),
                ..Queues::default()
            },
        }
    }

    pub fn tcp_info(&self, now: Instant, id: SocketId) -> TcpInfo {
        let socket = &self.sockets[id];
        let unconnected = TcpInfo {
            state: self.state(id),
            rto: Span::from_secs(1),
            pacing_rate: socket.options.max_pacing_rate,
            max_pacing_rate: socket.options.max_pacing_rate,
            snd_mss: DEFAULT_MSS,
            quick_ack: true,
            ..TcpInfo::default()
        };
        match &socket.kind {
            Kind::Stream(connection) => {
                connection.info(now, &socket.options, self.path_mtu(id).unwrap_or(0))
            }
            Kind::Listener(listener) => TcpInfo {
                unacknowledged: listener.queue.len() as u32,
                sacked: listener.backlog,
                ..unconnected
            },
            Kind::Fresh | Kind::Datagram(_) => unconnected,
        }
    }

    /// Every socket that a packet could reach.
    pub fn list(&self) -> impl Iterator<Item = Listing> {
        let is_reachable = |&(id, _): &(SocketId, _)| match self.sockets[id].kind {
            Kind::Fresh => false,
            Kind::Stream(_) => self.sockets[id].hashed,
            Kind::Listener(_) | Kind::Datagram(_) => self.sockets[id].claim.is_some(),
        };
        self.sockets.iter().filter(is_reachable).map(|(id, socket)| {
            let nobody = if socket.export(socket.local).is_ipv4() {
                [0; 4].into()
            } else {
                [0_u8; 16].into()
            };
            let (receive_queue, drops) = match &socket.kind {
                Kind::Listener(listener) => (listener.queue.len(), 0),
                Kind::Datagram(queue) => (queue.received_bytes as usize, queue.dropped),
                Kind::Fresh | Kind::Stream(_) => (self.queues(id).readable, 0),
            };
            let connection = socket.connection();
            Listing {
                user: if connection.is_some_and(Connection::only_waits) {
                    0
                } else {
                    socket.options.user
                },
                timer: connection.and_then(|connection| connection.shown_timer(&socket.options)),
                receive_queue,
                drops,
                id: Some(id).filter(|_| socket.owner == Owner::User),
                family: socket.family,
                protocol: socket.protocol,
                state: connection.map_or(self.state(id), Connection::state),
                local: socket.export(socket.local),
                remote: socket
                    .remote
                    .map_or(SocketAddr::new(nobody, 0), |peer| socket.export(peer)),
                queues: self.queues(id),
            }
        })
    }
}
