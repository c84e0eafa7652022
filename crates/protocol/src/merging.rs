//! How equal pages of different hosts come to be kept once.
//!
//! A process shows the engine the hashes of its pages. A run of pages that another host has shown too is written to
//! the *merge area*, which is a window of the [spill file](crate::spill). Each process that has the same bytes then maps
//! them from there, privately, so a store gives it its own copy again. Hashes only propose: bytes are compared first.

use crate::layout::PAGE_BYTES;

/// Stands for a page that must stay as it is, in place of its hash.
pub const NO_HASH: u64 = 0;

/// What the engine says of one page. The offsets are the spill file's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Twin {
    None,
    /// A page with its hash is there, or is about to be.
    At(u64),
    /// The host is to write the page there.
    Wanted(u64),
}

impl Twin {
    pub fn to_word(self) -> u64 {
        match self {
            Self::None => 0,
            Self::At(offset) => offset,
            Self::Wanted(offset) => offset + 1,
        }
    }

    pub fn from_word(word: u64) -> Self {
        match word {
            0 => Self::None,
            _ if word.is_multiple_of(PAGE_BYTES) => Self::At(word),
            _ => Self::Wanted(word - 1),
        }
    }
}
