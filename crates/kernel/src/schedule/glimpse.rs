//! What a thread shows of its state when it enters the kernel in vain: its registers and its innermost frames,
//! where a loop's counters usually are. A loop that [only waits](super::idle) shows the same again and again.

use crate::platform::Registers;
use crate::prelude::*;
use crate::user::UserMemory;

const RED_ZONE_BYTES: u64 = 128;
const FRAME_WORDS: usize = 64;

pub struct Glimpse {
    registers: Registers,
    /// That of a [`super::Vain::Poll`].
    hash: u64,
    /// Zeros, if some of them can't be read.
    frames: [u64; FRAME_WORDS],
    /// The word of the frames that differed last time. A counter there spares reading the rest.
    witness: Option<usize>,
    /// Most glimpses are dropped before their frames are ever compared.
    scratch: Option<Box<[u64; FRAME_WORDS]>>,
}

impl Glimpse {
    #[cold]
    pub fn take(registers: &Registers, hash: u64, user: &UserMemory) -> Box<Self> {
        let mut glimpse = Box::new(Self {
            registers: *registers,
            hash,
            frames: [0; _],
            witness: None,
            scratch: None,
        });
        read_frames(registers, user, &mut glimpse.frames);
        glimpse
    }

    /// Whether the thread would show the same now.
    #[inline]
    pub fn is_like(&mut self, registers: &Registers, hash: u64, user: &UserMemory) -> bool {
        self.hash == hash
            && self.has_registers(registers)
            && !self.has_witness_changed(user)
            && self.has_frames(user)
    }

    /// Some flags depend on the make of the processor, and a call leaves them in `r11` too.
    #[inline]
    fn has_registers(&self, other: &Registers) -> bool {
        macro_rules! differences {
            ($($name:ident)+) => { $((self.registers.$name ^ other.$name))|+ };
        }
        differences!(r8 r9 r10 r12 r13 r14 r15 rdi rsi rbp rbx rdx rax rcx rsp rip) == 0
    }

    #[inline]
    fn has_witness_changed(&self, user: &UserMemory) -> bool {
        self.witness.is_some_and(|word| {
            let place = UserPtr::<u64>::new(start_of_frames(&self.registers)).at(word);
            user.peek(place).is_ok_and(|value| value != self.frames[word])
        })
    }

    fn has_frames(&mut self, user: &UserMemory) -> bool {
        let scratch = &mut **self.scratch.get_or_insert_with(|| Box::new([0; _]));
        let is_readable = read_frames(&self.registers, user, scratch);
        let pairs = || self.frames.iter().zip(&*scratch);
        let is_equal = pairs().fold(0, |any, (old, new)| any | old ^ new) == 0;
        self.witness = match is_readable && !is_equal {
            true => pairs().position(|(old, new)| old != new),
            false => None,
        };
        is_equal
    }
}

fn start_of_frames(registers: &Registers) -> u64 {
    registers.rsp.wrapping_sub(RED_ZONE_BYTES)
}

/// Returns whether all of them can be read.
fn read_frames(registers: &Registers, user: &UserMemory, into: &mut [u64; FRAME_WORDS]) -> bool {
    let is_readable = user.peek_bytes(start_of_frames(registers), into.as_mut_bytes()).is_ok();
    if !is_readable {
        into.fill(0);
    }
    is_readable
}
