//! Where a worker keeps runs until they are stored. Each worker locks a folder of its own, and
//! removes those that nobody has locked, so a worker that was killed leaves nothing for long.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tempfile::TempDir;

/// In a store that is a folder, the cache of the workers on its machine.
pub const FOLDER: &str = "cache";

pub struct Scratch {
    folder: TempDir,
    _lock: File,
}

impl Scratch {
    pub fn create(cache: &Path) -> io::Result<Self> {
        let parent = cache.join(".tidelock-scratch");
        fs::create_dir_all(&parent)?;
        // No other worker may see the new folder before it is locked.
        let turn = File::open(&parent)?;
        turn.lock()?;
        for entry in parent.read_dir()?.flatten() {
            if File::open(entry.path()).is_ok_and(|folder| folder.try_lock().is_ok()) {
                fs::remove_dir_all(entry.path()).ok();
            }
        }
        let folder = tempfile::tempdir_in(parent)?;
        let lock = File::open(folder.path())?;
        lock.lock()?;
        Ok(Self { folder, _lock: lock })
    }

    pub fn folder(&self) -> io::Result<TempDir> {
        tempfile::tempdir_in(self.folder.path())
    }
}
