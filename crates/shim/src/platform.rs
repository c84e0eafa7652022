//! The machine, as the kernel may use it.

use alloc::vec::Vec;
use core::ops::Range;
use core::sync::atomic::AtomicU64;

use linux_raw_sys::general::*;
use tidelock_kernel::Platform;
use tidelock_kernel::platform::{Backing, BadAddress, CpuState, Outlook, Protection, SpareChunks};
use tidelock_protocol::Envelope;
use tidelock_protocol::Instant;
use tidelock_protocol::Span;
use tidelock_protocol::home::Home;
use tidelock_protocol::layout::{CATALOG, INPUTS_FD, PAGE_BYTES, SHIM, USER_END};
use tidelock_protocol::lower::{Answer, Catalog, Content, Question};
use tidelock_protocol::mailbox::{Obstacle, PART_BYTES};
use tidelock_protocol::record::Stream;
use tidelock_protocol::shell::{Message, Reply};
use tidelock_protocol::spill::SpilledPage;
use xxhash_rust::xxh3::Xxh3Default;

use crate::guard;
use crate::linux::{self, attempt, real};
use crate::process::{host, space, this};
use crate::{
    bytes, counted, doorbell, first_stores, gate, mailbox, memory_file, pack, place,
    saved_registers,
};

/// A writable mapping of an input is a program's data. Up to this size a dynamic linker writes to
/// nearly every page, so they are copied at once, which saves one or two faults for each. The copy is
/// anonymous memory, because all mappings of the inputs are in one tree of Linux's, under one lock.
const DATA_BYTES: u64 = 64 << 10;

pub struct RealPlatform;

/// The length of a range whose mapping is about to change. The shim must have no use for it.
fn guest_bytes(pages: &Range<u64>) -> u64 {
    assert!(pages.end <= SHIM.start || pages.start >= SHIM.end, "{pages:x?} is the shim's");
    counted::before_change(pages);
    pages.end - pages.start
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

fn catalog() -> Catalog<'static> {
    let words = CATALOG.bytes as usize / size_of::<AtomicU64>();
    let start = place::at(CATALOG.offsets().start);
    // SAFETY: the catalog is mapped for good, and only ever read here. `place::open_piece` lets that through.
    Catalog::new(unsafe { core::slice::from_raw_parts(start as *const _, words) })
}

impl Platform for RealPlatform {
    fn read(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        // SAFETY: it writes only the slice. A source that a guest has aimed at the shim's memory
        // gives it bytes that its own loads could have had.
        unsafe { copy(address, into.as_mut_ptr(), address as *const u8, into.len()) }
    }

    fn has_data(&self, page: u64) -> bool {
        // SAFETY: it writes nothing, and a fault is caught.
        !pack::is_neighbours(page) && unsafe { bytes::guest_page_has_data(page as *const u8) }
    }

    fn may_have_data(&self, pages: Range<u64>) -> bool {
        crate::parking::stores::may_have_any(pages)
    }

    fn write(&self, address: u64, from: &[u8]) -> Result<(), BadAddress> {
        // SAFETY: the kernel writes only where it has found the address to be the guest's.
        unsafe { copy(address, address as *mut u8, from.as_ptr(), from.len()) }
    }

    fn map(&self, pages: Range<u64>, protection: Protection, backing: Backing) {
        guard::lift_all();
        crate::coverage::before_mapping(&backing);
        let is_data = protection.contains(Protection::WRITE) && guest_bytes(&pages) <= DATA_BYTES;
        let (flags, fd, offset) = match backing {
            Backing::Input { .. } if is_data => (MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0),
            Backing::Zero => (MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
            Backing::Input { offset } => {
                (MAP_PRIVATE, crate::mirrors::file_for(offset, &pages), offset)
            }
            Backing::MemoryFile { offset, shared } => {
                let (fd, offset) = memory_file::locate(offset);
                (if shared { MAP_SHARED } else { MAP_PRIVATE }, fd, offset)
            }
        };
        if guest_bytes(&pages) > 0 {
            pack::admit(&pages);
            let rights = protection.in_effect().bits();
            // SAFETY: the pages are the guest's.
            let call = || unsafe { linux::try_map(pages.clone(), rights, flags, fd, offset) };
            linux::must(syscalls::Sysno::mmap, first_stores::with_room(call));
            first_stores::forget(&pages);
            if let (Backing::Input { offset }, true) = (backing, is_data) {
                let bytes = (pages.end - pages.start) as usize;
                // SAFETY: they have just been mapped as writable, and the guest isn't running.
                let copy =
                    unsafe { core::slice::from_raw_parts_mut(pages.start as *mut u8, bytes) };
                self.read_input(offset, copy);
            }
            first_stores::on_mapping(
                pages,
                protection.in_effect().bits(),
                backing == Backing::Zero,
            );
        }
    }

    fn unmap(&self, pages: Range<u64>) {
        guard::lift_all();
        let unmap = |pages: Range<u64>| {
            if let bytes @ 1.. = guest_bytes(&pages) {
                // SAFETY: the pages are the guest's.
                let call = || unsafe { attempt!(munmap, pages.start, bytes) };
                linux::must(syscalls::Sysno::munmap, first_stores::with_room(call));
                first_stores::forget(&pages);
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
        crate::parking::set_names(host().name.get(), path);
        // A pack's cache serves its other guests too, and has write-protected their code.
        if !counted::is_on() && !pack::is_packed() {
            counted::discard_cache();
        }
        pack::move_into(home);
    }

    fn protect(&self, pages: Range<u64>, protection: Protection) {
        guard::lift_all();
        if guest_bytes(&pages) > 0 {
            first_stores::protect(pages, protection.in_effect().bits());
        }
    }

    fn move_pages(&self, pages: Range<u64>, to: u64) {
        guard::lift_all();
        let bytes = guest_bytes(&(to..to + guest_bytes(&pages)));
        pack::admit(&(to..to + bytes));
        // SAFETY: both ranges are the guest's.
        let moved = first_stores::with_room(|| unsafe {
            attempt!(mremap, pages.start, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, to)
        });
        // Before 6.17 Linux moves one of its mappings at a time, and only it knows where they end.
        let half = (bytes / 2) & !(PAGE_BYTES - 1);
        if moved == Err(syscalls::Errno::EFAULT) && half > 0 {
            self.move_pages(pages.start..pages.start + half, to);
            self.move_pages(pages.start + half..pages.end, to + half);
        } else {
            linux::must(syscalls::Sysno::mremap, moved);
            first_stores::on_move(&pages, to);
        }
    }

    fn discard(&self, pages: Range<u64>) {
        // SAFETY: the pages are the guest's.
        unsafe { real!(madvise, pages.start, guest_bytes(&pages), MADV_DONTNEED) };
        first_stores::on_discard(&pages);
    }

    fn real_cpu_time(&self) -> Span {
        let clock = CLOCK_THREAD_CPUTIME_ID as i32;
        Span::from_nanos(linux::clock_ns(clock).cast_unsigned())
    }

    fn watch_first_stores(&self) {
        first_stores::start();
    }

    fn require_first_stores(&self) {
        if !first_stores::is_on() {
            mailbox::ask_for_first_stores();
        }
    }

    fn may_have_stores(&self, pages: &[Range<u64>], bytes: u64) -> bool {
        first_stores::is_on() || crate::parking::stores::may_reach(pages, bytes)
    }

    fn own_pages(&self, pages: Range<u64>) -> Vec<Range<u64>> {
        first_stores::own_pages(&pages)
    }

    fn is_exclusive(&self, address: u64) -> bool {
        first_stores::is_exclusive(address)
    }

    fn note_stores(&self, pages: Range<u64>) {
        first_stores::note_stores(&pages);
    }

    fn start_counting(&self) {
        pack::meet(Obstacle::Counted);
        if self.runs_code_in_place() {
            mailbox::ask_for_metering(Instant::NEVER)
        }
        counted::start();
    }

    fn begin_again_metered(&self, from: Instant) -> ! {
        mailbox::ask_for_metering(from)
    }

    fn measure_work(&self, question: tidelock_protocol::counted::WorkQuestion) -> Option<u64> {
        mailbox::ask_about_work(question)
    }

    fn ask(&self, question: Question, path: &[u8]) -> Answer {
        catalog().get(question, path).unwrap_or_else(|| mailbox::ask(question, path))
    }

    fn read_input(&self, offset: u64, into: &mut [u8]) {
        linux::read_file(INPUTS_FD, offset, into);
    }

    fn read_memory_file(&self, offset: u64, into: &mut [u8]) {
        memory_file::read(offset, into);
    }

    fn write_memory_file(&self, offset: u64, from: &[u8]) {
        memory_file::write(offset, from);
    }

    fn skip_memory_file_hole(&self, offset: u64) -> u64 {
        memory_file::skip_hole(offset)
    }

    fn erase_memory_file(&self, bytes: Range<u64>) {
        memory_file::erase(bytes);
    }

    fn read_order(&self, request: &[u8]) -> Vec<u8> {
        mailbox::read_order(request)
    }

    fn patch_written(&self, bytes: u64, read: &dyn Fn(u64, &mut [u8])) -> Option<Content> {
        let for_each_part = |visit: &mut dyn FnMut(&[u8])| {
            let mut buffer = alloc::vec![0; PART_BYTES];
            for start in (0..bytes).step_by(PART_BYTES) {
                let part = &mut buffer[..PART_BYTES.min((bytes - start) as usize)];
                read(start, part);
                visit(part);
            }
        };
        // Many hosts unpack the same program, and each runs it many times. Only the first sends it.
        let mut hasher = Xxh3Default::new();
        for_each_part(&mut |part| hasher.update(part));
        let known = catalog().get(Question::Content, &Catalog::name_of_program(hasher.digest128()));
        let answer = known.unwrap_or_else(|| {
            for_each_part(&mut mailbox::send_part_of_program);
            mailbox::end_program()
        });
        if let Answer::Content(content) = answer { Some(content) } else { None }
    }

    fn count_file_bytes(&self, more: i64) {
        memory_file::count_bytes(more);
    }

    fn wants_spill(&self) -> bool {
        memory_file::wants_spill()
    }

    fn spill(&self, pages: &[u8]) -> Vec<Option<SpilledPage>> {
        memory_file::spill(pages)
    }

    fn read_spilled(&self, page: SpilledPage, offset: usize, into: &mut [u8]) {
        memory_file::read_spilled(page, offset, into);
    }

    fn release_spilled(&self, pages: &[SpilledPage]) {
        memory_file::release_spilled(pages);
    }

    fn open_window(&self, bytes: u64) -> Option<u64> {
        memory_file::open_window(bytes)
    }

    fn close_window(&self, bytes: Range<u64>) {
        memory_file::close_window(bytes);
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

    fn wants_only_events(&self) -> bool {
        doorbell::control_block().setup.records_only_events
    }

    fn runs_code_in_place(&self) -> bool {
        doorbell::control_block().setup.runs_code_in_place
    }

    fn wants_payloads(&self) -> bool {
        doorbell::control_block().setup.keeps_payloads
    }

    fn wants_accesses(&self) -> bool {
        doorbell::control_block().setup.shows_accesses
    }

    fn shared_chunks(&self) -> Option<&'static SpareChunks> {
        this().pack.get().map(|pack| &pack.spare_chunks)
    }

    fn echo(&self, at: Instant, process: u32, stream: Stream, text: &[u8]) {
        mailbox::echo(at, process, stream, text);
    }

    fn tell_shell(&self, message: Message<'_>) -> Reply {
        mailbox::tell_shell(message)
    }

    fn warn(&self, text: &str) {
        mailbox::warn(text);
    }

    fn give_up(&self, reason: &str) -> ! {
        linux::fail(format_args!("{reason}"))
    }
}
