//! Does what the kernel says is next, until that is to run a guest in this process.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell, RefMut};
use core::fmt;

use tidelock_kernel::{Kernel, Next, SpaceId, Trap};
use tidelock_protocol::debug::Cause;
use tidelock_protocol::mailbox::Report;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};

use crate::platform::Machine;
use crate::process::{host, space, this};
use crate::space::{Space, Spaces};
use crate::{bell, debug, disturb, extra, gate, linux, post, profiler, watchdog};

/// What all of a host's processes share. It is on the kernel's heap, and is never freed.
pub struct Host {
    name: &'static str,
    /// `None` while it boots.
    kernel: RefCell<Option<Kernel>>,
    spaces: Spaces,
    visit: Cell<Option<Box<Visit>>>,
    /// A horizon that the host sets itself, in a disturbed run.
    pub cut: Cell<Instant>,
}

/// Work that a debugger needs done in one process, while the host rests in another.
struct Visit {
    from: SpaceId,
    work: fn() -> Vec<u8>,
    result: Vec<u8>,
}

/// To be let go of before the turn passes to another of the host's processes, and before a signal
/// handler's frame is abandoned.
#[inline(always)]
pub fn kernel() -> RefMut<'static, Kernel> {
    RefMut::map(host().kernel.borrow_mut(), |kernel| kernel.as_mut().expect("the host has booted"))
}

/// The address space that this process is.
pub fn here() -> SpaceId {
    space().id.get()
}

pub fn boot(world: World<'static>, id: HostId) {
    let host: &Host = Box::leak(Box::new(Host {
        name: world.name(id),
        kernel: RefCell::new(None),
        spaces: Spaces::default(),
        visit: Cell::new(None),
        cut: Cell::new(if disturb::is_on() { Instant::ZERO } else { Instant::NEVER }),
    }));
    this().host.set(Some(host));
    this().space.set(Some(host.spaces.add(SpaceId::FIRST, post::order().cpu)));
    space().pid.set(linux::own_pid());
    *host.kernel.borrow_mut() = Some(Kernel::boot(&Machine, world, id));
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
    let next = kernel().enter(trap, unsafe { &mut *gate::registers() });
    if next != Next::Run {
        run(next);
    }
}

fn proceed() -> Next {
    // SAFETY: the frame is ours until we return to the gate.
    kernel().proceed(here(), unsafe { &mut *gate::registers() })
}

fn run(mut next: Next) {
    loop {
        match next {
            Next::Run => return disturb::keep_ticking(),
            Next::Halt => return debug::halt(Cause::Watched),
            Next::Switch(other) => {
                // If the engine has moved the host, it has moved this process.
                space().cpu.set(post::order().cpu);
                hand_over(other);
                sleep();
                post::listen_as(space().pid.get());
            }
            Next::Fork { child, is_empty } => {
                fork(host().spaces.add(child, post::order().cpu), is_empty);
            }
            Next::Exit { successor } => {
                extra::note_use();
                host().spaces.remove(here());
                hand_over(successor);
                linux::exit(0);
            }
            Next::Pause { next_event } if next_event < post::order().horizon => {
                disturb::cut_again(next_event);
            }
            Next::Pause { next_event } => {
                post::report_records(kernel().take_record_count());
                rest(Report::PAUSED, next_event);
                let horizon = post::order().horizon;
                post::with_inbox(|inbox| kernel().prefetch(inbox, horizon));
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
fn sleep() {
    bell::wait(&space().bell);
    while let Some(mut visit) = host().visit.take() {
        let from = visit.from;
        visit.result = (visit.work)();
        host().visit.set(Some(visit));
        hand_over(from);
        bell::wait(&space().bell);
    }
}

/// Has the process of `other` do `work`, and go back to sleep.
pub fn visit(other: SpaceId, work: fn() -> Vec<u8>) -> Vec<u8> {
    host().visit.set(Some(Box::new(Visit { from: here(), work, result: Vec::new() })));
    hand_over(other);
    bell::wait(&space().bell);
    host().visit.take().expect("it is still there").result
}

fn take_order() {
    let order = post::order();
    if order.is_last != 0 {
        extra::note_use();
        kernel().finish(order.horizon);
        rest(Report::PAUSED, order.horizon);
        unreachable!("an order after the last");
    }
}

fn fork(child: &'static Space, is_empty: bool) {
    kernel().show_breakpoints(here(), false);
    match if is_empty { linux::fork_shim_alone() } else { linux::fork() } {
        Some(pid) => {
            child.pid.set(pid);
            kernel().show_breakpoints(here(), true);
        }
        None => {
            this().space.set(Some(child));
            sleep();
            post::listen_as(child.pid.get());
            start_timers();
        }
    }
}

fn hand_over(to: SpaceId) {
    let (next, cpu) = (host().spaces.get(to), post::order().cpu);
    if next.cpu.replace(cpu) != cpu {
        post::fetch_process(next.pid.get());
    }
    bell::ring(&next.bell, 1);
}

/// Shows whose message follows.
pub struct Label;

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        this().host.get().map_or(Ok(()), |host| write!(f, "host {}: ", host.name))
    }
}
