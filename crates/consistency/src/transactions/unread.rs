//! Under snapshot isolation no two writers of one list overlap, even if nobody reads what they append. This
//! searches for an order of those writers that adds no cycle to the graph.
//!
//! The first guess is the order in which they completed, as far as the graph allows. With that guess, the strongly
//! connected components of transactions could run one after another, so each is searched alone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use tidelock_protocol::Instant;

use super::cycle::components;
use super::graph::{Dependencies, Graph, Node, Slot, begin, commit, graph_of, slot_of};
use super::versions::Versions;
use crate::budget::Budget;
use crate::{Anomaly, AnomalyKind};

/// What one try costs of the budget, for each node and edge.
const STEPS_AN_ITEM: usize = 4;

#[derive(Default)]
struct Problem {
    /// About when each node happened.
    times: Vec<Instant>,
    edges: Vec<(Node, Node)>,
    unordered: Vec<Vec<Slot>>,
    /// What its slots are called in the whole graph.
    names: Vec<Slot>,
}

/// The first commits before the second takes its snapshot.
type Pair = (Slot, Slot);

fn edge_of((earlier, later): Pair) -> (Node, Node) {
    (commit(earlier), begin(later))
}

/// The `dependencies` have no cycle.
pub fn find_order(
    versions: &Versions<'_>,
    dependencies: &Dependencies,
    budget: &mut Budget<'_>,
) -> Result<(), Anomaly> {
    let graph = &dependencies.graph;
    let names = Vec::from_iter(0..slot_of(graph.node_count() as Node));
    let times = names.iter().flat_map(|&slot| {
        let operation = dependencies.transaction(slot).map(|number| versions.operation(number));
        operation.map_or([Instant::ZERO; 2], |operation| [operation.invoked, operation.place().1])
    });
    let edges = graph
        .raw_edges()
        .iter()
        .map(|edge| (edge.source().index() as Node, edge.target().index() as Node));
    let unordered = dependencies.unordered.clone();
    let whole = Problem { times: times.collect(), edges: edges.collect(), unordered, names };
    for part in whole.parts(graph) {
        let mut tried = BTreeSet::new();
        let Err(kind) = part.search(&mut tried, budget) else { continue };
        let problem = match kind {
            AnomalyKind::Violation => {
                "in any order, two of these transactions overlap and append to one key"
            }
            AnomalyKind::Undecided => {
                "too many appends were never read; end with a read of every key"
            }
        };
        let involved =
            tried.iter().filter_map(|&slot| dependencies.transaction(part.names[slot as usize]));
        let anomaly = versions.anomaly(kind, problem.into(), &Vec::from_iter(involved));
        let name = (kind == AnomalyKind::Violation).then(|| "overlapping writers".into());
        return Err(Anomaly { name, ..anomaly });
    }
    Ok(())
}

impl Problem {
    /// Returns each node's place in a topological order of `graph` that is near to that of time, unless there is a cycle.
    fn ranks(&self, graph: &Graph) -> Option<Vec<usize>> {
        let mut awaited = vec![0_u32; graph.node_count()];
        graph.raw_edges().iter().for_each(|edge| awaited[edge.target().index()] += 1);
        let timed = |node: usize| Reverse((self.times[node], node as Node));
        let mut ready =
            BinaryHeap::from_iter((0..awaited.len()).filter(|&node| awaited[node] == 0).map(timed));
        let mut ranks = vec![0; awaited.len()];
        for rank in 0..ranks.len() {
            let Reverse((_, node)) = ready.pop()?;
            ranks[node as usize] = rank;
            for next in graph.neighbors(node.into()).map(|next| next.index()) {
                awaited[next] -= 1;
                if awaited[next] == 0 {
                    ready.push(timed(next));
                }
            }
        }
        Some(ranks)
    }

    /// Returns the neighbours among each list's writers, in the order in which they commit.
    fn guess(&self, ranks: &[usize]) -> Vec<Pair> {
        let mut pairs = Vec::new();
        for mut writers in self.unordered.iter().cloned() {
            writers.sort_by_key(|&writer| ranks[commit(writer) as usize]);
            pairs.extend(writers.array_windows().map(|&[earlier, later]| (earlier, later)));
        }
        pairs
    }

    /// Returns the components in which the guess may be wrong. `graph` has this problem's edges.
    fn parts(&self, graph: &Graph) -> impl Iterator<Item = Self> + use<> {
        let guess = self.guess(&self.ranks(graph).expect("the graph has no cycle"));
        let between_slots = self.edges.iter().map(|&(from, to)| (slot_of(from), slot_of(to)));
        let components = components(&graph_of(self.names.len(), between_slots.chain(guess)));
        let component = |slot: Slot| components[slot as usize];
        let mut sizes = vec![0; components.len()];
        let new_slots = Vec::from_iter(components.iter().map(|&component| {
            sizes[component as usize] += 1;
            sizes[component as usize] - 1
        }));
        let mut parts = BTreeMap::<u32, Self>::new();
        for mut writers in self.unordered.iter().cloned() {
            writers.sort_by_key(|&writer| component(writer));
            let groups = writers.chunk_by(|&one, &other| component(one) == component(other));
            for group in groups.filter(|group| group.len() > 1) {
                let renamed = group.iter().map(|&writer| new_slots[writer as usize]);
                parts.entry(component(group[0])).or_default().unordered.push(renamed.collect());
            }
        }
        for (&slot, times) in self.names.iter().zip(self.times.chunks(2)) {
            if let Some(part) = parts.get_mut(&component(slot)) {
                part.names.push(slot);
                part.times.extend(times);
            }
        }
        let new_node = |node: Node| begin(new_slots[slot_of(node) as usize]) + node % 2;
        for &(from, to) in &self.edges {
            if component(slot_of(from)) == component(slot_of(to))
                && let Some(part) = parts.get_mut(&component(slot_of(from)))
            {
                part.edges.push((new_node(from), new_node(to)));
            }
        }
        parts.into_values()
    }

    /// Backtracks over the pairs that the guess gets wrong, and adds their writers to `tried`.
    fn search(
        &self,
        tried: &mut BTreeSet<Slot>,
        budget: &mut Budget<'_>,
    ) -> Result<(), AnomalyKind> {
        // Each choice comes with whether its opposite has failed already.
        let mut choices = Vec::<(Pair, bool)>::new();
        while budget.spend(STEPS_AN_ITEM * (self.times.len() + self.edges.len() + choices.len())) {
            let chosen = choices.iter().map(|&(pair, _)| edge_of(pair));
            let mut graph = graph_of(self.times.len(), self.edges.iter().copied().chain(chosen));
            let Some(ranks) = self.ranks(&graph) else {
                while choices.pop_if(|(_, is_last_try)| *is_last_try).is_some() {}
                let ((earlier, later), _) = choices.pop().ok_or(AnomalyKind::Violation)?;
                choices.push(((later, earlier), true));
                continue;
            };
            let guess = self.guess(&ranks);
            graph.extend_with_edges(guess.iter().copied().map(edge_of));
            let components = components(&graph);
            let closes_cycle = |&pair: &Pair| {
                let (from, to) = edge_of(pair);
                let (from, to) = (from as usize, to as usize);
                ranks[to] < ranks[from] && components[to] == components[from]
            };
            let Some((earlier, later)) = guess.into_iter().find(closes_cycle) else {
                return Ok(());
            };
            tried.extend([earlier, later]);
            choices.push(((later, earlier), false));
        }
        Err(AnomalyKind::Undecided)
    }
}
