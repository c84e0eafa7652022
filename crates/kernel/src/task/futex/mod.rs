//! Futexes: one ordered map of all the host's waiters, by word and then by age.
//!
//! A waiter stays in the map across the attempts at its call. Whoever takes it out leaves it the
//! call's result, so a wake-up is never lost and never invented. A waiter that is stopped or
//! paused is taken out with no result, and looks at its word again when it goes on.

pub mod inherit;
pub mod robust;

use smallvec::SmallVec;
use tidelock_protocol::layout::USER_END;

use super::Tasks;
use crate::prelude::*;
use crate::task::Thread;
use crate::time::Deadline;
use crate::user::UserMemory;

pub const ANY_BITS: u32 = u32::MAX;

/// What futexes ask of `memory`.
pub trait SharedMemory {
    /// The id of the file or the extent, and the offset in it, if other processes can see the byte at
    /// `address`.
    fn shared_location(&mut self, address: u64) -> Option<(u64, u64)>;
    /// Has the effects of a store at `address` that changes nothing, if a file is mapped writable there.
    fn touch_for_writing(&mut self, address: u64);
}

/// What makes two addresses the same word.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    /// As on Linux, a private operation never meets one that could have been shared.
    Local {
        address: u64,
        space: SpaceId,
        is_private: bool,
    },
    Shared {
        object: u64,
        offset: u64,
    },
}

/// A futex word of the caller's.
#[derive(Clone, Copy)]
pub struct Word {
    pub pointer: UserPtr<u32>,
    key: Key,
}

impl Word {
    pub fn new(kernel: &mut Kernel, pointer: UserPtr<u32>, is_private: bool) -> Result<Self> {
        let address = pointer.address();
        if !address.is_multiple_of(4) {
            return Err(Errno::EINVAL.into());
        }
        // A private word needn't be mapped, but must be in user space.
        if address > USER_END {
            return Err(Errno::EFAULT.into());
        }
        let mut key = Key::Local { address, space: kernel.spaces.here(), is_private };
        if !is_private {
            // Linux looks the page up for writing if it can, which copies a private one.
            kernel.touch_for_writing(address);
            kernel.user.without_growth(|user| user.peek(pointer))?;
            if let Some((object, offset)) = kernel.shared_location(address) {
                key = Key::Shared { object, offset };
            }
        }
        Ok(Self { pointer, key })
    }

    /// Its value, for an atomic update.
    pub fn read_to_update(&self, user: &UserMemory) -> Result<u32> {
        Ok(user.without_growth(|user| user.read(self.pointer))?)
    }

    pub fn expect(&self, user: &UserMemory, value: u32) -> Result<()> {
        if user.read(self.pointer)? == value { Ok(()) } else { Err(Errno::EAGAIN.into()) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WaitKind {
    /// To be woken by any of `bits`, and then to return `index`.
    Wake { bits: u32, index: u8 },
    /// To own this priority-inheriting lock.
    Lock,
    /// To be moved to the queue of that lock.
    Requeue(Key),
}

type Ticket = (Key, u64);

#[derive(Default)]
pub struct Futexes {
    waiters: BTreeMap<Ticket, (Tid, WaitKind)>,
    serial: u64,
    /// How many of them wait for a lock. With none, a thread that ends needn't look through them.
    lockers: usize,
}

/// A thread's side of its wait.
#[derive(Default)]
pub struct Waiting {
    tickets: SmallVec<[Ticket; 1]>,
    result: Option<u8>,
    /// Until when it sleeps, unless it waits for a lock and so has an owner to look at.
    sleep: Option<(Deadline, Interruption)>,
    /// Nobody has woken it from its latest wait with no timeout, though a signal may have ended that.
    pub is_unanswered: bool,
}

/// Waits on all of `words`, if each has its value. Returns the index of the one that was woken.
pub fn wait(
    kernel: &mut Kernel,
    words: &[(Word, u32)],
    bits: u32,
    deadline: Deadline,
    interruption: Interruption,
) -> SyscallResult {
    let unchanged = words.iter().try_for_each(|(word, value)| word.expect(&kernel.user, *value));
    if deadline == Deadline::NEVER {
        kernel.thread().futex.is_unanswered = unchanged.is_ok();
    }
    unchanged?;
    for (index, (word, _)) in (0..).zip(words) {
        enqueue(kernel, kernel.tid(), word.key, WaitKind::Wake { bits, index });
    }
    kernel.thread().futex.sleep = Some((deadline, interruption));
    sleep(kernel, deadline, interruption)
}

/// Wakes up to `most` waiters, and at least one if there is any. Returns how many.
pub fn wake(kernel: &mut Kernel, word: Word, bits: u32, most: i32) -> SyscallResult {
    let mut woken = 0;
    let listens =
        |wait_kind| !matches!(wait_kind, WaitKind::Wake { bits: own, .. } if own & bits == 0);
    while woken < most.max(1)
        && let Some((_, tid, wait_kind)) = first_waiter(&kernel.tasks, word.key, listens)
    {
        let WaitKind::Wake { index, .. } = wait_kind else { return Err(Errno::EINVAL.into()) };
        grant(kernel, tid, index);
        woken += 1;
    }
    Ok(woken as u64)
}

/// What the kernel does on behalf of a thread that has ended.
pub fn wake_one_shared(kernel: &mut Kernel, pointer: UserPtr<u32>) {
    let word = Word::new(kernel, pointer, false);
    let _nobody_to_tell = word.and_then(|word| wake(kernel, word, ANY_BITS, 1));
}

/// Wakes some waiters, and moves some more to another word. Returns how many in all.
pub fn requeue(
    kernel: &mut Kernel,
    from: Word,
    to: Word,
    max_woken: i32,
    max_moved: i32,
) -> SyscallResult {
    let woken = if max_woken > 0 { wake(kernel, from, ANY_BITS, max_woken)? } else { 0 };
    let moved: Vec<_> = waiters(&kernel.tasks, from.key).take(max_moved as usize).collect();
    if moved.iter().any(|(_, _, wait_kind)| !matches!(wait_kind, WaitKind::Wake { .. })) {
        return Err(Errno::EINVAL.into());
    }
    for &(ticket, tid, wait_kind) in &moved {
        kernel.tasks.futexes.waiters.remove(&ticket);
        kernel.thread_of(tid).futex.tickets.retain(|held| *held != ticket);
        enqueue(kernel, tid, to.key, wait_kind);
    }
    Ok(woken + moved.len() as u64)
}

/// `tid`, a thread in this address space, is ending or execing.
pub fn abandon(kernel: &mut Kernel, tid: Tid) {
    dequeue(kernel, tid);
    robust::release_all(kernel, tid);
    inherit::wake_all_lockers(kernel);
}

/// Forgets what is left of a wait whose call has failed, as when its word was unmapped.
pub fn cancel(kernel: &mut Kernel) {
    dequeue(kernel, kernel.tid()).result = None;
}

fn waiters(tasks: &Tasks, key: Key) -> impl Iterator<Item = (Ticket, Tid, WaitKind)> {
    let from_key = tasks.futexes.waiters.range((key, 0)..);
    let at_key = from_key.take_while(move |(ticket, _)| ticket.0 == key);
    at_key.map(|(&ticket, &(tid, wait_kind))| (ticket, tid, wait_kind))
}

fn first_waiter(
    tasks: &Tasks,
    key: Key,
    is_wanted: impl Fn(WaitKind) -> bool,
) -> Option<(Ticket, Tid, WaitKind)> {
    waiters(tasks, key).find(|&(_, _, wait_kind)| is_wanted(wait_kind))
}

fn enqueue(kernel: &mut Kernel, tid: Tid, key: Key, wait_kind: WaitKind) {
    let futexes = &mut kernel.tasks.futexes;
    futexes.serial += 1;
    futexes.lockers += usize::from(wait_kind == WaitKind::Lock);
    let ticket = (key, futexes.serial);
    futexes.waiters.insert(ticket, (tid, wait_kind));
    kernel.thread_of(tid).futex.tickets.push(ticket);
}

pub fn dequeue(kernel: &mut Kernel, tid: Tid) -> &mut Waiting {
    let tasks = &mut kernel.tasks;
    let waiting = &mut tasks.threads.get_mut(tid).expect("the thread is live").futex;
    waiting.sleep = None;
    while let Some(ticket) = waiting.tickets.pop() {
        if let Some((_, WaitKind::Lock)) = tasks.futexes.waiters.remove(&ticket) {
            tasks.futexes.lockers -= 1;
        }
    }
    waiting
}

fn grant(kernel: &mut Kernel, tid: Tid, result: u8) {
    let waiting = &mut kernel.thread_of(tid).futex;
    waiting.is_unanswered &= waiting.sleep.is_none_or(|(deadline, _)| deadline != Deadline::NEVER);
    dequeue(kernel, tid).result = Some(result);
    kernel.wake(tid);
}

/// A later attempt at a plain wait, or at any wait that has been given its result. Such a call must
/// not look at its arguments again: they may have been freed.
pub fn resume(kernel: &mut Kernel) -> Option<SyscallResult> {
    let waiting = &mut kernel.thread().futex;
    if let Some(result) = waiting.result.take() {
        return Some(Ok(result.into()));
    }
    waiting.sleep.map(|(deadline, interruption)| sleep(kernel, deadline, interruption))
}

fn is_queued(thread: &Thread) -> bool {
    !thread.futex.tickets.is_empty()
}

/// The caller is in the map, and has not been woken.
fn sleep(kernel: &mut Kernel, deadline: Deadline, interruption: Interruption) -> SyscallResult {
    match deadline.has_passed(kernel) {
        true => Err(Errno::ETIMEDOUT.into()),
        false => Err(deadline.block_with_slack(kernel, interruption)),
    }
}

/// The map and the threads list the same tickets.
pub(super) fn check_invariants(tasks: &Tasks) {
    let Futexes { waiters, lockers, .. } = &tasks.futexes;
    let held =
        tasks.threads().flat_map(|(tid, it)| it.futex.tickets.iter().map(move |it| (it, tid)));
    assert!(waiters.iter().map(|(ticket, it)| (ticket, it.0)).eq(BTreeSet::from_iter(held)));
    assert_eq!(*lockers, waiters.values().filter(|it| it.1 == WaitKind::Lock).count());
}
