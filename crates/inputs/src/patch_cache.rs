//! Patches on disk, so that a program is decoded once and not by every command or job.
//!
//! An entry is named by a hash of the program's bytes and of the patcher's version, so none can be
//! out of date. It begins with a checksum of that name and the patch. One that is damaged, cut short
//! or under another's name counts as missing, and is written again. No failure here fails a run.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

use tidelock_patch::{Calls, Patch};

use crate::Hash;
use crate::cache_folder::CacheFolder;

/// A smaller program is patched in about the time that it takes to store its patch.
const MIN_PROGRAM_BYTES: usize = 128 << 10;
const MAX_TOTAL_BYTES: u64 = 128 << 20;
/// This is longer than the largest programs take to decode.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub struct PatchCache {
    folder: CacheFolder,
    version: &'static str,
}

impl PatchCache {
    /// `version` must differ between any two patchers. The folder is hidden from guests.
    pub fn open(folder: &Path, version: &'static str) -> io::Result<Self> {
        Ok(Self { folder: CacheFolder::open(folder, MAX_TOTAL_BYTES)?, version })
    }

    /// What [`tidelock_patch::patch`] gives for `file`, whose hash is `hash`.
    pub(crate) fn patch(&self, hash: Hash, file: &[u8], calls: Calls) -> Option<Patch> {
        if file.len() < MIN_PROGRAM_BYTES || !file.starts_with(b"\x7fELF") {
            return tidelock_patch::patch(file, calls);
        }
        let name = blake3::hash(format!("{} {calls:?} {hash}", self.version).as_bytes());
        let make = || {
            let patch = tidelock_patch::patch(file, calls);
            let _only_costs_speed = self.write(name, &patch);
            patch
        };
        self.folder.read_or_make(name, PATIENCE, |entry| read(name, &entry), make)
    }

    fn write(&self, name: blake3::Hash, patch: &Option<Patch>) -> io::Result<()> {
        let body = postcard::to_allocvec(patch).map_err(io::Error::other)?;
        self.folder.write_checked(name, &body)
    }
}

fn read(name: blake3::Hash, entry: &File) -> Option<Option<Patch>> {
    postcard::from_bytes(&CacheFolder::read_checked(name, entry)?).ok()
}
