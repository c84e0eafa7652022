//! The table of addresses, and the routes that each brings with it. IPv4 follows Linux's `__inet_insert_ifa` and
//! `fib_add_ifaddr`, and IPv6 its `inet6_addr_add`. No address is ever tentative.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::cmp::Reverse;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use tidelock_protocol::Instant;

use super::prefix::leading_bits;
use super::{Entry, Insertion, NextHop, Prefix, Route, RouteKind, Routing, scope, table};
use crate::Error;

/// Linux's `IP6_RT_PRIO_ADDRCONF`.
const V6_PREFIX_METRIC: u32 = 256;

#[derive(Clone, PartialEq, Eq)]
pub struct Address {
    pub interface: u32,
    pub local: IpAddr,
    /// The other end of a point-to-point link, or else the same as `local`.
    pub peer: IpAddr,
    pub prefix_bits: u8,
    pub broadcast: Option<Ipv4Addr>,
    pub scope: u8,
    /// Linux's `IFA_F_*`, of which those below have an effect.
    pub flags: u32,
    /// An IPv4 address's name, if that isn't its interface's.
    pub label: Option<Box<str>>,
    /// That of the route to its network, or zero.
    pub metric: u32,
    pub preferred_until: Instant,
    pub valid_until: Instant,
}

impl Address {
    /// An earlier IPv4 address of the interface is in the same network.
    pub const SECONDARY: u32 = 0x1;
    /// Its preferred lifetime is over, so IPv6 takes it for a source only if there is no other.
    pub const DEPRECATED: u32 = 0x20;
    pub const NO_PREFIX_ROUTE: u32 = 0x200;

    pub fn new(interface: u32, local: IpAddr, prefix_bits: u8) -> Self {
        Self {
            interface,
            local,
            peer: local,
            prefix_bits,
            broadcast: None,
            scope: scope_of(local),
            flags: 0,
            label: None,
            metric: 0,
            preferred_until: Instant::NEVER,
            valid_until: Instant::NEVER,
        }
    }

    pub fn network(&self) -> Prefix {
        Prefix::around(if self.local.is_ipv4() { self.peer } else { self.local }, self.prefix_bits)
    }

    /// When it is next deprecated or deleted.
    pub(super) fn next_expiry(&self) -> Instant {
        if self.is_deprecated() {
            self.valid_until
        } else {
            self.preferred_until.min(self.valid_until)
        }
    }

    fn is_deprecated(&self) -> bool {
        self.flags & Self::DEPRECATED != 0
    }

    /// Whether the two may bring one and the same route. A secondary address brings none to its network.
    fn may_share_routes_with(&self, other: &Self) -> bool {
        self.interface == other.interface
            && (self.local == other.local
                || self.peer == other.peer
                || self.broadcast.is_some() && self.broadcast == other.broadcast
                || !self.is_secondary() && self.network() == other.network())
    }

    fn is_secondary(&self) -> bool {
        self.flags & Self::SECONDARY != 0
    }

    fn shares_network_with(&self, other: &Self) -> bool {
        self.interface == other.interface && self.network() == other.network()
    }
}

/// The scope that follows from an address alone.
fn scope_of(address: IpAddr) -> u8 {
    match address {
        _ if address.is_loopback() => scope::HOST,
        IpAddr::V6(v6) if super::has_link_scope(v6) => scope::LINK,
        IpAddr::V6(v6) if v6.segments()[0] & 0xffc0 == 0xfec0 => scope::SITE,
        _ => scope::UNIVERSE,
    }
}

impl Routing {
    pub fn addresses_on(&self, interface: u32) -> impl Iterator<Item = &Address> {
        self.addresses.iter().filter(move |address| address.interface == interface)
    }

    pub fn is_on_ethernet(&self, address: IpAddr) -> bool {
        let mut routes = self.covering(table::LOCAL, address);
        routes.any(|route| {
            route.kind == RouteKind::Local && route.hop.interface == super::ETHERNET_INDEX
        })
    }

    /// The widest of `eth0`'s networks that has this broadcast address. The limited broadcast has none.
    pub(crate) fn subnet_of_broadcast(&self, group: IpAddr) -> Option<Prefix> {
        let is_its = |own: &&Address| {
            own.network().last() == group || own.broadcast.is_some_and(|given| given == group)
        };
        let all = self.addresses_on(super::ETHERNET_INDEX).filter(is_its).map(Address::network);
        all.filter(|_| group != Ipv4Addr::BROADCAST).min_by_key(|network| network.bits)
    }

    /// With `replaces`, an address that is there already gets the new lifetimes.
    pub fn add_address(&mut self, mut new: Address, replaces: bool) -> Result<(), Error> {
        let interface = self.interface(new.interface).ok_or(Error::NoDevice)?;
        let is_v4 = new.local.is_ipv4();
        if !is_v4 && interface.mtu < super::MIN_V6_MTU {
            return Err(Error::Invalid);
        } else if !is_v4 && !interface.settings.has_ipv6 {
            return Err(Error::AccessDenied);
        }
        let is_same = |old: &Address| {
            (old.interface, old.local) == (new.interface, new.local)
                && (!is_v4 || old.network() == new.network())
        };
        if let Some(place) = self.addresses.iter().position(is_same) {
            replaces.then_some(()).ok_or(Error::Exists)?;
            let old = &mut self.addresses[place];
            (old.preferred_until, old.valid_until) = (new.preferred_until, new.valid_until);
            old.flags = old.flags & !Address::DEPRECATED | new.flags & Address::DEPRECATED;
            let renewed = old.clone();
            self.note(Entry::Address(renewed), false);
            return Ok(());
        }
        if is_v4 && new.local.is_unspecified() {
            return Ok(());
        }
        let is_misplaced = new.local.is_loopback() && !interface.is_loopback();
        if !is_v4 && (new.local.is_unspecified() || new.local.is_multicast() || is_misplaced) {
            return Err(Error::AddressNotAvailable);
        }
        if !is_v4 || new.local.is_loopback() {
            new.scope = scope_of(new.local);
        }
        new.flags &= !Address::SECONDARY;
        if let Some(primary) = self.primary_for(&new) {
            (primary.scope == new.scope).then_some(()).ok_or(Error::Invalid)?;
            new.flags |= Address::SECONDARY;
        }
        let place = self.place_for(&new);
        self.addresses.insert(place, new.clone());
        self.note(Entry::Address(new.clone()), false);
        self.add_routes_of(&new);
        Ok(())
    }

    fn primary_for(&self, address: &Address) -> Option<&Address> {
        let mut all = self.addresses.iter().filter(|other| !other.is_secondary());
        address.local.is_ipv4().then(|| all.find(|other| other.shares_network_with(address)))?
    }

    /// IPv4's primary addresses come first, the nearer scopes before the wider. For IPv6 it is the wider
    /// scopes, and then the newest.
    fn place_for(&self, new: &Address) -> usize {
        let goes_before = |old: &Address| match new.local {
            IpAddr::V4(_) => !new.is_secondary() && (old.is_secondary() || new.scope > old.scope),
            IpAddr::V6(_) => new.scope <= old.scope,
        };
        let is_alike = |old: &Address| {
            (old.interface, old.local.is_ipv4()) == (new.interface, new.local.is_ipv4())
        };
        let place = self.addresses.iter().position(|old| is_alike(old) && goes_before(old));
        place.unwrap_or(self.addresses.len())
    }

    /// Removes the first address that `is_meant`.
    pub fn remove_address(&mut self, is_meant: impl Fn(&Address) -> bool) -> Result<(), Error> {
        let place = self.addresses.iter().position(is_meant).ok_or(Error::AddressNotAvailable)?;
        self.remove_address_at(place);
        Ok(())
    }

    pub(super) fn remove_addresses(&mut self, is_meant: impl Fn(&Address) -> bool) {
        while self.remove_address(&is_meant).is_ok() {}
    }

    /// A primary address takes its secondary ones with it, unless the first of those is promoted.
    pub(super) fn remove_address_at(&mut self, place: usize) {
        let gone = self.addresses[place].clone();
        let follows = |other: &Address| {
            other.is_secondary() && !gone.is_secondary() && other.shares_network_with(&gone)
        };
        if !self.in_force(gone.interface, |settings| settings.promotes_secondaries) {
            self.remove_addresses(follows);
        }
        let (mut orphans, mut heirs) = (
            self.routes_of(&gone),
            Vec::from_iter(self.addresses.iter().filter(|it| follows(it)).cloned()),
        );
        self.addresses.retain(|other| *other != gone);
        if let Some(heir) = heirs.first_mut() {
            self.addresses.retain(|other| other != heir);
            heir.flags &= !Address::SECONDARY;
            self.addresses.insert(self.place_for(heir), heir.clone());
        }
        for other in self.addresses.iter().filter(|other| other.may_share_routes_with(&gone)) {
            let needed = self.routes_of(other);
            orphans.retain(|orphan| !needed.contains(orphan));
        }
        self.note(Entry::Address(gone.clone()), true);
        // The attachment chooses the source of some.
        let is_like = |route: &Route, orphan: &Route| {
            route.to == orphan.to
                && Route { source: orphan.source, ..route.clone() } == *orphan
                && (route.source == orphan.source || route.kind == RouteKind::Unicast)
        };
        for orphan in orphans {
            self.remove_routes(|route| is_like(route, &orphan));
        }
        if self.owner_of(gone.local).is_none() {
            self.forget_source(gone.local);
        }
        if let Some(heir) = heirs.first() {
            self.note(Entry::Address(heir.clone()), false);
        }
        for heir in &heirs {
            self.add_routes_of(heir);
        }
        if gone.local.is_ipv4() && !self.addresses_on(gone.interface).any(|it| it.local.is_ipv4()) {
            self.drop_v4_routes_by(gone.interface, scope::NOWHERE);
        }
    }

    /// An IPv4 route goes with its preferred source. An IPv6 route only loses it.
    fn forget_source(&mut self, source: IpAddr) {
        if source.is_ipv4() {
            self.remove_routes(|route| route.source == Some(source));
        }
        for route in &mut self.routes {
            route.source.take_if(|preferred| *preferred == source);
        }
    }

    pub(super) fn add_routes_of(&mut self, address: &Address) {
        if address.local.is_ipv6() {
            self.add_multicast_route(address.interface);
        }
        for route in self.routes_of(address) {
            // Another address may have brought the same route.
            _ = self.insert_route(route, Insertion::APPEND);
        }
    }

    pub(super) fn add_multicast_route(&mut self, index: u32) {
        if self
            .interface(index)
            .is_some_and(|interface| interface.is_up && !interface.is_loopback())
        {
            let groups = Prefix::around(Ipv6Addr::from_bits(u128::MAX).into(), 8);
            let route = kernel_route(RouteKind::Multicast, groups, index);
            _ = self.insert_route(Route { metric: V6_PREFIX_METRIC, ..route }, Insertion::APPEND);
        }
    }

    /// The routes that an address needs while its interface is as it is now.
    fn routes_of(&self, address: &Address) -> Vec<Route> {
        let Some(interface) = self.interface(address.interface) else { return Vec::new() };
        let source = self.primary_for(address).map(|primary| primary.local);
        let route = |kind, to| Route { source, ..kernel_route(kind, to, interface.index) };
        let mut routes = Vec::from([route(RouteKind::Local, Prefix::host(address.local))]);
        if !interface.is_up {
            return routes;
        }
        let (network, metric) = (address.network(), address.metric);
        let is_routed = address.flags & Address::NO_PREFIX_ROUTE == 0;
        if address.local.is_ipv6() {
            let metric = if metric == 0 { V6_PREFIX_METRIC } else { metric };
            let peer = Some(Prefix::host(address.peer)).filter(|_| address.peer != address.local);
            let own = Some(network).filter(|_| is_routed && !address.local.is_loopback());
            let networks = own.into_iter().chain(peer);
            routes.extend(networks.map(|to| Route { metric, ..route(RouteKind::Unicast, to) }));
            return routes;
        }
        let broadcast = |to: IpAddr| route(RouteKind::Broadcast, Prefix::host(to));
        routes.extend(
            address.broadcast.filter(|to| !to.is_broadcast()).map(|to| broadcast(to.into())),
        );
        if !network.address.is_unspecified()
            && !address.is_secondary()
            && network != Prefix::host(address.local)
        {
            let kind = if interface.is_loopback() { RouteKind::Local } else { RouteKind::Unicast };
            routes.extend(is_routed.then(|| Route { metric, ..route(kind, network) }));
            routes.extend((network.bits < 31).then(|| broadcast(network.last())));
        }
        routes
    }

    /// The source of an IPv4 packet that goes by `interface` towards `near`, on a route with this `reach`:
    /// Linux's `inet_select_addr`.
    pub(super) fn v4_source(&self, interface: u32, near: IpAddr, reach: u8) -> Option<IpAddr> {
        let is_fit = |it: &&Address| it.local.is_ipv4() && !it.is_secondary() && it.scope <= reach;
        let own = || self.addresses_on(interface).filter(is_fit);
        let others = self.interfaces.iter().flat_map(|other| self.addresses_on(other.index));
        let mut others = others.filter(is_fit).filter(|address| address.scope != scope::LINK);
        let neighbouring = own().find(|address| address.network().contains(near));
        neighbouring.or_else(|| own().next()).or_else(|| others.next()).map(|it| it.local)
    }

    /// The source of an IPv6 packet that goes by `interface`: RFC 6724, section 5, rules 1 to 3, 5, 6 and 8.
    pub(super) fn v6_source(&self, interface: u32, destination: IpAddr) -> Option<IpAddr> {
        let reach = scope_of(destination);
        let is_unique_local = |address| leading_bits(address) >> 121 == 0x7e;
        let stays_on_interface = destination.is_multicast() || reach >= scope::LINK;
        let all = self.interfaces.iter().flat_map(|each| self.addresses_on(each.index));
        let candidates = all.filter(|address| {
            address.local.is_ipv6() && (address.interface == interface || !stays_on_interface)
        });
        let best = candidates.min_by_key(|address| {
            let shared = (leading_bits(address.local) ^ leading_bits(destination)).leading_zeros();
            Reverse((
                address.local == destination,
                if address.scope <= reach {
                    (true, address.scope)
                } else {
                    (false, !address.scope)
                },
                !address.is_deprecated(),
                address.interface == interface,
                is_unique_local(address.local) == is_unique_local(destination),
                shared.min(address.prefix_bits.into()),
            ))
        });
        best.map(|address| address.local)
    }
}

fn kernel_route(kind: RouteKind, to: Prefix, interface: u32) -> Route {
    let (table, reach) = match kind {
        RouteKind::Unicast => (table::MAIN, scope::LINK),
        RouteKind::Local => (table::LOCAL, scope::HOST),
        _ => (table::LOCAL, scope::LINK),
    };
    let scope = if to.address.is_ipv4() { reach } else { scope::UNIVERSE };
    Route {
        kind,
        table,
        scope,
        protocol: Route::BY_KERNEL,
        hop: NextHop::by(interface),
        ..Route::to(to)
    }
}
