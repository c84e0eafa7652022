//! What the shim's watchdog asks about a thread that holds virtual time back. Asking leaves the host as it was.

use core::ops::Range;

use tidelock_protocol::record::{Event, Record};

use crate::memory;
use crate::platform::{Protection, Registers};
use crate::prelude::*;
use crate::process::backtrace;
use crate::schedule::CALL_COST;

/// Real CPU time for which a host has little or no virtual time to show.
#[derive(Clone, Copy)]
pub struct Stall {
    pub cpu_time: Span,
    /// Whether the running thread has made no call in that time.
    pub is_silent: bool,
}

impl Stall {
    fn advice(self) -> String {
        let reason = match self.is_silent {
            true => "If it is waiting in a loop that counts",
            false => "To have computation take time",
        };
        format!("{reason}, add this line to its host: `execution: counted`")
    }
}

impl Kernel {
    /// Changes whenever a guest has entered the kernel.
    pub fn progress(&self) -> Instant {
        self.scheduler.busy_until()
    }

    /// Moves the running thread's point of parking, so that a loop that takes and drops a lock
    /// isn't always caught holding it.
    pub fn times_parked(&mut self) -> u64 {
        self.context().times_parked()
    }

    pub fn writable_memory(&mut self) -> Vec<(Range<u64>, Protection)> {
        self.spaces.memory_here().writable(self.platform).collect()
    }

    pub fn is_in_trampolines(&mut self, address: u64) -> bool {
        self.spaces.memory_here().at(address).is_some_and(|(_, it)| memory::is_trampolines(it))
    }

    /// The virtual time that the host has to show, and a count that changes whenever a guest moves new data.
    pub fn achievements(&self) -> (Instant, u64) {
        // A poll takes as much real time as any other call, so each is credited with that price.
        (self.now + CALL_COST * self.scheduler.calls(), self.scheduler.fresh_work())
    }

    fn describe_thread(&mut self) -> String {
        let (pid, tid) = (self.pid().0, self.tid().0);
        format!("thread {tid} of {} (process {pid})", self.process().program)
    }

    fn describe_stall(&mut self, Stall { cpu_time, is_silent }: Stall) -> String {
        let (thread, spent_ms, now) = (self.describe_thread(), cpu_time.as_millis(), self.now);
        let place = match self.context().pace.is_watching_clock() {
            _ if is_silent => {
                return format!(
                    "{thread} has made no call since {now}, in {spent_ms} ms of real CPU time"
                );
            }
            true => "reads of the clock",
            false => "calls",
        };
        format!(
            "{thread} is computing between {place}. Its host has used {spent_ms} ms of real CPU time \
             while its clock hardly moved, and it is only {now}"
        )
    }

    /// For the warning that comes long before the error.
    pub fn describe_long_loop(&mut self, stall: Stall) -> String {
        format!("{}. {}", self.describe_stall(stall), stall.advice())
    }

    /// The same for a thread that is counted.
    pub fn describe_slow_counting(&mut self, stall: Stall) -> String {
        format!(
            "{}. A lower `cpu_speed` has its work take more simulated time. \
             If that work waits for nothing, give its host `execution: native`",
            self.describe_stall(stall)
        )
    }

    /// For the error that ends the attempt.
    pub fn describe_endless_loop(&mut self, stall: Stall, registers: &Registers) -> String {
        self.context().registers = *registers;
        let (what, backtrace) = (self.describe_stall(stall), backtrace::capture(self));
        let frames: String =
            backtrace.lines().take(12).map(|frame| format!("\n  {frame}")).collect();
        let advice = stall.advice();
        format!("{what}{frames}\nIf it is computing, raise `cpu_budget` under `general`.\n{advice}")
    }

    pub(super) fn record_parked_threads(&mut self) {
        for (tid, context) in self.scheduler.threads().filter(|(_, context)| context.is_parked()) {
            let event = Event::Spinning { process: context.pid().0, thread: tid.0, number: None };
            self.recorder.record(self.now, &Record::Event(event));
        }
    }
}
