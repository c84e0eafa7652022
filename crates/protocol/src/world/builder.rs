//! Writes the table. The caller has validated what goes in: names and addresses are unique, and no
//! path has a latency of zero.

use alloc::vec;
use alloc::vec::Vec;
use core::net::Ipv4Addr;

use zerocopy::IntoBytes;

use super::{
    AddressSlot, Chance, Conditions, Extent, Header, HostPlan, HostRow, NO_GATEWAY, Route, World,
    address_slots, folded, probe_order,
};
use crate::{HostId, Instant, Span};

pub struct HostEntry<'a> {
    pub plan: &'a HostPlan,
    pub address: Ipv4Addr,
    /// The host's row and column in the matrix of routes; 0 if there is no graph.
    pub node: u32,
    /// In order of time, and the first at time zero.
    pub timeline: &'a [Conditions],
}

pub struct WorldBuilder<'a> {
    header: Header,
    routes: &'a [Route],
    hosts: Vec<HostRow>,
    addresses: Vec<AddressSlot>,
    conditions: Vec<Conditions>,
    blobs: Vec<u8>,
}

impl<'a> WorldBuilder<'a> {
    /// A world with no graph: a path is just its two hosts' links.
    pub fn new(seed: u64, stop_time: Instant) -> Self {
        Self {
            header: Header {
                seed,
                stop_time,
                lossless_until: Instant::ZERO,
                fault_origin: Instant::ZERO,
                calm_from: Instant::NEVER,
                hosts: 0,
                nodes: 1,
                conditions: 0,
                counted_hosts: 0,
                hosts_behind_nats: 0,
                addresses: 0,
                zone: Extent { start: 0, end: 0 },
            },
            routes: &[Route { latency: Span::ZERO, loss: Chance::NEVER, jitter_us: 0 }],
            hosts: Vec::new(),
            addresses: Vec::new(),
            conditions: Vec::new(),
            blobs: Vec::new(),
        }
    }

    /// A square matrix with a row for each source node. Every node must get a host.
    pub fn set_routes(&mut self, routes: &'a [Route]) {
        self.header.nodes = routes.len().isqrt() as u32;
        assert_eq!(routes.len(), (self.header.nodes as usize).pow(2));
        self.routes = routes;
    }

    /// No packet is lost by chance before this time.
    pub fn set_lossless_until(&mut self, time: Instant) {
        self.header.lossless_until = time;
    }

    /// Leaves it to the run when faults begin. Whenever that is, they are over by `calm_from`.
    pub fn postpone_faults(&mut self, calm_from: Instant) {
        (self.header.fault_origin, self.header.calm_from) = (Instant::NEVER, calm_from);
    }

    /// What all hosts share.
    pub fn set_zone_and_cues(&mut self, zone: super::zone::Zone<'_>, cues: &[super::Cue<'_>]) {
        let bytes = postcard::to_allocvec(&(zone, cues)).expect("they are plain data");
        self.header.zone = append(&mut self.blobs, &bytes);
    }

    /// For each of the routes, the place among the edges with a bandwidth of the first that it crosses, counted from 1,
    /// or zero. Call it right after [`Self::set_zone_and_cues`].
    pub fn set_first_edges(&mut self, table: &[u16]) {
        assert_eq!(self.header.zone.end as usize, self.blobs.len());
        self.header.zone.end = append(&mut self.blobs, table.as_bytes()).end;
    }

    pub fn add_host(&mut self, host: HostEntry<'_>) -> HostId {
        assert_eq!(host.timeline.first().map(|first| first.since), Some(Instant::ZERO));
        let least = host.timeline.iter().map(|change| change.latency).min().unwrap_or_default();
        let plan = host.plan.encode();
        self.header.counted_hosts += u32::from(host.plan.has_counted_process());
        self.header.hosts_behind_nats += u32::from(host.plan.network.gateway.is_some());
        self.hosts.push(HostRow {
            min_latency_out: least,
            min_latency_in: least,
            name: append(&mut self.blobs, host.plan.name.as_bytes()),
            plan: append(&mut self.blobs, &plan),
            first: host.timeline[0],
            changes: append(&mut self.conditions, &host.timeline[1..]),
            address: host.address.to_bits(),
            node: host.node,
            lan: host.plan.network.lan.0,
            gateway: host.plan.network.gateway.unwrap_or(NO_GATEWAY),
        });
        let id = HostId(self.hosts.len() as u32 - 1);
        let addresses = [host.address].into_iter().chain(host.plan.network.secondary_address);
        let addresses = addresses.chain(host.plan.tenants().map(|tenant| tenant.address));
        let addresses = addresses.chain(host.plan.spare_addresses.iter().copied());
        let addresses = addresses.chain(host.plan.network.addresses_elsewhere.iter().copied());
        self.addresses.extend(addresses.map(|it| AddressSlot { address: it.to_bits(), host: id }));
        id
    }

    /// What is normal for each host after a fork. Call it after the last host has been added.
    pub fn redraw_links(&mut self, links: &[Conditions]) {
        assert_eq!(links.len(), self.hosts.len());
        for (host, new) in self.hosts.iter_mut().zip(links) {
            host.min_latency_out = host.min_latency_out.min(new.latency);
            host.min_latency_in = host.min_latency_in.min(new.latency);
        }
        self.conditions.extend(links);
    }

    pub fn build(mut self) -> Vec<u8> {
        self.share_out_routes();
        self.header.hosts = self.hosts.len() as u32;
        self.header.addresses = self.addresses.len() as u32;
        self.header.conditions = self.conditions.len() as u32;

        let name = |host: &HostId| {
            let bytes = self.hosts[host.index()].name.of(&self.blobs);
            folded(core::str::from_utf8(bytes).unwrap_or_default())
        };
        let mut by_name: Vec<HostId> = (0..self.header.hosts).map(HostId).collect();
        by_name.sort_by(|first, second| name(first).cmp(name(second)));
        [
            self.header.as_bytes(),
            self.hosts.as_bytes(),
            by_name.as_bytes(),
            self.by_address().as_bytes(),
            self.routes.as_bytes(),
            self.conditions.as_bytes(),
            &self.blobs,
        ]
        .concat()
    }

    fn by_address(&self) -> Vec<AddressSlot> {
        let mut slots = vec![AddressSlot::default(); address_slots(self.header.addresses)];
        for &slot in &self.addresses {
            let free = probe_order(slot.address, slots.len()).find(|&at| slots[at].address == 0);
            slots[free.expect("half are free")] = slot;
        }
        slots
    }

    /// Divides each route's latency between its two ends, to give the scheduler its uplinks and
    /// downlinks. A node's share for sending is half of its quickest route out. Its share for
    /// receiving is the least that any route in has left, once the sender's share is taken off.
    fn share_out_routes(&mut self) {
        let nodes = self.header.nodes as usize;
        let mut population = vec![0_u32; nodes];
        self.hosts.iter().for_each(|host| population[host.node as usize] += 1);

        let mut out = vec![Span::ZERO; nodes];
        let mut into = vec![Span::MAX; nodes];
        for (source, row) in self.routes.chunks(nodes).enumerate() {
            // A host that has its node to itself never takes that node's loop.
            let loop_counts = population[source] > 1 || nodes == 1;
            let taken = row.iter().enumerate().filter(|&(to, _)| to != source || loop_counts);
            let latencies = taken.map(|(destination, route)| (destination, route.latency));
            out[source] = latencies.clone().map(|way| way.1).min().unwrap_or_default() / 2;
            for (destination, latency) in latencies {
                into[destination] = into[destination].min(latency - out[source]);
            }
        }
        for host in &mut self.hosts {
            host.min_latency_out += out[host.node as usize];
            host.min_latency_in += into[host.node as usize];
        }
    }
}

impl World<'_> {
    /// The table of the same world, with the plans as `edit` leaves them.
    pub fn with_plans(&self, edit: impl FnMut(HostId, &mut HostPlan)) -> Vec<u8> {
        self.rewrite(self.hosts().map(|host| self.row(host)).collect(), edit)
    }

    /// Bytes that are equal for two worlds only if those are the same, apart from their seeds, their plans,
    /// and what their links do from `links_until` on.
    pub fn outline(&self, links_until: Instant) -> Vec<u8> {
        let nothing = Extent { start: 0, end: 0 };
        let header = Header { seed: 0, conditions: 0, ..self.header };
        let mut bytes = [
            header.as_bytes(),
            self.header.zone.of(self.blobs),
            self.by_address.as_bytes(),
            self.routes.as_bytes(),
        ]
        .concat();
        for host in self.hosts() {
            let row = self.row(host);
            let changes = row.changes.of(self.conditions).iter().map(|change| change.get());
            let changes = changes.chain(self.new_link(host));
            let changes = Vec::from_iter(changes.filter(|change| change.since < links_until));
            let row = HostRow {
                changes: Extent { start: 0, end: changes.len() as u32 },
                min_latency_out: Span::ZERO,
                min_latency_in: Span::ZERO,
                name: nothing,
                plan: nothing,
                ..row
            };
            bytes.extend([row.as_bytes(), changes.as_bytes()].concat());
        }
        bytes
    }

    /// The table of the same world, in which the disk of `host` works `since` then.
    /// No failure ends it sooner.
    pub fn with_sound_disk(&self, host: HostId, since: Instant) -> Vec<u8> {
        self.with_plans(|other, plan| {
            plan.sound_disk_from = (other == host).then_some(since);
            plan.when_failed = None;
        })
    }

    /// The table of the same world, which lasts `until` then. Nothing ends it sooner, and nobody is shut down `since` then.
    pub fn going_on(&self, since: Instant, until: Instant) -> Vec<u8> {
        let longer = Self { header: Header { stop_time: until, ..self.header }, ..*self };
        longer.with_plans(|_, plan| {
            for collection in &mut plan.collections {
                if matches!(collection.effect, super::lifecycle::Effect::EndRun(_)) {
                    collection.needed = u32::MAX;
                }
            }
            for process in &mut plan.processes {
                process.shutdown.take_if(|shutdown| shutdown.at >= since);
            }
        })
    }

    fn rewrite(
        &self,
        mut rows: Vec<HostRow>,
        mut edit: impl FnMut(HostId, &mut HostPlan),
    ) -> Vec<u8> {
        let (mut blobs, mut counted_hosts) = (Vec::new(), 0);
        let zone = append(&mut blobs, self.header.zone.of(self.blobs));
        for (host, row) in self.hosts().zip(&mut rows) {
            let mut plan = self.plan(host);
            edit(host, &mut plan);
            counted_hosts += u32::from(plan.has_counted_process());
            let plan = plan.encode();
            row.name = append(&mut blobs, row.name.of(self.blobs));
            row.plan = append(&mut blobs, &plan);
        }
        [
            Header { zone, counted_hosts, ..self.header }.as_bytes(),
            rows.as_bytes(),
            self.by_name.as_bytes(),
            self.by_address.as_bytes(),
            self.routes.as_bytes(),
            self.conditions.as_bytes(),
            &blobs,
        ]
        .concat()
    }
}

impl HostPlan {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("a plan is plain data")
    }
}

fn append<T: Copy>(all: &mut Vec<T>, more: &[T]) -> Extent {
    let place = |all: &[T]| u32::try_from(all.len()).expect("the scenario's size is bounded");
    let start = place(all);
    all.extend_from_slice(more);
    Extent { start, end: place(all) }
}
