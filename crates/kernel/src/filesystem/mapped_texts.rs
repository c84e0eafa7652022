//! Tells the [hooks](Hooks::on_binary) what processes have stored into files through mappings.
//!
//! A store makes no call, so the pages that a process has made dirty are read as they are when it ends, or
//! when their file's last mapping goes. Mappings of tmpfs are shared memory, and are left out as pipes are.

use core::ops::Range;

use rangemap::RangeSet;

use super::dentry::Dentry;
use crate::hooks::Destination;
use crate::prelude::*;

const PIECE_BYTES: u64 = 16 << 10;

/// By inode number.
pub type StoredPages = BTreeMap<u64, (Dentry, BTreeMap<Pid, RangeSet<u64>>)>;

/// The caller may store into these `offsets` of `file` from now on.
pub fn note_stores(kernel: &mut Kernel, file: &Dentry, offsets: Range<u64>) {
    if file.is_on_disk() && !offsets.is_empty() {
        let (pid, known) = (kernel.pid(), kernel.filesystem.stored_pages.entry(file.number));
        let (_, writers) = known.or_insert_with(|| (file.clone(), BTreeMap::new()));
        writers.entry(pid).or_default().insert(offsets);
    }
}

/// Tells of the files that nobody has mapped any more, and lets them go.
pub(super) fn hear_unmapped(kernel: &mut Kernel) {
    hear(kernel, |file, _| {
        file.regular()
            .is_none_or(|regular| regular.content.borrow().image.mapped_extent().is_none())
    });
}

/// The processes that are `over` store no more.
pub fn hear_stores(kernel: &mut Kernel, is_over: impl Fn(Pid) -> bool) {
    hear(kernel, |_, writer| is_over(writer));
}

fn hear(kernel: &mut Kernel, is_due: impl Fn(&Dentry, Pid) -> bool) {
    let mut due = Vec::new();
    kernel.filesystem.stored_pages.retain(|_, (file, writers)| {
        let done = writers.extract_if(.., |&writer, _| is_due(file, writer));
        due.extend(done.map(|(writer, pages)| (file.clone(), writer, pages)));
        !writers.is_empty()
    });
    for (file, writer, pages) in due {
        pages.into_iter().for_each(|run| hear_run(kernel, &file, writer, run));
    }
}

fn hear_run(kernel: &mut Kernel, file: &Dentry, writer: Pid, run: Range<u64>) {
    let Some(regular) = file.regular() else { return };
    let (destination, end) = (Destination::Mapping(file.number), run.end.min(file.size()));
    let mut buffer = vec![0; PIECE_BYTES as usize];
    for offset in (run.start..end).step_by(PIECE_BYTES as usize) {
        let piece = &mut buffer[..PIECE_BYTES.min(end - offset) as usize];
        let length = regular.content.borrow_mut().image.peek(kernel.platform, offset, piece);
        kernel.on_binary(writer, destination, &piece[..length.unwrap_or(0)]);
    }
    kernel.on_binary(writer, destination, b"\n");
}
