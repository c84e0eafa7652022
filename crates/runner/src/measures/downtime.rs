//! When a host was down: it had left by churn, a fault kept one of its services from running, or all had been shut down.
//!
//! A host that has yet to start, that is paused, or whose program has ended by itself, is not down. What it misses counts.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidelock_protocol::Instant;
use tidelock_protocol::record::{Action, Event, Hold, State};

#[derive(Default)]
pub struct Downtime {
    states: BTreeMap<u32, State>,
    has_left: bool,
    /// In order. The last ends never while the host is down.
    outages: Vec<(Instant, Instant)>,
}

impl Downtime {
    pub fn observe(&mut self, at: Instant, event: &Event<'_>) {
        match *event {
            Event::Supervised { planned, action: Action::Enters(state), .. } => {
                self.states.insert(planned, state);
            }
            Event::Leaves { .. } => self.has_left = true,
            Event::Returns { .. } => self.has_left = false,
            _ => return,
        }
        let is_held =
            |state: &State| matches!(state, State::HeldDown(hold) if *hold != Hold::Pause);
        let is_over = |state: &State| matches!(state, State::ShutDown | State::Finished);
        let is_shut_down = self.states.values().all(is_over)
            && self.states.values().any(|&state| state == State::ShutDown);
        let is_down = self.has_left || is_shut_down || self.states.values().any(is_held);
        match self.outages.last_mut().filter(|outage| outage.1 == Instant::NEVER) {
            Some(outage) if !is_down => outage.1 = at,
            None if is_down => self.outages.push((at, Instant::NEVER)),
            _ => {}
        }
    }

    /// Whether the host was down at any of these times. It is up again at the instant at which an outage ends.
    pub fn touches(&self, times: RangeInclusive<Instant>) -> bool {
        self.first_from(*times.start()) <= *times.end()
    }

    /// Returns the first time, from `start` on, at which the host was down. That may be never.
    pub fn first_from(&self, start: Instant) -> Instant {
        let later = self.outages.partition_point(|outage| outage.1 <= start);
        self.outages.get(later).map_or(Instant::NEVER, |outage| outage.0.max(start))
    }
}
