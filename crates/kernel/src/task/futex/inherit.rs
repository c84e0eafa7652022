//! Priority-inheriting locks. No thread has a priority here, so what remains is their protocol:
//! the word names its owner, and the kernel hands it straight to the oldest waiter.

use linux_raw_sys::general::{FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS};

use super::{WaitKind, Word, dequeue, enqueue, first_waiter, grant, is_queued, sleep, waiters};
use crate::prelude::*;
use crate::time::Deadline;

/// With no `deadline`, not even [`Deadline::NEVER`], it only tries.
pub fn lock(kernel: &mut Kernel, word: Word, deadline: Option<Deadline>) -> SyscallResult {
    let (tid, has_blocked) = (kernel.tid(), kernel.call().has_blocked);
    let value = word.read_to_update(&kernel.user)?;
    let owner = Tid(kernel.view().find(value & FUTEX_TID_MASK));
    if owner == tid {
        return Err(Errno::EDEADLK.into());
    }
    if kernel.tasks.thread(owner).is_none() {
        if owner.0 != 0 && !has_blocked {
            return Err(Errno::ESRCH.into());
        }
        let died = if owner.0 == 0 { value & FUTEX_OWNER_DIED } else { FUTEX_OWNER_DIED };
        return give(kernel, word, tid, died).map(|()| 0);
    }
    kernel.user.write(word.pointer, &(value | FUTEX_WAITERS))?;
    let deadline = deadline.ok_or(Errno::EAGAIN)?;
    if !is_queued(kernel.thread()) {
        enqueue(kernel, tid, word.key, WaitKind::Lock);
    }
    sleep(kernel, deadline, Interruption::Restarts)
}

pub fn unlock(kernel: &mut Kernel, word: Word) -> SyscallResult {
    if kernel.user.read(word.pointer)? & FUTEX_TID_MASK != kernel.view().show(kernel.tid().0) {
        return Err(Errno::EPERM.into());
    }
    match first_waiter(&kernel.tasks, word.key, |_| true) {
        Some((_, tid, WaitKind::Lock)) => hand_over(kernel, word, tid, 0)?,
        Some(_) => return Err(Errno::EINVAL.into()),
        None => kernel.user.write(word.pointer, &0)?,
    }
    Ok(0)
}

/// Waits on `word` to be moved to `lock`, and returns as that one's owner.
pub fn wait_for_requeue(
    kernel: &mut Kernel,
    word: Word,
    value: u32,
    lock: Word,
    deadline: Deadline,
) -> SyscallResult {
    let tid = kernel.tid();
    if word.key == lock.key {
        return Err(Errno::EINVAL.into());
    }
    if !is_queued(kernel.thread()) {
        word.expect(&kernel.user, value)?;
        enqueue(kernel, tid, word.key, WaitKind::Requeue(lock.key));
    } else if waiters(&kernel.tasks, lock.key).any(|(_, waiter, _)| waiter == tid) {
        return self::lock(kernel, lock, Some(deadline));
    }
    sleep(kernel, deadline, Interruption::Restarts)
}

/// Moves the first waiter, and up to `max_more` others, to `lock`. Returns how many.
pub fn requeue(kernel: &mut Kernel, from: Word, lock: Word, max_more: i32) -> SyscallResult {
    let moved: Vec<_> = waiters(&kernel.tasks, from.key).take(max_more as usize + 1).collect();
    if from.key == lock.key
        || moved.iter().any(|&(_, _, wait_kind)| wait_kind != WaitKind::Requeue(lock.key))
    {
        return Err(Errno::EINVAL.into());
    }
    for &(_, tid, _) in &moved {
        let value = kernel.user.read(lock.pointer)?;
        if value & FUTEX_TID_MASK == 0 {
            hand_over(kernel, lock, tid, value & FUTEX_OWNER_DIED)?;
        } else {
            kernel.user.write(lock.pointer, &(value | FUTEX_WAITERS))?;
            dequeue(kernel, tid);
            enqueue(kernel, tid, lock.key, WaitKind::Lock);
        }
    }
    Ok(moved.len() as u64)
}

/// A thread is ending. Those who wait for a lock look whether it was the owner.
pub(super) fn wake_all_lockers(kernel: &mut Kernel) {
    let futexes = &kernel.tasks.futexes;
    let lockers = futexes.waiters.values().filter(|(_, wait_kind)| *wait_kind == WaitKind::Lock);
    for tid in lockers.take(futexes.lockers).map(|&(tid, _)| tid).collect::<Vec<_>>() {
        kernel.wake(tid);
    }
}

fn hand_over(kernel: &mut Kernel, word: Word, tid: Tid, died: u32) -> Result<()> {
    give(kernel, word, tid, died)?;
    grant(kernel, tid, 0);
    Ok(())
}

fn give(kernel: &mut Kernel, word: Word, tid: Tid, died: u32) -> Result<()> {
    let id = kernel.view().show(tid.0);
    let has_others = waiters(&kernel.tasks, word.key).any(|(_, waiter, _)| waiter != tid);
    kernel.user.write(word.pointer, &(id | died | if has_others { FUTEX_WAITERS } else { 0 }))?;
    dequeue(kernel, tid);
    Ok(())
}
