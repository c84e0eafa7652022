//! Garbage collection: frees the copies that duplicate attempts and repairs have made spare.
//!
//! A blob is spare once each of its runs lies in a *better* blob, whose copies have just been read. Blobs are
//! ranked in a way that no fact changes, so the best that holds a run is never spare, whatever other
//! collectors do. A copy is deleted only after the ledger has that order. Nothing is concluded from age, and a
//! blob that the ledger doesn't know is not deleted but adopted (`adopt.rs`).
//!
//! Facts only say where to look, since any worker may have written them. What a copy holds is read from its head,
//! and each of those runs is unpacked from the better blob, and verified.
//!
//! The beginning of a fork holds no runs. Workers that race may each store it, so its copies are ranked by their ids.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::Hash;
use tidelock_ledger::{Blob, BlobCopy, Body, Reading, Reason, RunId, Standing};
use tidelock_untrusted::private::temporary_folder;

use crate::attempt::digest_of;
use crate::error::cannot;
use crate::feed::lock;
use crate::watch::Located;
use crate::{Error, Result, State, Sweep, Watch, blocking};

/// All the runs of a fork rest on its beginning, so that stays on as many machines as a failing run.
const MACHINES_FOR_A_BEGINNING: usize = 3;
const BLOBS_AT_ONCE: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Collected {
    pub objects: u64,
    pub bytes: u64,
}

struct Collector<'a> {
    sweep: &'a Sweep,
    watch: &'a Watch,
    /// Held while a run is unpacked, since one may take all the room that there is.
    unpacking: tokio::sync::Mutex<()>,
    /// The runs that have come out of each blob with their digests.
    verified: Mutex<BTreeSet<(Hash, RunId, Hash)>>,
    /// For each blob that has been read, those of its copies that were whole.
    whole_copies: Mutex<BTreeMap<Hash, Vec<BlobCopy>>>,
}

/// The number of a blob's runs, and its hash.
type Rank = (usize, Hash);

impl Sweep {
    /// On a fleet it only gives the orders, which the keepers carry out.
    pub async fn collect(&self) -> Result<Collected> {
        self.adopt().await?;
        let mut watch = self.watch_noting_losses(Located::All).await?;
        let spare = self.spare_copies(&watch).await?;
        let order = |copy: &BlobCopy| Body::Delete { copy: copy.id, reason: Reason::Spare };
        self.commit(spare.iter().map(order).collect()).await?;
        watch.read().await?;
        let mut collected = Collected { objects: 0, bytes: self.store.remove_unfinished_writes() };
        // A fleet's keepers may have carried out these orders already.
        let is_done =
            |copy: &&BlobCopy| matches!(watch.holdings().standing(copy.id), Standing::Deleted(_));
        for copy in spare.iter().filter(is_done).filter(|_| self.store.fleet().is_some()) {
            collected.objects += 1;
            collected.bytes = collected.bytes.saturating_add(copy.bytes);
        }
        let mut reports = Vec::new();
        for order in watch.holdings().deletion_orders() {
            if self.store.fleet().is_none() {
                self.store.shelves.delete(&order).await?;
                reports.push(Body::Deleted { copy: order.copy().id });
            }
            collected.objects += 1;
            collected.bytes = collected.bytes.saturating_add(order.copy().bytes);
        }
        self.commit(reports).await.map(|()| collected)
    }

    pub async fn spare_copies(&self, watch: &Watch) -> Result<Vec<BlobCopy>> {
        let (unpacking, verified, whole_copies) = Default::default();
        let collector = Collector { sweep: self, watch, unpacking, verified, whole_copies };
        let searches = Vec::from_iter(watch.holdings().blobs().filter_map(|(_, holding)| {
            Some(collector.spare_copies_of(holding.blob.as_ref()?, &holding.copies))
        }));
        stream::iter(searches).buffer_unordered(BLOBS_AT_ONCE).try_concat().await
    }
}

impl Collector<'_> {
    async fn spare_copies_of(&self, blob: &Blob, copies: &[BlobCopy]) -> Result<Vec<BlobCopy>> {
        if blob.runs.is_empty() {
            return Box::pin(self.spare_copies_of_beginning(copies)).await;
        }
        let mut spare = Vec::new();
        for copy in copies {
            spare.extend(Box::pin(self.is_spare(copy, blob)).await?.then(|| copy.clone()));
        }
        Ok(spare)
    }

    /// `copies` are in order of their ids.
    async fn spare_copies_of_beginning(&self, copies: &[BlobCopy]) -> Result<Vec<BlobCopy>> {
        let standing = |copy: &BlobCopy| self.watch.holdings().standing(copy.id);
        let catalog = self.sweep.store.ledger.catalog_of_fleet().await?;
        let (mut holders, mut spare) = (BTreeSet::new(), Vec::new());
        for copy in copies {
            let (Standing::Sound, Some(machine)) =
                (standing(copy), catalog.machine_of(&copy.shelf))
            else {
                continue;
            };
            if holders.contains(machine) || holders.len() >= MACHINES_FOR_A_BEGINNING {
                spare.push(copy.clone());
            } else if self.is_whole(copy).await? == Some(true) {
                holders.insert(machine);
            }
        }
        for copy in copies {
            if !holders.is_empty()
                && matches!(standing(copy), Standing::Lost(_))
                && self.is_whole(copy).await? == Some(false)
            {
                spare.push(copy.clone());
            }
        }
        let mut own = Vec::new();
        for copy in spare {
            let runs = self.sweep.runs_in(&copy, self.watch.holdings()).await;
            own.extend(runs.is_some_and(|runs| runs.is_empty()).then_some(copy));
        }
        Ok(own)
    }

    async fn is_spare(&self, copy: &BlobCopy, blob: &Blob) -> Result<bool> {
        let holdings = self.watch.holdings();
        let is_lost = match holdings.standing(copy.id) {
            Standing::Sound => false,
            Standing::Lost(_) => true,
            Standing::Doomed(_) | Standing::Deleted(_) => return Ok(false),
        };
        if !is_lost && blob.runs.iter().all(|held| self.holders(&held.run, held.digest).len() < 2) {
            return Ok(false);
        }
        if is_lost && self.is_whole(copy).await? != Some(false) {
            return Ok(false);
        }
        let runs = self.sweep.runs_in(copy, holdings).await.unwrap_or_default();
        // Any whole blob is better than one that is still not whole.
        let (copies, rank) = match is_lost {
            true => (1, None),
            false => (holdings.sound_copies(blob.hash).count(), Some((runs.len(), blob.hash))),
        };
        if runs.is_empty() {
            return Ok(false);
        }
        // A whole copy of the same blob has every byte that this one ever had.
        if is_lost && !self.whole_copies(blob.hash).await?.is_empty() {
            return Ok(true);
        }
        for run in &runs {
            if !self.is_held_above(run, rank, copies).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the run with that digest lies in some blob of a higher `rank`, which has so many whole `copies`. So
    /// must its beginning, since two workers may have cut different ones.
    async fn is_held_above(
        &self,
        run: &(RunId, Hash),
        rank: Option<Rank>,
        copies: usize,
    ) -> Result<bool> {
        let holdings = self.watch.holdings();
        for other in self.holders(&run.0, run.1) {
            let beginning = holdings.beginning_of(other).unwrap_or(other);
            let whole = self.whole_copies(other).await?;
            if whole.len() >= copies
                && self.whole_copies(beginning).await?.len() >= copies.min(MACHINES_FOR_A_BEGINNING)
                && let Some(runs) = self.sweep.runs_in(&whole[0], holdings).await
                && Some((runs.len(), other)) > rank
                && runs.contains(run)
                && self.gives(&whole[0], run).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The blobs that are said to hold `run` with that `digest`. None for a run that has diverged, all of whose
    /// traces are evidence.
    fn holders(&self, run: &RunId, digest: Hash) -> Vec<Hash> {
        let history = self.watch.survey().history(&run.clone().into());
        if let State::Diverged(_) = history.state() {
            return Vec::new();
        }
        let traces = history.valid_traces().filter(|trace| trace.digest == digest_of(digest));
        traces.map(|trace| trace.blob).collect()
    }

    /// Whether the run comes out of `copy` with a trace that has its digest.
    async fn gives(&self, copy: &BlobCopy, (run, digest): &(RunId, Hash)) -> Result<bool> {
        let claim = (copy.blob, run.clone(), *digest);
        if lock(&self.verified).contains(&claim) {
            return Ok(true);
        }
        let _alone = self.unpacking.lock().await;
        let (temporary, history) = (std::env::temp_dir(), self.watch.history(&run.clone().into()));
        let mut places = self.watch.copies_of(&history);
        places.retain(|(holder, held)| holder == copy && held.digest == *digest);
        for place in places {
            let folder = temporary_folder(&temporary, ".tidelock-")
                .map_err(cannot("write in", &temporary))?;
            let verify = async {
                let packed = self.sweep.download_whole(&place, self.watch.holdings(), &temporary);
                packed.await?.unpack(folder.path()).await?;
                Ok::<_, Error>(blocking(move || tidelock_trace::verify(folder.path())).await)
            };
            match verify.await {
                Ok(Ok(found)) if found.problems.is_empty() => {
                    lock(&self.verified).insert(claim);
                    return Ok(true);
                }
                Err(error) if !error.may_pass() => return Err(error),
                _ => {}
            }
        }
        Ok(false)
    }

    async fn whole_copies(&self, blob: Hash) -> Result<Vec<BlobCopy>> {
        if let Some(whole) = lock(&self.whole_copies).get(&blob) {
            return Ok(whole.clone());
        }
        let mut whole = Vec::new();
        for copy in self.watch.holdings().sound_copies(blob) {
            whole.extend((self.is_whole(copy).await? == Some(true)).then(|| copy.clone()));
        }
        lock(&self.whole_copies).insert(blob, whole.clone());
        Ok(whole)
    }

    /// `None` if its shelf doesn't answer.
    async fn is_whole(&self, copy: &BlobCopy) -> Result<Option<bool>> {
        match self.sweep.examine(copy, self.watch.holdings()).await {
            Reading::Sound(()) => Ok(Some(true)),
            Reading::Damaged(_) => Ok(Some(false)),
            Reading::Unknown(tidelock_ledger::Error::Unavailable(_)) => Ok(None),
            Reading::Unknown(error) => Err(error.into()),
        }
    }
}
