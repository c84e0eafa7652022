//! The ways between the nodes that have hosts. Of two ways that take equally long, the one that
//! loses less wins. Between two hosts on one node, a packet takes that node's loop.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidelock_protocol::Span;
use tidelock_protocol::world::{Chance, Route};

use super::gml::Graph;

/// Latency, loss and jitter in microseconds, ordered as ways are preferred.
type Cost = (Span, Chance, u32);

const VISITS_PER_BOUND: usize = 64;

const NO_WAY: Cost = (Span::MAX, Chance::ALWAYS, 0);

/// The way from `source` to each node, if there is one.
pub fn ways_from(graph: &Graph, source: u32, shortest: bool) -> Vec<Option<Route>> {
    let mut costs = vec![NO_WAY; graph.nodes.len()];
    for &(target, edge) in &graph.edges[source as usize] {
        costs[target as usize] =
            costs[target as usize].min((edge.latency, edge.loss, edge.jitter_us));
    }
    if shortest {
        extend_through_others(graph, source, &mut costs);
    }
    let way = |cost: Cost| {
        (cost != NO_WAY).then_some(Route { latency: cost.0, loss: cost.1, jitter_us: cost.2 })
    };
    costs.into_iter().map(way).collect()
}

/// Dijkstra's algorithm, starting from the source's own edges and never returning to it.
fn extend_through_others(graph: &Graph, source: u32, costs: &mut [Cost]) {
    let reached = costs.iter().copied().zip(0..).filter(|&(cost, _)| cost != NO_WAY);
    let mut frontier: BinaryHeap<Reverse<(Cost, u32)>> = reached.map(Reverse).collect();
    let (mut slowest, mut visited) = (Span::MAX, 0_usize);
    while let Some(Reverse((cost, node))) = frontier.pop() {
        if node == source || costs[node as usize] != cost {
            continue;
        }
        if visited.is_multiple_of(VISITS_PER_BOUND) {
            let others = (0..).zip(&*costs).filter(|&(other, _)| other != source);
            slowest = others.map(|(_, cost)| cost.0).max().unwrap_or(slowest);
        }
        visited += 1;
        // An edge that leads past the slowest of the ways known so far can improve none.
        let edges = graph.edges[node as usize].iter();
        for &(target, edge) in edges.take_while(|(_, edge)| cost.0 + edge.latency <= slowest) {
            let (best, latency) = (&mut costs[target as usize], cost.0 + edge.latency);
            // In a dense graph nearly every edge ends here, before its loss is worked out.
            if latency > best.0 || target == source {
                continue;
            }
            let further = (latency, cost.1.or(edge.loss), cost.2.saturating_add(edge.jitter_us));
            if further < *best {
                *best = further;
                frontier.push(Reverse((further, target)));
            }
        }
    }
}
