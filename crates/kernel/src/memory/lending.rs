//! `vmsplice` lends a pipe the caller's own pages, so the reader sees what is stored there meanwhile.
//!
//! The pipe holds copies, which are renewed whenever a thread that may have stored enters the kernel. Nobody
//! can read them before that. The loan of a private page ends when that is unmapped or discarded, and at
//! a `fork`, after which a store goes to a new page.

use super::AddressSpace;
use super::mapping::VmFlags;
use crate::file::LentBytes;
use crate::prelude::*;

pub fn lend(kernel: &mut Kernel, address: u64, bytes: &LentBytes) {
    let (space, bytes) = (kernel.spaces.memory_here(), Rc::downgrade(bytes));
    let shared = space.at(address).map(|(_, it)| it).filter(|it| it.is_shared_memory());
    match shared.and_then(|it| Some((it.extent()?, it.offset_at(address)))) {
        Some((extent, offset)) => kernel.memory_file.lend(extent, (offset, bytes)),
        None => space.loans.push((address, bytes)),
    }
    kernel.user.note_loan();
}

/// A page that the child doesn't get is not copied at the parent's next store.
pub(super) fn end_loans_of_inherited(space: &mut AddressSpace) {
    let withheld = VmFlags::NOT_INHERITED | VmFlags::WIPED_ON_FORK;
    let mut loans = core::mem::take(&mut space.loans);
    loans.retain(|(at, _)| space.at(*at).is_some_and(|(_, it)| it.vm_flags.intersects(withheld)));
    space.loans = loans;
}

#[cold]
pub fn renew_loans(kernel: &mut Kernel) {
    kernel.memory_file.renew_loans();
    kernel.spaces.memory_here().loans.retain(|(address, lent)| {
        let Some(lent) = lent.upgrade() else { return false };
        let _stays_while_inaccessible = kernel.platform.read(*address, &mut lent.borrow_mut());
        true
    });
}
