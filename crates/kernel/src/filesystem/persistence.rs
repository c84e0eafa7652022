//! What outlasts a crash of the host, and what outlasts the run.

use linux_raw_sys::general::*;
use tidelock_protocol::record::{Event, FileKind};

use super::dentry::Dentry;
use super::inode::{Body, Volume};
use super::unread::Part;
use super::{Filesystem, containers, context, disk, logs, mounts, sharing, unchanged};
use crate::prelude::*;

/// What is kept from outside the working directory is stored under this name in it. If a guest has
/// taken the name, underscores are added.
const KEPT_DIR: &[u8] = b"rootfs";

/// The loaded dentries below `top`, by path, each directory before what it holds.
pub(super) fn descendants(top: &Dentry) -> impl Iterator<Item = Dentry> + use<> {
    let mut pending: Vec<Dentry> = top.loaded_children().into_iter().rev().collect();
    core::iter::from_fn(move || {
        let dentry = pending.pop()?;
        pending.extend(dentry.loaded_children().into_iter().rev());
        Some(dentry)
    })
}

pub(super) fn all_dentries(filesystem: &Filesystem) -> Vec<Dentry> {
    let of_host = filesystem.top.iter().flat_map(|(root, _)| descendants(root));
    of_host.chain(filesystem.files_of_containers(0)).collect()
}

/// Leaves what a power cut would: what [`disk`] has kept, and nothing of the file systems that live
/// in memory. No process runs again in this kernel.
pub fn crash(kernel: &mut Kernel) {
    sharing::record_looks(kernel);
    logs::flush(kernel);
    (0..kernel.plan.processes.len() as u32).for_each(|place| containers::discard(kernel, place));
    sharing::record_loss(kernel, lose_unsaved);
}

fn lose_unsaved(kernel: &mut Kernel) {
    if disk::cut_power(kernel).is_err() {
        kernel.platform.give_up("a file that a guest had changed could no longer be read");
    }
    let mut in_memory = all_dentries(&kernel.filesystem);
    in_memory.retain(|dentry| dentry.volume != Volume::Disk);
    discard(kernel, in_memory);
}

/// Takes the files out of their directories, and frees their names.
pub(super) fn discard(kernel: &mut Kernel, files: Vec<Dentry>) {
    for dentry in &files {
        if is_moved_or_new(dentry) {
            kernel.filesystem.names_added = kernel.filesystem.names_added.saturating_sub(1);
        }
        dentry.parent().inspect(|parent| parent.forget_child(&dentry.name()));
    }
}

/// Gives a new kernel the disk of the one that has crashed. Locks, watches and all else that was
/// only in memory stay behind.
pub fn mount(kernel: &mut Kernel, old: Filesystem) {
    let Filesystem { top, disk, inodes_created, names_added, room, scratch_targets, .. } = old;
    let (mounts, logs) = (old.mounts, old.logs);
    let fresh = Filesystem { mounts, logs, ..Filesystem::new(kernel.filesystem.pseudo_roots) };
    kernel.filesystem =
        Filesystem { top, disk, inodes_created, names_added, room, scratch_targets, ..fresh };
    mounts::remount(kernel);
    for dentry in all_dentries(&kernel.filesystem) {
        dentry.opens.set(0);
        disk::cold::evict_all(&dentry);
        dentry
            .regular()
            .inspect(|it| it.content.borrow_mut().writeback_errors = Default::default());
        if let Body::Fifo(pipe) = &dentry.body {
            pipe.renew(&mut kernel.waits);
        }
    }
}

/// At the end of the run, records what the host wrote in its working directory, and what the plan keeps
/// from elsewhere.
pub fn export(kernel: &mut Kernel) {
    sharing::record_looks(kernel);
    let Some((root, _)) = kernel.filesystem.top.clone() else {
        if kernel.plan.has_checker {
            let (_root, top) = mounts::build_root(kernel);
            export_working_directory(kernel, top);
        }
        return;
    };
    logs::flush(kernel);
    logs::record_unmatched(kernel);
    let top = context::working_directory(kernel);
    match top.clone() {
        Some(top) => export_working_directory(kernel, top),
        None => kernel.platform.warn("its working directory is gone, so none of that is stored"),
    }
    export_root(kernel, &root, top, "");
}

/// Stores the logs and kept files below `root`, but for those in the working directory, which is `top`.
/// Their paths get this `prefix`.
pub(super) fn export_root(kernel: &mut Kernel, root: &Dentry, top: Option<Dentry>, prefix: &str) {
    if kernel.plan.kept.is_empty() && kernel.plan.logs.is_empty() {
        return;
    }
    let mut kept_dir = KEPT_DIR.to_vec();
    while top.as_ref().is_some_and(|top| top.loaded_child(&kept_dir).is_some()) {
        kept_dir.push(b'_');
    }
    if kept_dir != KEPT_DIR {
        let name = String::from_utf8_lossy(&kept_dir);
        kernel
            .platform
            .warn(&format!("it has a `rootfs` of its own, so kept files are in `{name}`"));
    }
    kept_dir.extend(prefix.bytes());
    export_kept(kernel, root, top.as_ref(), &kept_dir);
}

/// Records below `kept_dir` what the plan keeps from outside the working directory, which is `top`. Of what is
/// unchanged there, a checker gets what the scenario has put there or the host has looked up, since a pattern may
/// fit the whole machine.
fn export_kept(kernel: &mut Kernel, root: &Dentry, top: Option<&Dentry>, kept_dir: &[u8]) {
    let patterns = [&kernel.plan.kept[..], &kernel.plan.logs].concat();
    let is_named = |dentry: Dentry| {
        let path = dentry.path();
        patterns.iter().any(|pattern| logs::matches(pattern, &path))
    };
    let is_kept = |dentry: &Dentry| {
        dentry.path().len() <= PATH_MAX as usize
            && top.is_none_or(|top| dentry.ancestry().all(|above| above.number != top.number))
            && dentry.ancestry().any(is_named)
    };
    let (moved, has_checker) = (load_moved_dirs(kernel, root), kernel.plan.has_checker);
    if has_checker {
        let mounts = descendants(root).filter(|dentry| dentry.planned_mount.get().is_some());
        mounts.filter(is_kept).for_each(|mount| unchanged::load_all(kernel, &mount));
    }
    // Of the files that a pod's trees have at one path, one is stored, and a written one comes first.
    let mut all = Vec::from_iter(
        descendants(root).chain(kernel.filesystem.files_of_containers(kernel.plan.main_place())),
    );
    if kernel.plan.is_pod {
        all.sort_by_cached_key(|dentry| (dentry.path(), !is_written(dentry)));
        all.dedup_by_key(|dentry| dentry.path());
    }
    for dentry in all {
        let is_stored = is_written(&dentry) || is_in(&dentry, &moved);
        if (is_stored || has_checker && dentry.volume.stores_files()) && is_kept(&dentry) {
            let record = if is_stored { export_node } else { unchanged::record };
            record(kernel, &dentry, &[kept_dir, &dentry.path()].concat());
        }
    }
}

/// Leaves out what lies too deep for any path to name.
fn export_working_directory(kernel: &mut Kernel, top: Dentry) {
    let mut exported_dirs = BTreeSet::from([top.number]);
    let has_path = |dentry: &Dentry| dentry.path_below(Some(&top)).len() <= PATH_MAX as usize;
    let moved = load_moved_dirs(kernel, &top);
    let is_stored = |dentry: &Dentry| is_written(dentry) || is_in(dentry, &moved);
    for dentry in descendants(&top).filter(is_stored).filter(has_path) {
        let missing: Vec<Dentry> =
            dentry.ancestry().skip(1).take_while(|dir| exported_dirs.insert(dir.number)).collect();
        for dentry in missing.iter().rev().chain([&dentry]) {
            export_node(kernel, dentry, &dentry.path_below(Some(&top))[1..]);
        }
        exported_dirs.insert(dentry.number);
    }
    if kernel.plan.has_checker {
        unchanged::load_all(kernel, &top);
        for dentry in descendants(&top).filter(|dentry| !is_stored(dentry)).filter(has_path) {
            unchanged::record(kernel, &dentry, &dentry.path_below(Some(&top))[1..]);
        }
    }
}

/// A directory of the template that was renamed takes along entries that no guest has looked up. This
/// looks them up, and returns the numbers of all directories that are not where the template has them.
fn load_moved_dirs(kernel: &mut Kernel, top: &Dentry) -> BTreeSet<u64> {
    let all = descendants(top).chain([top.clone()]);
    let mut pending = Vec::from_iter(all.filter(|dentry| dentry.is_dir() && is_written(dentry)));
    let mut moved = BTreeSet::new();
    while let Some(dir) = pending.pop() {
        if moved.insert(dir.number) {
            // What nobody may read is left out.
            let entries = dir.list(kernel).unwrap_or_default();
            let children = entries.iter().filter_map(|it| dir.child(kernel, &it.name).ok()?);
            pending.extend(children.filter(|child| child.is_dir()));
        }
    }
    moved
}

fn is_in(dentry: &Dentry, dirs: &BTreeSet<u64>) -> bool {
    dentry.parent().is_some_and(|parent| dirs.contains(&parent.number))
}

/// Whether a guest made, moved or changed it. The rest of the template isn't worth storing.
pub(super) fn is_written(dentry: &Dentry) -> bool {
    is_moved_or_new(dentry)
        || matches!(&dentry.body, Body::Regular(content) if !content.borrow().image.is_installed())
}

fn is_moved_or_new(dentry: &Dentry) -> bool {
    dentry.parent().is_some_and(|parent| parent.number_of_child(&dentry.name()) != dentry.number)
}

fn export_node(kernel: &mut Kernel, dentry: &Dentry, path: &[u8]) {
    let mode = (dentry.mode() & !S_IFMT) as u16;
    let record = |kernel: &mut Kernel, kind, offset, bytes: &[u8]| {
        kernel.recorder.record_file(kernel.now, Event::File { path, kind, mode, offset, bytes });
    };
    match &dentry.body {
        Body::Dir(_) => record(kernel, FileKind::Directory, 0, b""),
        Body::Link(target) => record(kernel, FileKind::Link, 0, target),
        Body::Regular(content) => {
            let image = &mut content.borrow_mut().image;
            let mut end = None;
            let _never_fails =
                image.for_each_piece(kernel, 0..u64::MAX, |kernel, offset, bytes| {
                    record(kernel, FileKind::Regular, offset, bytes);
                    end = Some(offset + bytes.len() as u64);
                    Ok(())
                });
            if end != Some(image.size()) {
                record(kernel, FileKind::Regular, image.size(), b"");
            }
            for Part { bytes, original, start } in image.unread_in(0..u64::MAX) {
                let (offset, length, input) =
                    (bytes.start, bytes.end - bytes.start, &original.path);
                kernel.record_event(Event::Unread { offset, length, input, input_offset: start });
            }
        }
        Body::Fifo(_) | Body::Special(_) | Body::Pseudo(_) | Body::Foreign(_) => {}
    }
}
