//! Changes to the tree: creating, linking, removing and renaming. Checks come in Linux's order, so
//! that a call with two faults gets the same errno.

use linux_raw_sys::general::*;

use super::content::Content;
use super::dentry::Dentry;
use super::directory::Dir;
use super::image::Image;
use super::inode::{Access, Attributes, Body, Inode, Timestamp, Volume};
use super::walk::{Last, Walk};
use super::{Filesystem, disk, inotify, logs, room};
use crate::file::Pipe;
use crate::prelude::*;

/// What to create.
pub enum Shape {
    Regular,
    Dir,
    Link(Vec<u8>),
    /// One of `S_IF*`, and a device number.
    Special(u32, u32),
}

impl Shape {
    /// The one device that anyone may create.
    pub const WHITEOUT: Self = Self::Special(S_IFCHR, 0);

    /// Whether ext4 gives it a block from the start.
    fn needs_block(&self) -> bool {
        /// A shorter target of a link fits in its inode.
        const LONG_TARGET_BYTES: usize = 60;
        match self {
            Self::Dir => true,
            Self::Link(target) => target.len() >= LONG_TARGET_BYTES,
            Self::Regular | Self::Special(..) => false,
        }
    }
}

pub fn create(kernel: &mut Kernel, last: &Last, shape: Shape, permissions: u32) -> Result<Dentry> {
    require_vacant(kernel, last, matches!(shape, Shape::Dir))?;
    require_writable(kernel, &last.dir)?;
    if matches!(shape, Shape::Special(S_IFCHR, 1..) | Shape::Special(S_IFBLK, _))
        && !kernel.credentials().can(CAP_MKNOD)
    {
        return Err(Errno::EPERM.into());
    }
    if shape.needs_block() {
        room::require_metadata_block(kernel, &last.dir)?;
    }
    let inode = new_inode(kernel, &last.dir, shape, permissions);
    Ok(attach(kernel, last, inode))
}

/// A file with no name, as for `O_TMPFILE`.
pub(super) fn create_nameless(
    kernel: &mut Kernel,
    dir: &Dentry,
    permissions: u32,
) -> Result<Dentry> {
    if !matches!(dir.body, Body::Dir(_)) {
        return Err(Errno::EOPNOTSUPP.into());
    }
    require_writable(kernel, dir)?;
    let inode = new_inode(kernel, dir, Shape::Regular, permissions);
    Ok(orphan(kernel, Some(dir), format!("#{}", inode.number).as_bytes(), inode))
}

/// A file outside the tree, as for `memfd_create`.
pub fn create_in_memory(kernel: &mut Kernel, name: &[u8], permissions: u32) -> Dentry {
    let who = kernel.credentials();
    let owner = (who.uid.filesystem, who.gid.filesystem);
    let attributes = Attributes::new(S_IFREG | permissions, owner, Timestamp::now(kernel));
    let inode = Inode::new(
        next_number(&mut kernel.filesystem),
        Volume::Memory,
        attributes,
        Content::body(Image::default()),
    );
    orphan(kernel, None, name, inode)
}

pub fn bind_socket(kernel: &mut Kernel, path: &[u8]) -> Result<u64> {
    let last = Walk::find_last(kernel, Fd::WORKING_DIRECTORY, path)?;
    match create(kernel, &last, Shape::Special(S_IFSOCK, 0), 0o777) {
        Err(Error::Errno(Errno::EEXIST)) => Err(Errno::EADDRINUSE.into()),
        created => Ok(created?.number),
    }
}

pub enum SocketFile {
    /// A guest has made it with `bind`, and it has this inode number.
    Bound(u64),
    SystemLog,
}

pub fn find_socket(kernel: &mut Kernel, path: &[u8]) -> Result<SocketFile> {
    let dentry = Walk::find(kernel, Fd::WORKING_DIRECTORY, path, 0)?;
    dentry.require(kernel.credentials(), Access::WRITE)?;
    match dentry.kind() {
        // The lower layer has no sockets, and the layout has only the one.
        S_IFSOCK if !dentry.is_made_by_guest() => Ok(SocketFile::SystemLog),
        S_IFSOCK => Ok(SocketFile::Bound(dentry.number)),
        _ => Err(Errno::ECONNREFUSED.into()),
    }
}

pub fn link(kernel: &mut Kernel, old: &Dentry, last: &Last) -> Result<()> {
    require_vacant(kernel, last, false)?;
    if old.mount_id() != last.dir.mount_id() {
        return Err(Errno::EXDEV.into());
    }
    require_writable(kernel, &last.dir)?;
    if old.is_dir() {
        return Err(Errno::EPERM.into());
    }
    if old.links() == 0 && !old.awaits_name.get() {
        return Err(Errno::ENOENT.into());
    }
    old.awaits_name.set(false);
    super::sharing::on_link(kernel, old);
    old.change(kernel, |attributes| attributes.links += 1);
    inotify::happened_to_inode(kernel, old, IN_ATTRIB);
    attach(kernel, last, old.inode());
    Ok(())
}

pub fn remove(kernel: &mut Kernel, last: &Last, wants_dir: bool) -> Result<()> {
    match (&last.name[..], wants_dir) {
        (b"" | b"." | b"..", false) => return Err(Errno::EISDIR.into()),
        (b"", true) => return Err(Errno::EBUSY.into()),
        (b".", true) => return Err(Errno::EINVAL.into()),
        (b"..", true) => return Err(Errno::ENOTEMPTY.into()),
        _ => {}
    }
    let dentry = last.dir.child(kernel, &last.name)?.ok_or(Errno::ENOENT)?;
    if last.has_final_slash && !wants_dir {
        return Err(if dentry.is_dir() { Errno::EISDIR } else { Errno::ENOTDIR }.into());
    }
    require_removable(kernel, &last.dir, &dentry, wants_dir)?;
    require_empty(kernel, &dentry)?;
    set_entry(kernel, last, None);
    last.dir.touch(kernel);
    drop_link(kernel, &dentry);
    inotify::happened_in(kernel, last, &dentry, IN_DELETE, 0);
    Ok(())
}

pub fn rename(kernel: &mut Kernel, from: &Last, to: &Last, flags: u32) -> Result<()> {
    let exchanges = flags & RENAME_EXCHANGE != 0;
    let (dentry, target) = find_both(kernel, from, to, flags)?;
    super::hard_links::join(kernel, &dentry);
    if target.as_ref().is_some_and(|target| target.is_same_file(&dentry)) {
        return Ok(super::hard_links::require_one_identity(kernel, &dentry)?);
    }
    require_removable(kernel, &from.dir, &dentry, dentry.is_dir())?;
    let last_moved = target.as_ref().filter(|_| exchanges).unwrap_or(&dentry);
    match &target {
        None => require_writable(kernel, &to.dir)?,
        Some(target) => require_removable(kernel, &to.dir, target, last_moved.is_dir())?,
    }
    if !from.dir.is_same_file(&to.dir) {
        // Moving a directory rewrites its `..`.
        for dir in [&dentry, last_moved].into_iter().filter(|moved| moved.is_dir()) {
            dir.require(kernel.credentials(), Access::WRITE)?;
        }
    }
    if let Some(target) = target.as_ref().filter(|_| !exchanges) {
        require_empty(kernel, target)?;
        disk::will_replace(kernel, &dentry)?;
    }
    super::sharing::before_move(kernel, &dentry);
    super::sharing::before_move(kernel, last_moved);
    set_entry(kernel, from, None);
    relocate(kernel, &dentry, from, to);
    match target {
        Some(target) if exchanges => relocate(kernel, &target, to, from),
        Some(target) => drop_link(kernel, &target),
        None => {}
    }
    Ok(())
}

/// The dentry to be renamed and the one in its way, if the move makes sense.
fn find_both(
    kernel: &mut Kernel,
    from: &Last,
    to: &Last,
    flags: u32,
) -> Result<(Dentry, Option<Dentry>)> {
    let (exchanges, keeps_target) = (flags & RENAME_EXCHANGE != 0, flags & RENAME_NOREPLACE != 0);
    let fail = |errno: Errno| Err(errno.into());
    if from.dir.mount_id() != to.dir.mount_id() {
        return fail(Errno::EXDEV);
    }
    if !from.is_entry() || !to.is_entry() {
        return fail(if from.is_entry() && keeps_target { Errno::EEXIST } else { Errno::EBUSY });
    }
    let dentry = from.dir.child(kernel, &from.name)?.ok_or(Errno::ENOENT)?;
    let target = to.dir.child(kernel, &to.name)?;
    let holds =
        |dentry: &Dentry, last: &Last| last.dir.ancestry().any(|above| above.is_same_file(dentry));
    match &target {
        Some(_) if keeps_target => fail(Errno::EEXIST),
        None if exchanges => fail(Errno::ENOENT),
        _ if holds(&dentry, to) => fail(Errno::EINVAL),
        Some(target) if holds(target, from) => {
            fail(if exchanges { Errno::EINVAL } else { Errno::ENOTEMPTY })
        }
        Some(target) if exchanges && to.has_final_slash && !target.is_dir() => fail(Errno::ENOTDIR),
        _ if !dentry.is_dir() && (from.has_final_slash || to.has_final_slash && !exchanges) => {
            fail(Errno::ENOTDIR)
        }
        _ => Ok((dentry, target)),
    }
}

fn relocate(kernel: &mut Kernel, dentry: &Dentry, from: &Last, to: &Last) {
    dentry.move_to(&to.dir, &to.name);
    set_entry(kernel, to, Some(dentry.clone()));
    dentry.change(kernel, |_| {});
    from.dir.touch(kernel);
    to.dir.touch(kernel);
    inotify::moved(kernel, dentry, from, to);
    logs::on_name(kernel, dentry);
}

/// Every change that a guest makes to a directory's entries comes this way.
fn set_entry(kernel: &mut Kernel, last: &Last, child: Option<Dentry>) {
    disk::name_will_change(kernel, &last.dir, &last.name);
    last.dir.set_child(&last.name, child);
}

/// Makes `name` in `dir` for another host that shares it. No process is its maker, and no watch hears of it.
pub(super) fn add_unseen(
    kernel: &mut Kernel,
    dir: &Dentry,
    name: &[u8],
    (mode, owner): (u32, (u32, u32)),
    body: Body,
) -> Option<Dentry> {
    if !dir.is_dir() || kernel.filesystem.names_added >= room::total_names(kernel) {
        return None;
    }
    let attributes = Attributes::new(mode, owner, Timestamp::now(kernel));
    let number = next_number(&mut kernel.filesystem);
    let file = Dentry::new(Some(dir), name, Inode::new(number, dir.volume, attributes, body));
    disk::inode_created(kernel, &file);
    disk::name_will_change(kernel, dir, name);
    dir.set_child(name, Some(file.clone()));
    kernel.filesystem.names_added += 1;
    dir.touch(kernel);
    Some(file)
}

/// The same to remove the `file` with that name, and all below it.
pub(super) fn remove_unseen(kernel: &mut Kernel, dir: &Dentry, name: &[u8], file: &Dentry) {
    for child in file.loaded_children() {
        remove_unseen(kernel, file, &child.name(), &child);
    }
    disk::name_will_change(kernel, dir, name);
    dir.set_child(name, None);
    dir.touch(kernel);
    drop_link(kernel, file);
}

pub(super) fn next_number(filesystem: &mut Filesystem) -> u64 {
    // Well above the numbers of pipes and sockets.
    const FIRST: u64 = 1 << 31;
    filesystem.inodes_created += 1;
    FIRST + filesystem.inodes_created
}

fn new_inode(kernel: &mut Kernel, dir: &Dentry, shape: Shape, permissions: u32) -> Rc<Inode> {
    let permissions = permissions & 0o7777 & !kernel.fs_context().umask;
    let inherited = dir.mode() & S_ISGID;
    let (mode, body) = match shape {
        Shape::Regular => (S_IFREG | permissions, Content::body(Image::default())),
        Shape::Dir => (S_IFDIR | permissions & 0o1777 | inherited, Dir::body(None)),
        Shape::Link(target) => (S_IFLNK | 0o777, Body::Link(target.into())),
        Shape::Special(S_IFIFO, _) => {
            (S_IFIFO | permissions, Body::Fifo(Pipe::new(&mut kernel.waits)))
        }
        Shape::Special(kind, device) => (kind | permissions, Body::Special(device)),
    };
    let who = kernel.credentials();
    let group = if inherited != 0 { dir.owner().1 } else { who.gid.filesystem };
    let mut attributes = Attributes::new(mode, (who.uid.filesystem, group), Timestamp::now(kernel));
    attributes.flags = dir.attributes.get().flags & super::ioctl::INHERITED_FLAGS;
    let inode = Inode::new(next_number(&mut kernel.filesystem), dir.volume, attributes, body);
    disk::inode_created(kernel, &inode);
    inode
}

fn orphan(kernel: &mut Kernel, parent: Option<&Dentry>, name: &[u8], inode: Rc<Inode>) -> Dentry {
    let dentry = Dentry::new(parent, name, inode);
    dentry.mark_removed();
    dentry.change(kernel, |attributes| attributes.links = 0);
    dentry
}

fn attach(kernel: &mut Kernel, last: &Last, inode: Rc<Inode>) -> Dentry {
    let dentry = Dentry::new(Some(&last.dir), &last.name, inode);
    set_entry(kernel, last, Some(dentry.clone()));
    kernel.filesystem.names_added += 1;
    last.dir.touch(kernel);
    inotify::happened_in(kernel, last, &dentry, IN_CREATE, 0);
    logs::on_name(kernel, &dentry);
    dentry
}

pub(super) fn drop_link(kernel: &mut Kernel, dentry: &Dentry) {
    dentry.mark_removed();
    dentry.change(kernel, |attributes| attributes.links -= 1);
    kernel.filesystem.names_added = kernel.filesystem.names_added.saturating_sub(1);
    inotify::unlinked(kernel, dentry);
}

fn require_vacant(kernel: &mut Kernel, last: &Last, is_for_dir: bool) -> Result<()> {
    if !last.is_vacant(kernel)? {
        return Err(Errno::EEXIST.into());
    }
    if last.has_final_slash && !is_for_dir || last.dir.volume == Volume::Proc {
        return Err(Errno::ENOENT.into());
    }
    Ok(room::require_name(kernel, &last.dir)?)
}

fn require_writable(kernel: &mut Kernel, dir: &Dentry) -> Result<(), Errno> {
    if dir.is_removed() {
        return Err(Errno::ENOENT);
    }
    dir.require_writable_mount(kernel)?;
    dir.require(kernel.credentials(), Access::WRITE | Access::EXECUTE)?;
    if matches!(dir.body, Body::Dir(_)) { Ok(()) } else { Err(Errno::EPERM) }
}

fn require_removable(
    kernel: &mut Kernel,
    dir: &Dentry,
    dentry: &Dentry,
    wants_dir: bool,
) -> Result<(), Errno> {
    require_writable(kernel, dir)?;
    if dir.mode() & S_ISVTX != 0 && !dentry.is_callers(kernel) && !dir.is_callers(kernel) {
        return Err(Errno::EPERM);
    }
    let mounted = kernel.filesystem.mounted_in(&kernel.fs_context().root, dir, &dentry.name());
    match (wants_dir, dentry.is_dir()) {
        (true, false) => Err(Errno::ENOTDIR),
        (false, true) => Err(Errno::EISDIR),
        _ if dentry.is_mount_root() || !dentry.is_child_of(dir) || mounted.is_some() => {
            Err(Errno::EBUSY)
        }
        _ => Ok(()),
    }
}

fn require_empty(kernel: &mut Kernel, dentry: &Dentry) -> Result<()> {
    if !dentry.is_dir() {
        return Ok(());
    }
    super::sharing::on_emptiness(kernel, dentry);
    if dentry.list(kernel)?.is_empty() { Ok(()) } else { Err(Errno::ENOTEMPTY.into()) }
}
