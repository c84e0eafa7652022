//! The files that a host has left as they were installed. No run stores them, but a checker must see them: a
//! replica that has applied nothing would otherwise have no ledger to disagree with the others'.

use linux_raw_sys::general::S_IFMT;
use tidelock_protocol::record::{Event, FileKind};

use super::dentry::Dentry;
use super::inode::Body;
use super::mounts;
use crate::prelude::*;

/// So much of a made-up file goes into one record.
const RECORD_BYTES: usize = 4096;

/// Looks up all that is below `top`, but for what nobody may read. A bind of the project's own folder keeps
/// to what the host has looked up: its notes, logs and earlier runs must not become inputs.
pub(super) fn load_all(kernel: &mut Kernel, top: &Dentry) {
    let mut pending = vec![top.clone()];
    while let Some(dir) = pending.pop() {
        if mounts::is_in_project(kernel, &dir) {
            pending.extend(dir.loaded_children());
        } else if let Body::Dir(_) = dir.body {
            let entries = dir.list(kernel).unwrap_or_default();
            pending.extend(entries.iter().filter_map(|entry| dir.child(kernel, &entry.name).ok()?));
        }
    }
}

/// An input is only named, so it joins the run only if the checker opens it.
pub(super) fn record(kernel: &mut Kernel, dentry: &Dentry, path: &[u8]) {
    let mode = (dentry.mode() & !S_IFMT) as u16;
    let record = |kernel: &mut Kernel, kind, offset, bytes: &[u8], input: &[u8]| {
        kernel.record_event(Event::Unchanged { path, kind, mode, offset, bytes, input });
    };
    match (&dentry.body, dentry.input()) {
        (Body::Dir(_), _) => record(kernel, FileKind::Directory, 0, b"", b""),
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
