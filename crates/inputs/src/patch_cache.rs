//! Patches on disk, so that a program is decoded once and not by every command.
//!
//! An entry is named by a hash of the program's bytes and of the patcher's version, so none can be
//! out of date. It begins with a checksum of that name and the patch. One that is damaged, cut short
//! or under another's name counts as missing, and is written again. No failure here fails a run.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::time::{Duration, SystemTime};

use tempfile::NamedTempFile;
use tidelock_patch::{Calls, Patch};
use tidelock_protocol::lower::MARKER;
use tidelock_untrusted::Directory;

use crate::Hash;

/// A smaller program is patched in about the time that it takes to store its patch.
const MIN_PROGRAM_BYTES: usize = 128 << 10;
/// Beyond this, the entries that were used longest ago are removed.
const MAX_TOTAL_BYTES: u64 = 128 << 20;
/// An entry's modification time says when it was last used, to within this.
const USE_RESOLUTION: Duration = Duration::from_secs(60 * 60);
const DRAFT_PREFIX: &str = ".tidelock-unfinished-";

#[derive(Debug)]
pub struct PatchCache {
    folder: PathBuf,
    version: &'static str,
    eviction: Once,
}

impl PatchCache {
    /// `version` must differ between any two patchers. The folder is hidden from guests.
    pub fn open(folder: &Path, version: &'static str) -> io::Result<Self> {
        if !folder.join(MARKER).exists() {
            fs::create_dir_all(folder)?;
            File::create(folder.join(MARKER))?;
        }
        Ok(Self { folder: folder.into(), version, eviction: Once::new() })
    }

    /// What [`tidelock_patch::patch`] gives for `file`, whose hash is `hash`.
    pub(crate) fn patch(&self, hash: Hash, file: &[u8], calls: Calls) -> Option<Patch> {
        if file.len() < MIN_PROGRAM_BYTES || !file.starts_with(b"\x7fELF") {
            return tidelock_patch::patch(file, calls);
        }
        let name = blake3::hash(format!("{} {calls:?} {hash}", self.version).as_bytes());
        self.read(name).unwrap_or_else(|| {
            let patch = tidelock_patch::patch(file, calls);
            let _only_costs_speed = self.write(name, &patch);
            patch
        })
    }

    fn read(&self, name: blake3::Hash) -> Option<Option<Patch>> {
        let file = Directory::open(&self.folder).ok()?.file(&name.to_hex()).ok()?;
        let entry = tidelock_untrusted::budget::read_file(&file).ok()?;
        let (checksum, body) = entry.split_first_chunk()?;
        (blake3::keyed_hash(name.as_bytes(), body) == *checksum).then_some(())?;
        let age = file.metadata().ok()?.modified().ok()?.elapsed();
        if age.is_ok_and(|age| age > USE_RESOLUTION) {
            let _may_be_removed_sooner = file.set_modified(SystemTime::now());
        }
        postcard::from_bytes(body).ok()
    }

    /// Nothing is synced, since what a power cut leaves fails its checksum.
    fn write(&self, name: blake3::Hash, patch: &Option<Patch>) -> io::Result<()> {
        self.eviction.call_once(|| _ = self.evict());
        let body = postcard::to_allocvec(patch).map_err(io::Error::other)?;
        let checksum = blake3::keyed_hash(name.as_bytes(), &body);
        let mut draft = NamedTempFile::with_prefix_in(DRAFT_PREFIX, &self.folder)?;
        draft.write_all(&[checksum.as_bytes(), &body[..]].concat())?;
        draft.persist(self.folder.join(name.to_string()))?;
        Ok(())
    }

    fn evict(&self) -> io::Result<()> {
        let folder = Directory::open(&self.folder)?;
        let mut entries = folder.entries()?;
        entries.retain(|it| it.name.parse::<Hash>().is_ok() || it.name.starts_with(DRAFT_PREFIX));
        entries.sort_by_key(|entry| entry.modified);
        let mut total_bytes = 0;
        for entry in entries.iter().rev() {
            // Small entries count for more, which bounds their number too.
            total_bytes += entry.bytes.max(MAX_TOTAL_BYTES / 1024);
            if total_bytes > MAX_TOTAL_BYTES {
                let _another_was_quicker = folder.remove_file(&entry.name);
            }
        }
        Ok(())
    }
}
