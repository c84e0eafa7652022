//! The faults that are in force on a host, and those that are coming. [`effects`] has what their beginnings and ends do.

mod effects;

use tidelock_protocol::record::{Event, Hold};
use tidelock_protocol::world::strike::{Cue, Strike};
use tidelock_protocol::world::{HostFault, TimedFault};

use self::effects::{begin, end};
pub use self::effects::{
    begin_part, lose_disk, move_to, next_address, power_off, power_on, record,
};
use super::calm;
use crate::prelude::*;

#[derive(Default)]
pub struct Faults {
    /// In order of time. Of those that tie, the ones that were set for that time come first.
    coming: VecDeque<(Instant, Strike)>,
    /// Oldest first, each with its end.
    in_force: Vec<(HostFault, Instant)>,
    /// A sync has failed since the last boot, so the page cache may show what the disk lacks.
    pub has_lost_pages: bool,
    /// The faults that have begun, and have met no [target](targets) yet.
    pub awaiting_targets: Vec<HostFault>,
    /// How often the host has taken another address.
    pub(super) moves: usize,
    /// When a crash last took its power.
    pub silent_since: Instant,
    /// Its neighbours have been told of an [`absence`], and not of its end.
    pub is_known_absent: bool,
    pub calm: calm::Calm,
    /// It is no fault, but holds services down and takes the power as one does.
    pub churn: super::churn::Churn,
}

impl Faults {
    /// Oldest first, each with its end.
    #[inline]
    pub fn in_force(&self) -> impl Iterator<Item = (HostFault, Instant)> {
        self.in_force.iter().copied()
    }

    /// The oldest fault that keeps the process at `place` from starting.
    pub fn hold_on(&self, place: u32) -> Option<Hold> {
        if self.churn.has_left() {
            return Some(Hold::Away);
        }
        self.in_force.iter().find_map(|&(fault, _)| match fault {
            HostFault::Crash => Some(Hold::PowerCut),
            HostFault::Kill { process, .. } if process == place => Some(Hold::Kill),
            HostFault::Pause { process } if process == place => Some(Hold::Pause),
            _ => None,
        })
    }

    pub fn pause(&self, place: u32) -> bool {
        self.any(|fault| fault == HostFault::Pause { process: place })
    }

    /// When the last of the faults like `fault` ends, if any is in force.
    pub fn until(&self, fault: HostFault) -> Option<Instant> {
        self.in_force.iter().filter(|it| it.0 == fault).map(|it| it.1).max()
    }

    pub fn keep(&mut self, fault: HostFault, until: Instant) {
        self.in_force.push((fault, until));
    }

    /// Ends those kills of the process at `place` that have no end of their own.
    pub fn lift_lasting_kills(&mut self, place: u32) {
        self.in_force.retain(|&(fault, until)| {
            until < Instant::NEVER
                || !matches!(fault, HostFault::Kill { process, .. } if process == place)
        });
    }

    /// Has all that is in force end `now`, but for a quiet period.
    pub fn cut_short(&mut self, now: Instant) {
        let others = self.in_force.iter_mut().filter(|(fault, _)| *fault != HostFault::Quiet);
        others.for_each(|(_, until)| *until = now);
    }

    pub fn is_in_force_or_due(&self, fault: HostFault, now: Instant) -> bool {
        let mut due = self.coming.iter().take_while(|&&(at, _)| at <= now);
        self.any(|other| other == fault) || due.any(|(_, strike)| strike.fault == fault)
    }

    fn any(&self, is_wanted: impl Fn(HostFault) -> bool) -> bool {
        self.in_force.iter().any(|&(fault, _)| is_wanted(fault))
    }

    fn take_ended(&mut self, now: Instant) -> Option<HostFault> {
        let place = self.in_force.iter().position(|&(_, until)| until <= now)?;
        Some(self.in_force.remove(place).0)
    }

    /// Of the throttles that overlap, the slowest counts.
    pub fn throttled_speed(&self) -> Option<u64> {
        let speed = |&(fault, _): &_| match fault {
            HostFault::Throttle { cpu_speed } => Some(cpu_speed),
            _ => None,
        };
        self.in_force.iter().filter_map(speed).min()
    }

    /// Of the skews that overlap, the one that began last counts.
    fn skew(&self) -> i64 {
        let rate = |&(fault, _): &_| match fault {
            HostFault::ClockSkew { parts_per_billion } => Some(parts_per_billion),
            _ => None,
        };
        self.in_force.iter().rev().find_map(rate).unwrap_or(0)
    }
}

/// Adds a fault, from the plan or from a notice. The caller wakes the supervisor.
pub fn schedule(kernel: &mut Kernel, cue: Cue, TimedFault { at, lasts, fault }: TimedFault) {
    enqueue(kernel, at.max(kernel.now), Strike { cue, fault, lasts });
}

/// The caller wakes the supervisor, unless that is the caller.
pub fn enqueue(kernel: &mut Kernel, at: Instant, strike: Strike) {
    let order = |&(at, strike): &(Instant, Strike)| (at, strike.cue != Cue::Time);
    let (coming, new) = (&mut kernel.supervisor.faults.coming, (at, strike));
    coming.insert(coming.partition_point(|other| order(other) <= order(&new)), new);
}

/// Adds the plan's faults, with their times counted from `origin`.
pub fn schedule_plan(kernel: &mut Kernel, origin: Instant) {
    planned(kernel, origin).into_iter().for_each(|timed| schedule(kernel, Cue::Time, timed));
}

fn planned(kernel: &Kernel, origin: Instant) -> Vec<TimedFault> {
    let calm_from = kernel.world.calm_from();
    let shifted = kernel.plan.faults.iter().filter_map(|&timed| {
        let at = Some(origin + (timed.at - Instant::ZERO)).filter(|&at| at < calm_from)?;
        Some(TimedFault { at, lasts: timed.lasts.map(|lasts| lasts.min(calm_from - at)), ..timed })
    });
    shifted.collect()
}

/// The plan's faults that have been scheduled, and have not begun.
fn pending(kernel: &Kernel) -> impl Iterator<Item = TimedFault> + use<> {
    let (all, now) =
        (kernel.world.fault_origin().map(|origin| planned(kernel, origin)), kernel.now);
    all.into_iter().flatten().filter(move |timed| timed.at > now)
}

/// Forgets all that is coming, and returns what of it is not the plan's.
pub fn take_unplanned(kernel: &mut Kernel) -> VecDeque<(Instant, Strike)> {
    let mut coming = core::mem::take(&mut kernel.supervisor.faults.coming);
    for TimedFault { at, lasts, fault } in pending(kernel) {
        let planned = (at, Strike { cue: Cue::Time, fault, lasts });
        coming.iter().position(|other| *other == planned).and_then(|place| coming.remove(place));
    }
    coming
}

/// The plan is a new one.
pub fn schedule_anew(kernel: &mut Kernel, unplanned: VecDeque<(Instant, Strike)>) {
    pending(kernel).for_each(|timed| schedule(kernel, Cue::Time, timed));
    unplanned.into_iter().for_each(|(at, strike)| enqueue(kernel, at, strike));
}

pub fn next_event(kernel: &Kernel) -> Instant {
    let Faults { coming, in_force, .. } = &kernel.supervisor.faults;
    let ends = in_force.iter().map(|&(_, until)| until).chain([super::churn::next_event(kernel)]);
    ends.fold(coming.front().map_or(Instant::NEVER, |&(at, _)| at), Instant::min)
}

/// Begins and ends all that is due. A fault that begins as another ends leaves no gap.
pub fn advance(kernel: &mut Kernel) {
    let now = kernel.now;
    while let Some((at, strike)) = kernel.supervisor.faults.coming.pop_front_if(|it| it.0 <= now) {
        if !calm::admit(kernel, strike) {
            continue;
        }
        kernel.record_event(Event::Struck { strike, thread: None });
        begin(kernel, strike, strike.lasts.map_or(Instant::NEVER, |lasts| at + lasts));
    }
    while let Some(fault) = kernel.supervisor.faults.take_ended(kernel.now) {
        end(kernel, fault);
    }
}
