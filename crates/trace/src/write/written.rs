//! What has been written into a draft. The manifest lists what the folder holds in the end, so
//! without this a run would be published whole though a cleaner had deleted some of it meanwhile.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use crate::error::IoContext;
use crate::{Result, Stored};

/// For each path, the least size that it must have. Strings compare many times as fast as paths.
#[derive(Default)]
pub(super) struct Written(BTreeMap<OsString, u64>);

impl Written {
    /// Writes a whole file.
    pub fn write(&mut self, path: PathBuf, bytes: &[u8]) -> Result<()> {
        fs::write(&path, bytes).trying_to("write", &path)?;
        self.expect(path, bytes.len() as u64);
        Ok(())
    }

    pub fn expect(&mut self, path: PathBuf, bytes: u64) {
        self.0.insert(path.into(), bytes);
    }

    pub fn expect_more(&mut self, path: PathBuf, bytes: u64) {
        *self.0.entry(path.into()).or_default() += bytes;
    }

    pub fn add(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Fails if anything is gone, or shorter than what was written. `surveyed` has what was just found in
    /// `folder`, which needs no second look.
    pub fn check(&self, folder: &Path, surveyed: &BTreeMap<String, Stored>) -> Result<()> {
        self.0.par_iter().try_for_each(|(path, &bytes)| {
            let path = Path::new(path);
            let name = path.strip_prefix(folder).ok().and_then(Path::to_str);
            if let Some(&Stored::File { bytes: found, .. }) =
                name.and_then(|name| surveyed.get(name))
                && found >= bytes
            {
                return Ok(());
            }
            // Appending goes through a link that a guest has made, so a size does too.
            let found = if bytes == 0 { path.symlink_metadata() } else { path.metadata() };
            let lost = || io::Error::other("something deleted or shortened it during the run");
            found
                .ok()
                .filter(|it| it.len() >= bytes)
                .map(drop)
                .ok_or_else(lost)
                .trying_to("store", path)
        })
    }
}
