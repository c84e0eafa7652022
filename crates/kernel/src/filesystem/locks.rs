//! Advisory locks: those of `flock`, POSIX record locks, and those of open file descriptions.
//!
//! Few threads ever wait for a lock, so there is a single wait queue, and every change wakes all of
//! it.

use core::ops::Range;

use linux_raw_sys::general::*;

use super::inode::Access;
use super::{dentry_of, sharing};
use crate::file::OpenFiles;
use crate::prelude::*;
use crate::task::View;
use crate::wait::Waits;

/// One past the last byte that can be locked.
const END: u64 = 1 << 63;

#[derive(Default)]
pub struct Locks {
    /// By inode number. No list is empty.
    held: BTreeMap<u64, Vec<Lock>>,
    /// The locks that threads have waited for, and since when.
    wanted: BTreeMap<Tid, (Instant, Lock)>,
    changes: Option<Channel>,
}

impl Locks {
    pub(super) fn are_held_on(&self, dentry: &super::Dentry) -> bool {
        self.held.contains_key(&dentry.number)
    }

    /// For `/proc/locks`: the line of each lock, and those of who waits for it. As on Linux, a waiter is
    /// listed below the first earlier one that it conflicts with.
    pub(super) fn rows(&self, waits: &Waits, view: &View) -> impl Iterator<Item = Vec<String>> {
        let is_waiting = |tid| self.changes.is_some_and(|changes| waits.is_waiting(changes, tid));
        let waiters = self.wanted.iter().filter(|it| is_waiting(*it.0)).map(|it| it.1);
        let mut waiters = Vec::from_iter(waiters);
        waiters.sort_by_key(|(since, _)| *since);
        self.held.values().flatten().map(move |held| {
            let mut tree = vec![(0, held)];
            for (_, wanted) in &waiters {
                if !self.obstacle(wanted).is_some_and(|it| core::ptr::eq(it, held)) {
                    continue;
                }
                let (mut depth, mut place) = (1, 1);
                while let Some(&(level, other)) = tree.get(place).filter(|it| it.0 >= depth) {
                    depth += usize::from(level == depth && other.conflicts_with(wanted));
                    place += 1;
                }
                tree.insert(place, (depth, wanted));
            }
            let row = |(depth, lock): (usize, &Lock)| match depth {
                0 => lock.row(view),
                _ => format!("{}-> {}", " ".repeat(depth - 1), lock.row(view)),
            };
            tree.into_iter().map(row).collect()
        })
    }
}

#[derive(Clone)]
struct Lock {
    inode: u64,
    /// What `/proc/locks` calls the inode.
    shown: u64,
    device: u64,
    /// The process that asked for it, which may since have ended.
    taker: Pid,
    owner: Owner,
    bytes: Range<u64>,
    /// `F_RDLCK` or `F_WRLCK`; in a request, also `F_UNLCK`.
    kind: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Owner {
    /// A table of descriptors, and so as a rule one process.
    Table(u64),
    Description(FileId),
    /// Such locks don't conflict with the other two kinds.
    Flock(FileId),
}

/// `struct flock`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct FlockArgs {
    kind: u16,
    whence: u16,
    padding: u32,
    start: i64,
    length: i64,
    pid: i32,
    end_padding: u32,
}

impl Lock {
    fn row(&self, view: &View) -> String {
        let Self { shown, device, bytes: Range { start, end }, .. } = self;
        let (class, pid) = match self.owner {
            Owner::Table(_) => ("POSIX ", view.show(self.taker.0) as i32),
            Owner::Description(_) => ("OFDLCK", -1),
            Owner::Flock(_) => ("FLOCK ", view.show(self.taker.0) as i32),
        };
        let access = if self.kind == F_WRLCK { "WRITE" } else { "READ" };
        let file = format!("{:02x}:{:02x}:{shown}", device >> 8, device & 0xff);
        let last = if *end == END { "EOF".into() } else { format!("{}", end - 1) };
        format!("{class} ADVISORY  {access} {pid} {file} {start} {last}")
    }

    /// Both are on one inode.
    fn conflicts_with(&self, other: &Lock) -> bool {
        let is_flock = |lock: &Lock| matches!(lock.owner, Owner::Flock(_));
        self.owner != other.owner
            && is_flock(self) == is_flock(other)
            && self.bytes.start < other.bytes.end
            && other.bytes.start < self.bytes.end
            && matches!((self.kind, other.kind), (F_WRLCK, F_RDLCK | F_WRLCK) | (F_RDLCK, F_WRLCK))
    }
}

impl Locks {
    fn obstacle(&self, request: &Lock) -> Option<&Lock> {
        self.held
            .get(&request.inode)?
            .iter()
            .filter(|lock| lock.conflicts_with(request))
            .min_by_key(|lock| lock.bytes.start)
    }

    /// Replaces the owner's locks on those bytes, and merges what then lies side by side.
    fn apply(&mut self, mut request: Lock) {
        let Lock { inode, owner, bytes: Range { start, end }, kind, .. } = request;
        let is_affected = |lock: &mut Lock| {
            lock.owner == owner && lock.bytes.start <= end && start <= lock.bytes.end
        };
        let mut held = self.held.remove(&inode).unwrap_or_default();
        for old in held.extract_if(.., is_affected).collect::<Vec<_>>() {
            if old.kind == kind {
                request.bytes =
                    request.bytes.start.min(old.bytes.start)..request.bytes.end.max(old.bytes.end);
                continue;
            }
            let rests = [old.bytes.start..start, end..old.bytes.end]
                .into_iter()
                .filter(|rest| !rest.is_empty());
            held.extend(rests.map(|bytes| Lock { bytes, ..old.clone() }));
        }
        if kind != F_UNLCK {
            held.push(request);
        }
        if !held.is_empty() {
            self.held.insert(inode, held);
        }
    }

    /// Whether the holder in the way waits, perhaps by way of others, for the one who asks.
    fn would_deadlock(&self, request: &Lock) -> bool {
        let holder = |wanted: &Lock| Some(self.obstacle(wanted)?.owner);
        let awaited_by = |&owner: &Owner| {
            let mut wanted = self.wanted.values().map(|(_, lock)| lock);
            wanted.find(|it| it.owner == owner && matches!(owner, Owner::Table(_))).and_then(holder)
        };
        core::iter::successors(holder(request), awaited_by)
            .take(self.wanted.len() + 1)
            .any(|owner| owner == request.owner)
    }
}

/// A lock holds for all the names of its file.
fn join_links(kernel: &mut Kernel, file: FileId) {
    if let Some(dentry) = kernel.files[file].dentry.clone() {
        super::hard_links::join(kernel, &dentry);
    }
}

/// `kind` is that of a record lock.
pub fn flock(kernel: &mut Kernel, file: FileId, kind: u32, waits: bool) -> SyscallResult {
    join_links(kernel, file);
    let (inode, taker) = (inode_of(&kernel.files, file), kernel.pid());
    let dentry = kernel.files[file].dentry.as_ref();
    let (shown, device) = dentry.map_or((inode, 0), |it| (it.shown_number(), it.device()));
    let request =
        Lock { inode, shown, device, taker, owner: Owner::Flock(file), bytes: 0..END, kind };
    // As on Linux, a lock that is being converted is lost first.
    release(kernel, file, |lock| lock.owner == request.owner && lock.kind != kind);
    acquire(kernel, file, request, waits)
}

pub fn control(
    kernel: &mut Kernel,
    fd: Fd,
    command: u32,
    pointer: UserPtr<FlockArgs>,
) -> SyscallResult {
    let file = kernel.file(fd)?;
    join_links(kernel, file);
    if matches!(command, F_GETLK | F_OFD_GETLK) {
        let record = kernel.user.peek(pointer)?;
        let request = decode(kernel, file, command, record)?;
        sharing::on_lock_request(kernel, file, request.kind);
        sharing::on_locks(kernel, file);
        kernel.user.write(
            pointer,
            &record.describing(kernel.filesystem.locks.obstacle(&request), kernel.view()),
        )?;
        return Ok(0);
    }
    let enter = |kernel: &mut Kernel| decode(kernel, file, command, kernel.user.peek(pointer)?);
    kernel.with_state(enter, |kernel, request| {
        acquire(kernel, file, request.clone(), matches!(command, F_SETLKW | F_OFD_SETLKW))?;
        // If another thread has closed the descriptor meanwhile, nothing would ever drop the lock.
        if command == F_SETLKW
            && !kernel.process().descriptors.get(fd).is_ok_and(|it| it.file == file)
        {
            let table = kernel.process().table_id;
            on_close(kernel, file, table);
            return Err(Errno::EBADF.into());
        }
        Ok(0)
    })
}

fn decode(kernel: &mut Kernel, file: FileId, command: u32, record: FlockArgs) -> Result<Lock> {
    let dentry = dentry_of(kernel, file);
    let base = match record.whence.into() {
        SEEK_SET => 0,
        SEEK_CUR => kernel.files[file].position,
        SEEK_END => dentry.size(),
        _ => return Err(Errno::EINVAL.into()),
    };
    let owner = match command {
        F_GETLK | F_SETLK | F_SETLKW => Owner::Table(kernel.process().table_id),
        _ if record.pid != 0 => return Err(Errno::EINVAL.into()),
        _ => Owner::Description(file),
    };
    let request = Lock {
        inode: dentry.number,
        shown: dentry.shown_number(),
        device: dentry.device(),
        taker: kernel.pid(),
        owner,
        bytes: record.bytes(base)?,
        kind: record.kind.into(),
    };
    let needed = match (request.kind, command) {
        (F_RDLCK | F_WRLCK, F_GETLK | F_OFD_GETLK) => Access::empty(),
        (F_RDLCK, _) => Access::READ,
        (F_WRLCK, _) => Access::WRITE,
        (F_UNLCK, F_SETLK | F_SETLKW | F_OFD_SETLK | F_OFD_SETLKW) => Access::empty(),
        _ => return Err(Errno::EINVAL.into()),
    };
    if !Access::of_flags(kernel.files[file].flags).contains(needed) {
        return Err(Errno::EBADF.into());
    }
    Ok(request)
}

impl FlockArgs {
    fn bytes(&self, base: u64) -> Result<Range<u64>, Errno> {
        let (at, length) = (i128::from(base) + i128::from(self.start), i128::from(self.length));
        let (start, end) = match length {
            0 => (at, END.into()),
            1.. => (at, at + length),
            _ => (at + length, at),
        };
        if at >= END.into() || end > END.into() {
            return Err(Errno::EOVERFLOW);
        }
        Ok(u64::try_from(start).map_err(|_| Errno::EINVAL)?..end as u64)
    }

    /// The answer of `F_GETLK`.
    fn describing(self, lock: Option<&Lock>, view: &View) -> Self {
        let Some(Lock { owner, bytes, kind, taker, .. }) = lock else {
            return Self { kind: F_UNLCK as u16, ..self };
        };
        Self {
            kind: *kind as u16,
            whence: SEEK_SET as u16,
            start: bytes.start as i64,
            length: if bytes.end == END { 0 } else { (bytes.end - bytes.start) as i64 },
            pid: if let Owner::Table(_) = owner { view.show(taker.0) as i32 } else { -1 },
            ..self
        }
    }
}

fn acquire(kernel: &mut Kernel, file: FileId, request: Lock, waits: bool) -> SyscallResult {
    sharing::on_lock_request(kernel, file, request.kind);
    let (tid, since) = (kernel.tid(), kernel.call().started);
    let locks = &mut kernel.filesystem.locks;
    locks.wanted.remove(&tid);
    if locks.obstacle(&request).is_none() {
        locks.apply(request);
        announce(kernel, file);
        return Ok(0);
    }
    if !waits {
        return Err(Errno::EAGAIN.into());
    }
    let changes = *locks.changes.get_or_insert_with(|| kernel.waits.channel());
    // A thread that a signal has taken out of its wait still has an entry here.
    locks.wanted.retain(|&waiter, _| kernel.waits.is_waiting(changes, waiter));
    if matches!(request.owner, Owner::Table(_)) && locks.would_deadlock(&request) {
        return Err(Errno::EDEADLK.into());
    }
    locks.wanted.insert(tid, (since, request));
    Err(kernel.block_on(changes, Events::IN))
}

/// Closing any descriptor for a file drops all of the process's record locks on it.
pub(super) fn on_close(kernel: &mut Kernel, file: FileId, table: u64) {
    if kernel.files[file].flags & O_PATH == 0 {
        release(kernel, file, |lock| lock.owner == Owner::Table(table));
    }
}

pub(super) fn on_release(kernel: &mut Kernel, file: FileId) {
    release(kernel, file, |lock| {
        [Owner::Description(file), Owner::Flock(file)].contains(&lock.owner)
    });
}

/// Chooses among the locks on the inode of `file`.
fn release(kernel: &mut Kernel, file: FileId, is_released: impl Fn(&Lock) -> bool) {
    let inode = inode_of(&kernel.files, file);
    let Some(held) = kernel.filesystem.locks.held.get_mut(&inode) else { return };
    if held.extract_if(.., |lock| is_released(lock)).count() > 0 {
        if held.is_empty() {
            kernel.filesystem.locks.held.remove(&inode);
        }
        announce(kernel, file);
    }
}

/// Unlike [`dentry_of`], it needs no caller, so it serves when the host crashes.
fn inode_of(files: &OpenFiles, file: FileId) -> u64 {
    let file = &files[file];
    file.dentry.as_ref().map_or_else(|| file.object.mode_and_inode().1, |dentry| dentry.number)
}

fn announce(kernel: &mut Kernel, file: FileId) {
    sharing::on_locks(kernel, file);
    if let Some(changes) = kernel.filesystem.locks.changes {
        kernel.notify(changes, Events::IN);
    }
}
