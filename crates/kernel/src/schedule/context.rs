//! A thread as the scheduler sees it: registers, an address space, and the call it is in.
//! What Linux attaches to a thread besides is in `task`.

use tidelock_protocol::record::{self, Arguments, Returned};

use super::attempt::Held;
use super::counters::Counters;
use super::idle::Idleness;
use super::pace::CallPricing;
use super::park::Parking;
use super::recurrence::Recurrence;
use super::stall::Slowdown;
use super::work::Work;
use crate::platform::{CpuState, Registers};
use crate::prelude::*;
use crate::timers::TimerId;
use crate::user::CallHash;

/// Work that must be done as a certain thread and in its address space, such as loading its
/// program. It runs before anything else that the thread does.
pub type TaskWork = Box<dyn FnOnce(&mut Kernel)>;

#[repr(C)]
pub struct ThreadContext {
    /// During a call, `rip` is already past the instruction.
    pub registers: Registers,
    pub(super) pid: Pid,
    pub(super) space: SpaceId,
    pub(super) call: Option<Call>,
    pub(super) task_work: Option<TaskWork>,
    /// The same for attempts at detached calls, which come next.
    pub(super) async_work: VecDeque<TaskWork>,
    pub(super) wait: Wait,
    pub(super) held: Held,
    pub(super) is_blocked: bool,
    pub(super) is_suspended: bool,
    /// One of several processors is busy with work that the thread has done.
    pub(super) is_working: bool,
    /// It has left its processor since it last ran its own code.
    pub(super) was_switched_out: bool,
    pub(super) idleness: Option<Box<Idleness>>,
    pub(super) recurrence: Option<Box<Recurrence>>,
    /// Whether the scenario says that its loops only wait, which `execution: native` does.
    pub may_be_slowed: bool,
    pub(super) slowdown: Slowdown,
    pub pace: CallPricing,
    pub counters: Counters,
    pub parking: Parking,
    /// What all its calls had cost when [`Self::unseen_instructions`] was last set, and that count.
    unseen_instructions: (Span, u32),
    /// Only a counted thread has one.
    pub(super) work: Option<Box<Work>>,
    /// Last, because only a switch between threads touches it.
    pub(super) cpu: CpuState,
}

/// A syscall that has not returned. It outlives the attempts at it.
#[derive(Clone, Copy)]
pub struct Call {
    pub number: u64,
    pub arguments: [u64; 6],
    /// How many of the arguments it uses, if it is a call that we have.
    pub(super) argument_count: Option<u8>,
    pub started: Instant,
    /// False in the first attempt, and in the first after a stop, from which the call starts anew.
    pub has_blocked: bool,
    /// Linux would make this attempt in a thread of its own, which takes no signals.
    pub is_offloaded: bool,
    pub(super) was_stopped: bool,
    /// How the last attempt blocked.
    pub(super) interruption: Interruption,
    /// Of all the data that its attempts so far have moved.
    pub hash: CallHash,
}

/// What a blocked thread has registered for.
#[derive(Default)]
pub(super) struct Wait {
    pub channels: Vec<(Channel, Events)>,
    pub timer: Option<TimerId>,
}

impl ThreadContext {
    pub fn new(pid: Pid, space: SpaceId, registers: Registers, cpu: CpuState) -> Self {
        Self {
            registers,
            cpu,
            pid,
            space,
            call: None,
            task_work: None,
            async_work: VecDeque::new(),
            wait: Wait::default(),
            held: Held::default(),
            is_blocked: false,
            is_suspended: false,
            is_working: false,
            was_switched_out: true,
            idleness: None,
            recurrence: None,
            may_be_slowed: false,
            slowdown: Slowdown::default(),
            pace: CallPricing::default(),
            counters: Counters::default(),
            parking: Parking::default(),
            unseen_instructions: Default::default(),
            work: None,
        }
    }

    pub fn with_task_work(mut self, task_work: impl FnOnce(&mut Kernel) + 'static) -> Self {
        self.task_work = Some(Box::new(task_work));
        self
    }

    /// What the thread becomes by `execve`. It takes the accounts of what it has used with it.
    pub fn successor(&mut self, space: SpaceId) -> Self {
        let (pace, work) = (core::mem::take(&mut self.pace), self.work.take());
        let fresh = Self::new(self.pid, space, Registers::default(), CpuState::default());
        Self { pace, work, counters: self.counters, ..fresh }
    }

    pub fn pid(&self) -> Pid {
        self.pid
    }

    /// As on Linux, a thread that waits in `vfork` does none until that has returned.
    pub(super) fn take_async_work(&mut self) -> Option<TaskWork> {
        let is_in_vfork = |it: &Call| it.has_blocked && it.interruption == Interruption::Killable;
        self.async_work.pop_front_if(|_| !self.call.as_ref().is_some_and(is_in_vfork))
    }

    /// The call that it is in, if any.
    pub fn call(&self) -> Option<&Call> {
        self.call.as_ref()
    }

    #[inline]
    pub fn begin_call(&mut self, call: Call, registers: &Registers) {
        debug_assert!(self.call.is_none(), "a thread makes one call at a time");
        (self.registers, self.call) = (*registers, Some(call));
    }

    #[inline]
    pub(super) fn end_call(&mut self, result: Returned) {
        self.call = None;
        match result {
            Returned::Value(value) => self.registers.rax = value,
            Returned::Errno(errno) => self.registers.rax = u64::from(errno).wrapping_neg(),
            Returned::Never => {}
        }
    }

    /// It has entered the kernel with these registers, by no call of its own.
    pub fn interrupt(&mut self, registers: &Registers) {
        self.registers = *registers;
    }

    /// Returns how many instructions of generated code have been emulated for it at no cost since its last call.
    pub fn unseen_instructions(&self) -> u32 {
        let (paid, count) = self.unseen_instructions;
        if paid == self.pace.total() { count } else { 0 }
    }

    pub fn set_unseen_instructions(&mut self, count: u32) {
        self.unseen_instructions = (self.pace.total(), count);
    }

    /// It blocks or stops.
    #[inline]
    pub(super) fn leave_processor(&mut self) {
        self.was_switched_out = true;
        self.counters.voluntary_switches += 1;
    }

    /// It is about to run its own code. Returns whether it has left its processor since it last did.
    #[inline]
    pub fn take_switch(&mut self) -> bool {
        core::mem::take(&mut self.was_switched_out)
    }

    /// Out of date while the state is loaded into a real processor.
    pub fn saved_cpu(&self) -> &CpuState {
        &self.cpu
    }

    /// The references that its blocked call has.
    pub fn held_files(&self) -> impl Iterator<Item = FileId> {
        self.held.files()
    }

    pub fn space(&self) -> SpaceId {
        self.space
    }

    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Whether nothing but `channel`, or a signal, can end its wait.
    pub fn waits_only_on(&self, channel: Channel) -> bool {
        self.is_blocked
            && self.wait.timer.is_none()
            && self.wait.channels.iter().all(|&(awaited, _)| awaited == channel)
    }

    /// Whether it will run its own code next.
    pub fn is_between_calls(&self) -> bool {
        self.call.is_none() && self.task_work.is_none()
    }

    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// The number of the call that the thread is blocked in, unless it has been woken.
    pub fn blocked_in(&self) -> Option<u64> {
        self.call.filter(|_| self.is_blocked).map(|call| call.number)
    }

    /// Whether it has blocked in a call that a signal would cut short, and has not yet left it.
    pub fn is_interruptible(&self) -> bool {
        self.call.is_some_and(|it| it.has_blocked && it.interruption != Interruption::Killable)
    }

    /// The virtual time that the thread's calls and counted work have cost, which is its CPU time.
    pub fn cpu_time(&self, now: Instant) -> Span {
        self.pace.total() + self.counted_time() + self.parking.unpaid(now)
    }

    pub(super) fn can_run(&self) -> bool {
        !self.is_blocked && !self.is_suspended && !self.is_working && !self.is_stalled()
    }
}

impl Call {
    /// Linux reads only the low half of `rax`.
    pub fn number_in(registers: &Registers) -> u64 {
        u64::from(registers.rax as u32)
    }

    pub fn new(registers: &Registers, argument_count: Option<u8>) -> Self {
        let Registers { rdi, rsi, rdx, r10, r8, r9, .. } = *registers;
        Self {
            number: Self::number_in(registers),
            argument_count,
            arguments: [rdi, rsi, rdx, r10, r8, r9],
            started: Instant::NEVER,
            has_blocked: false,
            is_offloaded: false,
            was_stopped: false,
            interruption: Interruption::Restarts,
            hash: CallHash::default(),
        }
    }

    /// The call as an attempt leaves it that has moved data with this `hash`, and then blocks.
    pub fn interruptible_by(self, interruption: Interruption, hash: CallHash) -> Self {
        Self { interruption, hash, ..self }
    }

    /// How it was blocked when its process was stopped, if this is its first attempt since.
    pub fn interruption_by_stop(&self) -> Option<Interruption> {
        (self.was_stopped && !self.has_blocked).then_some(self.interruption)
    }

    /// What tells it from other calls in a loop: its number, and its first argument.
    pub(super) fn subject(&self) -> u64 {
        let has_argument = self.argument_count > Some(0);
        self.number << 32 | if has_argument { u64::from(self.arguments[0] as u32) } else { 0 }
    }

    pub fn short_number(&self) -> u16 {
        self.number.try_into().unwrap_or(u16::MAX)
    }

    /// Registers that the call doesn't use hold whatever the program left there.
    pub fn declared_arguments(&self) -> Arguments {
        Arguments::new(&self.arguments[..self.argument_count.map_or(6, usize::from)])
    }

    /// Its record, if it is this thread's and has read these strings.
    #[inline]
    pub fn record<'a>(
        &self,
        (pid, tid): (Pid, Tid),
        result: Returned,
        hash: CallHash,
        text: &'a [u8],
    ) -> record::Call<'a> {
        let (data_hash, other_hash) = hash.for_record();
        record::Call {
            process: pid.0,
            thread: tid.0,
            number: self.short_number(),
            arguments: self.declared_arguments(),
            started: self.started,
            blocked: self.has_waited(),
            result,
            data_hash,
            other_hash,
            text,
        }
    }

    pub fn has_waited(&self) -> bool {
        self.has_blocked || self.was_stopped
    }
}
