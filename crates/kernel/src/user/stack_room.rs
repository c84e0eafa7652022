//! The free pages below a stack, which are mapped when a call touches them.

use core::ops::Range;

use crate::page::page_down;
use crate::platform::{Backing, Platform, Protection};

#[derive(Clone)]
pub struct StackRoom {
    pages: Range<u64>,
    /// Where the stack really starts by now.
    lowest_used: u64,
    protection: Protection,
}

impl StackRoom {
    pub fn new(pages: Range<u64>, protection: Protection) -> Self {
        Self { lowest_used: pages.end, pages, protection }
    }

    pub fn used(&self) -> Range<u64> {
        self.lowest_used..self.pages.end
    }

    /// Grows the stack to the first byte of an access, if that is in this room.
    pub(super) fn cover(&mut self, platform: &dyn Platform, address: u64) {
        let start = page_down(address);
        if (self.pages.start..self.lowest_used).contains(&start) {
            platform.map(start..self.lowest_used, self.protection, Backing::Zero);
            self.lowest_used = start;
        }
    }
}
