//! The hidden files and folders that this process is writing, so that it can end at any moment and leave none.
//!
//! `kill -9` and power cuts leave no time for that. So a process also holds a lock on each draft that lies
//! among the user's files, and the next one to make a draft in that folder removes those that nobody holds.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tempfile::{Builder, NamedTempFile, TempDir};

pub const UNFINISHED: &str = ".tidelock-unfinished-";
/// A locked draft has this in its name, and then the [`BOOT`].
const LOCKED: &str = "-locked-";
/// Tells this boot of this machine from others.
static BOOT: LazyLock<String> = LazyLock::new(|| {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    id.chars().take(8).collect()
});
/// A shared file system may not show another machine's lock, so a draft of another boot must also be this old.
const FOREIGN_AGE: Duration = Duration::from_secs(7 * 24 * 60 * 60);

struct Drafts {
    /// Each has a random name, so one that has been published or removed is simply not there.
    paths_and_locks: Vec<(PathBuf, Option<File>)>,
    /// The folders in which this process has looked for abandoned drafts.
    cleared: BTreeSet<PathBuf>,
}

fn drafts() -> MutexGuard<'static, Drafts> {
    static DRAFTS: Mutex<Drafts> =
        Mutex::new(Drafts { paths_and_locks: Vec::new(), cleared: BTreeSet::new() });
    DRAFTS.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Drafts {
    fn add(&mut self, path: &Path, lock: Option<File>) {
        self.paths_and_locks.retain(|(draft, _)| draft.exists());
        self.paths_and_locks.push((path.into(), lock));
    }
}

/// Returns the temporary file or folder that `create` makes, and notes it for [`remove_and_exit`].
pub fn track<T: AsRef<Path>>(create: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let mut drafts = drafts();
    create().inspect(|draft| drafts.add(draft.as_ref(), None))
}

/// Makes a hidden folder for a run, which is to be renamed when it is whole.
pub fn folder_in(parent: &Path) -> io::Result<TempDir> {
    let folder = locked(parent, |builder| builder.prefix(UNFINISHED).tempdir_in(parent))?;
    crate::label::put_on(std::fs::File::open(&folder)?);
    Ok(folder)
}

/// The same for a file, which only its owner can read.
pub fn file_in(parent: &Path) -> io::Result<NamedTempFile> {
    locked(parent, |builder| builder.prefix(UNFINISHED).tempfile_in(parent))
}

/// Makes a file that has no name. Not every file system can do that at once, so it has a hidden one for a moment.
pub fn nameless_file_in(parent: &Path) -> io::Result<File> {
    NamedTempFile::with_prefix_in(UNFINISHED, parent).map(NamedTempFile::into_file)
}

/// As [`track`], for a draft in `parent` that others are to remove if this process is killed.
pub(crate) fn locked<'a, T: AsRef<Path>>(
    parent: &Path,
    create: impl Fn(&mut Builder<'a, '_>) -> io::Result<T>,
) -> io::Result<T> {
    if drafts().cleared.insert(parent.into()) {
        for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
            let _stays_for_now = remove_if_abandoned(&entry);
        }
    }
    let (mut drafts, suffix) = (drafts(), format!("{LOCKED}{}", *BOOT));
    drafts.cleared.retain(|folder| folder.exists());
    loop {
        let draft = create(Builder::new().suffix(&suffix))?;
        // Where there are no locks, nobody else gets one either.
        let lock = File::open(&draft).and_then(|file| file.lock().map(|()| file)).ok();
        // Until it was locked, another process could take it for abandoned.
        if draft.as_ref().exists() {
            drafts.add(draft.as_ref(), lock);
            return Ok(draft);
        }
    }
}

fn remove_if_abandoned(entry: &DirEntry) -> io::Result<()> {
    let name = entry.file_name();
    let parts = name.to_str().and_then(|name| name.strip_prefix(".tidelock-")?.split_once(LOCKED));
    let Some((_, boot)) = parts else { return Ok(()) };
    let (path, metadata) = (entry.path(), entry.metadata()?);
    let is_old = metadata.modified()?.elapsed().is_ok_and(|age| age > FOREIGN_AGE);
    if metadata.uid() != rustix::process::geteuid().as_raw()
        || !(metadata.is_dir() || metadata.is_file())
        || !(boot == *BOOT || is_old)
    {
        return Ok(());
    }
    let lock = File::open(&path)?;
    lock.try_lock()?;
    if metadata.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
}

/// Removes every draft, calls `last_words`, and ends the process with the status that it returns. Other
/// threads may be at work meanwhile, but none can begin a draft, or get through this function.
pub fn remove_and_exit(last_words: impl FnOnce() -> i32) -> ! {
    let drafts = drafts();
    for (draft, _) in &drafts.paths_and_locks {
        // Of this rename and the one that publishes the draft only one can succeed, so none is published in part.
        let doomed = draft.with_added_extension("removed");
        if fs::rename(draft, &doomed).is_ok() && fs::remove_file(&doomed).is_err() {
            // A thread that has the folder open may still be adding to it.
            let is_refilled = |error: io::Error| error.kind() == io::ErrorKind::DirectoryNotEmpty;
            while fs::remove_dir_all(&doomed).is_err_and(is_refilled) {}
        }
    }
    std::process::exit(last_words())
}
