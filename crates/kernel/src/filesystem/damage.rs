//! Faults that change what a disk has stored: flipped bits, files that are cut short or lost, and an empty disk.
//!
//! They strike only what the host has written, so its programs can still start. The device and the page
//! cache change together, as if the pages had been evicted, and a file keeps its times.

use tidelock_protocol::random::Random;
use tidelock_protocol::world::strike::Files;
use tidelock_protocol::world::{ASSERTIONS_NAME, Damage, HostFault};

use super::dentry::Dentry;
use super::disk::faults::is_among;
use super::disk::{self, Integrity};
use super::image::PIECE_BYTES;
use super::persistence::{all_dentries, discard, is_written};
use super::{Filesystem, logs, names};
use crate::prelude::*;

/// Carries out a [`HostFault::Damage`]. Returns what it has done in words, unless it has found no file.
pub fn strike(kernel: &mut Kernel, fault: HostFault) -> Option<String> {
    super::sharing::record_loss(kernel, |kernel| damage_one(kernel, fault))
}

fn damage_one(kernel: &mut Kernel, fault: HostFault) -> Option<String> {
    let HostFault::Damage { damage, files, draw, offset, bytes } = fault else { return None };
    disk::finish_writes(kernel);
    let mut candidates = written(kernel, files);
    candidates.retain(|file| {
        let is_evidence =
            kernel.filesystem.logs.has(file) || *file.name() == *ASSERTIONS_NAME.as_bytes();
        file.regular().is_some()
            && (files != Files::ALL || !is_evidence)
            && match damage {
                Damage::Lose => !file.is_mount_root(),
                _ => file.size() > offset.unwrap_or(0),
            }
    });
    let mut random = Random::new(draw.into(), &kernel.plan.name, "damage");
    let file = candidates.get(random.below(candidates.len().max(1) as u64) as usize)?;
    let (path, size) = (String::from_utf8_lossy(&file.path()).into_owned(), file.size());
    let (bytes, drawn) = (bytes.map(u64::from), random.below(size.max(1)));
    let (outcome, text) = match damage {
        Damage::Corrupt => {
            let wanted = bytes.unwrap_or(1);
            let start = offset.unwrap_or(drawn.min(size.saturating_sub(wanted)));
            let count = wanted.min(size - start);
            let unit = if count == 1 { "byte" } else { "bytes" };
            let text = format!("corrupt {count} {unit} at {start} of {path}");
            (corrupt(kernel, file, start..start + count, &mut random), text)
        }
        Damage::Truncate => {
            let left = offset.or(bytes.map(|bytes| size.saturating_sub(bytes))).unwrap_or(drawn);
            (truncate(kernel, file, left), format!("truncate {path} from {size} to {left} bytes"))
        }
        Damage::Lose => (remove(kernel, file), format!("lose {path}")),
    };
    give_up_on_error(kernel, outcome);
    Some(text)
}

/// Leaves the disk as it was before the first boot. The power is off.
pub fn wipe_disk(kernel: &mut Kernel) {
    // Parents and children hold each other, so only a tree that is taken apart frees its bytes.
    super::sharing::record_loss(kernel, |kernel| discard(kernel, all_dentries(&kernel.filesystem)));
    let Filesystem { pseudo_roots, disk, inodes_created, room, logs, .. } =
        core::mem::take(&mut kernel.filesystem);
    let room = room.emptied();
    kernel.filesystem =
        Filesystem { disk, inodes_created, room, logs, ..Filesystem::new(pseudo_roots) };
}

/// Removes what the host has written of `files`. Returns whether there was any. A directory that they name
/// stays, unless a `*` stands for its name, so `data` and `data/*` both leave `data` empty.
pub fn wipe_files(kernel: &mut Kernel, files: Files) -> bool {
    super::sharing::record_loss(kernel, |kernel| remove_written(kernel, files))
}

fn remove_written(kernel: &mut Kernel, files: Files) -> bool {
    let mut has_removed = false;
    for dentry in written(kernel, files).into_iter().rev() {
        let is_inner = dentry.parent().is_some_and(|parent| is_among(&kernel.plan, &parent, files));
        let is_wildcard = |pattern: &String| {
            pattern.rsplit('/').next().is_some_and(|name| name.contains('*'))
                && logs::matches(pattern, &dentry.path())
        };
        let may_go = is_inner || kernel.plan.patterns_of(files).iter().any(is_wildcard);
        let is_empty = || dentry.list(kernel).is_ok_and(|entries| entries.is_empty());
        if !dentry.is_mount_root() && (!dentry.is_dir() || may_go && is_empty()) {
            let outcome = remove(kernel, &dentry);
            give_up_on_error(kernel, outcome);
            has_removed = true;
        }
    }
    has_removed
}

/// By path, each directory before what it holds.
fn written(kernel: &Kernel, files: Files) -> Vec<Dentry> {
    let mut all = all_dentries(&kernel.filesystem);
    all.retain(|dentry| is_written(dentry) && is_among(&kernel.plan, dentry, files));
    all
}

fn corrupt(
    kernel: &mut Kernel,
    file: &Dentry,
    bytes: core::ops::Range<u64>,
    random: &mut Random,
) -> Result<(), Errno> {
    let regular = file.regular().ok_or(Errno::EINVAL)?;
    regular.prepare_change(kernel, 0)?;
    for start in bytes.clone().step_by(PIECE_BYTES as usize) {
        let mut piece = vec![0; PIECE_BYTES.min(bytes.end - start) as usize];
        regular.content.borrow_mut().image.read(kernel.platform, start, &mut piece)?;
        piece.iter_mut().for_each(|byte| *byte ^= 1 << random.below(8));
        regular.edit(kernel, |kernel, image| image.write(kernel, start, &piece))?;
    }
    disk::written(kernel, file, bytes.clone())?;
    disk::write_and_commit(kernel, &file.inode(), bytes, None)
}

/// Gives a regular file other contents, which are on the disk at once.
pub(super) fn rewrite(kernel: &mut Kernel, file: &Dentry, bytes: &[u8]) {
    let size = bytes.len() as u64;
    let outcome = truncate(kernel, file, size).and_then(|()| {
        let regular = file.regular().ok_or(Errno::EINVAL)?;
        regular.prepare_change(kernel, 0)?;
        regular.edit(kernel, |kernel, image| image.write(kernel, 0, bytes))?;
        disk::written(kernel, file, 0..size)?;
        disk::write_and_commit(kernel, &file.inode(), 0..size, Some(Integrity::File))
    });
    give_up_on_error(kernel, outcome);
}

fn truncate(kernel: &mut Kernel, file: &Dentry, size: u64) -> Result<(), Errno> {
    let regular = file.regular().ok_or(Errno::EINVAL)?;
    regular.prepare_change(kernel, 0)?;
    regular.set_size(kernel, size)?;
    disk::write_and_commit(kernel, &file.inode(), size..size + 1, Some(Integrity::File))
}

pub(super) fn remove(kernel: &mut Kernel, dentry: &Dentry) -> Result<(), Errno> {
    let (dir, name) = (dentry.parent().ok_or(Errno::EINVAL)?, dentry.name().to_vec());
    disk::name_will_change(kernel, &dir, &name);
    dir.set_child(&name, None);
    names::drop_link(kernel, dentry);
    disk::write_and_commit(kernel, &dir.inode(), disk::WHOLE_FILE, Some(Integrity::File))
}

fn give_up_on_error(kernel: &Kernel, outcome: Result<(), Errno>) {
    if outcome.is_err() {
        kernel.platform.give_up("a file that a guest had changed could no longer be read");
    }
}
