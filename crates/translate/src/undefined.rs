//! The flags that the manuals leave undefined, and that each make of processor sets in its own way. A
//! translation clears them after their instruction, unless they are overwritten before anything can look.
//! The x87 unit's condition codes are [cleared beforehand](clear_condition_codes).

use iced_x86::{FlowControl, Instruction, Mnemonic, OpKind, RflagsBits as Flag};

use crate::decode::{Decoded, may_fault};
use crate::emit::{Emitter, RAX, RCX};
use crate::marks::MarkKind;
use crate::region::{SAVED_BASE, SAVED_RCX, X87_ENVIRONMENT};

const SHORT_JZ: u8 = 0x74;
/// Where `lahf` and `seto al` put each flag.
const IN_AX: [(u32, u32); 6] = [
    (Flag::OF, 1),
    (Flag::CF, 1 << 8),
    (Flag::PF, 1 << 10),
    (Flag::AF, 1 << 12),
    (Flag::ZF, 1 << 14),
    (Flag::SF, 1 << 15),
];

/// The flags that one instruction leaves undefined.
#[derive(Clone, Copy, Default)]
pub struct Undefined {
    always: u32,
    /// For a shift by `cl`: some bits, and the flags that are undefined if the count has any of them.
    by_count: [(u8, u32); 3],
}

impl Undefined {
    /// `None` if there are none, or if the instructions that follow hide them all.
    pub fn after(instruction: &Instruction, following: &[Decoded]) -> Option<Self> {
        let undefined = Self::of(instruction);
        let mut visible = undefined.by_count.iter().fold(undefined.always, |all, it| all | it.1);
        for Decoded { instruction, .. } in following {
            let goes_on =
                instruction.flow_control() == FlowControl::Next && !may_fault(instruction);
            if visible == 0 || !goes_on || instruction.rflags_read() & visible != 0 {
                break;
            }
            if count_of(instruction).is_none_or(|count| count.is_some_and(|it| it & 31 != 0)) {
                visible &= !instruction.rflags_modified();
            }
        }
        (visible != 0).then_some(undefined)
    }

    fn of(instruction: &Instruction) -> Self {
        use Mnemonic::*;
        let mnemonic = instruction.mnemonic();
        let Some(count) = count_of(instruction) else {
            // Every make clears the adjust flag after these, which come before most branches.
            let is_logic = matches!(mnemonic, And | Or | Xor | Test);
            let arithmetic = IN_AX.iter().fold(0, |all, it| all | it.0);
            let always = if is_logic { 0 } else { instruction.rflags_undefined() & arithmetic };
            return Self { always, ..Self::default() };
        };
        let bits = 8 * match instruction.op0_kind() {
            OpKind::Register => instruction.op0_register().size(),
            _ => instruction.memory_size().size(),
        } as u8;
        let mask = bits.max(32) - 1;
        let by_count = [
            (mask, if matches!(mnemonic, Rol | Ror | Rcl | Rcr) { 0 } else { Flag::AF }),
            (mask & !1, Flag::OF),
            (mask & !(bits - 1), if matches!(mnemonic, Shl | Sal | Shr) { Flag::CF } else { 0 }),
        ];
        let Some(count) = count else { return Self { always: 0, by_count } };
        let always = by_count.iter().filter(|it| count & it.0 != 0).fold(0, |all, it| all | it.1);
        Self { always, ..Self::default() }
    }

    /// What comes before the instruction, which may change its own count.
    pub fn prepare(self, out: &mut Emitter) {
        if self.always == 0 {
            out.save(RCX, SAVED_RCX);
        }
    }

    /// What comes after it.
    pub fn clear(self, out: &mut Emitter) {
        let clear = |out: &mut Emitter, flags: u32| {
            let bits = IN_AX.iter().filter(|it| flags & it.0 != 0).fold(0, |all, it| all | it.1);
            out.put(&[0x25]); // and eax, immediate
            out.put(&(!bits).to_le_bytes());
        };
        with_flags_in_ax(out, |out| {
            if self.always != 0 {
                clear(out, self.always);
            }
            for (bits, flags) in self.by_count.into_iter().filter(|it| it.0 != 0 && it.1 != 0) {
                out.relative(&[0xf6, 0x05], SAVED_RCX, &[bits]); // test byte [count], bits
                out.skip(SHORT_JZ, |out| clear(out, flags));
            }
        });
    }
}

/// What `write` emits may change the real flags. The guest's are [in `ax`](IN_AX) meanwhile.
fn with_flags_in_ax(out: &mut Emitter, write: impl FnOnce(&mut Emitter)) {
    out.save(RAX, SAVED_BASE);
    out.put(&[0x9f, 0x0f, 0x90, 0xc0]); // lahf; seto al
    write(out);
    out.put(&[0x04, 0x7f, 0x9e]); // add al, 0x7f; sahf
    out.restore(RAX, SAVED_BASE);
}

/// Clears those condition codes of the x87 unit that one processor clears at `instruction`, and another may keep.
/// This comes before the instruction, which can then still set a code that it defines.
///
/// Every make keeps the other undefined codes, and programs rely on that when they pop an operand between a
/// comparison and `fnstsw`.
pub fn clear_condition_codes(instruction: &Instruction, out: &mut Emitter) {
    use Mnemonic::*;
    /// The status word's upper byte, and its bits other than C0 to C3.
    const CODES_AT: u32 = X87_ENVIRONMENT + 5;
    const NOT_CODES: u8 = 0xb8;
    match instruction.mnemonic() {
        Ffree | Ffreep | Fcomi | Fcomip | Fucomi | Fucomip | Fcmovb | Fcmovbe | Fcmove | Fcmovu
        | Fcmovnb | Fcmovnbe | Fcmovne | Fcmovnu => {
            // An exception that is pending comes here, as it would at the instruction.
            out.mark(instruction.ip(), MarkKind::Rewritten);
            out.put(&[0xd9, 0xf7, 0xd9, 0xf6]); // fincstp; fdecstp, which clear C1
        }
        // These define the bits of a quotient only if the remainder is complete, and is a number.
        Fprem | Fprem1 => {
            out.mark(instruction.ip(), MarkKind::Rewritten);
            out.relative(&[0xd9, 0x35], X87_ENVIRONMENT, &[]); // fnstenv
            with_flags_in_ax(out, |out| out.relative(&[0x80, 0x25], CODES_AT, &[NOT_CODES])); // and
            out.relative(&[0xd9, 0x25], X87_ENVIRONMENT, &[]); // fldenv
        }
        _ => {}
    }
}

/// For a shift or a rotation: its count, unless that is in `cl`.
fn count_of(instruction: &Instruction) -> Option<Option<u8>> {
    use Mnemonic::*;
    matches!(instruction.mnemonic(), Shl | Sal | Shr | Sar | Shld | Shrd | Rol | Ror | Rcl | Rcr)
        .then(|| instruction.try_immediate(instruction.op_count() - 1).ok().map(|it| it as u8))
}
