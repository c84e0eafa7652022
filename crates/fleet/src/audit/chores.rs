//! Carries out the audit's steps for one blob, or for a batch of small ones. Each is harmless if it is repeated, or cut short.

use std::ops::Range;

use futures_util::TryStreamExt;
use futures_util::future::join_all;
use tidelock_ledger::{BlobCopy, Body, Error, Fact, Reason, Result};
use tidelock_ledger::{ByteStream, DeletionOrder, Hash, Id, checked};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tracing::info;

use super::inventory::{Blame, BlobKey, Depth, Verdict, lost};
use super::steps::{Case, Step};
use super::{Audit, LARGE_TRANSFER, PROBE_PATIENCE};
use crate::Server;
use crate::shelves::place;

pub(super) const IS_MISSING: &str = "it is missing";

impl Audit {
    /// Returns when nothing more is to be done for the blob, its next step belongs in a batch, or a step has failed.
    pub(super) async fn tend(&self, key: BlobKey) -> Result<()> {
        while let Some(step) = self.next_step(key).filter(|step| !step.is_small_copy()) {
            match step {
                Step::Examine(copy, depth) => _ = self.examine(key, &copy, depth).await?,
                Step::Copy { source, shelves, count } => {
                    let turn = self.transfers.acquire_many(LARGE_TRANSFER).await;
                    let copies = self.copy(key, &source, shelves, count).await?;
                    drop(turn);
                    self.record(key.sweep, copies).await?;
                }
                Step::GiveUp(copy) => {
                    self.record(key.sweep, vec![lost(&copy, "its shelf is gone")]).await?
                }
                Step::OrderDeletion(BlobCopy { id: copy, .. }) => {
                    self.require_uncontested(copy)?;
                    self.record(key.sweep, vec![Body::Delete { copy, reason: Reason::Spare }])
                        .await?;
                }
                Step::Delete(order) => {
                    let note =
                        |_: &Error| self.inventory().kept_despite_order(key.sweep, order.copy());
                    self.delete(&order).await.inspect_err(note)?;
                    self.record(key.sweep, vec![Body::Deleted { copy: order.copy().id }]).await?;
                }
            }
            self.inventory().open_sweep(key.sweep).progressed_at = Instant::now();
        }
        Ok(())
    }

    /// Copies those of the busy `blobs` that still need it when their turn comes, and commits the new copies together.
    /// If some fail, it returns the last error.
    pub(super) async fn copy_batch(&self, sweep: Hash, blobs: &[Hash]) -> Result<()> {
        let outcomes =
            join_all(blobs.iter().map(|&blob| self.copy_in_turn(BlobKey { sweep, blob }))).await;
        let (mut copies, mut ended) = (Vec::new(), Ok(()));
        for outcome in outcomes {
            match outcome {
                Ok(more) => copies.extend(more),
                Err(error) => ended = Err(error),
            }
        }
        if !copies.is_empty() {
            self.record(sweep, copies).await?;
            self.inventory().open_sweep(sweep).progressed_at = Instant::now();
        }
        ended
    }

    async fn copy_in_turn(&self, key: BlobKey) -> Result<Vec<Body>> {
        let _turn = self.transfers.acquire().await;
        match self.next_step(key) {
            Some(Step::Copy { source, shelves, count }) => {
                self.copy(key, &source, shelves, count).await
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Fails until every sweep has been read, since any of them may name a copy that seems spare.
    fn require_uncontested(&self, copy: Id) -> Result<()> {
        let inventory = self.inventory();
        let has_read_all = inventory.behind.keys().all(|&sweep| inventory.has_read(sweep));
        if has_read_all && !inventory.claims.is_contested(copy) {
            return Ok(());
        }
        Err(Error::Unavailable("another sweep may name the copy that is to be deleted".into()))
    }

    fn next_step(&self, key: BlobKey) -> Option<Step> {
        let inventory = self.inventory();
        inventory.step_for(&Case::new(&inventory, &inventory.capacity(), key, Instant::now()))
    }

    async fn examine(&self, key: BlobKey, copy: &BlobCopy, depth: Depth) -> Result<Verdict> {
        let (began, progress) = (Instant::now(), Notify::new());
        // Bytes take their time, but a look that stands still leaves the copy in doubt.
        let revoke_if_stalled = async {
            while timeout(PROBE_PATIENCE, progress.notified()).await.is_ok() {}
            self.inventory().revoke(key.sweep, copy, depth);
            std::future::pending().await
        };
        let seen = tokio::select! {
            seen = self.look(copy, depth, || progress.notify_one()) => seen,
            never = revoke_if_stalled => never,
        };
        self.judge(key, copy, depth, began, seen).await
    }

    pub(super) async fn look(
        &self,
        copy: &BlobCopy,
        depth: Depth,
        on_progress: impl Fn(),
    ) -> Result<()> {
        if depth == Depth::Bytes && self.bucket.is_none() {
            match self.wire.check(&self.shelf_of(copy), copy, &on_progress).await {
                // A shelf of an earlier version computes no hashes.
                Err(Error::Refused(_)) => {}
                checked => return checked,
            }
        }
        let bytes = match depth {
            Depth::Bytes => checked(self.read(copy, None).await?, copy.blob, &copy.key()),
            // Any read fails unless the copy has its size.
            Depth::Size => self.read(copy, (copy.bytes > 0).then_some(0..1)).await?,
        };
        bytes.inspect_ok(|_| on_progress()).try_for_each(async |_| Ok(())).await
    }

    /// Notes that a look at `copy` has failed. Once that has gone on, it reads another from that shelf.
    async fn doubt(&self, sweep: Hash, copy: &BlobCopy, depth: Depth, began: Instant) {
        self.inventory().revoke(sweep, copy, depth);
        if !self.inventory().failed(sweep, copy, began, Instant::now()) {
            return;
        }
        let (neighbour, mut blame) = (self.inventory().neighbour(sweep, copy), Blame::Unknown);
        if let Some((its_sweep, neighbour)) = neighbour {
            let (look, mut inventory) =
                (self.look(&neighbour, Depth::Bytes, || {}).await, self.inventory());
            if look.is_ok() {
                blame = Blame::Copy;
            } else if inventory.sweeps.contains_key(&its_sweep) {
                inventory.revoke(its_sweep, &neighbour, Depth::Bytes);
            }
        }
        self.inventory().blame(sweep, copy, blame);
    }

    pub(super) async fn read(
        &self,
        copy: &BlobCopy,
        range: Option<Range<u64>>,
    ) -> Result<ByteStream> {
        match &self.bucket {
            Some(bucket) => bucket.read(copy, range).await,
            None => self.wire.get(&self.shelf_of(copy), copy, range).await,
        }
    }

    pub(super) async fn delete(&self, order: &DeletionOrder) -> Result<()> {
        match &self.bucket {
            Some(bucket) => bucket.delete(order).await,
            None => self.wire.delete(&self.shelf_of(order.copy()), order.copy()).await,
        }
    }

    /// For a copy whose shelf has answered.
    pub(super) fn shelf_of(&self, copy: &BlobCopy) -> Server {
        self.inventory().shelves[&copy.shelf].server.clone()
    }

    /// Returns the new copies, which are still to be committed.
    async fn copy(
        &self,
        key: BlobKey,
        source: &BlobCopy,
        mut shelves: Vec<Server>,
        count: usize,
    ) -> Result<Vec<Body>> {
        fastrand::shuffle(&mut shelves);
        let (from, began) = (self.shelf_of(source), Instant::now());
        let transfer = |to, progress| self.wire.transfer(&from, source, to, progress);
        let mut placed =
            place(&shelves[..shelves.len().min(count + 2)], (1, count), source.bytes, transfer)
                .await;
        let is_relayed = placed.copies.is_empty();
        if is_relayed {
            // That doesn't show which end is at fault. And the shelves may be unable to reach each other.
            if self.examine(key, source, Depth::Bytes).await? != Verdict::Present {
                return Ok(Vec::new());
            }
            let _turn = self.relays.acquire().await;
            let relay = |to, progress| self.wire.relay(&from, source, to, progress);
            placed = place(&shelves, (1, count), source.bytes, relay).await;
        } else {
            self.judge(key, source, Depth::Bytes, began, Ok(())).await?;
        }
        if placed.copies.is_empty() {
            return Err(placed.errors.pop().expect("a shelf was tried"));
        }
        for (shelf, _) in &placed.copies {
            info!(blob = %key.blob, from = source.shelf, to = shelf.name, is_relayed, "copied");
            let (copies, bytes) = &mut self.inventory().repaired;
            (*copies, *bytes) = (*copies + 1, *bytes + source.bytes);
        }
        Ok(placed.copies.into_iter().map(|(_, copy)| Body::Copy(copy)).collect())
    }

    /// Records what a look at `copy` has `seen`. Fails if that is no verdict.
    async fn judge(
        &self,
        key: BlobKey,
        copy: &BlobCopy,
        depth: Depth,
        began: Instant,
        seen: Result<()>,
    ) -> Result<Verdict> {
        let blame = self.inventory().failure(key.sweep, copy).map(|failure| failure.blame);
        let (verdict, problem) = match seen {
            Ok(()) => (Verdict::Present, ""),
            Err(Error::Missing(_)) => {
                self.inventory().missed(key.sweep, copy, Instant::now());
                (Verdict::Absent, IS_MISSING)
            }
            Err(Error::Damaged(_)) => (Verdict::Damaged, "it doesn't match its checksum"),
            Err(_) if blame == Some(Blame::Copy) => (Verdict::Damaged, "its shelf can't read it"),
            Err(error) => {
                self.doubt(key.sweep, copy, depth, began).await;
                return Err(error);
            }
        };
        let news = self.inventory().news(key.sweep, copy, depth, verdict, problem);
        self.record(key.sweep, news).await?;
        self.inventory().examined(key.sweep, copy, depth, verdict, began);
        Ok(verdict)
    }

    pub(super) async fn record(&self, sweep: Hash, bodies: Vec<Body>) -> Result<()> {
        let is_of_repair = |body: &&Body| matches!(body, Body::Lost { .. } | Body::Copy(_));
        let copies = bodies.iter().filter(is_of_repair).count();
        self.commit(bodies.into_iter().map(|body| Fact::of_sweep(sweep, body)).collect()).await?;
        if copies > 0 {
            info!(copies, "committed lost or new copies");
        }
        Ok(())
    }
}
