//! Timeouts: those that stand alone, and those that limit the request to which they are linked.

use tidelock_protocol::io_uring::Opcode;

use super::abi::{Sqe, SqeFlags, require};
use super::request::{Action, Completion, Request};
use super::ring::Ring;
use crate::prelude::*;
use crate::syscall::allow_only;
use crate::time::{Clock, Timespec};

const ABS: u32 = 1;
const UPDATE: u32 = 1 << 1;
const BOOTTIME: u32 = 1 << 2;
const REALTIME: u32 = 1 << 3;
const LINK_UPDATE: u32 = 1 << 4;
const ETIME_SUCCESS: u32 = 1 << 5;
const MULTISHOT: u32 = 1 << 6;

/// Unlike a syscall, a timeout may have more than a second of nanoseconds.
pub fn read_span(kernel: &Kernel, address: u64) -> Result<Span> {
    let Timespec { seconds, nanoseconds } = kernel.user.read(UserPtr::new(address))?;
    require(seconds >= 0 && nanoseconds >= 0)?;
    Ok(Span::from_secs(seconds as u64) + Span::from_nanos(nanoseconds as u64))
}

fn read_timeout(kernel: &Kernel, sqe: &Sqe) -> Result<Span> {
    let has_all = |flags| sqe.op_flags & flags == flags;
    allow_only(sqe.op_flags, ABS | BOOTTIME | REALTIME | ETIME_SUCCESS | MULTISHOT)?;
    require(sqe.len == 1 && !has_all(BOOTTIME | REALTIME) && !has_all(MULTISHOT | ABS))?;
    read_span(kernel, sqe.addr)
}

impl Request {
    fn start_timeout(&mut self, kernel: &mut Kernel, span: Span, is_absolute: bool) {
        let is_realtime = self.sqe.op_flags & REALTIME != 0;
        let clock = if is_realtime { Clock::Realtime } else { Clock::Monotonic };
        self.set_timer(kernel, clock, span, is_absolute);
    }

    /// Starts the timer in the first attempt. Even one that has already expired is waited for.
    fn await_timeout(&mut self, kernel: &mut Kernel, span: Span) -> Result<()> {
        if !self.has_timer() {
            self.start_timeout(kernel, span, self.sqe.op_flags & ABS != 0);
        } else if self.has_timer_expired(kernel) {
            return Ok(());
        }
        Err(Error::Block(Interruption::Restartable))
    }
}

/// `off` is a count: of the completions that end the timeout early, or of a multishot's expiries.
pub fn add(kernel: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let span = read_timeout(kernel, sqe)?;
    let (is_multishot, mut count) = (sqe.op_flags & MULTISHOT != 0, sqe.off as u32);
    let mut target = None;
    Ok(Box::new(move |kernel, ring, request| {
        if count > 0 && !is_multishot && target.is_none() {
            let mut requests = ring.requests.borrow_mut();
            let key = (requests.completion_count + u64::from(count), request.id);
            requests.counting_timeouts.insert(*target.insert(key));
        }
        request.await_timeout(kernel, span)?;
        target.inspect(|key| _ = ring.requests.borrow_mut().counting_timeouts.remove(key));
        let repeats = is_multishot && count != 1;
        count = count.saturating_sub(1);
        if repeats {
            request.start_timeout(kernel, span.max(Span::from_micros(1)), false);
        }
        let is_failure = request.sqe.op_flags & ETIME_SUCCESS == 0;
        Ok(Completion::from(Errno::ETIME).failed_if(is_failure).more_if(repeats, ring))
    }))
}

/// It starts when the request that it limits first waits.
pub fn add_linked(kernel: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let span = read_timeout(kernel, sqe)?;
    Ok(Box::new(move |kernel, ring, request| {
        request.await_timeout(kernel, span)?;
        if request
            .limits
            .is_some_and(|limited| ring.requests.borrow().is_on_device(kernel, limited))
        {
            return Ok(Completion::from(Errno::EALREADY).failed_if(false));
        }
        request.limits.inspect(|&limited| ring.decide(kernel, limited, Errno::ECANCELED.into()));
        Ok(Completion::from(Errno::ETIME).failed_if(false))
    }))
}

pub fn remove(kernel: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let (user_data, flags) = (sqe.addr, sqe.op_flags);
    require(!sqe.has(SqeFlags::FIXED_FILE))?;
    let is_update = flags & (UPDATE | LINK_UPDATE) != 0;
    allow_only(flags, if is_update { UPDATE | LINK_UPDATE | ABS } else { 0 })?;
    let span = is_update.then(|| read_span(kernel, sqe.off)).transpose()?;
    let span = span.filter(|_| flags & UPDATE != 0);
    let is_linked = span.is_some() && flags & LINK_UPDATE != 0;
    let opcode = if is_linked { Opcode::LINK_TIMEOUT } else { Opcode::TIMEOUT };
    Ok(Box::new(move |kernel, ring, _| {
        let id = ring.find_waiting(opcode, user_data)?;
        let Some(span) = span else {
            ring.decide(kernel, id, Errno::ECANCELED.into());
            return Ok(Completion::of(0));
        };
        let mut entry = ring.requests.borrow_mut().take(id).expect("it was just found");
        entry.unwatch(kernel, ring);
        entry.request.start_timeout(kernel, span, flags & ABS != 0);
        entry.watch(kernel, ring);
        let mut requests = ring.requests.borrow_mut();
        requests.counting_timeouts.retain(|&(_, counting)| counting != id);
        requests.insert(entry);
        Ok(Completion::of(0))
    }))
}

impl Ring {
    /// There has been a completion, which ends the timeouts that were waiting for so many.
    pub fn count_for_timeouts(&self, kernel: &mut Kernel) {
        self.requests.borrow_mut().completion_count += 1;
        loop {
            let mut requests = self.requests.borrow_mut();
            let first = requests.counting_timeouts.first().copied();
            let Some((_, id)) = first.filter(|it| it.0 <= requests.completion_count) else {
                return;
            };
            requests.counting_timeouts.pop_first();
            drop(requests);
            self.decide(kernel, id, Completion::of(0));
        }
    }
}
