//! Where a worker keeps runs until they are stored. Each worker's folder is a [draft](drafts), so a worker that was
//! killed leaves nothing for long, and one that shares the cache from another machine loses nothing.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use tempfile::TempDir;
use tidelock_untrusted::{Directory, drafts, private};

const PARENT: &str = ".tidelock-scratch";

pub struct Scratch {
    cache: PathBuf,
    own: Mutex<TempDir>,
}

impl Scratch {
    /// Anybody may have made a `cache` in `/tmp` first, and could then replace a checker or a result.
    pub fn create(cache: &Path) -> io::Result<Self> {
        let trusted = [0, rustix::process::geteuid().as_raw()];
        let is_foreign = |path: &Path| path.metadata().is_ok_and(|it| !trusted.contains(&it.uid()));
        let is_safe = !is_foreign(cache) && !is_foreign(&cache.join(PARENT));
        let cache = if is_safe { cache.into() } else { tidelock_runner::work_cache()? };
        Ok(Self { own: own_folder_in(&cache)?.into(), cache })
    }

    pub fn folder(&self) -> io::Result<TempDir> {
        let mut own = self.own.lock().unwrap_or_else(PoisonError::into_inner);
        // Somebody may have cleaned the cache.
        if !own.path().exists() {
            *own = own_folder_in(&self.cache)?;
        }
        tempfile::tempdir_in(own.path())
    }
}

fn own_folder_in(cache: &Path) -> io::Result<TempDir> {
    fs::create_dir_all(cache)?;
    Directory::open(cache)?.make_directory(PARENT)?;
    private::folder(&cache.join(PARENT), |_| true)?;
    drafts::folder_in(&cache.join(PARENT))
}

#[test]
fn runs_and_checkers_are_kept_in_no_folder_of_another_user() {
    for theirs in ["", PARENT] {
        let cache = tempfile::tempdir().unwrap();
        fs::create_dir(cache.path().join(PARENT)).unwrap();
        let is_in_cache =
            || Scratch::create(cache.path()).unwrap().folder().unwrap().path().starts_with(&cache);
        assert!(is_in_cache());
        // Only root can give a folder away.
        if std::os::unix::fs::chown(cache.path().join(theirs), Some(4321), None).is_ok() {
            assert!(!is_in_cache());
        }
    }
}
