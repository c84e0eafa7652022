//! The shim shares an address space with its guest, and nothing checks a guest's loads and stores.
//! So all that the shim remembers while a guest runs lies at a place that the engine draws for each run from
//! time zero, and only what is in use there is accessible. A wild pointer then all but surely faults, and one
//! that hits doesn't hit again in a replay.
//!
//! Only the shim's code and its stack, which keeps nothing between entries, have fixed addresses.

use core::arch::{asm, global_asm};
use core::mem::offset_of;
use core::ops::Range;

use linux_raw_sys::general::*;
use tidelock_protocol::layout::{CATALOG, CODE_BYTES, CONTROL_BLOCK, PAGE_BYTES, RUN_FD, SHIM};
use tidelock_protocol::mailbox::ControlBlock;

use crate::counted;
use crate::linux::{needed, real};
use crate::trap::{SignalContext, SignalInfo};

pub const PIECE_BYTES: u64 = 64 << 10;

global_asm!(
    ".pushsection .rodata.place, \"a\"",
    ".balign {page}",
    ".globl shim_place",
    ".hidden shim_place",
    "shim_place: .zero {page}",
    ".popsection",
    page = const PAGE_BYTES,
);

// SAFETY: the assembly above defines it. It has a page to itself.
unsafe extern "C" {
    /// Assembly needs its name. All other code calls [`at`].
    pub static mut shim_place: u64;
}

/// The first thing that the shim does. It must not call [`at`], nor anything that does.
pub extern "C" fn learn() {
    const PLACE_AT: u64 = CONTROL_BLOCK.offset + offset_of!(ControlBlock, place) as u64;
    let (page, mut place) = (&raw mut shim_place, 0_u64);
    // SAFETY: the page holds nothing else, and nothing is mapped among the places yet.
    unsafe {
        needed!(pread64, RUN_FD, &raw mut place, 8, PLACE_AT);
        needed!(mprotect, page, PAGE_BYTES, PROT_READ | PROT_WRITE);
        page.write_volatile(place);
        needed!(mprotect, page, PAGE_BYTES, PROT_READ | PROT_EXEC);
    }
}

/// The address that is `offset` from the place.
#[inline(always)]
pub fn at(offset: u64) -> u64 {
    let place: u64;
    // SAFETY: it reads a word that never changes once it is drawn.
    unsafe {
        asm!(
            "mov {}, [rip + {}]", out(reg) place, sym shim_place,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    place + offset
}

#[inline(always)]
pub fn range(offsets: Range<u64>) -> Range<u64> {
    at(offsets.start)..at(offsets.end)
}

/// The catalog and the code cache are large, and little of them is ever used. So a piece becomes accessible
/// only when the shim's own code first touches it. Returns whether this signal was for that.
pub fn open_piece(info: &SignalInfo, context: &SignalContext) -> bool {
    let is_in_shim = (SHIM.start..SHIM.start + CODE_BYTES).contains(&context.registers.rip);
    let protection = match info.is_write(context) {
        _ if !is_in_shim => return false,
        true if counted::is_in_cache(info.address) => PROT_READ | PROT_WRITE | PROT_EXEC,
        false if range(CATALOG.offsets()).contains(&info.address) => PROT_READ,
        _ => return false,
    };
    if tidelock_translate::knob(5) && protection != PROT_READ && (info.address - at(tidelock_protocol::layout::CODE_CACHE) < 64 << 20 || (info.address - at(tidelock_protocol::layout::CODE_CACHE)) >> 21 == 128) {
        let start = info.address & !((2 << 20) - 1);
        unsafe { real!(mprotect, start, 2 << 20, protection); real!(madvise, start, 2 << 20, MADV_HUGEPAGE); }
        return true;
    }
    // SAFETY: both consist of whole pieces, and it changes no byte.
    unsafe { real!(mprotect, info.address - info.address % PIECE_BYTES, PIECE_BYTES, protection) };
    true
}
