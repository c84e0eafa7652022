//! How a keeper commits the deletion of a store, and which deletions and retentions it takes back from receipts.
//!
//! A request for runs and a deletion that race have one winner. The retention goes by a time that most keepers' clocks have reached,
//! and deletes nothing while a journal is skipped. All keepers must know deletions, so they are refused while an older one answers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use futures_util::future::join_all;
use tidelock_ledger::{Body, Cursor, Deletion, Fact, Hash, Ledger, OnDamage, Result, Topic};
use tracing::warn;

use super::facts::Conditional;
use super::ledger::{OwnLedger, patiently};
use super::peers::{WallClock, WhatAreYouDoing};
use crate::wire::{self, BATCH_BYTES};

/// A store's entry in the catalog as it was at one moment.
pub struct Snapshot {
    sweep: Hash,
    /// `None` if the sweep is unknown, or has been deleted.
    pub name: Option<String>,
    pub standing_orders: usize,
    uses: BTreeSet<u64>,
    /// The topics that must not change until the deletion, with their ends.
    ends: Vec<(Topic, Cursor)>,
}

impl Snapshot {
    /// The deletion then also depends on the retention, and on all else that is said of the fleet, being the same.
    pub fn and_fleet(mut self, end: Cursor) -> Self {
        self.ends.push((Topic::Fleet, end));
        self
    }
}

pub fn wall_clock_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl OwnLedger {
    pub(super) fn as_ledger(&self) -> Arc<dyn Ledger> {
        Arc::new(self.clone())
    }

    /// Returns the cursor after all the facts of `topic` that have been committed.
    pub async fn end_of(&self, topic: Topic) -> Result<Cursor> {
        patiently(|| async {
            Ok(self.facts.end_of(topic, self.barrier().await?)?.unwrap_or_default())
        })
        .await
    }

    pub async fn snapshot(&self, sweep: Hash) -> Result<Snapshot> {
        let topic = Topic::Entry(sweep);
        let (ends, mut uses) = (vec![(topic, self.end_of(topic).await?)], BTreeSet::new());
        let mut catalog = tidelock_ledger::Catalog::default();
        let note = |fact: Fact| {
            uses.extend(fact.use_of_store());
            catalog.apply(&fact);
        };
        self.as_ledger().follow(topic).on_damage(OnDamage::GoOn).catch_up(note).await?;
        let naming = catalog.naming_of(sweep).filter(|_| !catalog.is_deleted(sweep));
        let name = naming.map(|naming| naming.name.clone());
        Ok(Snapshot { sweep, name, standing_orders: catalog.standing().count(), uses, ends })
    }

    /// Deletes each of the `stores` that has not changed since its snapshot.
    pub async fn delete(&self, stores: Vec<Snapshot>, by: Option<&str>) -> Result<()> {
        let (at_ms, mut conditionals) = (self.fleet_clock_ms().await?, Vec::new());
        let skippings = self.skippings_to_list().await?;
        for Snapshot { sweep, name, uses, ends, .. } in stores {
            let Some(name) = name else { continue };
            let uses = uses.union(&skippings).copied().take(Deletion::MAX_USES).collect();
            let deletion = Deletion { name, by: by.map(String::from), at_ms, uses };
            conditionals
                .push(Conditional::new(&Fact::of_sweep(sweep, Body::StoreDeleted(deletion)), ends));
        }
        self.commit_if(conditionals).await
    }

    /// Commits all of `facts` if the topic still has that end, and otherwise none.
    pub async fn commit_unless_changed(&self, facts: &[Fact], end: (Topic, Cursor)) -> Result<()> {
        self.fleet_clock_ms().await?;
        self.commit_if(facts.iter().map(|fact| Conditional::new(fact, vec![end])).collect()).await
    }

    async fn commit_if(&self, mut conditionals: Vec<Conditional>) -> Result<()> {
        while !conditionals.is_empty() {
            let mut count = conditionals.len();
            while count > 1
                && Conditional::encode_all(&conditionals[..count]).len() > BATCH_BYTES / 4
            {
                count /= 2;
            }
            let record = Conditional::encode_all(&Vec::from_iter(conditionals.drain(..count)));
            patiently(|| self.commit(vec![record.clone()])).await?;
        }
        Ok(())
    }

    /// Returns a Unix time that a majority of the keepers' clocks has reached, so that one which is ahead deletes
    /// nothing early. Fails if a keeper runs a Tidelock that knows no deletions, and would stop at the first.
    pub async fn fleet_clock_ms(&self) -> Result<u64> {
        let peers = &self.keeper.peers;
        let ask = async |keeper| {
            if let Ok(time_ms) = peers.ask(keeper, &WallClock).await {
                return Ok(Some(time_ms));
            }
            let is_older = peers.ask(keeper, &WhatAreYouDoing).await.is_ok()
                && peers.ask(keeper, &WallClock).await.is_err();
            let problem =
                format!("keeper {} runs an earlier Tidelock; upgrade it first", peers.name(keeper));
            if is_older { Err(wire::refused(problem)) } else { Ok(None) }
        };
        let mut times = vec![wall_clock_ms()];
        for time_ms in join_all(peers.others().map(ask)).await {
            times.extend(time_ms?);
        }
        times.sort_unstable();
        let reached = times.into_iter().nth_back(peers.majority() - 1);
        reached.ok_or_else(|| wire::unavailable("too few keepers answer"))
    }

    /// Commits a `deletion` that this ledger has lost, unless the store has been used since. Returns whether the
    /// store is now deleted.
    pub(super) async fn delete_unless_used(
        &self,
        sweep: Hash,
        deletion: &Deletion,
    ) -> Result<bool> {
        let fact = Fact::of_sweep(sweep, Body::StoreDeleted(deletion.clone()));
        loop {
            let store = self.snapshot(sweep).await?;
            if self.facts.is_deleted(sweep, self.barrier().await?)? {
                return Ok(true);
            }
            if !deletion.knew_all(&store.uses) {
                return Ok(false);
            }
            self.commit_if(vec![Conditional::new(&fact, store.ends)]).await?;
        }
    }

    /// Commits a deletion or a retention that a receipt has brought, unless that could cost a store which is now kept.
    /// The ledger has gone back, and users may since have started that store anew, or have relied on its retention.
    /// Returns whether it did.
    pub(super) async fn restore_warily(&self, fact: Fact) -> Result<bool> {
        match (fact.sweep, &fact.body) {
            (Some(sweep), Body::StoreDeleted(deletion)) => {
                if !self.delete_unless_used(sweep, deletion).await? {
                    warn!(
                        store = deletion.name,
                        "a receipt's deletion is not restored, since the store has been used again"
                    );
                }
                Ok(self.facts.lacking(vec![fact.encode().into()]).is_empty())
            }
            // A store that is kept would otherwise never be cleared away.
            (Some(sweep), Body::StoreCleared { .. })
                if self.facts.is_deleted(sweep, self.facts.position())? =>
            {
                self.commit(vec![fact.encode().into()]).await.map(|_| true)
            }
            (_, Body::Retention(retention)) => {
                let ends = vec![(Topic::Fleet, self.end_of(Topic::Fleet).await?)];
                let is_safe =
                    retention.keeps_all_of(self.as_ledger().catalog_of_fleet().await?.retention());
                if is_safe {
                    self.commit_if(vec![Conditional::new(&fact, ends)]).await?;
                } else {
                    warn!(
                        "a receipt's retention is not restored, since it would delete more stores"
                    );
                }
                Ok(is_safe)
            }
            _ => Ok(false),
        }
    }
}
