//! Tries the decisions against every order of restarts, pauses and stale disks.
//!
//! Any keeper may restart at any time, with or without the one fact that the model follows, so its
//! disk may be current, old, empty or another's. Any keeper may be silent when another asks, and may
//! wait for ever between a decision and its deed, which covers pauses, partitions and deaths. There
//! is no limit to the number of faults: the search ends when it has seen every state.

use std::collections::HashSet;

use super::decision::*;
use crate::wire::Position;

type Decide = fn(KeeperIndex, &[Option<Report>]) -> Start;
type ClusterIndex = usize;
/// More than any state needs, with those that it founds while it settles.
const MAX_CLUSTERS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum State {
    Waiting,
    /// Has decided to found this cluster, and still says that it waits.
    Founding(ClusterIndex),
    Joining(ClusterIndex),
    Voting(ClusterIndex),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Keeper {
    state: State,
    has_fact: bool,
    /// Whether the others are told not to wait for it.
    is_dispensable: bool,
    nonce: u8,
    /// The nonce of its ticket in each cluster.
    tickets: [Option<u8>; MAX_CLUSTERS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Cluster {
    was_founded_with_fact: bool,
    has_fact: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    keepers: Vec<Keeper>,
    clusters: Vec<Cluster>,
    /// The fact was confirmed, and some disk has held it ever since.
    is_owed: bool,
}

fn ticket(nonce: u8, has_fact: bool) -> Ticket {
    let journal = Position { count: has_fact.into(), digest: 0 };
    Ticket { nonce: nonce.into(), journal, is_original: false }
}

impl Keeper {
    fn cluster(&self) -> Option<ClusterIndex> {
        match self.state {
            State::Waiting => None,
            State::Founding(at) | State::Joining(at) | State::Voting(at) => Some(at),
        }
    }

    fn wait(&mut self) {
        self.state = State::Waiting;
        self.nonce = (0..).find(|nonce| !self.tickets.contains(&Some(*nonce))).unwrap();
    }
}

impl World {
    fn new(keepers: usize, dispensable: usize) -> Self {
        let keeper = |index| Keeper {
            state: State::Waiting,
            has_fact: false,
            is_dispensable: index < dispensable,
            nonce: 0,
            tickets: [None; MAX_CLUSTERS],
        };
        Self { keepers: (0..keepers).map(keeper).collect(), clusters: Vec::new(), is_owed: false }
    }

    fn founding(&self, at: ClusterIndex) -> Founding {
        let has_fact = self.clusters[at].was_founded_with_fact;
        let tickets = self.keepers.iter().map(|keeper| keeper.tickets[at]);
        Founding(tickets.map(|nonce| Some(ticket(nonce?, has_fact))).collect())
    }

    fn voters(&self, at: ClusterIndex) -> impl Iterator<Item = &Keeper> {
        self.keepers.iter().filter(move |keeper| keeper.state == State::Voting(at))
    }

    fn is_serving(&self, at: ClusterIndex) -> bool {
        self.voters(at).count() >= majority(self.keepers.len())
    }

    /// `silent` has a bit for each keeper that doesn't answer.
    fn reports(&self, silent: u32) -> Vec<Option<Report>> {
        let indexes = || 0..self.keepers.len();
        let report = |keeper: &Keeper| Report {
            is_full: false,
            without: indexes().filter(|&other| self.keepers[other].is_dispensable).collect(),
            phase: match keeper.state {
                State::Waiting | State::Founding(_) => {
                    Phase::Waiting(ticket(keeper.nonce, keeper.has_fact))
                }
                State::Joining(_) => Phase::Joining,
                State::Voting(at) => {
                    Phase::Voting { cluster: self.founding(at), is_serving: self.is_serving(at) }
                }
            },
        };
        indexes()
            .map(|index| (silent >> index & 1 == 0).then(|| report(&self.keepers[index])))
            .collect()
    }

    /// Does what a keeper's main loop does next.
    fn step(&mut self, me: KeeperIndex, silent: u32, decide: Decide) {
        match self.keepers[me].state {
            State::Waiting => self.start(me, decide(me, &self.reports(silent))),
            State::Founding(at) => self.keepers[me].state = State::Voting(at),
            State::Joining(at) if self.is_serving(at) => self.keepers[me].state = State::Voting(at),
            State::Joining(_) => self.keepers[me].wait(),
            State::Voting(at) if must_leave(&self.founding(at), false, &self.reports(silent)) => {
                self.keepers[me].wait();
            }
            State::Voting(at) => self.keepers[me].has_fact |= self.clusters[at].has_fact,
        }
    }

    fn start(&mut self, me: KeeperIndex, start: Start) {
        match start {
            Start::WaitFor(_) => {}
            Start::Merge(others) => {
                self.keepers[me].has_fact |=
                    others.iter().any(|&other| self.keepers[other].has_fact);
            }
            Start::Join(sponsor) => {
                let at = self.keepers[sponsor].cluster().unwrap();
                self.clusters[at].has_fact |= self.keepers[me].has_fact;
                self.keepers[me].has_fact = self.clusters[at].has_fact;
                self.keepers[me].state = State::Joining(at);
            }
            Start::Found(founding) => {
                let known = (0..self.clusters.len()).find(|&at| self.founding(at) == founding);
                let at = known.unwrap_or(self.clusters.len());
                if known.is_none() {
                    let has_fact = self.keepers[me].has_fact;
                    self.clusters.push(Cluster { was_founded_with_fact: has_fact, has_fact });
                    for (keeper, ticket) in self.keepers.iter_mut().zip(founding.0) {
                        keeper.tickets[at] = ticket.map(|ticket| ticket.nonce as u8);
                    }
                }
                self.keepers[me].state = State::Founding(at);
            }
        }
    }

    /// Returns every world that one step or one fault leads to.
    fn successors(&self, decide: Decide) -> Vec<Self> {
        let mut worlds = Vec::new();
        let mut branch = |change: &dyn Fn(&mut Self)| {
            let mut world = self.clone();
            change(&mut world);
            world.normalize();
            worlds.push(world);
        };
        for (me, keeper) in self.keepers.iter().enumerate() {
            // A voter that leaves is a restart on the same disk, so only the waiting need every silence.
            let silences = if keeper.state == State::Waiting { 1 << self.keepers.len() } else { 1 };
            for silent in (0..silences).filter(|silent| silent >> me & 1 == 0) {
                branch(&|world| world.step(me, silent, decide));
            }
            for has_fact in [false, true] {
                branch(&|world| {
                    world.keepers[me].has_fact = has_fact;
                    world.keepers[me].wait();
                });
            }
            if let State::Joining(at) = keeper.state {
                branch(&|world| world.keepers[me].state = State::Voting(at));
            }
            if let State::Voting(at) = keeper.state {
                branch(&|world| world.clusters[at].has_fact = true);
            }
        }
        worlds
    }

    /// Notes a confirmation or a total loss, and forgets what makes no difference: clusters that
    /// nobody is in, the values of nonces, and the order of the keepers.
    fn normalize(&mut self) {
        let holders = |at| self.voters(at).filter(|keeper| keeper.has_fact).count();
        let is_confirmed =
            (0..self.clusters.len()).any(|at| holders(at) >= majority(self.keepers.len()));
        self.is_owed =
            (self.is_owed || is_confirmed) && self.keepers.iter().any(|keeper| keeper.has_fact);
        let is_used = |&at: &_| self.keepers.iter().any(|keeper| keeper.cluster() == Some(at));
        let used: Vec<_> = (0..self.clusters.len()).filter(is_used).collect();
        let moved = |at| used.iter().position(|&old| old == at).unwrap();
        self.clusters = used.iter().map(|&at| self.clusters[at]).collect();
        for keeper in &mut self.keepers {
            keeper.state = match keeper.state {
                State::Waiting => State::Waiting,
                State::Founding(at) => State::Founding(moved(at)),
                State::Joining(at) => State::Joining(moved(at)),
                State::Voting(at) => State::Voting(moved(at)),
            };
            let tickets = std::array::from_fn(|at| keeper.tickets[*used.get(at)?]);
            let renamed = |nonce| {
                tickets.iter().position(|&other| other == Some(nonce)).unwrap_or(MAX_CLUSTERS) as u8
            };
            let has_ticket = matches!(keeper.state, State::Waiting | State::Founding(_));
            keeper.nonce = if has_ticket { renamed(keeper.nonce) } else { 0 };
            keeper.tickets = tickets.map(|nonce| nonce.map(renamed));
        }
        self.keepers.sort();
    }

    /// Lets all but the `dead` take turns with no further fault. Returns the cluster that they end in.
    fn settle(&mut self, dead: u32, decide: Decide) -> Option<ClusterIndex> {
        let alive: Vec<_> =
            (0..self.keepers.len()).filter(|index| dead >> index & 1 == 0).collect();
        for _ in 0..10 {
            for &me in &alive {
                self.step(me, dead, decide);
            }
            let at = self.keepers[alive[0]].cluster();
            if at.is_some_and(|at| {
                alive.iter().all(|&me| self.keepers[me].state == State::Voting(at))
            }) {
                return at;
            }
        }
        None
    }

    fn check(&self, decide: Decide) -> Result<(), &'static str> {
        let serving = (0..self.clusters.len()).find(|&at| self.is_serving(at));
        if let Some(at) = serving {
            let names_a_skip = self
                .keepers
                .iter()
                .any(|keeper| keeper.is_dispensable && keeper.tickets[at].is_none());
            if self.is_owed && !self.clusters[at].has_fact && !names_a_skip {
                return Err("a confirmed fact is denied");
            }
            if self.founding(at).0.iter().flatten().count() < majority(self.keepers.len()) {
                return Err("a majority was skipped");
            }
            let outsiders = (0..self.keepers.len())
                .filter(|&other| self.keepers[other].state != State::Voting(at));
            let dead = outsiders.skip(1).map(|other| 1 << other).sum();
            if self.clone().settle(dead, decide) != Some(at) {
                return Err("a keeper can't join a majority that runs");
            }
        }
        let mut healed = self.clone();
        let at = healed.settle(0, decide).ok_or("the keepers never all serve again")?;
        if self.keepers.iter().any(|keeper| keeper.has_fact) && !healed.clusters[at].has_fact {
            return Err("a journal is never merged");
        }
        Ok(())
    }
}

/// Visits each state with at most so many `clusters` at once. Returns their number, or the first
/// that breaks a rule.
fn explore(
    keepers: usize,
    dispensable: usize,
    clusters: usize,
    decide: Decide,
) -> Result<usize, String> {
    let mut pending = vec![World::new(keepers, dispensable)];
    let mut seen = HashSet::new();
    while let Some(world) = pending.pop() {
        world.check(decide).map_err(|problem| format!("{problem}: {world:?}"))?;
        pending.extend(
            world
                .successors(decide)
                .into_iter()
                .filter(|next| next.clusters.len() <= clusters && seen.insert(next.clone())),
        );
    }
    println!("{keepers} keepers, {dispensable} of them dispensable: {} states", seen.len());
    Ok(seen.len())
}

#[test]
fn one_or_three_keepers_survive_every_order_of_faults() {
    explore(1, 0, 1, decide_start).unwrap();
    for dispensable in 0..=3 {
        explore(3, dispensable, 3, decide_start).unwrap();
    }
}

#[test]
fn five_keepers_survive_every_order_of_faults() {
    explore(5, 0, 3, decide_start).unwrap();
}

#[test]
fn five_keepers_survive_every_order_of_faults_without_two() {
    explore(5, 2, 1, decide_start).unwrap();
}

#[test]
fn the_model_finds_that_a_majority_must_not_found_by_itself() {
    let hasty: Decide = |me, reports| {
        let mut reports = reports.to_vec();
        reports[me].as_mut().unwrap().without = (0..reports.len()).collect();
        decide_start(me, &reports)
    };
    assert!(explore(3, 0, 3, hasty).unwrap_err().starts_with("a confirmed fact is denied"));
}
