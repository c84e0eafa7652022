//! What every socket has, and the table of them.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use core::ops::{Index, IndexMut};

use tidelock_protocol::Instant;
use tidelock_protocol::prefetch::PrefetchBudget;

use super::datagram::ReceiveQueue;
use super::handshake::Listener;
use super::ports::Claim;
use crate::routing::{Query, Way};
use crate::tcp::{Connection, UserEvents};
use crate::wire::IpHeader;
use crate::{Error, Family, Options, Outgoing, Protocol, SocketId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    User,
    /// This listener, until the handshake is over.
    Handshake(SocketId),
    AcceptQueue,
    /// It has been closed, and goes when its connection does.
    Nobody,
}

#[expect(clippy::large_enum_variant, reason = "a socket and its connection are fetched as one")]
pub enum Kind {
    /// TCP, before `listen` or `connect`.
    Fresh,
    Listener(Box<Listener>),
    Stream(Connection),
    Datagram(Box<ReceiveQueue>),
}

/// A TCP socket keeps its role for life.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Listener,
    Stream,
}

pub struct Socket {
    pub family: Family,
    pub protocol: Protocol,
    pub kind: Kind,
    pub owner: Owner,
    pub local: SocketAddr,
    pub remote: Option<SocketAddr>,
    /// What the user asked `bind` for. The rest of `local` is given up on disconnecting.
    pub bound: SocketAddr,
    pub claim: Option<Claim>,
    /// How a connection's segments leave. It is renewed whenever the tables change.
    pub way: Way,
    /// The interface of an accepted connection's link-local peer, or zero.
    pub scope: u32,
    /// Higher for a socket that began to receive on its port later.
    pub bind_order: u32,
    /// How many sockets the stack had made before it.
    pub ordinal: u32,
    pub options: Options,
    pub user_events: UserEvents,
    /// `connect` has yet to report how the handshake went.
    pub connecting: bool,
    /// It never will, because the connection was over and `shutdown` came first: `SS_DISCONNECTING`.
    pub disconnecting: bool,
    /// What it has been before, if it is fresh again.
    pub past: Option<Role>,
    /// `SIOCOUTQ` and `SIOCOUTQNSD` while it is fresh.
    pub owed: [u32; 2],
    /// Its entry in the stack's timers.
    pub deadline: Instant,
    /// Whether it is in the table of connections, and in each of the stack's queues.
    pub hashed: bool,
    pub announced: bool,
    pub awaits_link: bool,
    pub awaits_pull: bool,
}

impl Socket {
    pub fn new(family: Family, protocol: Protocol, options: Options) -> Self {
        let anywhere = match family {
            Family::V4 => SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), 0),
            Family::V6 => SocketAddr::new(Ipv6Addr::UNSPECIFIED.into(), 0),
        };
        Self {
            family,
            protocol,
            kind: if protocol.is_stream() { Kind::Fresh } else { Kind::Datagram(Box::default()) },
            owner: Owner::User,
            local: anywhere,
            remote: None,
            bound: anywhere,
            claim: None,
            way: Way::NOWHERE,
            scope: 0,
            bind_order: 0,
            ordinal: 0,
            options,
            user_events: UserEvents::default(),
            connecting: false,
            disconnecting: false,
            past: None,
            owed: [0; 2],
            deadline: Instant::NEVER,
            hashed: false,
            announced: false,
            awaits_link: false,
            awaits_pull: false,
        }
    }

    pub fn connection(&self) -> Option<&Connection> {
        if let Kind::Stream(connection) = &self.kind { Some(connection) } else { None }
    }

    /// Whether its local address includes `address`.
    pub fn covers(&self, address: IpAddr) -> bool {
        match self.local.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.is_ipv4(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.is_ipv6() || !self.options.v6_only,
            local => local == address,
        }
    }

    /// Whether `SO_BINDTODEVICE` lets it use the interface with this index.
    pub fn may_use(&self, interface: u32) -> bool {
        [0, interface].contains(&self.options.device)
    }

    pub fn query(&self, source: Option<IpAddr>, destination: IpAddr) -> Query {
        let Options { device, mark, .. } = self.options;
        let interface = if device == 0 { self.scope } else { device };
        Query { source, interface, mark, ..Query::to(destination) }
    }

    /// Whether it may use no gateway. If an interface is named, Linux takes any address to be on its link.
    pub fn shuns_gateways(&self, outgoing: &Outgoing) -> bool {
        (self.options.dont_route || outgoing.dont_route)
            && (self.options.device, outgoing.interface) == (0, 0)
    }

    /// The address that it must send to `destination` from, or else an unspecified one. The IPv6
    /// source that `connect` chose doesn't stop it from sending to an IPv4 address.
    pub fn source_towards(&self, destination: IpAddr) -> IpAddr {
        if self.local.is_ipv6() && destination.is_ipv4() {
            self.bound.ip()
        } else {
            self.local.ip()
        }
    }

    /// An address from the user, made plain.
    pub fn import(&self, address: SocketAddr) -> Result<SocketAddr, Error> {
        let plain = SocketAddr::new(address.ip().to_canonical(), address.port());
        match self.family {
            Family::V4 if address.is_ipv6() => Err(Error::FamilyNotSupported),
            Family::V6 if plain.is_ipv4() && self.options.v6_only => Err(Error::NetworkUnreachable),
            _ => Ok(plain),
        }
    }

    /// The same for a peer. An IPv6 socket with a mapped address of its own reaches only IPv4.
    pub fn import_peer(&self, address: SocketAddr) -> Result<SocketAddr, Error> {
        match self.import(address)? {
            SocketAddr::V6(peer) if self.local.is_ipv4() && peer.ip().is_unspecified() => {
                Ok(SocketAddr::new(Ipv4Addr::LOCALHOST.into(), peer.port()))
            }
            SocketAddr::V6(_) if self.local.is_ipv4() => Err(Error::FamilyNotSupported),
            peer => Ok(peer),
        }
    }

    /// An address for the user.
    pub fn export(&self, address: SocketAddr) -> SocketAddr {
        match (self.family, address) {
            (Family::V6, SocketAddr::V4(v4)) => {
                SocketAddr::new(v4.ip().to_ipv6_mapped().into(), v4.port())
            }
            _ => address,
        }
    }

    pub fn header(&self, protocol: u8, source: IpAddr, destination: IpAddr) -> IpHeader {
        let Options { hop_limit, multicast_hop_limit, .. } = self.options;
        let hop_limit = if destination.is_multicast() { multicast_hop_limit } else { hop_limit };
        IpHeader {
            source,
            destination,
            protocol,
            traffic_class: self.options.traffic_class.towards(destination),
            hop_limit: hop_limit.towards(destination),
            fragment: None,
            may_fragment: self.options.routers_may_fragment && destination.is_ipv4(),
        }
    }
}

#[derive(Default)]
pub struct Sockets {
    slots: Vec<Option<Box<Socket>>>,
    vacant: Vec<SocketId>,
    made: u32,
}

impl Sockets {
    pub fn insert(&mut self, mut socket: Socket) -> SocketId {
        (socket.ordinal, self.made) = (self.made, self.made.wrapping_add(1));
        let id = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            SocketId(self.slots.len() as u32 - 1)
        });
        self.slots[id.index()] = Some(Box::new(socket));
        id
    }

    pub fn remove(&mut self, id: SocketId) {
        self.slots[id.index()] = None;
        self.vacant.push(id);
    }

    pub fn get(&self, id: SocketId) -> Option<&Socket> {
        self.slots[id.index()].as_deref()
    }

    pub fn prefetch(&self, prefetch_budget: PrefetchBudget) {
        prefetch_budget.table(&self.slots);
    }

    pub fn get_mut(&mut self, id: SocketId) -> Option<&mut Socket> {
        self.slots[id.index()].as_deref_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (SocketId, &Socket)> {
        (0..).zip(&self.slots).filter_map(|(index, slot)| Some((SocketId(index), slot.as_deref()?)))
    }
}

impl Index<SocketId> for Sockets {
    type Output = Socket;

    fn index(&self, id: SocketId) -> &Socket {
        self.get(id).expect("the socket is open")
    }
}

impl IndexMut<SocketId> for Sockets {
    fn index_mut(&mut self, id: SocketId) -> &mut Socket {
        self.get_mut(id).expect("the socket is open")
    }
}
