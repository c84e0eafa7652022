//! What outlasts a crash of the host, and what outlasts the run.

use linux_raw_sys::general::*;
use tidelock_protocol::record::{Event, FileKind};

use super::Filesystem;
use super::disk;
use super::inode::{Body, Volume};
use super::node::Node;
use crate::prelude::*;

/// The loaded nodes below `top`, by path, each folder before what it holds.
pub(super) fn descendants(top: &Node) -> impl Iterator<Item = Node> + use<> {
    let mut pending: Vec<Node> = top.loaded_children().into_iter().rev().collect();
    core::iter::from_fn(move || {
        let node = pending.pop()?;
        pending.extend(node.loaded_children().into_iter().rev());
        Some(node)
    })
}

fn all_nodes(kernel: &Kernel) -> Vec<Node> {
    kernel.filesystem.top.iter().flat_map(|(root, _)| descendants(root)).collect()
}

/// Leaves what a power cut would: what [`disk`] has kept, and nothing of the file systems that live
/// in memory. No process runs again in this kernel.
pub fn crash(kernel: &mut Kernel) {
    if disk::cut_power(kernel).is_err() {
        kernel.platform.give_up("a file that a guest had changed could no longer be read");
    }
    for node in all_nodes(kernel).iter().filter(|node| node.volume != Volume::Disk) {
        if is_moved_or_new(node) {
            kernel.filesystem.names_added = kernel.filesystem.names_added.saturating_sub(1);
        }
        node.parent().inspect(|parent| parent.forget_child(&node.name()));
    }
}

/// Gives a new kernel the disk of the one that has crashed. Locks, watches and all else that was
/// only in memory stay behind.
pub fn mount(kernel: &mut Kernel, old: Filesystem) {
    let Filesystem { top, disk, inodes_created, names_added, used_bytes, scratch_targets, .. } =
        old;
    let fresh = Filesystem::default();
    kernel.filesystem =
        Filesystem { top, disk, inodes_created, names_added, used_bytes, scratch_targets, ..fresh };
    for node in all_nodes(kernel) {
        node.opens.set(0);
        if let Body::Fifo(pipe) = &node.body {
            pipe.renew(kernel);
        }
    }
}

/// Records what the host wrote in its working directory, at the end of the run, but for what lies
/// too deep for any path to name.
pub fn export(kernel: &mut Kernel) {
    let Some((_, top)) = kernel.filesystem.top.clone() else { return };
    let mut exported_folders = BTreeSet::from([top.number]);
    let has_path = |node: &Node| node.path_below(Some(&top)).len() <= PATH_MAX as usize;
    let moved = load_moved_folders(kernel, &top);
    let has_moved = |node: &Node| node.parent().is_some_and(|it| moved.contains(&it.number));
    for node in descendants(&top).filter(|it| is_written(it) || has_moved(it)).filter(has_path) {
        let missing: Vec<Node> = node
            .ancestry()
            .skip(1)
            .take_while(|folder| exported_folders.insert(folder.number))
            .collect();
        for node in missing.iter().rev().chain([&node]) {
            export_node(kernel, node, &node.path_below(Some(&top))[1..]);
        }
        exported_folders.insert(node.number);
    }
}

/// A folder of the template that was renamed takes along entries that no guest has looked up. This
/// looks them up, and returns the numbers of all folders that are not where the template has them.
fn load_moved_folders(kernel: &mut Kernel, top: &Node) -> BTreeSet<u64> {
    let mut pending: Vec<Node> =
        descendants(top).filter(|node| node.is_folder() && is_written(node)).collect();
    let mut moved = BTreeSet::new();
    while let Some(folder) = pending.pop() {
        if moved.insert(folder.number) {
            // What nobody may read is left out.
            let entries = folder.list(kernel).unwrap_or_default();
            let children = entries.iter().filter_map(|it| folder.child(kernel, &it.name).ok()?);
            pending.extend(children.filter(|child| child.is_folder()));
        }
    }
    moved
}

/// Whether a guest made, moved or changed it. The rest of the template isn't worth storing.
fn is_written(node: &Node) -> bool {
    is_moved_or_new(node)
        || matches!(&node.body, Body::Regular(content) if !content.borrow().image.is_installed())
}

fn is_moved_or_new(node: &Node) -> bool {
    node.parent().is_some_and(|parent| parent.number_of_child(&node.name()) != node.number)
}

fn export_node(kernel: &mut Kernel, node: &Node, path: &[u8]) {
    let mode = (node.mode() & !S_IFMT) as u16;
    let record = |kernel: &mut Kernel, kind, offset, bytes: &[u8]| {
        kernel.record_event(Event::File { path, kind, mode, offset, bytes });
    };
    match &node.body {
        Body::Folder(_) => record(kernel, FileKind::Directory, 0, b""),
        Body::Link(target) => record(kernel, FileKind::Link, 0, target),
        Body::Regular(content) => {
            let image = &mut content.borrow_mut().image;
            let mut end = None;
            // A moved file of the template that nobody may read comes out as a hole.
            let _unreadable = image.for_each_piece(kernel, 0..u64::MAX, |kernel, offset, bytes| {
                record(kernel, FileKind::Regular, offset, bytes);
                end = Some(offset + bytes.len() as u64);
                Ok(())
            });
            if end != Some(image.size()) {
                record(kernel, FileKind::Regular, image.size(), b"");
            }
        }
        Body::Fifo(_) | Body::Special(_) | Body::Made(_) | Body::Foreign(_) => {}
    }
}
