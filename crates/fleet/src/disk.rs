//! Whether a server's disk takes writes. No flag shows that, so the server keeps trying one.

use std::convert::Infallible;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Advice, fadvise, statvfs};
use tidelock_ledger::{Id, blocking};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// A trial shows nothing once it is this old. That is as long as a shelf may be silent.
const TRIAL_LIFE: Duration = Duration::from_secs(30);
/// More files than a server makes at once.
const SPARE_INODES: u64 = 100;

pub struct Disk {
    folder: PathBuf,
    last_trial: watch::Sender<Trial>,
}

struct Trial {
    ended: Instant,
    failure: Option<String>,
}

impl Disk {
    /// The disk that holds `folder`. Blocks for a first trial.
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), last_trial: watch::Sender::new(Trial::make(folder)) }
    }

    /// What new files may take, which is nothing if no inode is left for them.
    pub fn free_bytes(&self) -> io::Result<u64> {
        let disk = statvfs(&self.folder)?;
        // Btrfs counts no inodes.
        let has_inodes = disk.f_files == 0 || disk.f_favail > SPARE_INODES;
        Ok(if has_inodes { disk.f_bavail * disk.f_frsize } else { 0 })
    }

    /// Returns `None` if a file has lately been written, synced and read back.
    pub fn problem(&self) -> Option<String> {
        let Trial { ended, failure } = &*self.last_trial.borrow();
        failure.clone().or_else(|| (ended.elapsed() > TRIAL_LIFE).then(|| "a write hangs".into()))
    }

    pub async fn keep_trying(&self) -> Infallible {
        loop {
            sleep(TRIAL_INTERVAL).await;
            let folder = self.folder.clone();
            let trial = blocking(move || Trial::make(&folder)).await;
            match (&self.last_trial.borrow().failure, &trial.failure) {
                (None, Some(problem)) => warn!(problem, "the disk takes no writes"),
                (Some(_), None) => info!("the disk takes writes again"),
                _ => {}
            }
            self.last_trial.send_replace(trial);
        }
    }
}

impl Trial {
    fn make(folder: &Path) -> Self {
        let failure = write_and_read_back(folder).err().map(|error| error.to_string());
        Self { ended: Instant::now(), failure }
    }
}

/// The file has no name, so a backup never meets it.
fn write_and_read_back(folder: &Path) -> io::Result<()> {
    let (file, Id(written), mut read) = (tempfile::tempfile_in(folder)?, Id::random(), [0; 16]);
    file.write_all_at(&written, 0)?;
    file.sync_all()?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    file.read_exact_at(&mut read, 0)?;
    if read == written { Ok(()) } else { Err(io::Error::other("a file reads back differently")) }
}
