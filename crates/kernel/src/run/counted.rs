//! What the shim tells the kernel about a thread whose execution is counted.

use tidelock_protocol::counted::{Slice, Update};

use crate::platform::Registers;
use crate::prelude::*;
use crate::schedule::Processors;

impl Kernel {
    pub(super) fn processors(&self) -> Processors {
        let speed = self.supervisor.throttled_speed().unwrap_or(self.plan.cpu_speed);
        Processors { count: self.plan.cpus, speed }
    }

    /// The running thread is about to run its own code. It must then run at least one instruction.
    pub fn start_slice(&mut self) -> Slice {
        // The page of a half-done update may have become clean since its load.
        if let Some(Update { address, bytes, .. }) = self.context().half_update()
            && self.user.admit_store(address..address + u64::from(bytes))
        {
            self.prepare_to_run();
        }
        let affinity = self.thread().scheduling.affinity.clone();
        self.scheduler.resume(self.processors(), &affinity, self.platform);
        let slice = self.scheduler.slice(self.now, self.processors());
        Slice { hastens_pauses: self.hastens_pauses(), ..slice }
    }

    /// The running thread has done this much since [`Self::start_slice`].
    pub fn add_work(&mut self, units: u64) {
        let processors = self.processors();
        self.context().add_work(units, processors);
    }

    /// The running thread has reached a syscall. Returns true if virtual time has already caught up
    /// with its work, so that it may make the call now. Otherwise it must enter with
    /// [`Trap::Working`], and will reach the call again with nothing left to pay. Which of the two
    /// happens may depend on the horizon, so both must have the same effect.
    pub fn catch_up(&mut self) -> bool {
        let (limit, processors) = (self.quiet_until, self.processors());
        let paid = self.scheduler.catch_up(self.now, limit, processors);
        self.now = paid.unwrap_or(self.now);
        if paid.is_some() {
            self.end_calibration();
            self.allow_for_polling(processors.speed);
        }
        paid.is_some() && !self.stop_if_endless()
    }

    fn pay(&mut self) {
        let affinity = self.thread().scheduling.affinity.clone();
        self.scheduler.pay(self.now, self.processors(), &affinity, &mut self.timers);
    }

    pub(super) fn wait_for_work(&mut self, registers: &Registers) {
        self.context().postpone_call(registers);
        self.pay();
    }

    /// The running thread's slice is over, and another thread may go first.
    pub(super) fn preempt(&mut self, registers: &Registers, update: Option<Update>) {
        self.context().interrupt(registers);
        self.user.begin_call(Default::default());
        self.scheduler.end_polling();
        self.scheduler.note_preemption();
        let update = update.filter(|_| self.plan.cpus > 1);
        self.scheduler.current().end_slice(registers, update, &self.user);
        if !self.stop_if_endless() {
            self.pay();
            self.scheduler.give_way();
        }
    }
}
