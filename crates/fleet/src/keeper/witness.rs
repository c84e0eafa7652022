//! Decides whether a skipped keeper's return ends the warning that its journal may hold more.
//!
//! A voter keeps a *stamp* of its journal in its folder. A backup may copy the stamp, but not the inode and the
//! time of birth that it names. A journal that fits its stamp is an *original*. So is one from a snapshot of the
//! whole disk, which nothing tells from a crash, and so no one original is believed. The warning ends only if two
//! say that nothing is missing: the journal that returns, and a majority among those that went on without it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelock_ledger::{Error, Result, SkippedJournal, blocking};

use super::decision::Founding;
use super::etcd::{self, EtcdProcess};
use super::facts::Facts;
use super::voter::Voter;
use crate::wire::{self, Position};

const STAMP_FILE: &str = "voted-with";
/// Ends the name of a founding at which too few journals were originals.
const ON_COPIES: &str = "-on-copies";

/// Returns the note that the keeper `skipped` had no part in founding `cluster`.
pub fn note_of_skipping(skipped: &str, cluster: &Founding) -> SkippedJournal {
    let doubt = if cluster.is_on_copies() { ON_COPIES } else { "" };
    SkippedJournal { keeper: skipped.into(), founding: cluster.name() + doubt }
}

/// Whether the return of an original settles this `note`. If not, only the fleet's owner can.
pub fn ends_by_return(note: &SkippedJournal) -> bool {
    !note.founding.ends_with(ON_COPIES)
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Stamp {
    keeper: String,
    inode: u64,
    born: Option<SystemTime>,
    /// Shows a backup that was written over the journal in place.
    reached: Position,
}

/// One keeper's `journal`, with the `facts` that it has read from there.
pub struct Witness<'a> {
    pub keeper: &'a str,
    pub journal: &'a Path,
    pub facts: &'a Facts,
    /// The note that its cluster was founded on copies. Until the journal has that, no stamp fits it, or a crash would
    /// hide the restore.
    pub awaited_note: Option<Bytes>,
}

impl Witness<'_> {
    pub fn has_original(&self) -> bool {
        let Ok(stored) = fs::read(self.journal.with_file_name(STAMP_FILE)) else {
            return self.predates_last_vote().unwrap_or(false);
        };
        wire::decode(&stored).is_ok_and(|stored: Stamp| {
            self.stamp_at(stored.reached).is_ok_and(|present| present == stored)
                && self.facts.has_been_at(stored.reached)
        })
    }

    /// A folder of version 0.1.0 has no stamp. A copy of its journal is born after its etcd last started.
    fn predates_last_vote(&self) -> io::Result<bool> {
        let voted = EtcdProcess::last_start(&self.journal.with_file_name(etcd::FOLDER))?;
        Ok(self.journal.metadata()?.created()? < voted)
    }

    /// Notes that the keeper votes with the journal as it is now. Returns that position.
    pub async fn stamp(&self) -> Result<Position> {
        self.write_stamp(File::sync_all).await
    }

    /// Does so again whenever the journal grows. Returns if it can't.
    pub async fn keep_stamping(&self, voter: &Voter, mut stamped: Position) -> Error {
        loop {
            voter.until(|| self.facts.position() != stamped).await;
            // After a power cut an earlier stamp is as true, so these need no sync.
            match self.write_stamp(|_| Ok(())).await {
                Ok(reached) => stamped = reached,
                Err(error) => return error,
            }
        }
    }

    async fn write_stamp(&self, sync: fn(&File) -> io::Result<()>) -> Result<Position> {
        let (reached, failed) = (self.facts.position(), Error::io("stamp the journal"));
        let stamp = wire::encode(&self.stamp_at(reached).map_err(&failed)?);
        let path = self.journal.with_file_name(STAMP_FILE);
        let write = move || {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.write_all_at(&stamp, 0)?;
            sync(&file).and_then(|()| sync(&File::open(path.with_file_name(""))?))
        };
        blocking(write).await.map(|()| reached).map_err(failed)
    }

    fn stamp_at(&self, reached: Position) -> io::Result<Stamp> {
        let file = self.journal.metadata()?;
        let is_noted = self.facts.lacking(Vec::from_iter(self.awaited_note.clone())).is_empty();
        Ok(Stamp {
            keeper: if is_noted { self.keeper.into() } else { String::new() },
            inode: file.ino(),
            born: file.created().ok(),
            reached,
        })
    }
}
