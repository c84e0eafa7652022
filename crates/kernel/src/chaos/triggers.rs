//! The faults that the scenario lists with a call or a line of output, and not with a time.

use tidelock_protocol::record::Event;
use tidelock_protocol::world::TimedFault;
use tidelock_protocol::world::strike::{Cue, Site, Strike, Trigger, TriggeredFault};

use super::Chaos;
use crate::prelude::*;

#[derive(Default)]
pub struct Triggers {
    /// For each fault: its call site, the pass of that site that it waits for, and its index in the
    /// plan.
    at_sites: BTreeSet<(Site, Option<u64>, u32)>,
    /// How many lines have matched each fault's pattern, by the fault's index in the plan.
    matching_lines: BTreeMap<u32, u64>,
    pub has_short_sites: bool,
    pub watches_returns: bool,
}

impl Triggers {
    pub fn new(planned: &[TriggeredFault]) -> Self {
        let mut triggers = Self::default();
        for (place, fault) in (0..).zip(planned) {
            if let Trigger::Call(site) = fault.trigger {
                triggers.at_sites.insert((site, fault.nth, place));
                triggers.has_short_sites |= site.is_short();
                triggers.watches_returns |= site.is_return();
            }
        }
        triggers
    }
}

impl Triggers {
    /// The plan is a new one, which differs only in what can't have borne on the host so far.
    pub fn follow(&mut self, planned: &[TriggeredFault]) {
        self.at_sites = Self::new(planned).at_sites;
    }
}

pub fn on_pass(kernel: &mut Kernel, site: Site, pass: u64) {
    let at_sites = &Chaos::of(kernel).triggers.at_sites;
    if at_sites.is_empty() {
        return;
    }
    let waiting_for = |nth| at_sites.range((site, nth, 0)..=(site, nth, u32::MAX));
    let places =
        BTreeSet::from_iter(waiting_for(None).chain(waiting_for(Some(pass))).map(|it| it.2));
    for place in places {
        set_off(kernel, place, pass, Cue::Call { site, pass }, kernel.now);
    }
}

/// The calling thread has completed a line that the fault at `place` in the plan waits for.
pub fn on_matching_line(kernel: &mut Kernel, place: u32) {
    let TriggeredFault { trigger, nth, .. } = kernel.plan.triggered[place as usize];
    let matches = Chaos::of(kernel).triggers.matching_lines.entry(place).or_default();
    *matches += 1;
    let pass = *matches;
    if let Trigger::Output { delay } = trigger
        && nth.is_none_or(|nth| nth == pass)
    {
        set_off(kernel, place, pass, Cue::Output { delay }, kernel.now + delay);
    }
}

fn set_off(kernel: &mut Kernel, place: u32, pass: u64, cue: Cue, at: Instant) {
    let TriggeredFault { from, until, over_by, lasts, fault, nth, target, turns, .. } =
        kernel.plan.triggered[place as usize];
    if turns.rotate_right(pass as u32) & 1 == 0 {
        return;
    }
    let Some(origin) = kernel.world.fault_origin().filter(|&origin| origin <= kernel.now) else {
        if nth.is_some() {
            kernel.record_event(Event::TriggerMissed);
        }
        return;
    };
    let [from, until] = [from, until].map(|time| origin + (time - Instant::ZERO));
    let at = target.map_or(at, |target| at.max(super::arrival_at(kernel, target)));
    if (from..until).contains(&kernel.now) && at < over_by {
        let lasts = lasts.map(|lasts| lasts.min(over_by - at));
        let Some(target) = target else {
            return super::strike(kernel, at, Strike { cue, fault, lasts });
        };
        super::send(kernel, target, TimedFault { at, lasts, fault });
    }
}
