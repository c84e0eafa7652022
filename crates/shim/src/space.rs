//! What the shim keeps for each of a host's address spaces.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};
use core::sync::atomic::AtomicU32;

use tidelock_kernel::SpaceId;
use tidelock_protocol::home::Home;

use crate::first_stores::FirstStores;
use crate::prefetch::footprint::Footprint;
use crate::saved_registers::SavedRegisters;
use crate::watchdog;

#[repr(C)]
pub struct Space {
    pub id: Cell<SpaceId>,
    /// `None` while it is empty, and for a program that has none.
    pub home: Cell<Option<Home>>,
    /// The count of beats that it has [heeded](crate::missed_ticks::heed_beats).
    pub beats: Cell<u32>,
    pub footprint: Footprint,
    pub saved_registers: SavedRegisters,
    /// The real process that stands for it sleeps on this while another of the host's runs.
    pub doorbell: AtomicU32,
    pub pid: Cell<u32>,
    /// The processor to which that process is confined.
    pub cpu: Cell<u32>,
    pub watchdog: Cell<watchdog::Account>,
    /// The processor time of that process from which it may next look for [equal pages](crate::merging).
    pub merges_at_ns: Cell<i64>,
    pub first_stores: RefCell<Option<Box<FirstStores>>>,
}

/// A [`Space`] is never freed, only used again, so no reference to one can dangle.
#[derive(Default)]
pub struct Spaces {
    live: RefCell<BTreeMap<SpaceId, &'static Space>>,
    unused: RefCell<Vec<&'static Space>>,
}

impl Spaces {
    pub fn get(&self, id: SpaceId) -> &'static Space {
        self.live.borrow().get(&id).expect("the kernel names only live address spaces")
    }

    pub fn ids(&self) -> Vec<SpaceId> {
        self.live.borrow().keys().copied().collect()
    }

    pub fn any(&self, test: impl Fn(&Space) -> bool) -> bool {
        self.live.borrow().values().any(|space| test(space))
    }

    pub fn for_each(&self, visit: impl Fn(&Space)) {
        self.live.borrow().values().for_each(|space| visit(space));
    }

    pub fn add(&self, id: SpaceId, cpu: u32) -> &'static Space {
        let space = self.unused.borrow_mut().pop().unwrap_or_else(|| {
            let (home, footprint, saved_registers, doorbell, pid, cpu, watchdog) =
                Default::default();
            Box::leak(Box::new(Space {
                id: Cell::new(id),
                home,
                beats: Cell::new(0),
                footprint,
                saved_registers,
                doorbell,
                pid,
                cpu,
                watchdog,
                merges_at_ns: Cell::new(0),
                first_stores: RefCell::default(),
            }))
        });
        space.id.set(id);
        space.home.set(None);
        space.cpu.set(cpu);
        space.watchdog.take();
        space.merges_at_ns.take();
        space.first_stores.take();
        self.live.borrow_mut().insert(id, space);
        space
    }

    pub fn remove(&self, id: SpaceId) {
        self.unused.borrow_mut().extend(self.live.borrow_mut().remove(&id));
    }
}
