//! A shelf's folder: whose it is, and that it stays the same while the shelf runs.

use std::fs::{self, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::fs::syncfs;
use serde::{Deserialize, Serialize};
use tidelock_untrusted::{Directory, invalid, private};

use crate::Plan;

const LABEL: &str = "shelf.json";
pub const BLOBS: &str = "blobs";
pub const UPLOADS: &str = "uploads";
pub const RECEIPTS: &str = "receipts";
const FORMAT: u32 = 1;

pub struct Folder {
    pub path: PathBuf,
    /// Locked, so that no second shelf uses it.
    top: Directory,
    /// Held open, so that no other folder can get their inodes' numbers.
    parts: [(&'static str, Directory); 2],
    is_synced: AtomicBool,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Label {
    format: u32,
    fleet: String,
    shelf: String,
}

impl Folder {
    /// `path` must be empty, or have been this shelf's at any time.
    pub fn open(path: &Path, plan: &Plan) -> io::Result<Self> {
        // A shelf whose folder is emptied while it runs may keep a receipt there before it ends.
        let has_only_receipts = |top: &Directory| {
            top.entries().is_ok_and(|all| matches!(&all[..], [only] if only.name == RECEIPTS))
        };
        let top = private::folder(path, |top| top.file(LABEL).is_ok() || has_only_receipts(top))?;
        let path = path.canonicalize()?;
        top.as_file().try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => invalid("another shelf is running in that folder"),
            TryLockError::Error(error) => error,
        })?;
        crate::disk::require_lasting(top.as_file())?;
        claim(&top, &path, plan)?;
        let uploads = top.make_directory(UPLOADS)?;
        // A start needs no write, so that a full or read-only disk still gives its copies.
        for unfinished in uploads.entries()? {
            uploads.remove_file(&unfinished.name).ok();
        }
        let parts = [(BLOBS, top.make_directory(BLOBS)?), (UPLOADS, uploads)];
        unless_read_only(top.as_file().sync_all())?;
        let is_synced = AtomicBool::new(parts[0].1.entries()?.is_empty());
        Ok(Self { path, top, parts, is_synced })
    }

    /// Its copies are about to count, and whatever restored them need not have synced them. This waits for all that
    /// any program has written to that file system.
    pub fn sync(&self) -> io::Result<()> {
        if !self.is_synced() {
            unless_read_only(syncfs(self.top.as_file()).map_err(io::Error::from))?;
        }
        self.is_synced.store(true, SeqCst);
        Ok(())
    }

    pub fn is_synced(&self) -> bool {
        self.is_synced.load(SeqCst)
    }

    /// Until [all](Self::sync) are synced, does that for the one `copy` in `subfolder`, on which a reader may rely.
    pub fn sync_one(&self, copy: &fs::File, subfolder: &str) -> io::Result<()> {
        if self.is_synced() {
            return Ok(());
        }
        let subfolder = self.blobs().directory(subfolder)?;
        let files = [copy, subfolder.as_file(), self.blobs().as_file()];
        unless_read_only(files.into_iter().try_for_each(fs::File::sync_all))
    }

    pub fn blobs(&self) -> &Directory {
        &self.parts[0].1
    }

    /// All the folders to which a write may add a name.
    pub fn written_folders(&self) -> impl Iterator<Item = PathBuf> {
        let subfolders = (0..=u8::MAX).map(|byte| format!("{BLOBS}/{byte:02x}"));
        [UPLOADS.into(), BLOBS.into()].into_iter().chain(subfolders).map(|it| self.path.join(it))
    }

    /// Fails if a folder has been replaced.
    pub fn check(&self) -> io::Result<()> {
        for (name, held) in &self.parts {
            let (path, held) = (self.path.join(name), held.as_file());
            let identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
            let is_same = path.metadata().map(identity).ok() == Some(identity(held.metadata()?));
            if !is_same {
                let problem = format!("{} was changed while the shelf ran", path.display());
                return Err(io::Error::other(problem));
            }
        }
        Ok(())
    }
}

/// If an error has turned the disk read-only, the trial writes will show that.
fn unless_read_only(synced: io::Result<()>) -> io::Result<()> {
    synced.or_else(|error| {
        (error.kind() == io::ErrorKind::ReadOnlyFilesystem).then_some(()).ok_or(error)
    })
}

/// Refuses another shelf's folder. A label that can't be read is written anew: blobs are believed
/// by their hashes, so the label only keeps a user from a mistake.
fn claim(top: &Directory, path: &Path, plan: &Plan) -> io::Result<()> {
    let ours = Label { format: FORMAT, fleet: plan.fleet.clone(), shelf: plan.member.name.clone() };
    match top.read(LABEL).ok().and_then(|text| serde_json::from_slice::<Label>(&text).ok()) {
        None => private::write(&path.join(LABEL), serde_json::to_vec(&ours)?),
        Some(found) if found == ours => Ok(()),
        Some(Label { format, fleet, shelf }) => Err(invalid(format_args!(
            "the folder is that of shelf {shelf} of fleet {fleet}, in format {format}, and the plan \
             is that of shelf {} of fleet {}",
            ours.shelf, ours.fleet
        ))),
    }
}
