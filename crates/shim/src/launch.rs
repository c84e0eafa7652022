//! From the one process that the engine starts to a process for each host, or for each pack.
//!
//! The first process rids itself of all that the real kernel gave it, arms the traps, and makes a
//! forker for each worker. Forking is cheaper than `execve`, and keeps the traps and the filter.

use alloc::boxed::Box;
use core::ops::Range;
use core::sync::atomic::Ordering::Relaxed;

use linux_raw_sys::general::*;
use linux_raw_sys::prctl::{PR_SET_NAME, PR_SET_THP_DISABLE, PR_SET_TSC, PR_TSC_SIGSEGV};
use tidelock_protocol::layout::*;
use tidelock_protocol::mailbox::{Doorbell, Processes};
use tidelock_protocol::world::World;

use crate::doorbell::{self, control_block};
use crate::linux::{self, attempt, real};
use crate::pack::Pack;
use crate::process::this;
use crate::{counted, extended_state, filter, gate, heap, host, mailbox, parking, place, trap};

const ARCH_SET_CPUID: u32 = 0x1012;
/// Enough to repay the copy into huge pages.
const MANY_HOSTS: usize = 64;
/// What is looked up for every packet is at the start of the world.
const HOT_WORLD_BYTES: u64 = 2 * HUGE_PAGE_BYTES;

// SAFETY: `shim.ld` defines them, and only their addresses are used.
unsafe extern "C" {
    static code_end: u8;
    static data_end: u8;
    static fence_count: u8;
}

/// Returns, in each of the processes, when a guest is to run.
pub extern "C" fn launch() {
    assert_eq!(gate::syscall_entry as *const () as u64, SYSCALL_ENTRY);
    assert!(&raw const code_end as u64 <= SHIM.start + CODE_BYTES);
    assert_eq!(&raw const fence_count as u64, FENCE_COUNT);
    #[cfg(feature = "counting")]
    crate::counters::share();
    leave_the_machine_behind();
    volunteer_for_the_oom_killer();
    map(CONTROL_BLOCK, PROT_READ | PROT_WRITE);
    map(CATALOG, PROT_NONE);
    // Every host reads the first piece, and would otherwise take a signal for it.
    map(Region { bytes: place::PIECE_BYTES, ..CATALOG }, PROT_READ);
    linux::die_with_engine();
    let setup = control_block().setup;
    let world_at = place::at(WORLD.offsets().start);
    map(Region { bytes: setup.world_bytes, ..WORLD }, PROT_READ);
    // SAFETY: the engine wrote the world before it started us, and never changes it.
    let world =
        unsafe { core::slice::from_raw_parts(world_at as *const u8, setup.world_bytes as usize) };
    let world = World::new(world).expect("the engine has checked the world");
    let is_large = world.host_count() >= MANY_HOSTS;
    // Even one host's guests may fork thousands of times. The code that they use most comes first.
    let hot_end = if is_large { &raw const code_end as u64 } else { SHIM.start + HUGE_PAGE_BYTES };
    // Counters lie right behind the code, and must stay shared.
    if !cfg!(feature = "counting") {
        use_huge_pages(SHIM.start..hot_end, PROT_READ | PROT_EXEC);
    }
    if is_large {
        use_huge_pages(world_at..world_at + setup.world_bytes.min(HOT_WORLD_BYTES), PROT_READ);
    }
    // Any program may enter a page in doubt, and would then build half a megabyte of tables for itself.
    if is_large || world.has_counted_process() {
        counted::prepare();
    }
    extended_state::detect();
    parking::open_store();
    crate::memory_file::open_spill_file();
    arm_traps();

    let doorbell = serve_as_forker(fork_for_each(0..setup.workers));
    let is_pack = setup.processes.pack_at(doorbell).is_some();
    open_mailboxes(doorbell, is_pack);
    mailbox::wait_for_turn();

    map_heap(is_pack);
    if mailbox::command().errand != 0 {
        return crate::snapshot::rebuild(world, is_pack);
    }
    // SAFETY: it is mapped, and nothing has been allocated yet.
    unsafe { heap::create() };
    if is_pack {
        let pack = Box::leak(Box::new(Pack::new(world)));
        this().pack.set(Some(pack));
        // They are nobody's yet.
        this().are_registers_saved.set(true);
        pack.enter_host();
    } else {
        parking::shared_heap::hold();
        host::boot(world, mailbox::command().host);
    }
    host::start_timers();
    host::go_on();
}

/// Afterwards nothing is mapped but the shim: no stack, no environment, no vDSO. Nor is any
/// descriptor open that the engine has inherited.
fn leave_the_machine_behind() {
    let no_core_files = rlimit64 { rlim_cur: 0, rlim_max: 0 };
    let priority = 0_i32;
    let unused = (&raw const data_end as u64).next_multiple_of(PAGE_BYTES);
    // SAFETY: the shim is on its own stack, and the calls read only their arguments.
    unsafe {
        real!(munmap, 0, SHIM.start);
        real!(munmap, SHIM.end, USER_END - SHIM.end);
        real!(munmap, unused, FENCE_COUNT / PAGE_BYTES * PAGE_BYTES - unused);
        real!(close_range, MESSAGES_FD + 1, u32::MAX);
        real!(prlimit64, 0, RLIMIT_CORE, &raw const no_core_files);
        real!(prctl, PR_SET_NAME, c"tidelock-guest".as_ptr());
        // A process that is woken then waits for its waker, which is about to sleep.
        let _only_costs_speed = attempt!(sched_setscheduler, 0, SCHED_BATCH, &raw const priority);
    }
}

/// If guests fill the machine's memory, one of them is to be killed, which ends the attempt, and
/// not whichever of the user's other programs is largest. Not every container allows it.
fn volunteer_for_the_oom_killer() {
    // SAFETY: the calls read only their arguments.
    unsafe {
        if let Ok(file) = attempt!(open, c"/proc/self/oom_score_adj".as_ptr(), O_WRONLY) {
            let _only_a_preference = attempt!(write, file, c"1000".as_ptr(), 4);
            real!(close, file);
        }
    }
}

/// Replaces read-only memory by a copy in huge pages, if the machine has any. Every process then
/// inherits it ready mapped, and needs one entry of the TLB for it after a switch, not dozens.
fn use_huge_pages(range: Range<u64>, protection: u32) {
    let bytes = (range.end - range.start).next_multiple_of(HUGE_PAGE_BYTES);
    let copy = place::at(HEAP.start).next_multiple_of(HUGE_PAGE_BYTES);
    // SAFETY: the heap's range is still free. The range has room up to the next huge page, and
    // the move leaves the same bytes in it, so even the running code doesn't notice.
    unsafe {
        linux::map(copy..copy + bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        let _only_costs_speed = attempt!(madvise, copy, bytes, MADV_HUGEPAGE);
        (copy as *mut u8).copy_from(range.start as *const u8, (range.end - range.start) as usize);
        real!(mprotect, copy, bytes, protection);
        real!(mremap, copy, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, range.start);
    }
}

fn arm_traps() {
    trap::install();
    this().wants_traps.set(!control_block().setup.uses_fast_path);
    // SAFETY: they touch no memory, and the shim runs neither instruction.
    unsafe {
        // Further huge pages would cost each of thousands of stacks two megabytes.
        real!(prctl, PR_SET_THP_DISABLE, 0);
        real!(prctl, PR_SET_TSC, PR_TSC_SIGSEGV);
        // Where the processor can't, patching and translation alone catch `cpuid`.
        if control_block().setup.uses_cpuid_faulting {
            _ = attempt!(arch_prctl, ARCH_SET_CPUID, 0);
        }
    }
    filter::install();
}

fn map(region: Region, protection: u32) {
    let pages = place::range(region.offsets());
    // SAFETY: each region has its own place, and is mapped once.
    unsafe { linux::map(pages, protection, MAP_SHARED, RUN_FD, region.offset) };
}

fn open_mailboxes(doorbell: Doorbell, is_pack: bool) {
    let (from_place, count) = match is_pack {
        true => (PACK_MAILBOXES, Processes::MAILBOXES_PER_PACK.into()),
        false => (MAILBOX.offsets().start, 1),
    };
    let address = place::at(from_place);
    let pages = address..address + count * MAILBOX.bytes;
    let offset = MAILBOX.offset + u64::from(doorbell.0) * MAILBOX.bytes;
    // SAFETY: the range is free, and is mapped once.
    unsafe {
        linux::map(pages, PROT_READ | PROT_WRITE, MAP_SHARED, RUN_FD, offset);
        mailbox::introduce(doorbell, address);
    }
}

fn fork_for_each(mut share: Range<u32>) -> u32 {
    while share.len() > 1 {
        let middle = share.start.midpoint(share.end);
        match linux::fork() {
            Some(_) => share.end = middle,
            None => share.start = middle,
        }
    }
    share.start
}

/// Returns in each new process, with its doorbell.
fn serve_as_forker(worker: u32) -> Doorbell {
    const DISMISSED: u32 = u32::MAX;
    let (control, setup) = (control_block(), control_block().setup);
    let forker_of = |worker| doorbell::shared(setup.processes.worker(worker).forker());
    let count_time = || {
        let spent_ns = linux::clock_ns(CLOCK_THREAD_CPUTIME_ID as i32);
        control.forking_ns.fetch_add(spent_ns as u64, Relaxed);
    };
    doorbell::ring(doorbell::shared(setup.processes.worker(worker)), linux::own_pid());
    loop {
        let wanted = match doorbell::wait(forker_of(worker)) {
            DISMISSED => break,
            ring => Doorbell(ring - 1),
        };
        if !setup.forks_for_each_host
            && control.processes_started.fetch_add(1, Relaxed) + 1 == setup.processes.count()
        {
            (0..setup.workers).for_each(|other| doorbell::ring(forker_of(other), DISMISSED));
            count_time();
            return wanted;
        }
        if linux::fork().is_none() {
            return wanted;
        }
    }
    count_time();
    linux::exit(0)
}

fn map_heap(is_pack: bool) {
    // SAFETY: the heap's range is free.
    unsafe {
        if is_pack {
            linux::map(place::range(HEAP), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            let bytes = HEAP.end - HEAP.start;
            let _only_costs_speed = attempt!(madvise, place::at(HEAP.start), bytes, MADV_HUGEPAGE);
        } else {
            assert_eq!(linux::create_memory_file(), FIRST_MEMORY_FILE_FD);
            linux::map(place::range(HEAP), PROT_NONE, MAP_SHARED, FIRST_MEMORY_FILE_FD, 0);
        }
    }
}
