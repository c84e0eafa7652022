//! All that the audit knows: what the ledger says, and what it has seen for itself. It
//! does no IO, and is told the time.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use tidelock_ledger::{BlobCopy, Body, Fact, Hash, Id, Standing};
use tokio::time::Instant;

use super::claims::Claims;
use super::ring::Ring;
use super::shelves::{Outlook, Reach, Shelf};
use super::sweeps::{OpenSweep, Summary};
use crate::Server;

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
    /// `None` while the keeper stands by. The audit then looks, and changes nothing.
    pub elected_at: Option<Instant>,
    /// The fleet has one shelf, with no name, that replicates by itself and is never taken for dead.
    pub is_bucket: bool,
    pub sweeps: BTreeMap<Hash, OpenSweep>,
    /// Those of the sweeps that have been read, and are not open.
    pub summaries: BTreeMap<Hash, Summary>,
    /// The sweeps that are to be opened when there is room.
    pub overdue: Ring,
    /// The sweeps of which the ledger has facts that are still to be applied.
    pub behind: BTreeMap<Hash, Lag>,
    pub deleted: HashSet<Hash>,
    /// Those of them that it has yet to forget.
    pub departing: BTreeSet<Hash>,
    pub claims: Claims,
    /// The copies that the audit has made in this term, and their bytes.
    pub repaired: (u64, u64),
    /// Whether each sweep that there was at its start has been read. Until then no copy is known to be spare.
    pub has_read_all: bool,
    pub shelves: BTreeMap<String, Shelf>,
    /// When we learnt that each shelf is retired.
    pub retired: BTreeMap<String, Instant>,
    /// When each demand of an owner came, that every byte be read.
    pub demands: HashMap<Id, Instant>,
    /// How often each has begun again.
    pub renewals: HashMap<Id, u32>,
    /// When a copy that had been seen on each shelf was last found to be gone.
    pub shaken: BTreeMap<String, Instant>,
    /// Each size that was checked before this is to be checked again, if nothing watches its shelf.
    pub sizes_wanted_at: Instant,
    pub last_outlook: Outlook,
    /// When the first part of the outlook last changed.
    pub changed_at: Instant,
    /// When that or any one shelf last did.
    pub any_change_at: Instant,
}

/// When the audit heard of the first and of the last fact of a sweep that it has yet to apply.
#[derive(Clone, Copy)]
pub struct Lag {
    pub first: Instant,
    pub last: Instant,
}

/// What the audit has seen of one copy.
#[derive(Clone)]
pub struct Record {
    pub blob: Hash,
    pub known_at: Instant,
    pub finding: Option<Finding>,
    /// Set when its turn has come in the rotation.
    pub due: Option<Depth>,
    failure: Option<Failure>,
    pub failed_deletions: u8,
}

impl Record {
    pub fn new(blob: Hash, known_at: Instant) -> Self {
        Self { blob, known_at, finding: None, due: None, failure: None, failed_deletions: 0 }
    }

    /// Whether a look or a deletion has been asked for, and has not succeeded yet.
    pub fn has_trouble(&self) -> bool {
        self.due.is_some() || self.failure.is_some() || self.failed_deletions > 0
    }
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
            elected_at: None,
            is_bucket,
            sweeps: BTreeMap::new(),
            summaries: BTreeMap::new(),
            overdue: Ring::default(),
            behind: BTreeMap::new(),
            deleted: HashSet::new(),
            departing: BTreeSet::new(),
            repaired: (0, 0),
            claims: Claims::default(),
            has_read_all: false,
            shelves: BTreeMap::new(),
            retired: BTreeMap::new(),
            demands: HashMap::new(),
            renewals: HashMap::new(),
            shaken: BTreeMap::new(),
            sizes_wanted_at: now,
            last_outlook: Outlook::default(),
            changed_at: now,
            any_change_at: now,
        };
        planned.iter().for_each(|server| inventory.add_shelf(server.clone(), now));
        inventory
    }

    /// A fact about a sweep counts only if that is open.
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
            (Some(sweep), body) => {
                let Some(open) = self.sweeps.get_mut(&sweep) else { return };
                open.apply(fact, now);
                if let Body::Copy(copy) = body {
                    self.claims.add(sweep, copy.id);
                }
            }
        }
    }

    pub fn is_known(&self, sweep: Hash) -> bool {
        self.has_read(sweep) || self.behind.contains_key(&sweep)
    }

    pub fn has_read(&self, sweep: Hash) -> bool {
        self.sweeps.contains_key(&sweep) || self.summaries.contains_key(&sweep)
    }

    pub fn fall_behind(&mut self, sweep: Hash, now: Instant) {
        self.behind.entry(sweep).or_insert(Lag { first: now, last: now }).last = now;
    }

    /// Whether a fact of `sweep` that was heard of by that `time` is still to be applied.
    pub fn is_behind(&self, sweep: Hash, time: Instant) -> bool {
        self.behind.get(&sweep).is_some_and(|lag| lag.first <= time)
    }

    /// The sweeps of which it can't say how they stood at that `time`.
    pub fn unaudited(&self, time: Instant) -> impl Iterator<Item = Hash> {
        let behind = self.behind.keys().copied().filter(move |&sweep| self.is_behind(sweep, time));
        let doubted = self.summaries.iter().filter(|(_, summary)| self.doubts(summary));
        let doubted = doubted.map(|(&sweep, _)| sweep);
        behind.chain(doubted.filter(move |&sweep| !self.is_behind(sweep, time)))
    }

    pub fn last_demand(&self) -> Option<Instant> {
        self.demands.values().copied().max()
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
        let holdings = &self.sweeps[&sweep].holdings;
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

    /// Takes the news that a look has just missed `copy`. What takes one copy that
    /// was there may have taken any, so none on that shelf counts until it has been looked at again.
    pub fn missed(&mut self, sweep: Hash, copy: &BlobCopy, now: Instant) {
        let was_seen = self.finding(sweep, copy).is_some();
        if was_seen && self.sweeps[&sweep].holdings.standing(copy.id) == Standing::Sound {
            self.shaken.insert(copy.shelf.clone(), now);
        }
    }

    /// Takes back what was seen of `copy`, until a look as deep as `depth` has a verdict.
    pub fn revoke(&mut self, sweep: Hash, copy: &BlobCopy, depth: Depth) {
        let record = self.record(sweep, copy);
        (record.finding, record.due) = (None, record.due.max(Some(depth)));
        self.open_sweep(sweep).changed.push(copy.blob);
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
        let failure = self.sweeps[&sweep].records[&copy.id].failure?;
        let reach = self.reach(&copy.shelf, self.began);
        matches!(reach, Reach::Answers { since } if failure.since >= since).then_some(failure)
    }

    /// Returns another sound copy on the shelf of `copy`, with its sweep: one that isn't failing if there is
    /// any, and of a like size.
    pub fn neighbour(&self, sweep: Hash, copy: &BlobCopy) -> Option<(Hash, BlobCopy)> {
        let own = self.sweeps[&sweep].records.range(copy.id..).map(|(&id, _)| (sweep, id));
        let all = (self.sweeps.iter())
            .flat_map(|(&sweep, open)| open.records.keys().map(move |&id| (sweep, id)));
        let neighbours = own.chain(all).take(CANDIDATES).filter_map(|(sweep, id)| {
            let open = &self.sweeps[&sweep];
            let other = open.copy(id).filter(|_| open.holdings.standing(id) == Standing::Sound)?;
            (other.shelf == copy.shelf && id != copy.id).then_some((sweep, other))
        });
        let rank = |&(sweep, other): &(Hash, &BlobCopy)| {
            (self.failure(sweep, other).is_some(), other.bytes.abs_diff(copy.bytes))
        };
        neighbours.min_by_key(rank).map(|(sweep, other)| (sweep, other.clone()))
    }

    fn record(&mut self, sweep: Hash, copy: &BlobCopy) -> &mut Record {
        self.open_sweep(sweep).records.get_mut(&copy.id).expect("no copy is ever forgotten")
    }

    /// What was seen of `copy` since its shelf last began to answer, or was shaken. An earlier
    /// finding is worth nothing, since the disk may have been another.
    pub fn finding(&self, sweep: Hash, copy: &BlobCopy) -> Option<Finding> {
        let since = self.trusted_since(&copy.shelf)?;
        self.sweeps[&sweep].records[&copy.id].finding.filter(|finding| finding.at >= since)
    }

    /// Whether we had learnt of a copy of the blob by that `time`.
    pub fn knew(&self, key: BlobKey, time: Instant) -> bool {
        let open = &self.sweeps[&key.sweep];
        let mut copies =
            open.holdings.get(key.blob).into_iter().flat_map(|holding| &holding.copies);
        copies.any(|copy| open.records[&copy.id].known_at <= time)
    }
}

pub fn lost(copy: &BlobCopy, problem: &str) -> Body {
    tracing::warn!(shelf = copy.shelf, copy = copy.key(), problem, "a copy is lost");
    Body::Lost { copy: copy.id, loss: Id::random(), problem: problem.into() }
}
