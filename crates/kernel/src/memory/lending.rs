//! `vmsplice` lends the caller's own pages, so the reader sees what is stored there meanwhile.
//!
//! A private page can be read only in its own real process. So its copy is renewed whenever a thread there
//! enters the kernel, and whenever a call there may have stored. Its loan ends when it is unmapped or
//! discarded, and at a `fork`, after which a store goes to a new page.
//!
//! So does the first store since the page was mapped, or since a `fork`. A page that is lent before that store is
//! its file's, or else never changes.

use tidelock_protocol::layout::PAGE_BYTES;

use super::mapping::VmFlags;
use super::{AddressSpace, page_down};
use crate::filesystem::Dentry;
use crate::lent_page::LentPage;
use crate::prelude::*;

/// A page that the child of a `fork` doesn't get is not copied at the parent's next store.
const WITHHELD: VmFlags = VmFlags::NOT_INHERITED.union(VmFlags::WIPED_ON_FORK);

pub fn lend(kernel: &mut Kernel, address: u64, page: &Rc<LentPage>) {
    let Some((_, mapping)) = kernel.spaces.memory_here().at(address) else { return };
    let mapping = mapping.clone();
    if mapping.view.is_none() || mapping.vm_flags.contains(VmFlags::WAS_WRITABLE) {
        super::require_first_stores(kernel);
        let start = page_down(address);
        if !kernel.platform.own_pages(start..start + PAGE_BYTES).is_empty() {
            if kernel.platform.is_exclusive(address) || mapping.vm_flags.intersects(WITHHELD) {
                kernel.spaces.memory_here().loans.add(address, page);
                kernel.user.note_loan();
            }
            return;
        }
    }
    match (mapping.dentry().and_then(Dentry::regular), mapping.extent()) {
        (Some(file), _) => file.lend(mapping.offset_at(address), page),
        (None, Some(extent)) => extent.lend(mapping.offset_at(address), page),
        (None, None) => {}
    }
}

pub(super) fn end_loans_of_inherited(space: &mut AddressSpace) {
    let mut loans = core::mem::take(&mut space.loans);
    loans.retain(|at, _| space.at(at).is_some_and(|(_, it)| it.vm_flags.intersects(WITHHELD)));
    space.loans = loans;
}

#[cold]
pub fn renew_loans(kernel: &mut Kernel) {
    kernel.spaces.memory_here().loans.retain(|address, page| {
        let _stays_while_inaccessible = kernel.platform.read(address, &mut page.copy.borrow_mut());
        true
    });
}
