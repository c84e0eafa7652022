//! Which way a packet takes: Linux's `ip_route_output_key_hash_rcu` and `ip6_route_output`.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use super::prefix::leading_bits;
use super::{
    ETHERNET_INDEX, GATEWAY_V6, InterfaceKind, LOOPBACK_INDEX, NextHop, Prefix, Route, RouteKind,
    Routing, RuleAction, scope, table,
};
use crate::{Error, Family};

/// IPv4 networks, each with its mask.
pub(super) type Exceptions = [[u32; 2]; 5];

/// Where a packet leaves the IP layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It comes straight back in.
    Loopback,
    /// Out of the stack, but over no link.
    Resolver,
    Link,
    /// Into the queue that the program behind [`Way::interface`] reads.
    Tunnel,
    /// It is dropped: by a dummy interface, or since its connection has lost its route or its address.
    Nowhere,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Query {
    pub destination: IpAddr,
    pub source: Option<IpAddr>,
    /// The interface that the packet must go by, or zero.
    pub interface: u32,
    /// The interface that it has come by, or zero if it is the host's own.
    pub arrival: u32,
    /// `SO_MARK`.
    pub mark: u32,
}

impl Query {
    pub fn to(destination: IpAddr) -> Self {
        Self { destination, source: None, interface: 0, arrival: 0, mark: 0 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Way {
    pub exit: Exit,
    pub kind: RouteKind,
    /// For one of the host's own addresses, the interface that has it.
    pub interface: u32,
    /// The longest packet that the path is known to take, and that the interface takes.
    pub mtu: u32,
    pub interface_mtu: u32,
    /// The route's `advmss`, or zero.
    pub advertised_mss: u32,
    pub source: IpAddr,
    pub has_gateway: bool,
    /// The neighbour that gets the packet. `None` leaves it to the network to find the destination.
    pub neighbour: Option<IpAddr>,
}

impl Way {
    pub const NOWHERE: Self = Self {
        exit: Exit::Nowhere,
        kind: RouteKind::Unreachable,
        interface: 0,
        mtu: tidelock_protocol::packet::MTU as u32,
        interface_mtu: tidelock_protocol::packet::MTU as u32,
        advertised_mss: 0,
        source: IpAddr::V4(Ipv4Addr::UNSPECIFIED),
        has_gateway: false,
        neighbour: None,
    };

    pub fn is_for_group(&self) -> bool {
        matches!(self.kind, RouteKind::Broadcast | RouteKind::Multicast)
    }
}

impl Routing {
    /// Says whether `address` is the host's own, a broadcast address or a multicast group.
    #[inline]
    pub fn kind_of(&self, address: IpAddr) -> Option<RouteKind> {
        if self.primary.towards(address) == Some(address) {
            Some(RouteKind::Local)
        } else if address.is_multicast() {
            Some(RouteKind::Multicast)
        } else if address == Ipv4Addr::BROADCAST {
            Some(RouteKind::Broadcast)
        } else {
            self.covering(table::LOCAL, address).next().map(|route| route.kind)
        }
    }

    pub fn is_own(&self, address: IpAddr) -> bool {
        self.kind_of(address) == Some(RouteKind::Local)
    }

    pub fn is_group(&self, address: IpAddr) -> bool {
        matches!(self.kind_of(address), Some(RouteKind::Broadcast | RouteKind::Multicast))
    }

    /// The index of the interface that has `address` as its own.
    pub fn owner_of(&self, address: IpAddr) -> Option<u32> {
        let mut routes = self.covering(table::LOCAL, address);
        routes.find(|route| route.kind == RouteKind::Local).map(|route| route.hop.interface)
    }

    /// Whether `rp_filter` drops a packet that has come by the interface `arrival`: Linux's `fib_validate_source`.
    #[inline]
    pub(crate) fn filters(&self, source: IpAddr, destination: IpAddr, arrival: u32) -> bool {
        if !self.filters_sources
            || source.is_ipv6()
            || source.is_unspecified()
            || self.is_resolver(source)
        {
            return false;
        }
        let answer = Query {
            source: Some(destination).filter(|&to| !self.is_group(to)),
            ..Query::to(source)
        };
        match (self.in_force(arrival, |it| it.reverse_path_filter), self.route(&answer)) {
            (0, _) => false,
            (1, Ok((back, _))) => !back.uses(arrival),
            (_, back) => back.is_err(),
        }
    }

    /// Whether IPv4's tables are other than plain, so that a packet's way may depend on its source.
    pub(crate) fn may_route_by_source(&self) -> bool {
        self.exceptions.is_none()
    }

    /// `accept_local`: whether a packet from one of the host's own IPv4 addresses may come by the interface `arrival`.
    pub(crate) fn accepts_own_source(&self, arrival: u32) -> bool {
        self.in_force(arrival, |settings| settings.accepts_local)
    }

    pub fn is_resolver(&self, address: IpAddr) -> bool {
        self.attachment.resolver.is_some_and(|resolver| address == resolver)
    }

    /// The route that the rules lead to, and which of its hops the packet takes.
    pub fn route(&self, query: &Query) -> Result<(&Route, NextHop), Error> {
        self.route_within(query, scope::UNIVERSE)
    }

    /// The same, of the routes whose scope is no wider than `reach`.
    pub(super) fn route_within(
        &self,
        query: &Query,
        reach: u8,
    ) -> Result<(&Route, NextHop), Error> {
        let rules = self.rules(Family::of(query.destination));
        for rule in rules.filter(|rule| self.applies(rule, query)) {
            match rule.action {
                RuleAction::LookUp => {}
                RuleAction::Blackhole => return Err(Error::Invalid),
                RuleAction::Unreachable => return Err(Error::NetworkUnreachable),
                RuleAction::Prohibit => return Err(Error::AccessDenied),
            }
            let mut routes =
                self.covering(rule.table, query.destination).filter(|route| route.scope >= reach);
            let found = routes.find_map(|route| Some((route, choose_hop(route, query)?)));
            let Some((route, hop)) = found.filter(|(route, _)| route.kind != RouteKind::Throw)
            else {
                continue;
            };
            route.kind.error().map_or(Ok(()), Err)?;
            if rule.suppressed_bits.is_none_or(|bits| u32::from(route.to.bits) > bits) {
                return Ok((route, hop));
            }
        }
        Err(Error::NetworkUnreachable)
    }

    #[inline]
    pub fn way(&self, query: Query) -> Result<Way, Error> {
        let is_excepted =
            |to: u32, all: &Exceptions| all.iter().any(|&[network, mask]| to & mask == network);
        // All ordinary destinations share a key, which names an interface that can't exist.
        let key = match (query.destination, &self.exceptions) {
            (IpAddr::V4(to), Some(all))
                if query.interface == 0
                    && !to.is_unspecified()
                    && !is_excepted(to.to_bits(), all) =>
            {
                Query { destination: Ipv4Addr::UNSPECIFIED.into(), interface: u32::MAX, ..query }
            }
            _ => query,
        };
        match self.latest.get() {
            Some((asked, way)) if asked == key => Ok(way),
            _ => self.find_way(query).inspect(|&way| self.latest.set(Some((key, way)))),
        }
    }

    /// Returns the few networks outside which all IPv4 destinations have one and the same way, if there are such. So a
    /// host that sends to many peers looks up only the first.
    pub(super) fn find_exceptions(&self) -> Option<Exceptions> {
        let mut defaults = self.routes.iter().filter(|route| route.is_default());
        let is_plain = |route: &Route| {
            route.to.address.is_ipv6() || route.hop.gateway.is_some() && route.more_hops.is_empty()
        };
        if self.rules.is_some() || !self.path_mtus.is_empty() || !defaults.all(is_plain) {
            return None;
        }
        let as_bits =
            |to: Prefix| [to.address, to.netmask()].map(|it| (leading_bits(it) >> 96) as u32);
        let groups = as_bits(Prefix::around(Ipv4Addr::BROADCAST.into(), 3));
        let (mut all, mut count): (Exceptions, _) = ([groups; _], 1);
        let narrow = self
            .routes
            .iter()
            .map(|route| route.to)
            .filter(|to| to.address.is_ipv4() && to.bits > 0);
        for new @ [network, mask] in
            narrow.chain(self.attachment.resolver.map(|it| Prefix::host(it.into()))).map(as_bits)
        {
            if !all.iter().any(|&[old, old_mask]| old_mask <= mask && network & old_mask == old) {
                *all.get_mut(count)? = new;
                count += 1;
            }
        }
        Some(all)
    }

    fn find_way(&self, mut query: Query) -> Result<Way, Error> {
        let Query { destination, source, arrival, .. } = query;
        let is_own_packet = arrival == 0;
        if is_own_packet && source.is_some_and(|source| !self.is_own(source)) {
            return Err(Error::NetworkUnreachable);
        }
        if self.is_resolver(destination) {
            let source = source.or(self.primary.v4).unwrap_or(Ipv4Addr::LOCALHOST.into());
            let (exit, kind, interface) = (Exit::Resolver, RouteKind::Unicast, ETHERNET_INDEX);
            let interface = if destination.is_loopback() { LOOPBACK_INDEX } else { interface };
            return Ok(Way { exit, kind, interface, source, has_gateway: true, ..Way::NOWHERE });
        }
        // A name server's stack may have a loopback address for its own, and must answer from it.
        let is_from_loopback =
            source.is_some_and(|it| it.is_loopback() && it != self.attachment.v4);
        let is_for_any_link = destination.is_multicast() || destination == Ipv4Addr::BROADCAST;
        if is_from_loopback && self.is_group(destination) {
            query.interface = LOOPBACK_INDEX;
        } else if is_for_any_link && destination.is_ipv4() && query.interface == 0 {
            query.interface = source.and_then(|source| self.owner_of(source)).unwrap_or(0);
        }
        let is_named = query.interface != 0;
        if is_named && !self.interface(query.interface).ok_or(Error::NoDevice)?.is_up {
            return Err(Error::NetworkUnreachable);
        }
        // For IPv4, Linux takes any destination to be on the link of an interface that is named.
        let assumed = Route {
            hop: NextHop::by(query.interface),
            scope: if query.interface == LOOPBACK_INDEX { scope::HOST } else { scope::LINK },
            ..Route::to(Prefix::host(destination))
        };
        let (route, hop) = match self.route(&query) {
            Err(_) if is_named && (destination.is_ipv4() || is_from_loopback) => {
                (&assumed, assumed.hop)
            }
            found => found?,
        };
        let way = self.way_by(&query, route, hop)?;
        if is_from_loopback && way.exit != Exit::Loopback {
            return Err(if destination.is_ipv4() {
                Error::Invalid
            } else {
                Error::NetworkUnreachable
            });
        }
        Ok(way)
    }

    fn way_by(&self, query: &Query, route: &Route, hop: NextHop) -> Result<Way, Error> {
        let destination = query.destination;
        let kind = match route.kind {
            RouteKind::Local => RouteKind::Local,
            other => {
                self.kind_of(destination).filter(|&it| it != RouteKind::Local).unwrap_or(other)
            }
        };
        let by = if kind == RouteKind::Local { LOOPBACK_INDEX } else { hop.interface };
        let interface = self.interface(by).ok_or(Error::NetworkUnreachable)?;
        let exit = match interface.kind {
            InterfaceKind::Loopback => Exit::Loopback,
            InterfaceKind::Ethernet => Exit::Link,
            InterfaceKind::Dummy => Exit::Nowhere,
            InterfaceKind::Tunnel(_) => Exit::Tunnel,
        };
        if destination.is_ipv6() && exit == Exit::Loopback && kind == RouteKind::Unicast {
            return Err(Error::NetworkUnreachable);
        }
        let gateway = hop.gateway.filter(|_| kind == RouteKind::Unicast);
        let source = match query.source.or(route.source) {
            Some(source) => source,
            None if kind == RouteKind::Local => destination,
            None if destination.is_ipv4() => {
                let near = gateway.unwrap_or(destination);
                let source = self.v4_source(hop.interface, near, route.scope);
                source.unwrap_or(Ipv4Addr::UNSPECIFIED.into())
            }
            None => match self.v6_source(hop.interface, destination) {
                None if query.arrival == 0 => return Err(Error::AddressNotAvailable),
                source => source.unwrap_or(Ipv6Addr::UNSPECIFIED.into()),
            },
        };
        // IPv4's length field holds one less than the MTU of `lo`.
        let interface_mtu = interface.mtu.min(65_536 - u32::from(destination.is_ipv4()));
        let learnt = self.path_mtu(destination).filter(|_| query.arrival == 0).map(|it| it.0);
        let limits = learnt.into_iter().chain(Some(route.mtu).filter(|&mtu| mtu != 0));
        let is_the_network = |gateway| gateway == self.attachment.gateway || gateway == GATEWAY_V6;
        Ok(Way {
            exit,
            kind,
            interface: hop.interface,
            mtu: limits.fold(interface_mtu, u32::min),
            interface_mtu,
            advertised_mss: route.advertised_mss,
            source,
            has_gateway: gateway.is_some(),
            neighbour: match gateway {
                Some(gateway) if is_the_network(gateway) => None,
                other => other.or(Some(destination)),
            },
        })
    }
}

/// The packets between two addresses all take the same hop, as by Linux's default `fib_multipath_hash_policy`.
fn choose_hop(route: &Route, query: &Query) -> Option<NextHop> {
    let is_for_any = query.interface == 0 || route.kind.error().is_some();
    let mut hops = route.hops().filter(|hop| is_for_any || hop.interface == query.interface);
    if route.more_hops.is_empty() {
        return hops.next().copied();
    }
    let shares = hops.flat_map(|hop| core::iter::repeat_n(*hop, usize::from(hop.extra_weight) + 1));
    let ends =
        leading_bits(query.destination) ^ query.source.map_or(0, leading_bits).rotate_left(64);
    let hash = ((ends >> 96 ^ ends >> 64 ^ ends >> 32 ^ ends) as u32).wrapping_mul(0x9e37_79b9);
    let count = shares.clone().count();
    { shares }.nth((hash as usize * count) >> 32)
}
