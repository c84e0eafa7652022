//! `F_NOTIFY`, the forerunner of inotify: an open directory signals its owner when something happens
//! in it. It hears of events from [`super::inotify`], and so speaks in its terms.

use linux_raw_sys::general::*;

use super::Filesystem;
use super::dentry::Dentry;
use crate::file::owner;
use crate::prelude::*;

/// A rename within one directory, for which inotify has no event.
pub(super) const RENAMED: u32 = 1 << 28;

const EVENTS: [(u32, u32); 6] = [
    (DN_ACCESS, IN_ACCESS),
    (DN_MODIFY, IN_MODIFY),
    (DN_CREATE, IN_CREATE | IN_MOVED_TO),
    (DN_DELETE, IN_DELETE | IN_MOVED_FROM),
    (DN_RENAME, RENAMED),
    (DN_ATTRIB, IN_ATTRIB),
];

pub struct Notice {
    file: FileId,
    /// The table of descriptors from which it was asked for.
    table: u64,
    dir: u64,
    /// `DN_*`.
    wanted: u32,
}

pub fn request(kernel: &mut Kernel, fd: Fd, file: FileId, wanted: u32) -> SyscallResult {
    let table = kernel.process().table_id;
    if wanted & !DN_MULTISHOT == 0 {
        on_close(&mut kernel.filesystem, file, table);
        return Ok(0);
    }
    let dir = super::dentry_of(kernel, file);
    if !dir.is_dir() {
        return Err(Errno::ENOTDIR.into());
    }
    owner::adopt(kernel, file, fd);
    let notices = &mut kernel.filesystem.notices;
    match notices.iter_mut().find(|notice| (notice.file, notice.table) == (file, table)) {
        Some(notice) => notice.wanted |= wanted,
        None => notices.push(Notice { file, table, dir: dir.number, wanted }),
    }
    Ok(0)
}

pub(super) fn happened(kernel: &mut Kernel, dir: &Dentry, event: u32) {
    let Some((kind, _)) = EVENTS.iter().find(|(_, events)| events & event != 0) else { return };
    let mut told = Vec::new();
    kernel.filesystem.notices.retain(|notice| {
        let is_told = notice.dir == dir.number && notice.wanted & kind != 0;
        told.extend(is_told.then_some(notice.file));
        !is_told || notice.wanted & DN_MULTISHOT != 0
    });
    told.into_iter().for_each(|file| owner::send_message(kernel, file));
}

pub fn on_close(filesystem: &mut Filesystem, file: FileId, table: u64) {
    filesystem.notices.retain(|notice| (notice.file, notice.table) != (file, table));
}

pub fn on_release(filesystem: &mut Filesystem, file: FileId) {
    filesystem.notices.retain(|notice| notice.file != file);
}
