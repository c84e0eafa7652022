//! The cache lines that a guest is likely to touch when it next runs.
//!
//! After thousands of other hosts have had their turns, each of a guest's pages costs a walk through
//! page tables that are in no cache. The guest would wait for the walks one by one. Asked for
//! together, several overlap.
//!
//! The shim can't see what a guest touches, so now and then it guesses, at a few calls in a row. It
//! notes where the registers and the stack point. That includes the dead part of the stack, which
//! still has the return addresses of the functions that have just run. And the code before a return
//! address has just run too, as has the start of the function that it calls, so the variables and the
//! entries of the GOT that those name are noted.

use core::cell::Cell;

use tidelock_kernel::Platform;
use tidelock_kernel::platform::Registers;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::prefetch::{self, LINE_BYTES};
use zerocopy::{FromBytes, IntoBytes};

use crate::gate;
use crate::platform::RealPlatform;
use crate::process::{space, this};

/// With the other fields, these fill eight cache lines.
const MAX_LINES: usize = 62;
/// The footprint is found anew in two turns of so many, and sooner in a young process.
const TURNS_BETWEEN_LOOKS: u32 = 512;
const CALLS_PER_LOOK: u8 = 8;
/// So much of the stack is prefetched, and so much of that lies below the stack pointer.
const STACK_BYTES: usize = 1536;
const DEAD_STACK_BYTES: u64 = 512;
/// So many words are searched, half on each side of the stack pointer.
const STACK_WORDS: usize = 64;
/// So much code is searched before a return address, and at the start of a function.
const CALLER_BYTES: usize = 64;
const CALLEE_BYTES: usize = 16;
/// Enough to get through an entry of the PLT to its function.
const MAX_JUMPS: u32 = 2;
/// The furthest that code is taken to be from its variables.
const MAX_DISPLACEMENT: u64 = 256 << 20;

#[derive(Default)]
#[repr(C)]
pub struct Footprint {
    turns: Cell<u32>,
    count: Cell<u32>,
    stack_pointer: Cell<u64>,
    lines: Lines,
}

struct Lines([Cell<u64>; MAX_LINES]);

impl Default for Lines {
    fn default() -> Self {
        Self([const { Cell::new(0) }; _])
    }
}

/// Call it whenever a guest is about to run, or likely to.
#[inline(always)]
pub fn before_running() {
    if this().is_guest_cold.take() {
        space().footprint.begin_turn();
    }
}

/// Returns an address on the guest's stack. The upper page tables for it serve its whole home.
#[inline(always)]
pub fn guest_stack() -> usize {
    space().footprint.stack_pointer.get() as usize
}

/// Call it at each of a guest's calls.
#[inline(always)]
pub fn at_call() {
    if this().calls_to_look_at.get() > 0 {
        space().footprint.look();
    }
}

impl Footprint {
    fn addresses(&self) -> impl Iterator<Item = u64> {
        self.lines.0.iter().take(self.count.get() as usize).map(Cell::get)
    }

    fn begin_turn(&self) {
        // The walks must all have begun before more lines of any one page queue up behind its walk.
        prefetch::lines(self.stack_pointer.get() as *const u8, 1);
        self.addresses().for_each(|address| prefetch::lines(address as *const u8, 1));
        prefetch::lines(self.stack_start() as *const u8, STACK_BYTES / LINE_BYTES);

        let turn = self.turns.replace(self.turns.get().wrapping_add(1));
        let is_first_look = |turn| turn == 8 || turn % TURNS_BETWEEN_LOOKS == 64;
        if is_first_look(turn) {
            self.count.set(0);
        }
        this().calls_to_look_at.set(if is_first_look(turn & !1) { CALLS_PER_LOOK } else { 0 });
    }

    #[cold]
    fn look(&self) {
        this().calls_to_look_at.update(|calls| calls - 1);
        // SAFETY: the gate has just filled the frame.
        let Registers { rip, rsp, rdi, rsi, rbx, rbp, r12, r13, r14, r15, .. } =
            unsafe { *gate::registers() };
        self.stack_pointer.set(rsp);
        let [thread_pointer, _] = gate::segment_bases();
        let thread_locals = thread_pointer.wrapping_sub(LINE_BYTES as u64);
        for word in [rip, rsi, thread_pointer, thread_locals, rdi, rbx, rbp, r12, r13, r14, r15] {
            self.add(word);
        }
        let words = read::<[u64; STACK_WORDS]>(rsp.wrapping_sub(STACK_WORDS as u64 * 4));
        for word in words.into_iter().flatten().filter(|&word| is_at_home(word)) {
            self.add_page(word);
            self.follow_return_address(word);
        }
    }

    /// `address` is taken for one if the instruction before it looks like a `call`.
    fn follow_return_address(&self, address: u64) {
        let start = address - CALLER_BYTES as u64;
        let Some(code) = read::<[u8; CALLER_BYTES]>(start) else { return };
        match code {
            [.., 0xe8, a, b, c, d] => {
                self.follow_callee(relative(address, [a, b, c, d]), MAX_JUMPS);
            }
            [.., 0xff, 0x15, _, _, _, _] | [.., 0xff, 0xd0..=0xd7] => {}
            _ => return,
        }
        self.add_operands(&code, start, MAX_JUMPS);
    }

    fn follow_callee(&self, entry: u64, jumps_left: u32) {
        if jumps_left > 0
            && is_at_home(entry)
            && let Some(code) = read::<[u8; CALLEE_BYTES]>(entry)
        {
            self.add_page(entry);
            self.add_operands(&code, entry, jumps_left - 1);
        }
    }

    /// Finds each `mov`, `cmp`, `call` and `jmp` with an operand relative to `rip` in `code`, which is
    /// at `start`. The opcode and ModRM byte alone decide, since a wrong guess costs only a prefetch.
    fn add_operands(&self, code: &[u8], start: u64, jumps_left: u32) {
        for (&[opcode, modrm, displacement @ ..], next) in
            code.array_windows::<6>().zip(start + 6..)
        {
            let operand = relative(next, displacement);
            if matches!(opcode, 0x8b | 0x3b | 0x80 | 0x83 | 0xff)
                && modrm & 0xc7 == 0x05
                && operand.abs_diff(next) < MAX_DISPLACEMENT
                && is_at_home(operand)
            {
                self.add(operand);
                match (opcode, read(operand)) {
                    (0xff, Some(entry)) => self.follow_callee(entry, jumps_left),
                    (0x8b, Some(pointer)) => self.add_page(pointer),
                    _ => {}
                }
            }
        }
    }

    fn stack_start(&self) -> u64 {
        self.stack_pointer.get().wrapping_sub(DEAD_STACK_BYTES)
    }

    /// For an address whose line may well not be touched, though its page is.
    fn add_page(&self, word: u64) {
        if self.addresses().all(|known| known / PAGE_BYTES != word / PAGE_BYTES) {
            self.add(word);
        }
    }

    /// A word that points into the process's home is taken for an address.
    fn add(&self, word: u64) {
        let line = word & !(LINE_BYTES as u64 - 1);
        if is_at_home(word)
            && word.wrapping_sub(self.stack_start()) >= STACK_BYTES as u64
            && self.addresses().all(|known| known != line)
            && let Some(free) = self.lines.0.get(self.count.get() as usize)
        {
            free.set(line);
            self.count.update(|count| count + 1);
        }
    }
}

fn is_at_home(word: u64) -> bool {
    space().home.get().is_some_and(|home| home.contains(word))
}

fn relative(next_instruction: u64, displacement: [u8; 4]) -> u64 {
    next_instruction.wrapping_add_signed(i32::from_le_bytes(displacement).into())
}

fn read<T: FromBytes + IntoBytes>(address: u64) -> Option<T> {
    let mut value = T::new_zeroed();
    RealPlatform.read(address, value.as_mut_bytes()).ok().map(|()| value)
}
