//! Where work is kept from one command to the next. All of it can be deleted at any time.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tidelock_protocol::lower::{MARKER, PARENT_MARKER};
use tidelock_untrusted::{drafts, label, parent_of, private};

/// `tidelock` in the user's cache folder, if the environment names one and it is the user's alone.
pub fn user_cache() -> Option<PathBuf> {
    let variable = |name| std::env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let caches = variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
    Some(caches?.join("tidelock")).filter(|cache| make_hidden_folder(cache).is_ok())
}

/// Makes a folder that is the user's alone, and that guests don't see, or makes an existing one so.
pub fn make_hidden_folder(path: &Path) -> io::Result<()> {
    make_parent(parent_of(path))?;
    let folder = private::folder(path, |_| true)?;
    label::put_on(folder.as_file());
    if folder.file(MARKER).is_err() {
        File::create(path.join(MARKER))?;
    }
    Ok(())
}

/// Makes `path` and its parents, durably. Each appears with its marker, so no other run sees it meanwhile.
fn make_parent(path: &Path) -> io::Result<()> {
    if path.try_exists()? {
        return Ok(());
    }
    let above = parent_of(path);
    make_parent(above)?;
    let draft = drafts::track(|| TempDir::with_prefix_in(drafts::UNFINISHED, above))?;
    File::create(draft.path().join(PARENT_MARKER))?;
    match fs::rename(&draft, path) {
        Err(error) if !path.is_dir() => Err(error),
        _ => File::open(above)?.sync_all(),
    }
}

/// The [`user_cache`], or else a private folder among the temporary ones.
pub fn work_cache() -> io::Result<PathBuf> {
    user_cache().map_or_else(|| claim(&stand_in("cache")), Ok)
}

/// The place of a part of the cache, for a user who has none.
pub fn stand_in(part: &str) -> PathBuf {
    let user = rustix::process::geteuid().as_raw();
    std::env::temp_dir().join(format!(".tidelock-{part}-{user}"))
}

/// Anybody may have made a folder of that name in `/tmp`, or a link.
pub fn claim(folder: &Path) -> io::Result<PathBuf> {
    let refusal = || io::Error::other(format!("{} is not your folder", folder.display()));
    if folder.is_symlink() {
        return Err(refusal());
    }
    private::folder(folder, |_| true)?;
    if folder.is_symlink() { Err(refusal()) } else { Ok(folder.into()) }
}
