//! A stack's interfaces, addresses, routes and rules: tables that guests can change as on Linux.
//!
//! Numbers that guests see, such as scopes and tables, are Linux's. Every change is also noted as a [`Change`], in
//! the order in which Linux announces it. [`lookup`] says which way a packet takes.

mod addresses;
mod attachment;
mod interfaces;
mod lookup;
mod next_hops;
mod prefix;
mod routes;
mod rules;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::cell::Cell;
use core::net::IpAddr;

use tidelock_protocol::{Instant, Span};

pub use self::addresses::Address;
pub use self::attachment::{Attachment, GATEWAY_V4, GATEWAY_V6};
pub use self::interfaces::{
    ALL_INTERFACES, ETHERNET_INDEX, Interface, InterfaceKind, LOOPBACK_INDEX, MIN_V6_MTU,
    NEW_INTERFACES, Settings, TunnelMode,
};
pub use self::lookup::{Exit, Query, Way};
pub use self::next_hops::{NextHopObject, Target};
pub use self::prefix::{Prefix, has_link_scope};
pub use self::routes::{Insertion, NextHop, Route, RouteKind, table};
pub use self::rules::{Rule, RuleAction};
use crate::PerFamily;

/// How far an address or a route reaches. A higher number is nearer.
pub mod scope {
    pub const UNIVERSE: u8 = 0;
    pub const SITE: u8 = 200;
    pub const LINK: u8 = 253;
    pub const HOST: u8 = 254;
    pub const NOWHERE: u8 = 255;
}

/// Linux's `mtu_expires`.
const PATH_MTU_LIFETIME: Span = Span::from_secs(600);
/// Linux's `min_pmtu`.
const MIN_V4_PATH_MTU: u32 = 552;

/// An entry of a table as it now is, or as it was when it went.
#[derive(Clone)]
pub enum Entry {
    Interface(Interface),
    Address(Address),
    Route(Route),
    Rule(Rule),
    NextHop(NextHopObject),
}

#[derive(Clone)]
pub struct Change {
    pub entry: Entry,
    pub is_gone: bool,
    /// Nobody has asked for it, and the address is only deprecated.
    pub is_deprecation: bool,
}

/// What a packet needs comes first, so that it touches few cache lines.
#[repr(C)]
pub struct Routing {
    /// The last answer of [`Self::way`].
    latest: Cell<Option<(Query, Way)>>,
    /// See [`Self::find_exceptions`].
    exceptions: Option<lookup::Exceptions>,
    /// The attachment's addresses, while the host has them.
    primary: PerFamily<Option<IpAddr>>,
    /// When an address or a path's MTU next runs out, or the link comes back.
    next_expiry: Instant,
    /// Whether any interface checks the way back to a packet's source.
    filters_sources: bool,
    /// Whether `eth0` is up and has a carrier.
    has_link: bool,
    /// Whether `eth0` has lost its link or has moved, since that was last asked.
    has_lost_link: bool,
    attachment: Attachment,
    /// By [`Route::key`], and then in the order in which they are tried.
    routes: Vec<Route>,
    /// For each length of prefix above zero that a route has ever had, the bit below it.
    lengths: PerFamily<u128>,
    /// By index.
    interfaces: Vec<Interface>,
    /// Those of one interface and family are in Linux's order.
    addresses: Vec<Address>,
    /// By priority. `None` until a guest has changed them.
    rules: Option<Vec<Rule>>,
    next_hop_objects: BTreeMap<u32, NextHopObject>,
    /// What routers have told us, and until when we believe it.
    path_mtus: BTreeMap<IpAddr, (u32, Instant)>,
    /// The same, by that time.
    path_mtu_ends: BTreeSet<(Instant, IpAddr)>,
    /// When `eth0` gets its link back, after a move.
    attaches_at: Instant,
    last_index: u32,
    settings_of_all: Settings,
    settings_of_new: Settings,
    changes: Vec<Change>,
}

impl Routing {
    pub fn attachment(&self) -> &Attachment {
        &self.attachment
    }

    /// Whether packets can pass `eth0`.
    #[inline]
    pub(crate) fn has_link(&self) -> bool {
        self.has_link
    }

    #[inline]
    pub(crate) fn take_link_loss(&mut self) -> bool {
        core::mem::take(&mut self.has_lost_link)
    }

    pub(crate) fn take_changes(&mut self) -> Vec<Change> {
        core::mem::take(&mut self.changes)
    }

    fn note(&mut self, entry: Entry, is_gone: bool) {
        self.changes.push(Change { entry, is_gone, is_deprecation: false });
    }

    /// Renews all that is derived from the tables. Every change must be followed by it.
    pub(crate) fn settle(&mut self) {
        self.latest.set(None);
        let had_link = self.has_link;
        self.has_link = self.interface(ETHERNET_INDEX).is_some_and(Interface::is_running);
        self.has_lost_link |= had_link && !self.has_link;
        self.exceptions = self.find_exceptions();
        let Attachment { v4, v6, .. } = self.attachment;
        let own = |address| Some(address).filter(|&address| self.owner_of(address).is_some());
        self.primary = PerFamily { v4: own(v4.into()), v6: own(v6.into()) };
        let mut filters =
            self.interfaces.iter().map(|it| self.in_force(it.index, |it| it.reverse_path_filter));
        self.filters_sources = filters.any(|mode| mode != 0);
        let addresses = self.addresses.iter().map(Address::next_expiry);
        let ends = addresses.chain(self.path_mtu_ends.first().map(|&(until, _)| until));
        self.next_expiry = ends.fold(self.attaches_at, Instant::min);
    }

    /// A router has said that packets for `destination` may have at most `mtu` bytes. Returns whether that is news.
    pub(crate) fn lower_path_mtu(&mut self, now: Instant, destination: IpAddr, mtu: u32) -> bool {
        let mtu = mtu.max(if destination.is_ipv4() { MIN_V4_PATH_MTU } else { MIN_V6_MTU });
        let is_lower = self.way(Query::to(destination)).is_ok_and(|way| mtu < way.mtu);
        if is_lower {
            let until = now + PATH_MTU_LIFETIME;
            if let Some((_, old)) = self.path_mtus.insert(destination, (mtu, until)) {
                self.path_mtu_ends.remove(&(old, destination));
            }
            self.path_mtu_ends.insert((until, destination));
        }
        is_lower
    }

    /// Forgets one path's MTU that has run out, if there is one, and returns its destination.
    pub(crate) fn forget_path_mtu(&mut self, now: Instant) -> Option<IpAddr> {
        self.path_mtu_ends.first().filter(|(until, _)| *until <= now)?;
        let (_, destination) = self.path_mtu_ends.pop_first()?;
        self.path_mtus.remove(&destination);
        Some(destination)
    }

    /// The MTU that has been discovered for `destination`, and when it is forgotten.
    pub fn path_mtu(&self, destination: IpAddr) -> Option<(u32, Instant)> {
        self.path_mtus.get(&destination).copied()
    }

    #[inline]
    pub(crate) fn next_expiry(&self) -> Instant {
        self.next_expiry
    }

    pub(crate) fn expire(&mut self, now: Instant) {
        while let Some(place) = self.addresses.iter().position(|old| old.valid_until <= now) {
            self.remove_address_at(place);
        }
        while let Some(old) = self.addresses.iter_mut().find(|old| old.next_expiry() <= now) {
            old.flags |= Address::DEPRECATED;
            let entry = Entry::Address(old.clone());
            self.changes.push(Change { entry, is_gone: false, is_deprecation: true });
        }
        if self.attaches_at <= now {
            self.attaches_at = Instant::NEVER;
            self.attach();
        }
    }
}
