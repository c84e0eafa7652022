//! What some threads or processes have used together.

use core::ops::AddAssign;

use crate::prelude::*;
use crate::schedule::Counters;

#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// CPU time.
    pub time: Span,
    pub counters: Counters,
    pub faults: u64,
    /// The most memory that any one of them has had resident.
    pub peak_bytes: u64,
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.time += other.time;
        self.counters += other.counters;
        self.faults += other.faults;
        self.peak_bytes = self.peak_bytes.max(other.peak_bytes);
    }
}
