//! A real server was installed long before its first outage, so what it wrote then is on its disk,
//! synced or not. Chaos therefore begins with a `sync` on each host that may fail, and makes another
//! when a process that joins late is first ready. Each is an ordinary strike, and can be written out.

use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Cue, Strike};

use super::readiness;
use crate::prelude::*;

/// Whether all has happened that chaos waits for, apart from a time.
pub fn is_complete(kernel: &Kernel) -> bool {
    let plan = &kernel.plan.chaos;
    plan.after_barrier.is_none_or(|barrier| kernel.supervisor.is_open(barrier))
        && !(plan.spares_first_starts && readiness::awaits_first_sign(kernel))
}

pub fn is_on_disk(kernel: &Kernel) -> bool {
    kernel.supervisor.installed_at <= kernel.now
}

/// Something has happened that chaos may have been waiting for.
pub fn sync_if_complete(kernel: &mut Kernel) {
    let times = kernel.plan.chaos.syncs_installation.zip(kernel.world.fault_origin());
    let Some(((begins, ends), origin)) = times.filter(|_| is_complete(kernel)) else { return };
    // A listed fault comes before all else at its time, and this one must do the same.
    let at = begins.max(origin).max(kernel.now + Span::from_nanos(1));
    if at < ends && is_on_disk(kernel) {
        kernel.supervisor.installed_at = at;
        super::strike_at(
            kernel,
            at,
            Strike { cue: Cue::Time, fault: HostFault::Sync, lasts: None },
        );
    }
}
