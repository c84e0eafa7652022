//! A process that wakes among thousands finds nothing of its own in the TLB or the caches, and
//! would miss on one page after another. Asking for them all at once lets the misses overlap.
//!
//! One line of each page is enough: fetching the whole heap costs as much as it saves.

use core::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use core::mem::offset_of;

use tidelock_protocol::layout::{HEAP, MAILBOX, PAGE_BYTES};
use tidelock_protocol::mailbox::Mailbox;

use crate::gate;

const LINE_BYTES: u64 = 64;
/// What a host with one small program has.
const HEAP_PAGES: u64 = 16;

pub fn after_waking() {
    // SAFETY: the process has one thread, and nothing else is using the frame.
    let guest = unsafe { *gate::registers() };
    fetch(MAILBOX.address(), 3, LINE_BYTES);
    for queue in [offset_of!(Mailbox, outbox), offset_of!(Mailbox, records)] {
        fetch(MAILBOX.address() + queue as u64, 1, 0);
    }
    fetch(HEAP.start, HEAP_PAGES, PAGE_BYTES);
    // The thread that ran last is likely to run next.
    fetch(guest.rip, 1, 0);
    fetch(guest.rsi, 1, 0);
    fetch(guest.rsp, 8, LINE_BYTES);
    fetch(gate::registers() as u64, 48, LINE_BYTES.wrapping_neg());
}

fn fetch(start: u64, count: u64, stride: u64) {
    for index in 0..count {
        let address = start.wrapping_add(index.wrapping_mul(stride));
        // SAFETY: a prefetch never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address as *const i8) };
    }
}
