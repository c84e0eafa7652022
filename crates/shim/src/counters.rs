//! Stands in for LLVM's profiling runtime, in the build that `cargo xtask pgo` trains.
//!
//! All processes of a run add to one file, `counters` in the current folder. It holds a table of the
//! targets of indirect calls, and then the compiler's counters. Training uses one worker, so one
//! process runs at a time.

use linux_raw_sys::general::*;

use crate::linux::{self, real};

const ROWS: usize = 1 << 12;
const MAX_PROBES: usize = 64;

#[derive(Clone, Copy)]
#[repr(C)]
struct Row {
    /// The address of the caller's record in `__llvm_prf_data`, or zero in a free row.
    function: u64,
    site: u64,
    target: u64,
    count: u64,
}

#[unsafe(link_section = "call_targets")]
static mut TABLE: [Row; ROWS] = [Row { function: 0, site: 0, target: 0, count: 0 }; ROWS];

#[unsafe(no_mangle)]
static __llvm_profile_runtime: u32 = 0;

// SAFETY: `shim.ld` defines them, and only their addresses are used.
unsafe extern "C" {
    static counters_start: u8;
    static counters_end: u8;
}

/// To be called before the first fork, and before the seccomp filter.
pub fn share() {
    let pages = &raw const counters_start as u64..&raw const counters_end as u64;
    // SAFETY: the pages hold nothing but counters.
    unsafe {
        let file = real!(open, c"counters".as_ptr(), O_RDWR | O_CREAT, 0o600);
        real!(ftruncate, file, pages.end - pages.start);
        linux::map(pages, PROT_READ | PROT_WRITE, MAP_SHARED, file as i32, 0);
        real!(close, file);
    }
}

/// It has counters itself, so it must make no indirect call.
#[unsafe(no_mangle)]
extern "C" fn __llvm_profile_instrument_target(target: u64, function: u64, site: u32) {
    let site = u64::from(site);
    let hash = (function ^ site << 48 ^ target << 20).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    for probe in 0..MAX_PROBES {
        let index = ((hash >> 48) as usize + probe) % ROWS;
        // SAFETY: the index is in the table, and no other process runs.
        let row = unsafe { &mut *(&raw mut TABLE).cast::<Row>().add(index) };
        if row.function == 0 || (row.function, row.site, row.target) == (function, site, target) {
            *row = Row { function, site, target, count: row.count + 1 };
            return;
        }
    }
}

/// The sizes of copies are not profiled.
#[unsafe(no_mangle)]
extern "C" fn __llvm_profile_instrument_memop(_: u64, _: u64, _: u32) {}
