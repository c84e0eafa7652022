//! `vmsplice` lends the caller's own pages, so the reader sees what is stored there meanwhile.
//!
//! A private page can be read only in its own real process. So its copy is renewed whenever a thread there
//! enters the kernel, and whenever a call there may have stored. Its loan ends when it is unmapped or
//! discarded, and at a `fork`, after which a store goes to a new page.

use super::AddressSpace;
use super::mapping::VmFlags;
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
    kernel.spaces.memory_here().loans.add(address, page);
    kernel.user.note_loan();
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
    kernel.spaces.memory_here().loans.retain(|address, page| {
        let _stays_while_inaccessible = kernel.platform.read(address, &mut page.copy.borrow_mut());
        true
    });
}
