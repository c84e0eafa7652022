//! From a socket and the address that it asks for, to the ends of its packets and their way.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use super::Stack;
use crate::routing::{Exit, Query, RouteKind, Way};
use crate::{Error, LOOPBACK_INDEX, Outgoing, SocketId};

impl Stack {
    /// Returns the way, which has the source, and the true destination.
    pub(super) fn ends(
        &self,
        id: SocketId,
        outgoing: &Outgoing,
        mut destination: SocketAddr,
    ) -> Result<(Way, SocketAddr), Error> {
        let (socket, routing) = (&self.sockets[id], &self.routing);
        let is_specified = |address: &IpAddr| !address.is_unspecified();
        let asked = outgoing.source.map(|source| source.to_canonical()).filter(is_specified);
        if asked.is_some_and(|source| source.is_ipv6() && !routing.is_own(source)) {
            return Err(Error::Invalid);
        }
        let source = asked.or(Some(socket.source_towards(destination.ip())).filter(is_specified));
        let mut source = source.filter(|&source| !routing.is_group(source));
        let is_multicast = destination.ip().is_multicast();
        if source.is_none() && is_multicast && destination.is_ipv4() {
            source = Some(socket.options.multicast_source.into()).filter(is_specified);
        }
        if source.is_some_and(|source| source.is_ipv4() != destination.is_ipv4()) {
            return Err(Error::NetworkUnreachable);
        }
        if destination.ip().is_unspecified() {
            destination.set_ip(match destination {
                SocketAddr::V4(_) => source.unwrap_or(Ipv4Addr::LOCALHOST.into()),
                SocketAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
            });
        }
        let query = socket.query(source, destination.ip());
        let preferred = socket.options.multicast_interface.towards(destination.ip());
        let choices =
            [outgoing.interface, query.interface, if is_multicast { preferred } else { 0 }];
        let interface = choices.into_iter().find(|&index| index != 0).unwrap_or(0);
        let mut way = self.way_for(Query { interface, ..query }, socket.options.device)?;
        if let source @ Some(_) = self.source_for_tenant(socket.options.tenant, way.source) {
            way = self.way_for(Query { interface, source, ..query }, socket.options.device)?;
        }
        if way.kind == RouteKind::Broadcast && !socket.options.broadcast {
            return Err(Error::AccessDenied);
        }
        if socket.shuns_gateways(outgoing) && way.has_gateway && destination.is_ipv4() {
            return Err(Error::NetworkUnreachable);
        }
        Ok((way, destination))
    }

    /// Where Linux would send a packet between `lo` and another interface's address, this refuses. `device` is the
    /// interface that the socket is bound to, or zero.
    fn way_for(&self, query: Query, device: u32) -> Result<Way, Error> {
        let Query { destination, interface, source, .. } = query;
        if interface == 0 {
            return self.routing.way(query);
        }
        let is_by_lo = interface == LOOPBACK_INDEX;
        match self.routing.kind_of(destination) {
            Some(RouteKind::Local) if !matches!(destination, IpAddr::V6(it) if it.is_unicast_link_local()) => {
                let way = self.routing.way(Query { interface: 0, ..query })?;
                [0, way.interface].contains(&device).then_some(way)
            }
            Some(RouteKind::Broadcast | RouteKind::Multicast) if is_by_lo => {
                let may_cast = destination.is_ipv4() && source.is_none_or(|it| it.is_loopback());
                may_cast.then(|| self.routing.way(query)).transpose()?
            }
            _ if is_by_lo => None,
            _ => Some(self.routing.way(query)?),
        }
        .ok_or(if destination.is_ipv4() { Error::OtherInterface } else { Error::NetworkUnreachable })
    }

    /// The index of the only interface by which [`Self::send_datagram`] could send, if it named none. There is none
    /// for the host's own address and for groups, which `lo` reaches too.
    pub fn only_interface(&self, id: SocketId, outgoing: &Outgoing) -> Option<u32> {
        let (header, _, way) =
            self.route_datagram(id, &Outgoing { interface: 0, ..*outgoing }).ok()?;
        match header.destination {
            to if to.is_loopback() => Some(LOOPBACK_INDEX),
            _ if way.exit == Exit::Loopback || way.is_for_group() => None,
            _ => Some(way.interface),
        }
    }
}
