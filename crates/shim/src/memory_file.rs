//! The real files behind a host's files: its memory file, and the run's [spill file](tidelock_protocol::spill).

use alloc::vec::Vec;
use core::ops::Range;
use core::sync::atomic::Ordering::Relaxed;

use linux_raw_sys::general::{FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, O_RDWR, SEEK_DATA};
use syscalls::Errno;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::{Page, Slot};
use tidelock_protocol::spill::{Account, BATCH_PAGES, MEMORY_FILE_BYTES, Request, SpilledPage};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::linux::{self, attempt, blame_machine, real};
use crate::process::{host, this};
use crate::{disturb, doorbell, mailbox};

fn account() -> &'static Account {
    &doorbell::control_block().spill
}

/// Comes before the filter, which allows no file to be opened.
pub fn open_spill_file() {
    this().spill_file.set(linux::open_engines_file(account().fd.load(Relaxed), O_RDWR));
}

pub fn spill_file() -> i32 {
    this().spill_file.get().expect("a process with no spill file spills nothing")
}

/// The descriptor and the real offset for one of the kernel's.
pub fn locate(offset: u64) -> (i32, u64) {
    if let Some(offset) = offset.checked_sub(MEMORY_FILE_BYTES) {
        return (spill_file(), offset);
    }
    let fd = host().memory_file.get().unwrap_or_else(linux::create_memory_file);
    host().memory_file.set(Some(fd));
    (fd, offset)
}

pub fn read(offset: u64, into: &mut [u8]) {
    let (fd, offset) = locate(offset);
    linux::read_file(fd, offset, into);
}

pub fn write(offset: u64, from: &[u8]) {
    let ((fd, offset), mut done) = (locate(offset), 0);
    while let rest @ [_, ..] = &from[done..] {
        // SAFETY: it reads only the slice, and the kernel's extents lie beyond the heap.
        done += unsafe { real!(pwrite64, fd, rest.as_ptr(), rest.len(), offset + done as u64) };
    }
}

pub fn skip_hole(offset: u64) -> u64 {
    let (fd, real_offset) = locate(offset);
    // SAFETY: it touches no memory, and nothing uses the position that it moves.
    match unsafe { attempt!(lseek, fd, real_offset, SEEK_DATA) } {
        Ok(data) => offset + (data as u64 - real_offset),
        Err(Errno::ENXIO) => u64::MAX,
        Err(_) => offset,
    }
}

pub fn erase(bytes: Range<u64>) {
    let ((fd, offset), punch) = (locate(bytes.start), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE);
    // SAFETY: the kernel's extents lie beyond the heap.
    unsafe { real!(fallocate, fd, punch, offset, bytes.end - bytes.start) };
}

pub fn count_bytes(more: i64) {
    host().file_bytes.update(|bytes| bytes.wrapping_add_signed(more));
    account().held_bytes.fetch_add(more as u64, Relaxed);
}

pub fn wants_spill() -> bool {
    let Account { held_bytes, allowed_bytes, share_bytes, .. } = account();
    let is_over = host().file_bytes.get() > share_bytes.load(Relaxed)
        && held_bytes.load(Relaxed) > allowed_bytes.load(Relaxed);
    (is_over || disturb::wants_spill(host().file_bytes.get())) && this().spill_file.get().is_some()
}

pub fn spill_common_files() {
    fn is_common(sample: &[u8]) -> bool {
        let mut answer = 0_u64;
        mailbox::ask_of_disk(Request::FindFile, xxh3_64(sample).as_bytes(), answer.as_mut_bytes());
        answer != 0
    }
    if host().file_bytes.get() > 0 && this().spill_file.get().is_some() {
        crate::host::kernel().spill_common_files(is_common);
    }
}

pub fn spill(pages: &[u8]) -> Vec<Option<SpilledPage>> {
    let words = &mut [[0; 2]; BATCH_PAGES][..pages.len() / PAGE_BYTES as usize];
    mailbox::ask_of_disk(Request::Store, pages, words.as_mut_bytes());
    words.iter().copied().map(SpilledPage::from_words).collect()
}

pub fn read_spilled(spilled: SpilledPage, offset: usize, into: &mut [u8]) {
    let [mut stored, mut page]: [Page; 2] = [[0; _]; _];
    let stored = &mut stored[..spilled.slot().bytes.into()];
    linux::read_file(spill_file(), spilled.slot().offset(), stored);
    if !Slot::decode(stored, &mut page) || xxh3_64(&page) != spilled.hash {
        blame_machine(format_args!(
            "a page of a file came back damaged; check this machine's disk"
        ));
    }
    into.copy_from_slice(&page[offset..][..into.len()]);
}

pub fn release_spilled(pages: &[SpilledPage]) {
    let words = Vec::from_iter(pages.iter().map(|page| page.to_words()));
    mailbox::ask_of_disk(Request::Release, words.as_bytes(), &mut []);
}

pub fn open_window(bytes: u64) -> Option<u64> {
    let mut offset = 0_u64;
    mailbox::ask_of_disk(Request::OpenWindow, bytes.as_bytes(), offset.as_mut_bytes());
    (offset != 0).then_some(MEMORY_FILE_BYTES + offset)
}

pub fn close_window(bytes: Range<u64>) {
    let offsets = [bytes.start, bytes.end].map(|offset| offset - MEMORY_FILE_BYTES);
    mailbox::ask_of_disk(Request::CloseWindow, offsets.as_bytes(), &mut []);
}
