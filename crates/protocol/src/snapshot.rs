//! How the engine saves real processes in a snapshot, and makes them again.
//!
//! A *group* is the real processes that share a heap: those of one host, or a pack. The engine itself reads and
//! writes their memory, so no guest can change a snapshot. The group only runs [errands](crate::mailbox::TurnCommand::errand),
//! between two turns: it gives a [`Portrait`] of itself, or it takes the [`Step`]s that only a process can.

use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use crate::parking::ListHeader;

/// The group is to reply with its [`Portrait`].
pub const PORTRAY: u32 = 1;
/// The group's newest process is to take the [`Step`]s in the mailbox's `part`.
pub const REBUILD: u32 = 2;

/// What Linux can't tell the engine about a group.
#[derive(Serialize, Deserialize)]
pub struct Portrait {
    /// The length of a shared heap's list of parked pages.
    pub heap_list_length: u32,
    /// The descriptors of the hosts' memory files.
    pub memory_files: Vec<i32>,
    /// The last is the one that has the turn.
    pub processes: Vec<ProcessPortrait>,
}

#[derive(Serialize, Deserialize)]
pub struct ProcessPortrait {
    /// It has worked unseen for so long that its host may have had to be counted.
    pub was_blind: bool,
    pub pid: u32,
    /// The length of its own list of parked pages.
    pub list_length: u32,
    /// Whether it may share pages with another process.
    pub has_forked: bool,
    /// The pages of zeros that earlier snapshots have left out.
    pub lost_zero_pages: u64,
    /// For [`Step::Become`]. Only the shim knows what these bytes mean.
    pub identity: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mapping {
    pub pages: Range<u64>,
    pub protection: u32,
    pub is_shared: bool,
    pub file: MappedFile,
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MappedFile {
    None,
    Inputs,
    Spill,
    /// The memory file with this descriptor.
    Memory(i32),
}

#[derive(Serialize, Deserialize)]
pub enum Step<'a> {
    /// A pack makes its next memory file, which must get this descriptor.
    CreateMemoryFile(i32),
    /// So many bytes of the heap become accessible.
    OpenHeap(u64),
    Map(Mapping),
    Protect(Range<u64>, u32),
    /// The process gives up its list of parked pages, and makes room for the engine to write one of this length.
    OpenList(u32),
    /// That list has been written, and its pages become inaccessible.
    Park(ListHeader),
    /// The heap's file has been filled, but for the pages of the list that is in it.
    ParkHeap(ListHeader),
    /// So many pages of zeros were the process's own, and are not restored.
    NoteLostZeros(u64),
    /// All memory is as it was. The process takes on this [identity](ProcessPortrait::identity).
    Become(&'a [u8]),
    /// The process goes to sleep, and an empty child of it takes the further steps.
    Fork,
    /// The hosts adopt the run's world, and wait for their turns. They have done all that came before this time.
    Resume(crate::Instant),
}

impl<'a> Step<'a> {
    /// Takes the first of some encoded `steps`. It needs no heap.
    pub fn take(steps: &mut &'a [u8]) -> Option<Self> {
        let (step, rest) = postcard::take_from_bytes(steps).ok()?;
        *steps = rest;
        Some(step)
    }
}
