//! An open directory, below which paths are resolved one name at a time with `O_NOFOLLOW`. So no
//! link leads anywhere, even one that is planted while we work.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::fs::{
    AtFlags, Dir, FileType, Mode, OFlags, mkdirat, openat, renameat, statat, unlinkat,
};
use rustix::io::Errno;

use crate::{Readers, invalid};

#[derive(Debug)]
pub struct Directory(File);

/// A regular file or a directory.
#[derive(Clone, Debug)]
pub struct Entry {
    pub name: String,
    pub is_directory: bool,
    pub bytes: u64,
    pub modified: SystemTime,
    /// The numbers of its device and its inode, if it has several names.
    pub linked: Option<(u64, u64)>,
}

impl Directory {
    /// The user has named `path`, so links in it are followed.
    pub fn open(path: &Path) -> io::Result<Self> {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(Self(rustix::fs::open(path, flags, Mode::empty())?.into()))
    }

    /// The directory at `path`, which is this one if that is empty.
    pub fn directory(&self, path: &str) -> io::Result<Self> {
        let this = Self(self.open_entry(".", OFlags::DIRECTORY)?);
        let mut names = path.split_terminator('/');
        names.try_fold(this, |parent, name| parent.child(name))
    }

    /// The directory called `name` in this one, which is made if need be.
    pub fn make_directory(&self, name: &str) -> io::Result<Self> {
        match mkdirat(self, checked(name)?, Mode::from(0o777)) {
            Ok(()) | Err(Errno::EXIST) => self.child(name),
            Err(error) => Err(error.into()),
        }
    }

    fn child(&self, name: &str) -> io::Result<Self> {
        self.open_entry(checked(name)?, OFlags::DIRECTORY).map(Self)
    }

    /// Opens the regular file at `path` for reading.
    pub fn file(&self, path: &str) -> io::Result<File> {
        self.regular_file(path, OFlags::RDONLY)
    }

    /// The same, for writing too.
    pub fn file_to_update(&self, path: &str) -> io::Result<File> {
        self.regular_file(path, OFlags::RDWR)
    }

    fn regular_file(&self, path: &str, access: OFlags) -> io::Result<File> {
        let (parent, name) = self.split(path)?;
        let not_regular = || invalid(format_args!("{name} is not a regular file"));
        // Merely to open a device can have an effect, and to open a pipe waits for a writer.
        let mode = statat(&parent, name, AtFlags::SYMLINK_NOFOLLOW)?.st_mode;
        if FileType::from_raw_mode(mode) != FileType::RegularFile {
            return Err(not_regular());
        }
        let file = parent.open_entry(name, access | OFlags::NONBLOCK | OFlags::NOCTTY)?;
        if file.metadata()?.is_file() { Ok(file) } else { Err(not_regular()) }
    }

    /// All of the regular file at `path`, within the [`crate::budget`].
    pub fn read(&self, path: &str) -> io::Result<Vec<u8>> {
        crate::budget::read_file(&self.file(path)?)
    }

    /// Fails if there is anything at `path`.
    pub fn create_new(&self, path: &str) -> io::Result<File> {
        self.create_new_for(Readers::default(), path)
    }

    /// The same, for a file that is closed to all but `readers`.
    pub fn create_new_for(&self, readers: Readers, path: &str) -> io::Result<File> {
        let (parent, name) = self.split(path)?;
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        Ok(openat(&parent, name, flags, Mode::from(readers.mode()))?.into())
    }

    /// Has `write` fill a private file, which then takes the place of whatever is called `name`.
    pub fn replace(
        &self,
        name: &str,
        write: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let (name, draft) =
            (checked(name)?, format!(".tmp{:016x}", RandomState::new().hash_one(name)));
        let file = self.create_new_for(Readers::OWNER, &draft)?;
        let written = write(&file).and_then(|()| Ok(renameat(self, &draft, self, name)?));
        written.inspect_err(|_| drop(self.remove_file(&draft)))
    }

    pub fn remove_file(&self, path: &str) -> io::Result<()> {
        let (parent, name) = self.split(path)?;
        Ok(unlinkat(&parent, name, AtFlags::empty())?)
    }

    /// Removes the directory called `name` with all that it holds.
    pub fn remove_tree(&self, name: &str) -> io::Result<()> {
        // This path leads to the directory that is open, and below it `std` follows no link.
        std::fs::remove_dir_all(format!("/proc/self/fd/{}/{}", self.0.as_raw_fd(), checked(name)?))
    }

    /// The regular files and directories in this one whose names are UTF-8. We make no others.
    pub fn entries(&self) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for entry in Dir::read_from(self)? {
            let entry = entry?;
            let Some(name) = entry.file_name().to_str().ok().filter(|it| checked(it).is_ok())
            else {
                continue;
            };
            let status = match statat(self, name, AtFlags::SYMLINK_NOFOLLOW) {
                Err(Errno::NOENT) => continue,
                status => status?,
            };
            let kind = FileType::from_raw_mode(status.st_mode);
            let seconds = status.st_mtime.clamp(0, 1 << 36) as u64;
            entries.extend((kind.is_dir() || kind.is_file()).then(|| Entry {
                name: name.into(),
                is_directory: kind.is_dir(),
                bytes: status.st_size as u64,
                linked: (status.st_nlink > 1).then_some((status.st_dev, status.st_ino)),
                modified: SystemTime::UNIX_EPOCH
                    + Duration::new(seconds, status.st_mtime_nsec as u32),
            }));
        }
        Ok(entries)
    }

    /// For `fsync` and `flock`.
    pub fn as_file(&self) -> &File {
        &self.0
    }

    /// The directory that holds `path`, and the last name.
    fn split<'a>(&self, path: &'a str) -> io::Result<(Self, &'a str)> {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok((self.directory(parent)?, checked(name)?))
    }

    fn open_entry(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match openat(self, name, flags, Mode::empty()) {
            Err(Errno::LOOP | Errno::NOTDIR) => {
                Err(invalid(format_args!("{name} is a link, or not the kind of file that we made")))
            }
            opened => Ok(opened?.into()),
        }
    }
}

impl AsFd for Directory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

fn checked(name: &str) -> io::Result<&str> {
    let is_entry = !matches!(name, "" | "." | "..") && !name.contains(['/', '\0']);
    if is_entry { Ok(name) } else { Err(invalid(format_args!("{name:?} is no name of a file"))) }
}

#[test]
fn no_link_is_followed_and_no_pipe_is_opened() {
    use std::os::unix::fs::symlink;
    let top = tempfile::tempdir().unwrap();
    let path = |name| top.path().join(name);
    std::fs::create_dir_all(path("inside/real")).unwrap();
    for file in ["secret", "inside/real/file"] {
        std::fs::write(path(file), file).unwrap();
    }
    symlink("..", path("inside/up")).unwrap();
    symlink("../secret", path("inside/link")).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, path("inside/pipe"), Mode::RWXU).unwrap();

    let inside = Directory::open(&path("inside")).unwrap();
    assert_eq!(inside.read("real/file").unwrap(), b"inside/real/file");
    for bad in ["up/secret", "link", "pipe", "../secret", "real/../../secret", "real"] {
        assert_eq!(inside.read(bad).unwrap_err().kind(), io::ErrorKind::InvalidData, "{bad}");
    }
    assert!(inside.create_new("up/new").is_err() && inside.create_new("link").is_err());
    assert!(inside.remove_file("up/secret").is_err() && inside.make_directory("up").is_err());
    assert_eq!(inside.entries().unwrap().len(), 1);
}
