//! The errors of a failing disk. The supervisor says which faults are in force, and is told of each
//! error that a call gets, since a program may rightly exit after one.
//!
//! A host whose syncs may fail has a [`super::Disk`] whether or not it may lose power, and nothing
//! else here depends on that. So a power cut that comes later still changes nothing before it.

use core::cell::Cell;
use core::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::strike::Files;
use tidelock_protocol::world::{DiskFault, HostFault, HostPlan};

use super::{Submitted, WHOLE_FILE, blocks};
use crate::filesystem::dentry::Dentry;
use crate::filesystem::image::overlap;
use crate::filesystem::inode::{Body, Volume};
use crate::filesystem::mapped::Mappings;
use crate::filesystem::persistence::all_dentries;
use crate::prelude::*;

/// The failed writebacks of a file, or of the whole disk, since the last boot: Linux's `errseq_t`.
#[derive(Default)]
pub struct WritebackErrors {
    count: u32,
    /// How many of them somebody has been told of.
    reported: u32,
}

/// How many [`WritebackErrors`] an open file description needn't be told of. Its mappings share that.
#[derive(Clone, Default)]
pub struct ErrorsSeen(Rc<Cell<u32>>);

impl WritebackErrors {
    /// For a new open file description, which is still told of an error that nobody has seen.
    pub fn sample(&self) -> ErrorsSeen {
        ErrorsSeen(Rc::new(Cell::new(self.reported)))
    }

    /// Whether any are new to `seen`. Afterwards none are.
    fn tell(&mut self, seen: &ErrorsSeen) -> bool {
        self.reported = self.count;
        seen.0.replace(self.count) != self.count
    }
}

impl ErrorsSeen {
    /// Follows a wait for the device. That also fails, once, if another has lost pages of the file.
    pub fn report(
        &self,
        kernel: &mut Kernel,
        dentry: &Dentry,
        waited: Result<(), Errno>,
    ) -> Result<(), Errno> {
        if !dentry.regular().is_some_and(|it| it.content.borrow_mut().writeback_errors.tell(self)) {
            return waited;
        }
        kernel.on_disk_error(DiskFault::FailedSync);
        Err(Errno::EIO)
    }
}

/// Whether `dentry` is on the disk, and it or a directory above it is one of `files`.
pub fn is_among(plan: &HostPlan, dentry: &Dentry, files: Files) -> bool {
    is_named(dentry, files, plan.patterns_of(files))
}

/// The same, given the `patterns` of `files`.
pub fn is_named(dentry: &Dentry, files: Files, patterns: &[String]) -> bool {
    dentry.volume == Volume::Disk
        && (files == Files::ALL || super::patterns::name(patterns, dentry))
}

/// The faults of one `kind` that are in force for `dentry`.
#[inline]
fn aimed_at(kernel: &Kernel, dentry: &Dentry, kind: DiskFault) -> impl Iterator<Item = HostFault> {
    kernel.disk_faults().filter(move |fault| {
        fault.disk_fault() == Some(kind) && is_among(&kernel.plan, dentry, fault.files())
    })
}

/// Whether a fault of this `kind` is in force for `dentry`. If so, it counts as having struck.
#[inline]
pub(super) fn strikes(kernel: &mut Kernel, dentry: &Dentry, kind: DiskFault) -> bool {
    if aimed_at(kernel, dentry, kind).next().is_none() {
        return false;
    }
    let mut faults = Vec::from_iter(aimed_at(kernel, dentry, kind));
    faults.retain(|&fault| fails_this_call(kernel, fault));
    for &fault in &faults {
        kernel.on_target_found(fault);
    }
    !faults.is_empty()
}

fn fails_this_call(kernel: &mut Kernel, fault: HostFault) -> bool {
    let HostFault::FlakyDisk { share, draw, .. } = fault else { return true };
    kernel.filesystem.flaky_calls += 1;
    let seed = u64::from(draw) << u32::BITS ^ kernel.filesystem.flaky_calls;
    share.happens(&mut Random::new(seed, &kernel.plan.name, "flaky disk"))
}

/// The written files that a fault of this `kind` [`strikes`].
pub(super) fn struck_files(kernel: &mut Kernel, kind: DiskFault) -> Vec<Dentry> {
    if kernel.disk_faults().all(|fault| fault.disk_fault() != Some(kind)) {
        return Vec::new();
    }
    let mut files = all_dentries(&kernel.filesystem);
    files.retain(|file| is_written(file) && strikes(kernel, file, kind));
    files
}

/// Fails if `fault` is in force for `dentry`.
pub fn meet(kernel: &mut Kernel, dentry: &Dentry, fault: DiskFault) -> Result<(), Errno> {
    if !strikes(kernel, dentry, fault) {
        return Ok(());
    }
    kernel.on_disk_error(fault);
    Err(match fault {
        DiskFault::Full => Errno::ENOSPC,
        DiskFault::ReadOnly => Errno::EROFS,
        _ => Errno::EIO,
    })
}

/// A device, a pipe or a socket can be written to on a read-only disk too.
#[inline]
pub fn before_change(kernel: &mut Kernel, dentry: &Dentry) -> Result<(), Errno> {
    match dentry.body {
        Body::Regular(_) | Body::Dir(_) | Body::Link(_) => {
            meet(kernel, dentry, DiskFault::ReadOnly)
        }
        _ => Ok(()),
    }
}

/// A file that is as it was installed stays readable, so that programs can still start.
pub fn before_read(kernel: &mut Kernel, dentry: &Dentry) -> Result<(), Errno> {
    if is_written(dentry) { meet(kernel, dentry, DiskFault::IoError) } else { Ok(()) }
}

/// When writeback fails, Linux marks the pages clean and keeps them in the cache. So reads still
/// show the new bytes, a second sync succeeds, and only the device shows that they are lost.
pub(super) fn before_sync(
    kernel: &mut Kernel,
    dentry: &Dentry,
    bytes: Range<u64>,
) -> Result<(), Errno> {
    if !is_written(dentry) {
        return Ok(());
    }
    meet(kernel, dentry, DiskFault::FailedSync).or_else(|error| {
        lose(kernel, dentry, bytes)?;
        Err(error)
    })
}

fn lose(kernel: &mut Kernel, dentry: &Dentry, bytes: Range<u64>) -> Result<(), Errno> {
    super::finish_writes(kernel);
    dentry.regular().inspect(|file| file.content.borrow_mut().writeback_errors.count += 1);
    kernel.filesystem.disk_errors.count += 1;
    blocks::edit(kernel, &dentry.inode(), |kernel, blocks, cache| {
        blocks.find_mapped_writes(kernel, cache, bytes.clone())?;
        blocks.lose(kernel, cache, bytes)
    })
}

/// `syncfs`. It fails as a sync of each written file would, and also, once, if any other sync has.
pub fn sync_volume(
    kernel: &mut Kernel,
    seen: &ErrorsSeen,
    submitted: &Submitted,
) -> Result<(), Errno> {
    for file in struck_files(kernel, DiskFault::FailedSync) {
        lose(kernel, &file, WHOLE_FILE)?;
    }
    super::sync_submitted(kernel, submitted);
    if !kernel.filesystem.disk_errors.tell(seen) {
        return Ok(());
    }
    kernel.on_disk_error(DiskFault::FailedSync);
    Err(Errno::EIO)
}

/// Drops the lost pages around `bytes` from the page cache, which then shows what the device holds.
pub fn drop_lost_pages(
    kernel: &mut Kernel,
    dentry: &Dentry,
    bytes: Range<u64>,
) -> Result<(), Errno> {
    let lost = dentry.lost_pages(bytes);
    blocks::edit(kernel, &dentry.inode(), |kernel, blocks, cache| {
        lost.into_iter().try_for_each(|pages| blocks.read_into_cache(kernel, cache, pages))
    })
}

/// Takes advice to drop clean pages, but for those that are mapped.
pub fn drop_unmapped_pages(
    kernel: &mut Kernel,
    dentry: &Dentry,
    pages: Range<u64>,
) -> Result<(), Errno> {
    let Some(file) = dentry.regular().filter(|_| !pages.is_empty()) else { return Ok(()) };
    let has_unwritten = file.content.borrow().image.cached.overlaps(&pages);
    let has_blocks = file.content.borrow().blocks.is_some();
    if has_unwritten || has_blocks {
        let mut unmapped = rangemap::RangeSet::from_iter([pages]);
        kernel.mapped_pages(dentry).into_iter().for_each(|mapped| unmapped.remove(mapped));
        for pages in unmapped {
            file.content.borrow_mut().image.cached.remove(pages.clone());
            drop_lost_pages(kernel, dentry, pages.clone())?;
            super::cold::evict(dentry, pages);
        }
    }
    Ok(())
}

/// `vm.drop_caches`, and the fault `evict`.
pub fn drop_caches(kernel: &mut Kernel) -> Result<(), Errno> {
    let files = all_dentries(&kernel.filesystem);
    files.iter().try_for_each(|file| drop_unmapped_pages(kernel, file, WHOLE_FILE))
}

/// `into` has what the page cache holds at `offset`. Makes it what `O_DIRECT` would read.
pub fn read_past_cache(
    kernel: &mut Kernel,
    dentry: &Dentry,
    offset: u64,
    into: &mut [u8],
) -> Result<(), Errno> {
    let lost = dentry.lost_pages(offset..offset + into.len() as u64);
    blocks::edit(kernel, &dentry.inode(), |kernel, blocks, _| {
        lost.into_iter().try_for_each(|bytes| {
            let part = &mut into[(bytes.start - offset) as usize..(bytes.end - offset) as usize];
            blocks.read(kernel, bytes.start, part)
        })
    })
}

impl Dentry {
    /// The parts of `bytes` that lie in lost pages.
    pub fn lost_pages(&self, bytes: Range<u64>) -> Vec<Range<u64>> {
        let lost = self.with_pages(|stored| {
            stored.lost.overlapping(&bytes).filter_map(|it| overlap(it, &bytes)).collect()
        });
        lost.unwrap_or_default()
    }
}

pub fn is_written(dentry: &Dentry) -> bool {
    dentry.regular().is_some_and(|file| !file.content.borrow().image.is_installed())
}
