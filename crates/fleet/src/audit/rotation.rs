//! Goes round and round all copies, sweep by sweep, and marks those whose turn it is to be looked at.
//!
//! For each shelf, 50 sizes are checked and 16 MB are read in a second. A copy's turn to be read comes once a day at most.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use tidelock_ledger::{Hash, Id, Standing};
use tokio::time::Instant;

use super::inventory::{Depth, Inventory, Verdict};
use super::report::Tally;

const DAY: Duration = Duration::from_hours(24);
/// Each two shelves are read this quickly, so shelves of 4 TB take three days however many there are.
const BYTES_PER_SECOND: f64 = 32e6;
/// What any look counts as, which makes 100 of them a second for two shelves.
const BYTES_PER_LOOK: f64 = BYTES_PER_SECOND / 100.0;
/// So that one turn doesn't hold the inventory for long. A step passes one copy or one sweep.
const MAX_STEPS_PER_TURN: usize = 2000;

pub struct Rotation {
    depth: Depth,
    /// A copy is passed by if it was looked at more recently than this.
    rest: Duration,
    opens_sweeps: bool,
    /// It is kept open. The rotation starts at random, since a term may be too short for a whole round.
    pub sweep: Option<Hash>,
    /// The copy of that sweep that it has passed last.
    last: Option<Id>,
    /// In bytes. A large copy leaves a debt.
    credit: f64,
    credited_at: Instant,
}

impl Rotation {
    pub fn of_bytes(now: Instant) -> Self {
        let (depth, sweep, last) = (Depth::Bytes, None, Some(Id::random()));
        Self { depth, rest: DAY, opens_sweeps: true, sweep, last, credit: 0.0, credited_at: now }
    }

    /// Each request to a bucket may cost money.
    pub fn of_sizes(is_bucket: bool, now: Instant) -> Self {
        let rest = if is_bucket { DAY } else { Duration::from_secs(30) };
        Self { depth: Depth::Size, rest, ..Self::of_bytes(now) }
    }

    /// Marks up to `count` copies for a look at their sizes, however recent the last was. They are of open
    /// sweeps, and first of `sweep`.
    pub fn sample(inventory: &mut Inventory, sweep: Option<Hash>, count: u32, now: Instant) {
        let (credit, rest) = (f64::from(count) * BYTES_PER_LOOK, Duration::ZERO);
        Self { rest, credit, opens_sweeps: false, sweep, ..Self::of_sizes(false, now) }
            .spend(inventory, now);
    }

    pub fn turn(&mut self, inventory: &mut Inventory, now: Instant) {
        let serving = inventory.shelves.len().saturating_sub(inventory.retired.len());
        let rate = BYTES_PER_SECOND * (serving as f64 / 2.0).max(1.0);
        let earned = (now - self.credited_at).as_secs_f64() * rate;
        (self.credit, self.credited_at) = ((self.credit + earned).min(rate), now);
        self.spend(inventory, now);
    }

    fn spend(&mut self, inventory: &mut Inventory, now: Instant) {
        let sweeps = inventory.sweeps.len() + inventory.summaries.len();
        for _ in 0..MAX_STEPS_PER_TURN.min(inventory.claims.len() + sweeps + 1) {
            if self.sweep.is_none() {
                self.sweep = self.sweep_after(Hash::of(&Id::random().0), inventory);
            }
            let Some(sweep) = self.sweep.filter(|_| self.credit > 0.0) else { return };
            if let Some(summary) = inventory.summaries.get(&sweep)
                && self.opens_sweeps
                && self.is_due(&summary.tally, now)
            {
                return inventory.overdue.push(sweep);
            }
            let later = (self.last.map_or(Unbounded, Excluded), Unbounded);
            let next = inventory.sweeps.get(&sweep).and_then(|it| it.records.range(later).next());
            self.last = next.map(|(&id, _)| id);
            let Some(id) = self.last else {
                self.sweep = self.sweep_after(sweep, inventory);
                continue;
            };
            if let Some(bytes) = self.bytes_to_read(inventory, sweep, id, now) {
                self.credit -= BYTES_PER_LOOK.max(bytes as f64);
                let open = inventory.open_sweep(sweep);
                let record = open.records.get_mut(&id).expect("it was there above");
                record.due = Some(self.depth);
                open.changed.push(record.blob);
            }
        }
    }

    fn sweep_after(&self, sweep: Hash, inventory: &Inventory) -> Option<Hash> {
        let first_from = |start| {
            let open = inventory.sweeps.range((start, Unbounded)).next().map(|(&it, _)| it);
            let closed = inventory.summaries.range((start, Unbounded)).next().map(|(&it, _)| it);
            open.into_iter().chain(closed.filter(|_| self.opens_sweeps)).min()
        };
        first_from(Excluded(sweep)).or_else(|| first_from(Unbounded))
    }

    fn is_due(&self, tally: &Tally, now: Instant) -> bool {
        let is_old = |at: Instant| now >= at + self.rest;
        match self.depth {
            _ if tally.lost_runs > 0 || tally.irreplaceable_runs > 0 => true,
            Depth::Size => tally.oldest_look.is_some_and(is_old),
            Depth::Bytes => tally.has_unread_copies || tally.oldest_read.is_some_and(is_old),
        }
    }

    /// What a look at the copy would read, if one is due.
    fn bytes_to_read(
        &self,
        inventory: &Inventory,
        sweep: Hash,
        id: Id,
        now: Instant,
    ) -> Option<u64> {
        let open = &inventory.sweeps[&sweep];
        let copy = open.copy(id).filter(|_| open.records[&id].due < Some(self.depth))?;
        let finding = inventory.finding(sweep, copy)?;
        // A lost copy is watched for its return, which for a rotten one only its bytes can show.
        let is_watched = match (open.holdings.standing(id), self.depth) {
            (Standing::Sound, _) => true,
            (Standing::Lost(_), Depth::Size) => finding.verdict == Verdict::Absent,
            (Standing::Lost(_), Depth::Bytes) => finding.verdict == Verdict::Damaged,
            _ => false,
        };
        let (looked_at, bytes) = match self.depth {
            Depth::Size => (Some(finding.at), 0),
            Depth::Bytes => (finding.read_at, copy.bytes),
        };
        (is_watched && looked_at.is_none_or(|at| now >= at + self.rest)).then_some(bytes)
    }
}
