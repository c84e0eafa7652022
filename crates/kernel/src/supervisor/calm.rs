//! Keeps strikes from beginning after the plan's `calm_from`, for the futures of `explain`.
//!
//! Only the run can tell when a strike lands that a line, another host or an order sets off. So that is decided
//! here, as it lands. A strike that is spared leaves no record, and its order is answered as done.

use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Cue, Strike};

use super::service;
use crate::prelude::*;
use crate::signal::Signal;

#[derive(Default)]
pub struct Calm {
    /// The steps of the clock that have no end of their own, and that no other has taken back.
    lasting_steps_ns: Vec<i64>,
}

/// Returns whether `strike`, which is due, is to begin. One that the plan sets for a time always is.
pub fn admit(kernel: &mut Kernel, strike: Strike) -> bool {
    let is_calm = kernel.plan.calm_from.is_some_and(|from| from <= kernel.now);
    if is_calm && strike.cue != Cue::Time && !is_remedy(kernel, strike) {
        return false;
    }
    if let (HostFault::ClockJump { by_ns }, None) = (strike.fault, strike.lasts) {
        let steps = &mut kernel.supervisor.faults.calm.lasting_steps_ns;
        match steps.iter().position(|&step| step == by_ns.saturating_neg()) {
            Some(place) => _ = steps.remove(place),
            None => steps.push(by_ns),
        }
    }
    true
}

/// Whether `strike` does no harm, or ends one that is in force. A correct program may need it.
fn is_remedy(kernel: &Kernel, Strike { fault, lasts, .. }: Strike) -> bool {
    let faults = &kernel.supervisor.faults;
    match fault {
        HostFault::Heal
        | HostFault::Quiet
        | HostFault::Repair
        | HostFault::DropCache
        | HostFault::Sync => true,
        HostFault::Kill { signal, .. } => signal == Signal::SIGCONT.number(),
        HostFault::Restart { process } | HostFault::GracefulRestart { process, .. } => {
            let service = service::view(kernel, process).0;
            !service.is_up() || service.start.frozen_since.is_some() && !faults.pause(process)
        }
        HostFault::ClockJump { by_ns } => {
            lasts.is_none() && faults.calm.lasting_steps_ns.contains(&by_ns.saturating_neg())
        }
        HostFault::ClockSkew { .. } | HostFault::Throttle { .. } => {
            let is_alike =
                |other| core::mem::discriminant(&other) == core::mem::discriminant(&fault);
            lasts.is_none()
                && faults
                    .in_force()
                    .any(|(other, until)| is_alike(other) && until == Instant::NEVER)
        }
        _ => false,
    }
}
