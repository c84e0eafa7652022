//! Rewrites a journal without the facts of deleted stores, while its keeper serves.
//!
//! That changes no [position](crate::wire::Position) from the last of those deletions on, so each keeper does it when
//! it likes, and no other notices. The new file takes the journal's name only when it is whole and synced.

use std::collections::HashSet;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tempfile::{NamedTempFile, TempPath};
use tidelock_ledger::{Draft, Error, Hash, Journal, Result, blocking};

use super::Facts;
use super::volume::Volume;
use crate::keeper::index::{EXTENT_BYTES, Index, Ordinal};
use crate::wire::{self, Position};

/// A journal is compacted once it would shrink by one part in so many. So a kept fact is copied at most three times
/// for each one that is dropped.
const WORTHWHILE_PART: u64 = 4;

/// What a compaction would do.
pub struct Plan {
    sweeps: HashSet<Hash>,
    pub dropped_bytes: u64,
    pub kept_bytes: u64,
}

struct Rewrite {
    old: Arc<Volume>,
    dropped: HashSet<Hash>,
    draft: Draft,
    index: Index,
    /// How many facts of the old file have been seen.
    done: Ordinal,
}

impl Facts {
    /// Returns the compaction that the deletions up to the `confirmed` position allow, if that is worth its while.
    pub fn plan_compaction(&self, confirmed: Position) -> Option<Plan> {
        let volume = self.volume();
        let index = volume.index();
        let (sweeps, dropped_bytes) = index.droppable(index.count_at(confirmed)?);
        let plan = Plan { sweeps, dropped_bytes, kept_bytes: index.end() - dropped_bytes };
        (dropped_bytes > 0 && dropped_bytes >= index.end() / WORTHWHILE_PART).then_some(plan)
    }

    /// Writes to `file`, which is on the journal's disk. Appends wait only while their own latest facts are copied.
    /// A failure leaves the journal as it was.
    pub async fn compact(self: &Arc<Self>, plan: Plan, file: NamedTempFile) -> Result<()> {
        let (old, (file, name)) = (self.volume(), file.into_parts());
        let copy_most = move || {
            let draft = Journal::draft(file, &old.path.display().to_string())?;
            let mut rewrite =
                Rewrite { old, dropped: plan.sweeps, draft, index: Index::default(), done: 0 };
            rewrite.catch_up()?;
            assert!(rewrite.index.complete(), "they are some of the facts of a complete index");
            rewrite.draft.sync()?;
            rewrite.catch_up()?;
            rewrite.draft.sync().map(|()| rewrite)
        };
        let rewrite = blocking(copy_most).await?;
        let (this, writer) = (self.clone(), self.writer.clone().lock_owned().await);
        blocking(move || {
            let old = rewrite.old.clone();
            let replaced = this.replace_volume(rewrite, name);
            // To free the old file and its index takes a while.
            drop((writer, old));
            replaced
        })
        .await
    }

    /// The caller holds the writer's lock.
    fn replace_volume(&self, mut rewrite: Rewrite, name: TempPath) -> Result<()> {
        rewrite.catch_up()?;
        let Rewrite { old, draft, mut index, .. } = rewrite;
        let journal = draft.finish()?;
        old.length_in_place()?;
        if self.has_failed() || !Arc::ptr_eq(&old, &self.volume()) {
            return Err(wire::unavailable("the journal has been given up meanwhile"));
        }
        assert_eq!(index.position(index.count()), self.position(), "only absorbed facts go");
        index.subsets = old.index().subsets.clone();
        old.is_superseded.store(true, SeqCst);
        if let Err(failure) = name.persist(&old.path) {
            old.is_superseded.store(false, SeqCst);
            return Err(Error::io("replace the journal")(failure.error));
        }
        *crate::locked(&self.volume) = old.successor(journal, index).into();
        // After a power cut the name could lead to the old file, which would lack all later facts.
        let synced = File::open(old.path.with_file_name("")).and_then(|folder| folder.sync_all());
        synced.map_err(Error::io("sync the journal's folder")).inspect_err(|error| self.fail(error))
    }
}

impl Rewrite {
    /// Copies the facts that the old file has by now.
    fn catch_up(&mut self) -> Result<()> {
        let count = self.old.index().count() as Ordinal;
        while self.done < count {
            let (mut facts, mut entries) = (Vec::new(), Vec::new());
            let read = self.old.fetch(self.done..count)?;
            self.done += read.len() as Ordinal;
            for (entry, fact) in self.old.entries(&read)?.into_iter().zip(read) {
                if entry.mortal_sweep().is_none_or(|sweep| !self.dropped.contains(&sweep)) {
                    facts.push(fact);
                    entries.push(entry);
                }
            }
            let mut entries = &entries[..];
            for frame in wire::batches(&facts, EXTENT_BYTES as usize / 4) {
                let own = entries.split_off(..frame.len()).expect("each fact has one");
                self.index.extend(own, self.draft.add(frame)?);
            }
        }
        Ok(())
    }
}
