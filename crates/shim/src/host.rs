//! The shim's main loop. It carries out what the kernel says is [`Next`], such as a fork, a switch
//! to another address space or the end of the turn, until the kernel says to run a guest thread in
//! this process.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell, RefMut};
use core::fmt;
use core::mem::offset_of;

use tidelock_kernel::{Kernel, Next, Platform, SpaceId, Trap};
use tidelock_protocol::debug::Cause;
use tidelock_protocol::layout::FIRST_MEMORY_FILE_FD;
use tidelock_protocol::mailbox::{Obstacle, TurnReport};
use tidelock_protocol::prefetch::LINE_BYTES;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};

use crate::budget::Debts;
use crate::platform::RealPlatform;
use crate::prefetch::{self, footprint};
use crate::process::{host, space, this};
use crate::space::{Space, Spaces};
use crate::{
    counted, debug, disturb, doorbell, extended_state, gate, guard, heap, linux, mailbox, meter,
    missed_ticks, pack, parking, profiler, saved_registers, watchdog,
};

/// What all of a host's processes share. It is on the kernel's heap, and is never freed.
#[repr(C)]
pub struct HostState {
    pub name: Cell<&'static str>,
    /// In a pack: the address space in which its next turn begins.
    pub last_space: Cell<Option<&'static Space>>,
    /// Under `--disturb`, an earlier horizon that the host sets for itself.
    pub cut: Cell<Instant>,
    /// When it next gives back memory. See [`crate::tidying`].
    pub tidies_at: Cell<Instant>,
    pub spaces: Spaces,
    /// The descriptor of its memory file. A packed host gets one only when it needs it.
    pub memory_file: Cell<Option<i32>>,
    /// The memory that its files take, and that a spill would free.
    pub file_bytes: Cell<u64>,
    remote_call: Cell<Option<Box<RemoteCall>>>,
    pub debts: Cell<Debts>,
    /// The same for its counted processes, which only earn a warning.
    pub counted_debts: Cell<Debts>,
    /// Its processes are to exit.
    is_over: Cell<bool>,
    /// `None` while it boots.
    kernel: RefCell<Option<Kernel>>,
    pub coverage: RefCell<crate::coverage::Notes>,
}

impl HostState {
    /// Fetches the fields that most turns use, and reads none.
    #[inline(always)]
    pub fn prefetch(&self) {
        tidelock_protocol::prefetch::lines(self, offset_of!(Self, kernel).div_ceil(LINE_BYTES));
        Kernel::prefetch_fields(self.kernel.as_ptr().cast());
    }

    /// The host has been restored as it was `at` that time, in a run of this `world`.
    pub fn resume(&self, world: World<'static>, at: Instant) {
        let id = self.kernel.borrow_mut().as_mut().expect("the host has booted").resume(world, at);
        self.name.set(world.name(id));
        self.cut.set(disturb::first_cut());
    }
}

/// Work that a debugger needs done in one of the host's processes, while the host is halted in
/// another.
struct RemoteCall {
    from: SpaceId,
    work: fn() -> Vec<u8>,
    result: Vec<u8>,
}

/// The borrow must be dropped before the turn passes to another of the host's processes, and before
/// a signal handler's frame is abandoned.
#[inline(always)]
pub fn kernel() -> RefMut<'static, Kernel> {
    RefMut::map(host().kernel.borrow_mut(), |kernel| kernel.as_mut().expect("the host has booted"))
}

/// The address space that this real process stands for.
pub fn here() -> SpaceId {
    space().id.get()
}

/// Boots the host `id`, and makes it this process's current host.
pub fn boot(world: World<'static>, id: HostId) -> &'static HostState {
    let host: &HostState = Box::leak(Box::new(HostState {
        name: Cell::new(world.name(id)),
        kernel: RefCell::new(None),
        coverage: RefCell::default(),
        last_space: Cell::new(None),
        spaces: Spaces::default(),
        memory_file: Cell::new((!pack::is_packed()).then_some(FIRST_MEMORY_FILE_FD)),
        file_bytes: Cell::new(0),
        remote_call: Cell::new(None),
        debts: Cell::default(),
        counted_debts: Cell::default(),
        is_over: Cell::new(false),
        cut: Cell::new(disturb::first_cut()),
        tidies_at: Cell::new(Instant::ZERO),
    }));
    this().host.set(Some(host));
    this().space.set(Some(host.spaces.add(SpaceId::FIRST, mailbox::command().cpu)));
    host.last_space.set(Some(space()));
    space().pid.set(mailbox::listener());
    *host.kernel.borrow_mut() = Some(Kernel::boot(&RealPlatform, world, id));
    host
}

/// Takes the process's first command.
pub fn go_on() {
    take_command();
    run(proceed());
}

/// As [`go_on`], for a restored process that doesn't have its host's turn.
pub fn begin_asleep() {
    await_first_turn();
    run(proceed());
}

fn await_first_turn() {
    sleep();
    start_timers();
    mailbox::listen_as(space().pid.get());
}

/// Every new process calls this: timers are not inherited.
pub fn start_timers() {
    watchdog::start();
    missed_ticks::start();
    profiler::start();
    disturb::start();
}

pub extern "C" fn on_syscall() {
    if this().wants_traps.get() && go_back_to_syscall() {
        return;
    }
    footprint::at_call();
    serve(Trap::Syscall);
    crate::generated::stay_after_call();
}

/// Has the guest run the instruction that its trampoline stood for.
#[cold]
fn go_back_to_syscall() -> bool {
    // SAFETY: the gate has just filled the frame, which is ours until we return to it.
    let (rip, mut code) = (unsafe { &mut (*gate::registers()).rip }, [0; 2]);
    let is_site = RealPlatform.read(rip.wrapping_sub(2), &mut code).is_ok() && code == [0x0f, 0x05];
    *rip -= if is_site { 2 } else { 0 };
    is_site
}

#[inline(always)]
pub fn serve(trap: Trap) {
    pack::check_stack_pointer();
    watchdog::charge_for_shim();
    meter::end();
    // SAFETY: the gate has just filled the frame, which is ours until we return to it.
    let next = kernel().enter(trap, unsafe { &mut *gate::registers() });
    if next != Next::Run {
        run(next);
    }
    meter::leave_kernel();
}

/// As [`serve`], for rare callers that aren't worth an inlined copy of the kernel's entry path.
#[inline(never)]
pub fn serve_cold(trap: Trap) {
    serve(trap);
}

fn proceed() -> Next {
    // SAFETY: the frame is ours until we return to the gate.
    kernel().proceed(here(), unsafe { &mut *gate::registers() })
}

fn run(mut next: Next) {
    loop {
        match next {
            Next::Run | Next::Meter => {
                footprint::before_running();
                saved_registers::restore();
                meter::leave_kernel();
                if next == Next::Meter {
                    meter::begin();
                }
                missed_ticks::heed_beats();
                return disturb::keep_ticking();
            }
            Next::Halt => return debug::halt(Cause::Watched),
            Next::Switch(other) if pack::is_packed() => pack::enter_space(host().spaces.get(other)),
            Next::Switch(other) => {
                // If the engine has moved the host, it has moved this process.
                space().cpu.set(mailbox::command().cpu);
                hand_over(other);
                sleep();
                mailbox::listen_as(space().pid.get());
            }
            Next::Fork { child, is_empty } => fork(child, is_empty),
            Next::Exit { successor } => exit(successor),
            Next::Pause { next_event } if next_event < mailbox::command().horizon => {
                disturb::cut_again(next_event);
            }
            Next::Pause { next_event } => {
                crate::tidying::before_pause();
                mailbox::report_records(kernel().take_record_count());
                mailbox::report_client_sockets(kernel().client_sockets());
                yield_turn(TurnReport::PAUSED, next_event);
                prefetch::for_turn();
                take_command();
            }
            Next::Stopped(at) => {
                yield_turn(TurnReport::STOPPED, at);
                take_command();
            }
        }
        next = proceed();
    }
}

/// Ends the host's turn, and returns when there is a new command. A pack then has that command's host.
pub fn yield_turn(status: u32, time: Instant) {
    mailbox::end_turn(status, time);
    this().is_guest_cold.set(true);
    if let Some(pack) = this().pack.get() {
        pack.enter_host();
    } else if mailbox::command().has_request != 0 {
        debug::answer_requests();
    }
}

/// Returns when the host's turn has come to this process.
fn sleep() {
    loop {
        wait_for_hand_over();
        if host().is_over.get() {
            linux::exit(0);
        }
        let Some(mut remote_call) = host().remote_call.take() else { return };
        let from = remote_call.from;
        remote_call.result = (remote_call.work)();
        host().remote_call.set(Some(remote_call));
        hand_over(from);
    }
}

fn wait_for_hand_over() {
    doorbell::wait(&space().doorbell);
    heap::catch_up();
}

/// Has the process of `other` do `work`, and go back to sleep.
pub fn remote_call(other: SpaceId, work: fn() -> Vec<u8>) -> Vec<u8> {
    host().remote_call.set(Some(Box::new(RemoteCall { from: here(), work, result: Vec::new() })));
    hand_over(other);
    wait_for_hand_over();
    host().remote_call.take().expect("it is still there").result
}

fn take_command() {
    while let command = mailbox::command()
        && command.is_last | command.errand != 0
    {
        if command.errand != 0 {
            crate::snapshot::portray();
            yield_turn(TurnReport::PAUSED, command.horizon);
            continue;
        }
        extended_state::note_use();
        missed_ticks::look_last_everywhere();
        crate::coverage::send();
        kernel().finish(command.horizon);
        if doorbell::control_block().setup.forks_for_each_host {
            make_way(command.horizon);
        }
        yield_turn(TurnReport::PAUSED, command.horizon);
    }
    if mailbox::command().reaches_shell != 0 {
        kernel().expect_shell();
    }
}

/// Ends the host's last turn, and all its processes.
fn make_way(time: Instant) -> ! {
    host().is_over.set(true);
    host().spaces.for_each(|space| doorbell::ring(&space.doorbell, 1));
    mailbox::leave(time);
    linux::exit(0)
}

fn exit(successor: SpaceId) {
    missed_ticks::look_last();
    extended_state::note_use();
    host().spaces.remove(here());
    if pack::is_packed() {
        RealPlatform.unmap_all();
        return pack::enter_space(host().spaces.get(successor));
    }
    hand_over(successor);
    profiler::before_exit();
    parking::leave();
    linux::exit(0);
}

fn fork(child: SpaceId, is_empty: bool) {
    let child = host().spaces.add(child, mailbox::command().cpu);
    if !is_empty {
        pack::meet(Obstacle::Forks);
    } else if pack::is_packed() {
        return child.saved_registers.inherit_fences();
    }
    guard::lift_all();
    kernel().show_breakpoints(here(), false);
    if !is_empty {
        child.first_stores.replace(crate::first_stores::share());
    }
    match if is_empty { linux::fork_shim_alone() } else { linux::fork() } {
        Some(pid) => {
            child.pid.set(pid);
            kernel().show_breakpoints(here(), true);
        }
        None => {
            this().space.set(Some(child));
            if is_empty {
                counted::discard_cache();
            }
            await_first_turn();
        }
    }
}

fn hand_over(to: SpaceId) {
    let (next, cpu) = (host().spaces.get(to), mailbox::command().cpu);
    if next.cpu.replace(cpu) != cpu {
        mailbox::fetch_process(next.pid.get());
    }
    parking::shared_heap::hand_over(|| doorbell::ring(&next.doorbell, 1));
}

/// Displays as the current host's name, to begin a message.
pub struct Label;

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        this().host.get().map_or(Ok(()), |host| write!(f, "host {}: ", host.name.get()))
    }
}
