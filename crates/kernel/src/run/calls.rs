//! The life of a syscall: its cost is paid, it is attempted until it no longer blocks, and it is
//! recorded once, when it returns.

use syscalls::Sysno;
use tidelock_protocol::features;
use tidelock_protocol::record::{Record, Returned};

use super::{Next, meter, seccomp};
use crate::chaos;
use crate::error::Unsupported;
use crate::filesystem::Volume;
use crate::platform::Registers;
use crate::prelude::*;
use crate::schedule::{self, CALL_COST, CLOCK_READ_COST, Call, Vain};
use crate::signal::{self, SignalEffect, job};
use crate::socket::Socket;
use crate::syscall::{self, Syscall};

/// The length of the `syscall` instruction.
const INSTRUCTION_BYTES: u64 = 2;

impl Kernel {
    /// Starts the running thread's call. When nothing else is due before its cost is paid, the main
    /// loop would only come straight back to it, so it is attempted at once. Returns what is next if
    /// the call was a clock read or a [remembered poll](super::empty_polls), which need no more of the main loop.
    #[inline]
    pub(super) fn take_call(&mut self, registers: &mut Registers) -> Option<Next> {
        let syscall = syscall::find(Call::number_in(registers));
        let mut call = Call::new(registers, syscall.map(|it| it.arguments.len() as u8));
        let clock_read = syscall.filter(|syscall| is_clock_read(syscall));
        let started = match clock_read {
            Some(_) => self.scheduler.charge_clock_read(Some(&call), self.now, &mut self.recorder),
            None => self.scheduler.charge(CALL_COST, Some(&call), self.now, &mut self.recorder),
        };
        if clock_read.is_some() {
            self.note_clock_read(registers.rsp);
        }
        call.started = started;
        let is_next = started < self.quiet_until;
        if is_next {
            self.now = started;
            if self.user.has_admitter() {
                self.settle_stores();
            }
            if let Some(clock_read) = clock_read.filter(|_| self.can_take_fast_path())
                && let Ok(value) = (clock_read.run)(self, &call.arguments)
                && !self.has_stores_to_follow_up()
            {
                self.account_for_clock_read();
                registers.rax = value;
                if self.user.has_admitter() {
                    self.prepare_to_run();
                }
                return Some(self.go_straight_on(registers));
            }
            if self.empty_polls.is_on()
                && clock_read.is_none()
                && let Some(next) = self.repeat_poll(&call, registers)
            {
                return Some(next);
            }
        }
        self.context().begin_call(call, registers);
        if is_next {
            self.attempt_call(&call);
            self.settle_network();
        }
        None
    }

    /// All that follows from a read of the clock, apart from the end of its thread's turn. A horizon may be the only
    /// reason why a read misses the fast path, so both paths come here, and neither may do more.
    #[inline]
    fn account_for_clock_read(&mut self) {
        self.recorder.count_clock_reads(self.tid(), 1, self.now);
        self.scheduler.note_call();
    }

    /// The running thread's call has taken the fast path, and `registers` have its result.
    #[inline]
    pub(super) fn go_straight_on(&mut self, registers: &mut Registers) -> Next {
        if !self.meter.is_metering() {
            Next::Run
        } else if self.stays_metered() {
            Next::Meter
        } else {
            self.context().interrupt(registers);
            self.let_run(registers)
        }
    }

    /// Whether a call with no side effects can take the fast path: it can neither end the thread's
    /// time slice nor be refused by a filter.
    #[inline]
    pub(super) fn can_take_fast_path(&self) -> bool {
        !self.scheduler.has_other_ready()
            && self.plan.absent.is_empty()
            && !self.tasks.has_sandboxes()
    }

    /// `call` is a copy of the current thread's. Reading back one that has just been stored is slow.
    #[inline]
    pub(super) fn attempt_call(&mut self, call: &Call) {
        if self.chaos.is_none() {
            self.attempt(call);
        } else if !chaos::before_attempt(self) {
            // Chaos may have moved the call's start.
            let call = *self.call();
            self.attempt(&call);
            chaos::after_call(self, &call);
        }
    }

    fn attempt(&mut self, call: &Call) {
        let tid = self.tid();
        self.scheduler.begin_attempt(call, &mut self.timers, &mut self.waits);
        self.user.begin_call(call.hash);
        let notes_touches = self.empty_polls.is_on();
        if notes_touches {
            self.user.begin_noting_touches();
        }

        let outcome = self.admitting_stores(|kernel| kernel.run_handler(call));
        if let Some(accesses) = self.user.take_accesses()
            && !syscall::find(call.number).is_some_and(is_clock_read)
        {
            self.recorder.record_accesses(self.now, tid, &accesses);
        }
        if notes_touches && matches!(outcome, Err(Error::Block(_) | Error::Unsupported(_))) {
            self.empty_polls.forget();
        }
        match outcome {
            Ok(value) => self.end_call(call, Returned::Value(value)),
            Err(Error::Errno(errno)) => self.fail_call(call, errno),
            Err(Error::NoReturn) => self.end_call(call, Returned::Never),
            Err(Error::Unsupported(unsupported)) => self.refuse_call(call, &unsupported),
            Err(Error::Block(interruption)) => match signal::interrupt(self, interruption) {
                SignalEffect::Wait => self.block(call, interruption),
                SignalEffect::Stop => self.set_aside(call, interruption),
                SignalEffect::Fail => {
                    self.leave_queues(tid);
                    self.fail_call(call, Errno::EINTR);
                }
                SignalEffect::Restart => {
                    self.leave_queues(tid);
                    self.context().registers.rip -= INSTRUCTION_BYTES;
                    self.end_call(call, Returned::Never);
                }
            },
        }
        if notes_touches {
            self.user.take_touches();
        }
        self.end_attempt();
    }

    #[inline]
    fn run_handler(&mut self, call: &Call) -> SyscallResult {
        // A signal that came while the process was stopped interrupts the call that the stop did.
        if let Some(interruption) = call.interruption_by_stop()
            && signal::is_interrupted(self)
        {
            return Err(Error::Block(interruption));
        }
        seccomp::admit(self, call)?;
        let Some(syscall) = syscall::find(call.number) else {
            return Err(Error::unsupported(name_of(call.number), Errno::ENOSYS));
        };
        if !self.plan.absent.is_empty() {
            self.refuse_absent(syscall.number.name(), call)?;
        }
        // Whether a clock read comes here depends on the horizon.
        if self.plan.has_forbidden_lines && !is_clock_read(syscall) {
            crate::supervisor::note_unflushed_text(self, syscall.number, &call.arguments);
        }
        (syscall.run)(self, &call.arguments)
    }

    /// Fails if the scenario lists the call as absent, or the feature that its arguments select.
    #[inline(never)]
    fn refuse_absent(&self, name: &str, call: &Call) -> Result<(), Errno> {
        match features::selected_by(name, &call.arguments) {
            _ if self.is_absent(name) => Err(Errno::ENOSYS),
            Some((feature, errno)) if self.is_absent(&feature) => Err(Errno::new(errno as i32)),
            _ => Ok(()),
        }
    }

    #[inline(never)]
    fn block(&mut self, call: &Call, interruption: Interruption) {
        if self.scheduler.get(self.tid()).is_some() {
            let call = call.interruptible_by(interruption, self.user.hash());
            self.scheduler.hold_all(&mut self.user, |file| self.files.retain(file));
            self.scheduler.block(call, self.now, &mut self.timers, &mut self.waits);
        }
    }

    /// The caller's process is stopping.
    #[cold]
    fn set_aside(&mut self, call: &Call, interruption: Interruption) {
        self.scheduler.set_aside(call.interruptible_by(interruption, self.user.hash()));
        job::update_threads(self, self.pid());
    }

    fn fail_call(&mut self, call: &Call, errno: Errno) {
        match errno.into_raw() {
            // Only a `seccomp` filter gives this, and the caller sees success.
            0 => self.end_call(call, Returned::Value(0)),
            number => self.end_call(call, Returned::Errno(number as u16)),
        }
    }

    fn end_call(&mut self, call: &Call, result: Returned) {
        let (pid, tid) = (self.pid(), self.tid());
        let syscall = syscall::find(call.number);
        if syscall.is_some_and(is_clock_read) && matches!(result, Returned::Value(_)) {
            self.account_for_clock_read();
            return self.scheduler.return_from_call(result);
        }
        if call.has_blocked {
            self.scheduler.recall_strings(&mut self.user);
        }
        let record = call.record((pid, tid), result, self.user.hash(), self.user.text());
        self.recorder.record(self.now, &Record::Call(record));
        let number = syscall.map(|syscall| syscall.number);
        match number {
            Some(number) => self.consider_remembering(call, number, result),
            None => self.empty_polls.forget(),
        }
        if let Some(number) = number {
            self.count_transfer(call, number, result);
        }
        let is_socket = |file| self.files[file].is::<Socket>();
        let hash = self.user.hash().of_all();
        let fresh_work = self.scheduler.fresh_work();
        let may_be_idle = self.scheduler.end_call(call, number, (result, hash), is_socket);
        if self.scheduler.fresh_work() != fresh_work && !meter::is_printing(self, call) {
            self.begin_new_stretch();
        }
        if self.meter.is_active()
            && let Some(is_vain) = schedule::is_vain_poll(call, number, result)
        {
            self.review_computation(is_vain);
        }
        if may_be_idle {
            match schedule::is_vain_poll(call, number, result) {
                Some(true) => {
                    let vain = Vain::poll(self.user.text(), hash);
                    self.consider_rest(vain);
                }
                Some(false) => self.scheduler.end_idleness(),
                None => {}
            }
        }
        if number.is_some_and(interrupts_processors) {
            self.scheduler.interrupt_processors();
        }
    }

    #[inline]
    fn count_transfer(&mut self, call: &Call, number: Sysno, result: Returned) {
        let Some(context) = self.scheduler.get_mut(self.tid()) else { return };
        let written_bytes @ 1.. = context.counters.note_call(number, result) else { return };
        let sink = call.arguments[if number == Sysno::copy_file_range { 2 } else { 0 }];
        if let Ok(descriptor) = self.process().descriptors.get(Fd(sink as i32))
            && let Some(dentry) = &self.files[descriptor.file].dentry
            && dentry.volume == Volume::Disk
            && dentry.regular().is_some()
        {
            self.context().counters.disk_bytes += written_bytes;
        }
    }

    fn refuse_call(&mut self, call: &Call, unsupported: &Unsupported) {
        let feature = &*unsupported.feature;
        match self.may_do_without(feature) {
            true => self.fail_call(call, unsupported.when_absent),
            false => self.stop_in(Some(call), "UnsupportedSyscall", feature),
        }
    }

    pub(super) fn refuse_32_bit_call(&mut self, registers: &Registers) {
        const FEATURE: &str = "ia32";
        self.context().registers = *registers;
        if self.is_absent(FEATURE) {
            self.context().registers.rax = (-Errno::ENOSYS.into_raw()) as u64;
            self.scheduler.charge(CLOCK_READ_COST, None, self.now, &mut self.recorder);
            self.scheduler.count_against_turn();
        } else {
            self.stop_in(None, "UnsupportedSyscall", FEATURE);
        }
    }

    pub(crate) fn record_waiting_threads(&mut self) {
        let threads = Vec::from_iter(self.scheduler.threads().map(|(tid, _)| tid));
        threads.into_iter().for_each(|tid| self.record_if_waiting(tid));
    }
}

fn is_clock_read(syscall: &Syscall) -> bool {
    schedule::is_clock_read(syscall.number)
}

/// Whether Linux waits in the call until the other processors have been interrupted, as it does when
/// it takes pages or rights to them away.
fn interrupts_processors(call: Sysno) -> bool {
    use Sysno::*;
    matches!(
        call,
        mmap | munmap | mremap | mprotect | pkey_mprotect | madvise | brk | shmat | shmdt
    ) || matches!(call, membarrier | fork | clone | clone3 | truncate | ftruncate | fallocate)
}

fn name_of(number: u64) -> String {
    Sysno::new(number as usize)
        .map_or_else(|| format!("syscall_{number}"), |call| call.name().into())
}
