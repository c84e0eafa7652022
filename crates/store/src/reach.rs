//! Keeps a command from calling a run finished on the ledger's word alone, when its shelves may have lost it.
//!
//! On a fleet, a run is finished only if a shelf that answers now has shown a copy of it since that shelf's
//! start. The keepers' audit vouches for most blobs, and the command checks the sizes of the others itself.
//! A run with no such copy is *unreachable*, until one is shown or it is known to be lost.
//!
//! Hundreds of commands may miss the audit at once, as in an election. So each keeps its connections to the shelves,
//! and goes on asking the audit while it looks.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::{Mutex, Once};
use std::time::Duration;

use async_trait::async_trait;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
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
        let mut answers = self.answers_of(auditor).boxed();
        let unvouched = timeout(AUDITOR_PATIENCE, answers.next()).await.ok().flatten().flatten();
        let doubted = {
            let holdings = &feed.fold.lock().holdings;
            let all = || holdings.blobs().map(|(blob, _)| blob).collect();
            let blobs = unvouched.unwrap_or_else(all).into_iter();
            let copies = blobs.map(|blob| Vec::from_iter(holdings.sound_copies(blob).cloned()));
            Vec::from_iter(copies.filter(|copies| !copies.is_empty()))
        };
        // For each blob that is still in doubt, how many of its copies may yet be shown.
        let chances = doubted.iter().map(|copies| (copies[0].blob, copies.len()));
        let chances = Mutex::new(BTreeMap::from_iter(chances));
        let (silent, losses) = (Mutex::default(), Mutex::default());
        let queues = queues_by_shelf(doubted);
        let width = PARALLEL_LOOKS.div_ceil(queues.len().max(1));
        let look =
            async |copy: BlobCopy| (copy.blob, self.check_size(&copy, &silent, &losses).await);
        let is_in_doubt = |copy: &BlobCopy| ready(lock(&chances).contains_key(&copy.blob));
        let mut looks = stream::select_all(queues.into_iter().map(|queue| {
            stream::iter(queue).filter(&is_in_doubt).map(&look).buffer_unordered(width).boxed()
        }));
        let (mut unreachable, mut cause) = (BTreeSet::new(), None);
        while !lock(&chances).is_empty() {
            tokio::select! {
                Some(answer) = answers.next() => if let Some(unvouched) = answer {
                    lock(&chances).retain(|blob, _| unvouched.contains(blob));
                },
                Some((blob, shown)) = looks.next() => {
                    let mut chances = lock(&chances);
                    match (chances.remove(&blob), shown) {
                        (Some(1), Err(error)) => {
                            unreachable.insert(blob);
                            cause = cause.filter(Error::is_outage).or(Some(error));
                        }
                        (Some(count), Err(_)) => _ = chances.insert(blob, count - 1),
                        _ => {}
                    }
                }
            }
        }
        feed.fold.lock().set_unreachable(unreachable);
        let cause = lock(&silent).first().map_or(cause?, |shelf| Error::silent_shelf(shelf));
        Some((cause, std::mem::take(&mut *lock(&losses))))
    }

    /// Asks for the unvouched blobs again and again. An item is `None` if the audit has given no answer.
    fn answers_of(&self, auditor: &dyn Auditor) -> impl Stream<Item = Option<BTreeSet<Hash>>> {
        stream::unfold(Duration::ZERO, move |pause| async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let blobs = auditor.unvouched_blobs(self.id).await.ok();
            Some((blobs.map(BTreeSet::from_iter), AUDITOR_PATIENCE))
        })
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

/// Each shelf is asked by itself, so that a slow one holds up no other, and no look is dropped because another copy
/// was shown first: that would close its connection. First copies come first, so most blobs get only one look.
fn queues_by_shelf(blobs: Vec<Vec<BlobCopy>>) -> Vec<Vec<BlobCopy>> {
    let mut ranked = Vec::from_iter(blobs.into_iter().flat_map(|copies| (0..).zip(copies)));
    ranked.sort_by_key(|&(rank, _): &(usize, _)| rank);
    let mut queues = BTreeMap::<String, Vec<_>>::new();
    for (_, copy) in ranked {
        queues.entry(copy.shelf.clone()).or_default().push(copy);
    }
    queues.into_values().collect()
}
