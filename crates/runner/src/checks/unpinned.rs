//! Tells whether a checker has wanted a file of the scenario's folder that is not pinned, as one does that computes
//! a name or lists a folder. Each such file has a *stand-in* of zeros, and an answer for which one was opened decides nothing.
//!
//! To list a folder is harmless, since the names are all there. So Python's imports and another program's `du` don't count.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use tidelock_inputs::MARKER;
use tidelock_scenario::Checker;

/// The folders with no pinned file get so many stand-ins in all, the shallowest first. A checker that lists one of the rest is undecided.
const MAX_STAND_INS: usize = 1000;

#[derive(Default)]
pub struct Unpinned {
    inotify: Option<OwnedFd>,
    /// By their watches.
    folders: BTreeMap<i32, Folder>,
}

struct Folder {
    /// Below the scenario's folder.
    path: PathBuf,
    /// The names of its stand-ins for files, or `None` if it was left empty.
    files: Option<BTreeSet<OsString>>,
}

impl Unpinned {
    /// Completes the `copy` of the scenario's folder, which has the pinned files.
    pub fn watch(checker: &Checker, copy: &Path) -> io::Result<Self> {
        let (top, mut unpinned) = (&checker.scenario_folder, Self::default());
        let pinned = checker.files.keys().filter_map(|file| file.strip_prefix(top).ok()?.parent());
        let homes = BTreeSet::from_iter(pinned.flat_map(Path::ancestors).chain([Path::new("")]));
        let mut pending = VecDeque::from_iter(homes.iter().map(PathBuf::from));
        let mut room = MAX_STAND_INS;
        while let Some(path) = pending.pop_front() {
            let is_home = homes.contains(&*path);
            let entries = entries_of(&top.join(&path), if is_home { usize::MAX } else { room });
            let Some(entries) = entries else {
                unpinned.add(copy, Folder { path, files: None })?;
                continue;
            };
            room -= if is_home { 0 } else { entries.len() };
            let mut files = BTreeSet::new();
            for (name, original) in entries {
                let place = copy.join(&path).join(&name);
                if place.exists() {
                    continue;
                } else if original.is_dir() {
                    fs::create_dir(place)?;
                    pending.push_back(path.join(name));
                } else {
                    let mode = original.mode() & 0o100 | 0o600;
                    let file = File::options().write(true).create_new(true).mode(mode).open(place);
                    file?.set_len(original.len())?;
                    files.insert(name);
                }
            }
            if !files.is_empty() {
                unpinned.add(copy, Folder { path, files: Some(files) })?;
            }
        }
        Ok(unpinned)
    }

    fn add(&mut self, copy: &Path, folder: Folder) -> io::Result<()> {
        let create = || inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK);
        let inotify = self.inotify.take().map_or_else(create, Ok)?;
        let place = copy.join(&folder.path);
        let watch = inotify::add_watch(self.inotify.insert(inotify), place, WatchFlags::OPEN)?;
        self.folders.insert(watch, folder);
        Ok(())
    }

    /// Returns the first stand-in that was opened, or folder that was listed though it was left empty.
    /// If Linux has lost count, that is the scenario's whole folder.
    pub fn first_opened(&self) -> io::Result<Option<PathBuf>> {
        let Some(inotify) = &self.inotify else { return Ok(None) };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(inotify, &mut buffer);
        loop {
            let event = match events.next() {
                Ok(event) => event,
                Err(Errno::INTR) => continue,
                Err(Errno::AGAIN) => return Ok(None),
                Err(cause) => return Err(cause.into()),
            };
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                return Ok(Some(".".into()));
            }
            let Folder { path, files } = &self.folders[&event.wd()];
            match (files, event.file_name().map(|name| OsStr::from_bytes(name.to_bytes()))) {
                (None, None) if event.events().contains(ReadFlags::OPEN) => {
                    return Ok(Some(path.clone()));
                }
                (Some(files), Some(name)) if files.contains(name) => {
                    return Ok(Some(path.join(name)));
                }
                _ => {}
            }
        }
    }
}

/// Returns the files and folders in the `real` one, unless there are more than `most`. Hidden ones, Python's caches, runs
/// and stores are no data of a checker's. Another machine than the scenario's own has no such folder.
fn entries_of(real: &Path, most: usize) -> Option<BTreeMap<OsString, Metadata>> {
    let mut entries = BTreeMap::new();
    for entry in fs::read_dir(real).into_iter().flatten().flatten() {
        let (name, path) = (entry.file_name(), entry.path());
        if !name.as_bytes().starts_with(b".")
            && name != "__pycache__"
            && let Ok(found) = path.metadata()
            && (found.is_file() || found.is_dir() && !path.join(MARKER).exists())
        {
            if entries.len() == most {
                return None;
            }
            entries.insert(name, found);
        }
    }
    Some(entries)
}
