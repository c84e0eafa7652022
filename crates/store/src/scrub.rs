//! Looks for rot in a folder or a bucket, whose traces no keeper audits.
//!
//! A command that calls runs finished first reads their traces. Of a large store it reads only a share, and the
//! user's next command goes on from there, so every trace has its turn.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidelock_ledger::{BlobCopy, Id, Reading, Standing};
use tidelock_untrusted::private;
use tracing::warn;

use crate::watch::loss_of;
use crate::{Error, Result, Sweep, Watch, receipts_folder};

/// What one command reads. Each takes about a second.
const FOLDER_BYTES: u64 = 1 << 30;
const BUCKET_BYTES: u64 = 128 << 20;
/// A smaller copy counts as this much, for the cost of its request.
const MIN_COPY_BYTES: u64 = 128 << 10;
const PARALLEL_COPIES: usize = 16;

/// How far a user's commands have read a store that is too large for one. Copies are read in the order of their ids.
#[derive(Default, Serialize, Deserialize)]
struct Rotation {
    last: Option<Id>,
    /// When the present pass over the store began, and when the one before it did.
    began: Option<SystemTime>,
    previous_began: Option<SystemTime>,
}

impl Rotation {
    fn read(file: &Path) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(file).ok()?).ok()
    }

    fn write(&self, file: &Path) -> std::io::Result<()> {
        file.parent().map(|folder| private::folder(folder, |_| true)).transpose()?;
        private::write(file, serde_json::to_vec(self)?)
    }

    /// Returns the next of `copies` that fit in `budget_bytes`, and at least one.
    fn take(&mut self, mut copies: Vec<BlobCopy>, budget_bytes: u64) -> Vec<BlobCopy> {
        copies.sort_by_key(|copy| (Some(copy.id) <= self.last, copy.id));
        let (mut taken, mut bytes) = (Vec::new(), 0_u64);
        for copy in copies {
            bytes = bytes.saturating_add(copy.bytes.max(MIN_COPY_BYTES));
            if bytes > budget_bytes && !taken.is_empty() {
                break;
            }
            if self.last.replace(copy.id).is_none_or(|last| copy.id <= last) {
                self.previous_began = self.began.replace(SystemTime::now());
            }
            taken.push(copy);
        }
        taken
    }
}

impl Sweep {
    /// Reads this command's share of the copies that count. `watch` learns which are rotten, and so does the
    /// ledger if this command may write to it.
    pub async fn scrub(&self, watch: &mut Watch) -> Result<()> {
        if self.store.embedded().is_none() {
            return Ok(());
        }
        let is_sound = |watch: &Watch, copy| watch.holdings().standing(copy) == Standing::Sound;
        let sound = watch.holdings().copies().filter(|copy| is_sound(watch, copy.id));
        let (sound, file) = (Vec::from_iter(sound.cloned()), self.rotation_file());
        let mut rotation = file.as_deref().and_then(Rotation::read).unwrap_or_default();
        let budget_bytes = if self.store.folder().is_some() { FOLDER_BYTES } else { BUCKET_BYTES };
        let (count, share) = (sound.len(), rotation.take(sound, budget_bytes));
        let unread = count - share.len();

        let mut rotten = self.rotten_among(share).await?;
        if !rotten.is_empty() {
            // A deletion may have been ordered, and carried out, meanwhile.
            watch.read().await?;
        }
        rotten.retain(|(copy, _)| is_sound(watch, *copy));
        let losses = Vec::from_iter(rotten.into_iter().map(|(copy, why)| loss_of(copy, why)));
        watch.assume(&losses);
        let recorded = self.commit(losses).await;
        if let Err(error) = &recorded
            && !matches!(error, Error::Denied(_))
        {
            warn!("the rot that was found is not recorded: {error}");
        }
        if unread == 0 {
            return Ok(());
        }
        // Rot that the ledger lacks must be found again by the next command.
        if let Some(file) = file.filter(|_| recorded.is_ok())
            && let Err(error) = rotation.write(&file)
        {
            warn!("can't note in {} which traces were read: {error}", file.display());
        }
        let since = rotation.previous_began.and_then(|time| time.elapsed().ok());
        let since = since.map_or("some of which you have never read".into(), |time| {
            format!("which your commands have read in the last {} h", time.as_secs() / 3600 + 1)
        });
        warn!(
            "{unread} of the store's {count} blobs of traces, {since}, were not read for rot now; \
             the next command reads others, and `tidelock verify` all"
        );
        Ok(())
    }

    fn rotation_file(&self) -> Option<PathBuf> {
        Some(self.own_part_of(&receipts_folder()?).join("rotation"))
    }

    async fn rotten_among(&self, copies: Vec<BlobCopy>) -> Result<Vec<(Id, String)>> {
        let read = |copy: BlobCopy| async move { (copy.id, self.store.shelves.check(&copy).await) };
        let mut readings = stream::iter(copies).map(read).buffered(PARALLEL_COPIES);
        let mut rotten = Vec::new();
        while let Some((copy, reading)) = readings.next().await {
            match reading.into() {
                Reading::Sound(()) => {}
                Reading::Damaged(problem) => rotten.push((copy, problem.to_string())),
                Reading::Unknown(error) => return Err(error.into()),
            }
        }
        Ok(rotten)
    }
}
