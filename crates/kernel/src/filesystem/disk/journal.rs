//! The running transaction: every change to metadata since the last commit, in order, each with
//! what undoes it. A commit only has to forget them.

use super::blocks::{self, FileSnapshot};
use super::{Disk, Integrity, Submitted};
use crate::filesystem::dentry::Dentry;
use crate::filesystem::inode::{Attributes, Body, Inode};
use crate::prelude::*;
use crate::timers::TimerId;

/// ext4's `commit=5`.
const COMMIT_INTERVAL: Span = Span::from_secs(5);
/// A transaction also commits when it is full. These bound the memory that its records hold.
const MAX_RECORDS: usize = 1 << 14;
const MAX_HELD_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub struct Journal {
    /// How many transactions have ended. The running one has the next number.
    commits: u64,
    records: Vec<Record>,
    /// The bytes of freed blocks and removed files that `records` keep alive.
    held_bytes: u64,
    timer: Option<TimerId>,
}

/// The last transactions that changed an inode: ext4's `i_sync_tid` and `i_datasync_tid`.
#[derive(Clone, Copy, Default)]
pub struct Transactions {
    sync: u64,
    datasync: u64,
}

struct Record {
    /// The records of one call have one time, and are kept or lost together.
    at: Instant,
    inode: Rc<Inode>,
    undo: Undo,
}

/// A part of an inode as it was before a change.
pub enum Undo {
    Name { name: Box<[u8]>, child: Option<Rc<Inode>> },
    Attributes(Attributes),
    ExtendedAttribute { name: Vec<u8>, value: Option<Vec<u8>> },
    Blocks(Box<FileSnapshot>),
}

impl Journal {
    /// Whether a sync of `inode` has to wait for a commit.
    pub fn holds(&self, inode: &Inode, integrity: Integrity) -> bool {
        let Transactions { sync, datasync } = inode.transactions.get();
        self.commits < if integrity == Integrity::File { sync } else { datasync }
    }

    /// The times of the calls that have records, in order.
    pub fn steps(&self) -> Vec<Instant> {
        self.records.chunk_by(|one, next| one.at == next.at).map(|step| step[0].at).collect()
    }

    fn is_full_before(&self, now: Instant) -> bool {
        (self.records.len() >= MAX_RECORDS || self.held_bytes >= MAX_HELD_BYTES)
            && self.records.last().is_some_and(|last| last.at < now)
    }
}

/// From now on, a sync of `inode` with at least this integrity commits the running transaction.
pub fn join(kernel: &mut Kernel, inode: &Inode, integrity: Integrity) {
    let now = kernel.now;
    if Disk::of(&mut kernel.filesystem).journal.is_full_before(now) {
        commit(kernel);
    }
    let running = Disk::of(&mut kernel.filesystem).journal.commits + 1;
    let old = inode.transactions.get();
    let datasync = if integrity == Integrity::Data { running } else { old.datasync };
    inode.transactions.set(Transactions { sync: running, datasync });
}

pub fn record(kernel: &mut Kernel, inode: Rc<Inode>, undo: Undo) {
    let (integrity, held_bytes) = match &undo {
        Undo::Blocks(before) => (Integrity::Data, before.held_bytes()),
        Undo::Name { child, .. } => (Integrity::File, child.as_deref().map_or(0, used_bytes)),
        Undo::ExtendedAttribute { value, .. } => {
            (Integrity::File, value.as_ref().map_or(0, |value| value.len() as u64))
        }
        Undo::Attributes(_) => (Integrity::File, 0),
    };
    join(kernel, &inode, integrity);
    let at = kernel.now;
    if Disk::of(&mut kernel.filesystem).journal.timer.is_none() {
        let due = at + COMMIT_INTERVAL.min(kernel.plan.dirty_expire);
        let timer = kernel.timers.arm(due, |kernel, _| commit(kernel), 0);
        Disk::of(&mut kernel.filesystem).journal.timer = Some(timer);
    }
    let journal = &mut Disk::of(&mut kernel.filesystem).journal;
    journal.held_bytes += held_bytes;
    journal.records.push(Record { at, inode, undo });
}

fn used_bytes(inode: &Inode) -> u64 {
    let Body::Regular(content) = &inode.body else { return 0 };
    content.borrow().image.used_bytes()
}

pub fn commit(kernel: &mut Kernel) {
    let journal = &mut Disk::of(&mut kernel.filesystem).journal;
    let ended = core::mem::take(journal);
    journal.commits = ended.commits + 1;
    ended.timer.inspect(|&timer| kernel.timers.cancel(timer));
}

/// Commits for a sync. One that has waited needs what came before it, and the blocks of the files that it had
/// `submitted`. What follows the last of those stays in the running transaction.
pub fn commit_for(kernel: &mut Kernel, submitted: &Submitted) {
    let Some(since) = submitted.since else { return commit(kernel) };
    let records = &mut Disk::of(&mut kernel.filesystem).journal.records;
    let is_submitted = |inode: &Inode| submitted.files.contains_key(&inode.number);
    let is_needed = |record: &&Record| match &record.undo {
        Undo::Blocks(_) => is_submitted(&record.inode),
        // The pages of a file that was removed meanwhile were never written, so it must not come back.
        Undo::Name { child: Some(old), .. } => is_submitted(old) && old.dentries.get() == 0,
        _ => false,
    };
    let until = records.iter().rfind(is_needed).map_or(since, |record| record.at.max(since));
    match records.iter().position(|record| record.at > until) {
        Some(first_left) => drop(records.drain(..first_left)),
        None => commit(kernel),
    }
}

/// Makes a `change` in a transaction of its own, which commits at once. The running one goes on.
pub fn commit_apart<T>(kernel: &mut Kernel, change: impl FnOnce(&mut Kernel) -> T) -> T {
    let Some(disk) = &mut kernel.filesystem.disk else { return change(kernel) };
    let apart = Journal { commits: disk.journal.commits, ..Journal::default() };
    let running = core::mem::replace(&mut disk.journal, apart);
    let result = change(kernel);
    commit(kernel);
    Disk::of(&mut kernel.filesystem).journal = running;
    result
}

/// No power cut will undo the names on the way from `top` to `file`, or its mode and owner, or with `has_data` its
/// blocks. The rest of the running transaction may still be lost, unless it has moved, linked or removed one of those.
pub fn commit_path(kernel: &mut Kernel, top: &Dentry, file: &Dentry, has_data: bool) {
    let Some(disk) = &mut kernel.filesystem.disk else { return };
    let path = Vec::from_iter(file.ancestry().take_while(|it| !it.is_same_file(top)));
    let names = Vec::from_iter(path.iter().filter_map(|it| Some((it.parent()?.number, it.name()))));
    let (now, mut is_entangled) = (file.attributes.get(), false);
    disk.journal.records.retain_mut(|Record { inode, undo, .. }| match undo {
        Undo::Name { name, child } => {
            let is_on_path = names.iter().any(|it| it.0 == inode.number && it.1 == *name);
            is_entangled |= (child.as_ref())
                .is_some_and(|old| is_on_path || path.iter().any(|it| it.number == old.number));
            !is_on_path
        }
        Undo::Attributes(old) if inode.number == file.number => {
            is_entangled |= old.links != now.links;
            (old.mode, old.uid, old.gid, old.changed) = (now.mode, now.uid, now.gid, now.changed);
            if has_data {
                old.modified = now.modified;
            }
            true
        }
        Undo::Blocks(_) => !has_data || inode.number != file.number,
        Undo::Attributes(_) | Undo::ExtendedAttribute { .. } => true,
    });
    if is_entangled {
        commit(kernel);
    }
}

/// Returns the time of the first change that a power cut may undo.
pub fn oldest_step(kernel: &Kernel) -> Instant {
    let first = kernel.filesystem.disk.as_ref().and_then(|disk| disk.journal.records.first());
    first.map_or(Instant::NEVER, |record| record.at)
}

/// Whether a power cut may undo a change of a name that was made `at` this time.
pub fn may_lose_name(kernel: &Kernel, at: Instant) -> bool {
    let Some(Disk { journal: Journal { records, .. }, .. }) = kernel.filesystem.disk.as_deref()
    else {
        return false;
    };
    let later = &records[records.partition_point(|record| record.at < at)..];
    let mut step = later.iter().take_while(|record| record.at == at);
    step.any(|record| matches!(record.undo, Undo::Name { .. }))
}

/// Ends the running transaction as if it had committed just before `first_lost`. The dentries of the
/// names that come back have no parent yet.
pub fn roll_back(kernel: &mut Kernel, first_lost: Instant) -> Result<(), Errno> {
    let records = core::mem::take(&mut Disk::of(&mut kernel.filesystem).journal.records);
    commit(kernel);
    for Record { inode, undo, .. } in records.into_iter().rev().take_while(|it| it.at >= first_lost)
    {
        match undo {
            Undo::Name { name, child } => {
                let names = kernel.filesystem.names_added + u64::from(child.is_some());
                let is_there = inode.loaded_child(&name).is_some();
                kernel.filesystem.names_added = names.saturating_sub(is_there.into());
                inode.set_child(&name, child.map(|child| Dentry::new(None, &name, child)));
            }
            Undo::Attributes(attributes) => inode.attributes.set(attributes),
            Undo::ExtendedAttribute { name, value } => drop(inode.swap_extended(name, value)),
            Undo::Blocks(before) => {
                blocks::edit(kernel, &inode, |kernel, blocks, _| blocks.undo(kernel, *before))?;
            }
        }
    }
    Ok(())
}
