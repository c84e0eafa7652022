//! Does what the kernel says is next, until that is to run a guest in this process.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::fmt;
use core::sync::atomic::AtomicU32;

use tidelock_kernel::{Kernel, Next, SpaceId, Trap};
use tidelock_protocol::debug::Cause;
use tidelock_protocol::mailbox::Report;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, prefetch};

use crate::platform::Machine;
use crate::{bell, debug, disturb, extra, gate, linux, post, profiler, watchdog};

/// What all of a host's processes share.
struct Host {
    kernel: Kernel,
    /// Boxed, because a process sleeps on its bell while others change the map.
    processes: BTreeMap<SpaceId, Box<RealProcess>>,
    visit: Option<Box<Visit>>,
}

/// Work that a debugger needs done in one process, while the host rests in another.
struct Visit {
    from: SpaceId,
    work: fn() -> Vec<u8>,
    result: Vec<u8>,
}

struct RealProcess {
    bell: AtomicU32,
    pid: u32,
    cpu: u32,
}

static mut HOST: *mut Host = core::ptr::null_mut();
static mut NAME: Option<&str> = None;
/// The address space that this process is.
static mut HERE: SpaceId = SpaceId::FIRST;

/// The host, to be let go of before any bell is rung.
fn host() -> &'static mut Host {
    // SAFETY: `boot` has set it, it is this process's turn, and no two uses overlap.
    unsafe { &mut *HOST }
}

/// For questions, while a guest of this process is interrupted.
pub fn kernel() -> &'static mut Kernel {
    &mut host().kernel
}

/// The kernel's own fields, which lead to all the rest.
#[inline(always)]
pub fn prefetch() {
    // SAFETY: the process has one thread.
    prefetch::bytes(unsafe { HOST }, size_of::<Host>());
}

pub fn here() -> SpaceId {
    // SAFETY: the process has one thread.
    unsafe { HERE }
}

pub fn boot(world: World<'static>, id: HostId) {
    // SAFETY: the process has one thread.
    unsafe {
        NAME = Some(world.name(id));
        let kernel = Kernel::boot(&Machine, world, id);
        HOST = Box::into_raw(Box::new(Host { kernel, processes: BTreeMap::new(), visit: None }));
    }
    add_process(SpaceId::FIRST, linux::own_pid());
    start_timers();
    take_order();
    run(proceed());
}

fn start_timers() {
    watchdog::start();
    profiler::start();
    disturb::start();
}

pub extern "C" fn on_syscall() {
    serve(Trap::Syscall);
}

#[inline(always)]
pub fn serve(trap: Trap) {
    // SAFETY: the gate has just filled the frame, which is ours until we return to it.
    let next = host().kernel.enter(trap, unsafe { &mut *gate::registers() });
    if next != Next::Run {
        run(next);
    }
}

fn proceed() -> Next {
    // SAFETY: the frame is ours until we return to the gate.
    host().kernel.proceed(here(), unsafe { &mut *gate::registers() })
}

fn run(mut next: Next) {
    loop {
        match next {
            Next::Run => return disturb::keep_ticking(),
            Next::Halt => return debug::halt(Cause::Watched),
            Next::Switch(space) => {
                // If the engine has moved the host, it has moved this process.
                process(here()).cpu = post::order().cpu;
                let own = &raw const process(here()).bell;
                hand_over(space);
                // SAFETY: only this process removes its own entry.
                sleep(unsafe { &*own });
                post::listen_as(process(here()).pid);
            }
            Next::Fork { child, is_empty } => fork(child, is_empty),
            Next::Exit { successor } => {
                extra::note_use();
                host().processes.remove(&here());
                hand_over(successor);
                linux::exit(0);
            }
            Next::Pause { next_event } if next_event < post::order().horizon => {
                disturb::cut_again(next_event);
            }
            Next::Pause { next_event } => {
                rest(Report::PAUSED, next_event);
                kernel().prefetch(post::inbox(), post::order().horizon);
                take_order();
            }
            Next::Stopped(at) => {
                rest(Report::STOPPED, at);
                take_order();
            }
        }
        next = proceed();
    }
}

/// Ends the host's turn, and returns when there is a new order.
pub fn rest(status: u32, time: Instant) {
    post::end_turn(status, time);
    if post::order().has_request != 0 {
        debug::answer_requests();
    }
}

/// Returns when the host's turn has come to this process.
fn sleep(own: &AtomicU32) {
    bell::wait(own);
    while let Some(&Visit { from, work, .. }) = host().visit.as_deref() {
        let result = work();
        host().visit = Some(Box::new(Visit { from, work, result }));
        hand_over(from);
        bell::wait(own);
    }
}

/// Has the process of `space` do `work`, and go back to sleep.
pub fn visit(space: SpaceId, work: fn() -> Vec<u8>) -> Vec<u8> {
    host().visit = Some(Box::new(Visit { from: here(), work, result: Vec::new() }));
    let own = &raw const process(here()).bell;
    hand_over(space);
    // SAFETY: only this process removes its own entry.
    bell::wait(unsafe { &*own });
    host().visit.take().expect("it is still there").result
}

fn take_order() {
    let order = post::order();
    if order.is_last != 0 {
        extra::note_use();
        host().kernel.finish(order.horizon);
        rest(Report::PAUSED, order.horizon);
        unreachable!("an order after the last");
    }
}

fn process(space: SpaceId) -> &'static mut RealProcess {
    host().processes.get_mut(&space).expect("every address space has a process")
}

fn add_process(space: SpaceId, pid: u32) {
    let process = RealProcess { bell: AtomicU32::new(0), pid, cpu: post::order().cpu };
    host().processes.insert(space, Box::new(process));
}

fn fork(child: SpaceId, is_empty: bool) {
    add_process(child, 0);
    let bell = &raw const process(child).bell;
    kernel().show_breakpoints(here(), false);
    match if is_empty { linux::fork_shim_alone() } else { linux::fork() } {
        Some(pid) => {
            process(child).pid = pid;
            kernel().show_breakpoints(here(), true);
        }
        None => {
            // SAFETY: the process has one thread, and only it removes its own entry.
            unsafe {
                HERE = child;
                sleep(&*bell);
            }
            post::listen_as(process(child).pid);
            start_timers();
        }
    }
}

fn hand_over(space: SpaceId) {
    let (next, cpu) = (process(space), post::order().cpu);
    if core::mem::replace(&mut next.cpu, cpu) != cpu {
        post::fetch_process(next.pid);
    }
    bell::ring(&process(space).bell, 1);
}

/// Shows whose message follows.
pub struct Label;

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // SAFETY: the process has one thread.
        unsafe { NAME }.map_or(Ok(()), |name| write!(f, "host {name}: "))
    }
}
