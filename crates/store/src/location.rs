//! From the `--store` that a user names to a [`Store`]. A bucket is taken as it is. A folder must be
//! empty or hold a sweep, so that a mistyped path never fills somebody's own folder with objects.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tidelock_inputs::{Hash, MARKER};
use tidelock_untrusted::{Directory, create_directories};

use crate::error::cannot;
use crate::store::{BLOBS, DEFINITIONS, HEAD, JOURNAL};
use crate::{Error, Result, Store, Sweep};

/// The folder, within a store that is a folder, that this machine's workers use as their cache.
pub const CACHE: &str = "cache";

impl Sweep {
    /// Whether `location` is meant as a sweep's store, and not as a run's folder.
    pub fn is_stored_at(location: &str) -> bool {
        is_url(location) || holds_a_sweep(location.as_ref())
    }

    /// Makes the folders that a store at `location` will be in. Guests can see those, so they must be there before
    /// a sweep lists any file.
    pub fn make_way_for_store(location: &str) -> Result<()> {
        let parent = Path::new(location).parent().filter(|_| !is_url(location));
        let Some(parent) = parent.filter(|&parent| parent != "") else { return Ok(()) };
        create_directories(parent).map_err(cannot("create", location.as_ref()))
    }

    /// As [`open_store`](Self::open_store), but makes a folder if there is none.
    pub async fn create_store(location: &str) -> Result<Store> {
        if !is_url(location) {
            create_folder(location.as_ref())?;
        }
        let store = Self::open_store(location).await?;
        store.record_spelling().await.map(|()| store)
    }

    pub async fn open_store(location: &str) -> Result<Store> {
        if is_url(location) {
            let store = Store::in_bucket(location).await?;
            return store.require_spelling().await.map(|()| store);
        }
        let path = Path::new(location).canonicalize().ok().filter(|path| holds_a_sweep(path));
        let help = "give the folder that `tidelock sweep` had as its --store";
        let refusal = || Error::refused(format!("{location} is not a sweep's store"), help);
        Store::in_folder(location, path.ok_or_else(refusal)?).await
    }

    /// Where the workers on this machine keep their files. `None` if the store is a bucket.
    pub fn local_cache(&self) -> Result<Option<PathBuf>> {
        let make = |store: &Path| -> io::Result<PathBuf> {
            Directory::open(store)?.make_directory(CACHE).map(|_| store.join(CACHE))
        };
        self.store.folder().map(|store| make(store).map_err(cannot("write in", store))).transpose()
    }

    /// The place in the user's `cache` for a stranger's sweep. Elsewhere there are the files of other
    /// sweeps, which it could have by naming their hashes.
    pub fn own_part_of(&self, cache: &Path) -> PathBuf {
        let name =
            Hash::of(format!("{} {} {}", self.store.place(), self.id, self.start).as_bytes());
        cache.join("stores").join(name.to_string())
    }
}

fn is_url(location: &str) -> bool {
    location.contains("://")
}

/// The journal, or an earlier version's head, will do without the marker, because some tools leave hidden
/// files out of a copy.
fn holds_a_sweep(path: &Path) -> bool {
    let (has_file, has_folder) =
        (|name| path.join(name).is_file(), |name| path.join(name).is_dir());
    has_file(JOURNAL)
        || has_file(MARKER) && has_folder(BLOBS)
        || has_folder(DEFINITIONS) && (has_file(MARKER) || has_file(HEAD))
}

fn create_folder(path: &Path) -> Result<()> {
    let mut names = path.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name());
    let is_in_use = names.any(|name| name != "lost+found" && name != MARKER) || path.is_file();
    if is_in_use && !holds_a_sweep(path) {
        let problem = format!("{} exists, and is not a sweep's store", path.display());
        return Err(Error::refused(problem, "give --store a new or empty folder"));
    }
    if is_in_use {
        return Ok(());
    }
    let create = || {
        create_directories(path)?;
        let root = Directory::open(path)?;
        tidelock_untrusted::label::put_on(root.as_file());
        // The marker hides the store from guests, and must be there before anything else is.
        match root.create_new(MARKER) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => root.as_file().sync_all()?,
        }
        root.make_directory(BLOBS)?;
        root.as_file().sync_all()
    };
    create().map_err(cannot("create", path))
}
