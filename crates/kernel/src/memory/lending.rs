//! `vmsplice` lends a pipe the caller's own pages, so the reader sees what is stored there meanwhile.
//!
//! The pipe holds copies, which are renewed whenever a thread of the lender enters the kernel. Nobody
//! can read them before that. A loan ends when its page is unmapped or discarded, and at a `fork`, after
//! which a store goes to a new page.

use alloc::rc::Weak;
use core::cell::RefCell;

use super::mapping::VmFlags;
use crate::file::LentBytes;
use crate::prelude::*;

/// The address of bytes within one page, and their copy.
pub(super) type Loan = (u64, Weak<RefCell<Vec<u8>>>);

/// Only private memory is lent: others could take a shared page away unseen.
pub fn lend(kernel: &mut Kernel, address: u64, bytes: &LentBytes) {
    let space = kernel.spaces.memory_here();
    if space.at(address).is_none_or(|(_, it)| !it.vm_flags.contains(VmFlags::SHARED)) {
        space.loans.push((address, Rc::downgrade(bytes)));
        kernel.user.note_loan();
    }
}

#[cold]
pub fn renew_loans(kernel: &mut Kernel) {
    kernel.spaces.memory_here().loans.retain(|(address, lent)| {
        let Some(lent) = lent.upgrade() else { return false };
        let _stays_while_inaccessible = kernel.platform.read(*address, &mut lent.borrow_mut());
        true
    });
}
