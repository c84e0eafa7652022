//! Opening: from a path and flags to an open file.

use linux_raw_sys::general::*;

use super::handle::{FolderHandle, PathHandle, RegularHandle};
use super::inode::{Access, Body, Volume};
use super::made::MadeHandle;
use super::names::{self, Shape};
use super::node::Node;
use super::walk::Walk;
use super::{device, inotify, leases, linker};
use crate::file::{Object, OpenFile, open_fifo};
use crate::prelude::*;

/// The arguments of `openat2`.
#[derive(Clone, Copy)]
pub struct Opening {
    pub flags: u32,
    pub permissions: u32,
    /// `RESOLVE_*`.
    pub restrictions: u32,
}

impl Opening {
    pub fn with_flags(flags: u32) -> Self {
        Self { flags, permissions: 0, restrictions: 0 }
    }

    /// The caller gets the one reference to the file.
    pub fn open(self, kernel: &mut Kernel, fd: Fd, path: &[u8]) -> Result<FileId> {
        // The path is followed once: scripts remove a FIFO as soon as their own end is open.
        kernel.with_state(
            |kernel| self.find(kernel, fd, path),
            |kernel, (node, is_new)| {
                if !*is_new && !self.has(O_PATH | __O_TMPFILE) {
                    leases::await_break(kernel, node, self.flags)?;
                }
                let file = self.open_node(kernel, node)?;
                if self.has(O_DIRECT) && !self.has(O_PATH) && node.regular().is_none() {
                    kernel.release_file(file);
                    return Err(Errno::EINVAL.into());
                }
                if let Some(regular) = node.regular().filter(|_| self.has(O_TRUNC) && !*is_new) {
                    regular.resize(kernel, 0).inspect_err(|_| kernel.release_file(file))?;
                }
                Ok(file)
            },
        )
    }

    /// The node that the caller may open, and whether `O_CREAT` has made it.
    fn find(self, kernel: &mut Kernel, fd: Fd, path: &[u8]) -> Result<(Node, bool)> {
        if let Some(node) = linker::substitute(kernel, path, self.flags) {
            self.admit(kernel, &node)?;
            return Ok((node, false));
        }
        let (mut walk, start) = Walk::begin(kernel, fd, path, self.restrictions)?;
        let (mut node, is_new) = match self.has(O_CREAT) {
            true => self.find_or_create(&mut walk, start, path)?,
            false => (walk.node(start, path, !self.has(O_NOFOLLOW))?, false),
        };
        if self.has(O_DIRECTORY) && !node.is_folder() {
            return Err(Errno::ENOTDIR.into());
        }
        if self.has(__O_TMPFILE) {
            node = names::create_nameless(kernel, &node, self.permissions)?;
            node.awaits_name.set(!self.has(O_EXCL));
        } else if !is_new && !self.has(O_PATH) {
            self.admit(kernel, &node)?;
        }
        Ok((node, is_new))
    }

    /// Opens without asking for permission.
    pub fn open_node(self, kernel: &mut Kernel, node: &Node) -> Result<FileId> {
        let mut flags = self.flags & !(O_CREAT | O_EXCL | O_NOCTTY | O_TRUNC | O_CLOEXEC);
        if !self.has(O_PATH) {
            flags |= O_LARGEFILE;
        }
        let mut open = |object: Rc<dyn Object>| kernel.files.open(object, flags);
        let file = match (&node.body, node.kind()) {
            _ if self.has(O_PATH) => open(Rc::new(PathHandle(node.clone()))),
            (Body::Foreign(object), _) => object.clone().reopen(kernel, flags)?,
            (_, S_IFDIR) => open(Rc::new(FolderHandle::new(node.clone()))),
            (Body::Regular(_), _) => open(Rc::new(RegularHandle::new(node.clone(), flags))),
            (Body::Made(made), _) => open(Rc::new(MadeHandle::new(node.clone(), *made))),
            (Body::Fifo(pipe), _) => open_fifo(kernel, pipe, flags)?,
            (&Body::Special(number), S_IFCHR) => {
                device::open(kernel, node, number, flags, !self.has(O_NOCTTY))?
            }
            _ => return Err(Errno::ENXIO.into()),
        };
        if self.has(O_PATH) || !matches!(node.body, Body::Foreign(_)) {
            kernel.files[file].node = Some(node.clone());
            inotify::opened(kernel, node, flags);
        }
        Ok(file)
    }

    fn has(self, flag: u32) -> bool {
        self.flags & flag != 0
    }

    /// Also tells whether the file is new. A dangling link's target is created.
    fn find_or_create(self, walk: &mut Walk, start: Node, path: &[u8]) -> Result<(Node, bool)> {
        let last = walk.last(start, path)?;
        if last.is_entry() && last.has_final_slash {
            return Err(Errno::EISDIR.into());
        }
        let Some(node) = walk.step(&last.folder, &last.name)? else {
            return Ok((
                names::create(walk.kernel, &last, Shape::Regular, self.permissions)?,
                true,
            ));
        };
        match &node.body {
            _ if self.has(O_EXCL) => Err(Errno::EEXIST.into()),
            _ if self.has(O_NOFOLLOW) => Ok((node, false)),
            Body::Link(target) => {
                walk.count_link()?;
                self.find_or_create(walk, last.folder, target)
            }
            _ => Ok((walk.follow(last.folder, node)?, false)),
        }
    }

    fn admit(self, kernel: &Kernel, node: &Node) -> Result<(), Errno> {
        let mut access = Access::of_flags(self.flags);
        if access.is_empty() {
            access = Access::READ | Access::WRITE;
        }
        if self.has(O_TRUNC) {
            access |= Access::WRITE;
        }
        match node.kind() {
            S_IFLNK => return Err(Errno::ELOOP),
            S_IFDIR if access.contains(Access::WRITE) || self.has(O_CREAT) => {
                return Err(Errno::EISDIR);
            }
            _ => node.require(kernel, access)?,
        }
        if self.has(O_NOATIME) && !node.is_callers(kernel) {
            return Err(Errno::EPERM);
        }
        if access.contains(Access::WRITE) && node.is_running(kernel) {
            return Err(Errno::ETXTBSY);
        }
        match node.regular() {
            Some(regular) if access.contains(Access::READ) && !self.has(O_TRUNC) => {
                regular.fetch(kernel)
            }
            _ => Ok(()),
        }
    }
}

/// Finds a program that the caller may run, heeding `AT_SYMLINK_NOFOLLOW` and `AT_EMPTY_PATH`.
pub fn open_executable(kernel: &mut Kernel, fd: Fd, path: &[u8], flags: u32) -> Result<Node> {
    let node = Walk::find(kernel, fd, path, flags)?;
    if node.kind() == S_IFLNK {
        return Err(Errno::ELOOP.into());
    }
    let regular = node.regular().ok_or(Errno::EACCES)?;
    node.require(kernel, Access::EXECUTE)?;
    // The descriptor that `memfd_create` returns doesn't count as a writer.
    let writes_it = |open: &OpenFile| {
        open.is_writable() && open.node.as_ref().is_some_and(|it| it.is_same_file(&node))
    };
    if node.volume != Volume::Memory
        && node.opens.get() > 0
        && kernel.files.iter().any(|(_, open)| writes_it(open))
    {
        return Err(Errno::ETXTBSY.into());
    }
    regular.fetch(kernel)?;
    Ok(node)
}
