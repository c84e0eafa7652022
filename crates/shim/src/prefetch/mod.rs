//! A process that wakes among thousands finds nothing of its own in the TLB or the caches. This
//! prefetches what lies at known addresses, and [`footprint`] the guest's own pages. See
//! [`tidelock_protocol::prefetch`] for the whole scheme.

pub mod footprint;

use core::mem::offset_of;
use core::ptr;

use tidelock_protocol::mailbox::Mailbox;
use tidelock_protocol::prefetch::{self, LINE_BYTES};

use crate::process::{host, space, this};
use crate::{gate, host, mailbox};

/// The kernel's frames, for a call that sends a packet.
const STACK_BYTES: usize = 2048;
const INBOX_BYTES: usize = 8 << 10;

/// An address in each part of the page tables that a turn needs. The process keeps them in registers
/// while it sleeps, so that on waking all those walks begin at once, and none waits for another.
#[inline(always)]
pub fn before_sleeping() -> [usize; 5] {
    let [process, host] = [ptr::from_ref(this()).addr(), ptr::from_ref(host()).addr()];
    [process, host, mailbox::current().addr(), gate::registers().addr(), footprint::guest_stack()]
}

#[inline(always)]
pub fn after_waking() {
    // A pack doesn't know yet whose turn it is.
    if crate::pack::is_packed() {
        return;
    }
    // The kernel's own fields lead to all the rest.
    host().prefetch();
    prefetch::value(space());
    prefetch::lines(mailbox::current(), 4);
    prefetch::lines(mailbox::current().wrapping_byte_add(offset_of!(Mailbox, outbox)), 3);
    let stack = gate::registers().wrapping_byte_sub(STACK_BYTES);
    prefetch::lines(stack, (STACK_BYTES + 512) / LINE_BYTES);
}

/// Call it once the host whose turn begins is known.
#[inline(always)]
pub fn for_turn() {
    let (kernel, horizon) = (host::kernel(), mailbox::command().horizon);
    mailbox::with_inbox(|inbox| {
        // Each packet is found by the length of the one before.
        prefetch::slice(&inbox[..inbox.len().min(INBOX_BYTES)]);
        let budget = kernel.prefetch_budget(inbox, horizon);
        if budget.has_calls {
            footprint::before_running();
        }
        kernel.prefetch(budget, inbox, horizon);
    });
    this().pack.get().inspect(|pack| pack.prefetch_next_host());
}
