//! Keeps a command from calling a run finished on the ledger's word alone, when its shelves may have lost it.
//!
//! On a fleet, a run is finished only if a shelf that answers now has shown a copy of it since that shelf's
//! start. The keepers' audit vouches for most blobs, and the command checks the sizes of the others itself.
//! A run with no such copy is *unreachable*, until one is shown or it is known to be lost.

use std::collections::BTreeSet;
use std::sync::{Mutex, Once};
use std::time::Duration;

use async_trait::async_trait;
use futures_util::future::select_ok;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_ledger::{BlobCopy, Body, Fact, Hash};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use crate::feed::{Feed, lock};
use crate::store::RETRY_PAUSE;
use crate::watch::loss_of;
use crate::{Error, Result, RunName, State, Sweep};

/// No keeper audits during an election.
const AUDITOR_PATIENCE: Duration = Duration::from_secs(3);
pub(crate) const PARALLEL_LOOKS: usize = 32;

/// A client's way to a fleet's audit.
#[async_trait]
pub trait Auditor: Send + Sync {
    /// The blobs of `sweep` that are wanted, and of which no copy counts. It covers all that were committed
    /// before the call.
    async fn unvouched_blobs(&self, sweep: Hash) -> Result<Vec<Hash>>;
}

/// What a command does when a shelf admits a loss, which the audit may take long to record.
#[derive(Clone, Copy, PartialEq)]
pub enum OnLoss {
    /// For a submitter, since workers make again only what the ledger calls lost.
    Commit,
    /// For a reader, which may commit nothing.
    Remember,
}

impl Sweep {
    /// Marks the unreachable runs of `feed`, and waits up to `patience` while a run that `matters` is among
    /// them. Returns the outage if one still is.
    pub async fn reach(
        &self,
        feed: &Feed,
        matters: impl Fn(&RunName) -> bool,
        patience: Duration,
        on_loss: OnLoss,
    ) -> Result<Option<Error>> {
        let Some(auditor) = &self.store.auditor else { return Ok(None) };
        let (give_up, mention) = (Instant::now() + patience, Once::new());
        while let Some((cause, losses)) = self.mark_unreachable(&**auditor, feed).await {
            if !losses.is_empty() {
                if on_loss == OnLoss::Commit {
                    self.commit(losses.clone()).await?;
                }
                // If a copy was deleted on an order, the ledger has those that replace it by now.
                feed.catch_up().await?;
                losses.into_iter().for_each(|loss| feed.fold.lock().apply(Fact::of_fleet(loss)));
                continue;
            }
            let count = (feed.fold.lock().survey.values())
                .filter(|run| matches!(run.state(), State::Unreachable(_)) && matters(&run.name))
                .count();
            let outage = Error::Store(format!("no shelf shows a copy of {count} runs: {cause}"));
            if count == 0 || Instant::now() >= give_up {
                return Ok((count > 0).then_some(outage));
            }
            mention.call_once(|| warn!("{outage}; trying again"));
            sleep(RETRY_PAUSE).await;
            feed.catch_up().await?;
        }
        Ok(None)
    }

    /// Returns why some blob is unreachable, if one is, and the losses that shelves have admitted.
    async fn mark_unreachable(
        &self,
        auditor: &dyn Auditor,
        feed: &Feed,
    ) -> Option<(Error, Vec<Body>)> {
        let unvouched = timeout(AUDITOR_PATIENCE, auditor.unvouched_blobs(self.id)).await;
        let doubted = {
            let holdings = &feed.fold.lock().holdings;
            let all = || holdings.blobs().map(|(blob, _)| blob).collect();
            let blobs = unvouched.ok().and_then(Result::ok).unwrap_or_else(all).into_iter();
            let copies = blobs.map(|blob| Vec::from_iter(holdings.sound_copies(blob).cloned()));
            Vec::from_iter(copies.filter(|copies| !copies.is_empty()))
        };
        let (silent, losses) = (Mutex::default(), Mutex::default());
        let look = async |copies: Vec<BlobCopy>| {
            let looks = copies.iter().map(|copy| Box::pin(self.check_size(copy, &silent, &losses)));
            select_ok(looks).await.err().map(|error| (copies[0].blob, error))
        };
        let mut looks = stream::iter(doubted).map(&look).buffered(PARALLEL_LOOKS);
        let (mut unreachable, mut cause) = (BTreeSet::new(), None);
        while let Some(failure) = looks.next().await {
            if let Some((blob, error)) = failure {
                unreachable.insert(blob);
                cause = cause.filter(Error::is_outage).or(Some(error));
            }
        }
        feed.fold.lock().set_unreachable(unreachable);
        let cause = lock(&silent).first().map_or(cause?, |shelf| Error::silent_shelf(shelf));
        Some((cause, std::mem::take(&mut *lock(&losses))))
    }

    /// A shelf that is `silent` is not waited for again.
    async fn check_size(
        &self,
        copy: &BlobCopy,
        silent: &Mutex<BTreeSet<String>>,
        losses: &Mutex<Vec<Body>>,
    ) -> Result<()> {
        if lock(silent).contains(&copy.shelf) {
            return Err(Error::silent_shelf(&copy.shelf));
        }
        // Any read fails unless the copy has its size.
        let read = async {
            let first_byte = self.store.shelves.read(copy, Some(0..1)).await?;
            Ok(first_byte.try_for_each(async |_| Ok(())).await?)
        };
        read.await.inspect_err(|error: &Error| {
            lock(silent).extend(error.is_outage().then(|| copy.shelf.clone()));
            lock(losses).extend(error.is_damage().then(|| loss_of(copy.id, error)));
        })
    }
}
