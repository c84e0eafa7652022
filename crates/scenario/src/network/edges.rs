//! Shared bottlenecks. Each direction of an edge that has a bandwidth becomes a host of the world, though of no group,
//! with a node of its own in the middle of that edge. These hosts come after the scenario's.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use tidelock_protocol::world::network::{Lan, NetworkPlan};
use tidelock_protocol::world::{Conditions, Link, Route};
use tidelock_protocol::{HostId, Span};

use super::gml::{Bottleneck, Graph};
use super::routes::ways_from;
use crate::document::{Fault, FaultKind, Located};
use crate::error::{Mistake, Result};
use crate::hosts::Hosts;

/// Each is a host, and the table of ways through them takes time in proportion to their number.
pub const MAX_BOTTLENECKS: usize = 2000;

/// An edge's queue and rate are those of its host's downlink. This one, on the way out, takes a nanosecond for any packet.
const UNLIMITED_BITS_PER_SECOND: u64 = 1 << 44;

/// RFC 2544's block for tests of networks. No packet has these addresses, but every host needs one.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);

pub struct Edge {
    pub name: String,
    pub address: Ipv4Addr,
    /// Its row in the matrix of routes.
    pub node: u32,
    pub normal: Conditions,
    pub plan: NetworkPlan,
    /// The id and any label of the node that it leads from, and of the one that it leads to.
    ends: [Vec<String>; 2],
}

/// The hosts for the graph's bottlenecks, whose rows come after `nodes` others.
pub fn hosts_for(graph: &Graph, hosts: &Hosts, nodes: usize) -> Vec<Edge> {
    let taken = BTreeSet::from_iter(hosts.all.iter().map(|host| host.address));
    let free =
        (FIRST_ADDRESS.to_bits()..).map(Ipv4Addr::from_bits).filter(|it| !taken.contains(it));
    let mut names = BTreeSet::new();
    let edges =
        (nodes as u32..).zip(&graph.bottlenecks).zip(free).map(|((node, edge), address)| {
            let [from, to] = edge.ends.map(|place| graph.nodes[place as usize].id);
            let mut name = format!("edge-{from}-{to}");
            while hosts.find(&name).is_some() || !names.insert(name.clone()) {
                name.push('_');
            }
            let link = Link {
                up_bits_per_second: UNLIMITED_BITS_PER_SECOND,
                down_bits_per_second: edge.bandwidth.0,
            };
            let first_edge = Some(HostId(hosts.all.len() as u32));
            let plan = NetworkPlan {
                lan: Lan::NONE,
                queue: edge.queue,
                first_edge,
                ..NetworkPlan::default()
            };
            let ends = edge.ends.map(|place| {
                let id = graph.nodes[place as usize].id.to_string();
                [id].into_iter().chain(graph.labels.get(&place).cloned()).collect()
            });
            Edge { name, address, node, normal: Conditions::clean(Span::ZERO, link), plan, ends }
        });
    edges.collect()
}

fn joined(first: Route, second: Route) -> Route {
    Route {
        latency: first.latency + second.latency,
        loss: first.loss.or(second.loss),
        jitter_us: first.jitter_us.saturating_add(second.jitter_us),
    }
}

/// The ways to an edge's middle and from there. The second has its loss and its jitter.
fn halves(edge: &Bottleneck) -> [Route; 2] {
    let (whole, first) = (edge.route.latency, edge.route.latency / 2);
    [Route { latency: first, ..Route::default() }, Route { latency: whole - first, ..edge.route }]
}

/// Gives the `matrix` of routes among the nodes `in_use` a row and a column for each bottleneck. Also returns for each route
/// the first bottleneck on it, counted from 1, or zero.
pub fn extend(
    graph: &Graph,
    in_use: &[u32],
    matrix: &[Route],
    shortest: bool,
) -> (Vec<Route>, Vec<u16>) {
    let (edges, nodes) = (&graph.bottlenecks, in_use.len());
    let size = nodes + edges.len();
    // Each row leaves the graph's nodes at one, by a first leg. Each column enters from one, by a last.
    let legs = |end: usize| {
        let of_edges = edges.iter().map(move |edge| (edge.ends[end], halves(edge)[end]));
        in_use.iter().map(|&place| (place, Route::default())).chain(of_edges)
    };
    let mut routes = Vec::with_capacity(size * size);
    for (row, (start, first)) in legs(1).enumerate() {
        let ways = ways_from(graph, start, true);
        routes.extend(legs(0).enumerate().map(|(column, (end, last))| match ways[end as usize] {
            _ if row < nodes && column < nodes => matrix[row * nodes + column],
            // Only notices go where there is no way.
            way => joined(joined(first, way.filter(|_| start != end).unwrap_or_default()), last),
        }));
    }
    let mut first_edges = Vec::with_capacity(size * size);
    for (row, (start, _)) in legs(1).enumerate() {
        let latency = |from: usize, to: usize| routes[from * size + to].latency;
        let ways = ways_from(graph, start, shortest);
        let is_reached = |edge: &Bottleneck| {
            edge.ends[0] == start || shortest && ways[edge.ends[0] as usize].is_some()
        };
        let mut near = Vec::from_iter(
            (0..edges.len()).filter(|&at| nodes + at != row && is_reached(&edges[at])),
        );
        near.sort_by_key(|&at| latency(row, nodes + at));
        for (column, (end, _)) in legs(0).enumerate() {
            let is_on_the_way = |&&at: &&usize| {
                // Between two hosts of one node there is only that node's loop.
                let may_be_taken = if start == end {
                    edges[at].ends == [start; 2]
                } else {
                    shortest || edges[at].ends == [start, end]
                };
                may_be_taken
                    && latency(row, nodes + at) + latency(nodes + at, column)
                        == latency(row, column)
            };
            let first = near.iter().filter(|_| column < nodes).find(is_on_the_way);
            first_edges.push(first.map_or(0, |&at| at as u16 + 1));
        }
    }
    (routes, first_edges)
}

impl Hosts {
    /// The hosts whose links a fault that is laid out changes. Those of an `edge` are its two directions.
    pub(crate) fn links_of(&self, fault: &Fault) -> Result<Vec<HostId>> {
        let Some(named) = &fault.edge else { return self.select(fault.hosts.as_ref()) };
        let [one, other] = &named.0[..] else {
            return Err(named.mistake(
                "an edge has two ends",
                "name two nodes by id or by label, such as `[0, 1]`",
            ));
        };
        let leads =
            |edge: &Edge, from, to| edge.ends[0].contains(from) && edge.ends[1].contains(to);
        let is_meant = |edge| {
            leads(edge, one, other) || fault.one_way != Some(true) && leads(edge, other, one)
        };
        let all = (self.all.len() as u32..).map(HostId).zip(&self.edges);
        let meant = Vec::from_iter(all.filter(|(_, edge)| is_meant(edge)).map(|(id, _)| id));
        if meant.is_empty() {
            let message = format!("no edge from {one} to {other} has a `bandwidth`");
            return Err(named.mistake(
                message,
                "a fault can aim only at such an edge; give it one in the graph",
            ));
        }
        Ok(meant)
    }

    pub(crate) fn check_edge(&self, fault: &Located<Fault>) -> std::result::Result<(), Mistake> {
        let is_plain = fault.is_laid_out() && fault.bandwidth_up.or(fault.bandwidth_down).is_none();
        match &fault.edge {
            None if fault.kind == FaultKind::Link && fault.one_way.is_some() => {
                Err(fault.mistake("`one_way` goes only with an `edge` here", "use `direction`"))
            }
            Some(edge) if !is_plain || fault.hosts.is_some() || fault.pick.is_some() => Err(edge
                .mistake(
                    "a fault strikes all of an edge's traffic, and at a time",
                    "beside `at` or `every`, and the values, give it only `for` and `one_way`",
                )),
            Some(_) => self.links_of(fault).map(drop),
            None => Ok(()),
        }
    }
}
