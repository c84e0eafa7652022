//! Proves to the next start that the OSD's file is the one that the OSD left, and no copy of it.
//!
//! Whoever replaces the file, or writes to it, gives it a new change time, which no program can set.
//! But the OSD's own writes do so too, and a node is always ended without warning. So while nobody else
//! has written, the seal is renewed to vouch for the next moment as well, for writes that have advanced
//! the [stamp](super::stamp). A backup takes that back. Once the file system has been mounted anew the
//! seal proves nothing, since the whole device may be a copy. A seal that fails costs a [scrub](super::scrub).

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::fs::{AtFlags, CWD, StatxFlags, major, minor, statx};
use serde::{Deserialize, Serialize};

pub const NAME: &str = "osd.seal";
pub const PERIOD: Duration = Duration::from_millis(10);
/// How late a renewal may be.
const GRACE: Duration = Duration::from_millis(30);
/// Each seal is padded to this, so that it covers the one before.
const LENGTH: usize = 512;
/// Linux's, since 6.8.
const STATX_MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);

#[derive(Serialize, Deserialize)]
pub struct Seal {
    /// The boot, the mounting, the device and the inode.
    identity: (String, u64, u64, u64),
    changed_ns: i128,
    /// Writes up to this time may be the OSD's.
    until_ns: i128,
    /// None until an OSD has run.
    stamp: Option<u64>,
}

impl Seal {
    /// `disk` is what was found at `path`.
    pub fn of(path: &Path, disk: &Metadata) -> io::Result<Self> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let mounting = mounting(path, disk.dev()).ok_or(io::ErrorKind::Unsupported)?;
        let (identity, changed_ns) = ((boot, mounting, disk.dev(), disk.ino()), changed_ns(disk));
        Ok(Self { identity, changed_ns, until_ns: changed_ns, stamp: None })
    }

    /// Nobody but the OSD may have written to `disk` up to the time `checked`, and it must have had
    /// `stamp` before it was looked at.
    pub fn renew(&mut self, disk: &Metadata, stamp: u64, checked: SystemTime) {
        let until = (checked + GRACE).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.until_ns = until.as_nanos().cast_signed();
        (self.changed_ns, self.stamp) = (changed_ns(disk), Some(stamp));
    }

    pub fn write(&self, file: &File) -> io::Result<()> {
        file.write_all_at(format!("{:LENGTH$}", serde_json::to_string(self)?).as_bytes(), 0)
    }
}

/// Seals a disk that has just been made. `folder` is the node's.
pub fn put(folder: &Path, disk: &Path) -> io::Result<()> {
    Seal::of(disk, &disk.metadata()?)?.write(&File::create(folder.join(NAME))?)
}

/// Removes the seal, and returns whether it held. `has` tells whether the disk has reached a stamp.
pub fn take(folder: &Path, path: &Path, disk: &Metadata, has: impl Fn(u64) -> bool) -> bool {
    let holds = || {
        let seal: Seal = serde_json::from_slice(&fs::read(folder.join(NAME)).ok()?).ok()?;
        let found = Seal::of(path, disk).ok()?;
        // A write sets both times. A program that restores times sets them apart.
        let was_written = (disk.mtime(), disk.mtime_nsec()) == (disk.ctime(), disk.ctime_nsec());
        let went_on = was_written && seal.stamp.is_some_and(|it| has(it.wrapping_add(1)));
        let last_ns = if went_on { seal.until_ns } else { seal.changed_ns };
        let is_in_time = (seal.changed_ns..=last_ns).contains(&found.changed_ns);
        Some(found.identity == seal.identity && is_in_time && seal.stamp.is_none_or(&has))
    };
    let held = holds() == Some(true);
    fs::remove_file(folder.join(NAME)).is_ok() && held
}

fn changed_ns(disk: &Metadata) -> i128 {
    i128::from(disk.ctime()) * 1_000_000_000 + i128::from(disk.ctime_nsec())
}

/// A number that is another each time that the file system is mounted. Some get a folder in sysfs
/// then, whose inode serves on an older Linux too, and is the same in every mount namespace.
fn mounting(path: &Path, device: u64) -> Option<u64> {
    let of_sysfs = || {
        let link = fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device)));
        let name = link.ok()?.file_name()?.to_owned();
        let folder = |kind: &str| Path::new("/sys/fs").join(kind).join(&name).metadata().ok();
        ["ext4", "xfs", "f2fs"].into_iter().find_map(folder).map(|it| it.ino())
    };
    of_sysfs().or_else(|| {
        let found = statx(CWD, path, AtFlags::empty(), STATX_MNT_ID_UNIQUE).ok()?;
        (found.stx_mask & STATX_MNT_ID_UNIQUE.bits() != 0).then_some(found.stx_mnt_id)
    })
}
