//! A regular file: its bytes, and the rules for changing them.

use core::cell::RefCell;
use core::ops::Range;

use linux_raw_sys::general::*;
use tidelock_net::LentParts;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::lower;

use super::dentry::Dentry;
use super::disk::faults::WritebackErrors;
use super::disk::{self, Blocks};
use super::image::{Image, Place, pages_around};
use super::inode::{Body, Volume};
use super::stored::{BlockKind, Stored};
use super::unread::Part;
use super::{Mappings, device, inotify, logs};
use crate::lent_page::LentPage;
use crate::memory_file::Extent;
use crate::page::page_down;
use crate::platform::Platform;
use crate::prelude::*;
use crate::signal::{self, Signal};

pub struct Content {
    pub(super) image: Image,
    /// From the first change on, and only on a host that may lose power.
    pub(super) blocks: Option<Box<Blocks>>,
    seals: u32,
    pub(super) writeback_errors: WritebackErrors,
    /// See [`disk::cold`].
    pub(super) cold: rangemap::RangeSet<u64>,
    pub(super) head: super::texts::Head,
}

/// What a mapping of a file shows.
pub enum Pages {
    Input(lower::Content),
    MemoryFile(Rc<Extent>),
}

/// A dentry that is known to be a regular file.
#[derive(Clone, Copy)]
pub struct Regular<'a> {
    pub(super) dentry: &'a Dentry,
    pub(super) content: &'a RefCell<Content>,
}

const WRITE_SEALS: u32 = F_SEAL_WRITE | F_SEAL_FUTURE_WRITE;

/// How long `F_SEAL_WRITE` waits for lent pages to come back, and how often it looks.
const SEAL_PATIENCE: Span = Span::from_millis(150);
const SEAL_RETRY: Span = Span::from_millis(10);

impl Content {
    pub fn body(image: Image) -> Body {
        Body::Regular(RefCell::new(Self {
            cold: rangemap::RangeSet::new(),
            image,
            blocks: None,
            seals: F_SEAL_SEAL,
            writeback_errors: WritebackErrors::default(),
            head: Default::default(),
        }))
    }

    pub fn size(&self) -> u64 {
        self.image.size()
    }

    /// Nothing refers to the file any more, but for the journal, which may yet bring it back.
    pub(super) fn evict(&mut self) {
        if let Some(blocks) = &mut self.blocks {
            blocks.forget_cache();
            self.image = Image::default();
        }
    }
}

impl Dentry {
    pub fn regular(&self) -> Option<Regular<'_>> {
        let Body::Regular(content) = &self.body else { return None };
        Some(Regular { dentry: self, content })
    }

    /// Returns how much of `into` lies before the end.
    pub fn read_at(&self, platform: &dyn Platform, offset: u64, into: &mut [u8]) -> Result<usize> {
        let file = self.regular().ok_or(Errno::EINVAL)?;
        Ok(file.content.borrow_mut().image.read(platform, offset, into)?)
    }

    /// The path in the lower layer of the input that this file still is, if it is one.
    pub fn input(&self) -> Option<Vec<u8>> {
        self.regular()?.content.borrow().image.input().map(Vec::from)
    }

    /// See [`Image::mapped_extent`].
    pub fn mapped_extent(&self) -> Option<Rc<Extent>> {
        self.regular()?.content.borrow().image.mapped_extent()
    }

    pub fn is_zero_device(&self) -> bool {
        matches!(self.body, Body::Special(device::ZERO))
    }

    /// `may_write_shared` is for a shared mapping that is writable or could be made so.
    pub fn pages(&self, kernel: &mut Kernel, may_write_shared: bool) -> Result<Pages> {
        disk::cold::warm(self, disk::WHOLE_FILE);
        let file = self.regular().ok_or(Errno::ENODEV)?;
        kernel.on_file_read(self.number);
        if may_write_shared {
            file.prepare_change(kernel, WRITE_SEALS)?;
            disk::mapped(kernel, self);
            logs::on_shared_mapping(kernel, self);
        } else if let Some(content) = file.content.borrow_mut().image.fetch(kernel.platform)? {
            return Ok(Pages::Input(content));
        }
        disk::content_will_change(kernel, self)?;
        let extent = file.content.borrow_mut().image.extent(kernel, may_write_shared)?;
        kernel.files_grew();
        Ok(Pages::MemoryFile(extent))
    }

    /// A shared mapping of it has become writable.
    pub fn expose(&self) {
        self.with_pages(|it| (it.is_exposed, it.keeps_tail) = (true, !self.is_on_disk()));
    }

    /// A private mapping through a writable descriptor is about to become writable. The file will probably be written,
    /// and to copy it up now spares the run from beginning again to learn which pages are the mapping's own.
    pub fn copy_up(&self, kernel: &mut Kernel) -> Result<(), Errno> {
        let is_installed = |file: &Regular| file.content.borrow().image.is_installed();
        let Some(file) = self.regular().filter(is_installed) else { return Ok(()) };
        file.prepare_change(kernel, 0)?;
        file.content.borrow_mut().image.stored(kernel).map(drop)
    }

    /// `bytes` have been read into the page cache.
    pub fn note_cached(&self, bytes: Range<u64>) {
        if let Some(file) = self.regular().filter(|_| self.is_on_disk()) {
            file.content.borrow_mut().image.note_cached(bytes);
        }
    }

    pub fn is_on_disk(&self) -> bool {
        self.volume == Volume::Disk
    }

    /// `None` unless it is a regular file that has been written.
    pub(super) fn with_pages<T>(&self, visit: impl FnOnce(&mut Stored) -> T) -> Option<T> {
        self.regular()?.content.borrow_mut().image.written().map(visit)
    }

    /// Whether it is some process's program, which may not be written meanwhile.
    pub fn is_running(&self, kernel: &Kernel) -> bool {
        self.regular().is_some() && kernel.is_running(self)
    }
}

impl Regular<'_> {
    pub fn is_binary(self) -> bool {
        self.content.borrow().head.is_binary()
    }

    pub(super) fn fetch(self, platform: &dyn Platform) -> Result<(), Errno> {
        self.content.borrow_mut().image.fetch(platform).map(drop)
    }

    /// The first data from `offset` on, as `SEEK_DATA` and `SEEK_HOLE` find it.
    pub(super) fn data_from(self, offset: u64) -> Option<Range<u64>> {
        self.content.borrow().image.seek_data(offset)
    }

    /// The same, without the bytes that nobody has read.
    pub(super) fn known_data_from(self, mut offset: u64) -> Option<Range<u64>> {
        loop {
            let data = self.data_from(offset)?;
            match self.content.borrow().image.unread_in(data.clone()).first() {
                Some(unread) if unread.bytes.start == data.start => offset = unread.bytes.end,
                Some(unread) => return Some(data.start..unread.bytes.start),
                None => return Some(data),
            }
        }
    }

    /// How far a file may reach. Going beyond the process's own limit raises a signal too.
    pub(super) fn limit(kernel: &mut Kernel, needed: u64) -> Result<u64, Errno> {
        let limit = kernel.process().limits.current(RLIMIT_FSIZE);
        // An io_uring would have the request done by a worker, which takes no signals.
        if needed > limit && !kernel.context().call().is_some_and(|call| call.is_detached()) {
            signal::raise(kernel, Signal::SIGXFSZ);
        }
        Some(limit.min(Extent::BYTES)).filter(|&limit| needed <= limit).ok_or(Errno::EFBIG)
    }

    /// The part of a write to attempt. Linux checks `F_SEAL_GROW` a page at a time, so a write that
    /// passes the end stops before the page in which it would, and fails only if that is its first.
    pub(super) fn cut_at_seal(self, wanted: Range<u64>) -> Range<u64> {
        let is_sealed = self.content.borrow().seals & F_SEAL_GROW != 0;
        if !is_sealed || wanted.end <= self.dentry.size() {
            return wanted;
        }
        let allowed = wanted.start..page_down(self.dentry.size());
        if allowed.is_empty() { wanted } else { allowed }
    }

    /// The caller keeps within [`Regular::limit`] and [`Regular::end_of_write`], and calls [`Regular::finish_change`].
    pub(super) fn write(self, kernel: &mut Kernel, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        let range = offset..offset + bytes.len() as u64;
        let seals = WRITE_SEALS | self.seal_against(range.end.max(self.dentry.size()));
        self.prepare_change(kernel, seals)?;
        self.edit(kernel, |kernel, image| image.write(kernel, offset, bytes))?;
        disk::written(kernel, self.dentry, range)
    }

    /// A hole of a file in memory that is lent through a mapping gets a page, as at any touch.
    pub fn lend(self, offset: u64, page: &Rc<LentPage>) {
        if self.dentry.volume != Volume::Disk {
            self.dentry.with_pages(|it| it.allocate(offset..offset + 1));
        }
        self.content.borrow_mut().image.lend(offset, page);
    }

    /// `bytes` are to be written at `offset`, and may be `lent` by this very file. Linux copies those in
    /// place from the first byte on, so a later one is read after an earlier one has replaced it.
    pub(super) fn copy_in_place(self, offset: u64, bytes: &mut [u8], lent: &LentParts) {
        let image = &mut self.content.borrow_mut().image;
        for part in lent.within(0..bytes.len() as u64) {
            let is_it = |page| core::ptr::addr_eq(Rc::as_ptr(&page), Rc::as_ptr(&part.bytes));
            let found =
                image.with_loans(|it| it.iter().find_map(|(at, it)| is_it(it).then_some(at)));
            let Some(start) = found else { continue };
            for (source, position) in (start + part.offset as u64..).zip(part.positions) {
                if let Some(earlier) = source.checked_sub(offset).filter(|&it| it < position) {
                    bytes[position as usize] = bytes[earlier as usize];
                }
            }
        }
    }

    pub fn resize(self, kernel: &mut Kernel, size: u64) -> Result<(), Errno> {
        if size > self.dentry.size() {
            Self::limit(kernel, size)?;
        }
        self.prepare_change(kernel, self.seal_against(size))?;
        self.set_size(kernel, size)?;
        if size == 0 {
            self.content.borrow_mut().head = Default::default();
        }
        self.finish_change(kernel);
        Ok(())
    }

    pub(super) fn set_size(self, kernel: &mut Kernel, size: u64) -> Result<(), Errno> {
        let old_size = self.dentry.size();
        self.edit(kernel, |kernel, image| image.resize(kernel, size))?;
        disk::resized(kernel, self.dentry, old_size)
    }

    /// `fallocate`. If the room runs out, ext4 keeps the blocks that it has got, and tmpfs doesn't.
    pub fn allocate(self, kernel: &mut Kernel, range: Range<u64>, mode: u32) -> Result<(), Errno> {
        if mode & FALLOC_FL_KEEP_SIZE == 0 && range.end > self.dentry.size() {
            Self::limit(kernel, range.end)?;
        }
        let fitting = self.part_that_fits(kernel, range.clone())?;
        let outcome = if fitting == range { Ok(()) } else { Err(Errno::ENOSPC) };
        if outcome.is_ok() || self.dentry.is_on_disk() && !fitting.is_empty() {
            self.reserve(
                kernel,
                fitting,
                if outcome.is_ok() { mode } else { mode & FALLOC_FL_KEEP_SIZE },
            )?;
        }
        outcome
    }

    /// Gives `range` blocks. By `mode`, it first zeroes the range, and afterwards moves the end of the file over it.
    fn reserve(self, kernel: &mut Kernel, range: Range<u64>, mode: u32) -> Result<(), Errno> {
        self.prepare_change(kernel, self.seal_against(range.end.max(self.dentry.size())))?;
        if mode & FALLOC_FL_ZERO_RANGE != 0 {
            // ext4 keeps the blocks, so those that took no room must take none afterwards.
            let blocks = self.content.borrow_mut().image.stored(kernel)?.blocks_in(range.clone());
            self.erase(kernel, range.clone())?;
            for (pages, _) in blocks.into_iter().filter(|(_, kind)| *kind == BlockKind::Installed) {
                self.dentry.with_pages(|stored| stored.mark_installed(pages));
            }
        } else if !self.dentry.is_on_disk() {
            // tmpfs clears a page that is allocated a second time, and it is then data (`shmem_get_folio_gfp`).
            self.dentry.with_pages(|stored| stored.reserved.remove(pages_around(range.clone())));
        }
        self.content.borrow_mut().image.allocate(kernel, range.clone())?;
        disk::allocated(kernel, self.dentry, range.clone())?;
        if mode & FALLOC_FL_KEEP_SIZE == 0 && range.end > self.dentry.size() {
            self.set_size(kernel, range.end)?;
        }
        self.finish_change(kernel);
        Ok(())
    }

    /// Moves all that follows `from` to `to`, which collapses or inserts the range between them.
    pub fn shift(self, kernel: &mut Kernel, from: u64, to: u64) -> Result<(), Errno> {
        let (old_size, size) = (self.dentry.size(), self.dentry.size() - from + to);
        if size > Extent::BYTES {
            return Err(Errno::EFBIG);
        }
        self.prepare_change(kernel, WRITE_SEALS)?;
        let mut tail = Image::empty(Place::Device);
        tail.copy(kernel, &mut self.content.borrow_mut().image, from..old_size)?;
        let blocks = self.content.borrow_mut().image.stored(kernel)?.blocks_in(from..old_size);
        self.erase(kernel, from.min(to)..Extent::BYTES)?;
        self.set_size(kernel, size)?;
        // Private mappings lose their changes to all that moves, as if it had been cut off.
        let extent = self.content.borrow().image.mapped_extent();
        extent.inspect(|extent| kernel.file_resized(extent, old_size, from.min(to)));
        let moved = |range: Range<u64>| range.start - from + to..range.end - from + to;
        // A page keeps its block or its lack of one, whatever it and its neighbours hold.
        for (pages, kind) in blocks {
            let pages = moved(pages);
            self.content.borrow_mut().image.stored(kernel)?.add_blocks(pages.clone(), kind);
            match kind {
                BlockKind::Reserved => disk::allocated(kernel, self.dentry, pages)?,
                _ => disk::written(kernel, self.dentry, pages.start..pages.end.min(size))?,
            }
        }
        tail.for_each_piece(kernel, from..old_size, |kernel, offset, bytes| {
            let starts = (offset - from + to..).step_by(PAGE_BYTES as usize);
            let pages = starts.zip(bytes.chunks(PAGE_BYTES as usize));
            pages.filter(|(_, page)| page.iter().any(|&it| it != 0)).try_for_each(
                |(start, page)| {
                    self.content.borrow_mut().image.write(kernel, start, page)?;
                    disk::written(kernel, self.dentry, start..start + page.len() as u64)
                },
            )
        })?;
        for part in tail.unread_in(from..old_size) {
            let part = Part { bytes: moved(part.bytes.clone()), ..part };
            self.content.borrow_mut().image.write_unread(kernel, part)?;
        }
        self.finish_change(kernel);
        // ext4 only renumbers blocks, so no power cut may find the move half done.
        disk::write_back(kernel, self.dentry, disk::WHOLE_FILE)
    }

    pub fn punch(self, kernel: &mut Kernel, range: Range<u64>) -> Result<(), Errno> {
        let range = range.start.min(Extent::BYTES)..range.end.min(Extent::BYTES);
        self.prepare_change(kernel, WRITE_SEALS)?;
        self.erase(kernel, range)?;
        self.finish_change(kernel);
        Ok(())
    }

    pub(super) fn erase(self, kernel: &mut Kernel, range: Range<u64>) -> Result<(), Errno> {
        self.content.borrow_mut().image.erase(kernel, range.clone())?;
        kernel.pages_cleaned(Some(self.dentry), range.clone());
        disk::punched(kernel, self.dentry, range)
    }

    /// Whether `F_SEAL_EXEC` forbids the file this mode.
    pub fn is_sealed_against_mode(self, mode: u32) -> bool {
        self.content.borrow().seals & F_SEAL_EXEC != 0 && (mode ^ self.dentry.mode()) & 0o111 != 0
    }

    pub(super) fn seals(self) -> Result<u32, Errno> {
        if self.dentry.volume == Volume::Disk {
            Err(Errno::EINVAL)
        } else {
            Ok(self.content.borrow().seals)
        }
    }

    /// Replaces the seals of a new file.
    pub fn start_with_seals(self, seals: u32) {
        self.content.borrow_mut().seals = seals;
    }

    pub(super) fn seal(self, kernel: &mut Kernel, mut seals: u32) -> Result<()> {
        if seals & !(WRITE_SEALS | F_SEAL_SEAL | F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_EXEC) != 0 {
            return Err(Errno::EINVAL.into());
        }
        if self.seals()? & F_SEAL_SEAL != 0 {
            return Err(Errno::EPERM.into());
        }
        // A program that stays executable must also stay as it is.
        if seals & F_SEAL_EXEC != 0 && self.dentry.mode() & 0o111 != 0 {
            seals |= WRITE_SEALS | F_SEAL_GROW | F_SEAL_SHRINK;
        }
        let content = &mut *self.content.borrow_mut();
        let is_writable = |extent: Rc<Extent>| kernel.may_write_through(&extent);
        if seals & !content.seals & F_SEAL_WRITE != 0 {
            if content.image.mapped_extent().is_some_and(is_writable) {
                return Err(Errno::EBUSY.into());
            }
            if content.image.with_loans(|loans| loans.iter().next().is_some()) {
                if kernel.call().started + SEAL_PATIENCE <= kernel.now {
                    return Err(Errno::EBUSY.into());
                }
                kernel.wake_at(kernel.now + SEAL_RETRY);
                return Err(Error::Block(Interruption::Restartable));
            }
        }
        content.seals |= seals;
        Ok(())
    }

    /// Makes a change that may move the end of the file, which mappings must follow.
    pub(super) fn edit(
        self,
        kernel: &mut Kernel,
        change: impl FnOnce(&mut Kernel, &mut Image) -> Result<(), Errno>,
    ) -> Result<(), Errno> {
        let old_size = self.dentry.size();
        change(kernel, &mut self.content.borrow_mut().image)?;
        let extent = self.content.borrow().image.mapped_extent();
        extent.iter().for_each(|extent| extent.hold(0..self.dentry.size()));
        kernel.files_grew();
        let Some(extent) = extent else { return Ok(()) };
        if self.dentry.size() < old_size {
            kernel.pages_cleaned(Some(self.dentry), self.dentry.size()..old_size);
        }
        kernel.file_resized(&extent, old_size, self.dentry.size());
        Ok(())
    }

    fn seal_against(self, size: u64) -> u32 {
        match size.cmp(&self.dentry.size()) {
            core::cmp::Ordering::Less => F_SEAL_SHRINK,
            core::cmp::Ordering::Equal => 0,
            core::cmp::Ordering::Greater => F_SEAL_GROW,
        }
    }

    /// Fails if the file has any of `seals`.
    pub(super) fn prepare_change(self, kernel: &mut Kernel, seals: u32) -> Result<(), Errno> {
        if self.content.borrow().seals & seals != 0 {
            return Err(Errno::EPERM);
        }
        if self.content.borrow().image.is_installed() {
            super::hard_links::join(kernel, self.dentry);
            super::hard_links::require_one_identity(kernel, self.dentry)?;
            kernel.file_will_change(self.dentry);
        }
        let extent = self.content.borrow().image.mapped_extent();
        if let Some(extent) = extent.filter(|extent| extent.is_code_copied.take()) {
            kernel.code_will_change(&extent);
        }
        disk::content_will_change(kernel, self.dentry)
    }

    pub(super) fn finish_change(self, kernel: &mut Kernel) {
        let loses_privilege =
            self.dentry.mode() & (S_ISUID | S_ISGID) != 0 && !kernel.credentials().can(CAP_FSETID);
        self.dentry.change(kernel, |attributes| {
            attributes.modified = attributes.changed;
            if loses_privilege {
                attributes.mode = attributes.unprivileged_mode();
            }
        });
        disk::change_finished(kernel, self.dentry);
        inotify::happened(kernel, self.dentry, IN_MODIFY);
    }
}
