//! The free pages below a stack, which are mapped when a call touches them.

use alloc::borrow::ToOwned;
use alloc::vec::Vec;
use core::cell::Cell;
use core::ops::Range;

use crate::id::{Pid, SpaceId};
use crate::page::page_down;
use crate::platform::{Backing, Platform, Protection};

/// The rooms of the latest caller. They stay here between calls, so that lending them again reads none.
#[derive(Default)]
pub struct StackRooms {
    rooms: Vec<StackRoom>,
    /// Whose they are, for as long as they may be lent again.
    pub owner: Option<(Pid, SpaceId)>,
    /// Whether an access may grow a stack now.
    pub is_lent: Cell<bool>,
    has_grown: Cell<bool>,
}

#[derive(Clone)]
pub struct StackRoom {
    pages: Range<u64>,
    /// Where the stack really starts by now.
    lowest_used: Cell<u64>,
    protection: Protection,
}

impl StackRoom {
    pub fn new(pages: Range<u64>, protection: Protection) -> Self {
        Self { lowest_used: pages.end.into(), pages, protection }
    }
}

impl StackRooms {
    pub fn replace(&mut self, rooms: &[StackRoom]) {
        rooms.clone_into(&mut self.rooms);
    }

    #[inline]
    pub fn has_grown(&self) -> bool {
        self.has_grown.get()
    }

    /// Returns the pages by which stacks have grown, and forgets the rooms.
    pub fn take_growth(&mut self) -> Vec<Range<u64>> {
        let rooms = core::mem::take(self).rooms.into_iter();
        let used = rooms.map(|room| room.lowest_used.get()..room.pages.end);
        used.filter(|pages| !pages.is_empty()).collect()
    }

    /// Grows a stack to the first byte of an access, if that is in a room that is lent.
    pub(super) fn cover(&self, platform: &dyn Platform, address: u64) {
        let start = page_down(address);
        for room in self.rooms.iter().filter(|_| self.is_lent.get()) {
            if (room.pages.start..room.lowest_used.get()).contains(&start) {
                platform.map(
                    start..room.lowest_used.replace(start),
                    room.protection,
                    Backing::Zero,
                );
                self.has_grown.set(true);
            }
        }
    }
}
