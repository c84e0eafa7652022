//! Runs guest code in the test's own process. A signal's handler swaps the whole state of the
//! processor: once to start the guest, and once more at the guest's first fault.

use std::cell::Cell;
use std::ffi::c_void;
use std::ops::Range;
use std::ptr::null_mut;

use iced_x86::Mnemonic;
use libc::*;
use tidelock_protocol::counted::CodePage;
use tidelock_protocol::registers::Registers;
use tidelock_translate::{Alias, Process, REGION_BYTES};
use xxhash_rust::xxh3::xxh3_64;

use crate::program::Program;

const BASE: u64 = 0x1234_0000_0000;
pub const CODE: Range<u64> = BASE..BASE + 0x3000;
/// A second mapping of the code, if the program wants one.
pub const ALIAS: u64 = BASE + 0x1_0000;
pub const DATA: Range<u64> = BASE + 0x10_0000..BASE + 0x12_0000;
pub const STACK: Range<u64> = BASE + 0x20_0000..BASE + 0x20_4000;
/// Nothing is mapped there, so a jump to it comes back to the test.
pub const GATE: u64 = BASE + 0x30_0000;
pub const REGION: u64 = BASE + (1 << 36);

/// The flags that a program controls, and those that are always set.
const OWN_FLAGS: u64 = 0xcd5;
const FIXED_FLAGS: u64 = 0x202;
/// Offsets in the `xsave` area of a signal's frame.
const X87_POINTERS: Range<usize> = 6..24;
const XMM: Range<usize> = 160..416;
const AREA_SIZE_AT: usize = 480;
const YMM_HIGH: Range<usize> = 576..832;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Fault {
    pub signal: i32,
    pub address: u64,
    pub is_write: bool,
}

/// While the guest runs, it holds the test's own state instead.
pub struct Machine {
    pub registers: Registers,
    vectors: Vec<u8>,
    fault: Fault,
    pub is_aliased: bool,
    has_alias: bool,
    pub is_alias_watched: bool,
    pub breakpoint: Option<u64>,
    /// Whether lean translations are stepped now and then, to be interrupted.
    pub is_interrupted: bool,
    /// Whether the last fault was the trap flag's.
    pub has_stepped: bool,
}

thread_local! {
    static RUNNING: Cell<*mut Machine> = const { Cell::new(null_mut()) };
    /// The `xsave` area of a thread that has done nothing unusual.
    static USUAL_VECTORS: Vec<u8> = prepare_thread();
}

fn map(pages: Range<u64>, protection: i32, flags: i32, fd: i32) {
    let (start, bytes) = (pages.start as *mut c_void, (pages.end - pages.start) as usize);
    // SAFETY: nothing else uses these addresses.
    let mapped =
        unsafe { mmap(start, bytes, protection, flags | MAP_FIXED | MAP_NORESERVE, fd, 0) };
    assert_eq!(mapped, start);
}

fn memory(range: Range<u64>) -> &'static mut [u8] {
    // SAFETY: the callers name guest memory, while the guest isn't running.
    unsafe { std::slice::from_raw_parts_mut(range.start as _, (range.end - range.start) as usize) }
}

/// Returns how many bytes of the translator's region take memory after `fill`, which finds it empty.
pub fn bytes_taken_by(fill: impl FnOnce()) -> usize {
    let (start, bytes) = (REGION as *mut c_void, REGION_BYTES as usize);
    let mut residency = vec![0_u8; bytes / 4096];
    // SAFETY: no translator is in use, and `mincore` writes a byte for each page.
    unsafe {
        // It fails only on a Linux that has no huge pages.
        madvise(start, bytes, MADV_NOHUGEPAGE);
        assert_eq!(madvise(start, bytes, MADV_DONTNEED), 0);
        fill();
        assert_eq!(mincore(start, bytes, residency.as_mut_ptr()), 0);
    }
    4096 * residency.iter().filter(|&flags| flags & 1 != 0).count()
}

fn prepare_thread() -> Vec<u8> {
    let stack = vec![0_u8; 1 << 16].leak();
    let stack = stack_t { ss_sp: stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: stack.len() };
    // SAFETY: the calls read only their arguments, and zeros are a valid `sigaction`.
    unsafe {
        let mut action: sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) =
            (swap as *const () as usize, SA_SIGINFO | SA_ONSTACK);
        assert_eq!(sigaltstack(&stack, null_mut()), 0);
        for signal in [SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP] {
            assert_eq!(sigaction(signal, &action, null_mut()), 0);
        }
    }
    let (private, all) = (MAP_PRIVATE | MAP_ANONYMOUS, PROT_READ | PROT_WRITE | PROT_EXEC);
    map(REGION..REGION + REGION_BYTES, all, private, -1);
    for pages in [DATA, STACK] {
        map(pages, PROT_READ | PROT_WRITE, private, -1);
    }
    let (registers, fault) = Default::default();
    let mut blank = Machine {
        registers,
        vectors: Vec::with_capacity(1 << 14),
        fault,
        is_aliased: false,
        has_alias: false,
        is_alias_watched: false,
        breakpoint: None,
        is_interrupted: false,
        has_stepped: false,
    };
    blank.run();
    blank.vectors
}

extern "C" fn swap(signal: i32, info: &siginfo_t, context: &mut ucontext_t) {
    let context = &mut context.uc_mcontext;
    // SAFETY: `run` has set the pointer. Linux's frame starts with the registers, in the same order,
    // and says how large its `xsave` area is.
    let (machine, registers, vectors, address) = unsafe {
        let bytes = context.fpregs.byte_add(AREA_SIZE_AT).cast::<u32>().read();
        let vectors = std::slice::from_raw_parts_mut(context.fpregs.cast::<u8>(), bytes as usize);
        let registers = &mut *context.gregs.as_mut_ptr().cast::<Registers>();
        (RUNNING.get().as_mut().expect("a guest has faulted"), registers, vectors, info.si_addr())
    };
    if machine.vectors.is_empty() {
        return machine.vectors.extend_from_slice(vectors);
    }
    let is_write =
        context.gregs[REG_TRAPNO as usize] == 14 && context.gregs[REG_ERR as usize] & 2 != 0;
    machine.fault = Fault { signal, address: address as u64, is_write };
    machine.has_stepped = signal == SIGTRAP && info.si_code == TRAP_TRACE;
    std::mem::swap(&mut machine.registers, registers);
    machine.vectors.swap_with_slice(vectors);
}

impl Machine {
    pub fn load(program: &Program) -> Self {
        let mut vectors = USUAL_VECTORS.with(Vec::clone);
        vectors[XMM].copy_from_slice(&program.data[..XMM.len()]);
        let (all, alias) =
            (PROT_READ | PROT_WRITE | PROT_EXEC, ALIAS..ALIAS + CODE.end - CODE.start);
        if program.is_aliased {
            // SAFETY: the calls touch only a new file.
            unsafe {
                let file = memfd_create(c"code".as_ptr(), 0);
                ftruncate(file, (CODE.end - CODE.start) as i64);
                [CODE, alias].into_iter().for_each(|pages| map(pages, all, MAP_SHARED, file));
                close(file);
            }
        } else {
            map(CODE, all, MAP_PRIVATE | MAP_ANONYMOUS, -1);
        }
        let start = program.registers.rip;
        memory(start..start + program.code.len() as u64).copy_from_slice(&program.code);
        for pages in [DATA, STACK] {
            memory(pages)
                .chunks_mut(program.data.len())
                .for_each(|it| it.copy_from_slice(&program.data));
        }
        let fault = Fault::default();
        Self {
            registers: program.registers,
            vectors,
            fault,
            is_aliased: program.is_aliased,
            has_alias: program.is_aliased,
            is_alias_watched: true,
            breakpoint: None,
            is_interrupted: false,
            has_stepped: false,
        }
    }

    /// Runs from `registers` until a fault.
    pub fn run(&mut self) -> Fault {
        RUNNING.set(self);
        // SAFETY: the handler brings every register back, and the guest keeps to its own memory.
        unsafe { std::arch::asm!("int3 /* {} */", in(reg) &raw mut *self) };
        self.registers.flags = self.registers.flags & OWN_FLAGS | FIXED_FLAGS;
        self.fault
    }

    /// Whether the guest's instruction at `rip` would see the trap flag, or take long with it.
    pub fn minds_steps(&self, rip: u64) -> bool {
        let instruction = iced_x86::Decoder::new(64, memory(rip..CODE.end), 0).decode();
        matches!(instruction.mnemonic(), Mnemonic::Pushf | Mnemonic::Pushfq | Mnemonic::Popfq)
            || instruction.is_string_instruction()
    }

    pub fn is_at_indirect_call(&self) -> bool {
        let rip = self.registers.rip;
        CODE.contains(&rip)
            && iced_x86::Decoder::new(64, memory(rip..CODE.end), 0).decode().is_call_near_indirect()
    }

    pub fn forget_word(&mut self, address: u64) {
        memory(address..address + 8).fill(0);
    }

    pub fn hash_vectors(&self) -> u64 {
        let parts = [0..X87_POINTERS.start, X87_POINTERS.end..XMM.end, YMM_HIGH];
        xxh3_64(&parts.map(|part| &self.vectors[part]).concat())
    }

    pub fn hash_memory(&self) -> u64 {
        [CODE, DATA, STACK].into_iter().fold(0, |hash, pages| hash ^ xxh3_64(memory(pages)))
    }
}

// SAFETY: the code stays mapped as it is for as long as its translator lives.
unsafe impl Process for Machine {
    fn code_page(&mut self, page: u64) -> Option<CodePage> {
        CODE.contains(&page).then_some(CodePage {
            is_writable: true,
            is_aliased: self.is_aliased,
            runs_natively: false,
        })
    }

    fn sole_alias(&mut self, page: u64) -> Option<Alias> {
        let alias = if self.has_alias { page - CODE.start + ALIAS } else { page };
        self.is_alias_watched.then_some(Alias { page: alias, is_writable: self.has_alias })
    }

    fn set_writable(&mut self, page: u64, is_writable: bool) {
        let protection = PROT_READ | PROT_EXEC | if is_writable { PROT_WRITE } else { 0 };
        // SAFETY: the page is the guest's.
        assert_eq!(unsafe { mprotect(page as _, 4096, protection) }, 0);
    }

    fn read(&mut self, address: u64, into: &mut [u8]) -> bool {
        let end = address.saturating_add(into.len() as u64);
        let is_mapped = [CODE, DATA, STACK].iter().any(|it| it.start <= address && end <= it.end);
        is_mapped.then(|| into.copy_from_slice(memory(address..end))).is_some()
    }

    fn segment_bases(&mut self) -> [u64; 2] {
        [0; 2]
    }

    fn has_breakpoint(&mut self, address: u64) -> bool {
        self.breakpoint == Some(address)
    }

    fn hash_of_vectors(&mut self) -> u64 {
        self.hash_vectors()
    }
}
