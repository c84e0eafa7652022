//! The bytes of a file. They stay in the inputs, shared by all hosts, until the first change
//! copies them up into an extent of the host's memory file. Those that [nobody has read](super::unread)
//! stay behind even then.

use core::ops::Range;

use rangemap::RangeSet;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::lower;

use super::inode::Volume;
use super::room::Account;
use super::stored::Stored;
use super::unread::{Original, Part};
use crate::lent_page::{LentPage, Loans};
use crate::memory_file::Extent;
use crate::page::{page_down, page_up};
use crate::platform::Platform;
use crate::prelude::*;

/// Bytes pass through the kernel's heap in pieces of at most this size.
pub const PIECE_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct Image {
    source: Source,
    size: u64,
    pub(super) place: Place,
    /// Until it has an extent, which takes them over.
    loans: Loans,
    /// The pages that were read into the page cache while they held no data, and haven't been dropped.
    pub(super) cached: RangeSet<u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Place {
    /// A file of the disk, as guests see it.
    #[default]
    Cache,
    /// A file of a file system that lives in memory.
    Memory,
    /// A copy that no guest sees, such as the one that a power cut goes back to. It counts towards no quota.
    Device,
}

#[derive(Default)]
#[expect(clippy::large_enum_variant, reason = "it is there for each access to a written file")]
enum Source {
    #[default]
    Zeros,
    /// Not asked for yet.
    Unread(Rc<Original>),
    Input(Box<lower::Content>, Rc<Original>),
    Generated(Box<[u8]>),
    Stored(Stored),
}

impl Image {
    pub fn lower(path: Box<[u8]>, size: u64) -> Self {
        Self { source: Source::Unread(Original::new(path)), size, ..Self::default() }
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
            Source::Stored(stored) => {
                let unread = RangeSet::from_iter(stored.unread_pages(0..self.size));
                stored.used_bytes + unread.iter().map(|it| stored.unwritten_bytes(it)).sum::<u64>()
            }
            _ => self.size.next_multiple_of(PAGE_BYTES),
        }
    }

    /// Whether it is as it was at the start of the run.
    pub fn is_installed(&self) -> bool {
        !matches!(self.source, Source::Zeros | Source::Stored(_))
    }

    /// The path in the lower layer of the input that it still is, if it is one.
    pub fn input(&self) -> Option<&[u8]> {
        match &self.source {
            Source::Unread(original) | Source::Input(_, original) => Some(&original.path),
            _ => None,
        }
    }

    /// Where the run's inputs have its bytes, if it is an input that has been read.
    pub fn offset_in_inputs(&self) -> Option<u64> {
        if let Source::Input(content, _) = &self.source {
            Some(content.original.offset)
        } else {
            None
        }
    }

    /// Whether to read it would add it to the run's inputs.
    pub fn is_unread(&self) -> bool {
        self.original().is_some_and(|original| !original.is_read())
    }

    /// Where its unread bytes are from, if it has any.
    fn original(&self) -> Option<&Rc<Original>> {
        match &self.source {
            Source::Unread(original) => Some(original),
            Source::Stored(stored) => stored.unread.original(),
            _ => None,
        }
    }

    /// The parts of `range` that [`Self::peek`] and [`Self::for_each_piece`] take for zeros.
    pub fn unread_in(&self, range: Range<u64>) -> Vec<Part> {
        let bytes = range.start..range.end.min(self.size);
        match &self.source {
            _ if bytes.is_empty() || !self.is_unread() => Vec::new(),
            Source::Unread(original) => {
                vec![Part { start: bytes.start, bytes, original: original.clone() }]
            }
            Source::Stored(stored) => stored.unread.within(bytes).collect(),
            _ => Vec::new(),
        }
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
        self.was_mapped_shared() && self.mapped_extent().is_some()
    }

    pub fn was_mapped_shared(&self) -> bool {
        matches!(&self.source, Source::Stored(stored) if stored.is_mapped_shared)
    }

    /// The first part of `range` that is neither a hole nor beyond the end.
    pub fn data_in(&self, range: Range<u64>) -> Option<Range<u64>> {
        let range = range.start..range.end.min(self.size);
        match &self.source {
            _ if range.is_empty() => None,
            Source::Zeros => None,
            Source::Stored(stored) => overlap(&stored.first_data(range.clone())?, &range),
            _ => Some(range),
        }
    }

    /// As [`Self::data_in`], from `offset` on. A page that has only been allocated is a hole too, unless
    /// it is in the page cache (`iomap_seek_data`).
    pub fn seek_data(&self, mut offset: u64) -> Option<Range<u64>> {
        loop {
            let data = self.data_in(offset..u64::MAX)?;
            let Source::Stored(stored) = &self.source else { return Some(data) };
            let hole = stored
                .unwritten_in(&data)
                .find_map(|run| overlap(&run, &data).and_then(|run| self.cached.gaps(&run).next()));
            match hole {
                Some(hole) if hole.start == data.start => offset = hole.end,
                Some(hole) => return Some(data.start..hole.start),
                None => return Some(data),
            }
        }
    }

    pub fn note_cached(&mut self, bytes: Range<u64>) {
        let Some(pages) = overlap(&bytes, &(0..self.size)).map(pages_around) else { return };
        let lacks_data = match &self.source {
            Source::Zeros => true,
            Source::Stored(stored) => {
                stored.reserved.overlaps(&pages) || stored.unwritten_bytes(&pages) > 0
            }
            _ => false,
        };
        if lacks_data {
            self.cached.insert(pages);
        }
    }

    /// Asks the lower layer for the bytes, if that is still to be done.
    pub fn fetch(&mut self, platform: &dyn Platform) -> Result<Option<lower::Content>, Errno> {
        if let Source::Unread(original) = &self.source {
            let content = original.read(platform)?;
            self.size = content.original.length;
            self.source = Source::Input(Box::new(content), original.clone());
        } else if let Source::Stored(stored) = &mut self.source {
            stored.fetch(platform)?;
        }
        Ok(if let Source::Input(content, _) = &self.source { Some(**content) } else { None })
    }

    /// Fetches the bytes if that is no secret any more: another image of the file has been read.
    fn catch_up(&mut self, platform: &dyn Platform) -> Result<(), Errno> {
        if self.is_unread() { Ok(()) } else { self.fetch(platform).map(drop) }
    }

    /// Returns how much of `into` lies before the end.
    pub fn read(
        &mut self,
        platform: &dyn Platform,
        offset: u64,
        into: &mut [u8],
    ) -> Result<usize, Errno> {
        if !self.unread_in(offset..offset.saturating_add(into.len() as u64)).is_empty() {
            self.fetch(platform)?;
        }
        self.peek(platform, offset, into)
    }

    /// The same, but what nobody has read stays so, and shows as zeros.
    pub fn peek(
        &mut self,
        platform: &dyn Platform,
        offset: u64,
        into: &mut [u8],
    ) -> Result<usize, Errno> {
        self.catch_up(platform)?;
        let length = self.size.saturating_sub(offset).min(into.len() as u64) as usize;
        let into = &mut into[..length];
        match &self.source {
            _ if length == 0 => {}
            Source::Zeros | Source::Unread(_) => into.fill(0),
            Source::Input(content, _) => {
                platform.read_input(content.original.offset + offset, into)
            }
            Source::Generated(bytes) => into.copy_from_slice(&bytes[offset as usize..][..length]),
            Source::Stored(stored) => stored.extent.read(offset, into),
        }
        Ok(length)
    }

    /// Returns the first page around `range` that has no block, once the first `skipped_bytes` of such pages have.
    pub fn hole_after(&mut self, range: Range<u64>, skipped_bytes: u64) -> Option<u64> {
        let pages = pages_around(range);
        let first = match &mut self.source {
            _ if pages.end - pages.start <= skipped_bytes => return None,
            Source::Stored(stored) => return stored.hole_after(pages, skipped_bytes),
            Source::Zeros => pages.start,
            _ => pages.start.max(self.size.next_multiple_of(PAGE_BYTES)),
        };
        Some(first + skipped_bytes).filter(|&page| page < pages.end)
    }

    pub fn write(&mut self, kernel: &mut Kernel, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        if offset > self.size {
            self.clear_tail();
        }
        self.stored(kernel)?.write(offset, bytes);
        self.size = self.size.max(offset + bytes.len() as u64);
        Ok(())
    }

    /// As [`Self::write`], for bytes of another image of the file. This one has zeros there.
    pub fn write_unread(&mut self, kernel: &mut Kernel, part: Part) -> Result<(), Errno> {
        if part.bytes.start > self.size {
            self.clear_tail();
        }
        let end = part.bytes.end;
        let stored = self.stored(kernel)?;
        stored.add_unread(part);
        if stored.is_mapped() || stored.extent.loans.borrow().iter().next().is_some() {
            stored.fetch(kernel.platform)?;
        }
        self.size = self.size.max(end);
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
        if let Some(stored) = self.written().filter(|it| it.is_exposed && !it.keeps_tail) {
            stored.erase(tail);
        }
    }

    pub fn erase(&mut self, kernel: &mut Kernel, range: Range<u64>) -> Result<(), Errno> {
        if !self.cached.is_empty() && page_up(range.start) < page_down(range.end) {
            self.cached.remove(page_up(range.start)..page_down(range.end));
        }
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
        self.fetch(kernel.platform)?;
        let (size, stored) = (self.size, self.stored(kernel)?);
        stored.is_mapped_shared |= may_write;
        stored.extent.prepare_mapping(size);
        Ok(stored.extent.clone())
    }

    /// Copies the data within `range` from another image.
    pub fn copy(
        &mut self,
        kernel: &mut Kernel,
        from: &mut Image,
        range: Range<u64>,
    ) -> Result<(), Errno> {
        from.for_each_piece(kernel, range.clone(), |kernel, offset, bytes| {
            self.write(kernel, offset, bytes)
        })?;
        from.unread_in(range).into_iter().try_for_each(|part| self.write_unread(kernel, part))
    }

    pub fn duplicate(&mut self, kernel: &mut Kernel, place: Place) -> Result<Self, Errno> {
        let source = match &self.source {
            Source::Zeros | Source::Stored(_) => Source::Zeros,
            Source::Unread(original) => Source::Unread(original.clone()),
            Source::Input(content, original) => Source::Input(content.clone(), original.clone()),
            Source::Generated(bytes) => Source::Generated(bytes.clone()),
        };
        let mut copy = Self { source, size: self.size, ..Self::empty(place) };
        if !self.is_installed() {
            copy.copy(kernel, self, 0..u64::MAX)?;
        }
        Ok(copy)
    }

    /// Visits the data within `range` in order, but for pieces that are all zeros or unread.
    pub fn for_each_piece(
        &mut self,
        kernel: &mut Kernel,
        mut range: Range<u64>,
        mut visit: impl FnMut(&mut Kernel, u64, &[u8]) -> Result<(), Errno>,
    ) -> Result<(), Errno> {
        self.catch_up(kernel.platform)?;
        while let Some(data) = self.possible_data_in(range.clone()) {
            range.start = data.end;
            let mut piece = vec![0; PIECE_BYTES.min(data.end - data.start) as usize];
            let mut offset = data.start;
            while offset < data.end {
                let piece = &mut piece[..PIECE_BYTES.min(data.end - offset) as usize];
                self.peek(kernel.platform, offset, piece)?;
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

    /// As [`Self::data_in`], but allows for stores through mappings, and leaves out unread pages.
    fn possible_data_in(&self, range: Range<u64>) -> Option<Range<u64>> {
        let range = Some(range.start..range.end.min(self.size)).filter(|it| !it.is_empty())?;
        match &self.source {
            Source::Zeros | Source::Unread(_) => None,
            Source::Stored(stored) if !stored.is_exposed => {
                overlap(stored.pages.overlapping(&range).next()?, &range)
            }
            _ => Some(range),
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
            let [disk, memory] = [Volume::Disk, Volume::Memory].map(|on| Account::of(kernel, on));
            let mut stored = match self.place {
                Place::Cache => Stored::new(kernel.memory_file.allocate_on_disk(), disk),
                Place::Memory => Stored::new(kernel.memory_file.allocate(), memory),
                Place::Device => {
                    Stored::new(kernel.memory_file.allocate_hidden(), Account::default())
                }
            };
            self.for_each_piece(kernel, 0..Extent::BYTES, |_, offset, bytes| {
                stored.write(offset, bytes);
                Ok(())
            })?;
            self.unread_in(0..Extent::BYTES).into_iter().for_each(|part| stored.add_unread(part));
            if self.is_installed() && self.size > 0 {
                stored.mark_installed(pages_around(0..self.size));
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

pub fn overlap(one: &Range<u64>, other: &Range<u64>) -> Option<Range<u64>> {
    Some(one.start.max(other.start)..one.end.min(other.end)).filter(|both| !both.is_empty())
}

pub fn pages_around(range: Range<u64>) -> Range<u64> {
    range.start / PAGE_BYTES * PAGE_BYTES..range.end.next_multiple_of(PAGE_BYTES)
}
