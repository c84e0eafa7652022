//! Tells whether a checker has looked into a folder of the scenario's that is not pinned, as one does that
//! computes a name. It has found nothing there, so its answer decides nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use tidelock_scenario::Checker;

/// No name leads to this folder. A checker that lists it is walking through all that is pinned.
const UNNAMED: &str = ".tidelock-empty";

#[derive(Default)]
pub struct Unpinned {
    inotify: Option<OwnedFd>,
    /// Their paths below the scenario's folder, by their watches.
    folders: BTreeMap<i32, PathBuf>,
}

impl Unpinned {
    /// Gives the `copy` of the scenario's folder an empty one for each folder beside the scenario or a pinned
    /// file. A check with `files` has said what it needs, and gets none.
    pub fn watch(checker: &Checker, copy: &Path) -> io::Result<Self> {
        let (top, mut unpinned) = (&checker.scenario_folder, Self::default());
        let pinned = checker.files.keys().filter_map(|file| file.strip_prefix(top).ok()?.parent());
        let parents = BTreeSet::from_iter(pinned.flat_map(Path::ancestors).chain([Path::new("")]));
        for parent in parents.into_iter().filter(|_| checker.may_compute_names) {
            // Another machine than the scenario's own has no such folder.
            for entry in fs::read_dir(top.join(parent)).into_iter().flatten().flatten() {
                let path = parent.join(entry.file_name());
                let is_hidden = entry.file_name().as_encoded_bytes().starts_with(b".");
                if !is_hidden && entry.path().is_dir() && !copy.join(&path).exists() {
                    unpinned.add(copy, path)?;
                }
            }
        }
        if !unpinned.folders.is_empty() {
            unpinned.add(copy, UNNAMED.into())?;
        }
        Ok(unpinned)
    }

    fn add(&mut self, copy: &Path, path: PathBuf) -> io::Result<()> {
        let create = || inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK);
        let (inotify, place) = (self.inotify.take().map_or_else(create, Ok)?, copy.join(&path));
        fs::create_dir(&place)?;
        let watch = inotify::add_watch(self.inotify.insert(inotify), place, WatchFlags::OPEN)?;
        self.folders.insert(watch, path);
        Ok(())
    }

    /// Returns the first that has been listed by its name.
    pub fn first_opened(&self) -> Option<&PathBuf> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(self.inotify.as_ref()?, &mut buffer);
        let mut opened = Vec::new();
        while let Ok(event) = events.next() {
            opened.extend(self.folders.get(&event.wd()).filter(|_| event.file_name().is_none()));
        }
        opened.first().copied().filter(|_| opened.iter().all(|path| *path != Path::new(UNNAMED)))
    }
}
