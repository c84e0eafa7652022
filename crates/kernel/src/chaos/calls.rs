//! Follows each thread from call site to call site.
//!
//! Clock reads are no part of a site. Whether one gets as far as the scheduler depends on the
//! horizon, which nothing that a host does may depend on.

use syscalls::Sysno;
use tidelock_protocol::world::strike::{Calls, Cue, Phase, Site};

use super::rarity::Role;
use super::{Chaos, rules, short, starts, triggers};
use crate::prelude::*;
use crate::schedule::{self, Call, ThreadContext};
use crate::syscall;
use crate::task::Owner;

#[derive(Default)]
pub struct ThreadState {
    history: Calls,
    has_passed_a_site: bool,
    /// This pass of the call site has been counted, and a strike has delayed the call.
    is_put_off: bool,
    /// A strike is due now, which only the supervisor can carry out.
    pub(super) awaits_supervisor: bool,
    /// The call is a write that waits for the device, so its return counts as that of a sync.
    is_synchronous: bool,
    pub(super) short: short::Attempt,
}

/// The calling thread is about to attempt its call. Returns true if that must wait.
pub fn before_attempt(kernel: &mut Kernel) -> bool {
    let call = *kernel.call();
    let Some(number) = counted(&call) else { return false };
    let thread = Chaos::thread(kernel);
    let was_put_off = core::mem::take(&mut thread.is_put_off);
    if !was_put_off {
        (thread.short, thread.awaits_supervisor, thread.is_synchronous) = Default::default();
        if call.has_waited() {
            pass(kernel, Phase::Woken, number);
        } else {
            thread.history = thread.history.then(number as u16);
            stall_if_spinning(kernel);
            pass(kernel, Phase::Before, number);
        }
    }
    let must_wait = core::mem::take(&mut Chaos::thread(kernel).awaits_supervisor)
        || kernel.context().is_stalled()
        || kernel.scheduler.give_way_if_starved(kernel.now);
    Chaos::thread(kernel).is_put_off = must_wait;
    // A call that is late for another reason keeps its start, as it does on a host with no chaos.
    if was_put_off && !must_wait && !call.has_waited() {
        kernel.call().started = kernel.now;
    }
    must_wait
}

/// The calling thread's attempt is over.
pub fn after_call(kernel: &mut Kernel, call: &Call) {
    let Some(number) = counted(call) else { return };
    // A thread that has ended, or that has become another program, has no history.
    let tid = kernel.tid();
    let has_returned = kernel.scheduler.get(tid).is_some_and(ThreadContext::is_between_calls)
        && Chaos::of(kernel).threads.get(tid).is_some_and(|it| it.history != Calls::default());
    if has_returned {
        kernel.context().note_result(number);
        // Every write's return is counted, so that a listed fault's `nth` means the same as chaos's.
        if Role::of(number) != Role::Other || Chaos::of(kernel).triggers.watches_returns {
            pass(kernel, Phase::After, number);
        }
    }
}

pub fn on_synchronous_write(kernel: &mut Kernel) {
    if kernel.chaos.is_some() {
        Chaos::thread(kernel).is_synchronous = true;
    }
}

fn counted(call: &Call) -> Option<Sysno> {
    syscall::find(call.number).map(|it| it.number).filter(|&it| !schedule::is_clock_read(it))
}

fn pass(kernel: &mut Kernel, phase: Phase, number: Sysno) {
    // The user's shell is no part of the run, whose faults go on as they did.
    if kernel.process().owner == Owner::Shell {
        return;
    }
    let calls = Chaos::thread(kernel).history;
    let shorter = if Chaos::of(kernel).triggers.has_short_sites { Calls::MAX_LENGTH } else { 0 };
    for length in 1..shorter.min(calls.length() + 1) {
        let site = Site { calls: calls.last(length), phase };
        let pass = Chaos::of(kernel).sites.count(site, None).pass;
        triggers::on_pass(kernel, site, pass);
    }
    if calls.length() == Calls::MAX_LENGTH {
        let site = Site { calls, phase };
        let role = if Chaos::thread(kernel).is_synchronous { Role::Sync } else { Role::of(number) };
        let is_weighed = kernel.now >= kernel.plan.chaos.since;
        let passes = Chaos::of(kernel).sites.count(site, is_weighed.then_some(role));
        let cue = Cue::Call { site, pass: passes.pass };
        let thread = Chaos::thread(kernel);
        let is_first_site = !core::mem::replace(&mut thread.has_passed_a_site, true);
        // The requests of an io_uring move data after their call has returned. A short transfer is
        // still named by the site before that call, since only such a site can be listed for one.
        if phase != Phase::After {
            thread.short.cue = Some(cue);
        }
        let is_start = is_first_site && kernel.tid().0 == kernel.pid().0;
        triggers::on_pass(kernel, site, passes.pass);
        let (position, passes) = (starts::count(kernel, site, number, role), passes.weighed);
        rules::on_pass(kernel, &rules::Pass { site, cue, role, is_start, position, passes });
    }
}

/// The calling thread begins a call.
fn stall_if_spinning(kernel: &mut Kernel) {
    let until = kernel.process().stalled_until;
    let is_sibling_stalled = kernel.now < until;
    if kernel.context().is_waiting_in_vain(is_sibling_stalled) {
        super::stall(kernel, until);
    }
}
