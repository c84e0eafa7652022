//! The machine, as the kernel may use it.

use core::ops::Range;
use core::sync::atomic::AtomicU64;

use linux_raw_sys::general::*;
use tidelock_kernel::Platform;
use tidelock_kernel::platform::{Backing, BadAddress, CpuState, Outlook, Protection};
use tidelock_protocol::Envelope;
use tidelock_protocol::Instant;
use tidelock_protocol::home::Home;
use tidelock_protocol::layout::{CATALOG, INPUTS_FD, PAGE_BYTES, SHIM, USER_END};
use tidelock_protocol::lower::{Answer, Catalog, Content, Question};
use tidelock_protocol::mailbox::{Obstacle, PART_BYTES};
use tidelock_protocol::record::Stream;
use xxhash_rust::xxh3::Xxh3Default;

use crate::guard;
use crate::linux::{self, attempt, real};
use crate::process::{host, space};
use crate::{bytes, counted, doorbell, gate, mailbox, pack, place, saved_registers, shared_code};

/// A writable mapping of an input is a program's data. Up to this size a dynamic linker writes to
/// nearly every page, so they are copied at once, which saves one or two faults for each.
const DATA_BYTES: u64 = 64 << 10;

pub struct RealPlatform;

/// The length of a range whose mapping is about to change. The shim must have no use for it.
fn guest_bytes(pages: &Range<u64>) -> u64 {
    assert!(pages.end <= SHIM.start || pages.start >= SHIM.end, "{pages:x?} is the shim's");
    counted::before_change(pages);
    pages.end - pages.start
}

fn store() -> i32 {
    let store = host().memory_file.get().unwrap_or_else(linux::create_memory_file);
    host().memory_file.set(Some(store));
    store
}

/// `address` is whichever of `to` and `from` the guest has given.
///
/// # Safety
/// `to` must be the guest's memory, or the caller's own.
#[inline(always)]
unsafe fn copy(address: u64, to: *mut u8, from: *const u8, bytes: usize) -> Result<(), BadAddress> {
    if pack::is_neighbours(address) && bytes > 0 {
        return Err(BadAddress);
    }
    // SAFETY: the caller answers for what is written, and a fault on either side is caught.
    let is_done = bytes == 0 || !unsafe { bytes::guest_copy(to, from, bytes) }.is_null();
    if is_done { Ok(()) } else { Err(BadAddress) }
}

fn read_file(fd: i32, offset: u64, into: &mut [u8]) {
    let mut done = 0;
    while let rest @ [_, ..] = &mut into[done..] {
        // SAFETY: it writes only the slice.
        let read =
            unsafe { real!(pread64, fd, rest.as_mut_ptr(), rest.len(), offset + done as u64) };
        assert!(read > 0, "a read past the end of a memory file");
        done += read;
    }
}

fn catalog() -> Catalog<'static> {
    let words = CATALOG.bytes as usize / size_of::<AtomicU64>();
    let start = place::at(CATALOG.offsets().start);
    // SAFETY: the catalog is mapped for good, and only ever read here. `place::open_piece` lets that through.
    Catalog::new(unsafe { core::slice::from_raw_parts(start as *const _, words) })
}

/// Reads these bytes of the memory file in parts that fit the mailbox.
fn for_each_part(bytes: &Range<u64>, mut remote_call: impl FnMut(&[u8])) {
    let mut buffer = alloc::vec![0; PART_BYTES];
    for start in bytes.clone().step_by(PART_BYTES) {
        let part = &mut buffer[..PART_BYTES.min((bytes.end - start) as usize)];
        read_file(store(), start, part);
        remote_call(part);
    }
}

impl Platform for RealPlatform {
    fn read(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        // SAFETY: it writes only the slice. A source that a guest has aimed at the shim's memory
        // gives it bytes that its own loads could have had.
        unsafe { copy(address, into.as_mut_ptr(), address as *const u8, into.len()) }
    }

    fn write(&self, address: u64, from: &[u8]) -> Result<(), BadAddress> {
        // SAFETY: the kernel writes only where it has found the address to be the guest's.
        unsafe { copy(address, address as *mut u8, from.as_ptr(), from.len()) }
    }

    fn map(&self, pages: Range<u64>, protection: Protection, backing: Backing) {
        guard::lift_all();
        if let Backing::MemoryFile { offset, shared: true } = backing {
            shared_code::before_access(offset);
        }
        let is_data = protection.contains(Protection::WRITE) && guest_bytes(&pages) <= DATA_BYTES;
        let (flags, fd, offset) = match backing {
            Backing::Input { offset } if is_data => (MAP_PRIVATE | MAP_POPULATE, INPUTS_FD, offset),
            Backing::Zero => (MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
            Backing::Input { offset } => (MAP_PRIVATE, INPUTS_FD, offset),
            Backing::MemoryFile { offset, shared: false } => (MAP_PRIVATE, store(), offset),
            Backing::MemoryFile { offset, shared: true } => (MAP_SHARED, store(), offset),
        };
        if guest_bytes(&pages) > 0 {
            pack::admit(&pages);
            // SAFETY: the pages are the guest's.
            unsafe { linux::map(pages, protection.in_effect().bits(), flags, fd, offset) };
        }
    }

    fn unmap(&self, pages: Range<u64>) {
        guard::lift_all();
        let unmap = |pages: Range<u64>| {
            if let bytes @ 1.. = guest_bytes(&pages) {
                // SAFETY: the pages are the guest's.
                unsafe { real!(munmap, pages.start, bytes) };
            }
        };
        if pack::is_packed() { pack::at_home(pages).for_each(unmap) } else { unmap(pages) }
    }

    fn unmap_all(&self) {
        guard::lift_all();
        counted::end_program();
        self.unmap(0..SHIM.start);
        self.unmap(SHIM.end..USER_END);
        space().home.set(None);
    }

    fn will_load(&self, path: &[u8], home: Option<Home>) {
        crate::parking::set_names(host().name, path);
        // A pack's cache serves its other guests too, and has write-protected their code.
        if !counted::is_on() && !pack::is_packed() {
            counted::discard_cache();
        }
        pack::move_into(home);
    }

    fn protect(&self, pages: Range<u64>, protection: Protection) {
        guard::lift_all();
        // SAFETY: the pages are the guest's.
        unsafe { real!(mprotect, pages.start, guest_bytes(&pages), protection.in_effect().bits()) };
    }

    fn move_pages(&self, pages: Range<u64>, to: u64) {
        guard::lift_all();
        let bytes = guest_bytes(&(to..to + guest_bytes(&pages)));
        pack::admit(&(to..to + bytes));
        // SAFETY: both ranges are the guest's.
        let moved = unsafe {
            attempt!(mremap, pages.start, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, to)
        };
        // Before 6.17 Linux moves one of its mappings at a time, and only it knows where they end.
        let half = (bytes / 2) & !(PAGE_BYTES - 1);
        if moved == Err(syscalls::Errno::EFAULT) && half > 0 {
            self.move_pages(pages.start..pages.start + half, to);
            self.move_pages(pages.start + half..pages.end, to + half);
        } else {
            linux::must(syscalls::Sysno::mremap, moved);
        }
    }

    fn discard(&self, pages: Range<u64>) {
        // SAFETY: the pages are the guest's.
        unsafe { real!(madvise, pages.start, guest_bytes(&pages), MADV_DONTNEED) };
    }

    fn start_counting(&self) {
        pack::meet(Obstacle::Counted);
        counted::start();
    }

    fn begin_again_metered(&self, from: Instant) -> ! {
        mailbox::ask_for_metering(from)
    }

    fn ask(&self, question: Question, path: &[u8]) -> Answer {
        catalog().get(question, path).unwrap_or_else(|| mailbox::ask(question, path))
    }

    fn read_input(&self, offset: u64, into: &mut [u8]) {
        read_file(INPUTS_FD, offset, into);
    }

    fn read_memory_file(&self, offset: u64, into: &mut [u8]) {
        read_file(store(), offset, into);
    }

    fn write_memory_file(&self, offset: u64, from: &[u8]) {
        shared_code::before_access(offset);
        let mut done = 0;
        while let rest @ [_, ..] = &from[done..] {
            // SAFETY: it reads only the slice, and the kernel's extents lie beyond the heap.
            done += unsafe {
                real!(pwrite64, store(), rest.as_ptr(), rest.len(), offset + done as u64)
            };
        }
    }

    fn skip_memory_file_hole(&self, offset: u64) -> u64 {
        // SAFETY: it touches no memory, and nothing uses the position that it moves.
        match unsafe { attempt!(lseek, store(), offset, SEEK_DATA) } {
            Ok(data) => data as u64,
            Err(syscalls::Errno::ENXIO) => u64::MAX,
            Err(_) => offset,
        }
    }

    fn patch_memory_file(&self, bytes: Range<u64>) -> Option<Content> {
        // Many hosts unpack the same program, and each runs it many times. Only the first sends it.
        let mut hasher = Xxh3Default::new();
        for_each_part(&bytes, |part| hasher.update(part));
        let known = catalog().get(Question::Content, &Catalog::name_of_program(hasher.digest128()));
        let answer = known.unwrap_or_else(|| {
            for_each_part(&bytes, mailbox::send_part_of_program);
            mailbox::end_program()
        });
        if let Answer::Content(content) = answer { Some(content) } else { None }
    }

    fn erase_memory_file(&self, bytes: Range<u64>) {
        if !bytes.is_empty() {
            shared_code::before_access(bytes.start);
            let punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
            // SAFETY: the kernel's extents lie beyond the heap.
            unsafe { real!(fallocate, store(), punch, bytes.start, bytes.end - bytes.start) };
        }
    }

    fn save_cpu(&self, into: &mut CpuState) {
        saved_registers::restore();
        gate::save_cpu(into);
    }

    fn load_cpu(&self, from: &CpuState) {
        saved_registers::restore();
        gate::load_cpu(from);
    }

    fn outlook(&self) -> Outlook {
        Outlook { horizon: mailbox::horizon(), next_arrival: mailbox::next_arrival() }
    }

    fn take_arrival(&self, receive: &mut dyn FnMut(Envelope, &[u8])) {
        mailbox::take_arrival(receive);
    }

    fn send(&self, envelope: Envelope, packet: &[u8]) {
        mailbox::send(envelope, packet);
    }

    fn record(&self, records: &[u8]) {
        mailbox::record(records);
    }

    fn wants_payloads(&self) -> bool {
        doorbell::control_block().setup.keeps_payloads
    }

    fn wants_accesses(&self) -> bool {
        doorbell::control_block().setup.shows_accesses
    }

    fn echo(&self, at: Instant, process: u32, stream: Stream, text: &[u8]) {
        mailbox::echo(at, process, stream, text);
    }

    fn warn(&self, text: &str) {
        mailbox::warn(text);
    }

    fn give_up(&self, reason: &str) -> ! {
        linux::fail(format_args!("{reason}"))
    }
}
