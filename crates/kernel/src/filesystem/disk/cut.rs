//! The power cut itself: the seed chooses how far writeback and the journal had got.
//!
//! Linux may write any dirty page, and commit the journal, at any moment. Losing everything and
//! losing nothing are both common on real machines, so each is as likely as all that lies between.

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::world::{DiskFault, HostFault};

use super::writeback::{self, Flusher};
use super::{Blocks, Disk, WHOLE_FILE, blocks, faults, journal};
use crate::filesystem::Filesystem;
use crate::filesystem::image::Image;
use crate::filesystem::persistence::descendants;
use crate::filesystem::status::SECTOR_BYTES;
use crate::page::page_down;
use crate::prelude::*;

enum Progress {
    Nothing,
    Part,
    All,
}

impl Progress {
    fn draw(filesystem: &mut Filesystem) -> Self {
        match Disk::of(filesystem).random.below(3) {
            0 => Self::Nothing,
            1 => Self::Part,
            _ => Self::All,
        }
    }
}

/// Leaves the tree as the next boot finds it, once the journal has been replayed.
pub fn cut_power(kernel: &mut Kernel) -> Result<(), Errno> {
    if kernel.filesystem.disk.is_none() {
        return Ok(());
    }
    Disk::of(&mut kernel.filesystem).in_flight.clear();
    finish_writeback(kernel)?;
    let first_lost = first_lost_step(&mut kernel.filesystem);
    crate::filesystem::sharing::before_cut(kernel, first_lost);
    journal::roll_back(kernel, first_lost)?;
    let disk = Disk::of(&mut kernel.filesystem);
    disk.flusher = Flusher::new(&mut disk.random);
    remount(kernel)
}

fn finish_writeback(kernel: &mut Kernel) -> Result<(), Errno> {
    let tears_all =
        kernel.disk_faults().any(|fault| fault == HostFault::Disk(DiskFault::TornWrites));
    let named = faults::struck_files(kernel, DiskFault::TornWrites);
    for inode in writeback::take_dirty_files(kernel) {
        blocks::edit(kernel, &inode, |kernel, blocks, cache| {
            blocks.find_mapped_writes(kernel, cache, WHOLE_FILE)?;
            if (tears_all || named.iter().any(|file| file.number == inode.number))
                && Disk::of(&mut kernel.filesystem).random.below(4) != 0
            {
                tear(kernel, blocks, cache)?;
            }
            match Progress::draw(&mut kernel.filesystem) {
                Progress::Nothing => Ok(()),
                Progress::Part => writeback::write_some(kernel, blocks, cache),
                Progress::All => (blocks.dirty_within(WHOLE_FILE).into_iter())
                    .try_for_each(|pages| blocks.write(kernel, cache, pages)),
            }
        })?;
    }
    Ok(())
}

/// Of one page in each run of dirty ones, writes only the first or the last sectors.
fn tear(kernel: &mut Kernel, blocks: &mut Blocks, cache: &mut Image) -> Result<(), Errno> {
    for pages in blocks.dirty_within(WHOLE_FILE) {
        let random = &mut Disk::of(&mut kernel.filesystem).random;
        let page = pages.start + page_down(random.below(pages.end - pages.start));
        let rip = page + SECTOR_BYTES * (1 + random.below(PAGE_BYTES / SECTOR_BYTES - 1));
        let sectors = if random.below(2) == 0 { page..rip } else { rip..page + PAGE_BYTES };
        blocks.write_sectors(kernel, cache, sectors)?;
    }
    Ok(())
}

fn first_lost_step(filesystem: &mut Filesystem) -> Instant {
    let steps = Disk::of(filesystem).journal.steps();
    let kept = match Progress::draw(filesystem) {
        Progress::Nothing => 0,
        Progress::Part => Disk::of(filesystem).random.below(steps.len() as u64) as usize,
        Progress::All => steps.len(),
    };
    steps.get(kept).copied().unwrap_or(Instant::NEVER)
}

/// Tells each dentry where it is now, and reads each changed file from the device again.
fn remount(kernel: &mut Kernel) -> Result<(), Errno> {
    let Some((root, mut directory)) = kernel.filesystem.top.clone() else {
        return Ok(());
    };
    for dentry in [root.clone()].into_iter().chain(descendants(&root)) {
        dentry.loaded_children().iter().for_each(|child| child.move_to(&dentry, &child.name()));
        blocks::edit(kernel, &dentry.inode(), |kernel, blocks, cache| {
            blocks.reload(kernel, cache)
        })?;
        if dentry.is_same_file(&directory) {
            directory = dentry;
        }
    }
    kernel.filesystem.top = Some((root, directory));
    Ok(())
}
