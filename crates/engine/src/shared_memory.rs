//! The memory file that the engine shares with all guests: the control block, the catalog of
//! inputs, the world table and the mailboxes. It is sparse, and costs the engine one descriptor and
//! one mapping however many hosts there are.

#![allow(unsafe_code)]

use std::mem::offset_of;
use std::num::NonZeroU32;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::io::Errno;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};
use rustix::thread::futex;
use tidelock_protocol::layout::{
    CATALOG, CONTROL_BLOCK, HUGE_PAGE_BYTES, MAILBOX, PAGE_BYTES, PLACES, WORLD,
};
use tidelock_protocol::lower::{Answer, Catalog, Question};
use tidelock_protocol::mailbox::{
    ControlBlock, Doorbell, Mailbox, Processes, Queue, Setup, TurnReport,
};
use tidelock_protocol::parking::Area;
use tidelock_protocol::profile::{Activity, Cost, TICKS_AT, Ticks};
use tidelock_protocol::{HostId, echo};
use tidelock_protocol::{Span, prefetch};

use crate::allowance::Allowance;
use crate::sampling::Sampler;
use crate::spill::SpillFile;
use crate::{Error, Options, cannot, cores, machine};

pub struct SharedMemory {
    file: OwnedFd,
    start: NonNull<u8>,
    bytes: usize,
    mailboxes: u32,
    pub processes: Processes,
    /// The control block's, where no wild write can change it.
    pub place: u64,
    catalog_writer: Mutex<()>,
    /// Parking takes this for itself, and the errands of snapshots share it.
    pub parking_turn: RwLock<()>,
    pub allowance: Allowance,
    pub sampler: Sampler,
    pub spill_file: SpillFile,
}

// SAFETY: it hands out atomics, and mailboxes only against their keys.
unsafe impl Sync for SharedMemory {}
// SAFETY: any thread may unmap it.
unsafe impl Send for SharedMemory {}

/// The right to use a mailbox, and to give its host a turn.
pub struct MailboxKey(Doorbell);

impl MailboxKey {
    /// The caller sees to it that only one thread has a key to a mailbox: an unpacked host keeps its
    /// key under a lock, and a pack's are only ever made by the worker that runs the pack.
    pub fn new(mailbox: Doorbell) -> Self {
        Self(mailbox)
    }
}

impl SharedMemory {
    pub fn new(
        world: &[u8],
        processes: Processes,
        options: Options,
        scratch_folder: &Path,
        forks_for_each_host: bool,
    ) -> Result<Self, Error> {
        let mailboxes = processes.mailboxes();
        if mailboxes as usize + 2 * options.workers > ControlBlock::DOORBELLS
            || world.len() as u64 > WORLD.bytes
        {
            let (most, mib) = (ControlBlock::DOORBELLS, WORLD.bytes >> 20);
            let limit = format!(
                "a run has at most {most} hosts, less two a worker, and {mib} MiB of routes, plans and faults"
            );
            return Err(Error::Machine(limit));
        }
        let area_offset = MAILBOX.offset + u64::from(mailboxes) * MAILBOX.bytes;
        let bytes = area_offset as usize + size_of::<Area>();
        let spill_file = SpillFile::new(scratch_folder)?;
        let file = memfd_create("tidelock-run", MemfdFlags::CLOEXEC)
            .map_err(cannot("make shared memory"))?;
        ftruncate(&file, bytes as u64).map_err(cannot("size shared memory (see `ulimit -f`)"))?;
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::NORESERVE);
        // SAFETY: a new mapping, at an address of the kernel's choosing.
        let start = unsafe { mmap(std::ptr::null_mut(), bytes, access, flags, &file, 0) };
        let start = start.map_err(cannot("map shared memory (see `ulimit -v`)"))?;
        let start = NonNull::new(start.cast()).expect("nothing is mapped at zero");
        let mut shared = Self {
            file,
            start,
            bytes,
            mailboxes,
            processes,
            place: 0,
            sampler: Sampler::default(),
            catalog_writer: Mutex::new(()),
            parking_turn: RwLock::new(()),
            allowance: Allowance::new(),
            spill_file,
        };
        let setup = Setup {
            world_bytes: world.len() as u64,
            processes,
            workers: options.workers as u32,
            engine_pid: std::process::id(),
            keeps_payloads: options.keeps_payloads,
            records_only_events: options.records_only_events,
            shows_accesses: options.shows_accesses,
            notes_coverage: options.notes_coverage,
            follows_output: options.follows_output,
            uses_fast_path: options.uses_fast_path,
            uses_cpuid_faulting: options.uses_cpuid_faulting,
            runs_code_in_place: options.runs_code_in_place,
            merges_pages: options.merges_pages,
            is_profiled: options.is_profiled,
            is_disturbed: options.is_disturbed,
            forks_for_each_host,
            jiffy: machine::jiffy(),
            cpu_budget: options
                .cpu_budget
                .as_nanos()
                .try_into()
                .map_or(Span::MAX, Span::from_nanos),
        };
        // SAFETY: both fit their regions, which nobody else has seen yet.
        unsafe {
            (*shared.at::<ControlBlock>(CONTROL_BLOCK.offset)).setup = setup;
            shared.at::<u8>(WORLD.offset).copy_from_nonoverlapping(world.as_ptr(), world.len());
        }
        shared
            .control_block()
            .spare_processes
            .store(machine::share_of_processes(processes.count() as usize), Relaxed);
        (0..processes.count()).for_each(|number| shared.mark_unborn(processes.doorbell(number)));
        shared.control_block().parking.area_offset.store(area_offset, Relaxed);
        let hosts = crate::world_in(world)?.host_count();
        shared.spill_file.open_account(&shared.control_block().spill, options, hosts);
        shared.set_place(fastrand::u64(PLACES) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES);
        Ok(shared)
    }

    /// No guest has been launched yet.
    pub fn set_place(&mut self, place: u64) {
        self.place = place;
        self.control_block().place.store(place, Relaxed);
    }

    fn at<T>(&self, offset: u64) -> *mut T {
        self.start.as_ptr().wrapping_add(offset as usize).cast()
    }

    /// So many bytes into a mailbox.
    fn in_mailbox<T>(&self, mailbox: Doorbell, offset: u64) -> *mut T {
        assert!(mailbox.0 < self.mailboxes);
        self.at(MAILBOX.offset + u64::from(mailbox.0) * MAILBOX.bytes + offset)
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    pub fn control_block(&self) -> &ControlBlock {
        // SAFETY: it is in the mapping, and what changes in it is atomic.
        unsafe { &*self.at(CONTROL_BLOCK.offset) }
    }

    /// It is the end of the file.
    pub fn parking_area(&self) -> *mut Area {
        self.at((self.bytes - size_of::<Area>()) as u64)
    }

    pub fn add_to_catalog(&self, question: Question, path: &[u8], answer: Answer) {
        let _one_at_a_time = self.catalog_writer.lock();
        self.catalog().insert(question, path, answer);
    }

    fn catalog(&self) -> Catalog<'_> {
        let words = CATALOG.bytes as usize / size_of::<AtomicU64>();
        // SAFETY: it is in the mapping, and all atomics.
        Catalog::new(unsafe { std::slice::from_raw_parts(self.at(CATALOG.offset), words) })
    }

    /// Only while it is not the host's turn, and to be let go of before any doorbell is rung.
    pub fn mailbox<'a>(&'a self, key: &'a mut MailboxKey) -> &'a mut Mailbox {
        // SAFETY: it is in the mapping, and any bytes are a mailbox. The key keeps other workers
        // out, and the host sleeps.
        unsafe { &mut *self.in_mailbox(key.0, 0) }
    }

    /// Frees the pages that a mailbox's queues have used and don't use now.
    pub fn trim_mailbox(&self, key: &mut MailboxKey) {
        let Mailbox { inbox, outbox, records, echo, part, .. } = self.mailbox(key);
        for room in [inbox.room(), outbox.room(), records.room(), echo.room(), part.room()] {
            let page_bytes = PAGE_BYTES as usize;
            let skipped = room.as_ptr().align_offset(page_bytes).min(room.len());
            let pages = &mut room[skipped..];
            let bytes = pages.len() - pages.len() % page_bytes;
            // SAFETY: it only turns bytes of the slice into zeros.
            let _only_costs_memory =
                unsafe { madvise(pages.as_mut_ptr().cast(), bytes, Advice::LinuxRemove) };
        }
    }

    /// The start of each of the mailbox's parts that every turn uses.
    pub fn prefetch_mailbox(&self, mailbox: Doorbell) {
        for part in [0, offset_of!(Mailbox, outbox)] {
            prefetch::bytes(self.in_mailbox::<u8>(mailbox, part as u64), 2 * prefetch::LINE_BYTES);
        }
    }

    pub fn prefetch_inbox(&self, mailbox: Doorbell, bytes: usize) {
        prefetch::bytes(self.in_mailbox::<u8>(mailbox, 0), offset_of!(Mailbox, inbox) + bytes);
    }

    /// The ticks that have been counted there since the last call.
    pub fn take_ticks(&self, mailbox: Doorbell) -> [u32; Activity::COUNT] {
        // SAFETY: it is in the mapping, and all atomics.
        let ticks = unsafe { &*self.in_mailbox::<Ticks>(mailbox, TICKS_AT) };
        ticks.each_ref().map(|count| count.swap(0, AcqRel))
    }

    /// The sums of the guests' tallies, by [`Cost`].
    pub fn costs(&self) -> [u64; Cost::NAMES.len()] {
        let tallies = &self.control_block().tallies;
        std::array::from_fn(|cost| {
            tallies.iter().map(|tally| tally.0[cost].load(Relaxed)).fold(0, u64::saturating_add)
        })
    }

    pub fn doorbell_of_worker(&self, worker: usize) -> Doorbell {
        self.processes.worker(worker as u32)
    }

    fn word(&self, doorbell: Doorbell) -> &AtomicU32 {
        &self.control_block().doorbells[doorbell.0 as usize]
    }

    /// Has the next ring of `doorbell` make a real process for it.
    pub fn mark_unborn(&self, doorbell: Doorbell) {
        self.word(doorbell).store(Doorbell::UNBORN, Relaxed);
    }

    /// Rings `doorbell` on behalf of a `worker`.
    pub fn ring(&self, doorbell: Doorbell, worker: Doorbell) {
        let ring = |word: &AtomicU32, value| {
            let old_value = word.swap(value, AcqRel);
            futex::wake(word, futex::Flags::empty(), 1).expect("the doorbell is mapped");
            old_value
        };
        if ring(self.word(doorbell), worker.ring()) == Doorbell::UNBORN {
            ring(self.word(worker.forker()), doorbell.ring());
        }
    }

    /// Waits until the `worker`'s forker has started, and confines it to `cpu`. The caller must then look
    /// whether the run was aborted, since that ends the wait too. Returns the forker's process id.
    pub fn meet_forker(&self, worker: Doorbell, cpu: usize) -> u32 {
        let pid = self.wait_until(worker, Duration::MAX).map_or(0, Doorbell::ring);
        cores::pin_guest(pid, cpu);
        pid
    }

    /// Sleeps until `doorbell` is rung, and returns the doorbell of whoever rang it. Returns `None` when the
    /// [wall clock](crate::traps::wall_clock) comes to `deadline` first.
    pub fn wait_until(&self, doorbell: Doorbell, deadline: Duration) -> Option<Doorbell> {
        let (word, deadline) = (self.word(doorbell), deadline.try_into().ok());
        loop {
            if let Some(ringer) = word.swap(0, Acquire).checked_sub(1) {
                return Some(Doorbell(ringer));
            }
            let (flags, anybody) = (futex::Flags::empty(), NonZeroU32::MAX);
            if futex::wait_bitset(word, flags, 0, deadline.as_ref(), anybody)
                == Err(Errno::TIMEDOUT)
            {
                return None;
            }
        }
    }

    /// A word of a mailbox that may be used during the host's turn.
    fn live_word(&self, mailbox: Doorbell, offset: usize) -> &AtomicU32 {
        // SAFETY: it is in the mapping and aligned, and the host writes it with one store.
        unsafe { &*self.in_mailbox(mailbox, offset as u64) }
    }

    pub fn beats(&self, mailbox: Doorbell) -> &AtomicU32 {
        self.live_word(mailbox, offset_of!(Mailbox, beats))
    }

    pub fn running_process(&self, mailbox: Doorbell) -> u32 {
        self.live_word(mailbox, offset_of!(Mailbox, report.pid)).load(Relaxed)
    }

    /// Returns the host whose turn it is at `mailbox`, and a copy of its latest output. That may be torn.
    pub fn peek_at_output(&self, mailbox: Doorbell) -> (HostId, Queue<{ echo::QUEUE_BYTES }>) {
        let host = self.live_word(mailbox, offset_of!(Mailbox, command.host)).load(Relaxed);
        let words: [u32; size_of::<Queue<{ echo::QUEUE_BYTES }>>() / 4] =
            std::array::from_fn(|word| {
                self.live_word(mailbox, offset_of!(Mailbox, echo) + 4 * word).load(Relaxed)
            });
        // SAFETY: any bytes are a queue.
        (HostId(host), unsafe { std::mem::transmute::<[u32; _], Queue<_>>(words) })
    }

    pub fn is_turn_over(&self, mailbox: Doorbell) -> bool {
        let status = self.live_word(mailbox, offset_of!(Mailbox, report.status)).load(Relaxed);
        matches!(status, TurnReport::PAUSED | TurnReport::STOPPED)
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: every borrow of the mapping has ended.
        let _already_gone = unsafe { munmap(self.start.as_ptr().cast(), self.bytes) };
    }
}
