//! Who besides its owner may read a file, so that a copy of it is open to nobody more.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

const GROUP: u32 = 0o070;
const OTHERS: u32 = 0o007;
const READ: u32 = 0o444;
const SEARCH: u32 = 0o111;

/// Everybody by default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Readers {
    /// The permissions that a copy must lack, as in a umask.
    withheld: u32,
    /// The only group that may have any.
    group: Option<u32>,
}

impl Readers {
    pub const OWNER: Self = Self { withheld: GROUP | OTHERS, group: None };

    /// Those who may read a file, or pass through a folder.
    pub fn of(file: &Metadata) -> Self {
        let allowed = file.mode() & if file.is_dir() { SEARCH } else { READ };
        let withheld = [GROUP, OTHERS].into_iter().filter(|class| allowed & class == 0).sum();
        Self { withheld, group: (withheld == OTHERS).then_some(file.gid()) }
    }

    /// The same for what is at `path`, which is everybody if nothing is.
    pub fn at(path: &Path) -> Self {
        path.metadata().map(|file| Self::of(&file)).unwrap_or_default()
    }

    /// Those who may reach and read the real `path`, which is everybody if nothing is there. The folder `shared`
    /// and its parents don't count.
    pub fn on_the_way(path: &Path, shared: &Path) -> Self {
        let real = path.canonicalize().unwrap_or_default();
        let folders = real.ancestors().skip(1).filter(|folder| !shared.starts_with(folder));
        let way = folders.chain([path]).flat_map(Path::metadata);
        way.fold(Self::default(), |readers, step| readers.and(Self::of(&step)))
    }

    /// Those who are among both.
    pub fn and(self, other: Self) -> Self {
        let withheld = other.group.map_or(self.withheld, |group| self.withheld_in(group));
        Self { withheld: withheld | other.withheld, group: self.group.or(other.group) }
    }

    fn withheld_in(self, group: u32) -> u32 {
        self.withheld | if self.group.is_some_and(|own| own != group) { GROUP } else { 0 }
    }

    /// The mode to create a file with, before the umask. Only then is its group known, to [confine](Self::confine) it.
    pub(crate) fn mode(self) -> u32 {
        0o666 & !self.withheld
    }

    /// Closes a file or a folder to everybody else.
    pub fn confine(self, file: &File) -> io::Result<()> {
        let metadata = file.metadata()?;
        match (metadata.mode(), self.withheld_in(metadata.gid())) {
            (mode, withheld) if mode & withheld == 0 => Ok(()),
            (mode, withheld) => file.set_permissions(PermissionsExt::from_mode(mode & !withheld)),
        }
    }
}
