//! A page of a file that is in doubt is never opened, so each [visit](generated) to it would begin with a fault.
//! A process that has had many such faults *stays* in the cache: each visit that needed it earns a few more,
//! which begin unasked, after a syscall or when the last is over. So a wrong guess costs about one fault.

use core::cell::Cell;

use crate::process::this;
use crate::stepper::TRAP_FLAG;
use crate::{counted, debug, disturb, generated, host};

/// Staying has more code translated, which only a process with this many faults is likely to repay.
const FAULTS_BEFORE_STAYING: u16 = 1000;
const VISITS_EARNED: u8 = 8;
const MAX_VISITS: u8 = 64;
const VISIT_WORK: u32 = 1 << 11;

pub struct Stay {
    faults: Cell<u16>,
    visits: Cell<u8>,
}

impl Stay {
    pub const fn new() -> Self {
        Self { faults: Cell::new(0), visits: Cell::new(0) }
    }
}

/// A fault at `rip` begins a visit.
pub fn count_fault(rip: u64) {
    if !host::kernel().is_all_generated(rip) {
        this().stay.faults.update(|faults| faults.saturating_add(1));
    }
}

/// A visit has run code that needs translating.
pub fn earn() {
    if this().stay.faults.get() >= FAULTS_BEFORE_STAYING || disturb::is_on() {
        this().stay.visits.update(|visits| MAX_VISITS.min(visits + VISITS_EARNED));
    }
}

/// The guest in the frame goes on in the cache, if its process has a visit left.
#[inline(always)]
pub fn go_on() {
    if this().stay.visits.get() != 0 {
        spend();
    }
}

#[cold]
fn spend() {
    this().stay.visits.update(|visits| visits - 1);
    let is_stepped = counted::registers().flags & TRAP_FLAG != 0 || debug::is_stepping();
    let is_outside = this().has_code_cache.get() && !this().is_translated.get();
    if is_outside && !is_stepped && !generated::is_awaited() {
        generated::visit(VISIT_WORK);
    }
}
