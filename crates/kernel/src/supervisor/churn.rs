//! Takes the host away and brings it back, by the absences in its plan.
//!
//! An absence holds every service down, as a power cut does. But it is no fault: nothing heals it, it waits for
//! no `faults_after`, and it leaves no record of a strike. The host has power only while neither holds it down.
//!
//! A host that stops gets all of its grace. If it needs more than the absence, it comes back late, and has none of
//! the absences that were to begin meanwhile.

use tidelock_protocol::record::Event;
use tidelock_protocol::world::lifecycle::{Absence, Leaving};
use tidelock_protocol::world::strike::Cue;

use super::{absence, faults, service, strikes};
use crate::filesystem::disk;
use crate::prelude::*;

/// After its last process has stopped, a host stays on for this long, so that their last packets get out.
/// It is half of the absence if that is less.
const TIME_TO_HALT: Span = Span::from_secs(1);
/// A host that halts too late to be back in time is off for this long.
const LEAST_TIME_OFF: Span = Span::from_millis(1);

#[derive(Default)]
pub struct Churn {
    /// The place in the plan of the absence that is under way, or that comes next.
    next: usize,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Present,
    /// Its processes have been asked to end.
    Stopping {
        halts_at: Instant,
    },
    Away {
        until: Instant,
    },
}

impl Churn {
    pub fn has_left(&self) -> bool {
        self.stage != Stage::Present
    }

    /// Whether the host must have no power.
    pub fn is_away(&self) -> bool {
        matches!(self.stage, Stage::Away { .. })
    }
}

fn state(kernel: &mut Kernel) -> &mut Churn {
    &mut kernel.supervisor.faults.churn
}

fn upcoming(kernel: &Kernel) -> Option<Absence> {
    kernel.plan.absences.get(kernel.supervisor.faults.churn.next).copied()
}

/// When the host comes back, if it has left. While it is stopping, that is the latest time.
pub fn returns_at(kernel: &Kernel) -> Option<Instant> {
    match kernel.supervisor.faults.churn.stage {
        Stage::Present => None,
        Stage::Stopping { halts_at } => Some(return_after(upcoming(kernel)?, halts_at)),
        Stage::Away { until } => Some(until),
    }
}

fn return_after(absence: Absence, halt: Instant) -> Instant {
    if halt < absence.until { absence.until } else { halt + LEAST_TIME_OFF }
}

pub fn next_event(kernel: &Kernel) -> Instant {
    upcoming(kernel).map_or(Instant::NEVER, |absence| match kernel.supervisor.faults.churn.stage {
        Stage::Present => absence.from,
        Stage::Stopping { halts_at } => halts_at,
        Stage::Away { until } => until,
    })
}

pub fn reconcile(kernel: &mut Kernel) {
    let Some(absence) = upcoming(kernel) else { return };
    let now = kernel.now;
    if state(kernel).stage == Stage::Present && absence.from <= now {
        leave(kernel, absence);
    }
    if let Stage::Stopping { halts_at } = state(kernel).stage {
        if halts_at <= now || !kernel.supervisor.is_powered {
            halt(kernel, absence);
        } else if kernel.supervisor.services.iter().all(|service| !service.is_up()) {
            let wait = TIME_TO_HALT.min((absence.until - absence.from) / 2);
            state(kernel).stage = Stage::Stopping { halts_at: halts_at.min(now + wait) };
        }
    }
    if matches!(state(kernel).stage, Stage::Away { until } if until <= now) {
        let next = kernel.plan.absences.partition_point(|absence| absence.from < now);
        *state(kernel) = Churn { next, stage: Stage::Present };
        kernel.record_event(Event::Returns { is_new: absence.renews_identity });
        faults::power_on(kernel);
    }
}

/// A process is ending, which may be the last that the host waits for.
pub fn on_exit(kernel: &mut Kernel) {
    if matches!(state(kernel).stage, Stage::Stopping { .. }) {
        super::wake_at(kernel, kernel.now);
    }
}

fn leave(kernel: &mut Kernel, absence: Absence) {
    kernel.record_event(Event::Leaves { crashes: absence.leaving == Leaving::Crash });
    let Leaving::Stop { signal, grace } = absence.leaving else { return halt(kernel, absence) };
    state(kernel).stage = Stage::Stopping { halts_at: absence.halts_by };
    for place in kernel.supervisor.places() {
        let own = service::view(kernel, place).0;
        if own.is_up() && !own.is_shut_down {
            strikes::restart_gracefully(kernel, place, signal, grace);
        }
    }
}

fn halt(kernel: &mut Kernel, absence: Absence) {
    let until = return_after(absence, kernel.now);
    state(kernel).stage = Stage::Away { until };
    if core::mem::take(&mut kernel.supervisor.is_powered) {
        if absence.leaving != Leaving::Crash {
            disk::sync_all(kernel);
        }
        kernel.supervisor.faults.silent_since = kernel.now;
        faults::power_off(kernel, Cue::Time);
    }
    absence::begin(kernel, if absence.renews_identity { Instant::NEVER } else { until });
    if absence.renews_identity {
        faults::lose_disk(kernel);
        if let Some(address) = faults::next_address(kernel) {
            faults::move_to(kernel, address);
        }
    }
}
