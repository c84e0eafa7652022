//! The audit's main loop: which sweeps it reads, opens and closes, and which blobs it screens and tends.
//! No pass through it takes time in proportion to the ledger, unless a shelf has changed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidelock_ledger::{Hash, OnDamage, Result, Topic};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;

use super::inventory::{BlobKey, Inventory, Lag};
use super::rotation::Rotation;
use super::sweeps::OpenSweep;
use super::{Audit, RETRY_PAUSE};
use crate::locked;
use crate::wire::Position;

const TICK: Duration = Duration::from_millis(200);
/// A keeper that stands by reads the sweeps' news so rarely, since each read takes a round.
const STANDBY_LAG: Duration = Duration::from_secs(5);
/// A large fact that is damaged may come back, of which the ledger has no news.
const DAMAGE_INTERVAL: Duration = Duration::from_secs(2);
/// Sweeps with nothing to do are closed while more than so many are open, or have more facts than this. And no
/// more are opened, but for news or a question, while that is true of the sweeps that have work.
const MAX_OPEN_SWEEPS: usize = 32;
const MAX_OPEN_FACTS: usize = 100_000;
const READINGS_AT_ONCE: usize = 32;
const SCREENINGS_AT_ONCE: usize = 8;
const BLOBS_PER_SCREENING: usize = 1000;
/// So many blobs are tended at once, and so many for each shelf if that is more.
const CHORES_AT_ONCE: usize = 32;
const CHORES_PER_SHELF: usize = 4;
/// So many small blobs share one commit of their new copies.
const BLOBS_PER_BATCH: usize = 64;
/// No batch is begun while there are so many blobs in batches for each chore that there may be.
const BATCHED_BLOBS_PER_CHORE: usize = 8;

struct Work {
    audit: Arc<Audit>,
    rotations: [Rotation; 2],
    /// Each gives its sweep, and whether that has a damaged fact.
    readings: JoinSet<(Hash, bool)>,
    being_read: BTreeSet<Hash>,
    damaged: BTreeSet<Hash>,
    screenings: JoinSet<()>,
    chores: JoinSet<()>,
    /// Each gives its sweep, and the number of its blobs.
    batches: JoinSet<(Hash, usize)>,
    /// The same for those that are under way.
    batched: Vec<(Hash, usize)>,
}

fn is_too_much(facts_of_each: impl Iterator<Item = usize>) -> bool {
    let (sweeps, facts) =
        facts_of_each.fold((0, 0), |(sweeps, all), facts| (sweeps + 1, all + facts));
    sweeps > MAX_OPEN_SWEEPS || facts > MAX_OPEN_FACTS
}

impl Audit {
    /// Returns only if one of its tasks has panicked.
    pub(super) async fn work(self: Arc<Self>) {
        let now = Instant::now();
        let rotations = [Rotation::of_sizes(self.bucket.is_some(), now), Rotation::of_bytes(now)];
        let (readings, being_read, damaged, screenings, chores, batches, batched) =
            Default::default();
        let audit = self.clone();
        let mut work = Work {
            audit,
            rotations,
            readings,
            being_read,
            damaged,
            screenings,
            chores,
            batches,
            batched,
        };
        let (mut next_tick, mut next_retry) = (now, now);
        let (mut heard, mut next_news) = (Position::default(), now);
        loop {
            let (now, is_elected) = (Instant::now(), self.inventory().elected_at.is_some());
            if is_elected || now >= next_news {
                (heard, next_news) = (self.hear_news(), now + STANDBY_LAG);
            }
            if now >= next_retry {
                for sweep in std::mem::take(&mut work.damaged) {
                    self.read_soon(&mut self.inventory(), sweep);
                }
                next_retry = now + DAMAGE_INTERVAL;
            }
            let is_tick = now >= next_tick;
            if is_tick {
                next_tick = now + TICK;
            }
            drop(work.go_on(&mut self.inventory(), is_tick));
            let ended = tokio::select! {
                Some(ended) = work.readings.join_next() => ended.map(|(sweep, is_damaged)| {
                    work.being_read.remove(&sweep);
                    work.damaged.extend(is_damaged.then_some(sweep));
                }),
                Some(ended) = work.screenings.join_next() => ended,
                Some(ended) = work.chores.join_next() => ended,
                Some(ended) = work.batches.join_next() => ended.map(|batch| work.end_batch(batch)),
                () = self.own.until_more_than(heard.count), if is_elected => Ok(()),
                () = self.has_work.notified() => Ok(()),
                () = sleep_until(next_tick) => Ok(()),
            };
            if ended.is_err() {
                return;
            }
        }
    }

    /// Notes the sweeps of which the keeper's journal has got facts. Returns the journal's position.
    pub(super) fn hear_news(&self) -> Position {
        let (mut inventory, mut heard) = (self.inventory(), locked(&self.heard));
        for sweep in self.own.facts.take_changed_sweeps(&mut heard) {
            if inventory.is_known(sweep) {
                inventory.fall_behind(sweep, Instant::now());
                self.read_soon(&mut inventory, sweep);
            }
        }
        *heard
    }

    /// Has `sweep` opened and brought up to date, whether or not there is room.
    pub(super) fn read_soon(&self, inventory: &mut Inventory, sweep: Hash) {
        if inventory.deleted.contains(&sweep) {
            return;
        }
        inventory.overdue.remove(sweep);
        locked(&self.urgent).push(sweep);
        self.has_work.notify_one();
    }

    /// Applies all that the ledger has of `sweep`. Returns whether a fact is damaged.
    async fn read_sweep(&self, sweep: Hash, is_wanted: bool) -> Result<bool> {
        let (began, topic) = (Instant::now(), Topic::Runs(sweep));
        let known_at = self.inventory().behind.get(&sweep).map_or(began, |lag| lag.first);
        let known = locked(&self.followers).get(&sweep).cloned();
        let follower = if let Some(mut follower) = known {
            follower.catch_up(|fact| self.inventory().apply(&fact, known_at)).await?;
            follower
        } else {
            let mut follower = self.ledger.follow(topic).on_damage(OnDamage::GoOn);
            let mut open = OpenSweep::new(began);
            follower.catch_up(|fact| open.apply(&fact, known_at)).await?;
            self.inventory().open(sweep, OpenSweep { progressed_at: Instant::now(), ..open });
            follower
        };
        let is_damaged = follower.damage().next().is_some();
        locked(&self.followers).insert(sweep, follower);
        let mut inventory = self.inventory();
        if let Some(lag) = inventory.behind.remove(&sweep).filter(|lag| lag.last >= began) {
            inventory.behind.insert(sweep, Lag { first: lag.first.max(began), ..lag });
        }
        let open = inventory.open_sweep(sweep);
        open.facts = self.own.facts.count_of(topic);
        open.wanted_at = open.wanted_at.max(is_wanted.then(Instant::now));
        Ok(is_damaged)
    }

    async fn read_until_done(self: Arc<Self>, sweep: Hash, is_wanted: bool) -> (Hash, bool) {
        loop {
            match self.read_sweep(sweep, is_wanted).await {
                Ok(is_damaged) => return (sweep, is_damaged),
                Err(error) => warn!(%error, "the audit can't read the ledger"),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn tend_and_release(self: Arc<Self>, key: BlobKey) {
        if let Err(error) = self.tend(key).await {
            warn!(%error, blob = %key.blob, "the audit will try a blob again");
            sleep(RETRY_PAUSE).await;
        }
        let mut inventory = self.inventory();
        let capacity = inventory.capacity();
        inventory.release(key, &capacity, Instant::now());
    }

    async fn copy_and_release(self: Arc<Self>, sweep: Hash, blobs: Vec<Hash>) -> (Hash, usize) {
        if let Err(error) = self.copy_batch(sweep, &blobs).await {
            warn!(%error, "the audit will try a blob again");
            sleep(RETRY_PAUSE).await;
        }
        let mut inventory = self.inventory();
        let (capacity, now) = (inventory.capacity(), Instant::now());
        for &blob in &blobs {
            inventory.release(BlobKey { sweep, blob }, &capacity, now);
        }
        (sweep, blobs.len())
    }
}

impl Work {
    /// Begins all that there is room for. Returns the sweeps that it has closed.
    fn go_on(&mut self, inventory: &mut Inventory, is_tick: bool) -> Vec<OpenSweep> {
        let now = Instant::now();
        if !inventory.has_read_all && self.audit.catalog_read.initialized() {
            inventory.has_read_all =
                inventory.behind.keys().all(|&sweep| inventory.has_read(sweep));
        }
        inventory.heed_shelves(now);
        for rotation in self.rotations.iter_mut().filter(|_| is_tick) {
            if inventory.elected_at.is_some() {
                rotation.turn(inventory, now);
            } else {
                rotation.sweep = None;
            }
        }
        let mut closed = self.forget_deleted(inventory);
        let leaving = self.leaving(inventory, now);
        for sweep in &leaving {
            if inventory.sweeps[sweep].busy.is_empty() {
                closed.push(inventory.close(*sweep, now));
                locked(&self.audit.followers).remove(sweep);
            }
        }
        self.begin_readings(inventory, now);
        let mut sweeps = Vec::from_iter(inventory.sweeps.keys().copied());
        sweeps.retain(|sweep| !leaving.contains(sweep) && inventory.sweeps[sweep].has_work());
        sweeps.retain(|sweep| !inventory.departing.contains(sweep));
        // So that neither a long repair nor steps that keep failing hold up the other sweeps.
        fastrand::shuffle(&mut sweeps);
        self.begin_screenings(inventory, &sweeps);
        let limit = CHORES_AT_ONCE.max(CHORES_PER_SHELF * inventory.shelves.len());
        self.begin_chores(inventory, &sweeps, limit);
        self.begin_batches(inventory, &sweeps, limit);
        closed
    }

    /// Returns those of the deleted sweeps that were open, and have now been forgotten.
    fn forget_deleted(&self, inventory: &mut Inventory) -> Vec<OpenSweep> {
        let mut forgotten = Vec::new();
        for sweep in inventory.departing.clone() {
            let is_busy = inventory.sweeps.get(&sweep).is_some_and(|open| !open.busy.is_empty());
            locked(&self.audit.urgent).remove(sweep);
            if !is_busy && !self.being_read.contains(&sweep) {
                locked(&self.audit.followers).remove(&sweep);
                forgotten.extend(inventory.forget(sweep));
            }
        }
        forgotten
    }

    fn is_in_rotation(&self, sweep: Hash) -> bool {
        self.rotations.iter().any(|rotation| rotation.sweep == Some(sweep))
    }

    /// Returns the sweeps that are to be closed, as soon as none of their blobs is busy.
    fn leaving(&self, inventory: &Inventory, now: Instant) -> BTreeSet<Hash> {
        if !is_too_much(inventory.sweeps.values().map(|open| open.facts)) {
            return BTreeSet::new();
        }
        let may_leave = |&(&sweep, open): &(&Hash, &OpenSweep)| {
            let is_held = open.is_wanted(now)
                || self.is_in_rotation(sweep)
                || self.being_read.contains(&sweep)
                || inventory.behind.contains_key(&sweep);
            let makes_way = open.is_stuck(now) && !inventory.overdue.is_empty();
            !is_held && (!open.has_work() || makes_way)
        };
        inventory.sweeps.iter().filter(may_leave).map(|(&sweep, _)| sweep).collect()
    }

    fn begin_readings(&mut self, inventory: &mut Inventory, now: Instant) {
        let (audit, mut waiting) = (self.audit.clone(), Vec::new());
        let mut urgent = locked(&audit.urgent);
        while self.readings.len() < 2 * READINGS_AT_ONCE
            && let Some(sweep) = urgent.pop()
        {
            if !self.begin_reading(sweep, true) {
                waiting.push(sweep);
            }
        }
        waiting.into_iter().for_each(|sweep| urgent.push(sweep));
        while !inventory.overdue.is_empty() && self.has_room(inventory, now) {
            let sweep = inventory.overdue.pop().expect("it isn't empty");
            if !inventory.sweeps.contains_key(&sweep) && !inventory.deleted.contains(&sweep) {
                self.begin_reading(sweep, false);
            }
        }
    }

    fn has_room(&self, inventory: &Inventory, now: Instant) -> bool {
        let at_work = inventory.sweeps.iter().filter(|&(&sweep, open)| {
            open.has_work() && !open.is_wanted(now) && !self.is_in_rotation(sweep)
        });
        let opening = self.being_read.iter().filter(|sweep| !inventory.sweeps.contains_key(sweep));
        let opening = opening.map(|&sweep| self.audit.own.facts.count_of(Topic::Runs(sweep)));
        self.readings.len() < READINGS_AT_ONCE
            && !is_too_much(at_work.map(|(_, open)| open.facts).chain(opening))
    }

    /// Returns `false` if the sweep is being read already.
    fn begin_reading(&mut self, sweep: Hash, is_wanted: bool) -> bool {
        let is_new = self.being_read.insert(sweep);
        if is_new {
            self.readings.spawn(self.audit.clone().read_until_done(sweep, is_wanted));
        }
        is_new
    }

    fn begin_screenings(&mut self, inventory: &mut Inventory, sweeps: &[Hash]) {
        for &sweep in sweeps.iter().cycle().take(sweeps.len() * SCREENINGS_AT_ONCE) {
            if self.screenings.len() >= SCREENINGS_AT_ONCE {
                return;
            }
            let (open, mut blobs) = (inventory.open_sweep(sweep), Vec::new());
            while blobs.len() < BLOBS_PER_SCREENING
                && let Some(blob) = open.changed.pop()
            {
                if open.busy.insert(blob) {
                    open.needy.iter_mut().for_each(|needy| needy.remove(blob));
                    open.uncopied.remove(blob);
                    blobs.push(blob);
                } else {
                    open.changed_while_busy.insert(blob);
                }
            }
            if !blobs.is_empty() {
                self.screenings.spawn(self.audit.clone().screen(sweep, blobs));
            }
        }
    }

    /// While a sweep has a batch under way, it gets only full ones.
    fn begin_batches(&mut self, inventory: &mut Inventory, sweeps: &[Hash], limit: usize) {
        let mut blobs_under_way: usize = self.batched.iter().map(|(_, blobs)| blobs).sum();
        for &sweep in sweeps.iter().cycle().take(sweeps.len() * limit) {
            if self.batches.len() >= limit || blobs_under_way >= BATCHED_BLOBS_PER_CHORE * limit {
                return;
            }
            let open = inventory.open_sweep(sweep);
            let count = open.uncopied.iter().take(BLOBS_PER_BATCH).count();
            let is_first = || self.batched.iter().all(|&(other, _)| other != sweep);
            if count == BLOBS_PER_BATCH || count > 0 && is_first() {
                let blobs = Vec::from_iter((0..count).filter_map(|_| open.uncopied.pop()));
                open.busy.extend(&blobs);
                blobs_under_way += count;
                self.batched.push((sweep, count));
                self.batches.spawn(self.audit.clone().copy_and_release(sweep, blobs));
            }
        }
    }

    fn end_batch(&mut self, batch: (Hash, usize)) {
        let place = self.batched.iter().position(|&other| other == batch);
        self.batched.swap_remove(place.expect("it was begun"));
    }

    /// Promising steps come first.
    fn begin_chores(&mut self, inventory: &mut Inventory, sweeps: &[Hash], limit: usize) {
        for queue in 0..2 {
            for &sweep in sweeps.iter().cycle().take(sweeps.len() * limit) {
                if self.chores.len() >= limit {
                    return;
                }
                let open = inventory.open_sweep(sweep);
                if let Some(blob) = open.needy[queue].pop() {
                    open.busy.insert(blob);
                    self.chores.spawn(self.audit.clone().tend_and_release(BlobKey { sweep, blob }));
                }
            }
        }
    }
}
