//! Who besides its owner may read a file, so that a copy of it is open to nobody more.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

const GROUP: u32 = 0o070;
const OTHERS: u32 = 0o007;
const READ: u32 = 0o444;

/// Everybody by default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Readers {
    /// The permissions that a copy must lack, as in a umask.
    withheld: u32,
}

impl Readers {
    pub const OWNER: Self = Self { withheld: GROUP | OTHERS };

    pub fn of(file: &Metadata) -> Self {
        let barred = [GROUP, OTHERS].into_iter().filter(|class| file.mode() & class & READ == 0);
        Self { withheld: barred.sum() }
    }

    /// Those who are among both.
    pub fn and(self, other: Self) -> Self {
        Self { withheld: self.withheld | other.withheld }
    }

    /// The mode to create a file with, before the umask.
    pub(crate) fn mode(self) -> u32 {
        0o666 & !self.withheld
    }

    /// Closes a file or a folder to everybody else.
    pub fn confine(self, file: &File) -> io::Result<()> {
        match file.metadata()?.mode() {
            mode if mode & self.withheld == 0 => Ok(()),
            mode => file.set_permissions(PermissionsExt::from_mode(mode & !self.withheld)),
        }
    }
}
