//! Address spaces, and the loader that fills a new one.
//!
//! The kernel picks every address, as Linux would without randomisation, and keeps its own list
//! of mappings. The real process only mirrors that list and is never asked about it, so nothing
//! of the machine's layout, residency or limits can show.

mod advice;
mod code;
mod coverage;
mod dynamic;
mod elf;
mod fault;
mod follow;
mod footprint;
mod generated;
mod growth;
mod lending;
mod listing;
mod load;
mod map;
mod mapping;
mod merged;
mod program;
mod remap;
mod residency;
mod shared;
mod space;
mod spilling;
mod stack;
pub mod stdout;
mod traps;
mod vdso;
mod watch;

pub use advice::{Advice, advise, set_traits};
pub use code::{count_running_program, is_trampolines, send_calls_direct, undo_detour_at};
pub use fault::{Fault, examine_fault};
pub use footprint::{Footprints, footprint_bytes, limit_footprint};
pub use lending::{lend, renew_loans};
pub use listing::{Module, module_at};
pub use load::load;
pub use map::{Placement, map, may_lock, move_break, protect, require_room, unmap};
pub use mapping::{Mapping, VmFlags};
pub use program::{Program, StringRoom, prepare};
pub use remap::{Destination, remap};
pub use residency::{HostResidency, bring_in, count_resident_bytes, free_bytes, update_residency};
pub use shared::{attach, attachments, detach, share_object, share_zeros};
pub use space::AddressSpace;
pub use traps::{Traps, is_trap};
pub use watch::admit_access;

pub use crate::page::{page_down, page_up};
use crate::prelude::*;

/// The memory that a host says it has.
pub const HOST_BYTES: u64 = 16 << 30;

/// What the host's contexts of `io_setup` have asked for together: `fs.aio-nr`.
pub fn aio_events(kernel: &Kernel) -> u64 {
    let contexts = kernel.spaces.in_use().flat_map(|(_, memory)| memory.completions.values());
    contexts.map(|context| context.requested as u64).sum()
}

/// Returns what the host's processes have committed together once they have `added_bytes` more, and notes
/// that if it is a peak.
pub fn measure_host(kernel: &mut Kernel, added_bytes: u64) -> u64 {
    let committed = kernel.spaces.in_use().map(|(_, memory)| memory.committed_bytes());
    let bytes = HOST_BYTES.min(committed.sum::<u64>() + added_bytes);
    kernel.tasks.usage().peak_bytes = kernel.tasks.usage().peak_bytes.max(bytes);
    bytes
}

/// Linux's `oom_badness` of a process that has `bytes`, or `None` if its `oom_score_adj` exempts it.
pub fn oom_badness(bytes: u64, adjustment: i32) -> Option<i64> {
    (adjustment > -1000).then(|| bytes as i64 + i64::from(adjustment) * (HOST_BYTES / 1000) as i64)
}

/// Comes before an answer that depends on which private pages have had a store. Few hosts ever need one, so a run
/// begins without knowing, and then begins again. The record tells replays of one host, which can't.
fn require_first_stores(kernel: &mut Kernel) {
    kernel.platform.require_first_stores();
    record_need_of_first_stores(kernel);
}

fn record_need_of_first_stores(kernel: &mut Kernel) {
    if !core::mem::replace(&mut kernel.spaces.memory_here().needs_first_stores, true) {
        kernel.record_event(tidelock_protocol::record::Event::NeedsFirstStores);
    }
}

/// A copy of this address space as it will be when the handler returns. Give it a thread.
pub fn fork(kernel: &mut Kernel) -> SpaceId {
    growth::recall_rooms(kernel);
    lending::end_loans_of_inherited(kernel.spaces.memory_here());
    let mut copy = kernel.spaces.memory_here().clone();
    copy.loans = Default::default();
    copy.watch = copy.watch.map(|watch| Rc::new(watch.for_child(&mut kernel.footprints)));
    copy.completions.clear();
    copy.pins.clear();
    copy.inherit_residency(kernel.spaces.here());
    (copy.peak_mapped_bytes, copy.peak_committed_bytes) =
        (copy.mapped_bytes(), copy.committed_bytes());
    measure_host(kernel, copy.committed_bytes());
    let work = advice::after_fork(&copy);
    let id = kernel.spaces.fork(copy);
    if let Some(work) = work {
        kernel.spaces.do_in(id, work);
    }
    id
}

/// Unmaps everything in this address space.
pub fn clear(kernel: &mut Kernel) {
    growth::recall_rooms(kernel);
    kernel.platform.unmap_all();
    *kernel.spaces.memory_here() = AddressSpace::default();
    kernel.settle_stores();
    crate::filesystem::release_unmapped(kernel);
}
