//! Whether a checker's tools can write. If not they may find nothing wrong, as `! sort … | uniq -d | grep .` does.

use std::path::Path;

/// A checker is due this much room, beside its copies and in its temporary folder.
pub const MIN_DISK_BYTES: u64 = 4 << 20;

/// A disk that can't be asked sets no limit, nor does one that has no size, such as a ramfs.
pub fn free_bytes(place: &Path) -> u64 {
    let disk = rustix::fs::statvfs(place).ok().filter(|disk| disk.f_blocks > 0);
    disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

pub fn has_room(folder: &Path) -> bool {
    free_bytes(folder) >= MIN_DISK_BYTES && tempfile::tempfile_in(folder).is_ok()
}
