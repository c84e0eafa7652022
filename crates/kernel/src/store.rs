//! The bytes of written files and of shared memory. Each gets an extent of the host's sparse
//! memory file, so that any process of the host can map it.

use alloc::rc::Rc;
use core::ops::Range;

use tidelock_protocol::lower::Content;

use crate::platform::{Backing, Platform};

pub struct Store {
    platform: &'static dyn Platform,
    extents: u64,
}

/// Zeros until written. Files and mappings share it, and the last of them frees its memory.
pub struct Extent {
    platform: &'static dyn Platform,
    start: u64,
}

impl Store {
    /// The memory file has room for this many extents. They are not reused.
    const EXTENTS: u64 = 1 << 26;

    pub fn new(platform: &'static dyn Platform) -> Self {
        Self { platform, extents: 0 }
    }

    pub fn allocate(&mut self) -> Rc<Extent> {
        self.extents += 1;
        if self.extents == Self::EXTENTS {
            self.platform.give_up("the host has created too many files");
        }
        Rc::new(Extent { platform: self.platform, start: self.extents * Extent::BYTES })
    }
}

impl Extent {
    /// Callers keep their offsets below this.
    pub const BYTES: u64 = 1 << 36;

    /// Tells extents apart, as for the key of a shared futex.
    pub fn id(&self) -> u64 {
        self.start / Self::BYTES
    }

    pub fn read(&self, offset: u64, into: &mut [u8]) {
        self.platform.read_store(self.start + offset, into);
    }

    pub fn write(&self, offset: u64, from: &[u8]) {
        self.platform.write_store(self.start + offset, from);
    }

    /// See [`Platform::skip_store_hole`].
    pub fn skip_hole(&self, offset: u64) -> u64 {
        self.platform.skip_store_hole(self.start + offset) - self.start
    }

    pub fn erase(&self, bytes: Range<u64>) {
        self.platform.erase_store(self.start + bytes.start..self.start + bytes.end);
    }

    /// See [`Platform::patch_store`].
    pub fn patch(&self, file_bytes: u64) -> Option<Content> {
        self.platform.patch_store(self.start..self.start + file_bytes)
    }

    pub fn backing(&self, offset: u64, shared: bool) -> Backing {
        Backing::Store { offset: self.start + offset, shared }
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.erase(0..Self::BYTES);
    }
}
