//! A folder as a store.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use object_store::local::LocalFileSystem;
use tidelock_inputs::MARKER;
use walkdir::WalkDir;

use crate::error::cannot;
use crate::sweep::DEFINITIONS;
use crate::{Error, Result};

/// A writer that is still alive after this long only has to write again.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);

pub fn create(path: &Path) -> Result<()> {
    let mut names = path.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name());
    let is_in_use = names.any(|name| name != "lost+found") || path.is_file();
    if is_in_use && !path.join(DEFINITIONS).is_dir() {
        let problem = format!("{} exists, and is not a sweep's store", path.display());
        return Err(Error::refused(problem, "give --store a new or empty folder"));
    }
    let create = || {
        fs::create_dir_all(path.join(DEFINITIONS))?;
        // It hides the store from guests.
        File::options().create(true).append(true).open(path.join(MARKER))?;
        path.canonicalize()?.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())
    };
    create().map_err(cannot("create", path))
}

pub fn open(path: &Path) -> Result<(PathBuf, Arc<dyn ObjectStore>)> {
    let refusal = || {
        let problem = format!("{} is not a sweep's store", path.display());
        Error::refused(problem, "give the folder that `tidelock sweep` had as its --store")
    };
    let path = path.canonicalize().ok().filter(|path| path.join(DEFINITIONS).is_dir());
    let path = path.ok_or_else(refusal)?;
    let objects = LocalFileSystem::new_with_prefix(&path).map_err(|_| refusal())?;
    Ok((path, Arc::new(objects.with_fsync(true))))
}

/// `object_store` writes to `KEY#N`, and then renames that.
pub fn remove_unfinished_writes(store: &Path) -> u64 {
    let files = WalkDir::new(store)
        .into_iter()
        .filter_entry(|entry| entry.depth() != 1 || entry.file_name() != crate::scratch::FOLDER);
    let removed = files.flatten().filter_map(|file| {
        file.file_name().to_str()?.rsplit_once('#')?.1.parse::<u64>().ok()?;
        let metadata = file.metadata().ok()?;
        let is_abandoned = metadata.modified().ok()?.elapsed().ok()? > ABANDONED_AFTER;
        (is_abandoned && fs::remove_file(file.path()).is_ok()).then_some(metadata.len())
    });
    removed.sum()
}
