//! Callbacks at points in virtual time. Ties fire in the order in which they were armed.

use tidelock_protocol::prefetch;

use crate::prelude::*;

/// Runs with no current thread, and in any of the host's address spaces, so it must not touch
/// user memory.
pub type Callback = fn(&mut Kernel, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimerId {
    pub at: Instant,
    serial: u64,
}

#[derive(Default)]
pub struct Timers {
    /// Most timers are timeouts, which are cancelled before another is armed, and never reach the tree.
    newest: Option<(TimerId, (Callback, u64))>,
    older: BTreeMap<TimerId, (Callback, u64)>,
    /// The first of those. The run loop asks at every step.
    first_older: Option<TimerId>,
    serial: u64,
}

impl Timers {
    /// A time in the past fires before any thread runs again.
    pub fn arm(&mut self, at: Instant, callback: Callback, argument: u64) -> TimerId {
        self.serial += 1;
        self.insert(TimerId { at, serial: self.serial }, callback, argument)
    }

    /// For the one timer that fires before all others of its time, whenever it was armed.
    pub fn arm_first(&mut self, at: Instant, callback: Callback) -> TimerId {
        let id = TimerId { at, serial: 0 };
        self.cancel(id);
        self.insert(id, callback, 0)
    }

    fn insert(&mut self, id: TimerId, callback: Callback, argument: u64) -> TimerId {
        if let Some((id, timer)) = self.newest.replace((id, (callback, argument))) {
            self.older.insert(id, timer);
            self.first_older = Some(self.first_older.map_or(id, |first| first.min(id)));
        }
        id
    }

    fn remove(&mut self, id: TimerId) -> Option<(Callback, u64)> {
        if let Some((_, timer)) = self.newest.take_if(|(newest, _)| *newest == id) {
            return Some(timer);
        }
        let first = self.first_older.filter(|&first| first <= id)?;
        let timer = self.older.remove(&id);
        if first == id {
            self.first_older = self.older.first_key_value().map(|(&id, _)| id);
        }
        timer
    }

    /// Harmless if the timer has fired.
    pub fn cancel(&mut self, id: TimerId) {
        self.remove(id);
    }

    pub fn prefetch(&self, horizon: Instant) {
        if self.first_older.is_some_and(|first| first.at < horizon) {
            prefetch::root(&self.older);
        }
    }

    #[inline]
    pub fn next(&self) -> Instant {
        let newest = self.newest.map_or(Instant::NEVER, |(id, _)| id.at);
        self.first_older.map_or(newest, |first| first.at.min(newest))
    }

    pub fn pop(&mut self) -> Option<(Callback, u64)> {
        self.remove(self.newest.map(|(id, _)| id).into_iter().chain(self.first_older).min()?)
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn timers_fire_in_order_of_time_and_arming(
        steps in proptest::collection::vec((0..5, 0..6_u64), 0..60),
    ) {
        let (mut timers, mut plain, mut ids) = (Timers::default(), BTreeMap::new(), Vec::new());
        for (argument, (action, number)) in (1..).zip(steps) {
            let at = Instant::from_nanos(number);
            match action {
                0 | 1 => ids.push(timers.arm(at, |_, _| {}, argument)),
                2 => ids.push(timers.arm_first(at, |_, _| {})),
                3 => assert_eq!(timers.pop().unzip().1, plain.pop_first().unzip().1),
                _ => ids.iter().rev().nth(number as usize).into_iter().for_each(|id| {
                    timers.cancel(*id);
                    plain.remove(id);
                }),
            }
            if action < 3 {
                plain.insert(ids[ids.len() - 1], if action == 2 { 0 } else { argument });
            }
            assert_eq!(timers.next(), plain.keys().next().map_or(Instant::NEVER, |id| id.at));
        }
    }
}
