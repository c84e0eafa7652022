//! Where a worker keeps runs until they are stored. Each worker locks a folder of its own, and
//! removes those that nobody has locked, so a worker that was killed leaves nothing for long.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use tempfile::TempDir;
use tidelock_untrusted::Directory;
use tidelock_untrusted::private::temporary_folder;

const PARENT: &str = ".tidelock-scratch";
const PREFIX: &str = "worker-";

pub struct Scratch {
    cache: PathBuf,
    own: Mutex<LockedFolder>,
}

struct LockedFolder {
    folder: TempDir,
    _lock: Directory,
}

impl Scratch {
    pub fn create(cache: &Path) -> io::Result<Self> {
        Ok(Self { cache: cache.into(), own: LockedFolder::create(cache)?.into() })
    }

    pub fn folder(&self) -> io::Result<TempDir> {
        let mut own = self.own.lock().unwrap_or_else(PoisonError::into_inner);
        // Somebody may have cleaned the cache.
        if !own.folder.path().exists() {
            *own = LockedFolder::create(&self.cache)?;
        }
        tempfile::tempdir_in(own.folder.path())
    }
}

impl LockedFolder {
    fn create(cache: &Path) -> io::Result<Self> {
        fs::create_dir_all(cache)?;
        let parent = Directory::open(cache)?.make_directory(PARENT)?;
        // No other worker may see the new folder before it is locked.
        parent.as_file().lock()?;
        for entry in parent.entries()?.iter().filter(|entry| entry.name.starts_with(PREFIX)) {
            if parent.directory(&entry.name).is_ok_and(|it| it.as_file().try_lock().is_ok()) {
                parent.remove_tree(&entry.name).ok();
            }
        }
        let folder = temporary_folder(&cache.join(PARENT), PREFIX)?;
        let lock = Directory::open(folder.path())?;
        lock.as_file().lock()?;
        Ok(Self { folder, _lock: lock })
    }
}
