//! The hidden files and folders that this process is writing, so that it can end at any moment and leave none.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Each has a random name, so one that has been published or removed is simply not there.
static DRAFTS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

fn drafts() -> MutexGuard<'static, Vec<PathBuf>> {
    DRAFTS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns the temporary file or folder that `create` makes, and notes it for [`remove_and_exit`].
pub fn track<T: AsRef<Path>>(create: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let mut drafts = drafts();
    if drafts.len() == drafts.capacity() {
        drafts.retain(|draft| draft.exists());
        let room = drafts.len() + 16;
        drafts.reserve(room);
    }
    create().inspect(|draft| drafts.push(draft.as_ref().into()))
}

/// Removes every draft, calls `last_words`, and ends the process with the status that it returns. Other
/// threads may be at work meanwhile, but none can begin a draft, or get through this function.
pub fn remove_and_exit(last_words: impl FnOnce() -> i32) -> ! {
    let drafts = drafts();
    for draft in &*drafts {
        // Of this rename and the one that publishes the draft only one can succeed, so none is published in part.
        let doomed = draft.with_added_extension("removed");
        if std::fs::rename(draft, &doomed).is_ok() && std::fs::remove_file(&doomed).is_err() {
            // A thread that has the folder open may still be adding to it.
            let is_refilled = |error: io::Error| error.kind() == io::ErrorKind::DirectoryNotEmpty;
            while std::fs::remove_dir_all(&doomed).is_err_and(is_refilled) {}
        }
    }
    std::process::exit(last_words())
}
