//! Makes sure that no guest runs for long without looking at its exact CPU clock (`shim/src/missed_ticks.rs`).
//!
//! A host gets a *beat* for each [`PERIOD`] of real time in which it may have had the turn. Its processes
//! compare the count whenever they go on, and one that is running at a beat is sent a signal.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use tidelock_protocol::mailbox::Doorbell;

use crate::shared_memory::SharedMemory;
use crate::{guests, sampling, traps};

/// A timed step that isn't suspected has had under 24 ms up to its last look at the clock, and two periods after it.
/// No processor reaches its limit in under 71 ms. That leaves 23 ms for Linux to give the waiter its core.
/// A whole stretch leaves more.
const PERIOD: Duration = Duration::from_millis(12);

/// The real time of all the chains in which a host has had a turn.
#[derive(Default)]
pub struct Beats {
    chains_ns: u64,
}

impl Beats {
    pub fn add(&mut self, chain: Duration) {
        self.chains_ns += chain.as_nanos() as u64;
    }

    pub fn count(&self) -> u32 {
        (self.chains_ns / PERIOD.as_nanos() as u64) as u32
    }
}

/// Where to find the host that has the turn.
pub struct Holder {
    pub mailbox: Doorbell,
    /// The same, except in a pack.
    pub process: Doorbell,
}

/// Times one chain of turns.
pub struct Metronome {
    started: Duration,
    now: Duration,
    next_beat: Duration,
}

impl Metronome {
    pub fn start() -> Self {
        let now = traps::wall_clock();
        Self { started: now, now, next_beat: now + PERIOD }
    }

    /// When the last wait ended.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The time from the start to the end of the last wait.
    pub fn elapsed(&self) -> Duration {
        self.now - self.started
    }

    /// Gives the `holder` its beats until `doorbell` is rung, and returns the doorbell of whoever rang it.
    pub fn wait(
        &mut self,
        shared: &SharedMemory,
        doorbell: Doorbell,
        mut holder: impl FnMut() -> Option<Holder>,
    ) -> Doorbell {
        loop {
            if self.now >= self.next_beat {
                self.next_beat = self.now + PERIOD;
                holder().inspect(|holder| holder.give_beat(shared));
            }
            let sample_at =
                Some(shared.sampler.due()).filter(|&due| self.now < due && due < self.next_beat);
            let ringer = shared.wait_until(doorbell, sample_at.unwrap_or(self.next_beat));
            let before = std::mem::replace(&mut self.now, traps::wall_clock());
            if let Some(ringer) = ringer {
                return ringer;
            }
            if (before..=self.now).contains(&shared.sampler.due())
                && let Some(holder) = holder()
            {
                sampling::take(shared, holder.mailbox);
            }
        }
    }
}

impl Holder {
    fn give_beat(&self, shared: &SharedMemory) {
        shared.beats(self.mailbox).fetch_add(1, Relaxed);
        if let Some(pid) = guests::child(shared.running_process(self.process)) {
            let _already_gone = kill_process(pid, Signal::PROF);
        }
    }
}
