//! Which private pages may still be shared with a `fork`. Only [`vmsplice`](super::lending) can tell.
//!
//! The real kernel copies them unseen. So in a program that imports `vmsplice`, a `fork` makes them really
//! read-only, and the first store into each faults, as in a [watched file](super::watch). A page that loses
//! that protection in another way stays in doubt. In other programs no page is followed.

use core::cell::RefCell;
use core::ops::Range;

use rangemap::{RangeMap, RangeSet};

use super::dynamic::dynamic_names;
use super::mapping::{Mapping, VmFlags};
use super::{AddressSpace, page_down, page_up};
use crate::platform::{Platform, Protection};
use crate::prelude::*;
use crate::user::{AdmittedStore, StoreAdmitter};

/// Each takes two real mappings, of the 65,530 that a process usually may have.
const MAX_RUNS: usize = 8192;

#[derive(Clone, Default)]
pub(super) struct Inherited {
    /// No store into these has been seen since a `fork`.
    pages: RefCell<RangeSet<u64>>,
    /// Those of them that are really read-only, with the protection that they should have.
    protected: RefCell<RangeMap<u64, Protection>>,
}

/// The caller is about to be copied. Returns the work that the copy must do before it runs, if any.
pub(super) fn before_fork(kernel: &mut Kernel) -> Option<fn(&mut Kernel)> {
    let (platform, space) = (kernel.platform, kernel.spaces.memory_here());
    let may_lend = *space.may_lend.get_or_insert_with(|| {
        let names = space.executable.as_ref().map(|file| dynamic_names(platform, file));
        names.is_some_and(|it| it.split(|&byte| byte == 0).any(|name| name == b"vmsplice"))
    });
    if !may_lend {
        return None;
    }
    let inherited = space.inherited.get_or_insert_default().clone();
    let copied = space.iter().filter(|(_, mapping)| mapping.is_copied_on_write());
    inherited.pages.borrow_mut().extend(copied.map(|(pages, _)| pages.clone()));
    protect(kernel);
    // The rest of this call may store, before the real process is copied.
    Some(protect)
}

/// Code and files that can be written have their protection changed for other reasons, and are left out.
fn protect(kernel: &mut Kernel) {
    let space = kernel.spaces.memory_here();
    let Some(inherited) = &space.inherited else { return };
    for (pages, mapping) in space.iter().filter(|(_, it)| it.is_copied_on_write()) {
        let (backed, protection) = (pages.start..mapping.end_of_source(pages), mapping.protection);
        let is_data = protection.in_effect() == Protection::READ | Protection::WRITE;
        if is_data && mapping.extent().is_none() && !backed.is_empty() {
            kernel.platform.protect(backed.clone(), Protection::READ);
            inherited.protected.borrow_mut().insert(backed, protection);
        }
    }
    kernel.settle_stores();
}

impl Mapping {
    fn is_copied_on_write(&self) -> bool {
        let never = VmFlags::SHARED | VmFlags::NOT_INHERITED | VmFlags::WIPED_ON_FORK;
        !self.vm_flags.intersects(never)
            && (self.view.is_none() || self.vm_flags.contains(VmFlags::WAS_WRITABLE))
    }
}

impl AddressSpace {
    pub(super) fn may_share_with_fork(&self, address: u64) -> bool {
        self.inherited.as_ref().is_some_and(|it| it.pages.borrow().contains(&address))
    }

    /// Other memory, or none, is at `pages` from now on.
    pub(super) fn disinherit(&self, pages: &Range<u64>) {
        if let Some(inherited) = self.inherited.as_ref().filter(|_| !pages.is_empty()) {
            inherited.pages.borrow_mut().remove(pages.clone());
            inherited.protected.borrow_mut().remove(pages.clone());
        }
    }

    /// Gives `pages` the real protection of their mappings.
    pub(super) fn release_inherited(&self, platform: &dyn Platform, pages: &Range<u64>) {
        self.inherited.iter().for_each(|it| drop(it.release(platform, pages)));
    }

    /// The contents of `pages` are at `address` too.
    pub(super) fn carry_inherited(&self, pages: &Range<u64>, address: u64) {
        let Some(inherited) = &self.inherited else { return };
        let moved = |at: u64| at.clamp(pages.start, pages.end) - pages.start + address;
        let mut all = inherited.pages.borrow_mut();
        let runs = Vec::from_iter(all.overlapping(pages).map(|it| moved(it.start)..moved(it.end)));
        all.extend(runs);
    }

    /// The parts of `pages` that aren't read-only for the sake of a `fork`.
    pub(super) fn not_protected(&self, pages: Range<u64>) -> Vec<Range<u64>> {
        match &self.inherited {
            Some(inherited) => inherited.protected.borrow().gaps(&pages).collect(),
            None => vec![pages],
        }
    }

    pub(super) fn has_protected_pages(&self) -> bool {
        self.inherited.as_ref().is_some_and(|it| !it.protected.borrow().is_empty())
    }

    /// What admits stores here, given what admits those into `files`.
    pub(super) fn admitter(
        &self,
        files: Option<Rc<dyn StoreAdmitter>>,
    ) -> Option<Rc<dyn StoreAdmitter>> {
        match self.inherited.clone().filter(|_| self.has_protected_pages()) {
            Some(inherited) => Some(Rc::new(Admitter { inherited, files })),
            None => files,
        }
    }
}

impl Inherited {
    /// Returns the parts of `pages` that were protected.
    fn release(&self, platform: &dyn Platform, pages: &Range<u64>) -> Vec<Range<u64>> {
        let (mut protected, mut released) = (self.protected.borrow_mut(), Vec::new());
        for (run, &protection) in protected.overlapping(pages).filter(|_| !pages.is_empty()) {
            let part = run.start.max(pages.start)..run.end.min(pages.end);
            platform.protect(part.clone(), protection);
            released.push(part);
        }
        released.iter().for_each(|part| protected.remove(part.clone()));
        released
    }
}

struct Admitter {
    inherited: Rc<Inherited>,
    files: Option<Rc<dyn StoreAdmitter>>,
}

impl StoreAdmitter for Admitter {
    fn admit(self: Rc<Self>, platform: &dyn Platform, bytes: Range<u64>) -> Vec<AdmittedStore> {
        let Self { inherited, files } = &*self;
        let stored = page_down(bytes.start)..page_up(bytes.end);
        let mut stores = files.clone().map_or(Vec::new(), |files| files.admit(platform, bytes));
        for part in inherited.release(platform, &stored) {
            inherited.pages.borrow_mut().remove(part);
            stores.push(Box::new(|_| ()));
        }
        if inherited.protected.borrow().len() > MAX_RUNS {
            inherited.release(platform, &(0..u64::MAX));
        }
        stores
    }
}
