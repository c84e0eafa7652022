//! What a host's processes were doing at each tick of the real scheduler, in a profiled run.

use core::sync::atomic::AtomicU32;

use crate::layout::MAILBOX;
use crate::mailbox::Mailbox;

#[derive(Clone, Copy)]
pub enum Activity {
    /// A guest's own code, and its page faults.
    Program,
    /// Our kernel and the shim, and Linux delivering a trap to them.
    Kernel,
    /// Real calls that the shim makes for a guest: mappings, forks and file contents.
    Linux,
    /// Handing the turn to another process.
    Switching,
}

impl Activity {
    pub const COUNT: usize = Self::Switching as usize + 1;
}

/// A count for each [`Activity`]. A tick can come outside the host's turn, so they lie behind the
/// mailbox and not in it.
pub type Ticks = [AtomicU32; Activity::COUNT];

/// From the start of the mailbox that the host last used.
pub const TICKS_AT: u64 = MAILBOX.bytes - size_of::<Ticks>() as u64;

const _: () = assert!(size_of::<Mailbox>() as u64 <= TICKS_AT);
