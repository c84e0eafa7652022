//! Whether a file that a late seed is the first to look at is still as it was when the command began.
//!
//! Only bytes tell a `touch` from a rebuild, so the files in the scenario's own folders are listed at the outset, and
//! hashed as far as that is cheap. The less is known of a file, the less it takes to count as changed.
//!
//! | where the file is | it has changed if |
//! |---|---|
//! | among the first 4,096 files and 128 MiB of the scenario's folders | its bytes differ |
//! | among their first 100,000 entries | its times differ, unless a link from elsewhere explains that |
//! | deeper in those folders, or elsewhere on the machine | its times differ at all |

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, Metadata};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tidelock_inputs::{Fact, Hash, Listing, MARKER, Name, Source, is_hidden};
use tidelock_protocol::lower::Question;
use tidelock_scenario::Mount;

/// Folders are listed, the shallowest first, until they have given so many entries.
const MAX_ENTRIES: usize = 100_000;
/// Of the shallowest so many files so much is hashed, the smallest first.
const MAX_HASHED_FILES: usize = 4096;
const MAX_HASHED_BYTES: u64 = 128 << 20;

/// Its paths are the guests'.
pub(crate) struct Outset {
    began: SystemTime,
    /// The real place of each mount.
    mounts: BTreeMap<PathBuf, PathBuf>,
    files: BTreeMap<PathBuf, Listed>,
    /// The real place of each folder in a mount that the listing has not reached.
    unlisted: BTreeMap<PathBuf, PathBuf>,
}

/// A file that was in a mount at the outset.
struct Listed {
    stamp: Stamp,
    hash: Option<Hash>,
}

struct Stamp {
    inode: u64,
    bytes: u64,
    modified: Option<SystemTime>,
    ctime: SystemTime,
    links: u64,
}

impl Stamp {
    fn of(file: &Metadata) -> Self {
        let (inode, bytes, links) = (file.ino(), file.len(), file.nlink());
        Self { inode, bytes, modified: file.modified().ok(), ctime: ctime(file), links }
    }

    /// A link from elsewhere gives a file a new `ctime`, and so does a backdated write. Only the link is counted.
    fn may_differ_from(&self, now: &Self) -> bool {
        (self.inode, self.bytes, self.modified) != (now.inode, now.bytes, now.modified)
            || self.ctime != now.ctime && self.links == now.links
    }
}

impl Outset {
    pub fn record(mounts: &[Mount], source: &Source) -> Self {
        let place =
            |mount: &Mount| Some((mount.guest.clone().into(), mount.real.canonicalize().ok()?));
        let (mounts, (files, unlisted)) =
            (mounts.iter().filter_map(place).collect(), Default::default());
        let mut outset = Self { began: SystemTime::now(), mounts, files, unlisted };
        let mut found = outset.list_mounts(MAX_ENTRIES);
        let deep = found.split_off(found.len().min(MAX_HASHED_FILES));
        outset.files.extend(deep);
        found.sort_by_key(|(_, file)| file.stamp.bytes);
        let mut total = 0_u64;
        for (guest, Listed { stamp, .. }) in found {
            let Some(file) = source.open(&guest.as_path().into()) else { continue };
            total = total.saturating_add(stamp.bytes);
            let hash = (total <= MAX_HASHED_BYTES).then(|| Hash::of_stream(file.take(stamp.bytes)));
            outset.files.insert(guest, Listed { stamp, hash: hash.and_then(Result::ok) });
        }
        outset
    }

    /// Returns the files, the shallowest first, and notes the folders that are left. No link is followed.
    fn list_mounts(&mut self, max_entries: usize) -> Vec<(PathBuf, Listed)> {
        let (mut pending, mut files) = (VecDeque::from_iter(self.mounts.clone()), Vec::new());
        let mut entries = 0;
        while let Some((guest, real)) = pending.pop_front() {
            let Ok(metadata) = real.symlink_metadata() else { continue };
            if metadata.is_file() {
                files.push((guest, Listed { stamp: Stamp::of(&metadata), hash: None }));
            } else if !metadata.is_dir() || real.join(MARKER).exists() {
                continue;
            } else if entries >= max_entries || real.ends_with(".git") {
                self.unlisted.insert(guest, real);
            } else {
                for entry in fs::read_dir(&real).into_iter().flatten().flatten() {
                    let child = guest.join(entry.file_name());
                    if !self.mounts.contains_key(&child) && !is_hidden(&entry.file_name()) {
                        pending.push_back((child, entry.path()));
                        entries += 1;
                    }
                }
            }
        }
        files
    }

    /// Returns a path that guests have found changed or deleted in `source`, by what they have `seen`.
    pub fn first_change<'a>(&self, seen: &'a Listing, source: &Source) -> Option<&'a Name> {
        let has_changed = |question, path: &Name, fact: &Fact| match fact {
            Fact::Blake3(hash) => self.has_other_bytes(path, *hash, source),
            _ => self.is_loss(question, path, fact),
        };
        seen.iter()
            .find(|&(question, path, fact)| has_changed(question, path, fact))
            .map(|(_, path, _)| path)
    }

    /// Whether the file at `path`, which has that `hash` now, may have had another at the outset.
    fn has_other_bytes(&self, path: &Name, hash: Hash, source: &Source) -> bool {
        let listed = self.files.get(path.as_path());
        if let Some(before) = listed.and_then(|file| file.hash) {
            return before != hash;
        }
        let Some(file) = source.open(path).map(|file| file.into_inner()) else { return false };
        let Ok(now) = file.metadata() else { return true };
        // Only the count of links at the outset tells a new link from a backdated write.
        let Some(before) = listed else { return self.is_new(ctime(&now)) };
        before.stamp.may_differ_from(&Stamp::of(&now))
            || self.is_new(ctime(&now)) && !self.is_only_linked(&file, &now)
    }

    /// Whether a link from elsewhere explains the new `ctime` of `file`. Package managers and backups make those,
    /// which leave its `mtime` and its folder as they were.
    fn is_only_linked(&self, file: &fs::File, now: &Metadata) -> bool {
        let real = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok();
        let folder = real.and_then(|real| real.parent()?.metadata().ok());
        now.nlink() > 1
            && !now.modified().is_ok_and(|time| self.is_new(time))
            && folder.is_some_and(|folder| !self.is_new(ctime(&folder)))
    }

    fn is_new(&self, time: SystemTime) -> bool {
        (self.began..SystemTime::now()).contains(&time)
    }

    /// Whether this answer may lack a file that was there at the outset.
    pub fn is_loss(&self, question: Question, path: &Name, fact: &Fact) -> bool {
        let path = path.as_path();
        let shown = match fact {
            Fact::Missing
                if matches!(question, Question::Stat | Question::List | Question::Content) =>
            {
                &BTreeMap::new()
            }
            Fact::Entries(entries) => entries,
            _ => return false,
        };
        if let Some(real) = self.unlisted_place(path) {
            let nearest = real.ancestors().find_map(|place| place.symlink_metadata().ok());
            return nearest.is_some_and(|nearest| self.is_new(ctime(&nearest)));
        }
        let mount = self.mount_of(path);
        let later = self.files.range(path.to_owned()..);
        let mut below =
            later.map_while(|(guest, file)| Some((guest.strip_prefix(path).ok()?, guest, file)));
        below.any(|(rest, guest, file)| {
            rest.iter().next().is_none_or(|name| !shown.contains_key(&name.into()))
                && self.mount_of(guest) == mount
                && (file.hash.is_some() || !self.is_in_place(guest, file))
        })
    }

    /// Whether a listed `file` has never been away. If guests miss it, it is one that they aren't shown, such as a report.
    fn is_in_place(&self, guest: &Path, file: &Listed) -> bool {
        let now = real_place(&self.mounts, guest).and_then(|real| real.symlink_metadata().ok());
        now.is_some_and(|now| !file.stamp.may_differ_from(&Stamp::of(&now)))
    }

    fn mount_of(&self, path: &Path) -> Option<&PathBuf> {
        path.ancestors().find_map(|above| self.mounts.get_key_value(above)).map(|(guest, _)| guest)
    }

    fn unlisted_place(&self, path: &Path) -> Option<PathBuf> {
        real_place(&self.unlisted, path).and_then(|_| real_place(&self.mounts, path))
    }
}

/// Where `path` really is, if it is in one of the `folders`.
fn real_place(folders: &BTreeMap<PathBuf, PathBuf>, path: &Path) -> Option<PathBuf> {
    let (above, real) = path.ancestors().find_map(|above| folders.get_key_value(above))?;
    Some(real.components().chain(path.strip_prefix(above).ok()?.components()).collect())
}

fn ctime(file: &Metadata) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)
}
