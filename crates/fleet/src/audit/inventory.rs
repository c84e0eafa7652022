//! All that the audit knows: what the ledger says, and what it has seen for itself in this term. It
//! does no IO, and is told the time.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use tidelock_ledger::{BlobCopy, Body, Fact, Hash, Holdings, Id, Standing};
use tokio::time::Instant;

use super::divergence::Divergences;
use crate::Server;
use crate::disk::HUNG;
use crate::shelf::State;
use crate::shelves::{COPIES, Listed, PRECIOUS_COPIES};

/// A shelf that is silent for this long has its blobs copied elsewhere. That is done early, since a
/// copy is given up only when it has been replaced: a shelf that returns keeps the rest.
pub const DEAD_AFTER: Duration = Duration::from_secs(30);
/// When looks at a copy have failed for this long, another is read to learn whose fault that is.
const BLAME_AFTER: Duration = Duration::from_secs(10);
/// That other copy is sought among so many.
const CANDIDATES: usize = 1000;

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
    pub divergences: BTreeMap<Hash, Divergences>,
    pub shelves: BTreeMap<String, Shelf>,
    /// When we learnt that each shelf is retired.
    pub retired: BTreeMap<String, Instant>,
    /// By copy and sweep, since a worker can name another sweep's copy as its own.
    pub records: BTreeMap<(Id, Hash), Record>,
    /// When each demand of an owner came, that every byte be read.
    pub demands: HashMap<Id, Instant>,
    /// When a copy that had been seen on each shelf was last found to be gone.
    shaken: BTreeMap<String, Instant>,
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
    failure: Option<Failure>,
    pub failed_deletions: u8,
}

/// Looks at one copy that have all ended with no verdict.
#[derive(Clone, Copy, Debug)]
pub struct Failure {
    /// When the first began.
    pub since: Instant,
    pub blame: Blame,
}

/// Whether such failures lie with the copy, or with its shelf and the way there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blame {
    /// They may still pass by themselves.
    Early,
    /// No other copy has come by that way either, so nothing is known of this one.
    Unknown,
    /// Another has come whole since the last failure. If the next look fails too, the copy is damaged.
    Copy,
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
            divergences: BTreeMap::new(),
            shelves: BTreeMap::new(),
            retired: BTreeMap::new(),
            records: BTreeMap::new(),
            demands: HashMap::new(),
            shaken: BTreeMap::new(),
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
                    failure: None,
                    failed_deletions: 0,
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
            Body::Attempt(attempt) => self.divergences.entry(sweep).or_default().apply(attempt),
            _ => _ = holdings.apply(fact),
        }
    }

    /// Takes the answer to a probe that began `at` that time.
    pub fn probed(&mut self, name: &str, answer: Result<State, String>, at: Instant, now: Instant) {
        let shelf = self.shelves.get_mut(name).expect("no shelf is ever forgotten");
        shelf.probed_at = Some(at);
        shelf.contact = match (answer.and_then(unless_hung), &shelf.contact) {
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
        let record = self.record(sweep, copy);
        record.finding = Some(Finding { verdict, at, read_at });
        record.due = record.due.filter(|due| *due > depth && verdict == Verdict::Present);
        record.failure = None;
    }

    /// Takes the news that a look which began `at` that time has missed `copy`. What takes one copy that
    /// was there may have taken any, so none on that shelf counts until it has been looked at again.
    pub fn missed(&mut self, sweep: Hash, copy: &BlobCopy, at: Instant) {
        let was_seen = self.finding(sweep, copy).is_some();
        if was_seen && self.sweeps[&sweep].standing(copy.id) == Standing::Sound {
            self.shaken.insert(copy.shelf.clone(), at);
        }
    }

    /// Takes back what was seen of `copy`, until a look as deep as `depth` has a verdict.
    pub fn revoke(&mut self, sweep: Hash, copy: &BlobCopy, depth: Depth) {
        let record = self.record(sweep, copy);
        (record.finding, record.due) = (None, record.due.max(Some(depth)));
    }

    /// Notes that a look at `copy` has had no verdict. Returns whether it is time to [`blame`](Self::blame).
    pub fn failed(&mut self, sweep: Hash, copy: &BlobCopy, began: Instant, now: Instant) -> bool {
        let first = Failure { since: began, blame: Blame::Early };
        let failure = self.failure(sweep, copy).unwrap_or(first);
        self.record(sweep, copy).failure = Some(failure);
        now >= failure.since + BLAME_AFTER
    }

    pub fn kept_despite_order(&mut self, sweep: Hash, copy: &BlobCopy) {
        let record = self.record(sweep, copy);
        record.failed_deletions = record.failed_deletions.saturating_add(1);
    }

    pub fn blame(&mut self, sweep: Hash, copy: &BlobCopy, blame: Blame) {
        self.record(sweep, copy).failure.iter_mut().for_each(|failure| failure.blame = blame);
    }

    /// The failures of `copy`, if its shelf has answered without a break since they began.
    pub fn failure(&self, sweep: Hash, copy: &BlobCopy) -> Option<Failure> {
        let failure = self.records[&(copy.id, sweep)].failure?;
        let reach = self.reach(&copy.shelf, self.began);
        matches!(reach, Reach::Answers { since } if failure.since >= since).then_some(failure)
    }

    /// Returns another sound copy on the shelf of `copy`, with its sweep: one that isn't failing if there is
    /// any, and of a like size.
    pub fn neighbour(&self, sweep: Hash, copy: &BlobCopy) -> Option<(Hash, BlobCopy)> {
        let round =
            self.records.range((copy.id, sweep)..).chain(self.records.range(..(copy.id, sweep)));
        let neighbours = round.take(CANDIDATES).filter_map(|(&(id, sweep), record)| {
            let other =
                self.sweeps[&sweep].sound_copies(record.blob).find(|other| other.id == id)?;
            (other.shelf == copy.shelf && id != copy.id).then_some((sweep, other))
        });
        let rank = |&(sweep, other): &(Hash, &BlobCopy)| {
            (self.failure(sweep, other).is_some(), other.bytes.abs_diff(copy.bytes))
        };
        neighbours.min_by_key(rank).map(|(sweep, other)| (sweep, other.clone()))
    }

    fn record(&mut self, sweep: Hash, copy: &BlobCopy) -> &mut Record {
        self.records.get_mut(&(copy.id, sweep)).expect("no copy is ever forgotten")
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

    /// What was seen of `copy` since its shelf last began to answer, or was shaken. An earlier
    /// finding is worth nothing, since the disk may have been another.
    pub fn finding(&self, sweep: Hash, copy: &BlobCopy) -> Option<Finding> {
        let Reach::Answers { since } = self.reach(&copy.shelf, self.began) else { return None };
        let since = self.shaken.get(&copy.shelf).map_or(since, |&shaken| since.max(shaken));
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

/// A shelf whose disk hangs counts as silent. Otherwise each of its copies would have to time out by itself.
fn unless_hung(state: State) -> Result<State, String> {
    match state.disk_problem.as_deref() {
        Some(HUNG) => Err("its disk hangs".into()),
        _ => Ok(state),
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
