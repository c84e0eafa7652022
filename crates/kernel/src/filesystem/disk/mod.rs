//! What a power cut leaves of a host's files: a model of ext4 with its default options
//! (`data=ordered`, `delalloc`, `auto_da_alloc`), on a device that has no volatile cache.
//!
//! Guests only ever see the page cache, which is the tree of [`Dentry`]s and their images. This
//! module follows what the device holds meanwhile:
//!
//! - [`blocks`] has each changed file as the device has it, and which of its pages are dirty.
//! - [`writeback`] decides when dirty pages go to the device.
//! - [`journal`] has the changes to metadata that are not yet committed, as records that undo them.
//! - [`cut`] chooses how far both had got when the power failed.
//! - [`faults`] has the errors that a scenario may inject, on any host, and [`delays`] the waits.
//!
//! Only a host that may lose power, or whose syncs may fail, has a [`Disk`]; on any other, each
//! function here returns at once. So that a later fault changes nothing before it, nothing here may be
//! visible to a guest until then: it has a random stream of its own, and its copies count towards no quota.

mod blocks;
pub mod cold;
mod cut;
pub mod delays;
pub mod faults;
mod journal;
mod patterns;
mod submitted;
pub mod transfers;
mod writeback;

use alloc::rc::Weak;
use core::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::DiskFault;

use super::dentry::Dentry;
use super::image::pages_around;
use super::inode::{Inode, Volume};
use crate::filesystem::{Filesystem, Mappings};
use crate::memory_file::Extent;
use crate::prelude::*;
use journal::{Journal, Undo};
use writeback::Flusher;

pub(super) use blocks::Blocks;
pub(super) use cut::cut_power;
pub(super) use journal::{
    Transactions, commit, commit_apart, commit_path, may_lose_name, oldest_step,
};
pub use submitted::Submitted;

/// Every offset that a file can have.
pub const WHOLE_FILE: Range<u64> = 0..Extent::BYTES;

pub struct Disk {
    journal: Journal,
    flusher: Flusher,
    random: Random,
    /// The synchronous and direct writes that no guest can yet know to be complete.
    in_flight: Vec<InFlight>,
}

struct InFlight {
    inode: Weak<Inode>,
    bytes: Range<u64>,
    /// `None` for `O_DIRECT` alone, which commits nothing.
    integrity: Option<Integrity>,
}

/// How much a sync promises, in the terms of POSIX's "synchronized I/O completion".
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Integrity {
    /// The bytes, and the metadata that is needed to read them: `fdatasync`, `O_DSYNC`, `msync`.
    Data,
    /// The inode's other metadata too: `fsync`, `O_SYNC`.
    File,
}

impl Disk {
    pub(super) fn if_needed(kernel: &Kernel) -> Option<Box<Self>> {
        kernel.plan.must_follow_device().then(|| {
            let mut random = Random::new(kernel.world.seed(), &kernel.plan.name, "disk");
            let flusher = Flusher::new(&mut random);
            Box::new(Self { journal: Journal::default(), flusher, random, in_flight: Vec::new() })
        })
    }

    /// For the functions behind [`follows`].
    fn of(filesystem: &mut Filesystem) -> &mut Self {
        filesystem.disk.as_mut().expect("the host follows its device")
    }
}

pub fn rekey(filesystem: &mut Filesystem, random: Random) {
    if let Some(disk) = &mut filesystem.disk {
        disk.random = random;
    }
}

/// Whether it matters what the device holds of `inode`.
fn follows(filesystem: &Filesystem, inode: &Inode) -> bool {
    filesystem.disk.is_some() && inode.volume == Volume::Disk
}

pub(super) fn inode_created(kernel: &mut Kernel, inode: &Inode) {
    if follows(&kernel.filesystem, inode) {
        journal::join(kernel, inode, Integrity::Data);
    }
}

pub(super) fn name_will_change(kernel: &mut Kernel, dir: &Dentry, name: &[u8]) {
    if follows(&kernel.filesystem, dir) {
        let child = dir.loaded_child(name).map(|child| child.inode());
        journal::record(kernel, dir.inode(), Undo::Name { name: name.into(), child });
    }
}

pub(super) fn attributes_will_change(kernel: &mut Kernel, dentry: &Dentry) {
    if follows(&kernel.filesystem, dentry) {
        journal::record(kernel, dentry.inode(), Undo::Attributes(dentry.attributes.get()));
    }
}

pub(super) fn extended_attribute_changed(
    kernel: &mut Kernel,
    dentry: &Dentry,
    name: Vec<u8>,
    old: Option<Vec<u8>>,
) {
    if follows(&kernel.filesystem, dentry) {
        journal::record(kernel, dentry.inode(), Undo::ExtendedAttribute { name, value: old });
    }
}

/// Comes before any change to a regular file's image, while that still equals the device's.
pub(super) fn content_will_change(kernel: &mut Kernel, dentry: &Dentry) -> Result<(), Errno> {
    if let Some(file) = dentry.regular().filter(|_| follows(&kernel.filesystem, dentry)) {
        let content = &mut *file.content.borrow_mut();
        if content.blocks.is_none() {
            content.blocks = Some(Box::new(Blocks::holding(kernel, &mut content.image)?));
        }
    }
    Ok(())
}

pub(super) fn written(
    kernel: &mut Kernel,
    dentry: &Dentry,
    bytes: Range<u64>,
) -> Result<(), Errno> {
    if follows(&kernel.filesystem, dentry) {
        cold::warm(dentry, bytes.clone());
        let inode = dentry.inode();
        blocks::edit(kernel, &inode, |kernel, blocks, _| blocks.make_dirty(kernel, bytes))?;
        writeback::schedule(kernel, &inode);
    }
    Ok(())
}

/// A call has changed the file, and is about to return.
pub(super) fn change_finished(kernel: &mut Kernel, dentry: &Dentry) {
    if follows(&kernel.filesystem, dentry) {
        writeback::perhaps_write_early(kernel, &dentry.inode());
    }
}

/// The file has got a shared mapping through which it may be written.
pub(super) fn mapped(kernel: &mut Kernel, dentry: &Dentry) {
    if follows(&kernel.filesystem, dentry) {
        writeback::schedule(kernel, &dentry.inode());
    }
}

pub(super) fn resized(kernel: &mut Kernel, dentry: &Dentry, old_size: u64) -> Result<(), Errno> {
    cold::warm(dentry, crate::page::page_up(dentry.size())..WHOLE_FILE.end);
    blocks::edit(kernel, &dentry.inode(), |kernel, blocks, cache| {
        blocks.is_rewritten |= cache.size() == 0;
        match cache.size() {
            size if size < old_size || blocks.reaches_beyond(size) && size == old_size => {
                blocks.truncate(kernel, cache)
            }
            size if size > old_size => blocks.extend(kernel, size),
            _ => Ok(()),
        }
    })
}

pub(super) fn punched(
    kernel: &mut Kernel,
    dentry: &Dentry,
    bytes: Range<u64>,
) -> Result<(), Errno> {
    blocks::edit(kernel, &dentry.inode(), |kernel, blocks, cache| {
        // If the last page goes, no writeback will ever move the size to where it is.
        if bytes.start < cache.size() && cache.size() <= bytes.end {
            blocks.extend(kernel, cache.size())?;
        }
        blocks.punch(kernel, cache, bytes)
    })
}

pub(super) fn allocated(
    kernel: &mut Kernel,
    dentry: &Dentry,
    bytes: Range<u64>,
) -> Result<(), Errno> {
    blocks::edit(kernel, &dentry.inode(), |_, blocks, _| {
        blocks.preallocate(bytes);
        Ok(())
    })
}

/// `auto_da_alloc`: a file that is about to be renamed over another is written back first.
pub(super) fn will_replace(kernel: &mut Kernel, dentry: &Dentry) -> Result<(), Errno> {
    write_back(kernel, dentry, WHOLE_FILE)
}

/// `auto_da_alloc`: closing a file that was truncated to nothing starts to write it back.
pub(super) fn closed(kernel: &mut Kernel, dentry: &Dentry) {
    let Some(file) = dentry.regular().filter(|_| follows(&kernel.filesystem, dentry)) else {
        return;
    };
    let take_flag = |blocks: &mut Box<Blocks>| core::mem::take(&mut blocks.is_rewritten);
    if file.content.borrow_mut().blocks.as_mut().is_some_and(take_flag) {
        writeback::start(kernel, dentry.inode(), WHOLE_FILE);
    }
}

/// Submits the dirty pages within `bytes` to the device, and doesn't wait for them.
pub fn start_write_back(kernel: &mut Kernel, dentry: &Dentry, bytes: Range<u64>) {
    clean(kernel, dentry, bytes.clone());
    if follows(&kernel.filesystem, dentry) {
        writeback::start(kernel, dentry.inode(), bytes);
    }
}

/// Writes the dirty pages within `bytes` to the device. Those that needed new blocks can't be
/// found after a power cut until the journal has committed.
pub fn write_back(kernel: &mut Kernel, dentry: &Dentry, bytes: Range<u64>) -> Result<(), Errno> {
    clean(kernel, dentry, bytes.clone());
    write_and_commit(kernel, &dentry.inode(), bytes, None)
}

/// Makes `bytes` of a file durable, or all the names in a directory. As on ext4, that commits the
/// whole journal if the inode has anything in it that matters, and otherwise none of it.
pub fn sync(
    kernel: &mut Kernel,
    dentry: &Dentry,
    bytes: Range<u64>,
    integrity: Integrity,
    submitted: &Submitted,
) -> Result<(), Errno> {
    faults::meet(kernel, dentry, DiskFault::ReadOnly)?;
    clean(kernel, dentry, bytes.clone());
    faults::before_sync(kernel, dentry, bytes.clone())?;
    complete(kernel, &dentry.inode(), bytes, Some(integrity), submitted)
}

/// A guest has asked for writeback of `bytes`. Mappings are told on any host, since guests can see that.
fn clean(kernel: &Kernel, dentry: &Dentry, bytes: Range<u64>) {
    if dentry.is_on_disk() && dentry.with_pages(|stored| stored.is_exposed) == Some(true) {
        let bytes = bytes.start..bytes.end.min(Extent::BYTES);
        if !bytes.is_empty() {
            dentry.with_pages(|stored| stored.writable.remove(pages_around(bytes.clone())));
        }
        kernel.pages_cleaned(Some(dentry), bytes);
    }
}

pub(super) fn write_and_commit(
    kernel: &mut Kernel,
    inode: &Rc<Inode>,
    bytes: Range<u64>,
    integrity: Option<Integrity>,
) -> Result<(), Errno> {
    complete(kernel, inode, bytes, integrity, &Submitted::default())
}

/// The same for a caller that may have waited for what it had `submitted`.
fn complete(
    kernel: &mut Kernel,
    inode: &Rc<Inode>,
    bytes: Range<u64>,
    integrity: Option<Integrity>,
    submitted: &Submitted,
) -> Result<(), Errno> {
    if !follows(&kernel.filesystem, inode) {
        return Ok(());
    }
    writeback::write(kernel, inode, bytes)?;
    let Some(integrity) = integrity else { return Ok(()) };
    if inode.is_dir() || Disk::of(&mut kernel.filesystem).journal.holds(inode, integrity) {
        journal::commit_for(kernel, submitted);
    }
    Ok(())
}

/// The caller has written `bytes` with `O_DSYNC` or `O_SYNC`, or else with `O_DIRECT`. Unless it has waited
/// for them, they reach the device only by [`finish_writes`], so a power cut that comes in the call finds them dirty.
pub(super) fn write_through(
    kernel: &mut Kernel,
    dentry: &Dentry,
    bytes: Range<u64>,
    integrity: Option<Integrity>,
    submitted: &Submitted,
) -> Result<(), Errno> {
    clean(kernel, dentry, bytes.clone());
    if integrity.is_some() {
        faults::before_sync(kernel, dentry, bytes.clone())?;
    }
    if dentry.volume == Volume::Disk {
        kernel.on_synchronous_write();
    }
    if submitted.has_waited() {
        return complete(kernel, &dentry.inode(), bytes, integrity, submitted);
    }
    if follows(&kernel.filesystem, dentry) {
        let inode = Rc::downgrade(&dentry.inode());
        Disk::of(&mut kernel.filesystem).in_flight.push(InFlight { inode, bytes, integrity });
    }
    Ok(())
}

/// Comes before whatever could act on the end of a write: any guest's code, or an io_uring's next
/// request.
#[inline]
pub fn finish_writes(kernel: &mut Kernel) {
    let disk = kernel.filesystem.disk.as_mut();
    let Some(disk) = disk.filter(|disk| !disk.in_flight.is_empty()) else { return };
    for InFlight { inode, bytes, integrity } in core::mem::take(&mut disk.in_flight) {
        if let Some(inode) = inode.upgrade()
            && write_and_commit(kernel, &inode, bytes, integrity).is_err()
        {
            kernel.platform.give_up("a file that a guest had changed could no longer be read");
        }
    }
}

pub fn sync_all(kernel: &mut Kernel) {
    sync_submitted(kernel, &Submitted::default());
}

/// Completes a sync of the whole disk. One that has waited covers only what it had `submitted`.
pub fn sync_submitted(kernel: &mut Kernel, submitted: &Submitted) {
    kernel.pages_cleaned(None, WHOLE_FILE);
    if kernel.filesystem.disk.is_none() {
        return;
    }
    for inode in writeback::dirty_files(&kernel.filesystem) {
        let _cannot_fail = blocks::edit(kernel, &inode, |_, _, cache| {
            cache.written().into_iter().for_each(|stored| stored.writable.clear());
            Ok(())
        });
    }
    if !submitted.has_waited() {
        writeback::write_all(kernel);
    }
    for inode in submitted.files.values().filter_map(Weak::upgrade) {
        let _sync_cannot_fail = writeback::write(kernel, &inode, WHOLE_FILE);
    }
    journal::commit_for(kernel, submitted);
}
