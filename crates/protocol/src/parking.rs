//! How the engine takes pages away from a real process, when memory is short.
//!
//! A *parked* page is inaccessible, and its bytes are in the engine's page store, or in the snapshot at which the run
//! began. The process can only read those files. It has a list of [`ParkedPage`]s, by which its fault handler brings
//! them back.
//!
//! The list is replaced in a *visit*, which has nothing to do with turns. The engine names the process on the
//! [`Board`], and sends it the signal [`SUMMONS`]. Wherever the process was, it then comes to a [`Desk`]:
//!
//! ```text
//!   process                                  engine
//!   shows its list                  ──►      sees what has come back, and chooses pages
//!   copies those that are wanted    ◄─►      stores them, a batch at a time
//!   gives up the pages              ◄──      writes the new list
//! ```

use alloc::vec::Vec;
use core::ops::Range;
use core::sync::atomic::{AtomicI32, AtomicU32, AtomicU64};

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::layout::{CODE_CACHE, HEAP, PAGE_BYTES};

/// A process that has no handler for this signal ignores it.
pub const SUMMONS: u32 = linux_raw_sys::general::SIGURG;
pub const DESKS: usize = 32;
pub const BATCH_PAGES: usize = 128;
/// A list can park 16 GiB, which is all that one guest may have.
pub const MAX_PAGES: usize = 1 << 22;
/// Linux has at most this many processes.
pub const MAX_LISTS: usize = 1 << 22;

const LIST_BYTES: u64 = (MAX_PAGES * size_of::<ParkedPage>()) as u64;
/// From the place: a process's own list, and then where it maps a part of the [`Area`] for a moment.
pub const OWN_LIST: u64 = CODE_CACHE - (512 << 20);
pub const WINDOW: Range<u64> = OWN_LIST + LIST_BYTES..OWN_LIST + 3 * LIST_BYTES;
/// From the place: the list of a heap that is shared. It is a part of that heap's file.
pub const HEAP_LIST: u64 = HEAP.end - LIST_BYTES;

pub type Page = [u8; PAGE_BYTES as usize];

/// Parking's part of the control block.
#[repr(C)]
pub struct Board {
    /// Nonzero while the engine makes room. Processes that run then wait on it, and so take no more.
    pub is_holding: AtomicU32,
    /// The real time for which the run has gone on, less those waits.
    pub now_ms: AtomicU32,
    /// The engine's descriptors of the files with parked pages, by [`Slot::file`]. One is zero if there is no such
    /// file, or if the first process has found that it can't open it.
    pub files: [AtomicI32; Slot::FILES],
    /// Nonzero once a process has met a damaged page in the snapshot's file.
    pub is_snapshot_damaged: AtomicU32,
    /// Where the [`Area`] is in the run's memory file.
    pub area_offset: AtomicU64,
    /// About how much processor time all processes have spent in visits and on bringing pages back.
    pub spent_ns: AtomicU64,
    /// For each desk, the process that is to come to it. That process clears the word when it does.
    pub summoned: [AtomicU32; DESKS],
}

/// A sparse part of the run's memory file, which nobody touches until memory is short.
#[repr(C)]
pub struct Area {
    /// How many processes have each list, by its number. A fork copies the list, and an exit drops it.
    pub holders: [AtomicU32; MAX_LISTS],
    pub desks: [Desk; DESKS],
}

#[repr(C, align(4096))]
pub struct Desk {
    /// Who may use the papers: [`Desk::ENGINE`] or [`Desk::PROCESS`]. The other waits on it.
    pub owner: AtomicU32,
    pub papers: Papers,
}

impl Desk {
    pub const ENGINE: u32 = 0;
    pub const PROCESS: u32 = 1;
}

/// Any bytes are valid papers.
#[repr(C)]
pub struct Papers {
    /// Nonzero if the visit is for the host's shared heap, and not for the process's private pages.
    pub is_for_heap: u32,
    /// Nonzero if the process can't speak for those pages now, and has left again.
    pub has_declined: u32,
    pub names: Names,
    pub place: u64,
    /// How much of the heap is in use.
    pub heap_bytes: u64,
    /// How many of `wanted` are to be copied to `copies`. Zero means that the new list is ready.
    pub wanted_count: u64,
    pub wanted: [u64; BATCH_PAGES],
    pub header: ListHeader,
    pub copies: [Page; BATCH_PAGES],
    pub list: [ParkedPage; MAX_PAGES],
}

/// What a process runs, for a message. Both are padded with zeros.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Names {
    pub host: [u8; 32],
    pub program: [u8; 32],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(C)]
pub struct ListHeader {
    /// The engine's name for the list. Zero is the empty list, with which all begin.
    pub number: u32,
    pub length: u32,
    /// How many more real mappings may be made by bringing pages back from the middle of a run.
    pub spare_mappings: u32,
}

impl ListHeader {
    pub const EMPTY: Self = Self { number: 0, length: 0, spare_mappings: 0 };
}

/// Asks for at least the number of pages in some anonymous `ranges` that a process has stored into, and has not parked.
#[derive(Serialize, Deserialize)]
pub struct OwnPages {
    pub pid: u32,
    /// Whether it may share such pages with another process.
    pub has_forked: bool,
    pub ranges: Vec<Range<u64>>,
}

/// So many ranges fit into a mailbox.
pub const MAX_RANGES_A_QUESTION: usize = crate::mailbox::PART_BYTES / 32;

/// Where a page's bytes are. They are an LZ4 block, unless they have a page's length. A page of
/// zeros has none.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    FromBytes,
    Immutable,
    IntoBytes,
    Serialize,
    Deserialize,
)]
#[repr(C)]
pub struct Slot {
    /// The offset, in units of [`Slot::UNIT_BYTES`].
    pub unit: u32,
    pub bytes: u16,
    /// [`Slot::IN_STORE`] or [`Slot::IN_SNAPSHOT`].
    pub file: u16,
}

impl Slot {
    pub const UNIT_BYTES: u64 = 128;
    pub const IN_STORE: u16 = 0;
    pub const IN_SNAPSHOT: u16 = 1;
    pub const FILES: usize = 2;

    pub fn offset(self) -> u64 {
        u64::from(self.unit) * Self::UNIT_BYTES
    }

    /// Fills `page` from the bytes that are `stored` in a slot. Returns whether those were a whole page.
    pub fn decode(stored: &[u8], page: &mut Page) -> bool {
        match stored.len() {
            0 => page.fill(0),
            bytes if bytes == page.len() => page.copy_from_slice(stored),
            _ => return lz4_flex::block::decompress_into(stored, page).ok() == Some(page.len()),
        }
        true
    }
}

/// An entry of a list, which is sorted by address. Between two visits only its state changes.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct ParkedPage {
    /// The address, with the state and the protection in its low bits.
    word: u64,
    pub slot: Slot,
    /// The XXH3 hash of its bytes. Once the page has come back, it is the [`Board::now_ms`] of that moment.
    pub hash: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It has been stored, and the process is about to give it up.
    Leaving,
    Parked,
    CameBack,
    /// It was unmapped or discarded while it was parked.
    Dropped,
}

impl ParkedPage {
    pub fn new(address: u64, state: State, protection: u32, slot: Slot, hash: u64) -> Self {
        Self { word: address | (state as u64) << 3 | u64::from(protection & 7), slot, hash }
    }

    pub fn with_state(self, state: State) -> Self {
        Self::new(self.address(), state, self.protection(), self.slot, self.hash)
    }

    pub fn with_protection(self, protection: u32) -> Self {
        Self::new(self.address(), self.state(), protection, self.slot, self.hash)
    }

    pub fn address(self) -> u64 {
        self.word & !(PAGE_BYTES - 1)
    }

    pub fn state(self) -> State {
        [State::Leaving, State::Parked, State::CameBack, State::Dropped]
            [self.word as usize >> 3 & 3]
    }

    /// What the page is to have when it comes back.
    pub fn protection(self) -> u32 {
        self.word as u32 & 7
    }
}
