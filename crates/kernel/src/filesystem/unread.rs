//! The bytes that a file still has from the lower layer, and that nobody has read.
//!
//! To ask for a file's bytes adds it to the run's inputs, which a sweep uploads. So a file that is only
//! written to is copied up without them, and keeps a note of where they belong. The note goes wherever
//! the bytes would: to the device, into the journal and back. Only the host's own calls decide when it
//! is redeemed, so a run is the same whether or not the machine has those bytes.

use core::cell::Cell;
use core::ops::Range;

use rangemap::RangeMap;
use tidelock_protocol::lower::{self, Answer, Question};

use crate::platform::Platform;
use crate::prelude::*;

/// A file of the lower layer. All images of one inode share it.
pub struct Original {
    pub path: Box<[u8]>,
    content: Cell<Option<lower::Content>>,
}

impl Original {
    pub fn new(path: Box<[u8]>) -> Rc<Self> {
        Rc::new(Self { path, content: Cell::new(None) })
    }

    pub fn is_read(&self) -> bool {
        self.content.get().is_some()
    }

    pub fn read(&self, platform: &dyn Platform) -> Result<lower::Content, Errno> {
        if !self.is_read()
            && let Answer::Content(content) = platform.ask(Question::Content, &self.path)
        {
            self.content.set(Some(content));
        }
        self.content.get().ok_or(Errno::EACCES)
    }
}

/// These `bytes` of an image are those that `original` has from `start` on.
pub struct Part {
    pub bytes: Range<u64>,
    pub original: Rc<Original>,
    pub start: u64,
}

/// The parts of one image. Its extent has zeros there.
#[derive(Default)]
pub struct Unread {
    original: Option<Rc<Original>>,
    /// What to add to an offset to get the original's, with wrapping.
    shifts: RangeMap<u64, u64>,
}

impl Unread {
    pub fn original(&self) -> Option<&Rc<Original>> {
        self.original.as_ref().filter(|_| !self.shifts.is_empty())
    }

    pub fn insert(&mut self, Part { bytes, original, start }: Part) {
        assert!(self.original().is_none_or(|it| Rc::ptr_eq(it, &original)), "a file has one");
        self.original = Some(original);
        self.shifts.insert(bytes.clone(), start.wrapping_sub(bytes.start));
    }

    pub fn remove(&mut self, bytes: Range<u64>) {
        if !self.shifts.is_empty() && !bytes.is_empty() {
            self.shifts.remove(bytes);
        }
    }

    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Part> {
        self.shifts.overlapping(range.clone()).filter_map(move |(bytes, shift)| {
            let bytes = bytes.start.max(range.start)..bytes.end.min(range.end);
            let (original, start) = (self.original.clone()?, bytes.start.wrapping_add(*shift));
            (!bytes.is_empty()).then_some(Part { bytes, original, start })
        })
    }
}
