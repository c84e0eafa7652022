//! The scenario, resolved for one seed, as one flat read-only table.
//!
//! The engine builds the table once and maps it into every guest, so no host holds a copy of
//! anything global. All network faults are already in it, as a timeline of [`Conditions`] for each
//! host: a host looks up what is in force, and nobody has to tell it when something changes.
//!
//! The table is a [`Header`] and then the slices of a [`World`], in the order of its fields.

mod builder;
pub mod chaos;
mod conditions;
pub mod container;
mod cue;
mod evidence;
mod fork;
pub mod lifecycle;
pub mod network;
mod plan;
mod reach;
mod scrape;
pub mod strike;
pub mod zone;

use core::mem::offset_of;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unalign};

pub use self::builder::{HostEntry, WorldBuilder};
pub use self::conditions::{Chance, Conditions, Impairment, Link, Path, Route};
pub use self::cue::{CROWDED_SPAN, Cue};
pub use self::evidence::{LinkEffect, LinkPart, MetChange};
pub use self::fork::ForkPlan;
use self::network::Lan;
pub use self::plan::{
    CURRENT_ADDRESSES, Damage, DiskFault, FileOwner, FileSource, HostFault, HostPlan, PlannedFile,
    ProcessPlan, Reseed, Shutdown, SocketBuffer, TimedFault,
};
pub use self::scrape::Scrape;
use crate::{HostId, Instant, Span, prefetch};

/// Where guests see the folder that holds the scenario.
pub const SCENARIO_FOLDER: &str = "/scenario";

/// Where guests see the hosts' working directories, each named after its host.
pub const HOSTS_FOLDER: &str = "/scenario/run/hosts";

/// The name of the files to which programs write their assertions. They are ordinary files, as the
/// programs' libraries insist, but each write to one also goes into the trace.
pub const ASSERTIONS_NAME: &str = "sdk.jsonl";

/// A host's IPv6 address is this 96-bit prefix, then its IPv4 address.
pub const IPV6_PREFIX: Ipv6Addr = Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 0);
/// Its link-local address is this prefix, then its IPv4 address.
const LINK_LOCAL_PREFIX: Ipv6Addr = Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 0);

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    seed: u64,
    stop_time: Instant,
    lossless_until: Instant,
    /// What the times of faults count from. It is never, while they wait for readiness.
    fault_origin: Instant,
    /// From here on no fault is in force on a link, wherever the origin has put it.
    calm_from: Instant,
    hosts: u32,
    nodes: u32,
    conditions: u32,
    /// How many of the hosts have a counted process.
    counted_hosts: u32,
    hosts_behind_nats: u32,
    /// One for each host, and one for each secondary or spare address.
    addresses: u32,
    /// Among the blobs: the zone, after it the cues, and last the table of [`World::edge_between`] if there are such edges.
    zone: Extent,
}

/// A part of one of the table's slices.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Extent {
    start: u32,
    end: u32,
}

impl Extent {
    fn of<T>(self, slice: &[T]) -> &[T] {
        &slice[self.start as usize..self.end as usize]
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct HostRow {
    /// The host's timeline is this, and then the `changes`.
    first: Conditions,
    changes: Extent,
    address: u32,
    node: u32,
    min_latency_out: Span,
    min_latency_in: Span,
    name: Extent,
    plan: Extent,
    lan: u32,
    /// The NAT that the host is behind, or [`NO_GATEWAY`].
    gateway: HostId,
}

const NO_GATEWAY: HostId = HostId(u32::MAX);

/// Free if its address is zero.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct AddressSlot {
    address: u32,
    host: HostId,
}

/// A view of the table. Passing a [`HostId`] from another world is a bug, and may panic.
#[derive(Clone, Copy)]
pub struct World<'a> {
    header: Header,
    hosts: &'a [Unalign<HostRow>],
    by_name: &'a [Unalign<HostId>],
    /// A hash table, because it is asked about every packet.
    by_address: &'a [Unalign<AddressSlot>],
    routes: &'a [Unalign<Route>],
    conditions: &'a [Unalign<Conditions>],
    /// The end of `conditions`, in a fork that has drawn links anew.
    new_links: &'a [Unalign<Conditions>],
    /// Names and encoded plans.
    blobs: &'a [u8],
}

impl<'a> World<'a> {
    /// Views what [`WorldBuilder::build`] made, at any alignment and with any padding after it.
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        fn take<'a, T: FromBytes + Immutable>(
            bytes: &mut &'a [u8],
            count: u64,
        ) -> Option<&'a [Unalign<T>]> {
            let (rows, rest) = FromBytes::ref_from_prefix_with_elems(bytes, count as usize).ok()?;
            *bytes = rest;
            Some(rows)
        }

        let (header, mut rest) = Header::read_from_prefix(bytes).ok()?;
        let world = Self {
            header,
            hosts: take(&mut rest, header.hosts.into())?,
            by_name: take(&mut rest, header.hosts.into())?,
            by_address: take(&mut rest, address_slots(header.addresses) as u64)?,
            routes: take(&mut rest, u64::from(header.nodes).pow(2))?,
            conditions: take(&mut rest, header.conditions.into())?,
            new_links: &[],
            blobs: rest,
        };
        let changes = world.hosts.last().map_or(0, |row| row.get().changes.end as usize);
        Some(Self { new_links: world.conditions.get(changes..).unwrap_or_default(), ..world })
    }

    /// Whether everything but [`Self::plan`] is safe to ask of a table from an untrusted file.
    pub fn is_sound(&self) -> bool {
        let fits =
            |extent: Extent, length| extent.start <= extent.end && extent.end as usize <= length;
        let row_is_sound = |row: HostRow| {
            row.name.start < row.name.end
                && fits(row.name, self.blobs.len())
                && fits(row.changes, self.conditions.len())
                && row.node < self.header.nodes
                && (row.gateway == NO_GATEWAY || row.gateway.0 < self.header.hosts)
        };
        let firsts = self.hosts.iter().map(|row| row.get().first);
        let conditions = firsts.chain(self.conditions.iter().map(Unalign::get));
        let chances = conditions.flat_map(|now| [now.loss, now.duplication, now.reordering]);
        let mut chances = chances.chain(self.routes.iter().map(|route| route.get().loss));
        self.hosts.iter().all(|row| row_is_sound(row.get()))
            && self.by_name.iter().all(|id| id.get().0 < self.header.hosts)
            && self.by_address.iter().all(|slot| slot.get().host.0 < self.header.hosts)
            && chances.all(|chance| chance <= Chance::ALWAYS)
    }

    pub fn seed(&self) -> u64 {
        self.header.seed
    }

    pub fn stop_time(&self) -> Instant {
        self.header.stop_time
    }

    /// What the times of faults count from, unless that is yet to be decided by the run.
    pub fn fault_origin(&self) -> Option<Instant> {
        Some(self.header.fault_origin).filter(|&origin| origin < Instant::NEVER)
    }

    /// The same world, once the run has decided when its faults begin.
    pub fn with_faults_from(self, fault_origin: Instant) -> Self {
        Self { header: Header { fault_origin, ..self.header }, ..self }
    }

    /// The start of the quiet period, for faults that could not be drawn with it in mind.
    pub fn calm_from(&self) -> Instant {
        self.header.calm_from
    }

    pub fn host_count(&self) -> usize {
        self.hosts.len()
    }

    pub fn has_counted_process(&self) -> bool {
        self.header.counted_hosts > 0
    }

    pub fn hosts(&self) -> impl ExactSizeIterator<Item = HostId> + use<> {
        (0..self.header.hosts).map(HostId)
    }

    pub fn name(&self, host: HostId) -> &'a str {
        core::str::from_utf8(self.row(host).name.of(self.blobs)).unwrap_or_default()
    }

    pub fn ipv4(&self, host: HostId) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.row(host).address)
    }

    pub fn ipv6(&self, host: HostId) -> Ipv6Addr {
        ipv6_for(self.ipv4(host))
    }

    /// The host of this name, in any case.
    pub fn resolve(&self, name: &str) -> Option<HostId> {
        let compare = |host: &Unalign<HostId>| folded(self.name(host.get())).cmp(folded(name));
        self.by_name.binary_search_by(compare).ok().map(|place| self.by_name[place].get())
    }

    pub fn zone(&self) -> zone::Zone<'a> {
        self.shared()
    }

    /// Those of the table of reports, which is the same for all hosts.
    pub fn cues(&self) -> alloc::vec::Vec<Cue<'a>> {
        self.shared::<(zone::Zone<'a>, _)>().1
    }

    fn shared<T: serde::Deserialize<'a> + Default>(&self) -> T {
        let Extent { start, end } = self.header.zone;
        let bytes = self.blobs.get(start as usize..end as usize);
        bytes.and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default()
    }

    pub fn host_at(&self, address: IpAddr) -> Option<HostId> {
        let wanted = low_bits(address)?;
        let slots = probe_order(wanted, self.by_address.len()).map(|at| self.by_address[at].get());
        let mut taken = slots.take_while(|slot| slot.address != 0);
        taken.find(|slot| slot.address == wanted).map(|slot| slot.host)
    }

    pub fn has_hosts_behind_nats(&self) -> bool {
        self.header.hosts_behind_nats > 0
    }

    /// The NAT that `host` is behind.
    pub fn gateway(&self, host: HostId) -> Option<HostId> {
        Some(self.row(host).gateway).filter(|&gateway| gateway != NO_GATEWAY)
    }

    pub fn lan(&self, host: HostId) -> Lan {
        Lan(self.row(host).lan)
    }

    /// The first edge with a bandwidth on the way between two hosts, in a world whose `first_edge` is this.
    pub fn edge_between(
        &self,
        [source, destination]: [HostId; 2],
        first_edge: HostId,
    ) -> Option<HostId> {
        let (shared, nodes) = (self.header.zone.of(self.blobs), self.header.nodes as usize);
        let (table, _) = shared[shared.len() - 2 * nodes * nodes..].as_chunks();
        let place = self.row(source).node as usize * nodes + self.row(destination).node as usize;
        let number = u16::from_le_bytes(table[place]).checked_sub(1)?;
        Some(HostId(first_edge.0 + u32::from(number)))
    }

    /// The other hosts on `host`'s LAN, in order.
    pub fn neighbours(&self, host: HostId) -> impl Iterator<Item = HostId> + use<'a> {
        let (lan, rows) = (self.row(host).lan, self.hosts);
        let candidates = self.hosts().filter(move |&other| other != host && Lan(lan) != Lan::NONE);
        candidates.filter(move |other| rows[other.index()].get().lan == lan)
    }

    /// Whether a packet for `address` is a multicast or a broadcast, and so may reach many hosts.
    pub fn is_group(&self, address: IpAddr) -> bool {
        let ends_a_subnet = matches!(address, IpAddr::V4(v4) if v4.octets()[3] == u8::MAX);
        address.is_multicast() || (ends_a_subnet && self.host_at(address).is_none())
    }

    /// What a packet meets if it leaves `source`'s uplink at `at`.
    pub fn path(&self, source: HostId, destination: HostId, at: Instant) -> Path {
        let (from, to) = (self.conditions(source, at), self.conditions(destination, at));
        let path = Path::through(&from, &self.route(source, destination), &to);
        if self.is_lossless(at) { Path { loss: Chance::NEVER, ..path } } else { path }
    }

    /// Whether the run is still in its first part, in which no packet is lost.
    pub fn is_lossless(&self, at: Instant) -> bool {
        at < self.header.lossless_until
    }

    /// Whether `host`'s conditions are the same at all times.
    pub fn is_steady(&self, host: HostId) -> bool {
        self.row(host).changes.of(self.conditions).is_empty() && self.new_links.is_empty()
    }

    /// The latency of a path that no fault has changed.
    pub fn normal_latency(&self, source: HostId, destination: HostId) -> Span {
        let (from, to) = (self.row(source).first, self.row(destination).first);
        Path::through(&from, &self.route(source, destination), &to).latency
    }

    pub fn link(&self, host: HostId, at: Instant) -> Link {
        self.conditions(host, at).link
    }

    /// `host`'s link as it is at `at`, and after each later change, with the time of that change.
    pub fn links_from(
        &self,
        host: HostId,
        at: Instant,
    ) -> impl Iterator<Item = (Instant, Link)> + Clone + use<'a> {
        let (mut present, later) = self.split_timeline(host, at);
        let mut later =
            self.changes(host, later).skip_while(move |change| change.since <= at).peekable();
        let (row, new, mut next) =
            (&self.hosts[host.index()], self.new_links.get(host.index()), Some(at));
        core::iter::from_fn(move || {
            let (since, new) = (next?, new.map(Unalign::get));
            present = later.next_if(|change| change.since == since).unwrap_or(present);
            let redrawn_at = new.map(|new| new.since).filter(|&redrawn_at| redrawn_at > since);
            next = later.peek().map(|change| change.since).into_iter().chain(redrawn_at).min();
            let new = new.filter(|new| new.since <= since);
            Some((since, new.map_or(present, |new| present.redrawn(&row.get().first, &new)).link))
        })
    }

    /// Every change to `host`'s link, in order. The first is at time zero.
    pub fn timeline(&self, host: HostId) -> impl Iterator<Item = Conditions> + use<'a> {
        let row = self.row(host);
        [row.first].into_iter().chain(self.changes(host, row.changes.of(self.conditions)))
    }

    /// For two different hosts, `min_latency_out(a) + min_latency_in(b)` is more than zero, and
    /// at no time more than the latency of the path from `a` to `b`.
    pub fn min_latency_out(&self, host: HostId) -> Span {
        self.row(host).min_latency_out
    }

    /// See [`Self::min_latency_out`].
    pub fn min_latency_in(&self, host: HostId) -> Span {
        self.row(host).min_latency_in
    }

    /// For [`Self::path`].
    pub fn prefetch_path(&self, source: HostId, destination: Option<HostId>) {
        for host in [source].into_iter().chain(destination) {
            let row = self.hosts.as_ptr().wrapping_add(host.index());
            prefetch::bytes(row, offset_of!(HostRow, min_latency_out));
        }
        prefetch::lines(self.routes.as_ptr(), 1);
    }

    /// For [`Self::host_at`].
    pub fn prefetch_address(&self, address: IpAddr) {
        let first = low_bits(address).and_then(|it| probe_order(it, self.by_address.len()).next());
        first.into_iter().for_each(|at| prefetch::value(&self.by_address[at]));
    }

    /// Decodes the host's plan, so keep the result.
    pub fn plan(&self, host: HostId) -> HostPlan {
        postcard::from_bytes(self.row(host).plan.of(self.blobs)).expect("the builder encoded it")
    }

    fn row(&self, host: HostId) -> HostRow {
        self.hosts[host.index()].get()
    }

    fn route(&self, source: HostId, destination: HostId) -> Route {
        let nodes = self.header.nodes as usize;
        let place = self.row(source).node as usize * nodes + self.row(destination).node as usize;
        self.routes[place].get()
    }

    /// What holds for `host`'s link `at` that time. Its `since` counts from the origin of faults.
    pub fn conditions(&self, host: HostId, at: Instant) -> Conditions {
        let present = self.split_timeline(host, at).0;
        match self.new_link(host) {
            Some(new) if new.since <= at => present.redrawn(&self.row(host).first, &new),
            _ => present,
        }
    }

    /// What is in force at `at`, and the stored changes that come later.
    fn split_timeline(&self, host: HostId, at: Instant) -> (Conditions, &'a [Unalign<Conditions>]) {
        let (row, origin) = (self.row(host), self.header.fault_origin);
        let changes = row.changes.of(self.conditions);
        let has_come = |change: &Unalign<Conditions>| shifted(change.get(), origin).since <= at;
        let (past, later) = changes.split_at(changes.partition_point(has_come));
        (past.last().filter(|_| at < self.header.calm_from).map_or(row.first, Unalign::get), later)
    }

    /// Some of `host`'s stored changes, at the times at which they take effect.
    fn changes(
        &self,
        host: HostId,
        stored: &'a [Unalign<Conditions>],
    ) -> impl Iterator<Item = Conditions> + Clone + use<'a> {
        let Header { fault_origin, calm_from, .. } = self.header;
        let calm = (calm_from < Instant::NEVER)
            .then(|| Conditions { since: calm_from, ..self.row(host).first });
        let changes = stored.iter().map(move |change| shifted(change.get(), fault_origin));
        changes.take_while(move |change| change.since < calm_from).chain(calm)
    }
}

/// The IPv6 address that goes with one of a host's IPv4 addresses.
#[inline]
pub fn ipv6_for(address: Ipv4Addr) -> Ipv6Addr {
    Ipv6Addr::from_bits(IPV6_PREFIX.to_bits() | u128::from(address.to_bits()))
}

/// The link-local IPv6 address of the host that has this primary address.
#[inline]
pub fn link_local_for(address: Ipv4Addr) -> Ipv6Addr {
    Ipv6Addr::from_bits(LINK_LOCAL_PREFIX.to_bits() | u128::from(address.to_bits()))
}

/// The IPv4 address that `address` is, or goes with.
pub fn ipv4_for(address: IpAddr) -> Option<Ipv4Addr> {
    low_bits(address).map(Ipv4Addr::from_bits)
}

fn shifted(change: Conditions, origin: Instant) -> Conditions {
    Conditions { since: origin + (change.since - Instant::ZERO), ..change }
}

/// What a host's IPv4 address and its IPv6 addresses have in common.
fn low_bits(address: IpAddr) -> Option<u32> {
    match address.to_canonical() {
        IpAddr::V4(address) => Some(address.to_bits()),
        IpAddr::V6(address) => {
            let after = |prefix: Ipv6Addr| u32::try_from(address.to_bits() ^ prefix.to_bits()).ok();
            after(IPV6_PREFIX).or_else(|| after(LINK_LOCAL_PREFIX))
        }
    }
}

fn folded(name: &str) -> impl Iterator<Item = u8> {
    name.bytes().map(|byte| byte.to_ascii_lowercase())
}

/// A power of two, with at least half of them free.
fn address_slots(addresses: u32) -> usize {
    (2 * addresses as usize).next_power_of_two()
}

fn probe_order(address: u32, slots: usize) -> impl Iterator<Item = usize> {
    // Fibonacci hashing spreads consecutive addresses evenly.
    let first = (address.wrapping_mul(0x9e37_79b9) as usize * slots) >> 32;
    (first..first + slots).map(move |place| place & (slots - 1))
}
