//! The files that a host has left as they were installed. No run stores them, but a checker must see them: a
//! replica that has applied nothing would otherwise have no ledger to disagree with the others'.

use linux_raw_sys::general::S_IFMT;
use tidelock_protocol::record::{Event, FileKind};

use super::dentry::Dentry;
use super::inode::Body;
use super::{logs, mounts};
use crate::prelude::*;

/// So much of a made-up file goes into one record.
const RECORD_BYTES: usize = 4096;

/// Looks up all that is below `top`, but for what nobody may read. A bind of the project's own folder keeps
/// to what the host has looked up, and what a checker names: its notes, logs and earlier runs must not become inputs.
pub(super) fn load_all(kernel: &mut Kernel, top: &Dentry) {
    let mut pending = vec![top.clone()];
    while let Some(dir) = pending.pop() {
        if mounts::is_in_project(kernel, &dir) {
            if dir.planned_mount.get().is_some() {
                load_checked_paths(kernel, &dir);
            }
            pending.extend(dir.loaded_children());
        } else {
            pending.extend(children(kernel, &dir, "*"));
        }
    }
}

/// Looks up the entries of `dir` that match `pattern`. Only a star makes it list them.
fn children(kernel: &mut Kernel, dir: &Dentry, pattern: &str) -> Vec<Dentry> {
    if !matches!(dir.body, Body::Dir(_)) || [".", ".."].contains(&pattern) {
        return Vec::new();
    }
    if !pattern.contains('*') {
        return Vec::from_iter(dir.child(kernel, pattern.as_bytes()).ok().flatten());
    }
    let entries = dir.list(kernel).unwrap_or_default().into_iter();
    let matching = entries.filter(|entry| logs::matches(pattern, &entry.name));
    matching.filter_map(|entry| dir.child(kernel, &entry.name).ok()?).collect()
}

/// Looks up what the checkers' paths have after the name of this `bind`, and all below that. The bind itself
/// is never listed, since each run adds a folder to it.
fn load_checked_paths(kernel: &mut Kernel, bind: &Dentry) {
    let place = bind.path();
    let own_name = place.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    let names_bind = |name: &str| name != "*" && logs::matches(name, own_name);
    for path in kernel.plan.checked_paths.clone() {
        let mut names = path.split('/').skip_while(|name| !names_bind(name)).skip(1);
        let Some(first) = names.next().filter(|first| !first.contains('*')) else { continue };
        let mut found = children(kernel, bind, first);
        for name in names {
            found = found.iter().flat_map(|dir| children(kernel, dir, name)).collect();
        }
        while let Some(dir) = found.pop() {
            found.extend(children(kernel, &dir, "*"));
        }
    }
}

/// An input is only named, so it joins the run only if the checker opens it. That goes for a folder of the project
/// too, which is recorded again for each name that the checker must not take from there.
pub(super) fn record(kernel: &mut Kernel, dentry: &Dentry, path: &[u8]) {
    let mode = (dentry.mode() & !S_IFMT) as u16;
    let record = |kernel: &mut Kernel, kind, offset, bytes: &[u8], input: &[u8]| {
        kernel.record_event(Event::Unchanged { path, kind, mode, offset, bytes, input });
    };
    match (&dentry.body, dentry.input()) {
        (Body::Dir(_), _) => {
            let origin = dentry.origin().filter(|_| mounts::is_in_project(kernel, dentry));
            let input = origin.as_ref().map_or(&[][..], |origin| &origin.path);
            record(kernel, FileKind::Directory, 0, b"", input);
            for name in origin.iter().flat_map(|_| dentry.settled_names()) {
                record(kernel, FileKind::Directory, 0, &name, input);
            }
        }
        (Body::Link(target), _) => record(kernel, FileKind::Link, 0, target, b""),
        (_, Some(input)) => record(kernel, FileKind::Regular, dentry.size(), b"", &input),
        (Body::Regular(_), None) => {
            let mut piece = vec![0; RECORD_BYTES];
            for offset in (0..=dentry.size()).step_by(RECORD_BYTES) {
                let length = dentry.read_at(kernel.platform, offset, &mut piece).unwrap_or(0);
                record(kernel, FileKind::Regular, offset, &piece[..length], b"");
            }
        }
        _ => {}
    }
}
