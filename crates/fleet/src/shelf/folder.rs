//! A shelf's folder. nginx never calls `fsync`, so the folders that it writes to are synchronous, as
//! after `chattr +S +D`. What is made in them inherits that.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{IFlags, StatVfsMountFlags, fstatvfs, ioctl_getflags, ioctl_setflags, syncfs};
use serde::{Deserialize, Serialize};
use tidelock_untrusted::{Directory, invalid, private};

use crate::Plan;

const LABEL: &str = "shelf.json";
const BLOBS: &str = "blobs";
const UPLOADS: &str = "uploads";
/// nginx takes writes only while this file exists. To remove it needs no room.
const HAS_ROOM: &str = "has-room";
const SYNCHRONOUS: IFlags = IFlags::SYNC.union(IFlags::DIRSYNC);
const FORMAT: u32 = 1;

pub struct Folder {
    pub path: PathBuf,
    /// Locked, so that no second shelf uses it.
    top: Directory,
    /// Held open, so that no other folder can get their inodes' numbers.
    synchronous: [(&'static str, Directory); 2],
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
        let top = private::folder(path, |top| top.file(LABEL).is_ok())?;
        let path = path.canonicalize()?;
        top.as_file().try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => invalid("another shelf is running in that folder"),
            TryLockError::Error(error) => error,
        })?;
        claim(&top, &path, plan)?;
        top.remove_tree(UPLOADS).or_else(unless_missing)?;
        let make = |name| top.make_directory(name).and_then(made_synchronous);
        let synchronous = [(BLOBS, make(BLOBS)?), (UPLOADS, make(UPLOADS)?)];
        // A folder that was restored from a backup has lost its attributes.
        let blobs = &synchronous[0].1;
        let entries = blobs.entries()?;
        for entry in entries.iter().filter(|entry| entry.is_directory) {
            made_synchronous(blobs.directory(&entry.name)?)?;
        }
        // Its copies are about to count, and whatever restored them need not have synced them.
        if !entries.is_empty() {
            syncfs(top.as_file())?;
        }
        top.as_file().sync_all()?;
        Ok(Self { path, top, synchronous })
    }

    /// Fails if a folder has been replaced, or is no longer synchronous.
    pub fn check(&self) -> io::Result<()> {
        for (name, held) in &self.synchronous {
            let (path, held) = (self.path.join(name), held.as_file());
            let identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
            let is_same = path.metadata().map(identity).ok() == Some(identity(held.metadata()?));
            if !is_same || !is_synchronous(held)? {
                let problem = format!("{} was changed while the shelf ran", path.display());
                return Err(io::Error::other(problem));
            }
        }
        Ok(())
    }

    /// None are free on a file system that an error has made read-only.
    pub fn free_bytes(&self) -> io::Result<u64> {
        let disk = fstatvfs(self.top.as_file())?;
        let is_writable = !disk.f_flag.contains(StatVfsMountFlags::RDONLY);
        Ok(if is_writable { disk.f_bavail * disk.f_frsize } else { 0 })
    }

    /// Has nginx take writes, or refuse them. Returns whether it takes them now.
    pub fn set_has_room(&self, has_room: bool) -> bool {
        let marker = self.path.join(HAS_ROOM);
        match (has_room, marker.exists()) {
            (true, false) => File::create(marker).is_ok(),
            (false, true) => {
                // If that fails, so will nginx's writes.
                fs::remove_file(marker).ok();
                false
            }
            _ => has_room,
        }
    }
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

fn made_synchronous(folder: Directory) -> io::Result<Directory> {
    let file = folder.as_file();
    let set = || {
        if !is_synchronous(file)? {
            ioctl_setflags(file, ioctl_getflags(file)? | SYNCHRONOUS)?;
        }
        is_synchronous(file)
    };
    let cause = match set() {
        Ok(true) => return Ok(folder),
        Ok(false) => "the attributes don't stay".into(),
        Err(error) => error.to_string(),
    };
    Err(invalid(format_args!(
        "its file system has no synchronous folders (`chattr +S +D`: {cause}), so a power cut \
         would lose confirmed runs; use a folder on ext4"
    )))
}

fn is_synchronous(folder: &File) -> io::Result<bool> {
    Ok(ioctl_getflags(folder)?.contains(SYNCHRONOUS))
}

fn unless_missing(error: io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
}
