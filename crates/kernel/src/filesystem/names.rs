//! Changes to the tree: creating, linking, removing and renaming. Checks come in Linux's order, so
//! that a call with two faults gets the same errno.

use linux_raw_sys::general::*;
use tidelock_protocol::world::DiskFault;

use super::content::Content;
use super::folder::Folder;
use super::image::Image;
use super::inode::{Access, Attributes, Body, Inode, Stamp, Volume};
use super::node::Node;
use super::walk::{Last, Walk};
use super::{disk, inotify};
use crate::file::Pipe;
use crate::prelude::*;

/// Names live on the kernel's heap, so a program that makes them for ever must get `ENOSPC`.
pub const MOST_NAMES: u64 = 1 << 20;

/// What to create.
pub enum Shape {
    Regular,
    Folder,
    Link(Vec<u8>),
    /// One of `S_IF*`, and a device number.
    Special(u32, u32),
}

impl Shape {
    /// The one device that anyone may create.
    pub const WHITEOUT: Self = Self::Special(S_IFCHR, 0);
}

pub fn create(kernel: &mut Kernel, last: &Last, shape: Shape, permissions: u32) -> Result<Node> {
    require_vacant(kernel, last, matches!(shape, Shape::Folder))?;
    require_writable(kernel, &last.folder)?;
    if matches!(shape, Shape::Special(S_IFCHR, 1..) | Shape::Special(S_IFBLK, _))
        && !kernel.credentials().can(CAP_MKNOD)
    {
        return Err(Errno::EPERM.into());
    }
    let inode = new_inode(kernel, &last.folder, shape, permissions);
    Ok(attach(kernel, last, inode))
}

/// A file with no name, as for `O_TMPFILE`.
pub(super) fn create_nameless(
    kernel: &mut Kernel,
    folder: &Node,
    permissions: u32,
) -> Result<Node> {
    if !matches!(folder.body, Body::Folder(_)) {
        return Err(Errno::EOPNOTSUPP.into());
    }
    require_writable(kernel, folder)?;
    let inode = new_inode(kernel, folder, Shape::Regular, permissions);
    Ok(orphan(kernel, Some(folder), format!("#{}", inode.number).as_bytes(), inode))
}

/// A file outside the tree, as for `memfd_create`.
pub fn create_in_memory(kernel: &mut Kernel, name: &[u8], permissions: u32) -> Node {
    let who = kernel.credentials();
    let owner = (who.uid.filesystem, who.gid.filesystem);
    let attributes = Attributes::new(S_IFREG | permissions, owner, Stamp::now(kernel));
    let inode = Inode::new(
        next_number(kernel),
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

pub fn find_socket(kernel: &mut Kernel, path: &[u8]) -> Result<u64> {
    let node = Walk::find(kernel, Fd::WORKING_DIRECTORY, path, 0)?;
    node.require(kernel, Access::WRITE)?;
    if node.kind() == S_IFSOCK { Ok(node.number) } else { Err(Errno::ECONNREFUSED.into()) }
}

pub fn link(kernel: &mut Kernel, old: &Node, last: &Last) -> Result<()> {
    require_vacant(kernel, last, false)?;
    if old.volume != last.folder.volume {
        return Err(Errno::EXDEV.into());
    }
    require_writable(kernel, &last.folder)?;
    if old.is_folder() {
        return Err(Errno::EPERM.into());
    }
    if old.links() == 0 && !old.awaits_name.get() {
        return Err(Errno::ENOENT.into());
    }
    old.awaits_name.set(false);
    old.change(kernel, |attributes| attributes.links += 1);
    inotify::happened_to_inode(kernel, old, IN_ATTRIB);
    attach(kernel, last, old.inode());
    Ok(())
}

pub fn remove(kernel: &mut Kernel, last: &Last, wants_folder: bool) -> Result<()> {
    match (&last.name[..], wants_folder) {
        (b"" | b"." | b"..", false) => return Err(Errno::EISDIR.into()),
        (b"", true) => return Err(Errno::EBUSY.into()),
        (b".", true) => return Err(Errno::EINVAL.into()),
        (b"..", true) => return Err(Errno::ENOTEMPTY.into()),
        _ => {}
    }
    let node = last.folder.child(kernel, &last.name)?.ok_or(Errno::ENOENT)?;
    if last.has_final_slash && !wants_folder {
        return Err(if node.is_folder() { Errno::EISDIR } else { Errno::ENOTDIR }.into());
    }
    require_removable(kernel, &last.folder, &node, wants_folder)?;
    require_empty(kernel, &node)?;
    set_entry(kernel, last, None);
    last.folder.touch(kernel);
    drop_link(kernel, &node);
    inotify::happened_in(kernel, last, &node, IN_DELETE, 0);
    Ok(())
}

pub fn rename(kernel: &mut Kernel, from: &Last, to: &Last, flags: u32) -> Result<()> {
    let exchanges = flags & RENAME_EXCHANGE != 0;
    let (node, target) = find_both(kernel, from, to, flags)?;
    if target.as_ref().is_some_and(|target| target.is_same_file(&node)) {
        return Ok(());
    }
    require_removable(kernel, &from.folder, &node, node.is_folder())?;
    let last_moved = target.as_ref().filter(|_| exchanges).unwrap_or(&node);
    match &target {
        None => require_writable(kernel, &to.folder)?,
        Some(target) => require_removable(kernel, &to.folder, target, last_moved.is_folder())?,
    }
    if !from.folder.is_same_file(&to.folder) {
        // Moving a folder rewrites its `..`.
        for folder in [&node, last_moved].into_iter().filter(|moved| moved.is_folder()) {
            folder.require(kernel, Access::WRITE)?;
        }
    }
    if let Some(target) = target.as_ref().filter(|_| !exchanges) {
        require_empty(kernel, target)?;
        disk::will_replace(kernel, &node)?;
    }
    set_entry(kernel, from, None);
    relocate(kernel, &node, from, to);
    match target {
        Some(target) if exchanges => relocate(kernel, &target, to, from),
        Some(target) => drop_link(kernel, &target),
        None => {}
    }
    Ok(())
}

/// The node to be renamed and the one in its way, if the move makes sense.
fn find_both(
    kernel: &mut Kernel,
    from: &Last,
    to: &Last,
    flags: u32,
) -> Result<(Node, Option<Node>)> {
    let (exchanges, keeps_target) = (flags & RENAME_EXCHANGE != 0, flags & RENAME_NOREPLACE != 0);
    let fail = |errno: Errno| Err(errno.into());
    if from.folder.volume != to.folder.volume {
        return fail(Errno::EXDEV);
    }
    if !from.is_entry() || !to.is_entry() {
        return fail(if from.is_entry() && keeps_target { Errno::EEXIST } else { Errno::EBUSY });
    }
    let node = from.folder.child(kernel, &from.name)?.ok_or(Errno::ENOENT)?;
    let target = to.folder.child(kernel, &to.name)?;
    let holds =
        |node: &Node, last: &Last| last.folder.ancestry().any(|above| above.is_same_file(node));
    match &target {
        Some(_) if keeps_target => fail(Errno::EEXIST),
        None if exchanges => fail(Errno::ENOENT),
        _ if holds(&node, to) => fail(Errno::EINVAL),
        Some(target) if holds(target, from) => {
            fail(if exchanges { Errno::EINVAL } else { Errno::ENOTEMPTY })
        }
        Some(target) if exchanges && to.has_final_slash && !target.is_folder() => {
            fail(Errno::ENOTDIR)
        }
        _ if !node.is_folder() && (from.has_final_slash || to.has_final_slash && !exchanges) => {
            fail(Errno::ENOTDIR)
        }
        _ => Ok((node, target)),
    }
}

fn relocate(kernel: &mut Kernel, node: &Node, from: &Last, to: &Last) {
    node.move_to(&to.folder, &to.name);
    set_entry(kernel, to, Some(node.clone()));
    node.change(kernel, |_| {});
    from.folder.touch(kernel);
    to.folder.touch(kernel);
    inotify::moved(kernel, node, from, to);
}

/// Every change that a guest makes to a folder's entries comes this way.
fn set_entry(kernel: &mut Kernel, last: &Last, child: Option<Node>) {
    disk::name_will_change(kernel, &last.folder, &last.name);
    last.folder.set_child(&last.name, child);
}

fn next_number(kernel: &mut Kernel) -> u64 {
    // Well above the numbers of pipes and sockets.
    const FIRST: u64 = 1 << 31;
    kernel.filesystem.inodes_created += 1;
    FIRST + kernel.filesystem.inodes_created
}

fn new_inode(kernel: &mut Kernel, folder: &Node, shape: Shape, permissions: u32) -> Rc<Inode> {
    let permissions = permissions & 0o7777 & !kernel.process().place.umask;
    let inherited = folder.mode() & S_ISGID;
    let (mode, body) = match shape {
        Shape::Regular => (S_IFREG | permissions, Content::body(Image::default())),
        Shape::Folder => (S_IFDIR | permissions & 0o1777 | inherited, Folder::body(None)),
        Shape::Link(target) => (S_IFLNK | 0o777, Body::Link(target.into())),
        Shape::Special(S_IFIFO, _) => (S_IFIFO | permissions, Body::Fifo(Pipe::new(kernel))),
        Shape::Special(kind, device) => (kind | permissions, Body::Special(device)),
    };
    let who = kernel.credentials();
    let group = if inherited != 0 { folder.owner().1 } else { who.gid.filesystem };
    let attributes = Attributes::new(mode, (who.uid.filesystem, group), Stamp::now(kernel));
    let inode = Inode::new(next_number(kernel), folder.volume, attributes, body);
    disk::inode_created(kernel, &inode);
    inode
}

fn orphan(kernel: &mut Kernel, parent: Option<&Node>, name: &[u8], inode: Rc<Inode>) -> Node {
    let node = Node::new(parent, name, inode);
    node.mark_removed();
    node.change(kernel, |attributes| attributes.links = 0);
    node
}

fn attach(kernel: &mut Kernel, last: &Last, inode: Rc<Inode>) -> Node {
    let node = Node::new(Some(&last.folder), &last.name, inode);
    set_entry(kernel, last, Some(node.clone()));
    kernel.filesystem.names_added += 1;
    last.folder.touch(kernel);
    inotify::happened_in(kernel, last, &node, IN_CREATE, 0);
    node
}

fn drop_link(kernel: &mut Kernel, node: &Node) {
    node.mark_removed();
    node.change(kernel, |attributes| attributes.links -= 1);
    kernel.filesystem.names_added = kernel.filesystem.names_added.saturating_sub(1);
    inotify::unlinked(kernel, node);
}

fn require_vacant(kernel: &mut Kernel, last: &Last, is_for_folder: bool) -> Result<()> {
    if !last.is_vacant(kernel)? {
        return Err(Errno::EEXIST.into());
    }
    if last.has_final_slash && !is_for_folder || last.folder.volume == Volume::Proc {
        return Err(Errno::ENOENT.into());
    }
    if kernel.filesystem.names_added >= MOST_NAMES {
        return Err(Errno::ENOSPC.into());
    }
    Ok(disk::faults::meet(kernel, &last.folder, DiskFault::Full)?)
}

fn require_writable(kernel: &Kernel, folder: &Node) -> Result<(), Errno> {
    if folder.is_removed() {
        return Err(Errno::ENOENT);
    }
    folder.require(kernel, Access::WRITE | Access::EXECUTE)?;
    if matches!(folder.body, Body::Folder(_)) { Ok(()) } else { Err(Errno::EPERM) }
}

fn require_removable(
    kernel: &Kernel,
    folder: &Node,
    node: &Node,
    wants_folder: bool,
) -> Result<(), Errno> {
    require_writable(kernel, folder)?;
    if folder.mode() & S_ISVTX != 0 && !node.is_callers(kernel) && !folder.is_callers(kernel) {
        return Err(Errno::EPERM);
    }
    match (wants_folder, node.is_folder()) {
        (true, false) => Err(Errno::ENOTDIR),
        (false, true) => Err(Errno::EISDIR),
        _ if node.volume != folder.volume => Err(Errno::EBUSY),
        _ => Ok(()),
    }
}

fn require_empty(kernel: &mut Kernel, node: &Node) -> Result<()> {
    if node.is_folder() && !node.list(kernel)?.is_empty() {
        return Err(Errno::ENOTEMPTY.into());
    }
    Ok(())
}
