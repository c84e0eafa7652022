//! Checks the sizes of many copies with one request to each shelf, or by a bucket's listings.
//!
//! That shows that a copy is there, or that its shelf has no such file. Any other answer, or none, leaves the copy to a look of its own.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_ledger::{BlobCopy, Hash, Result, Shelves, Standing};
use tokio::time::Instant;
use tracing::warn;

use super::chores::IS_MISSING;
use super::inventory::{BlobKey, Depth, Verdict};
use super::steps::Case;
use super::{Audit, PROBE_PATIENCE};

/// A bucket with no more copies than this is not worth its 256 listings.
const MAX_UNLISTED_COPIES: usize = 256;
const LISTINGS_AT_ONCE: usize = 8;

/// The copies of one shelf that have their sizes, and those of which it has no file.
struct Sifted {
    present: Vec<BlobCopy>,
    absent: Vec<BlobCopy>,
    began: Instant,
}

/// The copies that a bucket had.
pub struct BucketListing {
    began: Instant,
    hasher: RandomState,
    /// In order.
    hashes: Vec<u64>,
}

impl BucketListing {
    /// It is empty if the bucket can't be listed.
    async fn of(bucket: &dyn Shelves) -> Self {
        let mut this =
            Self { began: Instant::now(), hasher: RandomState::new(), hashes: Vec::new() };
        let listings = stream::iter(0..=u8::MAX).map(|first_byte| bucket.list(first_byte));
        let mut listings = listings.buffer_unordered(LISTINGS_AT_ONCE);
        let note =
            |error: &_| warn!(%error, "the audit can't list the bucket, and asks for each size");
        while let Ok(Some(copies)) = listings.try_next().await.inspect_err(note) {
            this.hashes.extend(Vec::from_iter(copies.iter().map(|copy| this.hash(copy))));
        }
        this.hashes.sort_unstable();
        this
    }

    fn hash(&self, copy: &BlobCopy) -> u64 {
        self.hasher.hash_one((copy.id, copy.blob, copy.bytes))
    }

    fn has(&self, copy: &BlobCopy) -> bool {
        self.hashes.binary_search(&self.hash(copy)).is_ok()
    }
}

/// A slow shelf answers for only the first of `copies`, so this asks about the rest until a request gives nothing.
async fn answers<'a, T, Answer: Future<Output = Result<Vec<T>>>>(
    copies: &'a [BlobCopy],
    ask: impl Fn(&'a [BlobCopy]) -> Answer,
) -> Vec<T> {
    let mut all = Vec::new();
    while all.len() < copies.len() {
        match ask(&copies[all.len()..]).await {
            Ok(more) if !more.is_empty() => all.extend(more),
            _ => break,
        }
    }
    all
}

impl Audit {
    /// Screens and releases the busy `blobs` of `sweep`.
    pub(super) async fn screen(self: Arc<Self>, sweep: Hash, blobs: Vec<Hash>) {
        let keys = || blobs.iter().map(|&blob| BlobKey { sweep, blob });
        let mut by_shelf = BTreeMap::<String, Vec<BlobCopy>>::new();
        {
            let (inventory, now) = (self.inventory(), Instant::now());
            let capacity = inventory.capacity();
            for key in keys() {
                for copy in Case::new(&inventory, &capacity, key, now).routine_looks() {
                    by_shelf.entry(copy.shelf.clone()).or_default().push(copy);
                }
            }
        }
        let seen = join_all(by_shelf.into_values().map(|copies| self.sift(copies))).await;
        let mut missing = Vec::new();
        for Sifted { present, absent, began } in seen {
            let (mut inventory, now) = (self.inventory(), Instant::now());
            for copy in present {
                let open = inventory.open_sweep(sweep);
                open.progressed_at = now;
                if open.holdings.standing(copy.id) == Standing::Sound
                    && !open.records[&copy.id].has_trouble()
                {
                    inventory.examined(sweep, &copy, Depth::Size, Verdict::Present, began);
                }
            }
            missing.extend(absent.into_iter().map(|copy| (copy, began)));
        }
        if let Err(error) = self.judge_missing(sweep, missing).await {
            warn!(%error, "the audit can't record that copies are missing");
        }
        let (mut inventory, now) = (self.inventory(), Instant::now());
        let capacity = inventory.capacity();
        keys().for_each(|key| inventory.release(key, &capacity, now));
    }

    /// Records with one commit the `missing` copies, each with the time when the look at it began. A keeper that stands
    /// by heeds only those that the ledger has as lost.
    async fn judge_missing(
        &self,
        sweep: Hash,
        mut missing: Vec<(BlobCopy, Instant)>,
    ) -> Result<()> {
        let mut losses = Vec::new();
        {
            let (mut inventory, now) = (self.inventory(), Instant::now());
            missing.retain(|(copy, _)| match inventory.sweeps[&sweep].holdings.standing(copy.id) {
                Standing::Sound => inventory.elected_at.is_some(),
                standing => matches!(standing, Standing::Lost(_)),
            });
            for (copy, _) in &missing {
                inventory.missed(sweep, copy, now);
                losses.extend(inventory.news(
                    sweep,
                    copy,
                    Depth::Size,
                    Verdict::Absent,
                    IS_MISSING,
                ));
            }
        }
        self.record(sweep, losses).await?;
        let (mut inventory, now) = (self.inventory(), Instant::now());
        for (copy, began) in missing {
            let open = inventory.open_sweep(sweep);
            open.progressed_at = now;
            // It may have been found again meanwhile.
            if matches!(open.holdings.standing(copy.id), Standing::Lost(_)) {
                inventory.examined(sweep, &copy, Depth::Size, Verdict::Absent, began);
            }
        }
        Ok(())
    }

    /// Looks at one shelf's `copies`.
    async fn sift(&self, copies: Vec<BlobCopy>) -> Sifted {
        if let Some(bucket) = &self.bucket {
            let (present, began) = self.listed_among(&**bucket, copies).await;
            return Sifted { present, absent: Vec::new(), began };
        }
        let (shelf, began) = (self.shelf_of(&copies[0]), Instant::now());
        let sizes = answers(&copies, |rest| self.wire.sizes(&shelf, rest, PROBE_PATIENCE)).await;
        let (mut present, mut absent) = (Vec::new(), Vec::new());
        for (copy, size) in copies.into_iter().zip(sizes) {
            match size {
                Some(bytes) if bytes == copy.bytes => present.push(copy),
                Some(_) => {}
                None => absent.push(copy),
            }
        }
        if !absent.is_empty() {
            // A copy that can't be read has no size either.
            let missing = answers(&absent, |rest| self.wire.missing(&shelf, rest, PROBE_PATIENCE));
            let mut missing = missing.await.into_iter();
            absent.retain(|_| missing.next() == Some(true));
        }
        Sifted { present, absent, began }
    }

    /// Returns those of `copies` that `bucket` has with their sizes, and when the look at them began.
    async fn listed_among(
        &self,
        bucket: &dyn Shelves,
        mut copies: Vec<BlobCopy>,
    ) -> (Vec<BlobCopy>, Instant) {
        let mut listing = self.bucket_listing.lock().await;
        let (wanted_at, is_small) = {
            let inventory = self.inventory();
            let wanted_at = inventory.trusted_since("").max(Some(inventory.sizes_wanted_at));
            (wanted_at, inventory.claims.len() <= MAX_UNLISTED_COPIES)
        };
        if is_small {
            return (Vec::new(), Instant::now());
        }
        listing.take_if(|listing| Some(listing.began) < wanted_at);
        let listing = match &mut *listing {
            Some(listing) => listing,
            none => none.insert(BucketListing::of(bucket).await),
        };
        copies.retain(|copy| listing.has(copy));
        (copies, listing.began)
    }
}
