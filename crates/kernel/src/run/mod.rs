//! The kernel's main loop: what happens next on this host, and at what time.
//!
//! The loop acts only at times before the horizon, and knows every packet that arrives before
//! it. Stopping there changes no state, so the host does the same wherever the horizons fall.
//! Of things that are due at the same time, timers come first, then the network's own deadlines,
//! then packets that arrive, and threads last.

mod calls;
mod counted;
mod debug;
mod doubling;
mod empty_polls;
mod exposure;
mod hooks;
mod invariants;
mod meter;
mod prefetch;
mod restarts;
mod seccomp;
mod spin;
mod stretch;
mod tidying;
mod unfinished;
mod watchdog;

use tidelock_protocol::counted::{Cycle, Update};

use crate::cpu::Emulated;
use crate::memory::{self, Fault};
use crate::platform::{Exception, Outlook, Registers};
use crate::prelude::*;
use crate::schedule::{CALL_COST, DeferredWork, Step, Vain};
use crate::task::rseq;
use crate::{cpu, filesystem, network, process, signal, socket, supervisor};

pub use self::empty_polls::EmptyPolls;
pub use self::meter::Meter;
pub use self::unfinished::EarlyEnd;
pub use self::watchdog::Stall;
pub use debug::Debugger;

/// Why a guest has entered the kernel.
#[derive(Clone, Copy, Debug)]
pub enum Trap {
    Syscall,
    /// A syscall by one of the 32-bit entries.
    Syscall32,
    /// Its next instruction is this, which can't be given the same outcome on every machine.
    Unsupported(&'static str),
    Exception(Exception),
    /// The thread is in a cycle of states with no syscall in it, and has been stepped to the
    /// cycle's canonical point.
    Cycle(Cycle),
    /// It is counted, and its slice is over. Its next instruction may be an unlocked update.
    SliceOver {
        update: Option<Update>,
    },
    /// It is counted, and must pay for its work before it can make its call.
    Working,
    /// It is counted, and has used this feature of the processor, which the translator lacks.
    Untranslatable(&'static str),
    /// It is metered, and has done so much work that its host is to be counted.
    Limit,
    /// The host has been [interrupted](Kernel::interrupt_run), and the thread makes no call.
    Interrupted,
}

/// What the shim is to do. After all but `Run`, `Meter` and `Halt` it calls [`Kernel::proceed`] again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Return to the guest with the registers that were filled in.
    Run,
    /// The same, and meter its work.
    Meter,
    /// The same, once a debugger that watches the thread has seen it.
    Halt,
    /// Go on in another real process of this host.
    Switch(SpaceId),
    /// Fork this real process, with the guest's memory or empty. The child waits to be switched to.
    Fork { child: SpaceId, is_empty: bool },
    /// End this real process, and go on in another.
    Exit { successor: SpaceId },
    /// Nothing is due before the horizon. Wait for a new one.
    Pause { next_event: Instant },
    /// The host has met a named error at this time, or the run's early end, and will do no more.
    Stopped(Instant),
}

impl Kernel {
    /// Deals with a trap by the thread that [`Next::Run`] last started.
    #[inline]
    pub fn enter(&mut self, trap: Trap, registers: &mut Registers) -> Next {
        debug_assert_eq!(self.scheduler.running(), Some(self.tid()), "a thread ran out of turn");
        self.note_end_of_step();
        if self.user.has_lent() {
            memory::renew_loans(self);
        }
        if !matches!(trap, Trap::Syscall) {
            self.empty_polls.forget();
        }
        match trap {
            Trap::Syscall => {
                if let Some(next) = self.take_call(registers) {
                    return next;
                }
            }
            Trap::Syscall32 => self.refuse_32_bit_call(registers),
            Trap::Unsupported(what) => self.stop("UnsupportedInstruction", what),
            Trap::Cycle(cycle) => {
                self.context().interrupt(registers);
                self.scheduler.end_idleness();
                self.meter_parking();
                self.look_at_churn(cycle);
                self.scheduler.park(cycle, self.now, &mut self.recorder, &mut self.timers);
            }
            Trap::SliceOver { update } => self.preempt(registers, update),
            Trap::Limit => self.interrupt_at_limit(registers),
            Trap::Interrupted => self.context().interrupt(registers),
            Trap::Working => self.wait_for_work(registers),
            Trap::Untranslatable(feature) => self.stop("UnsupportedWhenCounted", feature),
            Trap::Exception(exception)
                if self.user.has_admitter() && memory::admit_access(self, &exception) =>
            {
                self.debugger.retrying = Some((self.tid(), registers.rip));
                // The store may have filled its container's memory.
                let goes_on = !self.scheduler.is_stopped() && self.process().is_alive();
                if goes_on && !self.spaces.memory_here().is_counted {
                    self.prepare_to_run();
                    return match self.is_metered().then(|| self.run_metered()).flatten() {
                        Some(next) => next,
                        None if self.is_watched() => Next::Halt,
                        None => self.run_unseen(),
                    };
                }
                // A counted thread has ended its slice, and needs a new one.
                self.context().interrupt(registers);
            }
            Trap::Exception(exception) => {
                if self.take_exception(exception, registers) {
                    return self.let_run(registers);
                }
            }
        }
        self.proceed(self.spaces.here(), registers)
    }

    /// Returns whether the thread is to go on as if it had never entered the kernel.
    #[cold]
    fn take_exception(&mut self, exception: Exception, registers: &Registers) -> bool {
        self.context().interrupt(registers);
        self.user.begin_call(Default::default());
        let is_generated =
            !self.spaces.memory_here().is_counted && self.is_all_generated(registers.rip);
        let emulate =
            |kernel: &mut Self| cpu::emulate(kernel, &exception, memory::is_trap, is_generated);
        match self.admitting_stores(emulate) {
            Some(Emulated::Unseen) => return !self.scheduler.is_stopped(),
            Some(Emulated::Inert) => {
                self.consider_rest(Vain::Instruction);
                return false;
            }
            Some(Emulated::Other) => {}
            None if memory::undo_detour_at(self, registers.rip) => {}
            None => {
                self.scheduler.charge(CALL_COST, None, self.now, &mut self.recorder);
                match memory::examine_fault(self, exception) {
                    ref fault @ (Fault::Signal(exception) | Fault::Injected(exception)) => {
                        if exception.signal == i32::from(signal::Signal::SIGBUS.number()) {
                            supervisor::note_bus_error(self, matches!(fault, Fault::Injected(_)));
                        }
                        signal::raise_exception(self, &exception);
                    }
                    Fault::Resolved => self.debugger.retrying = Some((self.tid(), registers.rip)),
                }
                self.settle_network();
            }
        }
        self.scheduler.end_idleness();
        false
    }

    /// Runs the host, in the real process `here`, until the shim is needed.
    pub fn proceed(&mut self, here: SpaceId, registers: &mut Registers) -> Next {
        self.spaces.arrive(here);
        loop {
            if self.scheduler.is_stopped() {
                return Next::Stopped(self.now);
            }
            if let Some(next) = self.do_deferred_work() {
                return next;
            }
            let turn = self.scheduler.next_turn(self.now);
            let timer = self.timers.next();
            let network = self.network.next_deadline();
            let Outlook { next_arrival: arrival, horizon } = self.platform.outlook();
            let event = timer.min(network).min(arrival);
            let due = turn.min(event);
            if due >= horizon {
                return Next::Pause { next_event: due };
            }
            self.quiet_until = event.min(horizon);
            self.now = self.now.max(due);
            if due == event {
                self.empty_polls.forget();
            }
            if due == timer {
                let (callback, argument) = self.timers.pop().expect("a timer is due");
                if !self.supervisor.wakes_at(due) {
                    self.scheduler.note_timer(due);
                }
                callback(self, argument);
            } else if due == network {
                self.scheduler.disturb();
                network::advance(self);
            } else if due == arrival {
                self.scheduler.disturb();
                let platform = self.platform;
                if arrival < self.now {
                    // The engine has broken its promise, or a wild write has damaged the inbox.
                    platform.give_up("a packet arrives in its host's past");
                }
                platform.take_arrival(&mut |envelope, bytes| match envelope.holds_notice() {
                    false => network::receive(self, envelope, bytes),
                    true => supervisor::receive(self, envelope, bytes),
                });
            } else if let Some(next) = self.step_thread(registers) {
                return next;
            }
            self.settle_network();
        }
    }

    /// Does the next thing that the chosen thread needs of the kernel, or lets it run.
    fn step_thread(&mut self, registers: &mut Registers) -> Option<Next> {
        self.settle_stores();
        match self.scheduler.next_step(self.spaces.here(), &mut self.timers) {
            Step::Switch(space) => return Some(Next::Switch(space)),
            Step::Work(work) => work(self),
            Step::Call => {
                let call = *self.call();
                self.attempt_call(&call);
            }
            Step::Return if self.growing_stacks(signal::deliver) => {}
            Step::Return => {
                if self.context().take_switch() && rseq::notify_resume(self).is_err() {
                    signal::force(self, signal::Info::kernel(signal::Signal::SIGSEGV));
                    return None;
                }
                filesystem::disk::finish_writes(self);
                return Some(self.let_run(registers));
            }
        }
        None
    }

    /// Gives the processor to the current thread.
    #[inline(always)]
    fn let_run(&mut self, registers: &mut Registers) -> Next {
        self.prepare_to_run();
        self.spaces.load_cpu(&mut self.scheduler, self.platform);
        *registers = self.context().registers;
        if self.meter.is_active()
            && let Some(next) = self.heed_meter()
        {
            return next;
        }
        if self.is_watched() { self.show_to_debugger() } else { self.run_unseen() }
    }

    /// The last step may have stored into a file, which must be dated before the clock moves. And it may
    /// have armed a timer, which the thread's next call must not pass.
    #[inline]
    fn prepare_to_run(&mut self) {
        self.settle_stores();
        self.quiet_until = self.quiet_until.min(self.timers.next());
    }

    /// Does what handlers have left to be done in a certain real process, until the shim is needed.
    fn do_deferred_work(&mut self) -> Option<Next> {
        loop {
            self.settle_stores();
            match self.spaces.next_deferred()? {
                Err(elsewhere) => return Some(Next::Switch(elsewhere)),
                Ok(DeferredWork::Fork { child, is_empty }) => {
                    return Some(Next::Fork { child, is_empty });
                }
                Ok(DeferredWork::Work(work)) => work(self),
                Ok(DeferredWork::Release) => {
                    // It would keep the space's files mapped.
                    self.user.set_admitter(None);
                    self.meter.end_stretch(self.spaces.here());
                    let is_counted = self.spaces.memory_here().is_counted;
                    if let Some(successor) =
                        self.spaces.release_here(is_counted, self.world.host_count())
                    {
                        filesystem::release_unmapped(self);
                        return Some(Next::Exit { successor });
                    }
                    self.debugger.forget(self.spaces.here());
                    memory::clear(self);
                }
            }
        }
    }

    /// Follows every call, timer and packet: sends what the stack has to send, and announces the
    /// sockets that have changed.
    fn settle_network(&mut self) {
        if self.network.stack.is_quiet() {
            return;
        }
        network::flush(self);
        while let Some((id, events)) = self.network.stack.next_event() {
            socket::announce(self, id, events);
        }
        socket::interfaces::pass_on_own_news(self);
    }

    /// The horizon lies past the time at which the user opens a shell, on this host or another.
    #[cold]
    pub fn expect_shell(&mut self) {
        supervisor::shell::expect(self);
    }

    /// Stops the host at its next entry into the kernel. Real time has chosen the moment, so the run is no result.
    pub fn interrupt_run(&mut self) {
        self.scheduler.stop();
        self.quiet_until = Instant::ZERO;
    }

    /// Writes the last records of a host, at the end of the run. If that was interrupted, the host may be past `end`.
    pub fn finish(&mut self, end: Instant) {
        if !self.scheduler.is_stopped() {
            self.now = self.now.max(end);
        }
        self.record_waiting_threads();
        self.record_parked_threads();
        self.record_unfinished_computation();
        supervisor::end_all_lines(self);
        supervisor::record_last_seconds(self);
        process::finish(self);
        filesystem::export(self);
        self.recorder.finish();
    }
}
