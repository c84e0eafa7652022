//! Clears deleted stores away: their copies from the shelves, and their inputs from the keepers.
//!
//! Nothing here is urgent, and each step may be repeated. A copy that is missed, since its shelf is away or its facts
//! never reached this keeper, is later found among the [strays](super::strays). A bucket is not listed unasked, so
//! there a store is cleared only once all its copies are gone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidelock_ledger::{BlobCopy, Body, Catalog, Cursor, DeletionOrder, Fact, Hash};
use tidelock_ledger::{Error, Released, Result, Topic};
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::shelves::Reach;
use super::{Audit, RETRY_PAUSE};
use crate::locked;

/// How often it looks for stores that the retention lets go, and for inputs that a keeper has brought back.
const PERIOD: Duration = Duration::from_secs(15);
/// Those looks grow with the stores, and take at most one part in so many of the time.
const IDLE_PARTS: u32 = 20;
const SWEEPS_AT_ONCE: usize = 16;
const DELETIONS_AT_ONCE: usize = 32;
const INPUTS_PER_FACT: usize = 2000;
/// By then the workers that had jobs of a deleted store have written most of their traces.
const LATE_WRITES: Duration = Duration::from_secs(20);

impl Audit {
    /// Never returns.
    pub(super) async fn clear_forever(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            match self.clear().await {
                Ok(true) => {}
                Ok(false) => {
                    let rest = began.elapsed().min(PERIOD) * IDLE_PARTS;
                    let age = self.rule_in_force().await.ok().flatten().map(|rule| rule.after);
                    let pause = age.unwrap_or(PERIOD).clamp(RETRY_PAUSE, PERIOD).max(rest);
                    timeout(pause, self.chores_of_stores.notified()).await.ok();
                }
                Err(error) => {
                    warn!(%error, "the audit will try again to clear deleted stores away");
                    sleep(RETRY_PAUSE * 5).await;
                }
            }
        }
    }

    /// Has the inventory forget each deleted sweep at once, whatever else is being cleared. Never returns.
    pub(super) async fn follow_deletions(self: Arc<Self>) {
        let mut follower = self.ledger.follow(Topic::Deletions);
        loop {
            let Ok(facts) = follower.more().await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let deletions = facts.iter().filter(|fact| matches!(fact.body, Body::StoreDeleted(_)));
            for sweep in deletions.filter_map(|fact| fact.sweep) {
                self.inventory().deleted.insert(sweep);
                self.inventory().departing.insert(sweep);
                self.chores_of_stores.notify_one();
            }
            self.has_work.notify_one();
        }
    }

    /// Returns whether there may be more to do at once.
    async fn clear(&self) -> Result<bool> {
        let retaining = async {
            self.note_idle_stores().await?;
            self.apply_retention().await
        };
        let has_deleted = retaining.await.unwrap_or_else(|error| {
            warn!(%error, "the audit will try again to apply the retention");
            false
        });
        let uncleared = self.census.now().await?.uncleared.clone();
        // One store's trouble holds up neither the others nor the inputs.
        let mut outcomes = Vec::new();
        if !uncleared.is_empty() {
            self.until_all_claims_known().await?;
            let sweeps = stream::iter(uncleared).map(|sweep| self.clear_sweep(sweep));
            outcomes = sweeps.buffer_unordered(SWEEPS_AT_ONCE).collect().await;
        }
        if !has_deleted && !self.census.now().await?.released.is_empty() {
            self.inputs.free(|inputs| self.census.unneeded(inputs)).await?;
        }
        Result::<()>::from_iter(outcomes).map(|()| has_deleted)
    }

    /// Returns when the audit has read every fact that was committed before the call.
    pub(super) async fn until_all_claims_known(&self) -> Result<()> {
        let asked_at = self.catch_up().await?;
        while self.inventory().behind.values().any(|lag| lag.first <= asked_at) {
            sleep(RETRY_PAUSE / 10).await;
        }
        Ok(())
    }

    async fn clear_sweep(&self, sweep: Hash) -> Result<()> {
        while !self.inventory().has_forgotten(sweep) {
            sleep(RETRY_PAUSE / 10).await;
        }
        let (mut outline, mut catalog, mut copies) = (Vec::new(), Catalog::default(), 0);
        for topic in [Topic::Entry(sweep), Topic::Inputs(sweep), Topic::Runs(sweep)] {
            let (mut cursor, mut is_last) = (Cursor::default(), false);
            while !is_last {
                let (page, mut doomed) =
                    (self.ledger.read(topic, cursor, Duration::ZERO).await?, Vec::new());
                (cursor, is_last) = (page.next, page.is_last);
                for fact in page.facts {
                    catalog.apply(&fact);
                    match fact.body {
                        Body::Copy(copy) => doomed.push(copy),
                        Body::Large { .. } => outline.push(fact),
                        _ => outline.extend((topic != Topic::Runs(sweep)).then_some(fact)),
                    }
                }
                // A worker may have named another sweep's copy as this one's.
                doomed.retain(|copy| self.inventory().claims.release(sweep, copy.id));
                let in_bucket = doomed.iter().filter(|copy| copy.shelf.is_empty()).count();
                let deleted = self.delete_copies(doomed, &catalog, sweep).await;
                if self.bucket.is_some() && deleted < in_bucket {
                    return Err(Error::Unavailable("the bucket has kept some copies".into()));
                }
                copies += deleted;
            }
        }
        if catalog.standing().next().is_some() {
            self.want_strays(Instant::now() + LATE_WRITES);
        } else {
            // A worker may have been killed between storing a trace and committing it.
            self.want_strays_soon(LATE_WRITES);
        }
        let inputs =
            Vec::from_iter(self.census.inputs_of(sweep, outline).await?.into_iter().map(Released));
        let parts = (0..inputs.len().max(1)).step_by(INPUTS_PER_FACT);
        let parts =
            parts.map(|first| inputs.iter().skip(first).take(INPUTS_PER_FACT).copied().collect());
        let facts = parts.map(|inputs| Fact::of_sweep(sweep, Body::StoreCleared { inputs }));
        self.ledger.commit(facts.collect()).await?;
        info!(%sweep, copies, "cleared a deleted store away");
        Ok(())
    }

    /// Deletes those `copies` of `sweep` whose shelves answer, if the `catalog` has its deletion. Returns how many.
    pub(super) async fn delete_copies(
        &self,
        copies: Vec<BlobCopy>,
        catalog: &Catalog,
        sweep: Hash,
    ) -> usize {
        let failing = &std::sync::Mutex::new(BTreeSet::new());
        let delete = |order: DeletionOrder| async move {
            let shelf = &order.copy().shelf;
            let reach = self.inventory().reach(shelf, Instant::now());
            if !matches!(reach, Reach::Answers { .. }) || locked(failing).contains(shelf) {
                return false;
            }
            let Err(error) = self.delete(&order).await else { return true };
            warn!(%error, "a copy of a deleted store stays for now");
            locked(failing).insert(shelf.clone());
            self.want_strays(Instant::now() + LATE_WRITES);
            false
        };
        let orders = Vec::from_iter(
            copies.into_iter().filter_map(|copy| catalog.deletion_order(sweep, copy)),
        );
        let deletions = stream::iter(orders).map(delete).buffer_unordered(DELETIONS_AT_ONCE);
        deletions.filter(|&is_done| std::future::ready(is_done)).count().await
    }
}
