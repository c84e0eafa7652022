//! What a host's processes were doing at each tick of the real scheduler, in a profiled run, and
//! how often the guests of any run have taken each slow path.

use core::sync::atomic::{AtomicU32, AtomicU64};

use crate::layout::MAILBOX;
use crate::mailbox::Mailbox;

#[derive(Clone, Copy)]
pub enum Activity {
    /// A guest's own code, and its page faults.
    Program,
    /// Making translations, and running them.
    Translation,
    /// Linux delivering a fault or a trapped call to the shim.
    Trap,
    /// Our kernel and the shim.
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

/// What takes microseconds each time. Real time and the machine change these counts, so they are in no digest.
#[derive(Clone, Copy)]
pub enum Cost {
    /// Real signals for instructions and calls that have no trampoline, and for guests' own faults.
    Traps,
    /// Page faults that the shim was sent: at code that must be translated, and at stores to watched pages.
    Faults,
    TranslatedBlocks,
    /// Pages that a process has given up for [an equal one](crate::merging) of another host's.
    MergedPages,
    /// The watchdog's ticks that have found a translation being run or made.
    TranslatorTicks,
}

impl Cost {
    /// As in `stats.json`.
    pub const NAMES: [&str; 5] =
        ["traps", "faults", "translated_blocks", "merged_pages", "translator_ticks"];
}

/// A count for each [`Cost`]. A run has several, so that its processors seldom share one.
#[repr(align(64))]
pub struct Tally(pub [AtomicU64; Cost::NAMES.len()]);
