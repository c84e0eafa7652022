//! The bytes of a file. They stay in the inputs, shared by all hosts, until the first change
//! copies them up into an extent of the host's memory file.

use core::ops::Range;

use rangemap::RangeSet;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::lower::{self, Answer, Question};

use super::stored::Stored;
use crate::lent_page::{LentPage, Loans};
use crate::memory_file::Extent;
use crate::page::page_down;
use crate::platform::Platform;
use crate::prelude::*;

/// What one host may write. Files are real memory, so a runaway log must end in `ENOSPC`.
pub const QUOTA_BYTES: u64 = 4 << 30;

/// Bytes pass through the kernel's heap in pieces of at most this size.
pub const PIECE_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct Image {
    source: Source,
    size: u64,
    place: Place,
    /// Until it has an extent, which takes them over.
    loans: Loans,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Place {
    /// The file as guests see it.
    #[default]
    Cache,
    /// A copy that no guest sees, such as the one that a power cut goes back to. It counts towards no quota.
    Device,
}

#[derive(Default)]
enum Source {
    #[default]
    Zeros,
    /// At this path of the lower layer, and not asked for yet.
    Unread(Box<[u8]>),
    Input(Box<lower::Content>),
    Generated(Box<[u8]>),
    Stored(Stored),
}

impl Image {
    pub fn lower(path: Box<[u8]>, size: u64) -> Self {
        Self { source: Source::Unread(path), size, ..Self::default() }
    }

    pub fn generated(bytes: &[u8]) -> Self {
        let size = bytes.len() as u64;
        Self { source: Source::Generated(bytes.into()), size, ..Self::default() }
    }

    pub fn empty(place: Place) -> Self {
        Self { place, ..Self::default() }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn used_bytes(&self) -> u64 {
        match &self.source {
            Source::Zeros => 0,
            Source::Stored(stored) => stored.used_bytes,
            _ => self.size.next_multiple_of(PAGE_BYTES),
        }
    }

    /// Whether it is as it was at the start of the run.
    pub fn is_installed(&self) -> bool {
        !matches!(self.source, Source::Zeros | Source::Stored(_))
    }

    /// Whether to read it would add it to the run's inputs.
    pub fn is_unread(&self) -> bool {
        matches!(self.source, Source::Unread(_))
    }

    pub fn is_exposed(&self) -> bool {
        matches!(&self.source, Source::Stored(stored) if stored.is_exposed)
    }

    /// Its pages, unless it is as it was installed, or has never been written.
    pub(super) fn written(&mut self) -> Option<&mut Stored> {
        if let Source::Stored(stored) = &mut self.source { Some(stored) } else { None }
    }

    /// See [`Stored::lost`].
    pub fn lost(&mut self) -> Option<&mut RangeSet<u64>> {
        self.written().map(|stored| &mut stored.lost)
    }

    /// A quick test that errs towards yes: the mappings that remain may all be read-only.
    pub fn may_be_written_through_mapping(&self) -> bool {
        matches!(&self.source, Source::Stored(stored) if stored.is_mapped_shared)
            && self.mapped_extent().is_some()
    }

    /// The first part of `range` that is neither a hole nor beyond the end. It knows of the stores that
    /// [`Stored::find_stores`] has found.
    pub fn data_in(&self, range: Range<u64>) -> Option<Range<u64>> {
        let range = range.start..range.end.min(self.size);
        match &self.source {
            _ if range.is_empty() => None,
            Source::Zeros => None,
            Source::Stored(stored) => {
                let pages = stored.pages.overlapping(&range).next()?;
                Some(pages.start.max(range.start)..pages.end.min(range.end))
            }
            _ => Some(range),
        }
    }

    /// Asks the lower layer for the bytes, if that is still to be done.
    pub fn fetch(&mut self, platform: &dyn Platform) -> Result<Option<lower::Content>, Errno> {
        if let Source::Unread(path) = &self.source {
            let Answer::Content(content) = platform.ask(Question::Content, path) else {
                return Err(Errno::EACCES);
            };
            (self.size, self.source) = (content.original.length, Source::Input(Box::new(content)));
        }
        Ok(if let Source::Input(content) = &self.source { Some(**content) } else { None })
    }

    /// Returns how much of `into` lies before the end.
    pub fn read(
        &mut self,
        platform: &dyn Platform,
        offset: u64,
        into: &mut [u8],
    ) -> Result<usize, Errno> {
        self.fetch(platform)?;
        let length = self.size.saturating_sub(offset).min(into.len() as u64) as usize;
        let into = &mut into[..length];
        match &self.source {
            _ if length == 0 => {}
            Source::Zeros | Source::Unread(_) => into.fill(0),
            Source::Input(content) => platform.read_input(content.original.offset + offset, into),
            Source::Generated(bytes) => into.copy_from_slice(&bytes[offset as usize..][..length]),
            Source::Stored(stored) => stored.extent.read(offset, into),
        }
        Ok(length)
    }

    /// How much more of the disk the file takes once `range` is written.
    pub fn fresh_bytes_in(&self, range: Range<u64>) -> u64 {
        let pages = pages_around(range);
        match &self.source {
            Source::Stored(stored) => stored.unwritten_bytes(&pages),
            _ => pages.end - pages.start,
        }
    }

    /// The first page around `range` that has no block.
    pub fn first_hole(&mut self, range: Range<u64>) -> Option<u64> {
        let pages = pages_around(range);
        let first = match &mut self.source {
            Source::Stored(stored) => return stored.first_hole(pages),
            Source::Zeros => pages.start,
            _ => pages.start.max(self.size.next_multiple_of(PAGE_BYTES)),
        };
        (first < pages.end).then_some(first)
    }

    pub fn write(&mut self, kernel: &mut Kernel, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        if offset > self.size {
            self.clear_tail();
        }
        self.stored(kernel)?.write(offset, bytes);
        self.size = self.size.max(offset + bytes.len() as u64);
        Ok(())
    }

    /// Counts the pages as used, although they take no memory until they are written.
    pub fn allocate(&mut self, kernel: &mut Kernel, range: Range<u64>) -> Result<(), Errno> {
        self.stored(kernel).map(|stored| stored.reserve(range))
    }

    pub fn resize(&mut self, kernel: &mut Kernel, size: u64) -> Result<(), Errno> {
        if size == 0 && self.is_installed() {
            (self.source, self.loans) = Default::default();
        } else if size <= self.size || self.is_installed() {
            self.erase(kernel, size..Extent::BYTES)?;
        } else {
            self.clear_tail();
        }
        self.size = size;
        Ok(())
    }

    /// What a mapping has written past the end, in the last page, is no part of the file.
    fn clear_tail(&mut self) {
        let tail = self.size..self.size.next_multiple_of(PAGE_BYTES);
        if let Some(stored) = self.written().filter(|stored| stored.is_exposed) {
            stored.erase(tail);
        }
    }

    pub fn erase(&mut self, kernel: &mut Kernel, range: Range<u64>) -> Result<(), Errno> {
        if matches!(self.source, Source::Zeros) {
            self.loans.end(range.start..page_down(range.end));
            return Ok(());
        }
        self.stored(kernel).map(|stored| stored.erase(range))
    }

    pub fn lend(&mut self, offset: u64, page: &Rc<LentPage>) {
        match &self.source {
            Source::Stored(stored) => stored.extent.lend(offset, page),
            _ => self.loans.add(offset, page),
        }
    }

    pub fn with_loans<T>(&mut self, visit: impl FnOnce(&mut Loans) -> T) -> T {
        match &self.source {
            Source::Stored(stored) => visit(&mut stored.extent.loans.borrow_mut()),
            _ => visit(&mut self.loans),
        }
    }

    /// The extent, if something has it mapped.
    pub fn mapped_extent(&self) -> Option<Rc<Extent>> {
        let Source::Stored(stored) = &self.source else { return None };
        stored.is_mapped().then(|| stored.extent.clone())
    }

    /// The extent, for a mapping.
    pub fn extent(&mut self, kernel: &mut Kernel, may_write: bool) -> Result<Rc<Extent>, Errno> {
        let stored = self.stored(kernel)?;
        stored.is_mapped_shared |= may_write;
        Ok(stored.extent.clone())
    }

    /// Copies the data within `range` from another image.
    pub fn copy(
        &mut self,
        kernel: &mut Kernel,
        from: &mut Image,
        range: Range<u64>,
    ) -> Result<(), Errno> {
        from.for_each_piece(kernel, range, |kernel, offset, bytes| {
            self.write(kernel, offset, bytes)
        })
    }

    pub fn duplicate(&mut self, kernel: &mut Kernel, place: Place) -> Result<Self, Errno> {
        let source = match &self.source {
            Source::Zeros | Source::Stored(_) => Source::Zeros,
            Source::Unread(path) => Source::Unread(path.clone()),
            Source::Input(content) => Source::Input(content.clone()),
            Source::Generated(bytes) => Source::Generated(bytes.clone()),
        };
        let mut copy = Self { source, size: self.size, ..Self::empty(place) };
        if !self.is_installed() {
            copy.copy(kernel, self, 0..u64::MAX)?;
        }
        Ok(copy)
    }

    /// Visits the data within `range` in order, but for pieces that are all zeros.
    pub fn for_each_piece(
        &mut self,
        kernel: &mut Kernel,
        mut range: Range<u64>,
        mut visit: impl FnMut(&mut Kernel, u64, &[u8]) -> Result<(), Errno>,
    ) -> Result<(), Errno> {
        self.fetch(kernel.platform)?;
        while let Some(data) = self.possible_data_in(range.clone()) {
            range.start = data.end;
            let mut piece = vec![0; PIECE_BYTES.min(data.end - data.start) as usize];
            let mut offset = data.start;
            while offset < data.end {
                let piece = &mut piece[..PIECE_BYTES.min(data.end - offset) as usize];
                self.read(kernel.platform, offset, piece)?;
                if piece.iter().any(|&byte| byte != 0) {
                    visit(kernel, offset, piece)?;
                    offset += PIECE_BYTES;
                } else {
                    offset += self.empty_pieces(offset).max(1) * PIECE_BYTES;
                }
            }
        }
        Ok(())
    }

    /// As [`Self::data_in`], but allows for stores that haven't been found.
    fn possible_data_in(&self, range: Range<u64>) -> Option<Range<u64>> {
        match self.is_exposed() {
            true => Some(range.start..range.end.min(self.size)).filter(|it| !it.is_empty()),
            false => self.data_in(range),
        }
    }

    /// At least this many whole pieces from `offset` on are zeros. A database may map gibibytes
    /// that it never touches, and we see none of its writes.
    fn empty_pieces(&self, offset: u64) -> u64 {
        let Source::Stored(stored) = &self.source else { return 0 };
        (stored.extent.skip_hole(offset) - offset) / PIECE_BYTES
    }

    /// Its pages, which are copied up if need be.
    pub(super) fn stored(&mut self, kernel: &mut Kernel) -> Result<&mut Stored, Errno> {
        if !matches!(self.source, Source::Stored(_)) {
            let (extent, total_bytes) = match self.place {
                Place::Cache => {
                    (kernel.memory_file.allocate(), kernel.filesystem.used_bytes.clone())
                }
                Place::Device => (kernel.memory_file.allocate_hidden(), Rc::default()),
            };
            let mut stored = Stored::new(extent, total_bytes);
            self.for_each_piece(kernel, 0..Extent::BYTES, |_, offset, bytes| {
                stored.write(offset, bytes);
                Ok(())
            })?;
            if self.is_installed() && self.size > 0 {
                stored.installed.insert(pages_around(0..self.size));
            }
            for (offset, page) in core::mem::take(&mut self.loans).iter() {
                stored.extent.lend(offset, &page);
            }
            self.source = Source::Stored(stored);
        }
        let Source::Stored(stored) = &mut self.source else {
            unreachable!("it was just copied up")
        };
        Ok(stored)
    }
}

pub fn pages_around(range: Range<u64>) -> Range<u64> {
    range.start / PAGE_BYTES * PAGE_BYTES..range.end.next_multiple_of(PAGE_BYTES)
}
