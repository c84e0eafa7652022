//! Parks this real process's pages for the engine, and brings them back. See [`tidelock_protocol::parking`].
//!
//! Parking lies beneath the rest of the shim, and knows nothing of hosts or address spaces. A parked page can be
//! noticed in only two ways, and both pass through here: a fault ([`catch`]) and a real call ([`calls`]). So it
//! serves guests, the code cache and the kernel's heap alike.

pub mod calls;
mod list;
pub mod shared_heap;
pub mod stores;
mod visit;

use core::cell::Cell;
use core::ops::Range;
use core::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use core::sync::atomic::{AtomicBool, compiler_fence};

use linux_raw_sys::general::{CLOCK_THREAD_CPUTIME_ID, FUTEX_WAIT, O_RDONLY, SEGV_ACCERR, SIGSEGV};
use tidelock_kernel::platform::Exception;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::{Board, ListHeader, Names, Slot};

use self::list::List;
pub use self::visit::{adopt_list, on_summons, open_list};
use crate::doorbell;
use crate::linux::{self, attempt, clock_ns};
use crate::process::this;
use crate::trap::{SignalContext, SignalInfo};

#[repr(C)]
pub struct Parking {
    /// Set while a list or a mapping is changing. The process then ignores a summons, which is soon repeated.
    is_busy: AtomicBool,
    /// Set while it waits for room. Were each tick to wait too, their frames would overflow the stack.
    is_waiting: AtomicBool,
    heap: shared_heap::View,
    /// The files with parked pages, by [`Slot::file`]. They are open for reading only.
    files: Cell<Option<[i32; Slot::FILES]>>,
    /// That of the list of private pages.
    header: Cell<ListHeader>,
    /// The end of the pages that the last fault brought back, and their number.
    last_fault: Cell<(u64, usize)>,
    faults: Cell<u64>,
    names: Cell<Names>,
    past: Cell<stores::Past>,
}

impl Parking {
    pub const fn new() -> Self {
        Self {
            is_busy: AtomicBool::new(false),
            is_waiting: AtomicBool::new(false),
            heap: shared_heap::View::new(),
            files: Cell::new(None),
            header: Cell::new(ListHeader::EMPTY),
            last_fault: Cell::new((0, 0)),
            faults: Cell::new(0),
            names: Cell::new(Names { host: [0; _], program: [0; _] }),
            past: Cell::new(stores::Past::NONE),
        }
    }
}

#[inline(always)]
fn state() -> &'static Parking {
    &this().parking
}

fn board() -> &'static Board {
    &doorbell::control_block().parking
}

/// Keeps visits out of `work`.
#[inline(always)]
fn unvisited<T>(work: impl FnOnce() -> T) -> T {
    let was_busy = state().is_busy.load(Relaxed);
    state().is_busy.store(true, Relaxed);
    compiler_fence(SeqCst);
    let result = work();
    compiler_fence(SeqCst);
    state().is_busy.store(was_busy, Relaxed);
    result
}

/// Tells the engine the processor time that `work` takes, so many `times` over.
fn charged(times: u64, work: impl FnOnce()) {
    let started_ns = clock_ns(CLOCK_THREAD_CPUTIME_ID as i32);
    work();
    let spent_ns = clock_ns(CLOCK_THREAD_CPUTIME_ID as i32).abs_diff(started_ns);
    board().spent_ns.fetch_add(spent_ns * times, Relaxed);
}

/// The first process calls this, before the filter forbids it. A process with no store declines every visit.
pub fn open_store() {
    set_names("", b"tidelock");
    let open = |file: u16| {
        let engines = &board().files[usize::from(file)];
        let fd = Some(engines.load(Relaxed)).filter(|&fd| fd > 0);
        let own = fd.and_then(|fd| linux::open_engines_file(fd, O_RDONLY));
        if own.is_none() {
            engines.store(0, Relaxed);
        }
        own
    };
    let Some(store) = open(Slot::IN_STORE) else { return };
    // A pack's memory files get the next descriptors, and must get the same ones when it is restored.
    let snapshot = open(Slot::IN_SNAPSHOT).or_else(|| open(Slot::IN_STORE));
    state().files.set(snapshot.map(|snapshot| [store, snapshot]));
}

/// Notes what the process is about to run, in case the run has to say who took its memory.
pub fn set_names(host: &str, path: &[u8]) {
    // A pack's other guests go on, and no pack forks.
    let lost_zero_pages =
        if crate::pack::is_packed() { state().past.get().lost_zero_pages } else { 0 };
    state().past.set(stores::Past { has_forked: false, lost_zero_pages });
    let padded = |name: &[u8]| core::array::from_fn(|index| name.get(index).copied().unwrap_or(0));
    let program = path.rsplit(|&byte| byte == b'/').next().unwrap_or(path);
    state().names.set(match crate::pack::is_packed() {
        true => Names { host: [0; _], program: padded(b"packed hosts") },
        false => Names { host: padded(host.as_bytes()), program: padded(program) },
    });
}

pub fn names() -> &'static Cell<Names> {
    &state().names
}

/// Shows `visit` each run of the process's private `pages` that is parked.
pub fn for_each_parked(pages: Range<u64>, visit: impl FnMut(Range<u64>)) {
    unvisited(|| List::own().runs(pages).map(list::pages_of).for_each(visit));
}

pub fn list_length() -> u32 {
    state().header.get().length
}

/// Returns whether the signal was for a parked page, which is now back.
pub fn catch(info: &SignalInfo, context: &SignalContext) -> bool {
    if info.signal as u32 != SIGSEGV || info.code as u32 != SEGV_ACCERR {
        return false;
    }
    let page = info.address - info.address % PAGE_BYTES;
    let is_fetch = context.error_code & Exception::FETCH != 0;
    let is_back = unvisited(|| List::own().fault(page) || !is_fetch && shared_heap::fault(page));
    if is_back {
        wait_for_room();
    }
    is_back
}

/// Waits while the engine makes room. A process that grows soon calls this: at a tick, a fault or a new mapping.
pub fn wait_for_room() {
    if state().files.get().is_none()
        || state().is_busy.load(Relaxed)
        || state().is_waiting.swap(true, Relaxed)
    {
        return;
    }
    while let held @ 1.. = board().is_holding.load(Acquire) {
        // SAFETY: it only reads the word.
        let _look_again = unsafe { attempt!(futex, board().is_holding.as_ptr(), FUTEX_WAIT, held) };
    }
    state().is_waiting.store(false, Relaxed);
}

/// The process is about to exit, and will touch no parked page again.
pub fn leave() {
    state().is_busy.store(true, SeqCst);
    visit::count_holder(-1);
}
