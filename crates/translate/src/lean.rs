//! *Lean* translations, for a native guest that nobody meters. They count nothing, so only a tick of real
//! time can end a loop in them, and the guest's state must be known at most of their instructions.
//!
//! With no count to keep, any instruction of a block can be its entry. So blocks run on through calls and loops,
//! and no instruction is translated twice.
//!
//! A call is a real `call` and a return a real `ret`, so that the processor predicts returns. The guest can't tell:
//!
//! - The `call` pushes an address in the cache, and the callee's entry at once puts the guest's own in its place.
//!   The caller has noted both in the table of [`RETURNS`], by the low bits of the guest's.
//! - A return pops the guest's address, and looks for it there. The `ret` then pops the other from the table itself.
//!   If it is missing, as when the guest has changed its return address, it is looked up like that of a jump.

use tidelock_protocol::registers::Registers;

use crate::emit::*;
use crate::marks::{Mark, MarkKind};
use crate::region::*;

const CALL: u8 = 0xe8;
const RET: u8 = 0xc3;
const CALL_BYTES: u32 = 5;
/// An entry of [`RETURNS`]: the guest's address, and then ours.
const RETURN_BYTES: u32 = 16;

/// Where a signal has found a lean translation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    /// All registers but `rip` are the guest's, and this is its `rip`. The slice may end here.
    At(u64),
    /// Some registers are borrowed. Within a few instructions the answer is another, and none of those reads the trap flag.
    Between,
    /// It is about to leave the cache, or is in a string instruction that must run to its end.
    Leaving,
}

fn entry_in_returns(guest: u64) -> u32 {
    RETURNS + (guest as u32).wrapping_mul(RETURN_BYTES) % RETURNS_BYTES
}

/// Where the block with these `marks` has the translation of an instruction at `guest`, if one begins there. Also
/// returns the address of an instruction from which all up to it are copies.
pub fn find(mut marks: impl Iterator<Item = Mark>, guest: u64) -> Option<(u32, u64)> {
    let mut before = None;
    let next = loop {
        match marks.next()? {
            mark if mark.guest < guest || mark.kind == MarkKind::Own => before = Some(mark),
            mark => break mark,
        }
    };
    if next.guest == guest {
        return Some((next.offset, guest));
    }
    let copies = before.filter(|mark| mark.kind == MarkKind::Copies)?;
    let offset = copies.offset + (guest - copies.guest) as u32;
    (offset < next.offset).then_some((offset, copies.guest))
}

/// Does what the callee's entry would have, for a `call` that has left the cache by its stub.
pub fn finish_call(region: Region, registers: &mut Registers) {
    // SAFETY: the `call` has just written these bytes of the guest's stack.
    unsafe { (registers.rsp as *mut u64).write_unaligned(registers.r11) };
    registers.r11 = region.word(SAVED_R11);
}

impl Emitter {
    /// The entry for `edge` to `guest`, which runs on into what is written next.
    pub fn lean_entry(&mut self, guest: u64, edge: Edge) -> u32 {
        let entry = self.here();
        match edge {
            Edge::Call => {
                self.mark(guest, MarkKind::Own);
                self.put(&[0x4c, 0x89, 0x1c, 0x24]); // mov [rsp], r11
                self.restore(R11, SAVED_R11);
            }
            Edge::Indirect => {
                self.mark(guest, MarkKind::Own);
                self.landing_pad(guest);
                self.restore(RCX, SAVED_RCX);
            }
            Edge::Plain | Edge::Forward | Edge::Counted => {}
        }
        entry
    }

    /// A call that returns to `next`, which is left in `register`. `branch` writes the instruction, given its opcode.
    pub fn real_call(&mut self, next: u64, register: u8, branch: impl FnOnce(&mut Self, &[u8])) {
        /// Of the two stores and the load in between.
        const NOTE_BYTES: u32 = 24;
        let entry = entry_in_returns(next);
        let landing = self.here() + 7 + NOTE_BYTES + CALL_BYTES;
        self.relative(&[0x48 | register >> 3 << 2, 0x8d, (register & 7) << 3 | 5], landing, &[]); // lea
        self.save(register, entry + 8);
        self.load_constant(register, next);
        self.save(register, entry);
        branch(self, &[CALL]);
        assert_eq!(self.here(), landing);
        self.put(&[0x4c, 0x89, 0xdc]); // mov rsp, r11
        self.restore(R11, SAVED_R11);
    }

    /// No return to `guest` is to land in a block any more, until another call has been made.
    pub fn forget_return(&self, guest: u64) {
        let entry = entry_in_returns(guest);
        // It is an address that belongs in another entry. So zeros will do for all but the first.
        self.region.set_word(entry, u64::from(entry == RETURNS));
    }

    /// Goes to the address in `r11` by a `ret`. The guest's `r11` is in its slot.
    pub fn real_return(&mut self) {
        self.relative(JMP, self.return_routine, &[]);
    }

    /// Comes before the first lean code is written.
    #[cold]
    pub fn write_return_routine(&mut self) {
        for entry in (RETURNS..RETURNS + RETURNS_BYTES).step_by(RETURN_BYTES as usize) {
            // Pages that no call has written stay untouched.
            if entry == RETURNS || self.region.word(entry) != 0 {
                self.forget_return(((entry - RETURNS) / RETURN_BYTES).into());
            }
        }
        let find_entry = |out: &mut Self| {
            out.load_constant(RCX, out.region.address(RETURNS));
            out.put(&[0x66, 0x42, 0x8d, 0x0c, 0xdd, 0, 0, 0, 0]); // lea cx, [8 * r11]
            out.put(&[0x66, 0x8d, 0x0c, 0x09]); // lea cx, [rcx + rcx]
        };
        self.mark(0, MarkKind::Own);
        // Even a return that isn't known is a `ret`, or all those after it would be mispredicted too.
        self.region.set_word(UNKNOWN_RETURN, self.region.address(self.here()));
        self.put(&[0x48, 0x89, 0xcc]); // mov rsp, rcx
        self.look_up();

        self.return_routine = self.here();
        self.save(RCX, SAVED_RCX);
        find_entry(self);
        self.put(&[0x48, 0x8b, 0x09, 0x48, 0xf7, 0xd1]); // mov rcx, [rcx]; not rcx
        self.put(&[0x4a, 0x8d, 0x4c, 0x19, 0x01]); // lea rcx, [rcx + r11 + 1]
        self.skip(JRCXZ, |out| {
            out.put(&[0x48, 0x89, 0xe1]); // mov rcx, rsp
            out.relative(&[0x48, 0x8d, 0x25], UNKNOWN_RETURN, &[]); // lea rsp, [slot]
            out.put(&[RET]);
        });
        find_entry(self);
        self.put(&[0x49, 0x89, 0xe3, 0x48, 0x8d, 0x61, 0x08]); // mov r11, rsp; lea rsp, [rcx + 8]
        self.restore(RCX, SAVED_RCX);
        self.put(&[RET]);
    }
}
