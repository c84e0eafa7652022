//! Gives each *region* of the network a bound of its own, on a single worker.
//!
//! With one LBTS, all hosts advance together by the shortest path of the world, so each has left the processor's
//! caches when its next turn comes. But a host on another continent can't be heard for 100 ms. So one region runs
//! on, a turn after another, until some other region holds it back, and then that one runs.
//!
//! A region's *bound* is the smallest EOT of its hosts. A packet from another region takes at least their *distance*
//! longer than the uplink and the downlink. So a region's safe time is the least, over all regions, of the bound
//! plus the distance. Distances allow for detours, since a host that waits can be woken to pass something on.
//!
//! Several workers have no regions: each has only its own share of the hosts in its caches anyway.
//! See journal/regions.md.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, Span};

use super::Latency;

/// Nodes that are this close to a region's first join it. Smaller regions would hold each other back too often.
const RADIUS: Span = Span::from_millis(12);
/// Every batch looks at all regions.
pub const MAX_REGIONS: usize = 32;

pub struct Regions {
    /// By host.
    region_of: Vec<usize>,
    /// By the region that receives, and then by the one that sends.
    distances: Vec<Vec<Span>>,
    /// The one that ran last.
    current: AtomicUsize,
}

impl Regions {
    /// Returns `None` unless the world has several regions. It is divided into no more than `most`.
    pub fn of_world(world: World<'_>, latencies: &[Latency], most: usize) -> Option<Self> {
        // For each node: one of its hosts, and the node's own shares of its hosts' latencies.
        let (mut nodes, mut numbers) = (Vec::<(HostId, Latency)>::new(), BTreeMap::new());
        let mut node_of = Vec::new();
        for (host, latency) in world.hosts().zip(latencies) {
            node_of.push(*numbers.entry(world.node(host)).or_insert_with(|| {
                let link = world.least_link_latency(host);
                let (uplink, downlink) = (latency.uplink - link, latency.downlink - link);
                nodes.push((host, Latency { uplink, downlink }));
                nodes.len() - 1
            }));
        }
        let distance = |from: usize, to: usize| {
            let ((source, out), (destination, into)) = (nodes[from], nodes[to]);
            world.route_latency(source, destination) - out.uplink - into.downlink
        };
        let mut radius = std::env::var("RADIUS").map_or(RADIUS, |it| Span::from_millis(it.parse().unwrap()));
        let groups = loop {
            match group(nodes.len(), most.max(1), |from, to| distance(from, to) <= radius) {
                Some(groups) => break groups,
                None => radius = radius * 3 / 2,
            }
        };
        let count = groups.iter().max()? + 1;
        let mut distances = vec![vec![Span::MAX; count]; count];
        for (from, &sender) in groups.iter().enumerate() {
            for (to, &receiver) in groups.iter().enumerate() {
                let least = &mut distances[receiver][sender];
                *least = distance(from, to).min(*least);
            }
        }
        let region_of = node_of.iter().map(|&node| groups[node]).collect();
        (count > 1).then(|| Self::new(region_of, distances, latencies))
    }

    /// The `distances` are those of direct paths, by the region that receives and then by the one that sends.
    pub fn new(
        region_of: Vec<usize>,
        mut distances: Vec<Vec<Span>>,
        latencies: &[Latency],
    ) -> Self {
        let count = distances.len();
        // How long it takes at least to reach a region's host from the core, and to return there.
        let mut crossings = vec![Span::MAX; count];
        for (&region, latency) in region_of.iter().zip(latencies) {
            crossings[region] = crossings[region].min(latency.downlink + latency.uplink);
        }
        for via in 0..count {
            distances[via][via] = Span::ZERO;
            for to in 0..count {
                for from in 0..count {
                    let detour = distances[via][from] + crossings[via] + distances[to][via];
                    distances[to][from] = distances[to][from].min(detour);
                }
            }
        }
        Self { region_of, distances, current: 0.into() }
    }

    pub fn of(&self, host: HostId) -> usize {
        self.region_of[host.index()]
    }

    /// Returns the safe time of `region`, and the region that sets it, given each one's `bound`.
    pub fn safe_time(&self, region: usize, bound: impl Fn(usize) -> Instant) -> (Instant, usize) {
        let distances = self.distances[region].iter().enumerate();
        let limits = distances.map(|(other, &distance)| (bound(other) + distance, other));
        limits.min().expect("there are regions")
    }

    /// Returns a region that only its own hosts hold back, and its safe time. That is the last one, for as long as
    /// it can be.
    pub fn choose(&self, bound: impl Fn(usize) -> Instant) -> (usize, Instant) {
        let mut region = self.current.load(Relaxed);
        loop {
            let (safe_time, blocker) = self.safe_time(region, &bound);
            if safe_time == bound(region) {
                self.current.store(region, Relaxed);
                return (region, safe_time);
            }
            region = blocker;
        }
    }
}

/// Returns the group of each of the `nodes`, or `None` if that takes more than the `most` groups.
fn group(nodes: usize, most: usize, is_near: impl Fn(usize, usize) -> bool) -> Option<Vec<usize>> {
    let (mut firsts, mut groups) = (Vec::new(), Vec::new());
    for node in 0..nodes {
        let near = firsts.iter().position(|&first| is_near(node, first));
        groups.push(near.unwrap_or(firsts.len()));
        firsts.extend(near.is_none().then_some(node));
        if firsts.len() > most {
            return None;
        }
    }
    Some(groups)
}
