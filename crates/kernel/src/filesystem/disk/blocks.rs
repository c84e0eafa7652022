//! A regular file as the device holds it, and how that differs from the page cache.
//!
//! A page that already has a block is overwritten in place, whatever the journal does. Every other
//! change (a new block, a freed one, a new size) is metadata. It is made here at once, and a
//! [`FileSnapshot`] goes to the journal, to take it back if its transaction never commits. Since a block
//! is filled before its allocation is recorded, no file can show another's old bytes.

use core::cell::RefCell;
use core::ops::Range;

use rangemap::{RangeMap, RangeSet};
use tidelock_protocol::layout::PAGE_BYTES;

use super::WHOLE_FILE;
use super::journal::{self, Undo};
use super::submitted::{Submission, Submissions};
use crate::filesystem::content::Content;
use crate::filesystem::image::{Image, PIECE_BYTES, Place, overlap, pages_around};
use crate::filesystem::inode::{Body, Inode};
use crate::filesystem::stored::BlockKind;
use crate::page::{page_down, page_up};
use crate::prelude::*;

pub struct Blocks {
    /// Its size is ext4's `i_disksize`, which lags behind the file's until pages are written back.
    image: Image,
    /// The pages that have a block.
    extents: RangeMap<u64, State>,
    /// The pages that may differ in the page cache, not counting those changed through a mapping.
    dirty: RangeSet<u64>,
    /// The file has been truncated to nothing, and not closed since.
    pub(super) is_rewritten: bool,
    /// The page cache is gone, or differs in more than its dirty pages.
    is_cache_stale: bool,
    /// What the present [`edit`] has to tell the journal.
    changes: Vec<FileSnapshot>,
    /// They are forgotten when pages are freed, and their syncs then write all that is dirty.
    submissions: Submissions,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Set aside by `fallocate`. It reads as zeros until the journal says that it is written.
    Unwritten,
    Written,
    /// Written before the run began, so it takes no room.
    Installed,
}

/// A file's size and some of its pages, as they were before a change to its metadata.
pub struct FileSnapshot {
    size: u64,
    pages: Range<u64>,
    extents: Vec<(Range<u64>, State)>,
    /// Holds nothing outside `pages`.
    image: Image,
}

impl FileSnapshot {
    pub(super) fn held_bytes(&self) -> u64 {
        self.image.used_bytes()
    }
}

/// Lends `change` a file's blocks and its page cache, and journals what it does to the metadata.
/// Does nothing to a file that is as it was installed, or whose blocks aren't followed.
pub(super) fn edit(
    kernel: &mut Kernel,
    inode: &Rc<Inode>,
    change: impl FnOnce(&mut Kernel, &mut Blocks, &mut Image) -> Result<(), Errno>,
) -> Result<(), Errno> {
    let Body::Regular(content) = &inode.body else { return Ok(()) };
    let (result, changes) = match &mut *content.borrow_mut() {
        Content { image, blocks: Some(blocks), .. } => {
            (change(kernel, blocks, image), core::mem::take(&mut blocks.changes))
        }
        _ => return Ok(()),
    };
    for before in changes {
        journal::record(kernel, inode.clone(), Undo::Blocks(Box::new(before)));
    }
    result
}

impl Blocks {
    pub(super) fn holding(kernel: &mut Kernel, clean: &mut Image) -> Result<Self, Errno> {
        let pages = clean.data_in(WHOLE_FILE).map(pages_around);
        Ok(Self {
            image: clean.duplicate(kernel, Place::Device)?,
            extents: pages.map(|pages| (pages, State::Installed)).into_iter().collect(),
            dirty: RangeSet::new(),
            is_rewritten: false,
            is_cache_stale: false,
            changes: Vec::new(),
            submissions: Submissions::default(),
        })
    }

    pub(super) fn size(&self) -> u64 {
        self.image.size()
    }

    pub(super) fn dirty_within(&self, bytes: Range<u64>) -> Vec<Range<u64>> {
        let pages = page_down(bytes.start)..page_up(bytes.end);
        self.dirty.overlapping(&pages).filter_map(|dirty| overlap(dirty, &pages)).collect()
    }

    pub(super) fn reaches_beyond(&self, size: u64) -> bool {
        self.extents.last_range_value().is_some_and(|(pages, _)| pages.end > page_up(size))
    }

    pub(super) fn is_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// An append that ends in a block which the file already has moves the size on the device at
    /// once (`ext4_da_should_update_i_disksize`). That is how logs come to end in zeros.
    pub(super) fn make_dirty(
        &mut self,
        kernel: &mut Kernel,
        bytes: Range<u64>,
    ) -> Result<(), Errno> {
        self.dirty.insert(pages_around(bytes.clone()));
        self.submissions.on_dirtied(&pages_around(bytes.clone()));
        if self.is_written(bytes.end - 1) { self.extend(kernel, bytes.end) } else { Ok(()) }
    }

    fn is_written(&self, offset: u64) -> bool {
        self.extents.get(&offset).is_some_and(|&state| state != State::Unwritten)
    }

    /// Only a mapping's first store into a clean page is seen, so what it has changed is found by comparison.
    pub(super) fn find_mapped_writes(
        &mut self,
        kernel: &mut Kernel,
        cache: &mut Image,
        bytes: Range<u64>,
    ) -> Result<(), Errno> {
        let pages = page_down(bytes.start)..page_up(bytes.end);
        let Some(stored) = cache.written().filter(|_| !pages.is_empty()) else { return Ok(()) };
        let touched = stored.take_stored_into(pages);
        // A store of zeros changes no byte of a hole, but the device must still give it a block.
        for (blocks, kind) in touched.iter().flat_map(|pages| stored.blocks_in(pages.clone())) {
            if kind == BlockKind::Written {
                self.dirty.extend(self.extents.gaps(&blocks));
                let unwritten =
                    self.extents.overlapping(&blocks).filter(|it| *it.1 == State::Unwritten);
                self.dirty.extend(unwritten.filter_map(|(extent, _)| overlap(extent, &blocks)));
            }
        }
        for pages in touched {
            self.submissions.on_dirtied(&pages);
            // Each pass skips the zeros of its first image.
            note_differences(kernel, cache, &mut self.image, pages.clone(), &mut self.dirty)?;
            note_differences(kernel, &mut self.image, cache, pages, &mut self.dirty)?;
        }
        Ok(())
    }

    /// The way by which a file's bytes reach the device, unless a power cut tears the write.
    pub(super) fn write(
        &mut self,
        kernel: &mut Kernel,
        cache: &mut Image,
        pages: Range<u64>,
    ) -> Result<(), Errno> {
        let bytes = pages.start..pages.end.min(cache.size());
        if !bytes.is_empty() {
            let mut fresh = RangeSet::from_iter([pages.clone()]);
            for (extent, _) in
                self.extents.overlapping(&pages).filter(|it| *it.1 != State::Unwritten)
            {
                fresh.remove(extent.clone());
            }
            for pages in fresh {
                self.remember(pages.clone(), Image::empty(Place::Device));
                self.extents.insert(pages, State::Written);
            }
            self.extend(kernel, bytes.end)?;
            self.image.erase(kernel, bytes.clone())?;
            self.image.copy(kernel, cache, bytes)?;
        }
        cache.lost().into_iter().for_each(|lost| lost.remove(pages.clone()));
        self.submissions.on_written(&pages);
        self.dirty.remove(pages);
        Ok(())
    }

    /// Hands the dirty pages within `bytes` to a device that takes its time.
    pub(super) fn submit(
        &mut self,
        kernel: &mut Kernel,
        cache: &mut Image,
        bytes: Range<u64>,
    ) -> Result<Rc<RefCell<Submission>>, Errno> {
        self.find_mapped_writes(kernel, cache, bytes.clone())?;
        let pages = RangeSet::from_iter(self.dirty_within(bytes));
        let mut image = Image::empty(Place::Device);
        image.resize(kernel, cache.size())?;
        pages.iter().try_for_each(|run| image.copy(kernel, cache, run.clone()))?;
        Ok(self.submissions.add(Submission {
            pages,
            image,
            rewritten: RangeSet::new(),
            is_due: false,
        }))
    }

    /// Writes the dirty pages within `bytes`, or those that the caller had submitted before it waited.
    pub(super) fn write_dirty(
        &mut self,
        kernel: &mut Kernel,
        cache: &mut Image,
        bytes: Range<u64>,
    ) -> Result<(), Errno> {
        let Some((due, newer)) = self.submissions.split_at_due() else {
            self.find_mapped_writes(kernel, cache, bytes.clone())?;
            return self
                .dirty_within(bytes)
                .into_iter()
                .try_for_each(|pages| self.write(kernel, cache, pages));
        };
        let Submission { pages, image, rewritten, .. } = &mut *due.borrow_mut();
        let asked = pages_around(bytes.clone());
        for run in pages.overlapping(&asked).filter_map(|run| overlap(run, &asked)) {
            self.write(kernel, image, run.clone())?;
            self.dirty.extend(rewritten.overlapping(&run).filter_map(|again| overlap(again, &run)));
        }
        self.submissions.append(newer);
        self.find_mapped_writes(kernel, cache, bytes)
    }

    /// Writeback of the dirty pages within `bytes` has failed. Their blocks keep what they held, and
    /// new ones read as zeros.
    pub(super) fn lose(
        &mut self,
        kernel: &mut Kernel,
        cache: &mut Image,
        bytes: Range<u64>,
    ) -> Result<(), Errno> {
        for pages in self.take_submitted(kernel, cache, bytes)? {
            self.submissions.on_written(&pages);
            self.extend(kernel, pages.end.min(cache.size()))?;
            self.dirty.remove(pages.clone());
            cache.lost().into_iter().for_each(|lost| lost.insert(pages.clone()));
            self.is_cache_stale = true;
        }
        Ok(())
    }

    /// Returns the dirty pages within `bytes`, but for those that have changed while the caller's sync waited.
    fn take_submitted(
        &mut self,
        kernel: &mut Kernel,
        cache: &mut Image,
        bytes: Range<u64>,
    ) -> Result<RangeSet<u64>, Errno> {
        let mut submitted = RangeSet::from_iter(self.dirty_within(bytes));
        let Some(due) = self.submissions.due() else { return Ok(submitted) };
        let Submission { pages, image, .. } = &mut *due.borrow_mut();
        let (pages, mut changed) = (core::mem::take(pages), RangeSet::new());
        for run in submitted.iter() {
            changed.extend(pages.gaps(run));
            note_differences(kernel, cache, image, run.clone(), &mut changed)?;
            note_differences(kernel, image, cache, run.clone(), &mut changed)?;
        }
        changed.into_iter().for_each(|run| submitted.remove(run));
        Ok(submitted)
    }

    /// What lies beyond the size on the device reads as zeros.
    pub(super) fn read(
        &mut self,
        kernel: &Kernel,
        offset: u64,
        into: &mut [u8],
    ) -> Result<(), Errno> {
        let length = self.image.read(kernel.platform, offset, into)?;
        into[length..].fill(0);
        Ok(())
    }

    /// Replaces the cached pages around `bytes`, which are clean.
    pub(super) fn read_into_cache(
        &mut self,
        kernel: &mut Kernel,
        cache: &mut Image,
        bytes: Range<u64>,
    ) -> Result<(), Errno> {
        let pages = pages_around(bytes);
        let end = pages.end.min(cache.size());
        for offset in (pages.start..end).step_by(PIECE_BYTES as usize) {
            let mut piece = vec![0; PIECE_BYTES.min(end - offset) as usize];
            self.image.peek(kernel.platform, offset, &mut piece)?;
            cache.write(kernel, offset, &piece)?;
        }
        let unread = self.image.unread_in(pages.start..end);
        unread.into_iter().try_for_each(|part| cache.write_unread(kernel, part))
    }

    /// Writes some sectors of a page in place. A page with no written block has nothing to tear.
    pub(super) fn write_sectors(
        &mut self,
        kernel: &mut Kernel,
        cache: &mut Image,
        sectors: Range<u64>,
    ) -> Result<(), Errno> {
        let bytes = sectors.start..sectors.end.min(self.size()).min(cache.size());
        if !bytes.is_empty() && self.is_written(bytes.start) {
            self.image.erase(kernel, bytes.clone())?;
            self.image.copy(kernel, cache, bytes)?;
        }
        Ok(())
    }

    /// Raises the size to at least `size`.
    pub(super) fn extend(&mut self, kernel: &mut Kernel, size: u64) -> Result<(), Errno> {
        if size <= self.size() {
            return Ok(());
        }
        self.remember(0..0, Image::empty(Place::Device));
        self.image.resize(kernel, size)
    }

    /// Follows the page cache, which has just been cut short.
    pub(super) fn truncate(&mut self, kernel: &mut Kernel, cache: &mut Image) -> Result<(), Errno> {
        self.punch(kernel, cache, cache.size()..WHOLE_FILE.end)?;
        self.image.resize(kernel, cache.size())
    }

    pub(super) fn punch(
        &mut self,
        kernel: &mut Kernel,
        cache: &mut Image,
        bytes: Range<u64>,
    ) -> Result<(), Errno> {
        let pages = pages_around(bytes.clone());
        let mut saved = Image::empty(Place::Device);
        self.submissions = Submissions::default();
        if bytes == WHOLE_FILE {
            saved.resize(kernel, self.size())?;
            core::mem::swap(&mut saved, &mut self.image);
        } else {
            saved.copy(kernel, &mut self.image, pages.clone())?;
            self.image.erase(kernel, bytes.clone())?;
        }
        self.remember(pages, saved);
        let freed = page_up(bytes.start)..page_down(bytes.end);
        if !freed.is_empty() {
            self.extents.remove(freed.clone());
            self.dirty.remove(freed);
        }
        // A block that is zeroed in part is ordered data: it is written before the commit.
        for edge in [bytes.start, bytes.end].into_iter().filter(|edge| edge % PAGE_BYTES != 0) {
            if self.is_written(edge) {
                self.write(kernel, cache, page_down(edge)..page_up(edge))?;
            }
        }
        Ok(())
    }

    pub(super) fn preallocate(&mut self, bytes: Range<u64>) {
        for hole in Vec::from_iter(self.extents.gaps(&pages_around(bytes))) {
            self.remember(hole.clone(), Image::empty(Place::Device));
            self.extents.insert(hole, State::Unwritten);
        }
    }

    fn remember(&mut self, pages: Range<u64>, image: Image) {
        let extents = (self.extents.overlapping(&pages))
            .filter_map(|(extent, state)| Some((overlap(extent, &pages)?, *state)))
            .collect();
        self.changes.push(FileSnapshot { size: self.size(), pages, extents, image });
    }

    pub(super) fn undo(&mut self, kernel: &mut Kernel, before: FileSnapshot) -> Result<(), Errno> {
        let FileSnapshot { size, pages, extents, mut image } = before;
        self.is_cache_stale = true;
        if !pages.is_empty() {
            self.extents.remove(pages.clone());
            self.extents.extend(extents);
            if pages == WHOLE_FILE && image.is_installed() {
                self.image = image;
            } else {
                self.image.erase(kernel, pages.clone())?;
                self.image.copy(kernel, &mut image, pages)?;
            }
        }
        if size == self.size() { Ok(()) } else { self.image.resize(kernel, size) }
    }

    /// The file has no name and isn't open, so its dirty pages will never be written.
    pub(in crate::filesystem) fn forget_cache(&mut self) {
        self.submissions = Submissions::default();
        self.dirty.clear();
        self.is_cache_stale = true;
    }

    /// The parts of `pages` whose data the device has, as far as calls have written it. A hole has none.
    pub(super) fn clean_pages(&self, pages: &Range<u64>) -> Vec<Range<u64>> {
        let written =
            self.extents.overlapping(pages).filter(|(_, state)| **state != State::Unwritten);
        let written = Vec::from_iter(written.filter_map(|(extent, _)| overlap(extent, pages)));
        written.iter().flat_map(|extent| self.dirty.gaps(extent)).collect()
    }

    /// After a power cut, makes the page cache what the device holds.
    pub(super) fn reload(&mut self, kernel: &mut Kernel, cache: &mut Image) -> Result<(), Errno> {
        if self.is_cache_stale || self.is_dirty() || cache.is_exposed() {
            let installed = cache.written().map(|it| it.installed.clone()).unwrap_or_default();
            *cache = self.image.duplicate(kernel, Place::Cache)?;
            if !cache.is_installed() {
                for (extent, state) in self.extents.iter() {
                    let stored = cache.stored(kernel)?;
                    let kind = match state {
                        State::Unwritten => BlockKind::Reserved,
                        State::Written => BlockKind::Written,
                        State::Installed => BlockKind::Installed,
                    };
                    installed.gaps(extent).for_each(|pages| stored.add_blocks(pages, kind));
                    let kept = installed.overlapping(extent).filter_map(|it| overlap(it, extent));
                    kept.for_each(|pages| stored.mark_installed(pages));
                }
            }
        }
        cache.cached.clear();
        self.dirty.clear();
        self.submissions = Submissions::default();
        (self.is_cache_stale, self.is_rewritten) = (false, false);
        Ok(())
    }
}

/// Adds to `differences` the pages at which `one` has data and `other` has something else. A mapped
/// file has no unread bytes, so where the device still has some, a call has made the page dirty.
fn note_differences(
    kernel: &mut Kernel,
    one: &mut Image,
    other: &mut Image,
    pages: Range<u64>,
    differences: &mut RangeSet<u64>,
) -> Result<(), Errno> {
    one.for_each_piece(kernel, pages, |kernel, start, ours| {
        let mut theirs = vec![0; ours.len()];
        other.peek(kernel.platform, start, &mut theirs)?;
        let pairs = ours.chunks(PAGE_BYTES as usize).zip(theirs.chunks(PAGE_BYTES as usize));
        for (page, (ours, theirs)) in (start..).step_by(PAGE_BYTES as usize).zip(pairs) {
            if ours != theirs {
                differences.insert(page..page + PAGE_BYTES);
            }
        }
        Ok(())
    })
}
