//! Tells the journal that a keeper has voted with from any copy of it.
//!
//! Only that journal is sure to hold all that the keeper has confirmed, so only its return may end the
//! warning that it was skipped. A voter keeps a *stamp* of it in its folder. A backup may copy the stamp,
//! but not the inode and the time of birth that it names.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tidelock_ledger::{Error, Result, blocking};

use super::facts::Facts;
use super::voter::Voter;
use crate::wire::{self, Position};

const STAMP_FILE: &str = "voted-with";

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
}

impl Witness<'_> {
    pub fn has_voted_with_journal(&self) -> bool {
        let stored = fs::read(self.journal.with_file_name(STAMP_FILE)).unwrap_or_default();
        wire::decode(&stored).is_ok_and(|stored: Stamp| {
            self.stamp_at(stored.reached).is_ok_and(|present| present == stored)
                && self.facts.has_been_at(stored.reached)
        })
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
        Ok(Stamp {
            keeper: self.keeper.into(),
            inode: file.ino(),
            born: file.created().ok(),
            reached,
        })
    }
}
