//! All that the audit knows: what the ledger says, and what it has seen for itself in this term. It
//! does no IO, and is told the time.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use tidelock_ledger::{BlobCopy, Body, Fact, Hash, Holdings, Id, Standing};
use tokio::time::Instant;

use crate::Server;
use crate::shelf::State;
use crate::shelves::{COPIES, Listed, PRECIOUS_COPIES};

/// A shelf that is silent for this long has its blobs copied elsewhere. That is done early, since a
/// copy is given up only when it has been replaced: a shelf that returns keeps the rest.
pub const DEAD_AFTER: Duration = Duration::from_secs(30);
/// A copy is taken for damaged if its shelf answers all this while, but fails to serve it.
const UNREADABLE_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlobKey {
    pub sweep: Hash,
    pub blob: Hash,
}

pub struct Inventory {
    pub began: Instant,
    /// The fleet has one shelf, with no name, that replicates by itself and is never taken for dead.
    pub is_bucket: bool,
    pub sweeps: BTreeMap<Hash, Holdings>,
    pub shelves: BTreeMap<String, Shelf>,
    /// When we learnt that each shelf is retired.
    pub retired: BTreeMap<String, Instant>,
    /// By copy and sweep, since a worker can name another sweep's copy as its own.
    pub records: BTreeMap<(Id, Hash), Record>,
    /// When each demand of an owner came, that every byte be read.
    pub demands: HashMap<Id, Instant>,
}

pub struct Shelf {
    pub server: Server,
    pub contact: Contact,
    pub probed_at: Option<Instant>,
}

pub enum Contact {
    /// It has answered without a break or a restart `since` then.
    Answers {
        since: Instant,
        state: State,
    },
    Silent {
        since: Instant,
        problem: String,
    },
}

/// How a copy's shelf is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Answers { since: Instant },
    Silent,
    Dead,
}

/// What the audit has seen of one copy.
pub struct Record {
    pub blob: Hash,
    pub known_at: Instant,
    pub finding: Option<Finding>,
    /// Set when its turn has come in the rotation.
    pub due: Option<Depth>,
    /// Since when every look at it has ended in an error.
    pub failing_since: Option<Instant>,
}

#[derive(Clone, Copy, Debug)]
pub struct Finding {
    pub verdict: Verdict,
    /// When the look began.
    pub at: Instant,
    /// When the last look at all of its bytes began.
    pub read_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Present,
    Absent,
    Damaged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    Size,
    Bytes,
}

impl Inventory {
    pub fn new(planned: &[Server], is_bucket: bool, now: Instant) -> Self {
        let mut inventory = Self {
            began: now,
            is_bucket,
            sweeps: BTreeMap::new(),
            shelves: BTreeMap::new(),
            retired: BTreeMap::new(),
            records: BTreeMap::new(),
            demands: HashMap::new(),
        };
        planned.iter().for_each(|server| inventory.add_shelf(server.clone(), now));
        inventory
    }

    fn add_shelf(&mut self, server: Server, now: Instant) {
        let contact = Contact::Silent { since: now, problem: "it hasn't been asked yet".into() };
        let name = server.name.clone();
        self.shelves.entry(name).or_insert(Shelf { server, contact, probed_at: None });
    }

    pub fn apply(&mut self, fact: &Fact, now: Instant) {
        match (fact.sweep, &fact.body) {
            (None, Body::ShelfJoined { name, address }) => {
                if let Ok(address) = address.parse() {
                    self.add_shelf(Server { name: name.clone(), address }, now);
                }
            }
            (None, Body::ShelfRetired { name }) => {
                _ = self.retired.entry(name.clone()).or_insert(now)
            }
            (None, _) => {}
            (Some(sweep), _) => self.apply_to_sweep(sweep, fact, now),
        }
    }

    fn apply_to_sweep(&mut self, sweep: Hash, fact: &Fact, now: Instant) {
        let holdings = self.sweeps.entry(sweep).or_default();
        match &fact.body {
            Body::Copy(copy) => {
                holdings.apply(fact);
                let new = Record {
                    blob: copy.blob,
                    known_at: now,
                    finding: None,
                    due: None,
                    failing_since: None,
                };
                self.records.entry((copy.id, sweep)).or_insert(new);
            }
            // Whoever changes a copy's standing has looked at it later than we have.
            Body::Lost { copy, .. } | Body::Found { copy, .. } => {
                let was_sound = holdings.standing(*copy) == Standing::Sound;
                holdings.apply(fact);
                if was_sound != (holdings.standing(*copy) == Standing::Sound) {
                    self.records.entry((*copy, sweep)).and_modify(|record| record.finding = None);
                }
            }
            _ => _ = holdings.apply(fact),
        }
    }

    /// Takes the answer to a probe that began `at` that time.
    pub fn probed(&mut self, name: &str, answer: Result<State, String>, at: Instant, now: Instant) {
        let shelf = self.shelves.get_mut(name).expect("no shelf is ever forgotten");
        shelf.probed_at = Some(at);
        shelf.contact = match (answer, &shelf.contact) {
            (Ok(state), Contact::Answers { since, state: last }) if last.start == state.start => {
                Contact::Answers { since: *since, state }
            }
            (Ok(state), _) => Contact::Answers { since: now, state },
            (Err(problem), &Contact::Silent { since, .. }) => Contact::Silent { since, problem },
            (Err(problem), Contact::Answers { .. }) => Contact::Silent { since: now, problem },
        };
    }

    /// What the ledger must be told after a look at `copy`. `problem` is for a bad verdict.
    pub fn news(
        &self,
        sweep: Hash,
        copy: &BlobCopy,
        depth: Depth,
        verdict: Verdict,
        problem: &str,
    ) -> Vec<Body> {
        let holdings = &self.sweeps[&sweep];
        match (holdings.standing(copy.id), verdict) {
            (Standing::Lost(_), Verdict::Present) if depth == Depth::Bytes => holdings
                .losses(copy.id)
                .map(|(loss, _)| Body::Found { copy: copy.id, loss })
                .collect(),
            (Standing::Sound, Verdict::Absent | Verdict::Damaged) => vec![lost(copy, problem)],
            _ => Vec::new(),
        }
    }

    /// Takes the verdict of a look at `copy` that began `at` that time.
    pub fn examined(
        &mut self,
        sweep: Hash,
        copy: &BlobCopy,
        depth: Depth,
        verdict: Verdict,
        at: Instant,
    ) {
        let earlier = self.finding(sweep, copy).and_then(|finding| finding.read_at);
        let read_at = if depth == Depth::Bytes { Some(at) } else { earlier };
        let record = self.records.get_mut(&(copy.id, sweep)).expect("no copy is ever forgotten");
        record.finding = Some(Finding { verdict, at, read_at });
        record.due = record.due.filter(|due| *due > depth && verdict == Verdict::Present);
        record.failing_since = None;
    }

    /// Notes that a look at `copy` has failed, and says whether the fault must be the copy's own.
    pub fn keeps_failing(
        &mut self,
        sweep: Hash,
        copy: &BlobCopy,
        began: Instant,
        now: Instant,
    ) -> bool {
        let Reach::Answers { since } = self.reach(&copy.shelf, now) else { return false };
        let record = self.records.get_mut(&(copy.id, sweep)).expect("no copy is ever forgotten");
        let first = record.failing_since.filter(|first| *first >= since).unwrap_or(now);
        record.failing_since = Some(first);
        // Nothing probes a bucket, so its outage would look the same.
        !self.is_bucket && began >= first + UNREADABLE_AFTER
    }

    pub fn reach(&self, shelf: &str, now: Instant) -> Reach {
        let silent_since = match self.shelves.get(shelf).map(|shelf| &shelf.contact) {
            None if self.is_bucket && shelf.is_empty() => {
                return Reach::Answers { since: self.began };
            }
            Some(&Contact::Answers { since, .. }) => return Reach::Answers { since },
            Some(&Contact::Silent { since, .. }) => since,
            None => self.began,
        };
        if now >= silent_since + DEAD_AFTER { Reach::Dead } else { Reach::Silent }
    }

    /// What was seen of `copy` since its shelf last began to answer. An earlier finding is worth
    /// nothing, since the disk may have been another.
    pub fn finding(&self, sweep: Hash, copy: &BlobCopy) -> Option<Finding> {
        let Reach::Answers { since } = self.reach(&copy.shelf, self.began) else { return None };
        self.records[&(copy.id, sweep)].finding.filter(|finding| finding.at >= since)
    }

    /// Whether more than one sweep names `copy`. What is spare to one may be the other's last.
    pub fn is_contested(&self, copy: Id) -> bool {
        self.sweeps.keys().filter(|sweep| self.records.contains_key(&(copy, **sweep))).count() > 1
    }

    /// How many machines have one of `copies`.
    pub fn machines<'a>(&self, copies: impl Iterator<Item = &'a BlobCopy>) -> usize {
        let mut seen = Vec::<Option<&Server>>::new();
        for copy in copies {
            let server = self.shelves.get(&copy.shelf).map(|shelf| &shelf.server);
            let is_same = |other: &Option<&Server>| match (server, other) {
                (Some(server), Some(other)) => server.shares_machine_with(other),
                (server, other) => server == *other,
            };
            if !seen.iter().any(is_same) {
                seen.push(server);
            }
        }
        seen.len()
    }

    pub fn list(&self) -> Vec<Listed> {
        let listed = |(name, shelf): (&String, &Shelf)| Listed {
            server: shelf.server.clone(),
            is_retired: self.retired.contains_key(name),
            is_open: matches!(&shelf.contact, Contact::Answers { state, .. } if state.has_room),
        };
        self.shelves.iter().map(listed).collect()
    }

    /// The few things about all shelves that a decision on one blob needs.
    pub fn capacity(&self) -> Capacity {
        let mut serving = self.list();
        serving.retain(|shelf| !shelf.is_retired);
        let count = |list: &[Listed]| {
            BTreeSet::from_iter(list.iter().map(|shelf| shelf.server.address.host())).len()
        };
        let (ordinary, precious) = match self.is_bucket {
            true => (1, 1),
            false => (COPIES, count(&serving).clamp(COPIES, PRECIOUS_COPIES)),
        };
        serving.retain(|shelf| shelf.is_open);
        let takes_runs = count(&serving) >= COPIES;
        let open = serving.into_iter().map(|shelf| shelf.server).collect();
        Capacity { ordinary, precious, open, takes_runs }
    }

    /// Whether we had learnt of a copy of the blob by that `time`.
    pub fn knew(&self, key: BlobKey, time: Instant) -> bool {
        let holding = self.sweeps[&key.sweep].get(key.blob).into_iter();
        holding
            .flat_map(|holding| &holding.copies)
            .any(|copy| self.records[&(copy.id, key.sweep)].known_at <= time)
    }

    pub fn blobs(&self) -> impl Iterator<Item = BlobKey> {
        self.sweeps.iter().flat_map(|(&sweep, holdings)| {
            holdings.blobs().map(move |(blob, _)| BlobKey { sweep, blob })
        })
    }
}

pub fn lost(copy: &BlobCopy, problem: &str) -> Body {
    tracing::warn!(shelf = copy.shelf, copy = copy.key(), problem, "a copy is lost");
    Body::Lost { copy: copy.id, loss: Id::random(), problem: problem.into() }
}

pub struct Capacity {
    /// On how many machines a blob should be, without a failing run and with one.
    pub ordinary: usize,
    pub precious: usize,
    /// The shelves that take copies now.
    pub open: Vec<Server>,
    /// Whether those are enough to finish a run.
    pub takes_runs: bool,
}
