//! Whether a file that a late seed is the first to look at is still as it was when the command began.
//!
//! Only bytes tell a `touch` from a rebuild, so the files in the scenario's own folders are hashed at the outset,
//! as far as that is cheap. Any other file is judged by its times, and by those that it had if it was listed then.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use tidelock_inputs::{Fact, Hash, Listing, MARKER, Name, Source};
use tidelock_protocol::lower::Question;
use tidelock_scenario::Mount;

/// So many entries are looked at, the shallowest first.
const MAX_ENTRIES: usize = 4096;
/// Of those so much is hashed, the smallest files first.
const MAX_BYTES: u64 = 128 << 20;

pub(crate) struct Outset {
    began: SystemTime,
    /// By the guests' paths.
    files: BTreeMap<PathBuf, Listed>,
}

/// A file that guests could see at the outset.
struct Listed {
    /// The guests' path of its mount.
    top: PathBuf,
    stamp: Stamp,
    hash: Option<Hash>,
}

/// What a new link to a file leaves as it is.
#[derive(PartialEq)]
struct Stamp {
    bytes: u64,
    modified: Option<SystemTime>,
}

impl Stamp {
    fn of(metadata: &fs::Metadata) -> Self {
        Self { bytes: metadata.len(), modified: metadata.modified().ok() }
    }
}

impl Outset {
    pub fn record(mounts: &[Mount], source: &Source) -> Self {
        let (began, mut found, mut total) = (SystemTime::now(), files_in(mounts), 0_u64);
        found.sort_unstable();
        let visible = found.into_iter().filter_map(|(bytes, guest, top)| {
            let file = source.open(&guest.as_path().into())?;
            let stamp = Stamp::of(&file.get_ref().metadata().ok()?);
            total = total.saturating_add(bytes);
            let hash =
                (total <= MAX_BYTES).then(|| Hash::of_stream(file.take(bytes)).ok()).flatten();
            Some((guest, Listed { top, stamp, hash }))
        });
        Self { began, files: visible.collect() }
    }

    /// Returns a path that guests have found changed or deleted in `source`, by what they have `seen`.
    pub fn first_change<'a>(&self, seen: &'a Listing, source: &Source) -> Option<&'a Name> {
        let is_new = |time| (self.began..SystemTime::now()).contains(&time);
        let has_changed =
            |question, path: &Name, fact: &Fact| match (fact, self.files.get(path.as_path())) {
                (Fact::Blake3(now), Some(Listed { hash: Some(before), .. })) => now != before,
                (Fact::Blake3(_), listed) => source.open(path).is_some_and(|file| {
                    let stamps = listed.zip(file.get_ref().metadata().ok());
                    stamps.is_some_and(|(before, now)| before.stamp != Stamp::of(&now))
                        || has_new_times(file.get_ref(), is_new)
                }),
                _ => self.is_loss(question, path, fact),
            };
        seen.iter()
            .find(|&(question, path, fact)| has_changed(question, path, fact))
            .map(|(_, path, _)| path)
    }

    /// Whether this answer lacks a file that was there at the outset.
    pub fn is_loss(&self, question: Question, path: &Name, fact: &Fact) -> bool {
        match fact {
            Fact::Missing if self.files.contains_key(path.as_path()) => {
                matches!(question, Question::Stat | Question::Content)
            }
            Fact::Missing => {
                matches!(question, Question::Stat | Question::List)
                    && self.names_in(path).next().is_some()
            }
            Fact::Entries(entries) => self.names_in(path).any(|name| !entries.contains_key(&name)),
            _ => false,
        }
    }

    /// For each file that was below `folder` in the same mount, the entry there that led to it.
    fn names_in(&self, folder: &Name) -> impl Iterator<Item = Name> {
        let folder = folder.as_path();
        let later = self.files.range(folder.to_owned()..);
        let below =
            later.map_while(move |(guest, file)| Some((guest.strip_prefix(folder).ok()?, file)));
        let own = below.filter(move |(_, file)| folder.starts_with(&file.top));
        own.filter_map(|(rest, _)| Some(rest.iter().next()?.into()))
    }
}

/// Returns the size of each file, the guests' path, and that of its mount. No link is followed.
fn files_in(mounts: &[Mount]) -> Vec<(u64, PathBuf, PathBuf)> {
    let top = |mount: &Mount| Some((PathBuf::from(&mount.guest), mount.real.canonicalize().ok()?));
    let tops = BTreeMap::from_iter(mounts.iter().filter_map(top));
    let starts = tops.iter().map(|(guest, real)| (guest.clone(), real.clone(), guest));
    let (mut pending, mut files) = (VecDeque::from_iter(starts), Vec::new());
    let mut allowance = 0..MAX_ENTRIES;
    while let Some((guest, real, top)) = pending.pop_front() {
        let Ok(metadata) = real.symlink_metadata() else { continue };
        if metadata.is_file() {
            files.push((metadata.len(), guest, top.clone()));
        } else if metadata.is_dir() && !real.ends_with(".git") && !real.join(MARKER).exists() {
            let entries = fs::read_dir(&real).into_iter().flatten().flatten().zip(&mut allowance);
            let children =
                entries.map(|(entry, _)| (guest.join(entry.file_name()), entry.path(), top));
            pending.extend(children.filter(|(guest, ..)| !tops.contains_key(guest)));
        }
    }
    files
}

/// Whether `file` was written or put in place at a time that `is_new`. Package managers and backups
/// also link a file from elsewhere, which changes its `ctime`, but not its folder's.
fn has_new_times(file: &fs::File, is_new: impl Fn(SystemTime) -> bool) -> bool {
    let has_new_ctime = |it: &fs::Metadata| {
        is_new(
            SystemTime::UNIX_EPOCH
                + Duration::new(it.ctime().max(0) as u64, it.ctime_nsec() as u32),
        )
    };
    let folder = || {
        fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?.parent()?.metadata().ok()
    };
    file.metadata().ok().filter(has_new_ctime).is_some_and(|file| {
        file.nlink() == 1
            || file.modified().is_ok_and(&is_new)
            || folder().is_none_or(|it| has_new_ctime(&it))
    })
}
