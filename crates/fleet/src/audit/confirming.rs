//! Spares the audit from reading its closed sweeps again when a shelf has restarted, or has been silent.
//!
//! The shelf lists its copies once. The [claims](super::claims) say whose each is, and a sweep's summary has a sum over
//! the copies that it should have there. Only a sweep whose sum differs is read again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_ledger::{BlobCopy, Result};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::Audit;
use super::inventory::Inventory;
use super::shelves::Reach;
use crate::Server;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const LISTINGS_AT_ONCE: usize = 4;

/// For each sweep's [number](super::claims::Claims::number_of), the sum of its copies' fingerprints.
#[derive(Default)]
pub struct Sums(HashMap<u64, u64>);

impl Inventory {
    /// If `shelf` is to be listed, returns when it last changed.
    pub fn unconfirmed_since(&self, shelf: &str) -> Option<Instant> {
        let answers = matches!(self.reach(shelf, self.began), Reach::Answers { .. });
        let shelf = &self.shelves[shelf];
        (answers && !shelf.is_confirmed).then_some(shelf.changed_at)
    }

    pub fn add_up(&self, copies: &[BlobCopy], Sums(sums): &mut Sums) {
        for copy in copies {
            if let Some(number) = self.claims.first_claimant(copy.id) {
                let sum = sums.entry(number).or_default();
                *sum = sum.wrapping_add(self.claims.fingerprint(copy));
            }
        }
    }

    /// Takes the `sums` of a listing of `shelf` that began after it `changed_at`, or `None` if there is no such listing.
    /// Returns how many sweeps must be read again.
    pub fn confirm(&mut self, shelf: &str, changed_at: Instant, sums: Option<Sums>) -> usize {
        if self.unconfirmed_since(shelf) != Some(changed_at) {
            return 0;
        }
        // Nothing would notice a change after the listing.
        let sums = sums.filter(|_| !self.is_unwatched(shelf));
        let (shelf, mut refuted) = (self.shelves.get_mut(shelf).expect("it is known"), 0);
        shelf.is_confirmed = true;
        for (&sweep, summary) in &mut self.summaries {
            if !summary.is_settled || summary.closed_at >= changed_at {
                continue;
            }
            let number = self.claims.number_of(sweep);
            let listed = sums.as_ref().map(|Sums(sums)| number.and_then(|it| sums.get(&it)));
            if listed.map(|sum| sum.copied().unwrap_or(0))
                == Some(summary.tally.sum_on(shelf.number))
            {
                summary.tally.forget_reads_on(shelf.number);
            } else {
                (summary.is_settled, refuted) = (false, refuted + 1);
                self.overdue.push(sweep);
            }
        }
        refuted
    }

    fn has_summary_from_before(&self, time: Instant) -> bool {
        self.summaries.values().any(|summary| summary.is_settled && summary.closed_at < time)
    }
}

impl Audit {
    /// Never returns.
    pub(super) async fn confirm_forever(self: Arc<Self>, shelf: Server) {
        loop {
            sleep(LOOK_INTERVAL).await;
            let Some(changed_at) = self.inventory().unconfirmed_since(&shelf.name) else {
                continue;
            };
            let mut sums = None;
            if self.inventory().has_summary_from_before(changed_at) {
                sums = tokio::select! {
                    sums = self.sums_of(&shelf) => sums
                        .inspect_err(|error| warn!(%error, "the audit can't list a shelf, and reads every store"))
                        .ok(),
                    () = self.until_changed(&shelf, changed_at) => continue,
                };
            }
            let (mut inventory, was_listed) = (self.inventory(), sums.is_some());
            inventory.heed_shelves(Instant::now());
            let differing_stores = inventory.confirm(&shelf.name, changed_at, sums);
            if was_listed {
                info!(
                    shelf = shelf.name,
                    differing_stores, "compared a shelf's list with the stores"
                );
            }
            self.has_work.notify_one();
        }
    }

    async fn sums_of(&self, shelf: &Server) -> Result<Sums> {
        let listings = stream::iter(0..=u8::MAX).map(|byte| self.wire.list_readable(shelf, byte));
        let (mut listings, mut sums) =
            (listings.buffer_unordered(LISTINGS_AT_ONCE), Sums::default());
        while let Some(copies) = listings.try_next().await? {
            self.inventory().add_up(&copies, &mut sums);
        }
        Ok(sums)
    }

    async fn until_changed(&self, shelf: &Server, changed_at: Instant) {
        while self.inventory().unconfirmed_since(&shelf.name) == Some(changed_at) {
            sleep(LOOK_INTERVAL).await;
        }
    }
}
