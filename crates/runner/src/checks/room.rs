//! Whether a checker's tools can write. If not they may find nothing wrong, as `! sort … | uniq -d | grep .` does.

use std::path::Path;

/// A checker is due this much room, beside its copies and in its temporary folder.
pub const MIN_DISK_BYTES: u64 = 4 << 20;
const MIN_INODES: u64 = 1024;

/// A disk that is short of inodes has no room. One that can't be asked sets no limit, nor does one that has no
/// size, such as a ramfs, or no count of inodes, such as Btrfs.
pub fn free_bytes(place: &Path) -> u64 {
    match rustix::fs::statvfs(place) {
        Ok(disk) if disk.f_files > 0 && disk.f_favail < MIN_INODES => 0,
        Ok(disk) if disk.f_blocks > 0 => disk.f_bavail.saturating_mul(disk.f_frsize),
        _ => u64::MAX,
    }
}

pub fn has_room(folder: &Path) -> bool {
    free_bytes(folder) >= MIN_DISK_BYTES && tempfile::tempfile_in(folder).is_ok()
}
