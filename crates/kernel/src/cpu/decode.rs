//! Decodes the few instructions that we emulate, as they were or as the patcher left them.

use tidelock_protocol::layout::{
    TRAP_LONG_VEX, TRAP_OPCODE, TRAP_SEGMENT, TRAP_SHORT_VEX, TRAP_X87, TRAP_X87_SAVE,
};

use super::save::Format;
use super::x87;
use crate::platform::Registers;

pub const MAX_BYTES: usize = 15;

/// What `sgdt` and `sidt` store where the processor leaves them to Linux.
const GLOBAL_TABLE: u64 = 0xffff_ffff_fffe_0000;
const INTERRUPT_TABLE: u64 = 0xffff_ffff_ffff_0000;
/// The same for `smsw` and `str`.
const MACHINE_STATUS: u32 = 0x8005_0033;
const TASK_SELECTOR: u32 = 0x40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Instruction {
    pub operation: Operation,
    /// Where the thread goes on.
    pub next: u64,
    /// The address of its first byte after the prefixes, if that is one that the patcher writes.
    pub trap: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// `cpuid`
    Identify,
    /// `xgetbv`
    ReadControl,
    /// `rdtsc` and `rdtscp`
    ReadTime { with_processor: bool },
    /// `rdpid`
    ReadProcessor(Register),
    /// `rdrand` and `rdseed`
    Random(Register),
    /// `lsl`, `lar`, `verr` and `verw`
    AskSegment { question: Question, selector: Operand },
    /// A move to `ds` or `es`, or to `fs` or `gs`, which have a base. With no selector: `pop`, `lfs` or `lgs`.
    LoadSegment { selector: Option<Operand>, has_base: bool },
    /// `smsw`, `sldt` and `str`
    StoreWord { into: Operand, value: u32 },
    /// `rcpps`, `rsqrtps`, and their scalar and VEX forms
    Approximate(Approximation),
    /// `fsin` and its like, by their second byte
    Transcend(u8),
    /// `sgdt` and `sidt`
    StoreTable { into: Memory, base: u64 },
    /// `fxsave`, and `xsave` with its variants
    Save { into: Memory, format: Format },
    /// `fnstenv`, and `fnsave`, which stores the registers too
    SaveX87 { into: Memory, is_short: bool, with_registers: bool },
    /// `xrstor`
    Restore(Memory),
    /// `mfence`, which stands for many of the fences that a trampoline counts
    Fence,
    /// `rdpmc`
    Privileged,
    /// What the model lacks, such as `rdpkru`, `xbegin` and `tpause`
    Absent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Question {
    Limit(Register),
    Rights(Register),
    IsReadable,
    IsWritable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Approximation {
    pub is_root: bool,
    pub lanes: usize,
    pub into: u8,
    pub from: Operand,
    /// With a VEX prefix: the register from which a scalar result takes its other lanes.
    pub vex: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operand {
    Register(Register),
    Memory(Memory),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Memory {
    pub segment: Segment,
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Segment {
    #[default]
    Flat,
    Fs,
    Gs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Register {
    pub number: u8,
    bits: u32,
}

impl Register {
    /// All 64 bits.
    pub fn get(self, registers: &Registers) -> u64 {
        registers.get(self.number)
    }

    pub fn set(self, registers: &mut Registers, value: u64) {
        let slot = registers.get_mut(self.number);
        *slot = match self.bits {
            16 => *slot & !0xffff | value & 0xffff,
            32 => value & 0xffff_ffff,
            _ => value,
        };
    }
}

/// `bytes` are those at `registers.rip`. Addresses are worked out from `registers`.
pub fn decode(bytes: &[u8], registers: &Registers) -> Option<Instruction> {
    let mut decoder = Decoder { bytes, registers, at: 0, prefixes: Prefixes::default() };
    let first = decoder.prefixes()?;
    let is_trap = matches!(
        first,
        TRAP_OPCODE | TRAP_SHORT_VEX | TRAP_LONG_VEX | TRAP_X87 | TRAP_X87_SAVE | TRAP_SEGMENT
    );
    let trap = is_trap.then(|| registers.rip + decoder.at as u64 - 1);
    let operation = match (first, bytes.get(decoder.at).copied()) {
        // `xbegin` and `xabort` fault, so their length doesn't matter.
        (0xc6 | 0xc7 | TRAP_OPCODE, Some(0xf8)) => Operation::Absent,
        (0xd9 | TRAP_X87, Some(second)) if x87::OPCODES.contains(&second) => {
            decoder.at += 1;
            Operation::Transcend(second)
        }
        (0xd9 | TRAP_X87, _) => decoder.x87_save(false)?,
        (0xdd | TRAP_X87_SAVE, _) => decoder.x87_save(true)?,
        (0x8e | TRAP_SEGMENT, _) => decoder.segment_load()?,
        (0x0f | TRAP_OPCODE, _) => decoder.operation()?,
        (0xc5 | TRAP_SHORT_VEX, _) => decoder.vex_operation(false)?,
        (0xc4 | TRAP_LONG_VEX, _) => decoder.vex_operation(true)?,
        _ => return None,
    };
    // A fence's trampoline ends with a jump back. Taking it here keeps the trampoline out of sight.
    let distance = match operation {
        Operation::Fence => match decoder.take::<5>()? {
            [0xe9, distance @ ..] => i32::from_le_bytes(distance),
            _ => return None,
        },
        _ => 0,
    };
    let next = (registers.rip + decoder.at as u64).wrapping_add_signed(distance.into());
    Some(Instruction { operation, next, trap })
}

#[derive(Default)]
struct Prefixes {
    short_operand: bool,
    short_address: bool,
    repeat: Option<u8>,
    segment: Segment,
    rex: u8,
}

/// Bits of the REX prefix.
const WIDE: u8 = 8;
const HIGH_REGISTER: u8 = 4;
const HIGH_INDEX: u8 = 2;
const HIGH_BASE: u8 = 1;

struct Decoder<'a> {
    bytes: &'a [u8],
    registers: &'a Registers,
    at: usize,
    prefixes: Prefixes,
}

impl Decoder<'_> {
    /// Reads up to and including the first byte that is no prefix, and returns that.
    fn prefixes(&mut self) -> Option<u8> {
        loop {
            let [byte] = self.take()?;
            match byte {
                0x66 => self.prefixes.short_operand = true,
                0x67 => self.prefixes.short_address = true,
                0xf2 | 0xf3 => self.prefixes.repeat = Some(byte),
                0x64 => self.prefixes.segment = Segment::Fs,
                0x65 => self.prefixes.segment = Segment::Gs,
                0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f => {}
                _ => return Some(byte),
            }
            // REX counts only as the last prefix.
            self.prefixes.rex = if byte & 0xf0 == 0x40 { byte } else { 0 };
        }
    }

    fn vex_operation(&mut self, is_long: bool) -> Option<Operation> {
        let [first] = self.take()?;
        let [last] = if is_long { self.take()? } else { [first] };
        let [opcode, modrm] = self.take()?;
        let Prefixes { short_operand, repeat, rex, .. } = self.prefixes;
        let is_first_map = !is_long || first & 0x1f == 1;
        if short_operand || repeat.is_some() || rex != 0 || !is_first_map || opcode & !1 != 0x52 {
            return None;
        }
        self.prefixes.rex = !first >> 5 & if is_long { 7 } else { HIGH_REGISTER };
        let (other, is_wide) = (!last >> 3 & 15, last & 4 != 0);
        let lanes = match (last & 3, other) {
            (0, 0) if is_wide => 8,
            (0, 0) => 4,
            (2, _) => 1,
            _ => return None,
        };
        let from = self.operand(modrm)?;
        Some(self.approximation([opcode, modrm], lanes, from, Some(other)))
    }

    fn approximation(
        &self,
        [opcode, modrm]: [u8; 2],
        lanes: usize,
        from: Operand,
        vex: Option<u8>,
    ) -> Operation {
        let into = self.register(modrm >> 3 & 7, HIGH_REGISTER).number;
        Operation::Approximate(Approximation { is_root: opcode == 0x52, lanes, into, from, vex })
    }

    fn x87_save(&mut self, with_registers: bool) -> Option<Operation> {
        let [modrm] = self.take()?;
        let (6, Operand::Memory(into)) = (modrm >> 3 & 7, self.operand(modrm)?) else {
            return None;
        };
        let is_short = self.prefixes.short_operand && self.prefixes.rex & WIDE == 0;
        Some(Operation::SaveX87 { into, is_short, with_registers })
    }

    fn segment_load(&mut self) -> Option<Operation> {
        let [modrm] = self.take()?;
        let (register, selector) = (modrm >> 3 & 7, Some(self.operand(modrm)?));
        matches!(register, 0 | 3..=5)
            .then_some(Operation::LoadSegment { selector, has_base: register > 3 })
    }

    fn operation(&mut self) -> Option<Operation> {
        const OTHER_LOAD: Operation = Operation::LoadSegment { selector: None, has_base: true };
        let opcode = match self.take()? {
            [0xa2] => return Some(Operation::Identify),
            [0x31] => return Some(Operation::ReadTime { with_processor: false }),
            [0x33] => return Some(Operation::Privileged),
            [0x34] => return Some(Operation::Absent),
            [0xa1 | 0xa9] => return Some(OTHER_LOAD),
            [opcode] => opcode,
        };
        let [modrm] = self.take()?;
        let (group, operand) = (modrm >> 3 & 7, self.operand(modrm)?);
        let repeat = self.prefixes.repeat;
        let is_plain = repeat.is_none() && !self.prefixes.short_operand;
        let ask = |question| Operation::AskSegment { question, selector: operand };
        Some(match (opcode, group, operand) {
            (0x01, ..) if modrm == 0xd0 && is_plain => Operation::ReadControl,
            (0x01, ..) if modrm == 0xf9 => Operation::ReadTime { with_processor: true },
            (0x01, ..) if matches!(modrm, 0xc1 | 0xd0 | 0xd5 | 0xd6 | 0xd9) => Operation::Absent,
            (0x01, ..) if matches!(modrm, 0xee | 0xef | 0xfa | 0xfb | 0xfd) => Operation::Absent,
            (0x00, 0, into) => Operation::StoreWord { into, value: 0 },
            (0x00, 1, into) => Operation::StoreWord { into, value: TASK_SELECTOR },
            (0x01, 4, into) => Operation::StoreWord { into, value: MACHINE_STATUS },
            (0x01, 0 | 1, Operand::Memory(into)) => {
                let base = if group == 0 { GLOBAL_TABLE } else { INTERRUPT_TABLE };
                Operation::StoreTable { into, base }
            }
            (0x00, 4, _) => ask(Question::IsReadable),
            (0x00, 5, _) => ask(Question::IsWritable),
            (0x02, ..) => ask(Question::Rights(self.register(group, HIGH_REGISTER))),
            (0x03, ..) => ask(Question::Limit(self.register(group, HIGH_REGISTER))),
            (0x52 | 0x53, ..) if is_plain || repeat == Some(0xf3) => {
                self.approximation([opcode, modrm], if is_plain { 4 } else { 1 }, operand, None)
            }
            (0xb4 | 0xb5, _, Operand::Memory(_)) => OTHER_LOAD,
            (0xc7, 6 | 7, Operand::Register(into)) if repeat.is_none() => Operation::Random(into),
            (0xc7, 7, Operand::Register(into)) if repeat == Some(0xf3) => {
                Operation::ReadProcessor(Register { bits: 64, ..into })
            }
            (0xae, 6, Operand::Register(_)) if is_plain => Operation::Fence,
            (0xae, 6, Operand::Register(_)) => Operation::Absent,
            (_, _, Operand::Memory(into)) if is_plain => match (opcode, group) {
                (0xae, 0) => Operation::Save { into, format: Format::Legacy },
                (0xae, 4 | 6) => Operation::Save { into, format: Format::Standard },
                (0xc7, 4) => Operation::Save { into, format: Format::Compact },
                (0xae, 5) => Operation::Restore(into),
                _ => return None,
            },
            _ => return None,
        })
    }

    /// The operand that a ModRM byte names, which is the last thing in all of our instructions.
    fn operand(&mut self, modrm: u8) -> Option<Operand> {
        let (mode, mut base) = (modrm >> 6, modrm & 7);
        if mode == 3 {
            return Some(Operand::Register(self.register(base, HIGH_BASE)));
        }
        let (has_scale, mut scaled) = (base == 4, 0);
        if has_scale {
            let [sib] = self.take()?;
            base = sib & 7;
            let index = self.register(sib >> 3 & 7, HIGH_INDEX);
            if index.number != 4 {
                scaled = index.get(self.registers) << (sib >> 6);
            }
        }
        let has_base = mode != 0 || base != 5;
        let displacement = match mode {
            0 if has_base => 0,
            1 => i8::from_le_bytes(self.take()?).into(),
            _ => i32::from_le_bytes(self.take()?).into(),
        };
        let start = match (has_base, has_scale) {
            (true, _) => self.register(base, HIGH_BASE).get(self.registers),
            (false, true) => 0,
            (false, false) => self.registers.rip + self.at as u64,
        };
        let offset = start.wrapping_add(scaled).wrapping_add_signed(displacement);
        let offset = if self.prefixes.short_address { offset & 0xffff_ffff } else { offset };
        Some(Operand::Memory(Memory { segment: self.prefixes.segment, offset }))
    }

    fn register(&self, low_bits: u8, high_bit: u8) -> Register {
        let Prefixes { rex, short_operand, .. } = self.prefixes;
        let bits = match (rex & WIDE != 0, short_operand) {
            (true, _) => 64,
            (false, true) => 16,
            (false, false) => 32,
        };
        Register { number: low_bits + if rex & high_bit != 0 { 8 } else { 0 }, bits }
    }

    fn take<const COUNT: usize>(&mut self) -> Option<[u8; COUNT]> {
        let bytes = *self.bytes.get(self.at..)?.first_chunk()?;
        self.at += COUNT;
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn registers() -> Registers {
        Registers {
            rax: 1 << 32 | 1,
            rsp: 0x1000,
            r12: 0x20,
            r13: 0x300,
            rip: 0x5000,
            ..Registers::default()
        }
    }

    #[test]
    fn finds_the_address_in_every_form() {
        let cases: [(&[u8], u64); 7] = [
            (&[0xfa, 0xae, 0x6c, 0x24, 0xc0], 0x1000 - 0x40), // [rsp - 0x40]
            (&[0x0f, 0xae, 0x2d, 0x10, 0, 0, 0], 0x5017),     // [rip + 0x10]
            (&[0x41, 0xfa, 0xae, 0x6d, 0], 0x300),            // [r13]
            (&[0x43, 0xfa, 0xae, 0x6c, 0xa5, 1], 0x381),      // [r13 + r12 * 4 + 1]
            (&[0xfa, 0xae, 0x2c, 0x25, 0, 1, 0, 0], 0x100),   // [0x100]
            (&[0x67, 0xfa, 0xae, 0x28], 1),                   // [eax]
            (&[0x41, 0x3e, 0xfa, 0xae, 0x28], 1 << 32 | 1),   // [rax], and a REX too early
        ];
        for (bytes, offset) in cases {
            let operation = Operation::Restore(Memory { segment: Segment::Flat, offset });
            let trap = bytes.iter().position(|&byte| byte == 0xfa).map(|at| 0x5000 + at as u64);
            let expected = Instruction { operation, next: 0x5000 + bytes.len() as u64, trap };
            assert_eq!(decode(bytes, &registers()), Some(expected), "{bytes:x?}");
            assert_eq!(decode(&bytes[..bytes.len() - 1], &registers()), None);
        }
    }

    #[test]
    fn leaves_neighbours_alone() {
        let ud2: &[u8] = &[0x0f, 0x0b, 0x90];
        let cmpxchg16b = &[0x48, 0x0f, 0xc7, 0x08];
        let clwb = &[0x66, 0x0f, 0xae, 0x30];
        let hlt = &[0xf4, 0x31, 0xc0];
        for bytes in [ud2, cmpxchg16b, clwb, hlt] {
            assert_eq!(decode(bytes, &registers()), None, "{bytes:x?}");
        }
    }
}
