//! Opening: from a path and flags to an open file.

use linux_raw_sys::general::*;
use tidelock_protocol::world::container::Look;

use super::dentry::Dentry;
use super::handle::{DirHandle, PathHandle, RegularHandle};
use super::inode::{Access, Body, Volume};
use super::mapped::MappedFile;
use super::names::{self, Shape};
use super::pseudo::PseudoHandle;
use super::walk::Walk;
use super::{device, inotify, leases, linker, logs};
use crate::file::{Object, OpenFile, open_fifo};
use crate::prelude::*;

/// The arguments of `openat2`.
#[derive(Clone, Copy)]
pub struct OpenHow {
    pub flags: u32,
    pub permissions: u32,
    /// `RESOLVE_*`.
    pub restrictions: u32,
}

impl OpenHow {
    pub fn with_flags(flags: u32) -> Self {
        Self { flags, permissions: 0, restrictions: 0 }
    }

    /// The caller gets the one reference to the file.
    pub fn open(self, kernel: &mut Kernel, fd: Fd, path: &[u8]) -> Result<FileId> {
        // The path is followed once: scripts remove a FIFO as soon as their own end is open.
        kernel.with_state(
            |kernel| self.find(kernel, fd, path),
            |kernel, (dentry, is_new)| {
                if !*is_new && !self.has(O_PATH | __O_TMPFILE) {
                    leases::await_break(kernel, dentry, self.flags)?;
                }
                let file = self.open_dentry(kernel, dentry)?;
                if self.has(O_DIRECT) && !self.has(O_PATH) && dentry.regular().is_none() {
                    kernel.release_file(file);
                    return Err(Errno::EINVAL.into());
                }
                logs::before_open(kernel, dentry, kernel.files[file].is_writable());
                if let Some(regular) = dentry.regular().filter(|_| self.has(O_TRUNC) && !*is_new) {
                    regular.resize(kernel, 0).inspect_err(|_| kernel.release_file(file))?;
                } else if self.has(O_TRUNC) && *is_new {
                    super::sharing::on_change(kernel, dentry);
                }
                if kernel.files[file].is_writable() && !self.has(O_PATH) {
                    logs::on_open(kernel, fd, path, dentry);
                }
                Ok(file)
            },
        )
    }

    /// The dentry that the caller may open, and whether `O_CREAT` has made it.
    fn find(self, kernel: &mut Kernel, fd: Fd, path: &[u8]) -> Result<(Dentry, bool)> {
        if let Some(dentry) = linker::substitute(kernel, path, self.flags) {
            self.admit(kernel, &dentry)?;
            return Ok((dentry, false));
        }
        let (mut walk, start) = Walk::begin(kernel, fd, path, self.restrictions)?;
        let (mut dentry, is_new) = match self.has(O_CREAT) {
            true => self.find_or_create(&mut walk, start, path)?,
            false => (walk.dentry(start, path, !self.has(O_NOFOLLOW))?, false),
        };
        if self.has(O_DIRECTORY) && !dentry.is_dir() {
            return Err(Errno::ENOTDIR.into());
        }
        if self.has(__O_TMPFILE) {
            dentry = names::create_nameless(kernel, &dentry, self.permissions)?;
            dentry.awaits_name.set(!self.has(O_EXCL));
        } else if !is_new && !self.has(O_PATH) {
            self.admit(kernel, &dentry)?;
        }
        Ok((dentry, is_new))
    }

    /// Opens without asking for permission.
    pub fn open_dentry(self, kernel: &mut Kernel, dentry: &Dentry) -> Result<FileId> {
        let mut flags = self.flags & !(O_CREAT | O_EXCL | O_NOCTTY | O_TRUNC | O_CLOEXEC);
        if !self.has(O_PATH) {
            flags |= O_LARGEFILE;
        }
        let mut open = |object: Rc<dyn Object>| kernel.files.open(object, flags);
        let file = match (&dentry.body, dentry.kind()) {
            _ if self.has(O_PATH) => open(Rc::new(PathHandle(dentry.clone()))),
            (Body::Foreign(object), _) => object.clone().reopen(kernel, flags)?,
            (_, S_IFDIR) => {
                let handle = DirHandle::new(kernel, dentry.clone());
                kernel.files.open(Rc::new(handle), flags)
            }
            (Body::Regular(_), _) => {
                let handle = RegularHandle::new(kernel, dentry.clone(), flags);
                kernel.files.open(Rc::new(handle), flags)
            }
            (Body::Pseudo(pseudo), _) => {
                let handle = PseudoHandle::open(kernel, dentry.clone(), *pseudo)?;
                kernel.files.open(Rc::new(handle), flags)
            }
            (Body::Fifo(pipe), _) => open_fifo(kernel, pipe, flags)?,
            (&Body::Special(number), S_IFCHR) => {
                device::open(kernel, dentry, number, flags, !self.has(O_NOCTTY))?
            }
            _ => return Err(Errno::ENXIO.into()),
        };
        if self.has(O_PATH) || !matches!(dentry.body, Body::Foreign(_)) {
            kernel.files[file].dentry = Some(dentry.clone());
            inotify::opened(kernel, dentry, flags);
        }
        Ok(file)
    }

    fn has(self, flag: u32) -> bool {
        self.flags & flag != 0
    }

    /// Also tells whether the file is new. A dangling link's target is created.
    fn find_or_create(self, walk: &mut Walk, start: Dentry, path: &[u8]) -> Result<(Dentry, bool)> {
        let last = walk.last(start, path)?;
        if last.is_entry() && last.has_final_slash {
            return Err(Errno::EISDIR.into());
        }
        let uid = walk.kernel.credentials().uid.filesystem;
        let look = if self.has(O_EXCL) { Look::Whole } else { Look::Opening { uid } };
        let Some(dentry) = walk.step_for(&last.dir, &last.name, look)? else {
            return Ok((
                names::create(walk.kernel, &last, Shape::Regular, self.permissions)?,
                true,
            ));
        };
        match &dentry.body {
            _ if self.has(O_EXCL) => Err(Errno::EEXIST.into()),
            _ if self.has(O_NOFOLLOW) => Ok((dentry, false)),
            Body::Link(target) => {
                walk.count_link()?;
                self.find_or_create(walk, last.dir, target)
            }
            _ => Ok((walk.follow(last.dir, dentry)?, false)),
        }
    }

    fn admit(self, kernel: &mut Kernel, dentry: &Dentry) -> Result<(), Errno> {
        let mut access = Access::of_flags(self.flags);
        if access.is_empty() {
            access = Access::READ | Access::WRITE;
        }
        if self.has(O_TRUNC) {
            access |= Access::WRITE;
        }
        match dentry.kind() {
            S_IFLNK => return Err(Errno::ELOOP),
            S_IFDIR if access.contains(Access::WRITE) || self.has(O_CREAT) => {
                return Err(Errno::EISDIR);
            }
            _ => dentry.require(kernel.credentials(), access)?,
        }
        if self.has(O_NOATIME) && !dentry.is_callers(kernel) {
            return Err(Errno::EPERM);
        }
        let may_write = self.has(O_TRUNC) || Access::of_flags(self.flags).contains(Access::WRITE);
        if may_write {
            dentry.require_writable_mount(kernel)?;
            super::hard_links::join(kernel, dentry);
        }
        if may_write && dentry.is_running(kernel) {
            return Err(Errno::ETXTBSY);
        }
        match dentry.regular() {
            Some(regular) if access.contains(Access::READ) && !self.has(O_TRUNC) => {
                regular.fetch(kernel.platform)
            }
            _ => Ok(()),
        }
    }
}

/// Finds a program that the caller may run, heeding `AT_SYMLINK_NOFOLLOW` and `AT_EMPTY_PATH`. It stays open
/// while the second result is held.
pub fn open_executable(
    kernel: &mut Kernel,
    fd: Fd,
    path: &[u8],
    flags: u32,
) -> Result<(Dentry, MappedFile)> {
    let dentry = Walk::find(kernel, fd, path, flags)?;
    if dentry.kind() == S_IFLNK {
        return Err(Errno::ELOOP.into());
    }
    let regular = dentry.regular().ok_or(Errno::EACCES)?;
    dentry.require(kernel.credentials(), Access::EXECUTE)?;
    // The descriptor that `memfd_create` returns doesn't count as a writer.
    let writes_it = |open: &OpenFile| {
        open.is_writable() && open.dentry.as_ref().is_some_and(|it| it.is_same_file(&dentry))
    };
    if dentry.volume != Volume::Memory
        && dentry.opens.get() > 0
        && kernel.files.iter().any(|(_, open)| writes_it(open))
    {
        return Err(Errno::ETXTBSY.into());
    }
    regular.fetch(kernel.platform)?;
    // Only a call can wait, and the scenario starts its programs with none.
    if kernel.context().call().is_some() {
        leases::await_break(kernel, &dentry, O_RDONLY)?;
    }
    let opened = MappedFile::executed(kernel, &dentry);
    Ok((dentry, opened))
}
