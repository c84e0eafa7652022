//! Whether a server's disk takes writes. No flag shows that, so the server keeps trying one.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::mem::replace;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{Access, Advice, FsWord, access, fadvise, fstatfs, statvfs};
use rustix::io::Errno;
use tidelock_ledger::{Id, blocking};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// A disk hangs if a trial takes this long. A keeper's journal gets only 3 s for a sync.
const HANG: Duration = Duration::from_secs(10);
/// The problem of such a disk. Keepers know a hung shelf by these words, so they must not change.
pub const HUNG: &str = "a write hangs";
/// More files than a server makes at once.
const SPARE_INODES: u64 = 100;
const TMPFS_MAGIC: FsWord = 0x0102_1994;
const RAMFS_MAGIC: FsWord = 0x8584_58f6;

pub struct Disk {
    folder: PathBuf,
    parts: Arc<[PathBuf]>,
    /// Why the last trial that has ended failed.
    failure: watch::Sender<Option<Failure>>,
    hangs: watch::Sender<bool>,
}

#[derive(Clone)]
enum Failure {
    OfDisk(String),
    /// Such as a folder that root has restored, and so owns.
    OfPart(String),
}

impl Disk {
    /// The disk that holds `folder`. The server adds files to the folders `parts`, and makes any that is missing.
    /// Blocks for a first trial.
    pub fn new(folder: &Path, parts: impl IntoIterator<Item = PathBuf>) -> Self {
        let parts = Arc::from_iter(parts);
        let failure = watch::Sender::new(trial(folder, &parts));
        Self { folder: folder.into(), parts, failure, hangs: watch::Sender::new(false) }
    }

    /// What new files may take, which is nothing if no inode is left for them.
    pub fn free_bytes(&self) -> io::Result<u64> {
        let disk = statvfs(&self.folder)?;
        // Btrfs counts no inodes.
        let has_inodes = disk.f_files == 0 || disk.f_favail > SPARE_INODES;
        Ok(if has_inodes { disk.f_bavail * disk.f_frsize } else { 0 })
    }

    /// Returns `None` if a file has lately been written, synced and read back, and every part could take one.
    pub fn problem(&self) -> Option<String> {
        if *self.hangs.borrow() {
            return Some(HUNG.into());
        }
        let (Failure::OfDisk(problem) | Failure::OfPart(problem)) =
            self.failure.borrow().clone()?;
        Some(problem)
    }

    /// Whether it has a problem that is not just a part's.
    pub fn has_failed(&self) -> bool {
        *self.hangs.borrow() || matches!(*self.failure.borrow(), Some(Failure::OfDisk(_)))
    }

    pub async fn until_hung(&self) {
        self.hangs.subscribe().wait_for(|hangs| *hangs).await.expect("the sender is in `self`");
    }

    pub async fn keep_trying(&self) -> Infallible {
        loop {
            sleep(TRIAL_INTERVAL).await;
            let (folder, parts) = (self.folder.clone(), self.parts.clone());
            let mut outcome = pin!(blocking(move || trial(&folder, &parts)));
            let failure = loop {
                let ended = timeout(HANG, &mut outcome).await;
                self.hangs.send_if_modified(|hangs| replace(hangs, ended.is_err()) != *hangs);
                match ended {
                    Ok(failure) => break failure,
                    Err(_) => warn!("the disk hangs"),
                }
            };
            match (self.failure.send_replace(failure.clone()), failure) {
                (None, Some(Failure::OfDisk(problem) | Failure::OfPart(problem))) => {
                    warn!(problem, "the disk takes no writes")
                }
                (Some(_), None) => info!("the disk takes writes again"),
                _ => {}
            }
        }
    }
}

/// Refuses a server's `folder` that would not outlast a reboot.
pub fn require_lasting(folder: &File) -> io::Result<()> {
    if [TMPFS_MAGIC, RAMFS_MAGIC].contains(&fstatfs(folder)?.f_type) {
        return Err(tidelock_untrusted::invalid(
            "its file system is in memory, so a power cut would lose confirmed runs; use a folder on a disk",
        ));
    }
    Ok(())
}

/// Has the next read of `file` come from its disk. Linux's cache may hold bytes that have rotted there.
pub fn uncache(file: &File) -> io::Result<()> {
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

/// Returns why it has failed, if it has.
fn trial(folder: &Path, parts: &[PathBuf]) -> Option<Failure> {
    if let Err(error) = write_and_read_back(folder) {
        return Some(Failure::OfDisk(error.to_string()));
    }
    parts.iter().find_map(|part| {
        let refusal = access(part, Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK).err();
        let error = refusal.filter(|error| *error != Errno::NOENT)?;
        Some(Failure::OfPart(format!("{}: {error}", part.display())))
    })
}

/// The file has no name, so a backup never meets it.
fn write_and_read_back(folder: &Path) -> io::Result<()> {
    let (file, Id(written), mut read) = (tempfile::tempfile_in(folder)?, Id::random(), [0; 16]);
    file.write_all_at(&written, 0)?;
    file.sync_all()?;
    uncache(&file)?;
    file.read_exact_at(&mut read, 0)?;
    if read == written { Ok(()) } else { Err(io::Error::other("a file reads back differently")) }
}
