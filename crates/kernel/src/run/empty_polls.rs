//! Answers a poll that has just found nothing from the remembered result, with no visit to its handler.
//!
//! What such a call finds depends on its arguments, on the memory that it reads, and on the kernel's state. That state
//! changes only by a timer, a packet, another trap or another kind of call, and each of those makes the kernel forget.
//! A poll that has looked at an io_uring, whose state is in the program's hands, is not remembered.
//! The call is priced, recorded and watched for idleness as any other, so nothing shows which way it took.

use syscalls::Sysno;
use tidelock_protocol::record::{Arguments, Returned};

use super::Next;
use crate::platform::Registers;
use crate::prelude::*;
use crate::schedule::{self, Call, Vain};
use crate::user::{CallHash, Touches};

/// Of a loop with more different polls, only these many are remembered.
const MAX_POLLS: usize = 64;

#[derive(Default)]
pub struct EmptyPolls {
    /// The thread whose polls are being remembered, if any is.
    poller: Option<Tid>,
    known: Vec<EmptyPoll>,
    /// The place after that of the poll which was last repeated, or zero.
    next: usize,
}

struct EmptyPoll {
    number: Sysno,
    /// Its handler takes the first `argument_count`.
    arguments: [u64; Arguments::MAX],
    argument_count: usize,
    result: Returned,
    hash: CallHash,
    /// `None` for a call that looks for nothing, such as `getpid`.
    vain: Option<Vain>,
    touches: Touches,
}

impl EmptyPoll {
    #[inline]
    fn is(&self, call: &Call) -> bool {
        let mut pairs = self.arguments.iter().zip(&call.arguments).take(self.argument_count);
        self.number as u64 == call.number && pairs.all(|(old, new)| old == new)
    }
}

impl EmptyPolls {
    #[inline]
    pub(super) fn is_on(&self) -> bool {
        self.poller.is_some()
    }

    #[inline]
    pub(super) fn forget(&mut self) {
        self.poller = None;
    }

    #[inline]
    fn place_of(&self, call: &Call) -> Option<usize> {
        let likely = if self.next < self.known.len() { self.next } else { 0 };
        match self.known.get(likely)?.is(call) {
            true => Some(likely),
            false => self.known.iter().position(|poll| poll.is(call)),
        }
    }
}

/// Whether a call that has this `result` at once has changed nothing, and would have it again at any time.
#[inline]
fn is_repeatable(call: Sysno, result: Returned) -> bool {
    use Sysno::*;
    match result {
        Returned::Value(0) => {
            matches!(call, poll | ppoll | select | pselect6 | wait4 | sched_yield)
                || matches!(call, epoll_wait | epoll_pwait | epoll_pwait2)
        }
        Returned::Errno(errno) if i32::from(errno) == Errno::EAGAIN.into_raw() => {
            matches!(call, read | readv | recvfrom | recvmsg | accept | accept4 | rt_sigtimedwait)
        }
        _ => matches!(call, getpid | gettid),
    }
}

impl Kernel {
    /// Whether only the running thread's calls can change anything before the next timer or packet, and
    /// nothing but their handlers looks at them.
    #[inline]
    fn may_repeat_polls(&self) -> bool {
        self.can_take_fast_path()
            && self.scheduler.is_running_alone()
            && self.chaos.is_none()
            && self.user.may_repeat_touches()
    }

    /// The current thread's `call` is about to return `result`.
    #[inline]
    pub(super) fn consider_remembering(&mut self, call: &Call, number: Sysno, result: Returned) {
        if is_repeatable(number, result) && !call.has_waited() {
            self.remember(call, number, result);
        } else if !schedule::is_clock_read(number) {
            self.empty_polls.forget();
        }
    }

    fn remember(&mut self, call: &Call, number: Sysno, result: Returned) {
        let tid = self.tid();
        let is_polling = self.scheduler.get(tid).is_some_and(|context| context.pace.is_polling());
        if !is_polling || !self.may_repeat_polls() {
            return self.empty_polls.forget();
        }
        let polls = &mut self.empty_polls;
        if polls.poller.replace(tid) != Some(tid) {
            polls.known.clear();
        }
        polls.next = 0;
        let Some(touches) = self.user.take_touches() else { return };
        let hash = self.user.hash();
        let poll = EmptyPoll {
            number,
            arguments: call.arguments,
            argument_count: call.declared_arguments().as_slice().len(),
            result,
            hash,
            vain: schedule::is_vain_poll(call, Some(number), result)
                .map(|_| Vain::poll(&[], hash.of_all())),
            touches,
        };
        match polls.place_of(call) {
            Some(place) => polls.known[place] = poll,
            None if polls.known.len() < MAX_POLLS => polls.known.push(poll),
            None => {}
        }
    }

    /// Ends the running thread's `call`, whose cost is paid, if its result is remembered.
    #[inline]
    pub(super) fn repeat_poll(&mut self, call: &Call, registers: &mut Registers) -> Option<Next> {
        let tid = self.tid();
        let place = self.empty_polls.place_of(call)?;
        let is_usable = self.empty_polls.poller == Some(tid)
            && self.may_repeat_polls()
            && !self.is_in_long_computation()
            && self.user.repeat(&self.empty_polls.known[place].touches);
        if !is_usable {
            return None;
        }
        let EmptyPoll { number, result, hash, vain, .. } = self.empty_polls.known[place];
        let is_repeat = core::mem::replace(&mut self.empty_polls.next, place + 1) == place + 1;
        if self.plan.has_forbidden_lines {
            crate::supervisor::note_unflushed_text(self, number, &call.arguments);
        }
        let caller = (self.pid(), tid);
        self.recorder.record_poll(self.now, is_repeat, || call.record(caller, result, hash, &[]));
        registers.rax = match result {
            Returned::Value(value) => value,
            Returned::Errno(errno) => u64::from(errno).wrapping_neg(),
            Returned::Never => unreachable!("a poll returns"),
        };
        let may_be_idle = self.scheduler.end_lone_poll(number, result);
        if let Some(vain) = vain {
            self.scheduler.end_recurrence();
            if may_be_idle && self.is_proof_due(vain, registers) {
                self.context().interrupt(registers);
                self.rest_if_proved_idle();
                return Some(self.proceed(self.spaces.here(), registers));
            }
        }
        self.scheduler.return_alone();
        Some(self.go_straight_on(registers))
    }
}
