//! How much a host's files may take. The file systems in memory share a room of their own, so that a
//! small disk doesn't starve `/dev/shm`.
//!
//! A page takes room from when the host gives it a block until that block is freed. The blocks that the host
//! was installed with take none. Whatever needs new blocks gets them in the order of their offsets, for as
//! long as any are free, and under a `disk_full` fault none are.

use core::cell::Cell;
use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::record::Event;
use tidelock_protocol::world::strike::Files;
use tidelock_protocol::world::{DiskFault, HostPlan};

use super::content::Regular;
use super::dentry::Dentry;
use super::disk::faults;
use super::inode::Volume;
use crate::memory_file::Extent;
use crate::page::page_up;
use crate::prelude::*;

/// What is taken. It outlasts a power cut.
#[derive(Default)]
pub struct Room {
    disk_bytes: Rc<Cell<u64>>,
    memory_bytes: Rc<Cell<u64>>,
    was_full: bool,
}

/// The room that the files of a volume share. The default is for copies that no guest sees.
#[derive(Clone, Default)]
pub struct Account {
    used_bytes: Rc<Cell<u64>>,
    total_bytes: u64,
}

/// All that decides whether a file can have a new block, for use where the kernel is out of reach.
/// It holds until a fault begins or ends.
#[derive(Default)]
pub struct Supply {
    disk: Account,
    memory: Account,
    /// The files of each `disk_full` fault in force, and their patterns.
    full_files: Vec<(Files, Vec<String>)>,
}

impl Room {
    /// Returns the room of a disk that has been wiped.
    pub(super) fn emptied(&self) -> Self {
        Self { was_full: self.was_full, ..Self::default() }
    }
}

impl Account {
    pub fn of(kernel: &Kernel, volume: Volume) -> Self {
        let room = &kernel.filesystem.room;
        let used_bytes = if volume == Volume::Disk { &room.disk_bytes } else { &room.memory_bytes };
        Self { used_bytes: used_bytes.clone(), total_bytes: total_bytes(kernel, volume) }
    }

    /// Returns the size of the whole blocks that are free.
    pub fn free_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.used_bytes.get()) / PAGE_BYTES * PAGE_BYTES
    }

    /// Something that took `old_bytes` now takes `new_bytes`.
    pub(super) fn adjust(&self, old_bytes: u64, new_bytes: u64) {
        self.used_bytes.update(|used| used - old_bytes + new_bytes);
    }
}

impl Supply {
    pub fn now(kernel: &Kernel) -> Self {
        let full = kernel.disk_faults().filter(|fault| fault.disk_fault() == Some(DiskFault::Full));
        let with_patterns = |files| (files, kernel.plan.patterns_of(files).into());
        Self {
            disk: Account::of(kernel, Volume::Disk),
            memory: Account::of(kernel, Volume::Memory),
            full_files: full.map(|fault| with_patterns(fault.files())).collect(),
        }
    }

    /// Returns whether a fault leaves `file` no room.
    pub fn is_struck(&self, file: &Dentry) -> bool {
        self.full_files.iter().any(|(files, patterns)| faults::is_named(file, *files, patterns))
    }

    fn free_bytes(&self, file: &Dentry) -> u64 {
        match file.volume {
            _ if self.is_struck(file) => 0,
            Volume::Disk => self.disk.free_bytes(),
            _ => self.memory.free_bytes(),
        }
    }

    /// Returns the first page around `bytes` for which no block is left.
    pub fn first_refused_page(&self, file: &Dentry, bytes: Range<u64>) -> Option<u64> {
        let free_bytes = self.free_bytes(file);
        file.regular()?.content.borrow_mut().image.hole_after(bytes, free_bytes)
    }
}

pub fn total_bytes(kernel: &Kernel, volume: Volume) -> u64 {
    let bytes = kernel.plan.disk_bytes.unwrap_or(HostPlan::DEFAULT_DISK_BYTES);
    if volume == Volume::Disk { bytes } else { bytes.max(HostPlan::DEFAULT_DISK_BYTES) }
}

/// Names live on the kernel's heap, so a program that makes them for ever must get `ENOSPC`.
pub fn total_names(kernel: &Kernel) -> u64 {
    total_bytes(kernel, Volume::Memory) / PAGE_BYTES
}

impl Regular<'_> {
    /// Returns the start of `bytes` for which the file can have blocks. Less than all counts as a refusal.
    pub(super) fn part_that_fits(
        self,
        kernel: &mut Kernel,
        bytes: Range<u64>,
    ) -> Result<Range<u64>, Errno> {
        if bytes.end > Extent::BYTES {
            return Err(Errno::EFBIG);
        }
        faults::before_change(kernel, self.dentry)?;
        faults::meet(kernel, self.dentry, DiskFault::IoError)?;
        let Some(page) = Supply::now(kernel).first_refused_page(self.dentry, bytes.clone()) else {
            return Ok(bytes);
        };
        refuse(kernel, self.dentry);
        Ok(bytes.start..page.max(bytes.start))
    }

    /// Returns where a write of `wanted` ends, or fails if nothing fits. ext4 takes it a page at a time, or whole
    /// if it `is_direct`. When it refuses a piece that would grow the file, it frees all blocks beyond the end,
    /// and then tries a page again.
    pub(super) fn end_of_write(
        self,
        kernel: &mut Kernel,
        wanted: Range<u64>,
        is_direct: bool,
    ) -> Result<u64, Errno> {
        let refused = match self.part_that_fits(kernel, wanted.clone())?.end {
            end if end == wanted.end => return Ok(end),
            _ if is_direct => wanted.clone(),
            end => end..wanted.end.min(page_up(end + 1)),
        };
        let size = self.dentry.size();
        let end = Some(refused.start).filter(|&end| end > wanted.start);
        let beyond = page_up(size.max(end.unwrap_or(0)))..Extent::BYTES;
        if refused.end > size
            && self.dentry.is_on_disk()
            && self.dentry.with_pages(|stored| stored.pages.overlaps(&beyond)) == Some(true)
        {
            self.erase(kernel, beyond)?;
            if !is_direct {
                return self.end_of_write(kernel, wanted, is_direct);
            }
        }
        end.ok_or(Errno::ENOSPC)
    }
}

pub fn require_name(kernel: &mut Kernel, dir: &Dentry) -> Result<(), Errno> {
    faults::meet(kernel, dir, DiskFault::Full)?;
    let fits = kernel.filesystem.names_added < total_names(kernel);
    if fits { Ok(()) } else { Err(refuse(kernel, dir)) }
}

/// Fails if ext4 would have no block for metadata in `dir`. Such a block is not charged, so that
/// all of `disk_size` is left for data.
pub fn require_metadata_block(kernel: &mut Kernel, dir: &Dentry) -> Result<(), Errno> {
    let fits = !dir.is_on_disk() || Supply::now(kernel).free_bytes(dir) > 0;
    if fits { Ok(()) } else { Err(refuse(kernel, dir)) }
}

/// Records that the caller has found no room for `file`, and why. Returns the error.
pub fn refuse(kernel: &mut Kernel, file: &Dentry) -> Errno {
    let is_injected = faults::meet(kernel, file, DiskFault::Full).is_err();
    if !is_injected && !core::mem::replace(&mut kernel.filesystem.room.was_full, true) {
        kernel.record_event(Event::DiskFilled);
    }
    Errno::ENOSPC
}
