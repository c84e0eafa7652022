//! The kernel's heap. It is shared by all of a host's processes, so the allocator's own state
//! lives at its start. A pack's hosts all use one heap, which is private and in huge pages.
//!
//! Only the part that is in use is accessible, so that a guest's wild pointer into the rest faults.

use core::alloc::{GlobalAlloc, Layout};
use core::cell::Cell;
use core::mem::MaybeUninit;
use core::ops::Range;
use core::ptr::NonNull;

use linux_raw_sys::general::{MAP_ANONYMOUS, MAP_PRIVATE, PROT_READ, PROT_WRITE};
use linux_raw_sys::prctl::PR_SET_THP_DISABLE;
use talc::TalcCell;
use talc::base::Talc;
use talc::base::binning::Binning;
use talc::source::Source;
use tidelock_protocol::layout::{HEAP, HUGE_PAGE_BYTES, PAGE_BYTES};
use tidelock_protocol::parking::HEAP_LIST;

use crate::linux::{self, real};
use crate::parking::shared_heap;
use crate::process::this;
use crate::{memory_file, pack, place};

/// The heap is made accessible in steps of this size.
const STEP_BYTES: u64 = 1 << 20;
/// A gap of this many pages has at least two whole ones.
const MIN_GAP_PAGES: usize = 4;

struct Header {
    allocator: TalcCell<Growing>,
    /// How much is allocated, and the most that has been since the heap last gave pages back.
    used_bytes: Cell<usize>,
    peak_bytes: Cell<usize>,
    accessible_bytes: Cell<u64>,
    parking: shared_heap::Shared,
}

const _: () = assert!(size_of::<Header>() as u64 <= PAGE_BYTES, "only one page is never parked");

#[inline(always)]
fn header() -> *mut Header {
    place::at(HEAP.start) as *mut Header
}

/// Another of the host's processes may have grown the heap. Call it whenever one has had the turn.
pub fn catch_up() {
    // SAFETY: `create` has written it.
    open(unsafe { (*header()).accessible_bytes.get() });
    shared_heap::hold();
}

#[inline(always)]
pub fn parking() -> &'static shared_heap::Shared {
    // SAFETY: `create` has written it, and it is no part of the allocator.
    unsafe { &(*header()).parking }
}

fn open(bytes: u64) {
    let old_bytes = this().heap_bytes.get();
    if bytes > old_bytes {
        let start = place::at(HEAP.start + old_bytes);
        // SAFETY: it is the heap's, and changes no byte.
        unsafe { real!(mprotect, start, bytes - old_bytes, PROT_READ | PROT_WRITE) };
        this().heap_bytes.set(bytes);
    }
}

#[global_allocator]
static SHARED: Shared = Shared;

struct Shared;

/// The allocator writes at the end of what it has. At the end of [`HEAP`] that would cost every
/// host a page, and each of its processes two page tables.
#[derive(Debug)]
struct Growing {
    end: Option<NonNull<u8>>,
}

// SAFETY: it allocates nothing.
unsafe impl Source for Growing {
    fn acquire<B: Binning>(talc: &mut Talc<Self, B>, layout: Layout) -> Result<(), ()> {
        let (heap, start) =
            (place::range(HEAP.start..HEAP_LIST), header().wrapping_add(1).cast::<u8>());
        let end = talc.source.end.map_or(start, NonNull::as_ptr) as u64;
        let needed_end = end + (layout.size() + layout.align()) as u64;
        let new_end = match pack::is_packed() {
            true => (needed_end + PAGE_BYTES).next_multiple_of(HUGE_PAGE_BYTES),
            false => {
                let ample_end = needed_end + (end - heap.start) / 8;
                ample_end.max(end + PAGE_BYTES).next_multiple_of(PAGE_BYTES)
            }
        };
        if new_end > heap.end {
            linux::fail(format_args!(
                "out of memory: one host's pipes, sockets and names take {} GiB; \
                 look for a program that grows without end",
                (HEAP.end - HEAP.start) >> 30
            ));
        }
        let bytes = (new_end - heap.start).next_multiple_of(STEP_BYTES);
        // SAFETY: `create` has written it, and it is no part of the allocator.
        unsafe { (*header()).accessible_bytes.set(bytes) };
        open(bytes);
        if pack::is_packed() {
            touch_as_huge_page(new_end - HUGE_PAGE_BYTES);
        }
        // SAFETY: the range is mapped, and used for nothing else.
        talc.source.end = Some(unsafe {
            match talc.source.end {
                Some(end) => talc.extend(end, new_end as *mut u8),
                None => talc.claim(start, new_end as usize - start.addr()).ok_or(())?,
            }
        });
        Ok(())
    }
}

/// Huge pages are off for the process, or a machine that always uses them would give one to every
/// guest's stack. The rest of a large block gets small pages, if it is ever touched.
fn touch_as_huge_page(address: u64) {
    if address > place::at(HEAP.start) {
        // SAFETY: the allocator has not been given that part of the heap yet.
        unsafe {
            real!(prctl, PR_SET_THP_DISABLE, 0);
            ((address + HUGE_PAGE_BYTES - 1) as *mut u8).write_volatile(0);
            real!(prctl, PR_SET_THP_DISABLE, 1);
        }
    }
}

/// # Safety
/// Call it once for a host or a pack, when [`HEAP`] is mapped and before anything is allocated.
pub unsafe fn create() {
    open(STEP_BYTES);
    let allocator = TalcCell::new(Growing { end: None });
    let (accessible_bytes, parking) = (STEP_BYTES.into(), shared_heap::Shared::new());
    let (used_bytes, peak_bytes) = Default::default();
    // SAFETY: the range is mapped, and used for nothing else.
    unsafe {
        header().write(Header { allocator, used_bytes, peak_bytes, accessible_bytes, parking });
    }
}

/// Frees the real memory of the free pages, if the heap has lately held over `slack_bytes` more than it does. Not for a pack.
///
/// The allocator doesn't list its gaps, so each is allocated whole, and they are all freed at the end.
pub fn give_back_beyond(slack_bytes: usize) {
    /// Begins each block that is taken meanwhile.
    struct Taken {
        layout: Layout,
        earlier: Option<NonNull<Taken>>,
    }
    const PAGE: usize = PAGE_BYTES as usize;
    // SAFETY: `create` has written it, and nothing else allocates until this returns.
    let Header { allocator, used_bytes, peak_bytes, .. } = unsafe { &mut *header() };
    if peak_bytes.get() - used_bytes.get() <= slack_bytes {
        return;
    }
    peak_bytes.set(used_bytes.get());
    let (talc, mut latest) = (allocator.get_mut(), None);
    let of_pages =
        |count: usize| Layout::array::<[u64; PAGE / 8]>(count).expect("it fits the heap");
    let most_pages = this().heap_bytes.get() as usize / PAGE;
    // SAFETY: each block is used only within its layout, and is freed with that.
    unsafe {
        while let Some(block) = talc.try_allocate(of_pages(MIN_GAP_PAGES)) {
            let mut pages = MIN_GAP_PAGES;
            for more in (0..=most_pages.ilog2()).rev().map(|bit| 1 << bit) {
                if talc.try_grow_in_place(block.as_ptr(), of_pages(pages), (pages + more) * PAGE) {
                    pages += more;
                }
            }
            block
                .cast()
                .write(Taken { layout: of_pages(pages), earlier: latest.replace(block.cast()) });
            let start = block.addr().get() - header().addr();
            let first_page = (start + size_of::<Taken>()).next_multiple_of(PAGE);
            memory_file::erase(first_page as u64..((start / PAGE + pages) * PAGE) as u64);
        }
        while let Some(block) = latest {
            let Taken { layout, earlier } = block.read();
            talc.deallocate(block.cast().as_ptr(), layout);
            latest = earlier;
        }
    }
}

#[inline(always)]
fn count(freed_bytes: usize, taken_bytes: usize) {
    // SAFETY: `create` has written them, and they are no part of the allocator.
    let (used, peak) = unsafe { (&(*header()).used_bytes, &(*header()).peak_bytes) };
    used.set(used.get() - freed_bytes + taken_bytes);
    if taken_bytes > 0 {
        peak.set(peak.get().max(used.get()));
    }
}

/// Makes so many `bytes` accessible, for the engine to fill from a snapshot.
pub fn reopen(bytes: u64, is_pack: bool) {
    open(bytes);
    for number in (0..bytes / HUGE_PAGE_BYTES).filter(|_| is_pack) {
        touch_as_huge_page(place::at(HEAP.start) + number * HUGE_PAGE_BYTES);
    }
}

/// Gives `build` a private heap of its own at `place`. What it allocates is inherited by the processes
/// that are forked from this one, and must never be freed.
pub fn allocate_for_good(place: Range<u64>, build: fn()) {
    let (protection, flags) = (PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    let allocator = header() as u64..(header().wrapping_add(1) as u64).next_multiple_of(PAGE_BYTES);
    let bytes = (place.end - place.start) as usize;
    // SAFETY: the place is not in use yet. If there is no heap yet, it is later mapped over the
    // allocator. If there is, nobody uses it until its header is back.
    unsafe {
        if this().heap_bytes.get() == 0 {
            linux::map(allocator, protection, flags, -1, 0);
        }
        linux::map(place.clone(), protection, flags, -1, 0);
        let mut talc = TalcCell::new(Growing { end: None });
        talc.get_mut().claim(place.start as *mut u8, bytes).expect("the place is large");
        let own = (&raw mut (*header()).allocator).cast::<MaybeUninit<TalcCell<Growing>>>();
        let usual = own.replace(MaybeUninit::new(talc));
        build();
        own.write(usual);
    }
}

// SAFETY: it forwards to an allocator that `create` has made. Only the process whose turn it is
// allocates, and signal handlers that interrupt the shim don't.
unsafe impl GlobalAlloc for Shared {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(0, layout.size());
        // SAFETY: as above.
        unsafe { (*header()).allocator.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(layout.size(), 0);
        // SAFETY: as above.
        unsafe { (*header()).allocator.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count(layout.size(), bytes);
        // SAFETY: as above.
        unsafe { (*header()).allocator.realloc(pointer, layout, bytes) }
    }
}
