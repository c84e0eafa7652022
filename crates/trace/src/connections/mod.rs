//! Who talks to whom: the one model of connections, for the report, `trace peers`, descriptors' names and `trace follow`.
//!
//! A packet's record covers one [`Leg`], from a host to the next. [`HostFlows`] gathers a host's legs in one pass. A host
//! with no process, such as a NAT, also shows which leg it has passed on as which, so legs join from end to end.

mod backlog;
mod conversation;
mod descriptors;
mod flow;
mod forwarding;
mod host;
mod overlay;

use std::net::SocketAddr;

use tidelock_protocol::HostId;

pub use self::conversation::{Conversation, Side, conversations};
pub use self::descriptors::Descriptors;
pub(crate) use self::descriptors::{Socket, Transfer};
pub use self::flow::Flow;
pub(crate) use self::forwarding::Forwarders;
pub use self::host::HostFlows;
pub use self::overlay::{Edge, Overlay};
use crate::headers::{Headers, Transport};

/// One direction between two ports, as its packets are when `sender` hands them to `next`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leg {
    pub sender: HostId,
    pub next: HostId,
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub is_tcp: bool,
}

impl Leg {
    /// Returns `None` unless the packet is TCP or UDP.
    pub fn of(sender: HostId, next: HostId, headers: &Headers) -> Option<Self> {
        let &Headers { source, destination, transport } = headers;
        let is_tcp = matches!(transport, Transport::Tcp(_));
        let leg = Self { sender, next, source, destination, is_tcp };
        (is_tcp || transport == Transport::Udp).then_some(leg)
    }

    pub fn ports(&self) -> [u16; 2] {
        [self.source.port(), self.destination.port()]
    }
}
