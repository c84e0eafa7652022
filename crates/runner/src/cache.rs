//! Where work is kept from one command to the next. All of it can be deleted at any time.

use std::path::PathBuf;

/// `tidelock` in the user's cache folder, if the environment names one.
pub fn user_cache() -> Option<PathBuf> {
    let variable = |name| std::env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let caches = variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
    Some(caches?.join("tidelock"))
}
