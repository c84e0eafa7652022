//! Futexes and robust lists.

use linux_raw_sys::general as linux;

use super::timeout;
use crate::prelude::*;
use crate::task::futex::robust::Head;
use crate::task::futex::{self as queue, ANY_BITS, Word, inherit};
use crate::time::{Clock, Deadline, Timespec};

syscalls![
    futex(_, Futex, _, _, _, _),
    futex_waitv,
    futex_wait(_, _, _, _, _, Clock),
    futex_wake,
    futex_requeue,
    set_robust_list,
    get_robust_list,
];

/// The arguments of `futex`, whose meaning depends on the operation.
struct Request {
    first: UserPtr<u32>,
    operation: u32,
    value: i32,
    /// Or a second count.
    timeout: u64,
    second: UserPtr<u32>,
    last: u32,
}

fn futex(
    kernel: &mut Kernel,
    first: UserPtr<u32>,
    operation: u32,
    value: i32,
    timeout: u64,
    second: UserPtr<u32>,
    last: u32,
) -> SyscallResult {
    attempt(kernel, |kernel| {
        operate(kernel, &Request { first, operation, value, timeout, second, last })
    })
}

/// Runs a call that may wait on a futex. A thread that is already queued goes on from there, and
/// `call` isn't run again. A call that fails leaves the queue.
fn attempt(kernel: &mut Kernel, call: impl FnOnce(&mut Kernel) -> SyscallResult) -> SyscallResult {
    let outcome = queue::resume(kernel).unwrap_or_else(|| call(kernel));
    if let Err(Error::Errno(_)) = outcome {
        queue::cancel(kernel);
    }
    outcome
}

fn operate(kernel: &mut Kernel, request: &Request) -> SyscallResult {
    let &Request { operation, value, last, .. } = request;
    let command = operation & linux::FUTEX_CMD_MASK as u32;
    let timeout = read_timeout(kernel, command, request)?;
    let is_private = operation & linux::FUTEX_PRIVATE_FLAG != 0;
    if command == linux::FUTEX_UNLOCK_PI {
        // Linux reads the word before it looks up the page.
        kernel.user.peek(request.first)?;
    }
    let word = Word::new(kernel, request.first, is_private)?;
    let other = |kernel: &mut Kernel| Word::new(kernel, request.second, is_private);
    match command {
        linux::FUTEX_WAIT_BITSET | linux::FUTEX_WAKE_BITSET if last == 0 => {
            Err(Errno::EINVAL.into())
        }
        linux::FUTEX_WAIT => wait(kernel, word, ANY_BITS, timeout, request),
        linux::FUTEX_WAIT_BITSET => wait(kernel, word, last, timeout, request),
        linux::FUTEX_WAKE => queue::wake(kernel, word, ANY_BITS, value),
        linux::FUTEX_WAKE_BITSET => queue::wake(kernel, word, last, value),
        linux::FUTEX_WAKE_OP => {
            other(kernel).and_then(|other| wake_op(kernel, word, other, request))
        }
        linux::FUTEX_REQUEUE | linux::FUTEX_CMP_REQUEUE | linux::FUTEX_CMP_REQUEUE_PI => {
            other(kernel).and_then(|other| requeue(kernel, command, word, other, request))
        }
        linux::FUTEX_LOCK_PI | linux::FUTEX_LOCK_PI2 => inherit::lock(kernel, word, Some(timeout)),
        linux::FUTEX_TRYLOCK_PI => inherit::lock(kernel, word, None),
        linux::FUTEX_UNLOCK_PI => inherit::unlock(kernel, word),
        linux::FUTEX_WAIT_REQUEUE_PI => {
            let lock = other(kernel)?;
            inherit::wait_for_requeue(kernel, word, value as u32, lock, timeout)
        }
        // This is Linux's own answer to an operation that doesn't exist.
        _ => Err(Errno::ENOSYS.into()),
    }
}

fn read_timeout(kernel: &mut Kernel, command: u32, request: &Request) -> Result<Deadline> {
    let wants_realtime = request.operation & linux::FUTEX_CLOCK_REALTIME != 0;
    let clock = match command {
        linux::FUTEX_WAIT_BITSET | linux::FUTEX_WAIT_REQUEUE_PI | linux::FUTEX_LOCK_PI2 => {
            Some(if wants_realtime { Clock::Realtime } else { Clock::Monotonic })
        }
        _ if wants_realtime => return Err(Errno::ENOSYS.into()),
        linux::FUTEX_LOCK_PI => Some(Clock::Realtime),
        linux::FUTEX_WAIT => None,
        _ => return Ok(Deadline::NEVER),
    };
    match clock {
        None => timeout::after(kernel, UserPtr::new(request.timeout), Timespec::span),
        Some(clock) => timeout::at(kernel, clock, UserPtr::new(request.timeout)),
    }
}

fn wait(
    kernel: &mut Kernel,
    word: Word,
    bits: u32,
    deadline: Deadline,
    request: &Request,
) -> SyscallResult {
    let interruption = match request.timeout {
        0 => Interruption::Restartable,
        _ => Interruption::ResumesUnlessHandled,
    };
    queue::wait(kernel, &[(word, request.value as u32)], bits, deadline, interruption)
}

fn requeue(
    kernel: &mut Kernel,
    command: u32,
    from: Word,
    to: Word,
    request: &Request,
) -> SyscallResult {
    let (max_woken, max_moved) = (request.value, request.timeout as i32);
    let inherits = command == linux::FUTEX_CMP_REQUEUE_PI;
    if max_woken < 0 || max_moved < 0 || (inherits && max_woken != 1) {
        return Err(Errno::EINVAL.into());
    }
    if command != linux::FUTEX_REQUEUE {
        from.expect(&kernel.user, request.last)?;
    }
    match inherits {
        true => inherit::requeue(kernel, from, to, max_moved),
        false => queue::requeue(kernel, from, to, max_woken, max_moved),
    }
}

fn wake_op(kernel: &mut Kernel, word: Word, other: Word, request: &Request) -> SyscallResult {
    let encoded = request.last;
    let (mut operand, limit) = ((encoded as i32) << 8 >> 20, (encoded as i32) << 20 >> 20);
    if encoded >> 28 & linux::FUTEX_OP_OPARG_SHIFT != 0 {
        operand = 1 << (operand & 31);
    }
    let old = other.read_to_update(&kernel.user)? as i32;
    let new = match encoded >> 28 & 7 {
        linux::FUTEX_OP_SET => operand,
        linux::FUTEX_OP_ADD => old.wrapping_add(operand),
        linux::FUTEX_OP_OR => old | operand,
        linux::FUTEX_OP_ANDN => old & !operand,
        linux::FUTEX_OP_XOR => old ^ operand,
        _ => return Err(Errno::ENOSYS.into()),
    };
    kernel.user.write(other.pointer.cast(), &new)?;
    let wakes_other = match encoded >> 24 & 15 {
        linux::FUTEX_OP_CMP_EQ => old == limit,
        linux::FUTEX_OP_CMP_NE => old != limit,
        linux::FUTEX_OP_CMP_LT => old < limit,
        linux::FUTEX_OP_CMP_LE => old <= limit,
        linux::FUTEX_OP_CMP_GT => old > limit,
        linux::FUTEX_OP_CMP_GE => old >= limit,
        _ => return Err(Errno::ENOSYS.into()),
    };
    let woken = queue::wake(kernel, word, ANY_BITS, request.value)?;
    Ok(woken
        + if wakes_other {
            queue::wake(kernel, other, ANY_BITS, request.timeout as i32)?
        } else {
            0
        })
}

/// `struct futex_waitv`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct Waiter {
    value: u64,
    word: UserPtr<u32>,
    flags: u32,
    reserved: u32,
}

fn futex_waitv(
    kernel: &mut Kernel,
    waiters: UserPtr<Waiter>,
    count: i32,
    flags: u32,
    timeout: UserPtr<Timespec>,
    clock: i32,
) -> SyscallResult {
    attempt(kernel, |kernel| {
        if flags != 0
            || waiters.is_null()
            || !(1..=linux::FUTEX_WAITV_MAX).contains(&(count as u32))
        {
            return Err(Errno::EINVAL.into());
        }
        let timeout = deadline_on(kernel, clock, timeout)?;
        let waiters = kernel.user.read_array(waiters, count as usize)?;
        let words: Result<Vec<_>> = waiters.iter().map(|waiter| waiter.decode(kernel)).collect();
        queue::wait(kernel, &words?, ANY_BITS, timeout, Interruption::Restartable)
    })
}

impl Waiter {
    /// Whether the word is private, and the value that it should have.
    fn check(&self) -> Result<(bool, u32)> {
        if self.reserved != 0 {
            return Err(Errno::EINVAL.into());
        }
        Ok((is_private(self.flags)?, narrow(self.value)?))
    }

    fn decode(&self, kernel: &mut Kernel) -> Result<(Word, u32)> {
        let (is_private, value) = self.check()?;
        Ok((Word::new(kernel, self.word, is_private)?, value))
    }
}

fn futex_wait(
    kernel: &mut Kernel,
    word: UserPtr<u32>,
    value: u64,
    mask: u64,
    flags: u32,
    timeout: UserPtr<Timespec>,
    clock: i32,
) -> SyscallResult {
    attempt(kernel, |kernel| {
        let (is_private, value, mask) = (is_private(flags)?, narrow(value)?, narrow(mask)?);
        let deadline = deadline_on(kernel, clock, timeout)?;
        if mask == 0 {
            return Err(Errno::EINVAL.into());
        }
        let word = Word::new(kernel, word, is_private)?;
        queue::wait(kernel, &[(word, value)], mask, deadline, Interruption::Restartable)
    })
}

fn futex_wake(
    kernel: &mut Kernel,
    word: UserPtr<u32>,
    mask: u64,
    max_woken: i32,
    flags: u32,
) -> SyscallResult {
    let (is_private, mask) = (is_private(flags)?, narrow(mask)?);
    if mask == 0 {
        return Err(Errno::EINVAL.into());
    }
    let word = Word::new(kernel, word, is_private)?;
    // Given a count of zero, `FUTEX_WAKE` wakes one waiter, but this call wakes none.
    if max_woken == 0 { Ok(0) } else { queue::wake(kernel, word, mask, max_woken) }
}

fn futex_requeue(
    kernel: &mut Kernel,
    waiters: UserPtr<[Waiter; 2]>,
    flags: u32,
    max_woken: i32,
    max_moved: i32,
) -> SyscallResult {
    if flags != 0 || waiters.is_null() {
        return Err(Errno::EINVAL.into());
    }
    let [from, to] = kernel.user.read(waiters)?;
    let ((is_private, value), _) = (from.check()?, to.check()?);
    if from.flags != to.flags || max_woken < 0 || max_moved < 0 {
        return Err(Errno::EINVAL.into());
    }
    let from = Word::new(kernel, from.word, is_private)?;
    let to = Word::new(kernel, to.word, is_private)?;
    from.expect(&kernel.user, value)?;
    queue::requeue(kernel, from, to, max_woken, max_moved)
}

/// Checks the `FUTEX2_` flags. Linux has only 32-bit words, and before 6.16 it refuses
/// `FUTEX2_NUMA` and `FUTEX2_MPOL`.
fn is_private(flags: u32) -> Result<bool> {
    match flags & !linux::FUTEX2_PRIVATE {
        linux::FUTEX2_SIZE_U32 => Ok(flags & linux::FUTEX2_PRIVATE != 0),
        _ => Err(Errno::EINVAL.into()),
    }
}

/// A value or a mask is passed in 64 bits, but must fit the word.
fn narrow(value: u64) -> Result<u32> {
    value.try_into().map_err(|_| Errno::EINVAL.into())
}

/// An absolute timeout. The clock is checked only if there is one.
fn deadline_on(kernel: &mut Kernel, clock: i32, timeout: UserPtr<Timespec>) -> Result<Deadline> {
    match clock as u32 {
        _ if timeout.is_null() => Ok(Deadline::NEVER),
        linux::CLOCK_REALTIME => timeout::at(kernel, Clock::Realtime, timeout),
        linux::CLOCK_MONOTONIC => timeout::at(kernel, Clock::Monotonic, timeout),
        _ => Err(Errno::EINVAL.into()),
    }
}

fn set_robust_list(kernel: &mut Kernel, head: UserPtr<Head>, bytes: usize) -> SyscallResult {
    if bytes != size_of::<Head>() {
        return Err(Errno::EINVAL.into());
    }
    kernel.thread().robust_list = head;
    Ok(0)
}

fn get_robust_list(
    kernel: &mut Kernel,
    id: i32,
    head: UserPtr<u64>,
    bytes: UserPtr<usize>,
) -> SyscallResult {
    let tid = kernel.find_thread(id)?;
    let list = kernel.thread_of(tid).robust_list;
    kernel.user.write(bytes, &size_of::<Head>())?;
    kernel.user.write(head, &list.address())?;
    Ok(0)
}
