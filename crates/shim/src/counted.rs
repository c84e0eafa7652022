//! Counted execution: this process's guest runs from the translator's code cache. A native
//! guest's [`generated`] code uses the same cache.
//!
//! The frame always holds the guest's own registers while the shim runs, and every way back is
//! through [`resume`]. So the kernel never sees an address in the cache.

use core::cell::{Cell, RefCell, RefMut};
use core::ops::Range;

use linux_raw_sys::general::*;
use tidelock_kernel::platform::{CpuState, Exception, Registers};
use tidelock_kernel::{Platform, Trap};
use tidelock_protocol::counted::CodePage;
use tidelock_protocol::debug::Cause;
use tidelock_protocol::layout::{
    CODE_CACHE, COMPUTATION_ENTRY, DECODER_TABLES, INSTRUCTION_ENTRY, PAGE_BYTES, SHIM,
    SYSCALL_ENTRY, USER_END,
};
use tidelock_protocol::profile::Cost;
use tidelock_translate::{Alias, Process, REGION_BYTES, Stop, Translator};
use xxhash_rust::xxh3::xxh3_64;

use crate::linux::{self, real};
use crate::place::PIECE_BYTES;
use crate::platform::RealPlatform;
use crate::process::this;
use crate::trap::{self, SignalContext, SignalInfo};
use crate::{
    cause, debug, disturb, far_return, gate, generated, heap, host, pack, place, profiler,
};

/// The piece after the translator's region holds this. Like the region it is private, so that a
/// forked child has its own.
struct State {
    translator: RefCell<Translator>,
    flushes: Cell<disturb::Flushes>,
    /// The kernel's, when the translator was last told of an alias.
    alias_epoch: Cell<Option<u64>>,
    ways_back: [Cell<u32>; 1024],
}

const STATE: u64 = CODE_CACHE + REGION_BYTES;
const MAPPING: Range<u64> = CODE_CACHE..CODE_CACHE + REGION_BYTES + PIECE_BYTES;
const _: () = assert!(size_of::<State>() <= PIECE_BYTES as usize);

#[inline(always)]
pub fn is_on() -> bool {
    this().is_counted.get()
}

pub fn is_in_cache(address: u64) -> bool {
    place::range(MAPPING).contains(&address)
}

fn state() -> &'static State {
    assert!(this().has_code_cache.get());
    // SAFETY: `start` has written it, and no reference is kept across a visit to the kernel.
    unsafe { &*(place::at(STATE) as *const State) }
}

/// The entry for `address` in a hash table of the places from which a thread has gone on in place, and then faulted.
pub fn way_back(address: u32) -> &'static Cell<u32> {
    &state().ways_back[(address ^ address >> 10) as usize % state().ways_back.len()]
}

pub fn translator() -> RefMut<'static, Translator> {
    state().translator.borrow_mut()
}

/// Whether a signal has interrupted the shim on its way into a native guest's cache, or out of it.
pub fn is_translating() -> bool {
    this().is_translated.get() && !is_on()
}

/// Builds the decoder's tables. Hosts that are forked afterwards all share that copy.
pub fn prepare() {
    if !this().has_decoder_tables.replace(true) {
        let place = place::range(DECODER_TABLES);
        heap::allocate_for_good(place, tidelock_translate::build_decoder_tables);
    }
}

/// The program in this address space, or the next if it is empty, is to be counted.
pub fn start() {
    if this().has_code_cache.get() && !translator().is_counted() {
        before_change(&(0..USER_END));
        discard_cache();
    }
    this().is_counted.set(true);
    start_translating();
    state().flushes.set(disturb::Flushes::new());
}

/// The guest in the frame is to go on in the cache.
pub fn start_translating() {
    this().is_translated.set(true);
    if this().has_code_cache.replace(true) {
        return;
    }
    prepare();
    // SAFETY: nothing else uses these addresses, and they are aligned far beyond what is needed.
    // [`place::open_piece`] lets the writes through.
    unsafe {
        linux::map(place::range(MAPPING), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        let translator =
            Translator::new(place::at(CODE_CACHE), gate::cache_entry as *const () as u64, is_on());
        let flushes = Cell::new(disturb::Flushes::new());
        (place::at(STATE) as *mut State).write(State {
            translator: RefCell::new(translator),
            flushes,
            alias_epoch: Cell::new(None),
            ways_back: [const { Cell::new(0) }; _],
        });
    }
}

/// Gives back the memory of a native guest's cache, if metering has filled so many `percent` of it. No thread is in the cache.
pub fn drop_metered_cache(percent: usize) -> bool {
    let is_dropped = this().has_code_cache.get() && translator().is_worth_dropping(percent);
    if is_dropped {
        before_change(&(0..USER_END));
        discard_cache();
    }
    is_dropped
}

/// The address space is about to be emptied. Its cache may stay, for the next program.
pub fn end_program() {
    this().stays.set(generated::Stays::NONE);
    this().calls_to_stay.set(0);
    this().is_translated.set(false);
    if this().is_counted.take() && !translator().end_program(&mut RealPlatform) {
        discard_cache();
    }
}

/// The address space is empty.
pub fn discard_cache() {
    this().is_translated.set(false);
    this().is_counted.set(false);
    if this().has_code_cache.take() {
        // SAFETY: no thread is in the cache, and nothing refers to it.
        unsafe { real!(munmap, place::at(MAPPING.start), MAPPING.end - MAPPING.start) };
    }
}

/// The kernel is about to change the mapping of these pages.
#[inline]
pub fn before_change(pages: &Range<u64>) {
    if this().has_code_cache.get() {
        translator().invalidate(pages.clone(), &mut RealPlatform);
    }
}

/// A debugger has set a breakpoint.
pub fn flush() {
    if this().has_code_cache.get() {
        translator().flush();
    }
}

pub fn step_for_debugger() {
    translator().step_for_debugger();
}

pub fn registers() -> Registers {
    // SAFETY: the frame is ours until we return to the gate.
    unsafe { *gate::registers() }
}

pub fn set_registers(registers: Registers) {
    // SAFETY: as above.
    unsafe { gate::registers().write(registers) };
}

/// The gate calls this when the cache has been left.
pub extern "C" fn on_exit() {
    let mut registers = registers();
    registers.flags = gate::normal_flags(registers.flags);
    let stop = translator().leave(&mut registers, &mut RealPlatform);
    set_registers(registers);
    if let Some(stop) = stop.or_else(|| generated::is_awaited().then_some(Stop::Declined)) {
        serve(stop);
    }
}

/// The gate calls this to learn where the guest in the frame goes on.
pub extern "C" fn resume() -> u64 {
    // While the kernel is served, this real process may be given to a program that isn't counted.
    while this().is_translated.get() {
        if !translator().is_in_slice() {
            let slice = host::kernel().start_slice();
            translator().start_slice(slice);
        }
        if disturb::is_on() && disturb::Flushes::is_due(&state().flushes) {
            flush();
        }
        if state().alias_epoch.get().is_some_and(|epoch| epoch != host::kernel().alias_epoch()) {
            state().alias_epoch.set(None);
            translator().invalidate_shared(&mut RealPlatform);
        }
        let entry = translator().enter(&registers(), &mut RealPlatform);
        match entry {
            Ok(address) => return address,
            Err(stop) => serve(stop),
        }
    }
    registers().rip
}

/// Tells the kernel of the work that the thread in the frame has done.
pub fn end_slice() {
    let work = translator().end_slice(&registers());
    host::kernel().add_work(work);
}

/// What `syscall` does to the registers, if the instruction after it is at `next`.
pub fn after_syscall(registers: Registers, next: u64) -> Registers {
    Registers { rip: next, rcx: next, r11: registers.flags, ..registers }
}

/// A program that began natively keeps its vDSO and its trampolines, which jump to the shim. Returns the
/// instruction that such a jump stands for.
fn site_of_jump(stop: Stop) -> Option<u64> {
    let Registers { rcx, rdx, .. } = registers();
    match stop {
        Stop::NotExecutable { address: SYSCALL_ENTRY } => Some(rcx.wrapping_sub(2)),
        Stop::NotExecutable { address: INSTRUCTION_ENTRY } => Some(rdx),
        _ => None,
    }
    .filter(|&site| site < USER_END && !SHIM.contains(&site))
}

fn serve(stop: Stop) {
    if matches!(stop, Stop::SliceOver { .. }) {
        crate::displaced::finish_way_to_computation();
    }
    if !is_on() {
        return generated::serve(stop);
    }
    if stop == (Stop::NotExecutable { address: COMPUTATION_ENTRY }) {
        crate::displaced::finish_way_to_computation();
        if registers().rip != COMPUTATION_ENTRY {
            return;
        }
    }
    if let Some(rip) = site_of_jump(stop) {
        return set_registers(Registers { rip, ..registers() });
    }
    if !matches!(stop, Stop::Breakpoint | Stop::Stepped) {
        end_slice();
    }
    let mut registers = registers();
    let trap = match stop {
        Stop::Breakpoint => return debug::halt(Cause::Breakpoint),
        Stop::Stepped => return debug::halt(Cause::Stepped),
        Stop::Syscall { .. } | Stop::Emulated if !host::kernel().catch_up() => Trap::Working,
        Stop::Syscall { next } => {
            registers = after_syscall(registers, next);
            Trap::Syscall
        }
        Stop::Emulated | Stop::BadTarget => Trap::Exception(Exception::PROTECTION_FAULT),
        Stop::FarBranch => take_far_branch(&mut registers),
        Stop::TrapFlag => Trap::Untranslatable("trap flag"),
        Stop::OverlongShift => Trap::Untranslatable("16-bit shld or shrd by more than 16"),
        Stop::LongInvalid => cause::LONG_INVALID,
        Stop::Doubtful | Stop::Declined => unreachable!("a counted guest runs only in the cache"),
        Stop::NotExecutable { address } => cause::of_fetch(address, &mut registers),
        Stop::SliceOver { update } => Trap::SliceOver { update },
        Stop::Cycle(cycle) => Trap::Cycle(cycle),
    };
    set_registers(registers);
    host::serve_cold(trap);
}

fn take_far_branch(registers: &mut Registers) -> Trap {
    let Some(after) = far_return::emulate(*registers) else {
        return Trap::Untranslatable("far branch");
    };
    *registers = after;
    host::kernel().add_work(far_return::WORK);
    Trap::SliceOver { update: None }
}

/// Makes a signal from the cache the guest's own. Returns true if the signal was a write to a page that the
/// translator watches, which will now work. Doesn't return if that write needs a new translation.
pub fn on_signal(info: &mut SignalInfo, context: &mut SignalContext) -> bool {
    let (is_write, rip) = (info.is_write(context), context.registers.rip);
    let admit_store = || is_write && translator().admit_store(info.address, &mut RealPlatform);
    if !is_in_cache(rip) {
        return this().has_code_cache.get() && admit_store();
    }
    if generated::catch_ending(info, context) {
        return true;
    }
    // A string instruction may have overwritten itself by now, so it must not be decoded again.
    if is_write && translator().may_be_overwritten(rip) && admit_store() {
        return true;
    }
    translator().recover(&mut context.registers);
    if info.address == rip {
        info.address = context.registers.rip;
    }
    if is_write && translator().let_write(info.address, &mut RealPlatform) {
        extern "C" fn go_straight_on() {}
        trap::go_in(context, go_straight_on);
    }
    if !is_on() {
        generated::leave(&context.registers);
    }
    false
}

// SAFETY: the kernel answers only for pages that are really mapped, and changes their mapping only
// through `Platform`, whose methods call `before_change`.
unsafe impl Process for RealPlatform {
    fn code_page(&mut self, page: u64) -> Option<CodePage> {
        if !is_on() {
            return host::kernel().native_code_page(page);
        }
        let (kind, needs_copy) = host::kernel().code_page(page)?;
        if needs_copy {
            self.set_writable(page, true);
            // SAFETY: the page is the guest's, and its byte stays as it was.
            unsafe { (page as *mut u8).write_volatile((page as *const u8).read_volatile()) };
            self.set_writable(page, kind.is_writable);
        }
        Some(kind)
    }

    fn sole_alias(&mut self, page: u64) -> Option<Alias> {
        // A pack's cache serves many hosts, each with its own epoch.
        let (page, is_writable) = host::kernel().sole_alias(page).filter(|_| !pack::is_packed())?;
        state().alias_epoch.update(|epoch| epoch.or(Some(host::kernel().alias_epoch())));
        Some(Alias { page, is_writable })
    }

    fn set_writable(&mut self, page: u64, is_writable: bool) {
        let protection = PROT_READ | if is_writable { PROT_WRITE } else { 0 };
        crate::first_stores::protect(page..page + PAGE_BYTES, protection);
    }

    fn wants_block(&mut self, address: u64) -> bool {
        generated::wants_block(address)
    }

    fn count_block(&mut self) {
        profiler::count(Cost::TranslatedBlocks);
    }

    fn notes_coverage(&mut self) -> bool {
        crate::coverage::is_on()
    }

    fn cover(&mut self, addresses: Range<u64>) {
        crate::coverage::note(addresses);
    }

    fn read(&mut self, address: u64, into: &mut [u8]) -> bool {
        Platform::read(self, address, into).is_ok()
    }

    fn segment_bases(&mut self) -> [u64; 2] {
        gate::segment_bases()
    }

    fn has_breakpoint(&mut self, address: u64) -> bool {
        // Native code has them in its bytes.
        is_on() && host::kernel().has_breakpoint(host::here(), address)
    }

    fn hash_of_vectors(&mut self) -> u64 {
        let mut state = CpuState::default();
        gate::save_cpu(&mut state);
        gate::load_cpu(&state);
        xxh3_64(&state.xsave) ^ state.extra.map_or(0, |extra| xxh3_64(&*extra))
    }
}
