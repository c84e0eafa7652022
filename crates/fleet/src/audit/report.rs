//! What the audit has to say of the shelves and their copies, for `tidelock fleet status`.

use std::collections::BTreeSet;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tidelock_ledger::{Hash, Standing};
use tokio::time::Instant;

use super::inventory::{BlobKey, Inventory, Verdict};
use super::shelves::{Contact, Shelf};
use super::steps::{Case, Seen};
use crate::{Address, Certificate};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub shelves: Vec<ShelfReport>,
    /// What is wrong with the fleet's bucket, if it has one.
    pub bucket_problem: Option<String>,
    /// Those with a copy that isn't known to be lost.
    pub blobs: u64,
    /// Blobs whose audited copies are on too few machines. Each unaudited sweep adds at least one.
    pub short_blobs: u64,
    /// The sweeps that are still to be read, after an election or a change of a shelf.
    #[serde(default)]
    pub unaudited_sweeps: u64,
    /// The sweeps with a copy that nothing watches, and whose size was last checked before the question.
    #[serde(default)]
    pub unchecked_sweeps: u64,
    /// Runs with no copy left, or none of their beginning, which have not been made again yet.
    pub lost_runs: u64,
    /// The same, but nondeterministic. Nothing can bring those back, so the fleet is whole without them.
    #[serde(default)]
    pub irreplaceable_runs: u64,
    /// The copies that count.
    pub copies: u64,
    /// Those of them whose bytes have not been read by this keeper since their shelf's start.
    pub unread_copies: u64,
    /// How long ago the others were read, at most.
    pub oldest_read_s: Option<u64>,
    /// How long ago the keeper was elected. It knows of no other keeper's audit.
    pub term_s: u64,
    #[serde(default)]
    pub stores: u64,
    /// The copies that the keeper has had made since then, and their bytes.
    #[serde(default)]
    pub repaired_copies: u64,
    #[serde(default)]
    pub repaired_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShelfReport {
    pub name: String,
    pub address: Address,
    pub condition: Condition,
    /// Why it doesn't answer, or serves no client.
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
    /// That of its machine.
    #[serde(default)]
    pub date: Option<SystemTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    Serving,
    Full,
    /// To the keepers, or to clients.
    Silent,
    /// It is retired, and may still have copies.
    Emptying,
    Retired,
}

/// What one sweep adds to a report.
#[derive(Default)]
pub(super) struct Tally {
    pub blobs: u64,
    pub short_blobs: u64,
    pub lost_runs: u64,
    pub irreplaceable_runs: u64,
    /// Of all sound copies.
    pub bytes: u64,
    copies: u64,
    unread_copies: u64,
    /// This and the next two are of all sound copies that have been seen, whether or not they stay.
    pub oldest_read: Option<Instant>,
    pub oldest_look: Option<Instant>,
    pub has_unread_copies: bool,
    /// Of the copies that count, and that nothing watches.
    pub oldest_unwatched_look: Option<Instant>,
    /// Whether there is a lost copy, or one on a retired shelf, that may be deleted some day.
    pub has_spare_copies: bool,
    has_unvouched_blobs: bool,
    /// Only those on which it has had a copy.
    shelves: Vec<ShelfTally>,
}

#[derive(Clone, Default, PartialEq)]
struct ShelfTally {
    number: u16,
    may_have_copies: bool,
    copies: u32,
    bytes: u64,
    /// Of the [fingerprints](super::claims::Claims::fingerprint) of those copies.
    sum: u64,
    unread_copies: u32,
    unaudited_copies: u32,
    undeletable_copies: u32,
}

fn earliest(one: Option<Instant>, other: Option<Instant>) -> Option<Instant> {
    one.into_iter().chain(other).min()
}

impl Tally {
    /// `sweep` is open. Blobs that the audit learnt of after `asked_at` are left out, since under load some always are new.
    pub fn of(inventory: &Inventory, sweep: Hash, asked_at: Instant, now: Instant) -> Self {
        let (open, capacity) = (&inventory.sweeps[&sweep], inventory.capacity());
        let (mut tally, mut lost_runs, holdings) =
            (Self::default(), BTreeSet::new(), &open.holdings);
        let mut shelves = vec![ShelfTally::default(); inventory.shelves.len()];
        let case = |blob| Case::new(inventory, &capacity, BlobKey { sweep, blob }, now);
        let runs = |blob| {
            let blob = holdings.get(blob).and_then(|holding| holding.blob.as_ref());
            blob.into_iter().flat_map(|blob| &blob.runs).map(|held| &held.run)
        };
        let is_held = |blob, case: &Case| {
            let has_copy = |blob| holdings.sound_copies(blob).next().is_some();
            case.copies.iter().any(Seen::is_sound)
                && holdings.beginning_of(blob).is_none_or(has_copy)
                || case.copies.iter().any(Seen::has_expired)
        };
        let blobs = || holdings.blobs().map(|(blob, _)| blob);
        for blob in blobs().filter(|&blob| inventory.knew(BlobKey { sweep, blob }, asked_at)) {
            let case = case(blob);
            for seen in &case.copies {
                if let Some(shelf) = inventory.shelves.get(&seen.copy.shelf) {
                    shelves[shelf.number].count(seen, inventory);
                }
            }
            tally.count(inventory, &case);
            if !is_held(blob, &case) {
                lost_runs.extend(runs(blob));
            }
        }
        if !lost_runs.is_empty() {
            for run in blobs().filter(|&blob| is_held(blob, &case(blob))).flat_map(runs) {
                lost_runs.remove(run);
            }
        }
        let irreplaceable = lost_runs.iter().filter(|run| open.divergences.contains(run)).count();
        tally.irreplaceable_runs = irreplaceable as u64;
        tally.lost_runs = (lost_runs.len() - irreplaceable) as u64;
        shelves.iter_mut().zip(0..).for_each(|(shelf, number)| shelf.number = number);
        shelves.retain(|shelf| *shelf != ShelfTally { number: shelf.number, ..Default::default() });
        shelves.shrink_to_fit();
        Self { shelves, ..tally }
    }

    /// Whether each of its copies that the ledger believes in has been seen, and none is lacking or spare.
    pub fn is_settled(&self) -> bool {
        let is_plain = |shelf: &ShelfTally| {
            shelf.unaudited_copies + shelf.undeletable_copies == 0 && shelf.copies > 0
        };
        self.short_blobs + self.lost_runs + self.irreplaceable_runs == 0
            && !(self.has_spare_copies || self.has_unvouched_blobs)
            && self.shelves.iter().all(is_plain)
    }

    /// The shelves that may have its copies.
    pub fn holders<'a>(&self, inventory: &'a Inventory) -> impl Iterator<Item = &'a Shelf> {
        inventory.shelves.values().filter(|shelf| self.part_on(shelf.number).is_some())
    }

    fn part_on(&self, shelf: usize) -> Option<usize> {
        self.shelves.binary_search_by_key(&shelf, |part| part.number.into()).ok()
    }

    pub fn sum_on(&self, shelf: usize) -> u64 {
        self.part_on(shelf).map_or(0, |part| self.shelves[part].sum)
    }

    /// Its copies on `shelf` are there, and may be on another disk than those that were read.
    pub fn forget_reads_on(&mut self, shelf: usize) {
        let Some(part) = self.part_on(shelf).map(|part| &mut self.shelves[part]) else { return };
        let read = part.copies - std::mem::replace(&mut part.unread_copies, part.copies);
        self.unread_copies = self.copies.min(self.unread_copies + u64::from(read));
        self.has_unread_copies = true;
    }

    fn count(&mut self, inventory: &Inventory, case: &Case) {
        let counts = |seen: &Seen| seen.stays() && seen.is(Verdict::Present);
        if case.copies.iter().any(Seen::is_sound) {
            self.blobs += 1;
            self.short_blobs += u64::from(case.machines_with(counts) < case.wanted);
        }
        self.has_unvouched_blobs |= is_unvouched(case, |_| true);
        for seen in &case.copies {
            self.bytes =
                self.bytes.saturating_add(if seen.is_sound() { seen.copy.bytes } else { 0 });
            let Some(finding) = seen.finding.filter(|it| it.verdict != Verdict::Absent) else {
                continue;
            };
            self.has_spare_copies |= seen.is_lost() || seen.is_sound() && seen.retired_at.is_some();
            if seen.is_sound() {
                self.oldest_look = earliest(self.oldest_look, Some(finding.at));
                self.oldest_read = earliest(self.oldest_read, finding.read_at);
                self.has_unread_copies |= finding.read_at.is_none();
            }
            if counts(seen) {
                self.copies += 1;
                self.unread_copies += u64::from(finding.read_at.is_none());
                let unwatched = inventory.is_unwatched(&seen.copy.shelf).then_some(finding.at);
                self.oldest_unwatched_look = earliest(self.oldest_unwatched_look, unwatched);
            }
        }
    }
}

impl Report {
    /// It covers the blobs that the audit knew by `asked_at`. Sizes that nothing watches must have been checked
    /// since `checked_since`.
    pub(super) fn new(
        inventory: &Inventory,
        asked_at: Instant,
        checked_since: Instant,
        now: Instant,
    ) -> Self {
        let mut shelves = Vec::from_iter(inventory.shelves.values());
        shelves.sort_by_key(|shelf| shelf.number);
        let shelves = shelves.into_iter().map(|shelf| ShelfReport::new(inventory, shelf)).collect();
        let term_s = inventory.elected_at.map_or(0, |at| (now - at).as_secs());
        let mut report = Self { shelves, term_s, ..Self::default() };
        let unread = inventory.behind.keys().filter(|&&sweep| !inventory.has_read(sweep));
        report.stores =
            (inventory.sweeps.len() + inventory.summaries.len() + unread.count()) as u64;
        (report.repaired_copies, report.repaired_bytes) = inventory.repaired;
        for &sweep in inventory.sweeps.keys() {
            report.add(&Tally::of(inventory, sweep, asked_at, now), checked_since, now);
        }
        for summary in inventory.summaries.values() {
            report.add(&summary.tally, checked_since, now);
        }
        for sweep in inventory.unaudited(asked_at) {
            let tally = inventory.summaries.get(&sweep).map(|summary| &summary.tally);
            report.unaudited_sweeps += 1;
            report.short_blobs += tally.map_or(1, |tally| (tally.blobs - tally.short_blobs).max(1));
            report.copies -= tally.map_or(0, |tally| tally.copies);
            report.unread_copies -= tally.map_or(0, |tally| tally.unread_copies);
        }
        for shelf in &mut report.shelves {
            if shelf.condition == Condition::Retired && report.unaudited_sweeps > 0 {
                shelf.condition = Condition::Emptying;
            }
        }
        report.shelves.sort_by(|one, other| one.name.cmp(&other.name));
        report
    }

    /// The shelves are in the order of their numbers.
    fn add(&mut self, tally: &Tally, checked_since: Instant, now: Instant) {
        self.blobs += tally.blobs;
        self.short_blobs += tally.short_blobs;
        self.lost_runs += tally.lost_runs;
        self.irreplaceable_runs += tally.irreplaceable_runs;
        self.copies += tally.copies;
        self.unread_copies += tally.unread_copies;
        self.oldest_read_s =
            self.oldest_read_s.max(tally.oldest_read.map(|at| (now - at).as_secs()));
        let is_unchecked = tally.oldest_unwatched_look.is_some_and(|at| at < checked_since);
        self.unchecked_sweeps += u64::from(is_unchecked);
        for part in &tally.shelves {
            let shelf = &mut self.shelves[usize::from(part.number)];
            if shelf.condition == Condition::Retired && part.may_have_copies {
                shelf.condition = Condition::Emptying;
            }
            shelf.copies += u64::from(part.copies);
            shelf.bytes = shelf.bytes.saturating_add(part.bytes);
            shelf.unaudited_copies += u64::from(part.unaudited_copies);
            shelf.undeletable_copies += u64::from(part.undeletable_copies);
        }
    }

    /// Marks the shelves that answer the keepers, and by their own dates would refuse the client with that `certificate`.
    pub(super) fn judge_for(&mut self, certificate: &Certificate) {
        for shelf in self.shelves.iter_mut().filter(|shelf| shelf.condition == Condition::Serving) {
            if shelf.date.is_some_and(|date| date >= certificate.expires) {
                let end = humantime::format_rfc3339_seconds(certificate.expires);
                let problem =
                    format!("it refuses this plan, since its machine's date is past {end}");
                (shelf.condition, shelf.problem) = (Condition::Silent, Some(problem));
            }
        }
    }

    /// Whether every shelf serves or is done with, and every run has all its copies.
    pub fn is_whole(&self) -> bool {
        self.shows_no_flaw() && self.unchecked_sweeps == 0
    }

    pub(super) fn shows_no_flaw(&self) -> bool {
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

/// Whether the blob is wanted, and no copy of it has been seen on a shelf that `has_answered`.
fn is_unvouched(case: &Case, has_answered: impl Fn(&str) -> bool) -> bool {
    let counts = |seen: &Seen| {
        seen.is_sound() && seen.is(Verdict::Present) && has_answered(&seen.copy.shelf)
    };
    case.copies.iter().any(|seen| seen.is_sound() || seen.is_lost())
        && !case.copies.iter().any(counts)
}

/// The blobs of `sweep` that are wanted, and of which no copy has been seen on a shelf that has answered since
/// `asked_at` with no restart in between. Where nothing watches the copies, as in a bucket, those are all.
/// Returns `None` if the sweep must first be read.
pub(super) fn unvouched_blobs(
    inventory: &Inventory,
    sweep: Hash,
    asked_at: Instant,
) -> Option<Vec<Hash>> {
    let has_answered = |name: &str| {
        let shelf = inventory.shelves.get(name).filter(|_| !inventory.is_unwatched(name));
        shelf.is_some_and(|shelf| shelf.probed_at >= Some(asked_at))
    };
    if inventory.is_behind(sweep, asked_at) {
        return None;
    }
    if let Some(summary) = inventory.summaries.get(&sweep) {
        let is_silent_holder = |shelf: &Shelf| {
            let is_its =
                |part: &ShelfTally| usize::from(part.number) == shelf.number && part.copies > 0;
            !has_answered(&shelf.server.name) && summary.tally.shelves.iter().any(is_its)
        };
        let is_in_doubt = inventory.is_bucket
            || inventory.doubts(summary)
            || summary.tally.has_unvouched_blobs
            || inventory.shelves.values().any(is_silent_holder);
        return (!is_in_doubt).then(Vec::new);
    }
    let capacity = inventory.capacity();
    let blobs = inventory.sweeps.get(&sweep)?.holdings.blobs().map(|(blob, _)| blob);
    let case = |blob| Case::new(inventory, &capacity, BlobKey { sweep, blob }, asked_at);
    Some(blobs.filter(|&blob| is_unvouched(&case(blob), has_answered)).collect())
}

impl ShelfReport {
    fn new(inventory: &Inventory, Shelf { server, contact, .. }: &Shelf) -> Self {
        let (condition, problem, state) = match contact {
            Contact::Silent { problem, .. } => (Condition::Silent, Some(problem.clone()), None),
            Contact::Answers { state, .. } if state.lacks_revocations => {
                let problem = "it can't reach the keepers, so it refuses workers and users";
                (Condition::Silent, Some(problem.into()), Some(state))
            }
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
            date: state.and_then(|state| state.date),
        }
    }
}

impl ShelfTally {
    fn count(&mut self, seen: &Seen, inventory: &Inventory) {
        // Silence shows nothing, until it has lasted so long that the shelf is taken for dead.
        self.may_have_copies |= match seen.standing {
            Standing::Sound => true,
            _ if seen.is_beyond_reach() => false,
            Standing::Doomed(_) => !seen.is_undeletable(),
            Standing::Lost(_) => seen.finding.is_none() || seen.is(Verdict::Present),
            Standing::Deleted(_) => false,
        };
        self.undeletable_copies += u32::from(seen.is_undeletable());
        if seen.is_sound() {
            self.copies += 1;
            self.bytes = self.bytes.saturating_add(seen.copy.bytes);
            self.sum = self.sum.wrapping_add(inventory.claims.fingerprint(seen.copy));
            self.unread_copies += u32::from(seen.finding.is_none_or(|it| it.read_at.is_none()));
            self.unaudited_copies += u32::from(seen.finding.is_none());
        }
    }
}
