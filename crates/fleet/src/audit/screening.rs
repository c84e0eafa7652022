//! Checks the sizes of many copies with one request to each shelf, or by a bucket's listings.
//!
//! That can only show that a copy is there. Any other answer, or none, leaves the copy to a look of its own.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_ledger::{BlobCopy, Hash, Shelves, Standing};
use tokio::time::Instant;
use tracing::warn;

use super::inventory::{BlobKey, Depth, Verdict};
use super::steps::Case;
use super::{Audit, PROBE_PATIENCE};

/// A bucket with no more copies than this is not worth its 256 listings.
const MAX_UNLISTED_COPIES: usize = 256;
const LISTINGS_AT_ONCE: usize = 8;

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
        let seen = join_all(by_shelf.into_values().map(|copies| self.present_among(copies))).await;
        let (mut inventory, now) = (self.inventory(), Instant::now());
        for (copies, began) in seen {
            for copy in copies {
                let open = inventory.open_sweep(sweep);
                open.progressed_at = now;
                if open.holdings.standing(copy.id) == Standing::Sound
                    && !open.records[&copy.id].has_trouble()
                {
                    inventory.examined(sweep, &copy, Depth::Size, Verdict::Present, began);
                }
            }
        }
        let capacity = inventory.capacity();
        keys().for_each(|key| inventory.release(key, &capacity, now));
    }

    /// Returns those of one shelf's `copies` that have their sizes, and when the look at them began.
    async fn present_among(&self, mut copies: Vec<BlobCopy>) -> (Vec<BlobCopy>, Instant) {
        let Some(bucket) = &self.bucket else {
            let (shelf, began) = (self.shelf_of(&copies[0]), Instant::now());
            let sizes = self.wire.sizes(&shelf, &copies, PROBE_PATIENCE).await;
            let mut sizes = sizes.unwrap_or_default().into_iter();
            copies.retain(|copy| sizes.next() == Some(Some(copy.bytes)));
            return (copies, began);
        };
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
            none => none.insert(BucketListing::of(&**bucket).await),
        };
        copies.retain(|copy| listing.has(copy));
        (copies, listing.began)
    }
}
