//! System V semaphores. As on Linux, whoever changes a set carries out the operations of those who
//! wait for it, oldest first, so that nobody misses a value that lasted only a moment.

use core::cell::Cell;
use core::ops::Range;

use super::handoff::{WaitQueue, Waiter};
use super::table::Entry;
use super::{IPC_NOWAIT, IpcPerm, Kind, READ, Table, WRITE, seconds};
use crate::prelude::*;
use crate::time::Deadline;

const MAX_IN_SET: i32 = 32_000;
const HIGHEST_VALUE: i32 = 32_767;
const SEM_UNDO: u16 = 0x1000;

/// `struct sembuf`.
#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C)]
pub struct SemBuf {
    index: u16,
    /// Zero waits for the value to be zero.
    change: i16,
    flags: u16,
}

#[derive(Clone, Copy, Default)]
pub struct Semaphore {
    pub value: u16,
    pub last_user: u32,
}

#[derive(Default)]
pub struct Set {
    pub semaphores: Vec<Semaphore>,
    operated_s: u64,
    /// What is added to a semaphore when the last process that has an undo list ends.
    undo: BTreeMap<(u64, u16), i32>,
    waiters: WaitQueue<Request, Reply>,
}

type Reply = Result<(), Errno>;

/// What one `semop` asks for.
struct Request {
    pid: Pid,
    undo_list: u64,
    operations: Vec<SemBuf>,
    /// The operation that couldn't be done when they were last tried.
    obstacle: Cell<SemBuf>,
}

/// `struct semid64_ds`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct SemidDs {
    permissions: IpcPerm,
    times_s: [[u64; 2]; 2],
    count: u64,
    unused: [u64; 2],
}

impl Kind for Set {
    fn table(kernel: &mut Kernel) -> &mut Table<Self> {
        &mut kernel.ipc.semaphores
    }
}

impl Set {
    /// Does all of the operations, or none. `None` if they must wait.
    fn attempt(&mut self, request: &Request, now_s: u64) -> Option<Reply> {
        let (pid, operations) = (request.pid, &request.operations);
        for (place, &operation) in operations.iter().enumerate() {
            let earlier = operations[..place].iter().filter(|it| it.index == operation.index);
            let value = i32::from(self.semaphores[usize::from(operation.index)].value)
                + earlier.map(|it| i32::from(it.change)).sum::<i32>();
            let is_stuck = if operation.change == 0 {
                value != 0
            } else {
                value < -i32::from(operation.change)
            };
            match is_stuck {
                true if u32::from(operation.flags) & IPC_NOWAIT != 0 => {
                    return Some(Err(Errno::EAGAIN));
                }
                true => {
                    request.obstacle.set(operation);
                    return None;
                }
                false if value + i32::from(operation.change) > HIGHEST_VALUE => {
                    return Some(Err(Errno::ERANGE));
                }
                false => {}
            }
        }
        for &SemBuf { index, change, flags } in operations {
            let semaphore = &mut self.semaphores[usize::from(index)];
            *semaphore =
                Semaphore { value: semaphore.value.wrapping_add_signed(change), last_user: pid.0 };
            if flags & SEM_UNDO != 0 {
                let undo = self.undo.entry((request.undo_list, index)).or_default();
                *undo = undo.saturating_sub(change.into());
            }
        }
        self.operated_s = now_s;
        Some(Ok(()))
    }

    /// `GETZCNT` and `GETNCNT`.
    pub fn count_waiters(&self, index: usize, for_zero: bool) -> usize {
        let obstacles = self.waiters.waiters().into_iter().map(|it| it.request.obstacle.get());
        obstacles
            .filter(|it| usize::from(it.index) == index && (it.change == 0) == for_zero)
            .count()
    }
}

pub fn get(kernel: &mut Kernel, key: i32, count: i32, flags: u32) -> SyscallResult {
    if !(0..=MAX_IN_SET).contains(&count) {
        return Err(Errno::EINVAL.into());
    }
    let make = |_: &mut Kernel| match count as usize {
        0 => Err(Errno::EINVAL.into()),
        count => Ok(Set { semaphores: vec![Semaphore::default(); count], ..Set::default() }),
    };
    Set::get(kernel, key, flags, |set| count as usize <= set.semaphores.len(), make)
}

/// `read` gives the operations, of which there is at least one, and the timeout.
pub fn operate(
    kernel: &mut Kernel,
    id: i32,
    read: impl FnOnce(&mut Kernel) -> Result<(Vec<SemBuf>, Deadline)>,
) -> SyscallResult {
    let enter = |kernel: &mut Kernel| {
        let (operations, deadline) = read(kernel)?;
        let alters = operations.iter().any(|operation| operation.change != 0);
        let set = &Set::open(kernel, id, if alters { WRITE } else { READ })?.body;
        if operations.iter().any(|operation| usize::from(operation.index) >= set.semaphores.len()) {
            return Err(Errno::EFBIG.into());
        }
        let (pid, undo_list) = (kernel.pid(), *undo_list(kernel));
        let request = Request { pid, undo_list, obstacle: Cell::new(operations[0]), operations };
        Ok((Waiter::<_, Reply>::new(kernel, request), deadline))
    };
    kernel.with_state(enter, |kernel, (waiter, deadline)| {
        if let Some(result) = waiter.take_reply() {
            return Ok(result.map(|()| 0)?);
        }
        let now_s = seconds(kernel);
        let set = &mut Set::open(kernel, id, 0)?.body;
        if let Some(result) = set.attempt(&waiter.request, now_s) {
            change(kernel, id, |set| set.waiters.remove(waiter));
            return Ok(result.map(|()| 0)?);
        }
        set.waiters.join(waiter);
        match deadline.has_passed(kernel) {
            true => Err(Errno::EAGAIN.into()),
            false => Err(deadline.block_with_slack(kernel, Interruption::Fails)),
        }
    })
}

/// Changes a set, and then carries out the waiters' operations that have become possible.
fn change(kernel: &mut Kernel, id: i32, change: impl FnOnce(&mut Set)) {
    let now_s = seconds(kernel);
    let Some(entry) = kernel.ipc.semaphores.entries.get_mut(&id) else { return };
    change(&mut entry.body);
    let mut waiters = entry.body.waiters.waiters();
    waiters.retain(|waiter| waiter.is_listening(&kernel.scheduler));
    while let Some(Entry { body: set, .. }) = kernel.ipc.semaphores.entries.get_mut(&id)
        && let Some((place, result)) = (waiters.iter().enumerate())
            .find_map(|(place, waiter)| Some((place, set.attempt(&waiter.request, now_s)?)))
    {
        let waiter = waiters.remove(place);
        set.waiters.remove(&waiter);
        waiter.finish(kernel, result);
    }
}

/// `SETVAL` and `SETALL`: `values` go to the semaphores from `first` on.
pub fn assign(kernel: &mut Kernel, id: i32, first: usize, values: &[i32]) -> SyscallResult {
    let (last_user, now_s) = (kernel.pid().0, seconds(kernel));
    let (entry, indices): (_, Range<usize>) =
        (Set::open(kernel, id, WRITE)?, first..first + values.len());
    if indices.end > entry.body.semaphores.len() {
        return Err(Errno::EINVAL.into());
    }
    if values.iter().any(|value| !(0..=HIGHEST_VALUE).contains(value)) {
        return Err(Errno::ERANGE.into());
    }
    entry.changed_s = now_s;
    change(kernel, id, |set| {
        set.undo.retain(|&(_, index), _| !indices.contains(&index.into()));
        for (semaphore, &value) in set.semaphores[indices].iter_mut().zip(values) {
            *semaphore = Semaphore { value: value as u16, last_user };
        }
    });
    Ok(0)
}

pub fn remove(kernel: &mut Kernel, id: i32) -> SyscallResult {
    let waiters = Set::own(kernel, id)?.body.waiters.waiters();
    kernel.ipc.semaphores.entries.remove(&id);
    waiters.into_iter().for_each(|waiter| waiter.finish(kernel, Err(Errno::EIDRM)));
    Ok(0)
}

pub fn status(kernel: &mut Kernel, id: i32) -> Result<SemidDs> {
    let entry = Set::open(kernel, id, READ)?;
    let (times_s, count) =
        ([[entry.body.operated_s, 0], [entry.changed_s, 0]], entry.body.semaphores.len() as u64);
    Ok(SemidDs { permissions: entry.permissions, times_s, count, unused: [0; 2] })
}

pub fn read(kernel: &mut Kernel, id: i32) -> Result<&Set> {
    Ok(&Set::open(kernel, id, READ)?.body)
}

/// The caller's.
pub fn undo_list(kernel: &mut Kernel) -> Rc<u64> {
    kernel.ipc.last_undo_list += 1;
    let unused = kernel.ipc.last_undo_list;
    kernel.process().undo_list.get_or_insert_with(|| Rc::new(unused)).clone()
}

/// The process gives up its undo list. The last to do so takes back what was done with `SEM_UNDO`.
pub fn undo(kernel: &mut Kernel, pid: Pid) {
    let Some(list) = kernel.process_of(pid).undo_list.take().and_then(Rc::into_inner) else {
        return;
    };
    for id in kernel.ipc.semaphores.entries.keys().copied().collect::<Vec<_>>() {
        change(kernel, id, |set| {
            for ((_, index), amount) in
                set.undo.extract_if((list, 0)..=(list, u16::MAX), |_, _| true)
            {
                let semaphore = &mut set.semaphores[usize::from(index)];
                let value = amount.saturating_add(semaphore.value.into()).clamp(0, HIGHEST_VALUE);
                *semaphore = Semaphore { value: value as u16, last_user: pid.0 };
            }
        });
    }
}

/// `/proc/sysvipc/sem`.
pub fn listing(kernel: &Kernel) -> String {
    const TITLES: &str = "key semid perms nsems uid gid cuid cgid otime ctime";
    kernel.ipc.semaphores.listing(TITLES, |set, owners, changed_s| {
        [&[set.semaphores.len() as u64], owners, &[set.operated_s, changed_s]].concat()
    })
}
