//! All that the shim knows is in three kinds of value:
//!
//! - the one [`Process`], which is private to a real process, and which a fork copies;
//! - a [`HostState`], which all of that host's processes share;
//! - a [`Space`] for each of the host's address spaces.
//!
//! A [`Pack`] is a process with many hosts, so what belongs to one guest must be in its [`Space`].
//!
//! A process has one real thread, and only one process of a host runs at a time, so cells are
//! enough to share them. A signal handler that has interrupted the shim borrows nothing.

use core::cell::Cell;
use core::sync::atomic::AtomicU32;

use linux_raw_sys::general::{MAP_ANONYMOUS, MAP_FIXED, MAP_PRIVATE, PROT_READ, PROT_WRITE};
use tidelock_kernel::Trap;
use tidelock_protocol::layout::{INPUTS_FD, PROCESS};

use crate::host::HostState;
use crate::linux::needed;
use crate::missed_ticks::MissedTicks;
use crate::pack::Pack;
use crate::space::Space;
use crate::{debug, disturb, generated, guard, mailbox, meter, parking, place, watchdog};

/// The fields that every call uses come first.
#[repr(C)]
pub struct Process {
    /// The host whose turn it is, and the one of its address spaces that this process stands for.
    pub host: Cell<Option<&'static HostState>>,
    pub space: Cell<Option<&'static Space>>,
    /// `None` if the process belongs to one host.
    pub pack: Cell<Option<&'static Pack>>,
    /// Whether the processor lacks that address space's registers. See [`crate::saved_registers`].
    pub are_registers_saved: Cell<bool>,
    /// Whether the guest runs from the code cache, where the rest of that state is. A counted one always does.
    pub is_translated: Cell<bool>,
    pub is_counted: Cell<bool>,
    /// Whether no guest has run yet in this turn, and how many more calls the footprint is to see.
    pub is_guest_cold: Cell<bool>,
    pub calls_to_look_at: Cell<u8>,
    /// For `--no-fast-path`. The trampolines are as ever, since a guest can read them.
    pub wants_traps: Cell<bool>,
    /// See [`crate::filter`], whose seccomp filter is not enough on a newer Linux.
    pub needs_dispatch: Cell<bool>,
    pub spill_file: Cell<Option<i32>>,
    /// The descriptor from which its host maps the start of the inputs. See [`crate::mirrors`].
    pub mirror: Cell<i32>,
    /// See [`watchdog::charge_for_shim`].
    pub ticks_in_shim: AtomicU32,
    pub meter: meter::Meter,
    pub missed_ticks: MissedTicks,
    pub mailbox: mailbox::MailboxCursor,
    pub disturbance: disturb::Disturbance,
    /// Set from a save that found the x87 unit unused, as it nearly always is, until the next load.
    /// A real signal makes the unit count as used, so this may only ever choose between equal ways.
    pub x87_is_initial: Cell<bool>,
    /// The `xsave` components beyond the model that this machine has.
    pub extra_components: Cell<u32>,
    /// Whether the processor can say which components are in use.
    pub tracks_components: Cell<bool>,
    /// How much of the heap is accessible here. See [`crate::heap::catch_up`].
    pub heap_bytes: Cell<u64>,
    pub parking: parking::Parking,
    /// Whether a code cache is mapped. It may be left from an earlier program.
    pub has_code_cache: Cell<bool>,
    pub has_decoder_tables: Cell<bool>,
    /// Carries the cause of a trap past `enter_from_signal`, which resets the stack.
    pub cause: Cell<Trap>,
    pub generated_step: Cell<Option<generated::Step>>,
    pub stays: Cell<generated::Stays>,
    /// After how many more syscalls the guest goes back to the cache unasked.
    pub calls_to_stay: Cell<u8>,
    /// Whether generated code was last entered by a step of the debugger's.
    pub is_entry_stepped: Cell<bool>,
    pub debugger_step: Cell<debug::Step>,
    /// The stack pointer at which the stepper waits while the guest runs; zero at all other times.
    pub stepper_waits_at: Cell<u64>,
    pub inspector: watchdog::Inspector,
    /// Carries the page of a guard's fault past the reset of the stack.
    pub stored_page: Cell<u64>,
    pub guards: guard::Guards,
}

// SAFETY: the process has one thread.
unsafe impl Sync for Process {}

static INITIAL: Process = Process {
    host: Cell::new(None),
    space: Cell::new(None),
    pack: Cell::new(None),
    are_registers_saved: Cell::new(false),
    is_translated: Cell::new(false),
    is_counted: Cell::new(false),
    is_guest_cold: Cell::new(false),
    calls_to_look_at: Cell::new(0),
    wants_traps: Cell::new(false),
    needs_dispatch: Cell::new(false),
    spill_file: Cell::new(None),
    mirror: Cell::new(INPUTS_FD),
    ticks_in_shim: AtomicU32::new(0),
    meter: meter::Meter::new(),
    missed_ticks: MissedTicks::new(),
    mailbox: mailbox::MailboxCursor::new(),
    disturbance: disturb::Disturbance::new(),
    x87_is_initial: Cell::new(false),
    extra_components: Cell::new(0),
    tracks_components: Cell::new(false),
    heap_bytes: Cell::new(0),
    parking: parking::Parking::new(),
    has_code_cache: Cell::new(false),
    has_decoder_tables: Cell::new(false),
    cause: Cell::new(Trap::Syscall),
    generated_step: Cell::new(None),
    calls_to_stay: Cell::new(0),
    stays: Cell::new(generated::Stays::NONE),
    is_entry_stepped: Cell::new(false),
    debugger_step: Cell::new(debug::Step::None),
    stepper_waits_at: Cell::new(0),
    inspector: watchdog::Inspector::new(),
    stored_page: Cell::new(0),
    guards: guard::Guards::new(),
};

/// The second thing that the shim does.
pub extern "C" fn create() {
    let (address, bytes) = (place::at(PROCESS.start), size_of::<Process>());
    let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
    // SAFETY: the range is for this alone, and the value owns nothing.
    unsafe {
        needed!(mmap, address, bytes, PROT_READ | PROT_WRITE, flags, -1_i32);
        (address as *mut Process).copy_from(&INITIAL, 1);
    }
}

/// Assembly finds it at [`place::shim_place`].
#[inline(always)]
pub fn this() -> &'static Process {
    const { assert!(PROCESS.start == 0) };
    // SAFETY: `create` has written it, and it is never unmapped.
    unsafe { &*(place::at(PROCESS.start) as *const Process) }
}

#[inline(always)]
pub fn host() -> &'static HostState {
    this().host.get().expect("a host has had its turn")
}

#[inline(always)]
pub fn space() -> &'static Space {
    this().space.get().expect("a host has had its turn")
}
