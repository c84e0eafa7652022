//! Where gdb last was. Each move starts a new server, which learns it from a file.

use std::fs::File;
use std::os::unix::fs::FileExt;

use tidelock_protocol::Instant;

use crate::{Error, Result};

/// The environment variable that names the file.
pub const VARIABLE: &str = "TIDELOCK_BOOKMARK";

/// Without the variable, nothing is remembered.
pub struct Bookmark(Option<File>);

impl Bookmark {
    pub fn open() -> Result<Self> {
        let open =
            |path| File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = std::env::var_os(VARIABLE).map(open).transpose();
        file.map(Self).map_err(|cause| Error::System { what: "open the bookmark", cause })
    }

    /// The time and the process.
    pub fn read(&self) -> Option<(Instant, u32)> {
        let mut words = [[0; 8]; 2];
        self.0.as_ref()?.read_exact_at(words.as_flattened_mut(), 0).ok()?;
        let [nanos, process] = words.map(u64::from_le_bytes);
        Some((Instant::from_nanos(nanos), process as u32))
    }

    pub fn write(&self, at: Instant, process: u32) -> Result<()> {
        let words = [at.as_nanos(), process.into()].map(u64::to_le_bytes);
        let written = self.0.iter().try_for_each(|file| file.write_all_at(words.as_flattened(), 0));
        written.map_err(|cause| Error::System { what: "write the bookmark", cause })
    }
}
