//! The folder in which all of a user's processes keep snapshots.
//!
//! A snapshot is one file, which never changes: its new [pages](super::pages), its [`Index`], and a trailer with the
//! index's offset and checksum. Its [`Name`] says of which runs it is the beginning. Nothing is synced, since readers
//! check every byte that they use. When the folder is full, the files go that were used longest ago.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tidelock_protocol::Instant;
use tidelock_protocol::debug::{decode, encode};
use tidelock_protocol::lower::MARKER;
use tidelock_untrusted::{Directory, drafts, private};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::image::Image;
use super::pages::{PageReader, PageWriter, Room, StoredPage, no_room};

/// The folder's ordinary files take at most this much, and at most this share of the room that its disk would have
/// without the folder.
const MAX_BYTES: u64 = 8 << 30;
const DISK_SHARE: u64 = 4;
/// A file that passes those limits by itself is *large*. So many large ones are kept besides, in this share of the room.
const MAX_LARGE_FILES: usize = 3;
const LARGE_DISK_SHARE: u64 = 2;
/// Small files count for more, which bounds their number too.
const MAX_FILES: u64 = 4096;
/// Restoring opens all the files that a snapshot needs.
const MAX_CHAIN: usize = 128;
const TRAILER_BYTES: u64 = 16;

pub struct SnapshotCache {
    path: PathBuf,
    folder: Directory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    /// Equal for runs that are made alike, and are the same at time zero.
    pub family: u128,
    pub at: Instant,
    /// Equal for worlds that are the same until then.
    pub past: u128,
    /// Such snapshots may still differ in their inputs, and always do in their bytes.
    pub serial: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Index {
    /// The files that have its pages, by their numbers. The last is its own.
    files: BTreeMap<u32, Name>,
    pub image: Image,
}

/// A snapshot that is being written.
pub struct Draft {
    file: NamedTempFile,
    pub pages: PageWriter,
    number: u32,
    earlier_files: BTreeMap<u32, Name>,
}

/// How much the folder's files may take.
#[derive(Clone, Copy)]
struct Limits {
    ordinary_bytes: u64,
    large_bytes: u64,
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { family, at, past, serial } = self;
        write!(f, "{family:032x}-{}-{past:032x}-{serial:016x}", at.as_nanos())
    }
}

impl Name {
    fn parse(text: &str) -> Option<Self> {
        let [family, at, past, serial] = Vec::from_iter(text.split('-'))[..] else { return None };
        Some(Self {
            family: u128::from_str_radix(family, 16).ok()?,
            at: Instant::from_nanos(at.parse().ok()?),
            past: u128::from_str_radix(past, 16).ok()?,
            serial: u64::from_str_radix(serial, 16).ok()?,
        })
    }

    /// It covers the name, so that no file passes for another.
    fn checksum(self, index: &[u8]) -> u64 {
        xxh3_64_with_seed(index, xxh3_64(self.to_string().as_bytes()))
    }
}

impl SnapshotCache {
    /// A snapshot is run like a program, so this refuses a folder that isn't the user's alone. Guests can't see it.
    pub fn open(path: &Path) -> io::Result<Self> {
        let folder = private::folder(path, |_| true)?;
        if folder.file(MARKER).is_err() {
            File::create(path.join(MARKER))?;
        }
        Ok(Self { path: path.into(), folder })
    }

    /// The snapshots of a `family`. The latest come first, and of those the one that was used last.
    pub(super) fn list(&self, family: u128) -> Vec<Name> {
        let entries = self.folder.entries().unwrap_or_default();
        let named =
            entries.iter().filter_map(|entry| Some((Name::parse(&entry.name)?, entry.modified)));
        let mut found = Vec::from_iter(named.filter(|(name, _)| name.family == family));
        found.sort_by_key(|&(name, used)| std::cmp::Reverse((name.at, used)));
        found.into_iter().map(|(name, _)| name).collect()
    }

    pub(super) fn read(&self, name: Name) -> io::Result<(Index, PageReader)> {
        let damaged = || io::Error::other("its index is damaged");
        let (file, mut trailer) = (self.use_file(name)?, [[0; 8]; 2]);
        let end = file.metadata()?.len().checked_sub(TRAILER_BYTES).ok_or_else(damaged)?;
        file.read_exact_at(trailer.as_flattened_mut(), end)?;
        let [start, checksum] = trailer.map(u64::from_le_bytes);
        let length = end.checked_sub(start).filter(|&length| length <= MAX_BYTES);
        let mut bytes = vec![0; length.ok_or_else(damaged)? as usize];
        file.read_exact_at(&mut bytes, start)?;
        let index = (name.checksum(&bytes) == checksum).then(|| decode::<Index>(&bytes));
        let index = index.flatten().ok_or_else(damaged)?;
        // The oldest is used last, so a file outlasts those that need it.
        let files =
            index.files.iter().rev().map(|(&number, &name)| Ok((number, self.use_file(name)?)));
        let pages = PageReader::new(files.collect::<io::Result<_>>()?);
        Ok((index, pages))
    }

    fn use_file(&self, name: Name) -> io::Result<File> {
        let file = self.folder.file(&name.to_string())?;
        let _may_be_removed_sooner = file.set_modified(SystemTime::now());
        Ok(file)
    }

    pub(super) fn remove(&self, name: Name) {
        let _another_was_quicker = self.folder.remove_file(&name.to_string());
    }

    /// The file that is locked by whoever is making a snapshot like `name`.
    pub(super) fn lock_file(&self, name: Name) -> io::Result<File> {
        let name = format!("{}.lock", Name { serial: 0, ..name });
        let _another_was_quicker = self.folder.create_new(&name);
        self.folder.file_to_update(&name)
    }

    /// Begins a snapshot that shares the pages of its `predecessor`.
    pub(super) fn draft(&self, predecessor: Option<&Index>) -> io::Result<Draft> {
        let Limits { ordinary_bytes, large_bytes } = self.evict()?;
        let mut earlier_files = predecessor.map(|index| index.files.clone()).unwrap_or_default();
        let number = earlier_files.last_key_value().map_or(0, |(last, _)| last + 1);
        let bytes_of = |name| Some(self.use_file(name).ok()?.metadata().ok()?.len());
        let total_bytes = |files: &BTreeMap<_, Name>, are_large: bool| {
            let sizes = files.values().copied().filter_map(bytes_of);
            sizes.filter(|&bytes| (bytes > ordinary_bytes) == are_large).sum::<u64>()
        };
        earlier_files.retain(|_, &mut name| bytes_of(name).is_some());
        // A snapshot must fit beside all the files that it needs. So a long chain keeps only those with its records.
        if total_bytes(&earlier_files, false) > ordinary_bytes / 2
            || earlier_files.len() > MAX_CHAIN
        {
            let records = predecessor
                .iter()
                .flat_map(|index| &index.image.hosts)
                .flat_map(|host| &host.records);
            let needed = BTreeSet::from_iter(
                records.flat_map(|blob| &blob.pages).filter_map(StoredPage::file),
            );
            earlier_files.retain(|number, _| needed.contains(number));
        }
        let max_bytes = large_bytes.saturating_sub(total_bytes(&earlier_files, true));
        let room = Room { max_bytes, reserve_bytes: ordinary_bytes };
        let known = predecessor.iter().flat_map(|index| index.image.pages());
        let known =
            known.filter(|page| page.file().is_some_and(|file| earlier_files.contains_key(&file)));
        let file = drafts::file_in(&self.path)?;
        let pages = PageWriter::new(file.as_file().try_clone()?, number, room, known);
        Ok(Draft { file, pages, number, earlier_files })
    }

    pub(super) fn publish(&self, draft: Draft, name: Name, image: Image) -> io::Result<Index> {
        let mut needed = BTreeSet::new();
        image.pages().for_each(|page| needed.extend(page.file()));
        let mut files = draft.earlier_files;
        files.retain(|number, _| needed.contains(number));
        files.insert(draft.number, name);
        if !needed.iter().all(|number| files.contains_key(number)) {
            return Err(io::Error::other("an earlier snapshot, which it needs, has been removed"));
        }
        let index = Index { files, image };
        let bytes = encode(&index);
        let trailer = [draft.pages.append(&bytes)?, name.checksum(&bytes)];
        draft.pages.append(trailer.map(u64::to_le_bytes).as_flattened())?;
        draft.file.persist(self.path.join(name.to_string()))?;
        index.files.values().rev().try_for_each(|&name| self.use_file(name).map(drop))?;
        self.evict()?;
        if index.files.values().any(|name| self.folder.file(&name.to_string()).is_err()) {
            self.remove(name);
            return Err(no_room());
        }
        Ok(index)
    }

    /// Removes what doesn't fit.
    fn evict(&self) -> io::Result<Limits> {
        let mut entries = self.folder.entries()?;
        entries.retain(|entry| {
            entry.name.starts_with(drafts::UNFINISHED)
                || Name::parse(entry.name.trim_end_matches(".lock")).is_some()
        });
        let used_bytes: u64 = entries.iter().map(|entry| entry.bytes).sum();
        let room = crate::machine::free_bytes(self.folder.as_file()).saturating_add(used_bytes);
        let (ordinary_bytes, large_bytes) =
            (MAX_BYTES.min(room / DISK_SHARE), room / LARGE_DISK_SHARE);
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.modified));
        let (large, ordinary): (Vec<_>, Vec<_>) =
            entries.iter().partition(|entry| entry.bytes > ordinary_bytes);
        let mut total_bytes = 0;
        for entry in ordinary {
            total_bytes += entry.bytes.max(ordinary_bytes / MAX_FILES);
            if total_bytes > ordinary_bytes {
                let _another_was_quicker = self.folder.remove_file(&entry.name);
            }
        }
        total_bytes = 0;
        for (index, entry) in large.into_iter().enumerate() {
            total_bytes += entry.bytes;
            // The latest is not lost only because its own runs park pages on the same disk.
            let most_bytes = if index == 0 { room - ordinary_bytes } else { large_bytes };
            if total_bytes > most_bytes || index >= MAX_LARGE_FILES {
                let _another_was_quicker = self.folder.remove_file(&entry.name);
            }
        }
        Ok(Limits { ordinary_bytes, large_bytes })
    }
}
