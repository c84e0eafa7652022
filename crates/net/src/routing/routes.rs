//! The tables of routes, and the checks that a new route must pass: Linux's `fib_create_info` and
//! `fib_table_insert` for IPv4, and its `fib6_nh_init` and `fib6_add_rt2node` for IPv6.

use alloc::boxed::Box;
use core::cmp::Reverse;
use core::net::IpAddr;
use core::ops::Range;

use super::prefix::{is_link_local, leading_bits};
use super::{Entry, LOOPBACK_INDEX, Prefix, Query, Routing, scope};
use crate::Error;

/// The tables that Linux has rules for from the start.
pub mod table {
    pub const DEFAULT: u32 = 253;
    pub const MAIN: u32 = 254;
    pub const LOCAL: u32 = 255;
}

/// Linux's `IP6_RT_PRIO_USER`.
const V6_DEFAULT_METRIC: u32 = 1024;

/// Numbered as Linux's `RTN_*`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum RouteKind {
    Unicast = 1,
    Local = 2,
    Broadcast = 3,
    Multicast = 5,
    Blackhole = 6,
    Unreachable = 7,
    Prohibit = 8,
    /// The look-up goes on with the next rule.
    Throw = 9,
}

impl RouteKind {
    pub fn numbered(number: u8) -> Option<Self> {
        use RouteKind::*;
        let all = [Unicast, Local, Broadcast, Multicast, Blackhole, Unreachable, Prohibit, Throw];
        all.into_iter().find(|&kind| kind as u8 == number)
    }

    /// What a sender is told, if such a route leads nowhere.
    pub fn error(self) -> Option<Error> {
        match self {
            Self::Blackhole => Some(Error::Invalid),
            Self::Unreachable => Some(Error::HostUnreachable),
            Self::Prohibit => Some(Error::AccessDenied),
            Self::Throw => Some(Error::NetworkUnreachable),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NextHop {
    /// Zero if there is none, or if it is yet to follow from the gateway.
    pub interface: u32,
    /// That of an IPv4 route may be an IPv6 address.
    pub gateway: Option<IpAddr>,
    /// The gateway counts as a neighbour, whatever the routes say.
    pub is_on_link: bool,
    /// Its share of a route with several, less one.
    pub extra_weight: u8,
}

impl NextHop {
    pub fn by(interface: u32) -> Self {
        Self { interface, gateway: None, is_on_link: false, extra_weight: 0 }
    }
}

#[derive(Clone, PartialEq, Eq)]
pub struct Route {
    pub to: Prefix,
    pub table: u32,
    pub metric: u32,
    pub kind: RouteKind,
    pub scope: u8,
    pub protocol: u8,
    pub hop: NextHop,
    /// Those that share the traffic with `hop`.
    pub more_hops: Box<[NextHop]>,
    /// The number of the object that its hops come from, or zero.
    pub next_hop_id: u32,
    /// The source that it prefers.
    pub source: Option<IpAddr>,
    /// Its own limits, or zero.
    pub mtu: u32,
    pub advertised_mss: u32,
}

/// What to do about routes that have the same destination and metric: the flags of a netlink request.
#[derive(Clone, Copy)]
pub struct Insertion {
    pub creates: bool,
    pub is_exclusive: bool,
    pub replaces: bool,
    pub appends: bool,
}

impl Insertion {
    pub const APPEND: Self =
        Self { creates: true, is_exclusive: false, replaces: false, appends: true };
}

/// The family, the table and the destination, in the order of Linux's listings.
type Key = (bool, u32, u128, Reverse<u8>);

fn key(table: u32, to: Prefix) -> Key {
    let place = if to.address.is_ipv4() { to.address } else { to.last() };
    (to.address.is_ipv6(), table, leading_bits(place), Reverse(to.bits))
}

impl Route {
    /// Who has made a route: Linux's `RTPROT_KERNEL` and `RTPROT_BOOT`.
    pub const BY_KERNEL: u8 = 2;
    pub const BY_BOOT: u8 = 3;

    /// A route of the main table that has no next hop yet.
    pub fn to(to: Prefix) -> Self {
        Self {
            to,
            table: table::MAIN,
            metric: 0,
            kind: RouteKind::Unicast,
            scope: scope::UNIVERSE,
            protocol: 0,
            hop: NextHop::by(0),
            more_hops: Box::default(),
            next_hop_id: 0,
            source: None,
            mtu: 0,
            advertised_mss: 0,
        }
    }

    pub fn hops(&self) -> impl Iterator<Item = &NextHop> + Clone {
        [&self.hop].into_iter().chain(&self.more_hops)
    }

    pub fn uses(&self, interface: u32) -> bool {
        self.hops().any(|hop| hop.interface == interface)
    }

    pub(super) fn is_default(&self) -> bool {
        self.to.bits == 0
    }

    fn key(&self) -> Key {
        key(self.table, self.to)
    }

    /// Whether IPv6 makes one route with several hops of two such routes.
    fn may_share(&self) -> bool {
        self.hop.gateway.is_some() && self.next_hop_id == 0
    }
}

impl Routing {
    /// In the order of Linux's listings.
    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    /// Where the routes to exactly `to` are, or would be.
    fn places(&self, table: u32, to: Prefix) -> Range<usize> {
        let wanted = key(table, to);
        let first = self.routes.partition_point(|route| route.key() < wanted);
        let equal = self.routes[first..].iter().take_while(|route| route.key() == wanted);
        first..first + equal.count()
    }

    /// The routes of `table` that lead to `destination`, the best first.
    pub(super) fn covering(&self, table: u32, destination: IpAddr) -> impl Iterator<Item = &Route> {
        let mut left = Some(self.lengths.towards(destination));
        let lengths = core::iter::from_fn(move || {
            let bits = 128 - left?.leading_zeros();
            left = left.filter(|_| bits > 0).map(|left| left ^ 1 << (bits - 1));
            Some(bits as u8)
        });
        lengths.flat_map(move |bits| {
            &self.routes[self.places(table, Prefix::around(destination, bits))]
        })
    }

    pub fn add_route(&mut self, mut route: Route, insertion: Insertion) -> Result<(), Error> {
        let masked = Prefix::around(route.to.address, route.to.bits);
        if route.to.address.is_ipv4() {
            let least_scope = match route.kind {
                RouteKind::Local => scope::HOST,
                RouteKind::Broadcast => scope::LINK,
                _ => scope::UNIVERSE,
            };
            let has_needless_hop = route.kind.error().is_some() && route.hop != NextHop::by(0);
            let has_scope = (least_scope..=scope::HOST).contains(&route.scope);
            if masked != route.to || has_needless_hop || !has_scope {
                return Err(Error::Invalid);
            }
        } else {
            (route.to, route.scope) = (masked, scope::UNIVERSE);
            route.metric = if route.metric == 0 { V6_DEFAULT_METRIC } else { route.metric };
            route.protocol = if route.protocol == 0 { Route::BY_BOOT } else { route.protocol };
            if route.kind.error().is_some() {
                route.hop = NextHop::by(LOOPBACK_INDEX);
            }
        }
        if route.next_hop_id != 0 {
            route = self.with_hops_of_object(route).ok_or(Error::Invalid)?;
        } else if route.kind.error().is_none() {
            route.hop = self.complete(&route, route.hop)?;
            let more_hops = route.more_hops.iter().map(|&hop| self.complete(&route, hop));
            route.more_hops = more_hops.collect::<Result<_, _>>()?;
        }
        let is_its_own = route.kind == RouteKind::Local && route.source == Some(route.to.address);
        if route.source.is_some_and(|source| !is_its_own && self.owner_of(source).is_none()) {
            return Err(Error::Invalid);
        }
        self.insert_route(route, insertion)
    }

    /// Checks a next hop, and finds its interface if it names none.
    pub(super) fn complete(&self, route: &Route, mut hop: NextHop) -> Result<NextHop, Error> {
        let is_v4 = route.to.address.is_ipv4();
        if !is_v4 && hop.interface != 0 {
            self.interface(hop.interface).ok_or(Error::NoDevice)?;
        }
        match hop.gateway {
            None if hop.is_on_link && is_v4 => return Err(Error::Invalid),
            None => {}
            Some(_) if route.scope == scope::HOST => return Err(Error::Invalid),
            Some(gateway) => hop.interface = self.interface_for(route, hop, gateway)?,
        }
        let interface = self.interface(hop.interface).ok_or(Error::NoDevice)?;
        if !is_v4 && interface.mtu < super::MIN_V6_MTU {
            Err(Error::NoDevice)
        } else if !is_v4 && !interface.settings.has_ipv6 {
            Err(Error::AccessDenied)
        } else if !interface.is_up && route.scope != scope::HOST {
            Err(Error::NetworkDown)
        } else {
            Ok(hop)
        }
    }

    fn interface_for(&self, route: &Route, hop: NextHop, gateway: IpAddr) -> Result<u32, Error> {
        let is_named = |other: &&Route| hop.interface == 0 || other.uses(hop.interface);
        let tables = [route.table, table::LOCAL, table::MAIN];
        let tables = &tables[usize::from(route.table == table::MAIN)..];
        let ways = || tables.iter().flat_map(|&table| self.covering(table, gateway));
        if gateway.is_ipv6() {
            let is_own = match is_link_local(gateway) {
                true => self.addresses_on(hop.interface).any(|own| own.local == gateway),
                false => self.owner_of(gateway).is_some(),
            };
            let interface = match ways().find(is_named) {
                _ if is_own || gateway.is_multicast() => return Err(Error::Invalid),
                _ if is_link_local(gateway) || hop.is_on_link => hop.interface,
                Some(way) if way.hop.gateway.is_none() && way.kind.error().is_none() => {
                    way.hop.interface
                }
                _ => return Err(Error::HostUnreachable),
            };
            return Some(interface).filter(|&index| index > LOOPBACK_INDEX).ok_or(Error::Invalid);
        }
        if hop.is_on_link {
            let is_down = self.interface(hop.interface).is_none_or(|interface| !interface.is_up);
            let is_valid =
                route.scope < scope::LINK && (is_down || self.kind_of(gateway).is_none());
            return is_valid.then_some(hop.interface).ok_or(Error::Invalid);
        }
        let reach = (route.scope + 1).max(scope::LINK);
        let query = Query { interface: hop.interface, ..Query::to(gateway) };
        let mut own_table =
            self.covering(route.table, gateway).filter(|_| route.table != table::MAIN);
        let in_own_table = own_table.find(|way| way.scope >= reach && is_named(way));
        match in_own_table
            .map_or_else(|| Ok(self.route_within(&query, reach)?.0), Ok::<_, Error>)?
        {
            Route { kind: RouteKind::Unicast | RouteKind::Local, hop, .. } => Ok(hop.interface),
            other => Err(other.kind.error().unwrap_or(Error::Invalid)),
        }
    }

    pub(super) fn insert_route(&mut self, mut new: Route, how: Insertion) -> Result<(), Error> {
        let all = self.places(new.table, new.to);
        let count = |up_to: fn(&u32, &u32) -> bool| {
            let routes = &self.routes[all.clone()];
            all.start + routes.partition_point(|old| up_to(&old.metric, &new.metric))
        };
        let (rivals, is_v4) = (count(u32::lt)..count(u32::le), new.to.address.is_ipv4());
        let find =
            |is_it: &dyn Fn(&Route) -> bool| rivals.clone().find(|&at| is_it(&self.routes[at]));
        let is_same_hop =
            |old: &NextHop| (old.interface, old.gateway) == (new.hop.interface, new.hop.gateway);
        let twin = find(&|old| if is_v4 { *old == new } else { old.hops().any(is_same_hop) });
        let alike = find(&|old| is_v4 || old.may_share() == new.may_share());
        if how.is_exclusive && !rivals.is_empty() {
            return Err(Error::Exists);
        } else if how.replaces && !rivals.is_empty() {
            if let Some(twin) = twin.filter(|_| is_v4) {
                return (twin == rivals.start).then_some(()).ok_or(Error::Exists);
            }
            self.routes[alike.unwrap_or(rivals.start)] = new.clone();
        } else if twin.is_some() {
            return Err(Error::Exists);
        } else if !how.creates && (is_v4 || how.replaces) {
            return Err(Error::NoEntry);
        } else if let Some(place) = alike.filter(|_| !is_v4 && new.may_share()) {
            let old = &mut self.routes[place];
            old.more_hops = old.more_hops.iter().chain(new.hops()).copied().collect();
            new = old.clone();
        } else {
            let place = if how.appends || !is_v4 { rivals.end } else { rivals.start };
            self.routes.insert(place, new.clone());
        }
        if let Some(bit) = new.to.bits.checked_sub(1) {
            *self.lengths.towards_mut(new.to.address) |= 1 << bit;
        }
        self.note(Entry::Route(new), false);
        Ok(())
    }

    /// Removes the first route that has all that `pattern` gives, in which a zero stands for anything. So do
    /// the scope `NOWHERE`, and any kind unless it `has_kind`. Of an IPv6 route it may remove only some hops.
    pub fn remove_route(&mut self, pattern: &Route, has_kind: bool) -> Result<(), Error> {
        let (to, is_v4) =
            (Prefix::around(pattern.to.address, pattern.to.bits), pattern.to.address.is_ipv4());
        if is_v4 && to != pattern.to {
            return Err(Error::Invalid);
        }
        let is_named = |hop: &NextHop| {
            pattern.hops().any(|named| {
                [0, hop.interface].contains(&named.interface)
                    && [None, hop.gateway].contains(&named.gateway)
            })
        };
        let has_v4_details = |route: &Route| {
            (!has_kind || route.kind == pattern.kind)
                && [scope::NOWHERE, route.scope].contains(&pattern.scope)
                && [None, route.source].contains(&pattern.source)
                && [0, route.mtu].contains(&pattern.mtu)
                && is_named(&route.hop)
        };
        let is_meant = |route: &Route| {
            [0, route.metric].contains(&pattern.metric)
                && [0, route.next_hop_id].contains(&pattern.next_hop_id)
                && [0, route.protocol].contains(&pattern.protocol)
                && if is_v4 { has_v4_details(route) } else { route.hops().any(is_named) }
        };
        let mut places = self.places(pattern.table, to);
        let place = places.find(|&place| is_meant(&self.routes[place])).ok_or(Error::NoRoute)?;
        let whole = self.routes.remove(place);
        let goes = |hop: &NextHop| is_v4 || pattern.hop.gateway.is_none() || is_named(hop);
        self.routes.splice(place..place, without(&whole, goes));
        self.note(Entry::Route(without(&whole, |hop| !goes(hop)).unwrap_or(whole)), true);
        Ok(())
    }

    pub(super) fn remove_routes(&mut self, is_meant: impl Fn(&Route) -> bool) {
        while let Some(place) = self.routes.iter().position(&is_meant) {
            let gone = self.routes.remove(place);
            self.note(Entry::Route(gone), true);
        }
    }

    /// Takes `interface` out of the IPv4 routes that reach further than `spared`, and announces nothing.
    pub(super) fn drop_v4_routes_by(&mut self, interface: u32, spared: u8) {
        let routes = core::mem::take(&mut self.routes).into_iter().filter_map(|route| {
            let is_struck = route.to.address.is_ipv4() && route.scope < spared;
            without(&route, |hop| is_struck && hop.interface == interface)
        });
        self.routes = routes.collect();
    }
}

/// `route` with the hops that remain, unless none does.
fn without(route: &Route, is_gone: impl Fn(&NextHop) -> bool) -> Option<Route> {
    let mut hops = route.hops().copied().filter(|hop| !is_gone(hop));
    Some(Route { hop: hops.next()?, more_hops: hops.collect(), ..route.clone() })
}
