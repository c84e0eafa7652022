//! What can go wrong with inputs.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use tidelock_protocol::lower::Question;

use crate::{Change, Hash, Name};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("can't read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },

    #[error("can't write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },

    #[error("can't keep the guests' files in memory: {0}")]
    Memory(io::Error),

    #[error("{0} is not an absolute path free of `.`, `..` and doubled slashes")]
    NotNormal(Name),

    /// Not a result: the run must wait until [`crate::Listing::record`] has added the path.
    #[error("a guest looked at {path}, which is not among the recorded inputs")]
    Unrecorded { question: Question, path: Name },

    #[error("an input has changed: {0}")]
    Changed(Box<Change>),

    #[error("the stored content {0} is damaged")]
    Damaged(Hash),

    #[error("the stored list of {0} has a name that no folder can hold")]
    DamagedFolder(Name),
}

impl Error {
    /// Whether the user's files are at fault, and not this machine.
    pub fn is_bad_input(&self) -> bool {
        match self {
            Self::Read { cause, .. } => !matches!(
                Errno::from_io_error(cause),
                Some(Errno::IO | Errno::MFILE | Errno::NFILE | Errno::NOMEM)
            ),
            _ => !matches!(self, Self::Write { .. } | Self::Memory(_) | Self::Unrecorded { .. }),
        }
    }

    pub(crate) fn reading(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Read { path: path.to_owned(), cause }
    }

    pub(crate) fn writing(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Write { path: path.to_owned(), cause }
    }
}
