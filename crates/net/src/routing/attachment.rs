//! The tables that a host boots with, which follow from how the scenario attaches it to the network.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::cell::Cell;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use tidelock_protocol::Instant;
use tidelock_protocol::packet::MTU;
use tidelock_protocol::world::ipv6_for;

use super::prefix::is_link_local;
use super::{
    Address, ETHERNET_INDEX, Insertion, Interface, InterfaceKind, LOOPBACK_INDEX, NextHop, Prefix,
    Route, RouteKind, Routing, Settings,
};
use crate::PerFamily;

/// The next hops of the default routes. They are link-local, since hosts may have every address of a /24.
pub const GATEWAY_V4: Ipv4Addr = Ipv4Addr::new(169, 254, 0, 1);
pub const GATEWAY_V6: Ipv6Addr = Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 1);

#[derive(Clone)]
pub struct Attachment {
    pub v4: Ipv4Addr,
    pub v6: Ipv6Addr,
    /// The name server's address, whose packets leave the stack and cross no link. It may be a
    /// loopback address, as in a container.
    pub resolver: Option<Ipv4Addr>,
    /// The next hop of IPv4's default route, which stands for the rest of the network.
    pub gateway: Ipv4Addr,
    /// More addresses of `eth0`, each with its IPv6 form. Only a socket that asks for one sends from it.
    pub secondaries: Vec<Ipv4Addr>,
    /// Whether the last address of the /24 is its broadcast address, and not a host's.
    pub has_broadcast: bool,
    /// Whether `eth0` has IPv6. `lo` always has.
    pub has_ipv6: bool,
    /// Of the host's line, whose far end turns a longer packet away.
    pub mtu: u32,
    /// Whether the host passes on packets that aren't for itself.
    pub is_router: bool,
}

impl Attachment {
    pub fn new(v4: Ipv4Addr, v6: Ipv6Addr) -> Self {
        Self {
            v4,
            v6,
            resolver: None,
            gateway: GATEWAY_V4,
            secondaries: Vec::new(),
            has_broadcast: false,
            has_ipv6: true,
            mtu: MTU as u32,
            is_router: false,
        }
    }
}

impl Routing {
    pub(crate) fn new(attachment: Attachment) -> Self {
        let [a, b, c, d] = attachment.v4.octets();
        let settings =
            Settings { forwards: PerFamily::both(attachment.is_router), ..Settings::USUAL };
        let new = |index, name, kind| Interface::new(index, name, kind, settings);
        let loopback =
            Interface { mtu: 65_536, ..new(LOOPBACK_INDEX, "lo", InterfaceKind::Loopback) };
        let ethernet = Interface {
            mtu: attachment.mtu,
            settings: Settings { has_ipv6: attachment.has_ipv6, ..settings },
            // Locally administered, and as unique as the host's address.
            hardware_address: [2, 0, a, b, c, d],
            ..new(ETHERNET_INDEX, "eth0", InterfaceKind::Ethernet)
        };
        let mut routing = Self {
            latest: Cell::new(None),
            exceptions: None,
            primary: PerFamily::both(None),
            next_expiry: Instant::NEVER,
            attachment,
            routes: Vec::new(),
            lengths: PerFamily::both(0),
            interfaces: Vec::from([loopback, ethernet]),
            addresses: Vec::new(),
            rules: None,
            next_hop_objects: BTreeMap::new(),
            path_mtus: BTreeMap::new(),
            path_mtu_ends: BTreeSet::new(),
            attaches_at: Instant::NEVER,
            last_index: ETHERNET_INDEX,
            settings_of_all: settings,
            settings_of_new: settings,
            filters_sources: false,
            has_link: false,
            has_lost_link: false,
            changes: Vec::new(),
        };
        routing.change_interface(LOOPBACK_INDEX, |loopback| loopback.is_up = true);
        routing.attach();
        routing.changes = Vec::new();
        routing.routes.shrink_to_fit();
        routing.addresses.shrink_to_fit();
        routing.settle();
        routing
    }

    /// Gives `eth0` other addresses and another gateway, as a new lease does. From `now` until `back` it has neither,
    /// and no carrier. Other interfaces stay as they are.
    pub(crate) fn reattach(&mut self, attachment: Attachment, now: Instant, back: Instant) {
        self.change_interface(ETHERNET_INDEX, |ethernet| ethernet.has_carrier = back <= now);
        self.remove_routes(|route| route.hop.interface == ETHERNET_INDEX && route.is_default());
        self.remove_addresses(|address| address.interface == ETHERNET_INDEX);
        (self.path_mtus, self.path_mtu_ends) = Default::default();
        (self.attachment, self.attaches_at, self.has_lost_link) = (attachment, back, true);
        self.expire(now);
    }

    /// The tables after a reboot, which doesn't end a time without a carrier.
    pub(crate) fn rebooted(&self, now: Instant) -> Self {
        let mut routing = Self::new(self.attachment.clone());
        if (now..Instant::NEVER).contains(&self.attaches_at) {
            routing.reattach(self.attachment.clone(), now, self.attaches_at);
            routing.changes = Vec::new();
            routing.settle();
        }
        routing
    }

    /// What a guest has left in the tables may be in the way of an entry, which is then left out.
    pub(super) fn attach(&mut self) {
        let Attachment { v4, v6, gateway, has_broadcast, .. } = self.attachment;
        let secondaries = self.attachment.secondaries.clone();
        self.change_interface(ETHERNET_INDEX, |ethernet| {
            (ethernet.is_up, ethernet.has_carrier) = (true, true)
        });
        self.add_automatic_addresses(ETHERNET_INDEX);
        for own in [v4].into_iter().chain(secondaries.iter().copied()) {
            let broadcast = Some(own | Ipv4Addr::from_bits(0xff));
            let address = Address { broadcast, ..Address::new(ETHERNET_INDEX, own.into(), 24) };
            _ = self.add_address(address, false);
        }
        // Linux lists the newest IPv6 address first.
        for own in secondaries.iter().rev().map(|&own| ipv6_for(own)).chain([v6]) {
            _ = self.add_address(Address::new(ETHERNET_INDEX, own.into(), 64), false);
        }
        for gateway in [IpAddr::from(gateway), GATEWAY_V6.into()] {
            let is_on_link = gateway == GATEWAY_V4;
            let hop = NextHop { gateway: Some(gateway), is_on_link, ..NextHop::by(ETHERNET_INDEX) };
            let route =
                Route { hop, protocol: Route::BY_BOOT, ..Route::to(Prefix::around(gateway, 0)) };
            _ = self.add_route(route, Insertion::APPEND);
        }
        self.routes.retain(|route| {
            let is_ours = has_broadcast && Prefix::around(v4.into(), 24).contains(route.to.address);
            route.kind != RouteKind::Broadcast || route.hop.interface != ETHERNET_INDEX || is_ours
        });
        for route in self.routes.iter_mut().filter(|route| route.hop.interface == ETHERNET_INDEX) {
            if route.kind == RouteKind::Unicast && !is_link_local(route.to.address) {
                route.source = Some(if route.to.address.is_ipv4() { v4.into() } else { v6.into() });
            }
        }
    }
}
