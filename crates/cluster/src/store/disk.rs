//! Tells whether anybody but the OSD has changed its disk since that passed the gate.
//!
//! The OSD gets its file by a name that has been deleted, and the kernel is asked to report the writes
//! through all other names. So its own writes are never reported, and those of others always are, even
//! while it opens the disk or is paused.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

/// Links to all that is in `osd`, but its `block` is the OSD's standard input.
pub const FOLDER: &str = "osd.open";

pub struct Disk {
    folder: PathBuf,
    pub file: File,
    writes: OwnedFd,
    /// When [`FOLDER`]'s `stamp` was last touched. A file system that goes back to a snapshot reports
    /// no write, but takes that time with it.
    stamp: SystemTime,
    is_changed: bool,
}

impl Disk {
    /// `folder` is the node's.
    pub fn watch(folder: &Path) -> io::Result<Self> {
        let (real, links) = (folder.join("osd"), folder.join(FOLDER));
        fs::remove_dir_all(&links).ok();
        fs::create_dir(&links)?;
        let block = links.join("block");
        fs::hard_link(real.join("block").canonicalize()?, &block)?;
        let file = File::open(&block);
        fs::remove_file(&block)?;
        let file = file?;
        for entry in real.read_dir()? {
            let name = entry?.file_name();
            let target = if name == "block" {
                "/proc/self/fd/0".into()
            } else {
                Path::new("../osd").join(&name)
            };
            symlink(target, links.join(name))?;
        }
        let writes = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        // Writes through a mapping show only when the file is closed.
        let events = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::EXCL_UNLINK;
        inotify::add_watch(&writes, format!("/proc/self/fd/{}", file.as_raw_fd()), events)?;
        let stamp = touch(&File::create(links.join("stamp"))?)?;
        Ok(Self { folder: folder.into(), file, writes, stamp, is_changed: false })
    }

    /// Once it is false, it stays so. To be asked often, since that renews the stamp.
    pub fn is_intact(&mut self) -> bool {
        self.is_changed = self.is_changed || !self.look().unwrap_or(false);
        !self.is_changed
    }

    fn look(&mut self) -> io::Result<bool> {
        let stamp = File::open(self.folder.join(FOLDER).join("stamp"))?;
        let is_current = stamp.metadata()?.modified()? == self.stamp;
        self.stamp = touch(&stamp)?;
        let (named, open) = (self.folder.join("osd/block").metadata()?, self.file.metadata()?);
        let is_in_place = (named.dev(), named.ino()) == (open.dev(), open.ino());
        Ok(is_current && is_in_place && rustix::io::ioctl_fionread(&self.writes)? == 0)
    }
}

/// Returns the time as the file system keeps it.
fn touch(file: &File) -> io::Result<SystemTime> {
    file.set_modified(SystemTime::now())?;
    file.metadata()?.modified()
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    /// The script runs in the node's folder, with the OSD's standard input.
    fn is_intact_after(script: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let run = |script, input: Stdio| {
            let mut shell = Command::new("sh");
            shell.args(["-ec", script]).current_dir(&folder).stdin(input);
            assert!(shell.status().unwrap().success());
        };
        // If we wrote it, another test's child might inherit the file, and close it late.
        run("mkdir osd; echo objects > osd/block", Stdio::null());
        let mut disk = Disk::watch(folder.path()).unwrap();
        run(script, disk.file.try_clone().unwrap().into());
        let is_intact = disk.is_intact();
        assert_eq!(disk.is_intact(), is_intact);
        is_intact
    }

    #[test]
    fn the_osd_may_write_and_others_may_read() {
        assert!(is_intact_after("printf new 1<> osd.open/block; grep -q new osd/block"));
        assert!(is_intact_after("cp -a osd backup; chmod -R go= .; touch osd/whoami ceph-osd.log"));
    }

    #[test]
    fn every_way_back_is_seen() {
        assert!(!is_intact_after("printf old 1<> osd/block"));
        assert!(!is_intact_after("cp osd/block backup; mv backup osd/block"));
        assert!(!is_intact_after("touch -d yesterday osd.open/stamp"));
    }
}
