//! A file that appears whole or not at all, and replaces nothing.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::{Readers, drafts};

/// Dropping it before it is published removes it.
pub struct NewFile {
    draft: NamedTempFile,
    path: PathBuf,
}

impl NewFile {
    /// Fails with [`ErrorKind::AlreadyExists`] if there is anything at `path`, even a broken link.
    pub fn create(path: &Path) -> io::Result<Self> {
        Self::create_for(Readers::default(), path)
    }

    /// The same, for a file that is closed to all but `readers`.
    pub fn create_for(readers: Readers, path: &Path) -> io::Result<Self> {
        if path.symlink_metadata().is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let draft = drafts::locked(parent_of(path), |builder| {
            builder
                .prefix(drafts::UNFINISHED)
                .permissions(PermissionsExt::from_mode(readers.mode()));
            builder.tempfile_in(parent_of(path))
        })?;
        let _may_have_no_modes = readers.confine(draft.as_file());
        Ok(Self { draft, path: path.into() })
    }

    pub fn as_file(&self) -> &File {
        self.draft.as_file()
    }

    /// Gives the file its name, durably.
    pub fn publish(self) -> io::Result<()> {
        self.as_file().sync_all()?;
        self.draft.persist_noclobber(&self.path)?;
        sync_directory(parent_of(&self.path))
    }
}

/// As [`fs::create_dir_all`], but a power cut can't undo it.
pub fn create_directories(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|it| *it != "" && !it.exists()).count();
    fs::create_dir_all(path)?;
    path.ancestors().take(missing).try_for_each(|made| sync_directory(parent_of(made)))
}

/// The directory that holds `path`.
pub fn parent_of(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != "").unwrap_or(".".as_ref())
}

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[test]
fn a_file_that_appears_meanwhile_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("out");
    let file = NewFile::create(&path).unwrap();
    fs::write(&path, "theirs").unwrap();
    assert_eq!(file.publish().unwrap_err().kind(), ErrorKind::AlreadyExists);
    assert_eq!(fs::read(&path).unwrap(), b"theirs");
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}
