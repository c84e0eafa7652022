//! The allocator: mimalloc for small blocks, and mappings of their own for large ones.
//!
//! Queues and spooled records are blocks that one worker allocates and another frees, much later,
//! which mimalloc does well. But it reads the clock to decide when to give free pages back to Linux.
//! That is an `rdtsc`, which workers trap (`engine/src/traps.rs`). So it is told to keep its pages,
//! and large blocks, such as whole programs, are kept away from it.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_int, c_long};
use std::io::Write;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicI64, Ordering};

use mimalloc::MiMalloc;
use rustix::mm::{
    Advice, MapFlags, MremapFlags, ProtFlags, madvise, mmap_anonymous, mremap, munmap,
};

use crate::error::Exit;

const LARGE_BYTES: usize = 8 << 20;
/// What the scenario or the history of a run may take, however small its trace is.
const RUN_FLOOR_BYTES: u64 = 1 << 30;
const PAGE_BYTES: usize = 4096;
/// `mi_option_purge_delay`, which the crate doesn't name.
const PURGE_DELAY: c_int = 15;

// SAFETY: they are declared as in `mimalloc.h`, and take any values.
unsafe extern "C" {
    safe fn mi_option_set(option: c_int, value: c_long);
    #[cfg(test)]
    safe fn mi_option_get(option: c_int) -> c_long;
}

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

struct Allocator;

/// To be called before there is a second thread.
pub fn never_purge() {
    mi_option_set(PURGE_DELAY, -1);
    tidelock_engine::memory::THRIFT.get_or_init(|| set_thrift);
}

/// For a keeper, which runs no guests and lives for years. Free pages go back after a second, and new ones are small.
/// That saves a fifth of a large ledger's memory (journal/large-ledgers.md).
#[cfg(feature = "fleet")]
pub fn keep_lean() {
    mi_option_set(PURGE_DELAY, 1000);
    let _only_costs_memory = rustix::thread::disable_transparent_huge_pages(true);
}

/// While the engine is short of memory, free pages go back at once, which takes no clock, and new ones are small.
fn set_thrift(is_on: bool) {
    mi_option_set(PURGE_DELAY, if is_on { 0 } else { -1 });
    let _only_costs_memory = rustix::thread::disable_transparent_huge_pages(is_on);
}

/// How much more may be allocated, or [`NO_LIMIT`], which is never written to.
static LEFT_BYTES: AtomicI64 = AtomicI64::new(NO_LIMIT);
const NO_LIMIT: i64 = i64::MAX;

/// From now on, to hold more than `bytes` of new memory ends the command, as bad input does. It is for
/// a command that has no file half written, and gives a stranger's input to code that sets no limits.
pub fn limit_to(bytes: u64) {
    LEFT_BYTES.store(bytes.min(NO_LIMIT as u64 / 2) as i64, Ordering::Relaxed);
}

/// As [`limit_to`], for what is built from the run in `folder`.
pub fn limit_for(folder: &std::path::Path) {
    limit_to(tidelock_untrusted::budget::limit(
        RUN_FLOOR_BYTES,
        tidelock_trace::stored_bytes(folder),
    ));
}

/// `bytes` is negative for memory that is given back.
#[inline]
fn charge(bytes: i64) {
    if LEFT_BYTES.load(Ordering::Relaxed) != NO_LIMIT
        && LEFT_BYTES.fetch_sub(bytes, Ordering::Relaxed) < bytes
    {
        give_up();
    }
}

#[cold]
fn give_up() -> ! {
    // Whatever is allocated on the way out must not come here again.
    LEFT_BYTES.store(NO_LIMIT / 2, Ordering::Relaxed);
    let message = "error: this input asks for memory out of all proportion to its size\n";
    std::io::stderr().write_all(message.as_bytes()).ok();
    std::process::exit(Exit::BadInput as i32)
}

fn is_large(layout: Layout) -> bool {
    layout.size() >= LARGE_BYTES && layout.align() <= PAGE_BYTES
}

fn map_zeros(bytes: usize) -> *mut u8 {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: it makes a mapping at an address of Linux's choosing, and advises on only that.
    unsafe {
        mmap_anonymous(null_mut(), bytes, access, MapFlags::PRIVATE).map_or(null_mut(), |block| {
            let _only_costs_speed = madvise(block, bytes, Advice::LinuxHugepage);
            block.cast()
        })
    }
}

// SAFETY: a block's layout says which of the two made it, and it goes back to the same one.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        charge(layout.size() as i64);
        // SAFETY: the caller's promises are passed on.
        if is_large(layout) { map_zeros(layout.size()) } else { unsafe { MiMalloc.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        charge(layout.size() as i64);
        match is_large(layout) {
            true => map_zeros(layout.size()),
            // SAFETY: the caller's promises are passed on.
            false => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        charge(-(layout.size() as i64));
        // SAFETY: the caller gives up the block.
        unsafe {
            match is_large(layout) {
                true => _ = munmap(block.cast(), layout.size()),
                false => MiMalloc.dealloc(block, layout),
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new layout is valid, and gives up the block if this
        // succeeds. No more is copied than both blocks hold.
        unsafe {
            let new = Layout::from_size_align_unchecked(bytes, old.align());
            if is_large(old) == is_large(new) {
                charge(bytes as i64 - old.size() as i64);
            }
            match (is_large(old), is_large(new)) {
                (false, false) => MiMalloc.realloc(block, old, bytes),
                (true, true) => mremap(block.cast(), old.size(), bytes, MremapFlags::MAYMOVE)
                    .map_or(null_mut(), <*mut _>::cast),
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, old.size().min(bytes));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[test]
fn the_option_with_that_number_is_still_a_delay_of_one_second() {
    assert_eq!(mi_option_get(PURGE_DELAY), 1000);
}

#[test]
fn a_block_keeps_its_bytes_across_the_boundary_in_both_directions() {
    let mut numbers = Vec::new();
    (0..LARGE_BYTES).for_each(|number| numbers.push(number as u32));
    assert!(numbers.iter().copied().eq(0..LARGE_BYTES as u32));
    numbers.truncate(1000);
    numbers.shrink_to_fit();
    assert!(numbers.into_iter().eq(0..1000));
}
