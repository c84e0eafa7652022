//! Records when a fault first meets what it is aimed at. One that never does has tested nothing.

use tidelock_protocol::counted::Execution;
use tidelock_protocol::record::{Event, Hold, State};
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::Strike;

use super::orders::tasks::on_miss;
use super::{family, service};
use crate::prelude::*;

/// `fault` has met its target as it began.
pub fn hit(kernel: &mut Kernel, fault: HostFault) {
    kernel.record_event(Event::TargetFound { fault });
}

/// `fault` has begun, and may meet its target for as long as it lasts.
pub fn expect(kernel: &mut Kernel, fault: HostFault) {
    let waiting = &mut kernel.supervisor.faults.awaiting_targets;
    if !waiting.contains(&fault) {
        waiting.push(fault);
    }
}

/// `fault`, which is in force, meets a target.
pub fn meet(kernel: &mut Kernel, fault: HostFault) {
    let waiting = &mut kernel.supervisor.faults.awaiting_targets;
    if waiting.contains(&fault) {
        waiting.retain(|&other| other != fault);
        hit(kernel, fault);
    }
}

/// `strike` has begun, and holds for any process that the service at `place` has while it lasts.
pub fn aim_at_service(kernel: &mut Kernel, place: u32, strike: Strike) {
    if !family::survivors(kernel, place).is_empty() {
        return hit(kernel, strike.fault);
    }
    expect(kernel, strike.fault);
    if !service::view(kernel, place).0.is_pending() {
        on_miss(kernel, strike);
    }
}

/// A kill or a restart has found the service at `place` in service. Before its first start, or while the host has
/// no power, that counts only if the start is put off.
pub fn hit_service(kernel: &mut Kernel, place: u32, fault: HostFault) {
    let faults = &kernel.supervisor.faults;
    let has_effect = match faults.until(HostFault::Crash).max(super::churn::returns_at(kernel)) {
        Some(reboot) => faults.in_force().any(|(other, until)| {
            matches!(other, HostFault::Kill { process, .. } if process == place) && reboot < until
        }),
        None => service::view(kernel, place).0.has_started || faults.hold_on(place).is_some(),
    };
    if has_effect {
        hit(kernel, fault);
    }
}

/// A throttle slows only counted processes. Whether `auto` comes to count the host has a record of its own.
pub fn aim_at_processors(kernel: &mut Kernel, fault: HostFault) {
    let is_slowed = |place| {
        let (own, plan) = service::view(kernel, place);
        plan.execution == Execution::Counted && (own.is_up() || own.is_pending())
    };
    if kernel.supervisor.places().any(is_slowed) {
        hit(kernel, fault);
    }
}

/// The service at `place` enters `state`. A pause may have put its start off, or a limit now has a process.
pub fn on_new_state(kernel: &mut Kernel, place: u32, state: State) {
    let is_met = |fault: &HostFault| match *fault {
        HostFault::Pause { process } => process == place && state == State::HeldDown(Hold::Pause),
        HostFault::MemoryLimit { process, .. } => {
            process == place && service::view(kernel, place).0.is_up()
        }
        _ => false,
    };
    let in_force = kernel.supervisor.faults.in_force().map(|(fault, _)| fault);
    for fault in Vec::from_iter(in_force.filter(is_met)) {
        meet(kernel, fault);
    }
}
