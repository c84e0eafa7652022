//! Path resolution, as path_resolution(7) and openat2(2) describe it.

use linux_raw_sys::general::*;
use tidelock_protocol::world::container::Look;

use super::dentry::Dentry;
use super::inode::{Access, Body};
use crate::prelude::*;

const MAX_LINKS: u32 = 40;

/// One resolution of one path, with the links that it leads through.
pub struct Walk<'a> {
    pub(super) kernel: &'a mut Kernel,
    root: Dentry,
    /// `RESOLVE_*`.
    restrictions: u32,
    links: u32,
    checks_permissions: bool,
    finds_only_known: bool,
}

/// A path resolved up to its last component.
pub struct Last {
    pub dir: Dentry,
    /// Empty for the path `/`.
    pub name: Vec<u8>,
    pub has_final_slash: bool,
}

impl Last {
    /// Whether it names an entry, which `/`, `.` and `..` don't.
    pub fn is_entry(&self) -> bool {
        !matches!(&self.name[..], b"" | b"." | b"..")
    }

    pub fn is_vacant(&self, kernel: &mut Kernel) -> Result<bool> {
        Ok(self.is_entry() && self.dir.child(kernel, &self.name)?.is_none())
    }
}

impl<'a> Walk<'a> {
    /// Resolves a path for one of the `*at` calls, heeding `AT_SYMLINK_NOFOLLOW` and
    /// `AT_EMPTY_PATH`.
    pub fn find(kernel: &mut Kernel, fd: Fd, path: &[u8], flags: u32) -> Result<Dentry> {
        if path.is_empty() && flags & AT_EMPTY_PATH != 0 {
            return node_at(kernel, fd);
        }
        let (mut walk, start) = Walk::begin(kernel, fd, path, 0)?;
        walk.dentry(start, path, flags & AT_SYMLINK_NOFOLLOW == 0)
    }

    /// The same for a path in the caller's memory.
    pub fn find_text(kernel: &mut Kernel, fd: Fd, path: Text, flags: u32) -> Result<Dentry> {
        let path = kernel.user.read_path(path)?;
        Walk::find(kernel, fd, &path, flags)
    }

    pub fn find_last(kernel: &mut Kernel, fd: Fd, path: &[u8]) -> Result<Last> {
        let (mut walk, start) = Walk::begin(kernel, fd, path, 0)?;
        let last = walk.last(start, path)?;
        if !last.name.is_empty() {
            super::sharing::on_lookup(kernel, (&last.dir, &last.name), None, Look::Whole);
        }
        Ok(last)
    }

    /// Also returns the directory from which `path` starts.
    pub(super) fn begin(
        kernel: &'a mut Kernel,
        fd: Fd,
        path: &[u8],
        restrictions: u32,
    ) -> Result<(Self, Dentry)> {
        let is_scoped = restrictions & (RESOLVE_BENEATH | RESOLVE_IN_ROOT) != 0;
        let root = kernel.fs_context().root.clone();
        let start = match path.first() {
            None => return Err(Errno::ENOENT.into()),
            Some(b'/') if !is_scoped => root.clone(),
            Some(_) => node_at(kernel, fd)?,
        };
        let root = if is_scoped { start.clone() } else { root };
        Ok((
            Self { restrictions, checks_permissions: true, ..Self::unchecked(kernel, &root) },
            start,
        ))
    }

    /// For the kernel's own look-ups, when there may be no caller.
    pub(super) fn unchecked(kernel: &'a mut Kernel, root: &Dentry) -> Self {
        Self {
            kernel,
            root: root.clone(),
            restrictions: 0,
            links: 0,
            checks_permissions: false,
            finds_only_known: false,
        }
    }

    pub(super) fn dentry(
        &mut self,
        start: Dentry,
        path: &[u8],
        follows_last: bool,
    ) -> Result<Dentry> {
        let (dir, name) = self.descend(start, path)?;
        let mut dentry = self.step(&dir, name)?.ok_or(Errno::ENOENT)?;
        let has_final_slash = path.ends_with(b"/");
        if follows_last || has_final_slash {
            dentry = self.follow(dir, dentry)?;
        }
        if has_final_slash && !dentry.is_dir() { Err(Errno::ENOTDIR.into()) } else { Ok(dentry) }
    }

    pub(super) fn last(&mut self, start: Dentry, path: &[u8]) -> Result<Last> {
        let (dir, name) = self.descend(start, path)?;
        Ok(Last { dir, name: name.into(), has_final_slash: path.ends_with(b"/") })
    }

    /// Goes to the directory that holds the last component, which the caller may search.
    fn descend<'p>(&mut self, start: Dentry, path: &'p [u8]) -> Result<(Dentry, &'p [u8])> {
        let mut dir = start;
        if path.starts_with(b"/") {
            self.forbid(RESOLVE_BENEATH, Errno::EXDEV)?;
            dir = self.cross(&dir, self.root.clone())?;
        }
        let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
        let last = names.next_back().unwrap_or_default();
        loop {
            if !dir.is_dir() {
                return Err(Errno::ENOTDIR.into());
            }
            if self.checks_permissions {
                dir.require(self.kernel.credentials(), Access::EXECUTE)?;
            }
            let Some(name) = names.next() else { return Ok((dir, last)) };
            let next = self.step(&dir, name)?.ok_or(Errno::ENOENT)?;
            dir = self.follow(dir, next)?;
        }
    }

    pub(super) fn step(&mut self, dir: &Dentry, name: &[u8]) -> Result<Option<Dentry>> {
        self.step_for(dir, name, Look::Whole)
    }

    pub(super) fn step_for(
        &mut self,
        dir: &Dentry,
        name: &[u8],
        look: Look,
    ) -> Result<Option<Dentry>> {
        let next = match name {
            b"" | b"." => Some(dir.clone()),
            b".." if dir.is_same_file(&self.root) => {
                self.forbid(RESOLVE_BENEATH, Errno::EXDEV)?;
                Some(dir.clone())
            }
            b".." => {
                self.kernel.filesystem.parent_in(&self.root, dir).or_else(|| Some(dir.clone()))
            }
            _ if self.finds_only_known => dir.known_child(name),
            // What `/proc` holds depends on who asks.
            _ if !self.checks_permissions && matches!(dir.body, Body::Pseudo(_)) => None,
            _ => dir.child(self.kernel, name)?,
        };
        if self.checks_permissions {
            super::sharing::on_lookup(self.kernel, (dir, name), next.as_ref(), look);
        }
        let mounted = self.kernel.filesystem.mounted_in(&self.root, dir, name);
        mounted.or(next).map(|next| self.cross(dir, next)).transpose()
    }

    /// Goes on from a dentry in `dir`, if that is a link.
    pub(super) fn follow(&mut self, dir: Dentry, dentry: Dentry) -> Result<Dentry> {
        if dentry.kind() != S_IFLNK {
            return Ok(dentry);
        }
        self.count_link()?;
        if let Body::Pseudo(pseudo) = &dentry.body
            && let Some(target) = pseudo.jump(self.kernel)?
        {
            self.forbid(RESOLVE_NO_MAGICLINKS, Errno::ELOOP)?;
            self.forbid(RESOLVE_BENEATH | RESOLVE_IN_ROOT, Errno::EXDEV)?;
            return self.cross(&dir, target);
        }
        let target = dentry.link_target(self.kernel)?;
        self.dentry(dir, &target, true)
    }

    pub(super) fn count_link(&mut self) -> Result<(), Errno> {
        self.forbid(RESOLVE_NO_SYMLINKS, Errno::ELOOP)?;
        self.links += 1;
        if self.links > MAX_LINKS { Err(Errno::ELOOP) } else { Ok(()) }
    }

    fn cross(&self, from: &Dentry, to: Dentry) -> Result<Dentry> {
        if self.restrictions & RESOLVE_NO_XDEV != 0 && from.mount_id() != to.mount_id() {
            return Err(Errno::EXDEV.into());
        }
        Ok(to)
    }

    fn forbid(&self, restriction: u32, errno: Errno) -> Result<(), Errno> {
        if self.restrictions & restriction != 0 { Err(errno) } else { Ok(()) }
    }
}

fn node_at(kernel: &mut Kernel, fd: Fd) -> Result<Dentry> {
    if fd == Fd::WORKING_DIRECTORY {
        return Ok(kernel.fs_context().directory.clone());
    }
    let file = kernel.process().descriptors.get(fd)?.file;
    Ok(super::dentry_of(kernel, file))
}
