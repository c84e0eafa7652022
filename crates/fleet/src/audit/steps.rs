//! The audit's rules, as a pure function from what it knows of a blob to the next thing to do.
//!
//! 1. A copy counts once it has been looked at since its shelf's start. One that is missing or
//!    rotten is *lost*, and is *found* again if the blob is short of copies and it matches its hash.
//! 2. A blob that is short of copies is copied from any sound one. Copies on a dead or a retired
//!    shelf don't count towards that, and are given up only when they have been replaced. A third copy on a
//!    shelf that is both need not be.
//! 3. A copy is deleted only after those that stay have been read again.
//! 4. A look that fails shows nothing, but the copy stops counting. It is lost only if another copy
//!    comes whole from its shelf meanwhile. Otherwise it gets a stand-in, as on a dead shelf, and is kept
//!    unless its shelf is retired.

use std::time::Duration;

use tidelock_ledger::{BlobCopy, DeletionOrder, Hash, Holdings, Reason, Standing};
use tokio::time::Instant;

use super::inventory::{Blame, BlobKey, Depth, Finding, Inventory, Record, Verdict};
use super::shelves::{Capacity, DEAD_AFTER, Reach};
use super::sweeps::OpenSweep;
use crate::Server;

/// A deletion that has failed so often is still tried, but nobody waits for it.
const DELETION_TRIES: u8 = 3;
/// A blob of up to this size takes less time to copy than its copy takes to commit.
const SMALL_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub enum Step {
    Examine(BlobCopy, Depth),
    /// Read `source`, and write it to `count` machines among `shelves`.
    Copy {
        source: BlobCopy,
        shelves: Vec<Server>,
        count: usize,
    },
    /// Record as lost a copy that is beyond reach.
    GiveUp(BlobCopy),
    OrderDeletion(BlobCopy),
    Delete(DeletionOrder),
}

impl Step {
    pub fn is_small_copy(&self) -> bool {
        matches!(self, Self::Copy { source, .. } if source.bytes <= SMALL_BYTES)
    }
}

/// One blob, with all that is known of its copies.
pub struct Case<'a> {
    inventory: &'a Inventory,
    capacity: &'a Capacity,
    sweep: Hash,
    holdings: &'a Holdings,
    pub copies: Vec<Seen<'a>>,
    /// On how many machines it should be.
    pub wanted: usize,
}

pub struct Seen<'a> {
    pub copy: &'a BlobCopy,
    pub standing: Standing<'a>,
    pub reach: Reach,
    pub finding: Option<Finding>,
    pub retired_at: Option<Instant>,
    /// For how long looks at it have failed, if nothing shows why.
    pub stuck_for: Option<Duration>,
    failed_deletions: u8,
}

impl Seen<'_> {
    pub fn is_sound(&self) -> bool {
        self.standing == Standing::Sound
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.standing, Standing::Lost(_))
    }

    pub fn has_expired(&self) -> bool {
        matches!(
            self.standing,
            Standing::Doomed(Reason::Expired) | Standing::Deleted(Reason::Expired)
        )
    }

    pub fn answers(&self) -> bool {
        matches!(self.reach, Reach::Answers { .. })
    }

    /// Whether its shelf answers, and yet doesn't carry out the order to delete it.
    pub fn is_undeletable(&self) -> bool {
        matches!(self.standing, Standing::Doomed(_))
            && self.answers()
            && self.failed_deletions >= DELETION_TRIES
    }

    /// Whether nobody waits for it any more: its shelf is dead, or is retired and has as long failed to read it.
    pub fn is_beyond_reach(&self) -> bool {
        self.reach == Reach::Dead || self.retired_at.is_some() && self.stuck_for >= Some(DEAD_AFTER)
    }

    fn may_be_read(&self) -> bool {
        self.answers() && self.stuck_for.is_none()
    }

    pub fn is(&self, verdict: Verdict) -> bool {
        self.finding.is_some_and(|finding| finding.verdict == verdict)
    }

    /// Whether it is sound, and is expected to remain where it is.
    pub fn stays(&self) -> bool {
        self.is_sound()
            && self.reach != Reach::Dead
            && self.retired_at.is_none()
            && self.stuck_for < Some(DEAD_AFTER)
    }

    fn was_read_since(&self, time: Instant) -> bool {
        self.finding.and_then(|finding| finding.read_at).is_some_and(|at| at >= time)
    }
}

impl<'a> Case<'a> {
    pub fn new(
        inventory: &'a Inventory,
        capacity: &'a Capacity,
        key: BlobKey,
        now: Instant,
    ) -> Self {
        let OpenSweep { holdings, records, .. } = &inventory.sweeps[&key.sweep];
        let holding = holdings.get(key.blob).expect("no blob is ever forgotten");
        let seen = |copy: &'a BlobCopy| Seen {
            copy,
            standing: holdings.standing(copy.id),
            reach: inventory.reach(&copy.shelf, now),
            finding: inventory.finding(key.sweep, copy),
            retired_at: inventory.retired.get(&copy.shelf).copied(),
            failed_deletions: records[&copy.id].failed_deletions,
            stuck_for: (inventory.failure(key.sweep, copy))
                .filter(|failure| failure.blame == Blame::Unknown)
                .map(|failure| now - failure.since),
        };
        // A blob with no runs is the beginning of a fork, on which its failing runs rest too.
        let is_precious = (holding.blob.iter())
            .any(|blob| blob.runs.is_empty() || blob.runs.iter().any(|run| run.has_failed));
        let wanted = if is_precious { capacity.precious } else { capacity.ordinary };
        Self {
            inventory,
            capacity,
            sweep: key.sweep,
            holdings,
            copies: holding.copies.iter().map(seen).collect(),
            wanted,
        }
    }

    pub fn next_step(&self) -> Option<Step> {
        let retry = || {
            let stuck =
                self.copies.iter().filter(|seen| seen.stuck_for.is_some() || seen.is_undeletable());
            let tries =
                stuck.filter_map(|seen| self.due_look(seen).or_else(|| self.deletion(seen)));
            fastrand::choice(Vec::from_iter(tries))
        };
        self.promising_step().or_else(retry)
    }

    /// The next step, unless all that is left is to try again what keeps failing. Deletions come last.
    pub fn promising_step(&self) -> Option<Step> {
        let mut readable = self.copies.iter().filter(|seen| seen.may_be_read());
        if let Some(step) = readable.find_map(|seen| self.due_look(seen)) {
            return Some(step);
        }
        let mut deletable =
            self.copies.iter().filter(|seen| seen.answers() && !seen.is_undeletable());
        let step = match self.wanted.saturating_sub(self.machines_with(Seen::stays)) {
            0 => self.tidy(),
            lacking => self.mend(lacking).or_else(|| self.write_off()),
        };
        step.or_else(|| deletable.find_map(|seen| self.deletion(seen)))
    }

    /// How many machines have a copy that is `chosen`.
    pub fn machines_with(&self, chosen: impl Fn(&Seen<'a>) -> bool) -> usize {
        self.inventory
            .machines(self.copies.iter().filter(|seen| chosen(seen)).map(|seen| seen.copy))
    }

    fn deletion(&self, seen: &Seen) -> Option<Step> {
        self.holdings.deletion_order(seen.copy).map(Step::Delete)
    }

    /// The look that a copy whose shelf answers is due, whatever the others are like.
    fn due_look(&self, seen: &Seen) -> Option<Step> {
        if !seen.is_sound() && !seen.is_lost() {
            return None;
        }
        let (inventory, record) = (self.inventory, self.record(seen));
        let demand = inventory.last_demand().filter(|at| record.known_at <= *at);
        let demanded = demand.filter(|at| !seen.was_read_since(*at)).map(|_| Depth::Bytes);
        let is_outdated = |finding: Finding| {
            finding.at < inventory.sizes_wanted_at && inventory.is_unwatched(&seen.copy.shelf)
        };
        let size = seen.finding.is_none_or(is_outdated).then_some(Depth::Size);
        demanded.max(record.due).max(size).map(|depth| Step::Examine(seen.copy.clone(), depth))
    }

    fn record(&self, seen: &Seen) -> &Record {
        &self.inventory.sweeps[&self.sweep].records[&seen.copy.id]
    }

    /// The copies with which no look has had trouble, and whose size alone is to be checked. That can be done for many at once.
    pub fn routine_looks(&self) -> impl Iterator<Item = BlobCopy> {
        let is_routine = |seen: &&Seen| seen.answers() && !self.record(seen).has_trouble();
        self.copies.iter().filter(is_routine).filter_map(|seen| match self.due_look(seen)? {
            Step::Examine(copy, Depth::Size) => Some(copy),
            _ => None,
        })
    }

    fn mend(&self, lacking: usize) -> Option<Step> {
        if let Some(seen) =
            self.copies.iter().find(|seen| seen.is_lost() && seen.is(Verdict::Present))
        {
            return Some(Step::Examine(seen.copy.clone(), Depth::Bytes));
        }
        let sound = || self.copies.iter().filter(|seen| seen.is_sound());
        // A copy that stays must be read before another is deleted, and to copy it does that too.
        let Some(source) =
            sound().filter(|seen| seen.may_be_read()).max_by_key(|seen| seen.stays())
        else {
            // With every copy given up, the blob's runs are made again, which needs shelves.
            let is_hopeless = sound().all(|seen| seen.reach == Reach::Dead);
            let copy = sound().next().filter(|_| is_hopeless && self.capacity.takes_runs)?.copy;
            return Some(Step::GiveUp(copy.clone()));
        };
        let staying = self.copies.iter().filter(|seen| seen.stays());
        let holders: Vec<_> =
            staying.filter_map(|seen| self.inventory.shelves.get(&seen.copy.shelf)).collect();
        // Another disk of the same machine may be sound.
        let stuck = self.copies.iter().filter(|seen| seen.stuck_for.is_some());
        let mut shelves = self.capacity.open.clone();
        shelves.retain(|shelf| {
            holders.iter().all(|holder| !holder.server.shares_machine_with(shelf))
                && stuck.clone().all(|seen| seen.copy.shelf != shelf.name)
        });
        let source = source.copy.clone();
        (!shelves.is_empty()).then_some(Step::Copy { source, shelves, count: lacking })
    }

    /// Gives up a copy on a shelf that is retired and dead, though no machine can take a further one. That
    /// deletes nothing.
    fn write_off(&self) -> Option<Step> {
        let is_gone = |seen: &&Seen| seen.retired_at.is_some() && seen.reach == Reach::Dead;
        let seen = self.copies.iter().filter(is_gone).find(|seen| seen.is_sound())?;
        let holders = self.machines_with(|seen| seen.stays() && seen.is(Verdict::Present));
        (holders >= self.capacity.ordinary).then(|| Step::GiveUp(seen.copy.clone()))
    }

    /// For a blob with enough copies that stay.
    fn tidy(&self) -> Option<Step> {
        if let Some(seen) =
            self.copies.iter().find(|seen| seen.is_sound() && seen.is_beyond_reach())
        {
            return Some(Step::GiveUp(seen.copy.clone()));
        }
        let (spare, spare_since) = self.copies.iter().find_map(|seen| {
            let finding = seen.finding.filter(|finding| finding.verdict != Verdict::Absent)?;
            let retired_at = seen.retired_at.filter(|_| seen.is_sound());
            let since = retired_at.or(seen.is_lost().then_some(finding.at))?;
            let is_ours =
                self.inventory.has_read_all && !self.inventory.claims.is_contested(seen.copy.id);
            is_ours.then_some((seen.copy, since))
        })?;
        match self.copies.iter().find(|seen| seen.stays() && !seen.was_read_since(spare_since)) {
            None => Some(Step::OrderDeletion(spare.clone())),
            Some(seen) => {
                seen.may_be_read().then(|| Step::Examine(seen.copy.clone(), Depth::Bytes))
            }
        }
    }
}
