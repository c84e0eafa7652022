//! What it costs the shelves when no keeper vouches for a sweep's blobs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures_util::{StreamExt, stream};
use tidelock_ledger::{self as ledger, BlobCopy, Body, ByteStream, Content, DeletionOrder};
use tidelock_ledger::{Hash, Shelves};
use tokio::time::sleep;

use super::Fixture;
use crate::feed::Feed;
use crate::reach::OnLoss;
use crate::{Auditor, Result, Store, Watch};

const BLOBS: usize = 1500;
const SHELVES: usize = 50;

/// Each answer takes a second or two. The keepers vouch for all once the shelves have had `election_reads`.
#[derive(Default)]
struct SlowFleet {
    election_reads: usize,
    begun: AtomicUsize,
    ended: AtomicUsize,
}

#[async_trait]
impl Shelves for SlowFleet {
    async fn store(&self, _: Content, _: bool) -> ledger::Result<Vec<BlobCopy>> {
        unreachable!("a reader stores nothing")
    }

    async fn read(&self, _: &BlobCopy, _: Option<Range<u64>>) -> ledger::Result<ByteStream> {
        sleep(Duration::from_secs(1 + self.begun.fetch_add(1, Relaxed) as u64 % 2)).await;
        self.ended.fetch_add(1, Relaxed);
        Ok(stream::empty().boxed())
    }

    async fn delete(&self, _: &DeletionOrder) -> ledger::Result<()> {
        unreachable!("a reader deletes nothing")
    }
}

#[async_trait]
impl Auditor for SlowFleet {
    async fn unvouched_blobs(&self, _: Hash) -> Result<Vec<Hash>> {
        while self.begun.load(Relaxed) < self.election_reads {
            sleep(Duration::from_millis(100)).await;
        }
        Ok(Vec::new())
    }
}

/// Returns how many reads a reader has begun, and how many of those it has seen through.
async fn reads_with(election_reads: usize) -> (usize, usize) {
    let fixture = Fixture::current().await;
    let mut sweep = fixture.sweep.clone();
    let copy = |blob: usize, shelf: usize| {
        Body::Copy(BlobCopy::new(
            &format!("s{}", shelf % SHELVES),
            Hash::of(&blob.to_le_bytes()),
            1,
        ))
    };
    let copies = (0..BLOBS).flat_map(|blob| [copy(blob, blob), copy(blob, blob + 1)]);
    sweep.commit(copies.collect()).await.unwrap();
    let fleet = Arc::new(SlowFleet { election_reads, ..SlowFleet::default() });
    sweep.store = Store::on_fleet("", "plan".as_ref(), sweep.store.ledger, fleet.clone())
        .audited_by(fleet.clone());
    let (follower, fold) = Watch::new(&sweep.store.ledger, sweep.id).into_parts();
    let feed = Feed::new(follower, fold, drop);
    feed.catch_up().await.unwrap();
    tokio::time::pause();
    sweep.reach(&feed, |_| true, Duration::ZERO, OnLoss::Remember).await.unwrap();
    (fleet.begun.load(Relaxed), fleet.ended.load(Relaxed))
}

/// A request that is dropped takes its connection with it.
#[tokio::test]
async fn a_reader_drops_at_most_one_request_to_each_shelf() {
    let (begun, ended) = reads_with(usize::MAX).await;
    assert!(ended >= BLOBS && begun - ended <= SHELVES, "{ended} of {begun}");
}

#[tokio::test]
async fn a_reader_stops_asking_the_shelves_once_a_keeper_vouches() {
    let (begun, _) = reads_with(100).await;
    assert!((100..BLOBS / 4).contains(&begun), "{begun}");
}
