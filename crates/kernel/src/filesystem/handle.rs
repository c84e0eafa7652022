//! The objects behind descriptors for regular files, directories and mere paths.

use alloc::rc::Weak;
use core::cell::{Cell, RefCell};
use core::ops::Range;

use linux_raw_sys::general::*;
use linux_raw_sys::ioctl::FIONREAD;

use super::content::Regular;
use super::dentry::Dentry;
use super::directory::Listed;
use super::disk::faults::ErrorsSeen;
use super::disk::{self, Integrity, Submitted};
use super::image::PIECE_BYTES;
use super::inode::Volume;
use super::status::SECTOR_BYTES;
use super::{inotify, logs, texts};
use crate::file::{Facility, Object, OpenFile, OpenFiles, Transfer};
use crate::lent_page::LentPage;
use crate::page::{page_down, page_up};
use crate::prelude::*;
use crate::user::UserMemory;

pub struct RegularHandle {
    dentry: Dentry,
    holds_assertions: bool,
    has_written: Cell<bool>,
    /// Each write widens this to take in its bytes, for a caller that syncs them afterwards.
    pub(super) written: Cell<Option<Range<u64>>>,
    /// See [`super::MappedFile`].
    pub(super) mappings: Cell<Weak<super::mapped::Description>>,
    pub errors_seen: ErrorsSeen,
    pub volume_errors_seen: ErrorsSeen,
}

/// For `O_PATH`.
pub struct PathHandle(pub Dentry);

pub struct DirHandle {
    dentry: Dentry,
    /// Taken whenever reading starts from the beginning. The file's position is a place in it, so
    /// that no change to the directory makes a reader skip or repeat an entry.
    listing: RefCell<Vec<Listed>>,
    pub volume_errors_seen: ErrorsSeen,
}

/// Moves up to `length` bytes a piece at a time. `step` gets each piece's offset in the transfer and
/// a buffer of its size, and returns how much it has moved. An error after the first piece only cuts
/// the transfer short.
pub fn in_pieces(
    length: u64,
    mut step: impl FnMut(u64, &mut [u8]) -> Result<usize>,
) -> SyscallResult {
    let mut buffer = vec![0; length.min(PIECE_BYTES) as usize];
    for done in (0..length).step_by(PIECE_BYTES as usize) {
        let piece = &mut buffer[..(length - done).min(PIECE_BYTES) as usize];
        match step(done, piece) {
            Err(error) if done == 0 => return Err(error),
            Err(_) => return Ok(done),
            Ok(moved) if moved < piece.len() => return Ok(done + moved as u64),
            Ok(_) => {}
        }
    }
    Ok(length)
}

/// A direct transfer pins the caller's pages.
fn copy<T>(user: &UserMemory, is_direct: bool, copy: impl FnOnce(&UserMemory) -> T) -> T {
    if is_direct { user.without_growth(copy) } else { copy(user) }
}

/// Linux refuses a transfer whose end would overflow `off_t`, however short the file is.
fn check_end(start: u64, buffer: &Buffer) -> Result<(), Errno> {
    (start as i64).checked_add(buffer.remaining() as i64).map(drop).ok_or(Errno::EINVAL)
}

/// `lseek` from the start, the position, or `end`.
pub fn seek(
    files: &mut OpenFiles,
    file: FileId,
    offset: i64,
    whence: u32,
    end: u64,
) -> SyscallResult {
    let position = &mut files[file].position;
    let base = match whence {
        SEEK_SET => 0,
        SEEK_CUR => *position,
        SEEK_END => end,
        _ => return Err(Errno::EINVAL.into()),
    };
    let target = (base as i64).checked_add(offset).filter(|&target| target >= 0);
    *position = target.ok_or(Errno::EINVAL)? as u64;
    Ok(*position)
}

/// Moves the position to `end`, unless the transfer had an offset of its own.
pub fn advance(files: &mut OpenFiles, file: FileId, transfer: &Transfer, end: u64) {
    if transfer.offset.is_none() {
        files[file].position = end;
    }
}

impl RegularHandle {
    pub fn new(kernel: &Kernel, dentry: Dentry, flags: u32) -> Self {
        let holds_assertions =
            flags & O_ACCMODE != O_RDONLY && super::assertions::is_their_file(kernel, &dentry);
        let errors_seen = dentry.regular().map(|it| it.content.borrow().writeback_errors.sample());
        let errors_seen = errors_seen.unwrap_or_default();
        let (has_written, written, mappings) = Default::default();
        let volume_errors_seen = kernel.filesystem.disk_errors.sample();
        Self {
            dentry,
            holds_assertions,
            has_written,
            written,
            mappings,
            errors_seen,
            volume_errors_seen,
        }
    }

    pub fn sync(
        &self,
        kernel: &mut Kernel,
        bytes: Range<u64>,
        integrity: Integrity,
        submitted: &Submitted,
    ) -> Result<(), Errno> {
        let synced = disk::sync(kernel, &self.dentry, bytes, integrity, submitted);
        self.errors_seen.report(kernel, &self.dentry, synced)
    }

    /// `O_DIRECT` moves whole sectors, straight between the caller's memory and the device.
    fn is_direct(&self, flags: u32) -> bool {
        flags & O_DIRECT != 0 && self.dentry.volume == Volume::Disk
    }

    fn check_alignment(&self, flags: u32, start: u64, buffer: &Buffer) -> Result<(), Errno> {
        match self.is_direct(flags) && !buffer.is_aligned(start, SECTOR_BYTES) {
            true => Err(Errno::EINVAL),
            false => Ok(()),
        }
    }

    fn try_write(
        &self,
        kernel: &mut Kernel,
        file: FileId,
        transfer: &mut Transfer,
    ) -> SyscallResult {
        if transfer.buffer.remaining() == 0 {
            return Ok(0);
        }
        let flags = kernel.files[file].flags;
        let start = match flags & O_APPEND {
            0 => transfer.offset.unwrap_or(kernel.files[file].position),
            _ => self.dentry.size(),
        };
        check_end(start, &transfer.buffer)?;
        let room = Regular::limit(kernel, start.saturating_add(1))? - start;
        self.check_alignment(flags, start, &transfer.buffer)?;
        let wanted = start..start + room.min(transfer.buffer.remaining() as u64);
        let wanted = self.regular().cut_at_seal(wanted);
        let end = self.regular().end_of_write(kernel, wanted, self.is_direct(flags))?;
        if self.is_direct(flags) {
            let pages = page_down(start)..end;
            self.regular().content.borrow_mut().image.with_loans(|loans| loans.end(pages));
            disk::faults::drop_lost_pages(kernel, &self.dentry, start..end)?;
        }
        let done = in_pieces(end - start, |at, piece| {
            let lent = transfer.buffer.lent_ahead(piece.len());
            let taken = copy(&kernel.user, self.is_direct(flags), |user| {
                transfer
                    .buffer
                    .until_fault(piece.len(), |from, part| from.take(user, &mut piece[part]))
            })?;
            self.regular().copy_in_place(start + at, &mut piece[..taken], &lent);
            let piece = &piece[..taken];
            if !self.holds_assertions {
                texts::on_write(kernel, &self.dentry, piece);
            }
            self.regular().write(kernel, start + at, piece)?;
            if self.holds_assertions {
                super::assertions::record(kernel, piece);
            } else if !kernel.plan.logs.is_empty() {
                // One that appends can't tell that the log was rotated in the middle of its line.
                let is_chosen = !self.has_written.replace(true) || flags & O_APPEND == 0;
                logs::on_write(kernel, &self.dentry, start + at, piece, is_chosen);
            }
            Ok(taken)
        })?;
        if flags & O_APPEND != 0 {
            super::sharing::on_append(kernel, &self.dentry, start);
        }
        self.regular().finish_change(kernel);
        let (end, earlier) = (start + done, self.written.take().unwrap_or(start..start));
        self.written.set(Some(earlier.start.min(start)..earlier.end.max(end)));
        self.write_through(kernel, flags, start..end, &Submitted::default())?;
        // A write whose sync has failed leaves the position, so a retry goes to the same place.
        advance(&mut kernel.files, file, transfer, start + done);
        Ok(done)
    }

    /// Follows a write of `bytes`, and sends them to the device if `flags` ask for that.
    pub(super) fn write_through(
        &self,
        kernel: &mut Kernel,
        flags: u32,
        bytes: Range<u64>,
        submitted: &Submitted,
    ) -> Result<(), Errno> {
        if flags & O_DSYNC != 0 {
            let integrity =
                if flags & O_SYNC == O_SYNC { Integrity::File } else { Integrity::Data };
            let synced =
                disk::write_through(kernel, &self.dentry, bytes, Some(integrity), submitted);
            self.errors_seen.report(kernel, &self.dentry, synced)?;
        } else if flags & O_DIRECT != 0 {
            disk::write_through(kernel, &self.dentry, bytes, None, submitted)?;
        }
        Ok(())
    }

    fn regular(&self) -> Regular<'_> {
        self.dentry.regular().expect("it was opened as a regular file")
    }
}

impl Object for RegularHandle {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        self.dentry.path()
    }

    fn read(&self, kernel: &mut Kernel, file: FileId, transfer: &mut Transfer) -> SyscallResult {
        let start = transfer.offset.unwrap_or(kernel.files[file].position);
        check_end(start, &transfer.buffer)?;
        let length =
            self.dentry.size().saturating_sub(start).min(transfer.buffer.remaining() as u64);
        let is_direct = self.is_direct(kernel.files[file].flags);
        if length > 0 {
            self.check_alignment(kernel.files[file].flags, start, &transfer.buffer)?;
            disk::faults::before_read(kernel, &self.dentry)?;
            if is_direct {
                disk::write_back(kernel, &self.dentry, start..start + length)?;
            }
        }
        let done = in_pieces(length, |at, piece| {
            self.dentry.read_at(kernel.platform, start + at, piece)?;
            if is_direct {
                disk::faults::read_past_cache(kernel, &self.dentry, start + at, piece)?;
            }
            logs::on_read(kernel, &self.dentry, start, start + at, piece);
            Ok(copy(&kernel.user, is_direct, |user| transfer.buffer.put_until_fault(user, piece))?)
        })?;
        advance(&mut kernel.files, file, transfer, start + done);
        if done > 0 {
            if !is_direct {
                self.dentry.note_cached(start..start + done);
                disk::cold::note_read(&self.dentry, start..start + done);
            }
            kernel.on_file_read(self.dentry.number);
            texts::on_read(kernel, file, &self.dentry, start..start + done);
            inotify::happened(kernel, &self.dentry, IN_ACCESS);
        }
        Ok(done)
    }

    fn write(&self, kernel: &mut Kernel, file: FileId, transfer: &mut Transfer) -> SyscallResult {
        let outcome = self.try_write(kernel, file, transfer);
        outcome.inspect_err(|_| texts::on_failed_write(kernel, &self.dentry, &transfer.buffer))
    }

    fn has(&self, facility: Facility) -> bool {
        facility != Facility::NoWait || self.dentry.volume == Volume::Disk
    }

    /// A file in memory has no page for what has never been written.
    fn lend(&self, open: &OpenFile, offset: u64, bytes: &[u8]) -> Option<Rc<LentPage>> {
        let is_written = |it: &mut super::stored::Stored| {
            it.hole_after(page_down(offset)..page_up(offset + 1), 0).is_none()
                && !it.reserved.contains(&offset)
        };
        let has_page = self.dentry.volume == Volume::Disk
            || self.dentry.with_pages(is_written) == Some(true)
            || bytes.iter().any(|&byte| byte != 0);
        let page = (has_page && !self.is_direct(open.flags)).then(|| LentPage::new(bytes))?;
        self.regular().lend(offset, &page);
        Some(page)
    }

    fn is_seekable(&self) -> bool {
        true
    }

    fn seek(&self, kernel: &mut Kernel, file: FileId, offset: i64, whence: u32) -> SyscallResult {
        let (from, size) = (offset as u64, self.dentry.size());
        let found = match whence {
            SEEK_DATA | SEEK_HOLE if from >= size => return Err(Errno::ENXIO.into()),
            SEEK_DATA => self.regular().data_from(from).ok_or(Errno::ENXIO)?.start,
            SEEK_HOLE => self
                .regular()
                .data_from(from)
                .filter(|data| data.start == from)
                .map_or(from, |data| data.end),
            _ => return seek(&mut kernel.files, file, offset, whence, size),
        };
        seek(&mut kernel.files, file, found as i64, SEEK_SET, size)
    }

    fn ioctl(
        &self,
        kernel: &mut Kernel,
        file: FileId,
        request: u32,
        argument: u64,
    ) -> SyscallResult {
        if request != FIONREAD {
            return Err(Errno::ENOTTY.into());
        }
        let answer = self.dentry.size().wrapping_sub(kernel.files[file].position) as u32;
        kernel.user.write(UserPtr::new(argument), &answer)?;
        Ok(0)
    }
}

impl Object for PathHandle {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        self.0.path()
    }
}

impl DirHandle {
    pub(super) fn new(kernel: &Kernel, dentry: Dentry) -> Self {
        let volume_errors_seen = kernel.filesystem.disk_errors.sample();
        Self { dentry, listing: RefCell::default(), volume_errors_seen }
    }

    /// Offers entries, each with the position after it, until `take` declines one. Returns whether
    /// that happened.
    pub fn read_entries(
        &self,
        kernel: &mut Kernel,
        file: FileId,
        mut take: impl FnMut(&Listed, u64) -> bool,
    ) -> Result<bool> {
        if self.dentry.is_removed() {
            return Err(Errno::ENOENT.into());
        }
        let listing = &mut *self.listing.borrow_mut();
        if kernel.files[file].position == 0 || listing.is_empty() {
            *listing = self.dentry.list_with_dots(kernel)?;
        }
        inotify::happened(kernel, &self.dentry, IN_ACCESS);
        let position = &mut kernel.files[file].position;
        while let Some(entry) = listing.get(*position as usize) {
            if !take(entry, *position + 1) {
                return Ok(true);
            }
            *position += 1;
        }
        Ok(false)
    }
}

impl Object for DirHandle {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        self.dentry.path()
    }

    fn read(&self, _: &mut Kernel, _: FileId, _: &mut Transfer) -> SyscallResult {
        Err(Errno::EISDIR.into())
    }

    fn has(&self, _: Facility) -> bool {
        false
    }

    fn is_seekable(&self) -> bool {
        true
    }

    fn seek(&self, kernel: &mut Kernel, file: FileId, offset: i64, whence: u32) -> SyscallResult {
        seek(&mut kernel.files, file, offset, whence, i64::MAX as u64)
    }
}
