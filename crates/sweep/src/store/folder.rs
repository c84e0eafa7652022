//! A folder as a store: how one is made and recognised.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use object_store::ObjectStore;
use tidelock_inputs::MARKER;
use tidelock_untrusted::{Directory, create_directories};

use super::Store;
use super::files::Files;
use crate::error::cannot;
use crate::identity::{DEFINITIONS, HEAD};
use crate::{Error, Result};

/// The cache of the workers on the store's own machine.
const CACHE: &str = "cache";

/// Some tools leave hidden files out of a copy, and so the marker.
pub fn is_store(path: &Path) -> bool {
    path.join(DEFINITIONS).is_dir() && [MARKER, HEAD].iter().any(|name| path.join(name).is_file())
}

pub fn create(path: &Path) -> Result<()> {
    let mut names = path.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name());
    let is_in_use = names.any(|name| name != "lost+found" && name != MARKER) || path.is_file();
    if is_in_use && !is_store(path) {
        let problem = format!("{} exists, and is not a sweep's store", path.display());
        return Err(Error::refused(problem, "give --store a new or empty folder"));
    }
    let create = || {
        create_directories(path)?;
        let root = Directory::open(path)?;
        // It hides the store from guests, and must be there before anything else is.
        match root.create_new(MARKER) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => root.as_file().sync_all()?,
        }
        root.make_directory(DEFINITIONS)?;
        root.as_file().sync_all()
    };
    create().map_err(cannot("create", path))
}

pub fn open(path: &Path) -> Result<(PathBuf, Arc<dyn ObjectStore>)> {
    let Some(path) = path.canonicalize().ok().filter(|path| is_store(path)) else {
        let problem = format!("{} is not a sweep's store", path.display());
        let help = "give the folder that `tidelock sweep` had as its --store";
        return Err(Error::refused(problem, help));
    };
    let files = Files::open(&path).map_err(cannot("read", &path))?;
    Ok((path, Arc::new(files)))
}

/// Returns the size of what was removed.
pub fn remove_unfinished_writes(store: &Path) -> u64 {
    Files::open(store).and_then(|files| files.remove_abandoned_drafts()).unwrap_or(0)
}

impl Store {
    /// Where the workers on this machine keep their files, unless the store is a bucket.
    pub fn cache(&self) -> Result<Option<PathBuf>> {
        let make = |store: &Path| -> io::Result<PathBuf> {
            Directory::open(store)?.make_directory(CACHE).map(|_| store.join(CACHE))
        };
        self.folder().map(|store| make(store).map_err(cannot("write in", store))).transpose()
    }
}
