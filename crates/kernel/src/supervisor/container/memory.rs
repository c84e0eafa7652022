//! Which address spaces count against a container's limit on memory.

use super::plan_of;
use crate::prelude::*;
use crate::task::Owner;

/// The caller is about to commit memory.
pub fn on_growth(kernel: &mut Kernel) {
    let (place, owner) = (kernel.process().origin, kernel.process().owner);
    let limit = plan_of(kernel, place).and_then(|plan| plan.memory_limit_bytes);
    if let Some(limit) = limit.filter(|_| matches!(owner, Owner::Service | Owner::Exec(_))) {
        crate::memory::limit_footprint(kernel, place, limit);
    }
}
