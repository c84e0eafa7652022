//! A host's two interfaces, loopback and its link, and which of them a packet takes.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use tidelock_protocol::packet::MTU;
use tidelock_protocol::world::{ipv6_for, link_local_for};

use crate::Error;

pub const LOOPBACK_MTU: usize = 65_536;
const LOOPBACK_BROADCAST: Ipv4Addr = Ipv4Addr::new(127, 255, 255, 255);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Route {
    Loopback,
    /// Out of the stack, but over no link.
    Resolver,
    Link,
}

impl Route {
    pub fn mtu(self, destination: IpAddr) -> usize {
        match self {
            // IPv4's length field holds one less.
            Self::Loopback => LOOPBACK_MTU - usize::from(destination.is_ipv4()),
            Self::Resolver | Self::Link => MTU,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Addresses {
    pub v4: Ipv4Addr,
    pub v6: Ipv6Addr,
    pub secondary: Option<Ipv4Addr>,
    /// The name server's. It may be a loopback address, as in a container.
    pub resolver: Option<Ipv4Addr>,
    /// Of the link's /24, unless a host has that address.
    pub subnet_broadcast: Option<Ipv4Addr>,
}

impl Addresses {
    pub fn is_broadcast(&self, address: IpAddr) -> bool {
        let IpAddr::V4(address) = address else { return false };
        address.is_broadcast()
            || address == LOOPBACK_BROADCAST
            || Some(address) == self.subnet_broadcast
    }

    pub fn is_resolver(&self, address: IpAddr) -> bool {
        self.resolver.is_some_and(|resolver| address == resolver)
    }

    pub fn is_group(&self, address: IpAddr) -> bool {
        address.is_multicast() || self.is_broadcast(address)
    }

    pub fn is_own(&self, address: IpAddr) -> bool {
        match address {
            IpAddr::V4(v4) => v4 == self.v4 || v4.is_loopback() || Some(v4) == self.secondary,
            IpAddr::V6(v6) => {
                v6 == self.v6
                    || v6.is_loopback()
                    || v6 == link_local_for(self.v4)
                    || Some(v6) == self.secondary.map(ipv6_for)
            }
        }
    }

    /// A multicast or broadcast may be sent by `lo` in spite of this, and is often sent both ways.
    pub fn route(&self, destination: IpAddr) -> Route {
        if self.is_resolver(destination) {
            Route::Resolver
        } else if self.is_own(destination) {
            Route::Loopback
        } else {
            Route::Link
        }
    }

    /// Whether only the default route of IPv4 leads to `destination`.
    pub fn needs_v4_gateway(&self, destination: IpAddr) -> bool {
        let IpAddr::V4(to) = destination else { return false };
        let is_neighbour = |own: Ipv4Addr| own.octets()[..3] == to.octets()[..3];
        !(self.is_own(destination)
            || self.is_group(destination)
            || is_neighbour(self.v4)
            || self.secondary.is_some_and(is_neighbour))
    }

    pub fn mtu(&self, destination: IpAddr) -> usize {
        self.route(destination).mtu(destination)
    }

    /// The source address whose scope is that of `destination`: RFC 6724, section 5, rule 2.
    pub fn v6_towards(&self, destination: Ipv6Addr) -> Ipv6Addr {
        if has_link_scope(destination) { link_local_for(self.v4) } else { self.v6 }
    }

    /// The source and the true destination of a packet from a socket bound to `local`.
    pub fn ends(
        &self,
        local: IpAddr,
        mut destination: SocketAddr,
    ) -> Result<(IpAddr, SocketAddr), Error> {
        let (loopback, own): (IpAddr, IpAddr) = match destination {
            SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST.into(), self.v4.into()),
            SocketAddr::V6(to) => (Ipv6Addr::LOCALHOST.into(), self.v6_towards(*to.ip()).into()),
        };
        let chosen = Some(local).filter(|local| !local.is_unspecified() && !self.is_group(*local));
        if chosen
            .is_some_and(|local| local.is_ipv4() != destination.is_ipv4() || !self.is_own(local))
        {
            return Err(Error::NetworkUnreachable);
        }
        if destination.ip().is_unspecified() {
            destination.set_ip(chosen.filter(IpAddr::is_ipv4).unwrap_or(loopback));
        }
        let is_by_lo = destination.ip().is_loopback() && !self.is_resolver(destination.ip());
        let source = chosen.unwrap_or(if is_by_lo { loopback } else { own });
        let stays_home = self.is_own(destination.ip()) || self.is_group(destination.ip());
        if source.is_loopback() && source != own && !stays_home {
            return Err(if source.is_ipv4() { Error::Invalid } else { Error::NetworkUnreachable });
        }
        Ok((source, destination))
    }
}

/// Whether an address means something only on one link, or only on one interface: RFC 4007.
pub fn has_link_scope(address: Ipv6Addr) -> bool {
    address.is_unicast_link_local() || (address.is_multicast() && address.segments()[0] & 0xf <= 2)
}
