//! Ends the faults that are in force ahead of their time, for `heal` and `quiet`.

use tidelock_protocol::record::{Hold, State};
use tidelock_protocol::world::HostFault;

use super::service::{self, Phase};
use super::strikes::{self, Strike};
use crate::prelude::*;

/// The caller goes on to end the faults whose time has come, which is now true of them all.
pub fn heal(kernel: &mut Kernel) {
    let now = kernel.now;
    kernel.supervisor.faults.cut_short(now);
    kernel.network.heal(now);
    for place in kernel.supervisor.places() {
        let service = service::service(kernel, place);
        let start = &mut service.start;
        start.stopped_until = start.stopped_until.min(now);
        start.strikes.iter_mut().for_each(|strike| strike.lasting = None);
        for error in [&mut start.disk_error, &mut start.lost_child_to].into_iter().flatten() {
            error.fault_ends = error.fault_ends.min(now);
        }
        if let Phase::Pending { not_before, reason: State::HeldDown(Hold::Disk) } =
            &mut service.phase
        {
            *not_before = now.min(*not_before);
        }
        // A stop that has no end is not among the faults in force.
        if start.frozen_since.is_some() && start.strikes.iter().any(Strike::freezes) {
            strikes::undo_signal(kernel, place, crate::signal::Signal::SIGSTOP.number());
        }
    }
}

/// Whether chaos is to keep away.
#[inline]
pub fn is_quiet(kernel: &Kernel) -> bool {
    kernel.supervisor.faults.is_in_force_or_due(HostFault::Quiet, kernel.now)
}
