//! Samples what the process is doing, for `--profile`. The shim can read no clock, so it counts
//! the real scheduler's ticks. The timer's period is far shorter than a tick: every tick that finds
//! the process running is then a sample, even if the process gets less than one in its life.

use core::sync::atomic::Ordering::Relaxed;

use linux_raw_sys::general::*;
use tidelock_kernel::platform::Registers;
use tidelock_protocol::layout::SHIM;
use tidelock_protocol::profile::{Activity, Cost, TICKS_AT, Ticks};

use crate::trap::{self, SignalContext, SignalInfo};
use crate::{counted, doorbell, linux, mailbox, watchdog};

/// Linux delivers the lower number first, so this one's handler interrupts that of the watchdog's `SIGPROF`.
pub const SIGNAL: u32 = SIGIO;
const PERIOD_NS: i64 = 1_000;
const SYSCALL_BYTES: u64 = 2;

/// Every new process calls this: timers are not inherited. `setitimer` won't do, because Linux adds
/// a tick to its first period.
pub fn start() {
    if doorbell::control_block().setup.is_profiled {
        let timer = linux::create_timer(CLOCK_THREAD_CPUTIME_ID, SIGNAL);
        linux::set_timer(timer, PERIOD_NS, PERIOD_NS);
    }
}

/// A process that exits takes no more samples, so the costly part of that is done beforehand.
pub fn before_exit() {
    if doorbell::control_block().setup.is_profiled {
        // SAFETY: only the guest's memory lies below the shim, and the guest has ended.
        unsafe { linux::real!(munmap, 0, SHIM.start) };
    }
}

pub fn count(cost: Cost) {
    count_many(cost, 1);
}

pub fn count_many(cost: Cost, times: u64) {
    let tallies = &doorbell::control_block().tallies;
    let tally = &tallies[mailbox::command().cpu as usize % tallies.len()];
    tally.0[cost as usize].fetch_add(times, Relaxed);
}

/// The watchdog has had so many `ticks`, of which the last has found these `registers`.
pub fn count_ticks(registers: &Registers, ticks: u32) {
    if matches!(activity(registers), Activity::Translation) {
        for _ in 0..ticks {
            count(Cost::TranslatorTicks);
        }
    }
}

pub extern "C" fn on_tick(_: i32, _: &SignalInfo, context: &SignalContext) {
    let mut registers = &context.registers;
    if registers.rip == watchdog::on_tick as *const () as u64 {
        // SAFETY: the same tick has called the watchdog, with its context as the third argument.
        registers = unsafe { &(*(registers.rdx as *const SignalContext)).registers };
    }
    // SAFETY: the mailbox was mapped before the timer was started, and the counts are atomic.
    let ticks = unsafe { &*mailbox::current().byte_add(TICKS_AT as usize).cast::<Ticks>() };
    ticks[activity(registers) as usize].fetch_add(1, Relaxed);
}

pub fn activity(&Registers { rip, rcx, rdi, rsi, .. }: &Registers) -> Activity {
    // `syscall` leaves the address after it in `rcx`. A call that is to be restarted is backed up.
    let is_real_call = rcx == rip || rcx == rip.wrapping_add(SYSCALL_BYTES);
    let is_at_a_doorbell = SHIM.contains(&rdi) && rsi <= FUTEX_WAKE.into();
    match (SHIM.contains(&rip) && !counted::is_in_cache(rip), is_real_call, is_at_a_doorbell) {
        (false, ..) if counted::is_in_cache(rip) => Activity::Translation,
        (false, ..) => Activity::Program,
        _ if rip == trap::on_signal as *const () as u64 => Activity::Trap,
        (true, false, _) if counted::is_translating() => Activity::Translation,
        (true, false, _) => Activity::Kernel,
        (true, true, false) => Activity::Linux,
        (true, true, true) => Activity::Switching,
    }
}
