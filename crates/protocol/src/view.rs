//! A *view* is what one host's copy of a shared volume has at the paths that it has changed, as it shows them to
//! the other hosts once it has finished with them.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::HostId;

/// A host, and the number of one of its entries.
pub type Version = (HostId, u64);

/// A view has each path after those above it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// It begins with the volume's name.
    pub path: Vec<u8>,
    /// No other entry of the host has it, and no change that the host has told.
    pub number: u64,
    /// The entry for this path that the host had last shown or taken.
    pub base: Option<Version>,
    /// The name now stands for another file, or for none.
    pub is_replaced: bool,
    pub file: Option<File>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub mode: u32,
    pub owner: (u32, u32),
    /// In seconds and nanoseconds.
    pub modified: (i64, i64),
    pub size: u64,
    /// The bytes outside `pieces` are those of the base. Otherwise they are zeros.
    pub keeps_rest: bool,
    /// Each with its offset. A link's target is one piece.
    pub pieces: Vec<(u64, Vec<u8>)>,
}

pub fn encode(view: &[&Entry]) -> Vec<u8> {
    postcard::to_allocvec(view).expect("a view is plain data")
}

pub fn decode(bytes: &[u8]) -> Option<Vec<Entry>> {
    postcard::from_bytes(bytes).ok()
}
