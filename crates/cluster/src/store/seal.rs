//! Proves to the next start that the OSD's file is the one that the OSD left, and no copy of it.
//!
//! Whoever replaces the file, or writes to it, gives it a new change time, which no program can set.
//! But the OSD's own writes do so too, and a node is always ended without warning. So while nobody else
//! has written, the seal is renewed to vouch for the next moment as well. After a reboot it proves
//! nothing, since the whole device may be a copy. A seal that fails costs a [scrub](super::scrub).

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

pub const NAME: &str = "osd.seal";
pub const PERIOD: Duration = Duration::from_millis(10);
/// Too short to end a node and then restore its disk.
const GRACE: Duration = Duration::from_millis(30);
/// Each seal is padded to this, so that it covers the one before.
const LENGTH: usize = 256;

#[derive(Serialize, Deserialize)]
struct Seal {
    /// The boot, the device and the inode.
    identity: (String, u64, u64),
    changed_ns: i128,
    /// Writes up to this time are the OSD's.
    until_ns: i128,
}

impl Seal {
    fn of(disk: &Metadata) -> io::Result<Self> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let changed_ns = i128::from(disk.ctime()) * 1_000_000_000 + i128::from(disk.ctime_nsec());
        Ok(Self { identity: (boot, disk.dev(), disk.ino()), changed_ns, until_ns: changed_ns })
    }

    fn write(&self, file: &File) -> io::Result<()> {
        file.write_all_at(format!("{:LENGTH$}", serde_json::to_string(self)?).as_bytes(), 0)
    }
}

/// Seals a disk that has just been made. `folder` is the node's.
pub fn put(folder: &Path, disk: &Path) -> io::Result<()> {
    Seal::of(&disk.metadata()?)?.write(&File::create(folder.join(NAME))?)
}

/// Nobody but the OSD may have written to `disk` up to the time `checked`.
pub fn renew(seal: &File, disk: &Metadata, checked: SystemTime) -> io::Result<()> {
    let until = (checked + GRACE).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Seal { until_ns: until.as_nanos().cast_signed(), ..Seal::of(disk)? }.write(seal)
}

/// Removes the seal, and returns whether it held.
pub fn take(folder: &Path, disk: &Metadata) -> bool {
    let holds = || {
        let seal: Seal = serde_json::from_slice(&fs::read(folder.join(NAME)).ok()?).ok()?;
        let found = Seal::of(disk).ok()?;
        // A write sets both times. A program that restores times sets them apart.
        let was_written = (disk.mtime(), disk.mtime_nsec()) == (disk.ctime(), disk.ctime_nsec());
        let last_ns = if was_written { seal.until_ns } else { seal.changed_ns };
        let is_in_time = (seal.changed_ns..=last_ns).contains(&found.changed_ns);
        Some(found.identity == seal.identity && is_in_time)
    };
    let held = holds() == Some(true);
    fs::remove_file(folder.join(NAME)).is_ok() && held
}
