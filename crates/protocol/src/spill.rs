//! How hosts *spill* their files to a real disk, when those take too much memory.
//!
//! A run has one nameless spill file, which every guest process has open. It begins with a page store, to
//! which only the engine adds. Then come the [`WINDOWS`], which hosts map and write for themselves.

use core::num::NonZeroU16;
use core::ops::Range;
use core::sync::atomic::{AtomicI32, AtomicU64};

use crate::layout::PAGE_BYTES;
use crate::mailbox::PART_BYTES;
use crate::parking::Slot;

/// A page store ends before this, and ext4 allows no file to go on much after it.
pub const WINDOWS: Range<u64> = 1 << 40..15 << 40;
/// A host's memory file is this long. To the kernel, the spill file seems to follow it.
pub const MEMORY_FILE_BYTES: u64 = 1 << 62;
/// The most pages in one [`Request::Store`].
pub const BATCH_PAGES: usize = PART_BYTES / PAGE_BYTES as usize;

/// Spilling's part of the control block.
#[repr(C, align(64))]
pub struct Account {
    /// The engine's descriptor of the spill file.
    pub fd: AtomicI32,
    /// The memory that all hosts' files take, and how much they may.
    pub held_bytes: AtomicU64,
    pub allowed_bytes: AtomicU64,
    /// When they take more, each host that holds more than this spills.
    pub share_bytes: AtomicU64,
}

/// What a host asks for. The mailbox's `part` has the arguments, and then the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// Pages, for each of which the result has the [words](SpilledPage::to_words).
    Store,
    /// Such words.
    Release,
    /// A length. The result is an offset within [`WINDOWS`], or zero if there is no room.
    OpenWindow,
    /// A start and an end.
    CloseWindow,
    /// The hashes of pages in a row. The result has a [`Twin`](crate::merging::Twin) for each.
    FindTwins,
    /// The hash of a sample of a file. The result is nonzero if another host has shown it too.
    FindFile,
}

impl Request {
    pub fn from_word(word: u64) -> Option<Self> {
        use Request::*;
        let all = [Store, Release, OpenWindow, CloseWindow, FindTwins, FindFile];
        all.into_iter().find(|&request| request as u64 == word)
    }
}

/// A reference to a page in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpilledPage {
    /// The XXH3 hash of its bytes.
    pub hash: u64,
    pub unit: u32,
    pub bytes: NonZeroU16,
}

impl SpilledPage {
    pub fn slot(self) -> Slot {
        Slot { unit: self.unit, bytes: self.bytes.get(), file: Slot::IN_STORE }
    }

    pub fn to_words(self) -> [u64; 2] {
        [self.hash, u64::from(self.unit) << 32 | u64::from(self.bytes.get())]
    }

    /// Zeros stand for no page.
    pub fn from_words([hash, place]: [u64; 2]) -> Option<Self> {
        Some(Self { hash, unit: (place >> 32) as u32, bytes: NonZeroU16::new(place as u16)? })
    }
}
