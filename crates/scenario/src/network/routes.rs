//! The ways between the nodes that have hosts. Of two ways that take equally long, the one that
//! loses less wins. Between two hosts on one node, a packet takes that node's loop.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidelock_protocol::Span;
use tidelock_protocol::world::{Chance, Route};

use super::gml::Graph;

/// Ordered as ways are preferred.
type Cost = (Span, Chance);

/// The way from `source` to each node, if there is one.
pub fn ways_from(graph: &Graph, source: u32, shortest: bool) -> Vec<Option<Route>> {
    let mut costs = direct(graph, source);
    if shortest {
        extend_through_others(graph, source, &mut costs);
    }
    costs.into_iter().map(|cost| cost.map(|(latency, loss)| Route { latency, loss })).collect()
}

fn direct(graph: &Graph, source: u32) -> Vec<Option<Cost>> {
    let mut costs = vec![None; graph.nodes.len()];
    for &(target, edge) in &graph.edges[source as usize] {
        improve(&mut costs[target as usize], (edge.latency, edge.loss));
    }
    costs
}

/// Dijkstra's algorithm, starting from the source's own edges and never returning to it.
fn extend_through_others(graph: &Graph, source: u32, costs: &mut [Option<Cost>]) {
    let reached = (0..).zip(&*costs).filter_map(|(node, cost)| Some(Reverse(((*cost)?, node))));
    let mut frontier: BinaryHeap<Reverse<(Cost, u32)>> = reached.collect();
    while let Some(Reverse((cost, node))) = frontier.pop() {
        if node == source || costs[node as usize] != Some(cost) {
            continue;
        }
        for &(target, edge) in &graph.edges[node as usize] {
            let further = (cost.0 + edge.latency, cost.1.or(edge.loss));
            if target != source && improve(&mut costs[target as usize], further) {
                frontier.push(Reverse((further, target)));
            }
        }
    }
}

fn improve(best: &mut Option<Cost>, cost: Cost) -> bool {
    let better = best.is_none_or(|best| cost < best);
    if better {
        *best = Some(cost);
    }
    better
}
