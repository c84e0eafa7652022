//! Pages that are write-protected for a debugger's watchpoints. Neither the guest nor its kernel may
//! notice, so all are lifted as soon as one is in the way. The debugger then sets them again.

use core::cell::Cell;

use linux_raw_sys::general::{PROT_WRITE, SIGSEGV};
use tidelock_kernel::platform::{Exception, Protection};
use tidelock_protocol::debug::MAX_GUARDS;
use tidelock_protocol::layout::PAGE_BYTES;

use crate::process::this;
use crate::trap::{SignalContext, SignalInfo};
use crate::{counted, first_stores};

#[derive(Clone)]
pub struct Guards {
    count: Cell<usize>,
    /// Each page's address, with the protection that it should have in the low bits.
    pages: [Cell<u64>; MAX_GUARDS],
}

impl Guards {
    pub const fn new() -> Self {
        Self { count: Cell::new(0), pages: [const { Cell::new(0) }; MAX_GUARDS] }
    }

    pub fn copy_from(&self, other: &Self) {
        self.count.set(other.count.get());
        self.pages.iter().zip(&other.pages).for_each(|(own, page)| own.set(page.get()));
    }

    fn holds(&self, page: u64) -> bool {
        self.pages[..self.count.get()].iter().any(|it| it.get() / PAGE_BYTES == page / PAGE_BYTES)
    }
}

/// `page` is the guest's, and has this `protection`.
pub fn set(page: u64, protection: Protection) {
    let Guards { count, pages } = &this().guards;
    if let Some(free) = pages.get(count.get()).filter(|_| !this().guards.holds(page)) {
        let protection = protection.in_effect().bits();
        free.set(page | u64::from(protection));
        count.set(count.get() + 1);
        first_stores::protect(page..page + PAGE_BYTES, protection & !PROT_WRITE);
    }
}

pub fn are_any_set() -> bool {
    this().guards.count.get() > 0
}

pub fn lift_all() {
    let Guards { count, pages } = &this().guards;
    for guard in pages[..count.take()].iter().map(Cell::get) {
        let page = guard - guard % PAGE_BYTES;
        counted::before_change(&(page..page + PAGE_BYTES));
        // No mapping has changed since the page was guarded.
        first_stores::protect(page..page + PAGE_BYTES, (guard % PAGE_BYTES) as u32);
    }
}

/// If this is a write to a guarded page, lets it happen when it is tried again, and returns the page.
pub fn catch(info: &SignalInfo, context: &SignalContext) -> Option<u64> {
    let is_write = info.signal as u32 == SIGSEGV
        && context.trap_number == Exception::PAGE_FAULT
        && context.error_code & Exception::WRITE != 0;
    (is_write && this().guards.holds(info.address)).then(|| {
        lift_all();
        info.address - info.address % PAGE_BYTES
    })
}
