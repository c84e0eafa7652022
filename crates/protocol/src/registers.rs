//! A thread's general registers.

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// In the order of Linux's `struct sigcontext`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
// Copied as they are into signal frames.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Registers {
    pub r8: u64,
    pub r9: u64,
    pub r10: u64,
    pub r11: u64,
    pub r12: u64,
    pub r13: u64,
    pub r14: u64,
    pub r15: u64,
    pub rdi: u64,
    pub rsi: u64,
    pub rbp: u64,
    pub rbx: u64,
    pub rdx: u64,
    pub rax: u64,
    pub rcx: u64,
    pub rsp: u64,
    pub rip: u64,
    pub flags: u64,
}

/// Where each register is, by the number that instructions give it.
const PLACES: [usize; 16] = [13, 14, 12, 11, 15, 10, 9, 8, 0, 1, 2, 3, 4, 5, 6, 7];

impl Registers {
    pub fn get(&self, number: u8) -> u64 {
        let words: &[u64; 18] = zerocopy::transmute_ref!(self);
        words[PLACES[usize::from(number)]]
    }

    pub fn get_mut(&mut self, number: u8) -> &mut u64 {
        let words: &mut [u64; 18] = zerocopy::transmute_mut!(self);
        &mut words[PLACES[usize::from(number)]]
    }

    /// Leaves out the flags, some of which depend on the make of the processor.
    pub fn fingerprint(&self, salt: u64) -> u64 {
        xxh3_64_with_seed(Self { flags: 0, ..*self }.as_bytes(), salt)
    }
}
