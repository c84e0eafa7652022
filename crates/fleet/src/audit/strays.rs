//! Finds the copies on the shelves that no kept store names, and deletes those that are known to be of no use.
//!
//! That the ledger doesn't name a copy shows nothing: its worker may be about to commit it, or a receipt may bring its
//! facts back. So a *stray* goes only for what its own head says:
//!
//! - It is of a deleted store.
//! - It has no head, and is an input: a mirror that a dead keeper has left.
//! - Each of its runs is in a blob that the ledger knows, with the same digest and failures, and enough copies of that have just
//!   been read. The ledger gets the order to delete it only if it has still not heard of the stray by then.
//!
//! A bucket may hold the copies of other fleets too, so there only a copy with this fleet's [mark](tidelock_ledger::CopyMark)
//! can be a stray.
//!
//! So a stray stays if it is the only trace of some run, or if its head is damaged. If it is a copy of a blob that the ledger
//! knows and is short of, as after keepers have gone back to before a repair, it counts again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidelock_ledger::{
    BlobCopy, Body, Error, Fact, Hash, Holdings, OnDamage, Reason, Result, RunId, Standing, Topic,
};
use tidelock_store::blob;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::inventory::Depth;
use super::shelves::Reach;
use super::{Audit, RETRY_PAUSE};
use crate::locked;

const PERIOD: Duration = Duration::from_hours(24);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const RELISTING_PAUSE: Duration = Duration::from_secs(10);
/// The listings that deletions ask for take at most one part in so many of the time.
const IDLE_PARTS: u32 = 20;
const SHELVES_AT_ONCE: usize = 8;
/// So that their orders fit one commit.
const STRAYS_PER_COMMIT: usize = 500;
/// The strays of a sweep that is too busy for this wait for the next listing.
const COMMIT_TRIES: usize = 2 * SHELVES_AT_ONCE;

/// When the shelves are to be listed.
#[derive(Default)]
pub struct Schedule {
    /// The times from which all are wanted.
    wanted: BTreeSet<Instant>,
    /// When the last listing of all began.
    pub listed_at: Option<Instant>,
    /// How long that took.
    took: Duration,
}

/// A run with its digest and its failures. A checker may judge two runs of one digest differently.
type Run = (RunId, Hash, Vec<String>);
/// A stray, with the runs that it holds.
type Stray = (BlobCopy, Vec<Run>);

/// Whether the ledger knows `blob`, and has neither let it expire nor found all of it spare.
fn is_wanted(blob: Hash, holdings: &Holdings) -> bool {
    let copies = holdings.get(blob).into_iter().flat_map(|holding| &holding.copies);
    let mut standings = copies.map(|copy| holdings.standing(copy.id));
    let is_expired = |standing| {
        matches!(standing, Standing::Doomed(Reason::Expired) | Standing::Deleted(Reason::Expired))
    };
    !standings.clone().any(is_expired)
        && standings.any(|standing| matches!(standing, Standing::Sound | Standing::Lost(_)))
}

impl Audit {
    pub(super) fn want_strays(&self, at: Instant) {
        locked(&self.strays).wanted.insert(at);
    }

    /// Has the shelves listed after at least this `pause`, unless a listing is planned already.
    pub(super) fn want_strays_soon(&self, pause: Duration) {
        let (mut schedule, now) = (locked(&self.strays), Instant::now());
        if schedule.wanted.last().is_none_or(|&at| at <= now) {
            let pause = pause.max(schedule.took * IDLE_PARTS);
            schedule.wanted.insert(now + pause);
        }
    }

    /// Lists each shelf once it has begun to answer, then daily, and on demand. A bucket may charge for that, and is
    /// listed only on demand. Never returns.
    pub(super) async fn find_strays_forever(self: Arc<Self>) {
        let mut listed = BTreeMap::<String, Instant>::new();
        loop {
            sleep(LOOK_INTERVAL).await;
            let now = Instant::now();
            let is_wanted = locked(&self.strays).wanted.first().is_some_and(|&at| at <= now);
            let shelves = {
                let inventory = self.inventory();
                let is_due = |name: &&String| match inventory.reach(name, now) {
                    Reach::Answers { since } => {
                        let is_stale = |&at: &Instant| at < since || at + PERIOD < now;
                        is_wanted || listed.get(*name).is_none_or(is_stale)
                    }
                    _ => false,
                };
                let bucket = (inventory.is_bucket && is_wanted).then(String::new);
                Vec::from_iter(inventory.shelves.keys().filter(is_due).cloned().chain(bucket))
            };
            if !is_wanted && shelves.is_empty() {
                continue;
            }
            if self.until_all_claims_known().await.is_err() {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            listed.extend(shelves.iter().map(|shelf| (shelf.clone(), now)));
            let clean = |shelf: String| async {
                let shelf = shelf;
                if let Err(error) = self.clean(&shelf).await {
                    warn!(%error, shelf, "the audit can't look for stray copies");
                    // A shelf is listed when it answers again, and a bucket only on demand.
                    if self.bucket.is_some() {
                        self.want_strays(Instant::now() + RELISTING_PAUSE);
                    }
                }
            };
            stream::iter(shelves).for_each_concurrent(SHELVES_AT_ONCE, clean).await;
            if is_wanted {
                let mut schedule = locked(&self.strays);
                schedule.wanted.retain(|&at| at > now);
                (schedule.listed_at, schedule.took) = (Some(now), now.elapsed());
            }
        }
    }

    async fn clean(&self, shelf: &str) -> Result<()> {
        let mut unnamed = Vec::new();
        for first_byte in 0..=u8::MAX {
            let copies = match &self.bucket {
                Some(bucket) => {
                    let listed = bucket.list(first_byte).await?.into_iter();
                    listed.filter(|copy| self.mark.is_on(copy)).collect()
                }
                None => {
                    let server = self.inventory().shelves[shelf].server.clone();
                    self.wire.list(&server, first_byte).await?
                }
            };
            let inventory = self.inventory();
            unnamed.extend(copies.into_iter().filter(|copy| !inventory.claims.has(copy.id)));
        }
        if unnamed.is_empty() {
            return Ok(());
        }
        self.until_all_claims_known().await?;
        unnamed.retain(|copy| !self.inventory().claims.has(copy.id));
        let mut headless = Vec::new();
        let mut by_sweep = BTreeMap::<Hash, Vec<Stray>>::new();
        for copy in unnamed {
            match self.head_of(&copy).await? {
                Some((sweep, runs)) => by_sweep.entry(sweep).or_default().push((copy, runs)),
                None => headless.push(copy),
            }
        }
        self.delete_mirrors_among(headless).await?;
        for (sweep, strays) in by_sweep {
            let catalog = self.ledger.catalog_of(sweep).await?;
            if catalog.is_deleted(sweep) {
                let copies = strays.into_iter().map(|(copy, _)| copy).collect();
                let copies = self.delete_copies(copies, &catalog, sweep).await;
                info!(%sweep, shelf, copies, "deleted stray copies of a deleted store");
            } else if catalog.naming_of(sweep).is_some() {
                self.settle_strays(sweep, strays).await?;
            }
        }
        Ok(())
    }

    /// Returns the sweep of `copy` and its runs, or `None` if it doesn't begin as a blob does.
    async fn head_of(&self, copy: &BlobCopy) -> Result<Option<(Hash, Vec<Run>)>> {
        let head = match blob::read_head_by(copy, |range| self.read(copy, Some(range))).await {
            Err(error) if error.is_damage() || matches!(error, Error::Refused(_)) => {
                return Ok(None);
            }
            head => head?,
        };
        let sweep = head.first().and_then(|fact| fact.sweep);
        let sweep = sweep.filter(|_| head.iter().all(|fact| fact.sweep == sweep));
        let runs = blob::results_in(&head)
            .map(|(run, ran)| (run.clone(), ran.digest, ran.failures.clone()));
        Ok(sweep.map(|sweep| (sweep, runs.collect())))
    }

    async fn delete_mirrors_among(&self, mut copies: Vec<BlobCopy>) -> Result<()> {
        if copies.is_empty() || self.bucket.is_some() {
            return Ok(());
        }
        let census = self.census.with_needs().await?;
        copies.retain(|copy| census.is_input(copy.blob) && !self.mirrors.is_in_use(copy.id));
        drop(census);
        for copy in copies {
            self.wire.delete(&self.shelf_of(&copy), &copy).await?;
            info!(input = %copy.blob, shelf = copy.shelf, "deleted a stray mirror");
        }
        Ok(())
    }

    /// Commits those of the `strays` that are wanted, and orders the spare ones deleted. The audit then carries out those
    /// orders like any other.
    async fn settle_strays(&self, sweep: Hash, strays: Vec<Stray>) -> Result<()> {
        let (topic, mut holdings) = (Topic::Runs(sweep), Holdings::default());
        let mut follower = self.ledger.follow(topic).on_damage(OnDamage::GoOn);
        for strays in strays.chunks(STRAYS_PER_COMMIT) {
            follower.catch_up(|fact| _ = holdings.apply(&fact)).await?;
            let (mut spare, mut found) = (Vec::new(), Vec::new());
            for stray @ (copy, _) in strays {
                if let Some(grounds) = self.grounds_for(stray, &holdings).await {
                    spare.push((copy, grounds));
                } else if is_wanted(copy.blob, &holdings)
                    && self.look(copy, Depth::Bytes, || {}).await.is_ok()
                {
                    info!(%sweep, shelf = copy.shelf, copy = copy.key(), "a stray copy counts again");
                    found.push(Fact::of_sweep(sweep, Body::Copy(copy.clone())));
                }
            }
            self.commit(found).await?;
            for _ in 0..COMMIT_TRIES {
                // Those looks have taken a while, and the commit fails if the sweep changes from here on.
                let end = self.own.end_of(topic).await?;
                follower.catch_up(|fact| _ = holdings.apply(&fact)).await?;
                spare.retain(|(copy, grounds)| {
                    let is_sound =
                        |read: &BlobCopy| holdings.sound_copies(read.blob).any(|it| it == read);
                    let mut known = holdings.get(copy.blob).into_iter().flat_map(|it| &it.copies);
                    grounds.iter().all(is_sound) && !known.any(|other| other.id == copy.id)
                });
                if spare.is_empty() {
                    break;
                }
                let orders = spare.iter().flat_map(|&(copy, _)| {
                    [
                        Body::Delete { copy: copy.id, reason: Reason::Spare },
                        Body::Copy(copy.clone()),
                    ]
                });
                let orders = Vec::from_iter(orders.map(|body| Fact::of_sweep(sweep, body)));
                self.own.commit_unless_changed(&orders, (topic, end)).await?;
            }
        }
        Ok(())
    }

    /// Returns the copies that make the stray spare, all of which have just been read whole.
    async fn grounds_for(
        &self,
        (copy, runs): &Stray,
        holdings: &Holdings,
    ) -> Option<Vec<BlobCopy>> {
        if let Some(copies) = self.whole_copies(copy.blob, holdings).await {
            return Some(copies);
        }
        let (mut grounds, mut lacking) = (Vec::new(), BTreeSet::from_iter(runs.iter().cloned()));
        let names = BTreeSet::from_iter(runs.iter().map(|(run, ..)| run));
        let is_candidate =
            |blob: &tidelock_ledger::Blob| blob.runs.iter().any(|held| names.contains(&held.run));
        let blobs = holdings.blobs().filter(|(_, it)| it.blob.as_ref().is_some_and(is_candidate));
        for blob in Vec::from_iter(blobs.map(|(blob, _)| blob)) {
            let Some(copies) = self.whole_copies(blob, holdings).await else { continue };
            let Ok(Some((_, held))) = self.head_of(&copies[0]).await else { continue };
            if let Some(beginning) = holdings.beginning_of(blob) {
                grounds.extend(self.whole_copies(beginning, holdings).await?);
            }
            grounds.extend(copies);
            lacking.retain(|run| !held.contains(run));
        }
        (lacking.is_empty() && !runs.is_empty()).then_some(grounds)
    }

    /// Returns the copies of `blob` that are whole and are to stay, if those are enough to finish a run.
    async fn whole_copies(&self, blob: Hash, holdings: &Holdings) -> Option<Vec<BlobCopy>> {
        let mut whole = Vec::new();
        for copy in Vec::from_iter(holdings.sound_copies(blob)) {
            let stays = {
                let inventory = self.inventory();
                inventory.trusted_since(&copy.shelf).is_some()
                    && !inventory.retired.contains_key(&copy.shelf)
            };
            if stays && self.look(copy, Depth::Bytes, || {}).await.is_ok() {
                whole.push(copy.clone());
            }
        }
        let inventory = self.inventory();
        (inventory.machines(whole.iter()) >= inventory.capacity().ordinary).then_some(whole)
    }
}
