//! What the audit has to say of the shelves and their copies, for `tidelock fleet status`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelock_ledger::{Hash, Standing};
use tokio::time::Instant;

use super::inventory::{BlobKey, Contact, Inventory, Shelf, Verdict};
use super::steps::{Case, Seen};
use crate::Address;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub shelves: Vec<ShelfReport>,
    /// What is wrong with the fleet's bucket, if it has one.
    pub bucket_problem: Option<String>,
    /// Those with a copy that isn't known to be lost.
    pub blobs: u64,
    /// Blobs whose audited copies are on too few machines.
    pub short_blobs: u64,
    /// Runs with no copy left, or none of their beginning, which have not been made again yet.
    pub lost_runs: u64,
    /// The same, but nondeterministic. Nothing can bring those back, so the fleet is whole without them.
    #[serde(default)]
    pub irreplaceable_runs: u64,
    /// The copies that count.
    pub copies: u64,
    /// Those of them whose bytes have not been read since their shelf's start, or since the election.
    pub unread_copies: u64,
    /// How long ago the others were read, at most.
    pub oldest_read_s: Option<u64>,
    /// How long ago the keeper was elected. It knows of no audit before that.
    pub term_s: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShelfReport {
    pub name: String,
    pub address: Address,
    pub condition: Condition,
    /// Why it doesn't answer.
    pub problem: Option<String>,
    /// Why its disk takes no writes.
    #[serde(default)]
    pub disk_problem: Option<String>,
    pub free_bytes: Option<u64>,
    /// What the ledger says that it has.
    pub copies: u64,
    pub bytes: u64,
    /// Those that have not been looked at since its start, and so don't count.
    pub unaudited_copies: u64,
    /// Those that the fleet has given up, and that the shelf fails to delete.
    #[serde(default)]
    pub undeletable_copies: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    Serving,
    Full,
    Silent,
    /// It is retired, and may still have copies.
    Emptying,
    Retired,
}

impl Report {
    /// Blobs that the audit learnt of after `asked_at` are left out, since under load some always are new.
    pub(super) fn new(inventory: &Inventory, asked_at: Instant, now: Instant) -> Self {
        let mut report = Self { term_s: (now - inventory.began).as_secs(), ..Self::default() };
        let describe = |(name, shelf)| (name, ShelfReport::new(inventory, shelf));
        let mut shelves: BTreeMap<&String, _> = inventory.shelves.iter().map(describe).collect();
        let (capacity, mut lost_runs) = (inventory.capacity(), BTreeSet::new());
        let runs = |key: BlobKey| {
            let blob =
                inventory.sweeps[&key.sweep].get(key.blob).and_then(|held| held.blob.as_ref());
            blob.into_iter().flat_map(|blob| &blob.runs).map(move |held| (key.sweep, &held.run))
        };
        let is_held = |key: &BlobKey| {
            let holdings = &inventory.sweeps[&key.sweep];
            let has_copy = |blob| holdings.sound_copies(blob).next().is_some();
            has_copy(key.blob) && holdings.beginning_of(key.blob).is_none_or(has_copy)
                || Case::new(inventory, &capacity, *key, now).copies.iter().any(Seen::has_expired)
        };
        for key in inventory.blobs().filter(|key| inventory.knew(*key, asked_at)) {
            let case = Case::new(inventory, &capacity, key, now);
            for seen in &case.copies {
                shelves.entry(&seen.copy.shelf).and_modify(|shelf| shelf.count(seen));
            }
            if case.copies.iter().any(Seen::is_sound) {
                report.count(&case, now);
            }
            if !is_held(&key) {
                lost_runs.extend(runs(key));
            }
        }
        if !lost_runs.is_empty() {
            inventory
                .blobs()
                .filter(is_held)
                .flat_map(runs)
                .for_each(|run| _ = lost_runs.remove(&run));
        }
        let (irreplaceable, lost): (Vec<_>, Vec<_>) =
            lost_runs.into_iter().partition(|(sweep, run)| {
                inventory.divergences.get(sweep).is_some_and(|diverged| diverged.contains(run))
            });
        Self {
            shelves: shelves.into_values().collect(),
            lost_runs: lost.len() as u64,
            irreplaceable_runs: irreplaceable.len() as u64,
            ..report
        }
    }

    fn count(&mut self, case: &Case, now: Instant) {
        let counts = |seen: &Seen| seen.stays() && seen.is(Verdict::Present);
        self.blobs += 1;
        self.short_blobs += u64::from(case.machines_with(counts) < case.wanted);
        for seen in case.copies.iter().filter(|seen| counts(seen)) {
            let read_at = seen.finding.and_then(|finding| finding.read_at);
            self.copies += 1;
            self.unread_copies += u64::from(read_at.is_none());
            self.oldest_read_s = self.oldest_read_s.max(read_at.map(|at| (now - at).as_secs()));
        }
    }

    /// Whether every shelf serves or is done with, and every run has all its copies.
    pub fn is_whole(&self) -> bool {
        let is_well = |shelf: &ShelfReport| {
            matches!(shelf.condition, Condition::Serving | Condition::Retired)
                && shelf.unaudited_copies == 0
        };
        self.shelves.iter().all(is_well)
            && self.bucket_problem.is_none()
            && self.short_blobs == 0
            && self.lost_runs == 0
    }
}

/// The blobs of `sweep` that are wanted, and of which no copy has been seen on a shelf that has answered since
/// `asked_at` with no restart in between. Nothing watches a bucket so closely, so there those are all.
pub(super) fn unvouched_blobs(inventory: &Inventory, sweep: Hash, asked_at: Instant) -> Vec<Hash> {
    let (capacity, holdings) = (inventory.capacity(), inventory.sweeps.get(&sweep));
    let counts = |seen: &Seen| {
        let shelf = inventory.shelves.get(&seen.copy.shelf);
        let has_answered = shelf.is_some_and(|shelf| shelf.probed_at >= Some(asked_at));
        seen.is_sound() && seen.is(Verdict::Present) && has_answered
    };
    let is_unvouched = |&blob: &Hash| {
        let copies = Case::new(inventory, &capacity, BlobKey { sweep, blob }, asked_at).copies;
        copies.iter().any(|seen| seen.is_sound() || seen.is_lost()) && !copies.iter().any(counts)
    };
    let blobs = holdings.into_iter().flat_map(|holdings| holdings.blobs());
    blobs.map(|(blob, _)| blob).filter(is_unvouched).collect()
}

impl ShelfReport {
    fn new(inventory: &Inventory, Shelf { server, contact, .. }: &Shelf) -> Self {
        let (condition, problem, state) = match contact {
            Contact::Silent { problem, .. } => (Condition::Silent, Some(problem.clone()), None),
            Contact::Answers { state, .. } => {
                let condition = if state.has_room { Condition::Serving } else { Condition::Full };
                (condition, None, Some(state))
            }
        };
        let is_retired = inventory.retired.contains_key(&server.name);
        Self {
            name: server.name.clone(),
            address: server.address.clone(),
            condition: if is_retired { Condition::Retired } else { condition },
            problem,
            disk_problem: state.and_then(|state| state.disk_problem.clone()),
            free_bytes: state.map(|state| state.free_bytes),
            copies: 0,
            bytes: 0,
            unaudited_copies: 0,
            undeletable_copies: 0,
        }
    }

    fn count(&mut self, seen: &Seen) {
        // Silence shows nothing, until it has lasted so long that the shelf is taken for dead.
        let may_be_there = match seen.standing {
            Standing::Sound => true,
            _ if seen.is_beyond_reach() => false,
            Standing::Doomed(_) => !seen.is_undeletable(),
            Standing::Lost(_) => seen.finding.is_none() || seen.is(Verdict::Present),
            Standing::Deleted(_) => false,
        };
        if self.condition == Condition::Retired && may_be_there {
            self.condition = Condition::Emptying;
        }
        self.undeletable_copies += u64::from(seen.is_undeletable());
        if seen.is_sound() {
            self.copies += 1;
            self.bytes = self.bytes.saturating_add(seen.copy.bytes);
            self.unaudited_copies += u64::from(seen.finding.is_none());
        }
    }
}
