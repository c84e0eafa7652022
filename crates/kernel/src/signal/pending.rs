//! The signals that have been sent to a thread or a process, and not yet taken.

use super::{Info, SignalSet};
use crate::prelude::*;

#[derive(Default)]
pub struct Pending {
    set: SignalSet,
    queue: VecDeque<Info>,
}

impl Pending {
    pub fn set(&self) -> SignalSet {
        self.set
    }

    pub fn count(&self) -> usize {
        self.queue.len()
    }

    pub(super) fn has_timer(&self, id: i32) -> bool {
        self.queue.iter().any(|info| info.timer() == Some(id))
    }

    pub(super) fn push(&mut self, info: Info) {
        self.set |= info.signal();
        self.queue.push_back(info);
    }

    /// Faults come first, then lower numbers, then older signals.
    pub(super) fn pop(&mut self, wanted: SignalSet) -> Option<Info> {
        let eligible = self.set & wanted;
        let signal = (eligible & SignalSet::FAULTS).lowest().or(eligible.lowest())?;
        let info = self.queue.remove(self.queue.iter().position(|info| info.signal() == signal)?);
        if !self.queue.iter().any(|info| info.signal() == signal) {
            self.set = self.set - signal;
        }
        info
    }

    pub(super) fn discard(&mut self, is_unwanted: impl Fn(&Info) -> bool) {
        self.queue.retain(|info| !is_unwanted(info));
        self.set = self.queue.iter().fold(SignalSet::EMPTY, |set, info| set | info.signal());
    }
}
