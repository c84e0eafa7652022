//! Tells whether another program, such as `du` or a backup, has walked through a checker's copies.
//!
//! What a checker has read is known from inotify, which doesn't say who opened a file. So the copies lie between two
//! empty folders to which no name of the checker's leads.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

/// It is empty on a machine that has no inotify to spare, where nothing else is watched either.
pub struct Decoys(Option<OwnedFd>);

impl Decoys {
    /// Fills the empty folder `parent`, and returns the place for the copies. A walk meets a decoy first,
    /// from whichever end of the listing it begins.
    pub fn lay(parent: &Path) -> io::Result<(Self, PathBuf)> {
        for name in ["a", "b", "c"] {
            fs::create_dir(parent.join(name))?;
        }
        let listing = fs::read_dir(parent)?.map(|entry| Ok(entry?.path()));
        let mut folders = listing.collect::<io::Result<Vec<PathBuf>>>()?;
        let place = folders.remove(folders.len() / 2);
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        if let Some(inotify) = &inotify {
            for folder in folders {
                inotify::add_watch(inotify, folder, WatchFlags::OPEN)?;
            }
        }
        Ok((Self(inotify), place))
    }

    pub fn were_opened(&self) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        self.0.as_ref().is_some_and(|fd| inotify::Reader::new(fd, &mut buffer).next().is_ok())
    }
}
