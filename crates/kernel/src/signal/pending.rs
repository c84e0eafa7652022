//! The signals that have been sent to a thread or a process, and not yet taken.

use super::timer::Key;
use super::{Info, SignalSet};
use crate::prelude::*;

#[derive(Default)]
pub struct Pending {
    set: SignalSet,
    /// Each with the POSIX timer that sent it, which a guest can forge in the `Info`.
    queue: VecDeque<(Info, Option<Key>)>,
    timer_count: usize,
}

impl Pending {
    pub fn set(&self) -> SignalSet {
        self.set
    }

    /// Without the signals of timers, which have places of their own.
    pub(super) fn count(&self) -> usize {
        self.queue.len() - self.timer_count
    }

    pub(super) fn has_timer(&self, id: Key) -> bool {
        self.queue.iter().any(|&(_, timer)| timer == Some(id))
    }

    pub(super) fn push(&mut self, info: Info, timer: Option<Key>) {
        self.timer_count += usize::from(timer.is_some());
        self.set |= info.signal();
        self.queue.push_back((info, timer));
    }

    /// Faults come first, then lower numbers, then older signals.
    pub(super) fn pop(&mut self, wanted: SignalSet) -> Option<(Info, Option<Key>)> {
        let eligible = self.set & wanted;
        let signal = (eligible & SignalSet::FAULTS).lowest().or(eligible.lowest())?;
        let place = self.queue.iter().position(|(info, _)| info.signal() == signal)?;
        let (info, timer) = self.queue.remove(place)?;
        self.timer_count -= usize::from(timer.is_some());
        if !self.queue.iter().any(|(info, _)| info.signal() == signal) {
            self.set = self.set - signal;
        }
        Some((info, timer))
    }

    pub(super) fn discard(&mut self, is_unwanted: impl Fn(&Info, Option<Key>) -> bool) {
        for (info, timer) in core::mem::take(self).queue {
            if !is_unwanted(&info, timer) {
                self.push(info, timer);
            }
        }
    }
}
