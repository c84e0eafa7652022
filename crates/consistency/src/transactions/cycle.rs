//! The cycles of a graph that have the fewest dependencies.
//!
//! Each node is tried as the cycle's highest, by a breadth-first search that stays within its strongly connected
//! component. Most edges lead to higher nodes, so most of these searches end at once.

use std::collections::VecDeque;

use petgraph::algo::kosaraju_scc;
use petgraph::graph::{EdgeIndex, NodeIndex};
use petgraph::visit::EdgeRef;

use super::graph::Graph;

/// After so many edges the cycles so far will do.
const MAX_STEPS: usize = 200_000_000;

/// Returns the number of each node's strongly connected component.
pub fn components(graph: &Graph) -> Vec<u32> {
    let mut numbers = vec![0; graph.node_count()];
    for (number, members) in (0..).zip(kosaraju_scc(graph)) {
        members.iter().for_each(|node| numbers[node.index()] = number);
    }
    numbers
}

/// Calls `found` with the shortest cycle in which each node is the highest. Returns false if it has given up after some.
pub fn each_shortest(graph: &Graph, mut found: impl FnMut(&[EdgeIndex])) -> bool {
    let visits = vec![None; graph.node_count()];
    let mut search =
        Search { graph, components: components(graph), visits, queue: VecDeque::new(), steps: 0 };
    let mut has_found = false;
    for start in graph.node_indices() {
        if has_found && search.steps > MAX_STEPS {
            return false;
        }
        if search.comes_back_to(start) {
            found(&search.way_round(start));
            has_found = true;
        }
    }
    true
}

struct Search<'a> {
    graph: &'a Graph,
    components: Vec<u32>,
    visits: Vec<Option<Visit>>,
    queue: VecDeque<(NodeIndex, u32)>,
    steps: usize,
}

/// The best way to a node, in the search from `start`.
#[derive(Clone, Copy)]
struct Visit {
    start: NodeIndex,
    length: u32,
    by: EdgeIndex,
}

impl Search<'_> {
    fn length_to(&self, node: NodeIndex, start: NodeIndex) -> Option<u32> {
        self.visits[node.index()].filter(|visit| visit.start == start).map(|visit| visit.length)
    }

    /// Searches for the shortest cycle whose highest node is `start`.
    fn comes_back_to(&mut self, start: NodeIndex) -> bool {
        let mut bound = u32::MAX;
        self.queue.push_back((start, 0));
        while let Some((node, so_far)) = self.queue.pop_front() {
            for edge in self.graph.edges(node) {
                self.steps += 1;
                let (next, length) = (edge.target(), so_far + u32::from(edge.weight().is_some()));
                if next > start
                    || length >= bound
                    || self.components[next.index()] != self.components[start.index()]
                    || self.length_to(next, start).is_some_and(|known| known <= length)
                {
                    continue;
                }
                self.visits[next.index()] = Some(Visit { start, length, by: edge.id() });
                match edge.weight() {
                    _ if next == start => bound = length,
                    Some(_) => self.queue.push_back((next, length)),
                    None => self.queue.push_front((next, length)),
                }
            }
        }
        self.length_to(start, start).is_some()
    }

    fn way_round(&self, start: NodeIndex) -> Vec<EdgeIndex> {
        let edge_to = |node: NodeIndex| self.visits[node.index()].map(|visit| visit.by);
        let backwards = std::iter::successors(edge_to(start), |&edge| {
            let (source, _) = self.graph.edge_endpoints(edge)?;
            edge_to(source).filter(|_| source != start)
        });
        let mut edges = Vec::from_iter(backwards);
        edges.reverse();
        edges
    }
}
