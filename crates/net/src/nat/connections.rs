//! The connections that no mapping has begun: those of forwarded ports, and those of strangers whom a mapping's filter has
//! let in. As in Linux's connection tracking, the first packet decides the translation, and all later ones get the same.

use alloc::collections::BTreeMap;
use core::net::{Ipv4Addr, SocketAddr};

use tidelock_protocol::Instant;
use tidelock_protocol::world::ipv4_for;

use super::session::Session;

/// Each protocol has ports of its own, in each family.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExternalPort {
    pub protocol: u8,
    pub is_ipv6: bool,
    pub port: u16,
}

/// A connection's ends as the outside sees them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct OuterEnds {
    pub external: ExternalPort,
    pub remote: SocketAddr,
}

/// A connection's ends as the inside sees them. The remote port is the true one, unless another connection has these ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct InnerEnds {
    pub protocol: u8,
    pub internal: SocketAddr,
    pub remote: SocketAddr,
}

pub struct Connection {
    pub inner: InnerEnds,
    /// A stranger's connection passes only for as long as the mapping's filter lets it.
    pub is_forwarded: bool,
    pub session: Session,
}

#[derive(Default)]
pub struct Connections {
    by_outer: BTreeMap<OuterEnds, Connection>,
    by_inner: BTreeMap<InnerEnds, OuterEnds>,
}

impl Connections {
    pub fn at(&mut self, now: Instant, outer: OuterEnds) -> Option<&mut Connection> {
        self.by_outer.get_mut(&outer).filter(|connection| connection.session.is_alive(now))
    }

    pub fn outer_ends(&self, now: Instant, inner: InnerEnds) -> Option<OuterEnds> {
        self.by_inner
            .get(&inner)
            .copied()
            .filter(|outer| self.by_outer[outer].session.is_alive(now))
    }

    /// Whether a connection leads from the `external` port to any endpoint but `internal`.
    pub fn use_for_another(
        &self,
        now: Instant,
        external: ExternalPort,
        internal: SocketAddr,
    ) -> bool {
        let first = OuterEnds { external, remote: (Ipv4Addr::UNSPECIFIED, 0).into() };
        let all = self.by_outer.range(first..).take_while(|(outer, _)| outer.external == external);
        { all }.any(|(_, other)| other.session.is_alive(now) && other.inner.internal != internal)
    }

    /// Replaces the connections that have either pair of ends.
    pub fn insert(&mut self, outer: OuterEnds, connection: Connection) {
        self.remove(outer);
        if let Some(old) = self.by_inner.insert(connection.inner, outer) {
            self.by_outer.remove(&old);
        }
        self.by_outer.insert(outer, connection);
    }

    pub fn remove(&mut self, outer: OuterEnds) {
        if let Some(old) = self.by_outer.remove(&outer) {
            self.by_inner.remove(&old.inner);
        }
    }

    pub fn forget_expired(&mut self, now: Instant) {
        self.retain(|connection| connection.session.is_alive(now));
    }

    pub fn forget_host(&mut self, address: Ipv4Addr) {
        self.retain(|connection| ipv4_for(connection.inner.internal.ip()) != Some(address));
    }

    fn retain(&mut self, is_kept: impl Fn(&Connection) -> bool) {
        self.by_outer.retain(|_, connection| is_kept(connection));
        self.by_inner.retain(|_, outer| self.by_outer.contains_key(outer));
    }
}
