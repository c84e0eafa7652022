//! The list of robust mutexes that a thread holds, which the kernel marks if it ends with them.

use linux_raw_sys::general::{FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS, ROBUST_LIST_LIMIT};

use crate::platform::BadAddress;
use crate::prelude::*;

/// An entry is the address of a pointer to the next. Its lowest bit marks a priority-inheriting lock.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
pub struct Head {
    first: u64,
    word_offset: u64,
    /// The entry that was being added or removed.
    in_flux: u64,
}

pub(super) fn release_all(kernel: &mut Kernel, tid: Tid) {
    let list = core::mem::replace(&mut kernel.thread_of(tid).robust_list, UserPtr::NULL);
    let _a_broken_list_just_ends = walk(kernel, tid, list);
}

fn walk(kernel: &mut Kernel, tid: Tid, list: UserPtr<Head>) -> Result<(), BadAddress> {
    let Some(head) = kernel.user.read_optional(list)? else { return Ok(()) };
    let mut entry = head.first;
    for _ in 0..ROBUST_LIST_LIMIT {
        if entry & !1 == list.address() {
            break;
        }
        let next = kernel.user.read(UserPtr::new(entry & !1));
        if entry != head.in_flux {
            release(kernel, tid, &head, entry)?;
        }
        entry = next?;
    }
    if head.in_flux == 0 { Ok(()) } else { release(kernel, tid, &head, head.in_flux) }
}

fn release(kernel: &mut Kernel, tid: Tid, head: &Head, entry: u64) -> Result<(), BadAddress> {
    let word: UserPtr<u32> = UserPtr::new((entry & !1).wrapping_add(head.word_offset));
    let value = kernel.user.read(word)?;
    let is_held = value & FUTEX_TID_MASK == kernel.view().show(tid.0);
    if is_held {
        kernel.user.write(word, &(value & FUTEX_WAITERS | FUTEX_OWNER_DIED))?;
    }
    // A thread that had just unlocked may have owed a wake-up.
    let owes_wake_up =
        if is_held { value & FUTEX_WAITERS != 0 } else { entry == head.in_flux && value == 0 };
    if owes_wake_up && entry & 1 == 0 {
        super::wake_one_shared(kernel, word);
    }
    Ok(())
}
