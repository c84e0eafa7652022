//! The kernel's heap. It is shared by all of a host's processes, so the allocator's own state
//! lives at its start.

use core::alloc::{GlobalAlloc, Layout};

use talc::TalcCell;
use talc::source::Manual;
use tidelock_protocol::layout::HEAP;

const ALLOCATOR: *mut TalcCell<Manual> = HEAP.start as *mut _;

#[global_allocator]
static SHARED: Shared = Shared;

struct Shared;

/// # Safety
/// Call it once for a host, when [`HEAP`] is mapped and before anything is allocated.
pub unsafe fn create() {
    // SAFETY: the range is mapped, and used for nothing else.
    unsafe {
        ALLOCATOR.write(TalcCell::new(Manual));
        let start = ALLOCATOR.add(1).cast::<u8>();
        (*ALLOCATOR).claim(start, (HEAP.end - start as u64) as usize).expect("the heap is large");
    }
}

// SAFETY: it forwards to an allocator that `create` has made. Only the process whose turn it is
// allocates, and signal handlers that interrupt the shim don't.
unsafe impl GlobalAlloc for Shared {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { (*ALLOCATOR).alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { (*ALLOCATOR).dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe { (*ALLOCATOR).realloc(pointer, layout, bytes) }
    }
}
