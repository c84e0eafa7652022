//! A container's limit on memory. Linux counts the pages that were touched, which only the real machine knows.
//! They are among those that were allocated, so the run is exact until those pass the limit, and stops there.

use super::plan_of;
use crate::prelude::*;
use crate::supervisor::family;

/// The caller's address space is about to have so many committed bytes.
pub fn guard(kernel: &mut Kernel, bytes: u64) {
    let place = kernel.process().origin;
    let Some(limit) = plan_of(kernel, place).and_then(|plan| plan.memory_limit_bytes) else {
        return;
    };
    let (family, growth) = (
        family::survivors(kernel, place),
        bytes.saturating_sub(kernel.spaces.memory_here().committed_bytes()),
    );
    if family.contains(&kernel.pid()) && exceeds(kernel, &family, limit.saturating_sub(growth)) {
        let text = format!("a container has allocated more than its {} MiB", limit >> 20);
        kernel.stop("MemoryLimit", &text);
    }
}

/// Memory that a process shares with its children counts once.
fn exceeds(kernel: &Kernel, family: &[Pid], limit: u64) -> bool {
    let threads = kernel.scheduler.threads().filter(|(_, thread)| family.contains(&thread.pid()));
    let used = Vec::from_iter(threads.map(|(_, thread)| thread.space()));
    let spaces =
        || kernel.spaces.in_use().filter(|(id, _)| used.contains(id)).map(|(_, space)| space);
    let total: u64 = spaces().map(|space| space.committed_bytes()).sum();
    let shared = || spaces().map(|space| space.committed_shared_bytes());
    total > limit && total - shared().sum::<u64>() + shared().max().unwrap_or(0) > limit
}
