//! A process's side of [merging](tidelock_protocol::merging). Its host has paused, so no page changes meanwhile.

use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use linux_raw_sys::general::{CLOCK_THREAD_CPUTIME_ID, MADV_RANDOM, MAP_PRIVATE};
use tidelock_kernel::platform::Protection;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::merging::{NO_HASH, Twin};
use tidelock_protocol::profile::Cost;
use tidelock_protocol::spill::Request;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::linux::{self, attempt, clock_ns};
use crate::memory_file::spill_file;
use crate::process::{space, this};
use crate::{bytes, disturb, first_stores, guard, host, mailbox, parking, profiler};

/// A process that has worked for less than this has few pages, and may be about to end.
const MIN_WORK_NS: i64 = 5_000_000;
/// After a look at its pages, a process works for so many times what it took to hash them.
const WORK_PER_LOOK: i64 = 50;
/// So many pages are shown to the engine at once, and so many are compared at once.
const ROW_PAGES: usize = 1024;
const COMPARED_PAGES: usize = 8;
const PAGE: usize = PAGE_BYTES as usize;

pub fn merge_if_earned() {
    // First stores and guards give pages other real protections than the kernel knows of.
    if this().spill_file.get().is_none() || first_stores::is_on() || guard::are_any_set() {
        return;
    }
    let began_ns = cpu_ns();
    if began_ns < space().merges_at_ns.get().max(if disturb::is_on() { 0 } else { MIN_WORK_NS }) {
        return;
    }
    let (parts, mut merging_ns) = (host::kernel().mergeable_pages(), 0);
    'look: for (pages, protection) in parts {
        for start in pages.clone().step_by(ROW_PAGES * PAGE) {
            if !host::kernel().has_mappings_for_merging() {
                break 'look;
            }
            let twins = find_twins(start..pages.end.min(start + (ROW_PAGES * PAGE) as u64));
            if twins.iter().any(|&word| Twin::from_word(word) != Twin::None) {
                merging_ns -= cpu_ns();
                merge_row(start, &twins, protection);
                merging_ns += cpu_ns();
            }
        }
    }
    let now_ns = cpu_ns();
    space().merges_at_ns.set(now_ns + (now_ns - began_ns - merging_ns) * WORK_PER_LOOK);
}

fn cpu_ns() -> i64 {
    clock_ns(CLOCK_THREAD_CPUTIME_ID as i32)
}

/// `pages` must be the guest's, and readable.
fn bytes_at(pages: Range<u64>) -> &'static [u8] {
    // SAFETY: the kernel has said that they are readable, and no guest runs. A parked one comes back.
    unsafe { core::slice::from_raw_parts(pages.start as _, (pages.end - pages.start) as usize) }
}

/// Returns the word of a [`Twin`] for each page of a `row`, or nothing if none can have one.
fn find_twins(row: Range<u64>) -> Vec<u64> {
    let residency = &mut [0_u8; ROW_PAGES][..(row.end - row.start) as usize / PAGE];
    // SAFETY: it writes a byte for each page.
    let _else_none_is_merged =
        unsafe { attempt!(mincore, row.start, row.end - row.start, residency.as_mut_ptr()) };
    // In a mapping of a file, Linux answers for the file's page.
    let index = |address: u64| (address - row.start) as usize / PAGE;
    parking::for_each_parked(row.clone(), |run| {
        residency[index(run.start)..index(run.end)].fill(0)
    });
    if residency.iter().all(|flags| flags & 1 == 0) {
        return Vec::new();
    }
    let hash = |(page, flags): (&[u8], &u8)| {
        // Zeros may be Linux's one page of them, which takes no memory.
        // SAFETY: it writes nothing.
        let has_data = flags & 1 != 0 && unsafe { bytes::guest_page_has_data(page.as_ptr()) };
        if has_data { xxh3_64(page) } else { NO_HASH }
    };
    let hashes = Vec::from_iter(bytes_at(row).chunks(PAGE).zip(&*residency).map(hash));
    let mut twins = vec![0_u64; hashes.len()];
    mailbox::ask_of_disk(Request::FindTwins, hashes.as_bytes(), twins.as_mut_bytes());
    twins
}

fn merge_row(mut start: u64, twins: &[u64], protection: Protection) {
    for run in twins.chunk_by(|&one, &next| next == one + PAGE_BYTES) {
        let pages = start..start + (run.len() * PAGE) as u64;
        start = pages.end;
        match Twin::from_word(run[0]) {
            Twin::At(offset) if area_has(offset, bytes_at(pages.clone())) => {
                replace(pages, protection, offset);
                profiler::count_many(Cost::MergedPages, run.len() as u64);
            }
            Twin::Wanted(offset) if write_to_area(offset, bytes_at(pages.clone())) => {
                replace(pages, protection, offset);
            }
            _ => {}
        }
    }
}

fn area_has(offset: u64, bytes: &[u8]) -> bool {
    let mut buffer = vec![0; COMPARED_PAGES * PAGE];
    bytes.chunks(buffer.len()).zip((offset..).step_by(buffer.len())).all(|(own, offset)| {
        linux::read_file(spill_file(), offset, &mut buffer[..own.len()]);
        buffer[..own.len()] == *own
    })
}

/// Returns false if the disk has no room.
fn write_to_area(offset: u64, bytes: &[u8]) -> bool {
    // SAFETY: it reads only the slice.
    unsafe {
        attempt!(pwrite64, spill_file(), bytes.as_ptr(), bytes.len(), offset) == Ok(bytes.len())
    }
}

/// The area has the bytes of `pages` at `offset`.
fn replace(pages: Range<u64>, protection: Protection, offset: u64) {
    // SAFETY: the pages are the guest's, and keep their bytes and their protection.
    unsafe { linux::map(pages.clone(), protection.bits(), MAP_PRIVATE, spill_file(), offset) };
    // A fault on a page that Linux has evicted would else read megabytes of other hosts' pages, and evict as many.
    // SAFETY: it changes no byte.
    let _only_costs_speed =
        unsafe { attempt!(madvise, pages.start, pages.end - pages.start, MADV_RANDOM) };
    host::kernel().note_merged(pages);
}
