//! Which of a host's files take memory. When the platform asks for room, all of them are spilled: a
//! spilled page is read where it lies, so to have spilled a busy one costs little.

use alloc::collections::BTreeMap;
use alloc::rc::{Rc, Weak};
use alloc::vec::Vec;
use core::cell::RefCell;

use tidelock_protocol::spill::SpilledPage;

use super::Extent;
use crate::platform::Platform;

/// Each release is a round trip to the engine, so this many pages go together.
const RELEASE_PAGES: usize = 256;

pub struct Spiller {
    pub platform: &'static dyn Platform,
    /// The extents that have taken memory since the last spill, by id.
    holders: RefCell<BTreeMap<u64, Weak<Extent>>>,
    pub stranded: RefCell<BTreeMap<u64, Weak<Extent>>>,
    unwanted: RefCell<Vec<SpilledPage>>,
}

impl Spiller {
    pub fn new(platform: &'static dyn Platform) -> Rc<Self> {
        let (holders, stranded, unwanted) = Default::default();
        Rc::new(Self { platform, holders, stranded, unwanted })
    }

    pub fn on_growth(&self, extent: &Rc<Extent>) {
        self.holders.borrow_mut().entry(extent.id()).or_insert_with(|| Rc::downgrade(extent));
        if self.platform.wants_spill() {
            self.spill();
        }
    }

    #[cold]
    fn spill(&self) {
        for (id, holder) in self.holders.take() {
            let is_mapped = holder.strong_count() > 1;
            let extent = holder.upgrade().expect("an extent is forgotten when it is dropped");
            let contents = &mut extent.contents.borrow_mut();
            contents.stop_counting();
            if is_mapped {
                self.stranded.borrow_mut().insert(id, holder);
            } else {
                contents.spill();
            }
        }
    }

    /// Spills each unmapped file that is at rest, and has a sample that `is_common` among hosts.
    pub fn spill_common(&self, is_common: fn(&[u8]) -> bool) {
        self.holders.borrow_mut().retain(|_, holder| {
            let is_mapped = holder.strong_count() > 1;
            let extent = holder.upgrade().expect("an extent is forgotten when it is dropped");
            let contents = &mut extent.contents.borrow_mut();
            let is_spilled =
                !is_mapped && contents.sample_at_rest().is_some_and(|page| is_common(&page));
            if is_spilled {
                contents.stop_counting();
                contents.spill();
            }
            !is_spilled
        });
    }

    pub fn forget(&self, extent: &Extent) {
        self.holders.borrow_mut().remove(&extent.id());
    }

    pub fn release(&self, page: SpilledPage) {
        let unwanted = &mut *self.unwanted.borrow_mut();
        unwanted.push(page);
        if unwanted.len() == RELEASE_PAGES {
            self.platform.release_spilled(unwanted);
            unwanted.clear();
        }
    }
}
