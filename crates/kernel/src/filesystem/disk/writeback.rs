//! When dirty pages go to the device without being synced: at the latest when their file has been
//! dirty for the host's `dirty_expire`, and as much earlier as the seed likes.

use alloc::rc::Weak;
use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::random::Random;

use super::blocks::{self, Blocks};
use super::{Disk, WHOLE_FILE};
use crate::filesystem::Filesystem;
use crate::filesystem::image::Image;
use crate::filesystem::inode::Inode;
use crate::page::page_up;
use crate::prelude::*;
use crate::timers::TimerId;

/// Each boot draws one of these: the chance in 1,024 that a change to a file is followed by
/// writeback of part of it, as it is on a machine that is short of memory.
const PRESSURES: [u64; 6] = [0, 0, 0, 4, 64, 512];
/// The longest that a busy device takes over a write that nobody waits for.
const MAX_IO_TIME: Span = Span::from_millis(20);
/// With more dirty files than this, all are written back, as when `dirty_ratio` is reached.
const MAX_DIRTY_FILES: usize = 1 << 14;
/// A mapped file is compared with the device no more often than this.
const MIN_MAPPED_INTERVAL: Span = Span::from_millis(100);

pub struct Flusher {
    /// The files that have dirty pages, or may get them through a mapping, by inode number.
    dirty: BTreeMap<u64, DirtyFile>,
    pressure: u64,
}

struct DirtyFile {
    inode: Weak<Inode>,
    expiry: TimerId,
}

impl Flusher {
    pub fn new(random: &mut Random) -> Self {
        let pressure = PRESSURES[random.below(PRESSURES.len() as u64) as usize];
        Self { dirty: BTreeMap::new(), pressure }
    }
}

/// The file has become dirty, unless it was already.
pub fn schedule(kernel: &mut Kernel, inode: &Rc<Inode>) {
    if !Disk::of(&mut kernel.filesystem).flusher.dirty.contains_key(&inode.number) {
        if Disk::of(&mut kernel.filesystem).flusher.dirty.len() % MAX_DIRTY_FILES
            == MAX_DIRTY_FILES - 1
        {
            write_all(kernel);
        }
        expire_within(kernel, inode, kernel.plan.dirty_expire);
    }
}

fn expire_within(kernel: &mut Kernel, inode: &Rc<Inode>, delay: Span) {
    let due = kernel.now + delay;
    let due = unschedule(kernel, inode.number).map_or(due, |file| file.expiry.at.min(due));
    let expiry = kernel.timers.arm(due, expire, inode.number);
    let file = DirtyFile { inode: Rc::downgrade(inode), expiry };
    Disk::of(&mut kernel.filesystem).flusher.dirty.insert(inode.number, file);
}

fn unschedule(kernel: &mut Kernel, number: u64) -> Option<DirtyFile> {
    let file = Disk::of(&mut kernel.filesystem).flusher.dirty.remove(&number)?;
    kernel.timers.cancel(file.expiry);
    Some(file)
}

fn expire(kernel: &mut Kernel, number: u64) {
    if let Some(inode) = unschedule(kernel, number).and_then(|file| file.inode.upgrade()) {
        let _nobody_waits = write(kernel, &inode, WHOLE_FILE);
    }
}

fn dirty_numbers(filesystem: &mut Filesystem) -> Vec<u64> {
    Disk::of(filesystem).flusher.dirty.keys().copied().collect()
}

pub fn dirty_files(filesystem: &Filesystem) -> Vec<Rc<Inode>> {
    let files = filesystem.disk.iter().flat_map(|disk| disk.flusher.dirty.values());
    files.filter_map(|file| file.inode.upgrade()).collect()
}

pub fn write_all(kernel: &mut Kernel) {
    dirty_numbers(&mut kernel.filesystem).into_iter().for_each(|number| expire(kernel, number));
}

/// Stops all writeback, and returns the files that were waiting for it.
pub fn take_dirty_files(kernel: &mut Kernel) -> Vec<Rc<Inode>> {
    let numbers = dirty_numbers(&mut kernel.filesystem).into_iter();
    numbers.filter_map(|number| unschedule(kernel, number)?.inode.upgrade()).collect()
}

/// Writes the dirty pages within `bytes`.
pub fn write(kernel: &mut Kernel, inode: &Rc<Inode>, bytes: Range<u64>) -> Result<(), Errno> {
    let is_whole = bytes == WHOLE_FILE;
    let (mut is_dirty, mut is_mapped) = (false, false);
    blocks::edit(kernel, inode, |kernel, blocks, cache| {
        blocks.write_dirty(kernel, cache, bytes)?;
        is_dirty = blocks.is_dirty() || cache.is_exposed() && !is_whole;
        is_mapped = cache.may_be_written_through_mapping();
        Ok(())
    })?;
    if !is_dirty {
        unschedule(kernel, inode.number);
    }
    if is_mapped {
        expire_within(kernel, inode, kernel.plan.dirty_expire.max(MIN_MAPPED_INTERVAL));
    }
    Ok(())
}

/// ext4 moves the size on the device when it submits pages, but their blocks read as zeros until
/// the device has finished with them (`dioread_nolock`).
pub fn start(kernel: &mut Kernel, inode: Rc<Inode>, bytes: Range<u64>) {
    let mut is_started = false;
    let _nobody_waits = blocks::edit(kernel, &inode, |kernel, blocks, cache| {
        blocks.find_mapped_writes(kernel, cache, bytes.clone())?;
        let Some(last) = blocks.dirty_within(bytes).pop() else { return Ok(()) };
        is_started = true;
        blocks.extend(kernel, last.end.min(cache.size()))
    });
    if is_started {
        let io_time =
            Span::from_nanos(Disk::of(&mut kernel.filesystem).random.below(MAX_IO_TIME.as_nanos()));
        expire_within(kernel, &inode, io_time);
    }
}

/// Without this, a page could only ever be found with its last synced contents or its very latest.
pub fn perhaps_write_early(kernel: &mut Kernel, inode: &Rc<Inode>) {
    let Disk { flusher, random, .. } = Disk::of(&mut kernel.filesystem);
    if random.below(1024) < flusher.pressure {
        let _nobody_waits = blocks::edit(kernel, inode, write_some);
    }
}

/// Writes any of the dirty pages that lie within the size on the device, and a prefix of those
/// beyond it, which Linux allocates in order.
pub fn write_some(
    kernel: &mut Kernel,
    blocks: &mut Blocks,
    cache: &mut Image,
) -> Result<(), Errno> {
    let end = page_up(blocks.size());
    for mut pages in blocks.dirty_within(0..end) {
        // Long runs keep a large file cheap, and are what a device's queue would hold.
        let longest_run = ((pages.end - pages.start) / PAGE_BYTES).div_ceil(16);
        while !pages.is_empty() {
            let random = &mut Disk::of(&mut kernel.filesystem).random;
            let run_bytes = (1 + random.below(longest_run)) * PAGE_BYTES;
            let run = pages.start..pages.end.min(pages.start + run_bytes);
            pages.start = run.end;
            if random.below(2) == 0 {
                blocks.write(kernel, cache, run)?;
            }
        }
    }
    let appended = page_up(cache.size()).saturating_sub(end) / PAGE_BYTES;
    let reached = end + Disk::of(&mut kernel.filesystem).random.below(appended + 1) * PAGE_BYTES;
    (blocks.dirty_within(end..reached).into_iter())
        .try_for_each(|pages| blocks.write(kernel, cache, pages))
}
