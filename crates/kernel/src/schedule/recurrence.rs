//! Tells an event loop that works between its polls from a job that polls between its parts. They make the same calls,
//! but a job's registers and memory are never again just as they were at an earlier poll.

use super::{Scheduler, ThreadContext};
use crate::prelude::*;

/// How much memory may be hashed for each nanosecond of counted work, which takes more real time.
const BYTES_A_NANOSECOND: u64 = 1;
const MAX_STATES: usize = 1 << 10;

/// It lasts until its thread makes a call that is neither in vain nor a read of the clock. The times are those of the thread's counted work.
#[derive(Default)]
pub struct Recurrence {
    states: BTreeSet<u64>,
    looked_at: Span,
    recurred_at: Option<Span>,
}

impl ThreadContext {
    /// It has polled in vain. Returns how much memory may be hashed now.
    pub fn save_up_for_state(&mut self) -> u64 {
        let now = self.counted_time();
        let fresh = || Box::new(Recurrence { looked_at: now, ..Recurrence::default() });
        (now - self.recurrence.get_or_insert_with(fresh).looked_at).as_nanos() * BYTES_A_NANOSECOND
    }

    /// That poll has found it in this whole `state`.
    pub fn note_polled_state(&mut self, state: u64) {
        let (now, recurrence) = (self.counted_time(), self.recurrence.get_or_insert_default());
        if recurrence.states.len() == MAX_STATES {
            recurrence.states.clear();
        }
        recurrence.looked_at = now;
        recurrence.recurred_at = (!recurrence.states.insert(state)).then_some(now);
    }

    /// Whether it has done less counted work than `time` since it provably got nowhere.
    pub fn has_recurred_within(&self, time: Span) -> bool {
        let at = self.recurrence.as_ref().and_then(|recurrence| recurrence.recurred_at);
        at.is_some_and(|at| self.counted_time() - at < time)
    }
}

impl Scheduler {
    /// The current thread may have got on in a way that its own state doesn't show.
    pub fn end_recurrence(&mut self) {
        if let Some(context) = self.get_mut(self.tid()) {
            context.recurrence = None;
        }
    }
}
