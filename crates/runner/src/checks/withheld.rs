//! Tells whether a checker wanted the history that it could not be given. If so, its answer decides nothing.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::{fs, io};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use tidelock_scenario::{Checker, Scenario};

use super::excerpt;

pub const HISTORY_VARIABLE: &str = "TIDELOCK_HISTORY";

pub struct Withheld {
    inotify: OwnedFd,
    pub reason: String,
}

impl Withheld {
    /// Puts a folder in the history's `place`. It can't be read as a file, but an attempt shows.
    pub fn at(place: &Path, why: &str) -> io::Result<Self> {
        fs::create_dir(place)?;
        let inotify = inotify::init(CreateFlags::CLOEXEC)?;
        inotify::add_watch(&inotify, place, WatchFlags::OPEN)?;
        Ok(Self { inotify, reason: format!("there was no ${HISTORY_VARIABLE}: {}", excerpt(why)) })
    }

    pub fn was_opened(&self) -> io::Result<bool> {
        Ok(rustix::io::ioctl_fionread(&self.inotify)? > 0)
    }

    /// A mention counts too, since a checker may open the history only if that is a file.
    pub fn was_wanted(&self, checker: &Checker, scenario: &Scenario) -> io::Result<bool> {
        let files = checker.files.values().map(|name| &*scenario.side_files()[name]);
        let texts = checker.arguments.iter().map(String::as_bytes).chain(files);
        let mut pieces = texts.flat_map(|text| text.windows(HISTORY_VARIABLE.len()));
        Ok(self.was_opened()? || pieces.any(|piece| piece == HISTORY_VARIABLE.as_bytes()))
    }
}
