//! `vmsplice` lends the caller's own pages, so the reader sees what is stored there meanwhile.
//!
//! A private page can be read only in its own real process. So its copy is renewed whenever a thread there
//! enters the kernel, and whenever a call there may have stored. Its loan ends when it is unmapped or
//! discarded, and at a `fork`, after which a store goes to a new page.
//!
//! So does the first store into a page that has never had one. Such a page can't be told from one that was
//! filled with the bytes that it had anyway, so a change of either stops the run.

use tidelock_protocol::layout::PAGE_BYTES;

use super::mapping::VmFlags;
use super::{AddressSpace, page_down};
use crate::filesystem::Dentry;
use crate::lent_page::LentPage;
use crate::prelude::*;

pub fn lend(kernel: &mut Kernel, address: u64, page: &Rc<LentPage>) {
    let space = kernel.spaces.memory_here();
    let Some((_, mapping)) = space.at(address) else { return lend_own(kernel, address, page) };
    let may_be_own = !mapping.vm_flags.contains(VmFlags::SHARED)
        && mapping.vm_flags.contains(VmFlags::WAS_WRITABLE);
    match (mapping.dentry().and_then(Dentry::regular), mapping.extent()) {
        (Some(file), _) if !may_be_own => file.lend(mapping.offset_at(address), page),
        (None, Some(extent)) if !may_be_own => extent.lend(mapping.offset_at(address), page),
        _ => lend_own(kernel, address, page),
    }
}

fn lend_own(kernel: &mut Kernel, address: u64, page: &Rc<LentPage>) {
    page.may_be_untouched.set(is_as_mapped(kernel, page_down(address)));
    kernel.spaces.memory_here().loans.add(address, page);
    kernel.user.note_loan();
}

/// Whether the private page at `address` holds what it would with no store: zeros, or its file's bytes.
fn is_as_mapped(kernel: &mut Kernel, address: u64) -> bool {
    let [mut now, mut at_first] = [[0; PAGE_BYTES as usize]; 2];
    if let Some((_, mapping)) = kernel.spaces.memory_here().at(address)
        && let Some(file) = mapping.dentry()
    {
        let _stays_zeros = file.read_at(kernel.platform, mapping.offset_at(address), &mut at_first);
    }
    kernel.platform.read(address, &mut now).is_ok() && now == at_first
}

/// A page that the child doesn't get is not copied at the parent's next store.
pub(super) fn end_loans_of_inherited(space: &mut AddressSpace) {
    let withheld = VmFlags::NOT_INHERITED | VmFlags::WIPED_ON_FORK;
    let mut loans = core::mem::take(&mut space.loans);
    loans.retain(|at, _| space.at(at).is_some_and(|(_, it)| it.vm_flags.intersects(withheld)));
    space.loans = loans;
}

#[cold]
pub fn renew_loans(kernel: &mut Kernel) {
    let AddressSpace { loans, is_loan_in_doubt, .. } = kernel.spaces.memory_here();
    loans.retain(|address, page| {
        let copy = &mut page.copy.borrow_mut();
        let before = page.may_be_untouched.get().then(|| copy.clone());
        let _stays_while_inaccessible = kernel.platform.read(address, copy);
        *is_loan_in_doubt |= before.is_some_and(|before| before != **copy);
        true
    });
}

/// Follows [`renew_loans`], at a moment that doesn't depend on the horizon.
#[cold]
pub fn stop_if_in_doubt(kernel: &mut Kernel) {
    if kernel.spaces.memory_here().is_loan_in_doubt {
        let detail =
            "a page that `vmsplice` has lent is changed, and may have been untouched until then";
        kernel.stop("LentPageChanged", detail);
    }
}
