//! How a keeper commits the deletion of a store, and what the fleet's time is.
//!
//! A request for runs and a deletion that race have one winner. All keepers must know deletions, so they are refused
//! while an older one answers.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use futures_util::future::join_all;
use tidelock_ledger::{Body, Catalog, Cursor, Deletion, Fact, Hash, Ledger, OnDamage};
use tidelock_ledger::{Result, Topic, Uses};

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
    uses: Uses,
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

/// Two Unix times. The true one lies between them, unless a majority of the keepers' clocks is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FleetTime {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

impl FleetTime {
    /// Returns `None` if there are fewer `times` than a `majority` of the keepers.
    pub fn of(mut times: Vec<u64>, majority: usize) -> Option<Self> {
        times.sort_unstable();
        let earliest_ms = times[times.len().checked_sub(majority)?];
        Some(Self { earliest_ms, latest_ms: times[majority - 1] })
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
        let ends = vec![(topic, self.end_of(topic).await?)];
        let (mut catalog, mut uses) = (Catalog::default(), Uses::default());
        let note = |fact: Fact| {
            uses.apply(&fact);
            catalog.apply(&fact);
        };
        self.as_ledger().follow(topic).on_damage(OnDamage::GoOn).catch_up(note).await?;
        let naming = catalog.naming_of(sweep).filter(|_| !catalog.is_deleted(sweep));
        let name = naming.map(|naming| naming.name.clone());
        Ok(Snapshot { sweep, name, standing_orders: catalog.standing().count(), uses, ends })
    }

    /// Deletes each of the `stores` that has not changed since its snapshot.
    pub async fn delete(&self, stores: Vec<Snapshot>, by: Option<&str>) -> Result<()> {
        let (at_ms, mut conditionals) = (self.fleet_time().await?.earliest_ms, Vec::new());
        patiently(|| self.note_restore()).await?;
        let fleet = self.as_ledger().catalog_of_fleet().await?;
        for Snapshot { sweep, name, uses, ends, .. } in stores {
            let Some(name) = name else { continue };
            let deletion = Deletion::new(name, by.map(String::from), at_ms, &uses, &fleet);
            conditionals
                .push(Conditional::new(&Fact::of_sweep(sweep, Body::StoreDeleted(deletion)), ends));
        }
        self.commit_if(conditionals).await
    }

    /// Commits all of `facts` if the topic still has that end, and otherwise none.
    pub async fn commit_unless_changed(&self, facts: &[Fact], end: (Topic, Cursor)) -> Result<()> {
        self.fleet_time().await?;
        self.commit_if(facts.iter().map(|fact| Conditional::new(fact, vec![end])).collect()).await
    }

    pub(super) async fn commit_if(&self, mut conditionals: Vec<Conditional>) -> Result<()> {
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

    /// Asks all keepers for their dates. Fails if one runs a Tidelock that knows no deletions, and would stop at the first.
    pub async fn fleet_time(&self) -> Result<FleetTime> {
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
        FleetTime::of(times, peers.majority())
            .ok_or_else(|| wire::unavailable("too few keepers answer"))
    }
}
