//! A disk that can fill up and lose its power: ext4 in a file, on a loop device. It needs root.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{eventually, execute};

/// `EXT4_IOC_SHUTDOWN`, with `EXT4_GOING_FLAGS_NOLOGFLUSH`.
const SHUT_DOWN: &str = "import fcntl, os, struct, sys
fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack('I', 2))";

/// Whatever uses it must have ended before it is dropped.
pub struct LoopDisk {
    folder: PathBuf,
    image: PathBuf,
}

impl LoopDisk {
    /// Mounts a new disk of `size`, such as `64M`, on `folder`.
    pub fn new(folder: &Path, size: &str) -> Self {
        Self::with_options(folder, size, &[])
    }

    /// The same, with more `options` for `mkfs.ext4`.
    pub fn with_options(folder: &Path, size: &str, options: &[&str]) -> Self {
        let disk = Self { folder: folder.into(), image: folder.with_extension("image") };
        fs::create_dir_all(folder).expect("the folder is ours");
        let mut format = Command::new("/usr/sbin/mkfs.ext4");
        execute(format.args(["-q", "-m0"]).args(options).arg(&disk.image).arg(size)).expect(0);
        disk.mount();
        disk
    }

    /// With no commit by the clock, so that only what was synced is on the disk.
    fn mount(&self) {
        let mut mount = Command::new("mount");
        execute(mount.args(["-o", "loop,commit=600"]).args([&self.image, &self.folder])).expect(0);
    }

    /// From now on nothing reaches the disk: neither the page cache, nor ext4's journal.
    pub fn cut_power(&self) {
        let device =
            |path: &Path| std::os::unix::fs::MetadataExt::dev(&path.metadata().expect("it exists"));
        assert_ne!(device(&self.folder), device(&self.image), "the disk isn't mounted");
        execute(Command::new("/usr/bin/python3").args(["-ISc", SHUT_DOWN]).arg(&self.folder))
            .expect(0);
    }

    /// Whatever used it must have been killed.
    pub fn restore_power(&self) {
        let unmount = || execute(Command::new("umount").arg(&self.folder)).code == Some(0);
        eventually("the disk is unmounted", unmount);
        // Any mount namespace that was made meanwhile still holds the dead file system, and `mount`
        // would give us that again for the same file.
        let copy = self.image.with_extension("copy");
        execute(Command::new("cp").arg("--sparse=always").args([&self.image, &copy])).expect(0);
        fs::rename(copy, &self.image).expect("the folder is ours");
        self.mount();
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        execute(Command::new("umount").arg("--lazy").arg(&self.folder));
    }
}

#[test]
fn a_disk_comes_back_while_another_mount_namespace_holds_it() {
    let bench = crate::Bench::default();
    let disk = LoopDisk::new(&bench.path("disk"), "32M");
    bench.write("disk/synced", "synced");
    execute(Command::new("sync").arg("-f").arg(bench.path("disk"))).expect(0);
    let _holder = tidelock_fleet::Process::start("unshare", None, |command| {
        command.args(["--mount", "sh", "-c", "touch holds; exec sleep 600"]);
        command.current_dir(bench.path(""))
    });
    eventually("the namespace is there", || bench.path("holds").exists());
    disk.cut_power();
    disk.restore_power();
    assert_eq!(fs::read(bench.path("disk/synced")).unwrap(), b"synced");
}
