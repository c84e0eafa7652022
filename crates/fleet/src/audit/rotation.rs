//! Goes round and round all copies, and marks those whose turn it is to be looked at.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use tidelock_ledger::{Hash, Id, Standing};
use tokio::time::Instant;

use super::inventory::{Depth, Inventory, Verdict};

const DAY: Duration = Duration::from_hours(24);
/// All shelves together are read this quickly, so 36 TB take 13 days.
const BYTES_PER_SECOND: f64 = 32e6;
/// What any look counts as, which makes 100 of them a second.
const BYTES_PER_LOOK: f64 = BYTES_PER_SECOND / 100.0;
/// So that one turn doesn't hold the inventory for long.
const MAX_COPIES_PER_TURN: usize = 10_000;

pub struct Rotation {
    depth: Depth,
    /// A copy is passed by if it was looked at more recently than this.
    rest: Duration,
    /// It starts at random, since a term may be too short for a whole round.
    last: (Id, Hash),
    /// In bytes. A large copy leaves a debt.
    credit: f64,
    credited_at: Instant,
}

impl Rotation {
    pub fn of_bytes(now: Instant) -> Self {
        Self {
            depth: Depth::Bytes,
            rest: DAY,
            last: (Id::random(), Hash::of(b"")),
            credit: 0.0,
            credited_at: now,
        }
    }

    /// Each request to a bucket may cost money.
    pub fn of_sizes(is_bucket: bool, now: Instant) -> Self {
        let rest = if is_bucket { DAY } else { Duration::from_secs(30) };
        Self { depth: Depth::Size, rest, ..Self::of_bytes(now) }
    }

    /// Marks up to `count` copies for a look at their sizes, however recent the last was.
    pub fn sample(inventory: &mut Inventory, count: u32, now: Instant) {
        let credit = f64::from(count) * BYTES_PER_LOOK;
        Self { rest: Duration::ZERO, credit, ..Self::of_sizes(false, now) }.spend(inventory, now);
    }

    pub fn turn(&mut self, inventory: &mut Inventory, now: Instant) {
        let earned = (now - self.credited_at).as_secs_f64() * BYTES_PER_SECOND;
        (self.credit, self.credited_at) = ((self.credit + earned).min(BYTES_PER_SECOND), now);
        self.spend(inventory, now);
    }

    fn spend(&mut self, inventory: &mut Inventory, now: Instant) {
        let records = &inventory.records;
        let round =
            records.range((Excluded(self.last), Unbounded)).chain(records.range(..=self.last));
        let mut chosen = Vec::new();
        for (&id, _) in round.take(MAX_COPIES_PER_TURN) {
            if self.credit <= 0.0 {
                break;
            }
            self.last = id;
            if let Some(bytes) = self.bytes_to_read(inventory, id, now) {
                self.credit -= BYTES_PER_LOOK.max(bytes as f64);
                chosen.push(id);
            }
        }
        for id in chosen {
            inventory.records.entry(id).and_modify(|record| record.due = Some(self.depth));
        }
    }

    /// What a look at the copy would read, if one is due.
    fn bytes_to_read(
        &self,
        inventory: &Inventory,
        (id, sweep): (Id, Hash),
        now: Instant,
    ) -> Option<u64> {
        let record = Some(&inventory.records[&(id, sweep)])
            .filter(|record| record.due < Some(self.depth))?;
        let holdings = &inventory.sweeps[&sweep];
        let copy = holdings.get(record.blob)?.copies.iter().find(|copy| copy.id == id)?;
        let finding = inventory.finding(sweep, copy)?;
        // A lost copy is watched for its return, which for a rotten one only its bytes can show.
        let is_watched = match (holdings.standing(id), self.depth) {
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
