//! Random programs that end: instructions made of random bytes, among every kind of branch, repeated
//! string instructions, and stores that change the code itself.

use std::fmt;

use fastrand::Rng;
use iced_x86::{
    CpuidFeature, Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic, OpKind, Register,
    RflagsBits,
};
use tidelock_protocol::registers::Registers;

use crate::machine::{ALIAS, CODE, DATA, STACK};

const RSP: u8 = 4;
/// Counts down the backward jumps that are left. No random operand reaches it.
const FUEL: u64 = CODE.end - 4;
/// Holds the target of a branch through memory.
const POINTER: u64 = DATA.end - 8;

pub struct Program {
    /// It starts at `registers.rip`.
    pub code: Vec<u8>,
    /// Repeated, it fills the data and the stack.
    pub data: Vec<u8>,
    pub registers: Registers,
    pub is_aliased: bool,
}

struct Builder<'a> {
    random: &'a mut Rng,
    start: u64,
    code: Vec<u8>,
    /// The offset of each piece. Branches lead only to those.
    pieces: Vec<usize>,
    /// Displacements to fill in: the offset, the size in bytes, and the piece.
    branches: Vec<(usize, usize, usize)>,
    /// The offsets of immediates that may be overwritten, and of the displacements that aim at one.
    immediates: Vec<usize>,
    patchers: Vec<usize>,
}

impl Program {
    pub fn random(random: &mut Rng) -> Self {
        let (start, is_aliased) = (CODE.start + 4096 - random.u64(..600), random.u8(..4) == 0);
        let mut registers = Registers { rip: start, flags: 0x202, ..Registers::default() };
        (0..16).for_each(|number| *registers.get_mut(number) = random.u64(..) >> random.u8(..64));
        registers.rsp = STACK.start.midpoint(STACK.end);
        let data = std::iter::repeat_with(|| random.u8(..)).take(1024).collect();

        let (code, pieces, branches, immediates, patchers) = Default::default();
        let mut builder = Builder { random, start, code, pieces, branches, immediates, patchers };
        builder.at_address(&[0xc7, 0x05], FUEL, &20_u32.to_le_bytes()); // mov [fuel], 20
        for _ in 0..builder.random.usize(1..120) {
            builder.pieces.push(builder.code.len());
            builder.piece();
        }
        Self { code: builder.finish(is_aliased), data, registers, is_aliased }
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decoder = Decoder::with_ip(64, &self.code, self.registers.rip, DecoderOptions::NONE);
        decoder.into_iter().try_for_each(|it| {
            let bytes = &self.code[(it.ip() - self.registers.rip) as usize..][..it.len()];
            write!(f, "\n{} {:?} {bytes:02x?}", it.ip(), it.code())
        })
    }
}

impl Builder<'_> {
    fn piece(&mut self) {
        let condition = self.random.u8(..16);
        let to_next_page = (CODE.start + 4096).wrapping_sub(self.start + self.code.len() as u64);
        if (1..16).contains(&to_next_page) && condition < 8 {
            return self.changed_across_pages(to_next_page as usize);
        }
        match self.random.u16(..400) {
            0..30 => self.forward(&[0x0f, 0x80 + condition], 4),
            30..50 => self.forward(&[0x70 + condition], 1),
            50..56 => self.forward(&[0xe0 + condition % 4], 1), // loop and jrcxz
            56..58 => self.forward(&[0x67, 0xe0 + condition % 4], 1),
            58..70 => self.forward(&[0xe8 + condition % 2], 4), // call and jmp
            70..100 => self.indirect(),
            100..120 => self.backward(condition),
            120..130 => self.string(),
            130..145 => self.immediate(),
            145..160 => self.patcher(),
            160..165 => self.code.extend([0xf3, 0x90]), // pause
            165 => self.crash(),
            166..190 => self.function(),
            // A branch to `lea rax, [rip]; nop`, which is also the operand of a `mov`.
            190..196 => self.code.extend([
                0x70 + condition,
                2,
                0x48,
                0xb8,
                0x48,
                0x8d,
                0x05,
                0,
                0,
                0,
                0,
                0x90,
            ]),
            _ => self.instruction(),
        }
    }

    fn immediate(&mut self) {
        self.code.extend([0xb8 + self.random.u8(..4), 1, 2, 3, 4]); // mov register, immediate
        self.immediates.push(self.code.len() - 4);
    }

    fn patcher(&mut self) {
        self.code.extend([0x01, 0x05 | self.random.u8(..8) << 3, 0, 0, 0, 0]); // add [code], register
        self.patchers.push(self.code.len() - 4);
    }

    /// A function and then a call of it. It may call another, change the code to which it returns, and read,
    /// change or drop its return address.
    fn function(&mut self) {
        self.code.extend([0xe9, 0, 0, 0, 0]); // jmp past the function
        let start = self.code.len();
        let (high, low) = self.register();
        match self.random.u8(..8) {
            0 | 1 => self.function(),
            2 => self.patcher(),
            3 => self.code.extend([0x48 | high << 2, 0x8b, 0x04 | low << 3, 0x24]), // mov register, [rsp]
            4 => self.code.extend([0x48, 0x83, 0x04, 0x24, 5]), // add [rsp], the length of the `mov` there
            5 => self.code.extend([0x40 | high, 0x58 | low, 0x40 | high, 0xff, 0xe0 | low]), // pop; jmp
            _ => {}
        }
        self.code.push(0xc3);
        let length = (self.code.len() - start) as u32;
        self.code[start - 4..start].copy_from_slice(&length.to_le_bytes());
        let address = self.start + start as u64;
        if self.random.bool() {
            self.at_address(&[0xe8], address, &[]);
        } else {
            self.load(high, low, address);
            self.code.extend([0x40 | high, 0xff, 0xd0 | low]); // call register
        }
        self.immediate();
    }

    /// An instruction whose immediate is in the next page, and a loop that changes it.
    fn changed_across_pages(&mut self, to_next_page: usize) {
        self.code.extend(std::iter::repeat_n(0x90, to_next_page - 1));
        self.code.extend([0x05, 1, 2, 3, 4]); // add eax, immediate
        self.immediates.push(self.code.len() - 4);
        self.code.extend([0xff, 0x05, 0, 0, 0, 0]); // inc [code]
        self.patchers.push(self.code.len() - 4);
        self.backward(5);
    }

    /// An instruction whose operand is relative to `rip`.
    fn at_address(&mut self, head: &[u8], address: u64, immediate: &[u8]) {
        let next = self.start + (self.code.len() + head.len() + 4 + immediate.len()) as u64;
        self.code
            .extend([head, &(address.wrapping_sub(next) as u32).to_le_bytes(), immediate].concat());
    }

    fn branch(&mut self, head: &[u8], bytes: usize, piece: usize) {
        self.code.extend(head);
        self.branches.push((self.code.len(), bytes, piece));
        self.code.extend(&[0; 4][..bytes]);
    }

    fn forward(&mut self, head: &[u8], bytes: usize) {
        let piece = self.pieces.len() + self.random.usize(..3);
        self.branch(head, bytes, piece);
    }

    fn backward(&mut self, condition: u8) {
        self.code.push(0x9c); // pushf
        self.at_address(&[0xff, 0x0d], FUEL, &[]); // dec [fuel]
        self.code.extend([0x78, 9, 0x9d]); // js to the second popf; popf
        let piece = self.random.usize(..self.pieces.len());
        self.branch(&[0x0f, 0x80 + condition], 4, piece);
        self.code.extend([0xeb, 1, 0x9d]);
    }

    /// Any register but the stack pointer: its bit for a REX prefix, and its other bits.
    fn register(&mut self) -> (u8, u8) {
        let number = (RSP + 1 + self.random.u8(..15)) % 16;
        (number >> 3, number & 7)
    }

    fn indirect(&mut self) {
        let (high, low) = self.register();
        self.forward(&[0x48 | high << 2, 0x8d, 0x05 | low << 3], 4); // lea register, [piece]
        self.branch_to_register(high, low);
    }

    fn branch_to_register(&mut self, high: u8, low: u8) {
        let (push, call_or_jump) =
            ([0x40 | high, 0x50 | low], if self.random.bool() { 2 } else { 4 });
        let modrm = call_or_jump << 3;
        match self.random.u8(..6) {
            0 => self.code.extend([0x3e, 0x40 | high, 0xff, 0xc0 | modrm | low]),
            1 => self.code.extend(push.iter().chain(&[0xc3])),
            2 => self.code.extend(push.iter().chain(&[0xc2, 24, 0])),
            3 => self.code.extend(push.iter().chain(&[0xff, modrm | 4, 0x24])), // by [rsp]
            way => {
                self.at_address(&[0x48 | high << 2, 0x89, 0x05 | low << 3], POINTER, &[]);
                if way == 4 {
                    return self.at_address(&[0xff, modrm | 5], POINTER, &[]);
                }
                self.load(high, low, POINTER / 2 - 4);
                // By [register + register + 8].
                self.code.extend([0x40 | (high * 3), 0xff, 0x44 | modrm, low * 9, 8]);
            }
        }
    }

    fn load(&mut self, high: u8, low: u8, value: u64) {
        self.code.extend([0x48 | high, 0xb8 | low].into_iter().chain(value.to_le_bytes()));
    }

    fn string(&mut self) {
        let count = if self.random.u8(..8) == 0 { 66_000 } else { self.random.u64(..300) };
        for register in [6, 7] {
            // The first page of code has room before the program.
            let address = match count < 300 && self.random.u8(..4) == 0 {
                true => CODE.start,
                false => DATA.start + self.random.u64(2400..40_000),
            };
            self.load(0, register, address);
        }
        self.load(0, 1, count);
        let is_wide = count < 300 && self.random.bool();
        let opcode = [0xa4, 0xa6, 0xaa, 0xac, 0xae][self.random.usize(..5)] + u8::from(is_wide);
        self.code.extend([
            if count < 300 { 0x90 } else { 0xfc },
            0xf2 + self.random.u8(..2),
            0x48,
            opcode,
        ]);
    }

    fn crash(&mut self) {
        let (high, low) = self.register();
        match self.random.u8(..5) {
            0 => self.code.push(0xcc),
            1 => self.at_address(&[0x48 | high << 2, 0x8b, 0x05 | low << 3], DATA.end, &[]),
            2 => self.at_address(&[0xff, 0x15], DATA.end, &[]),
            way => {
                self.load(high, low, if way == 3 { DATA.start } else { 0x4141 << 48 });
                self.branch_to_register(high, low);
            }
        }
    }

    /// Random bytes in the shape of an instruction, until they are a harmless one.
    fn instruction(&mut self) {
        loop {
            let mut bytes = self.shaped_bytes();
            let mut decoder = Decoder::new(64, &bytes, DecoderOptions::NONE);
            let instruction = decoder.decode();
            let at = decoder.get_constant_offsets(&instruction).displacement_offset();
            bytes.truncate(instruction.len());
            if !is_harmless(&instruction) {
                continue;
            }
            let count = self.count_for(&instruction);
            // That would stop the run.
            if matches!(instruction.mnemonic(), Mnemonic::Shld | Mnemonic::Shrd)
                && count > Some(width_of(&instruction))
            {
                continue;
            }
            self.clear_undefined_condition_codes(&instruction);
            if instruction.is_ip_rel_memory_operand() {
                let address = DATA.start + 64 * self.random.u64(..8);
                self.at_address(&bytes[..at], address, &bytes[at + 4..]);
            } else {
                self.code.extend(bytes);
            }
            return self.clear_undefined_flags(&instruction, count);
        }
    }

    /// The count of a shift or a rotation, as the processor masks it. One in `cl` is loaded first.
    fn count_for(&mut self, instruction: &Instruction) -> Option<u8> {
        use Mnemonic::*;
        let is_shift = matches!(instruction.mnemonic(), Shl | Sal | Shr | Sar | Shld | Shrd);
        (is_shift || matches!(instruction.mnemonic(), Rol | Ror | Rcl | Rcr)).then_some(())?;
        let mut count = instruction.immediate8();
        if instruction.op_register(instruction.op_count() - 1) == Register::CL {
            count = self.random.u8(..) & [0xff, 0xc1, 0x0f][self.random.usize(..3)];
            self.code.extend([0xb1, count]); // mov cl, count
        }
        Some(count % width_of(instruction).max(32))
    }

    /// Comes before an x87 instruction at which a processor may keep or clear a code, so that both are the same.
    fn clear_undefined_condition_codes(&mut self, instruction: &Instruction) {
        let name = format!("{:?}", instruction.mnemonic());
        if ["Ffree", "Fcomi", "Fucomi", "Fcmov"].iter().any(|family| name.starts_with(family)) {
            self.code.extend([0xd9, 0xf6, 0xd9, 0xf7]); // fdecstp; fincstp
        } else if name.starts_with("Fprem") {
            self.code.extend([0xdd, 0xc7, 0xdd, 0xc6]); // ffree st7; ffree st6
            self.code.extend([0xd9, 0xee, 0xd9, 0xe8, 0xde, 0xd9]); // fldz; fld1; fcompp
        }
    }

    /// The processor sets those in its own way. All the others must stay as it sets them.
    fn clear_undefined_flags(&mut self, instruction: &Instruction, count: Option<u8>) {
        use {Mnemonic::*, RflagsBits as Flag};
        let undefined = match (instruction.mnemonic(), count) {
            (And | Or | Xor | Test, _) | (_, Some(0)) | (Rol | Ror | Rcl | Rcr, Some(1)) => 0,
            (_, None) => instruction.rflags_undefined(),
            (Rol | Ror | Rcl | Rcr, _) => Flag::OF,
            (_, Some(1)) => Flag::AF,
            (Shl | Sal | Shr, Some(count)) if count >= width_of(instruction) => {
                Flag::AF | Flag::OF | Flag::CF
            }
            _ => Flag::AF | Flag::OF,
        };
        // In the order of `RflagsBits`: OF, SF, ZF, AF, CF and PF.
        let places = (0..).zip([11, 7, 6, 4, 0, 2]).filter(|(bit, _)| undefined >> bit & 1 != 0);
        let cleared: u32 = places.map(|(_, place)| 1 << place).sum();
        if cleared != 0 {
            self.code.extend([0x9c, 0x81, 0x24, 0x24]); // pushf; and [rsp], immediate
            self.code.extend((!cleared).to_le_bytes());
            self.code.push(0x9d); // popf
        }
    }

    fn shaped_bytes(&mut self) -> Vec<u8> {
        let random = &mut *self.random;
        let (rex, any) = (0x40 | random.u8(..16), random.u8(..));
        let prefixes: [&[u8]; 9] =
            [&[], &[], &[], &[0x66], &[0xf2], &[0xf3], &[0xf0], &[0x2e], &[0x67]];
        let escapes: [&[u8]; 9] = [
            &[],
            &[rex],
            &[0x0f],
            &[rex, 0x0f],
            &[rex, 0x0f, 0x38],
            &[0x0f, 0x3a],
            &[0xc5, any | 0x78],
            &[0xc4, any & 0xe0 | random.u8(1..4), random.u8(..)],
            &[0x62, any & 0xf0 | random.u8(1..4), random.u8(..) | 4, random.u8(..) & 0x68],
        ];
        let field = random.u8(..8) << 3;
        let operands: [&[u8]; 3] = [&[0xc0 | random.u8(..)], &[field | 5], &[field | 0x44, 0x24]];
        let mut bytes = [prefixes[random.usize(..9)], escapes[random.usize(..9)]].concat();
        bytes.push(random.u8(..));
        bytes.extend(operands[random.usize(..3)]);
        bytes.extend(std::iter::repeat_with(|| random.u8(..)).take(10));
        bytes
    }

    fn finish(mut self, is_aliased: bool) -> Vec<u8> {
        let end = self.code.len();
        for (at, bytes, piece) in self.branches {
            let distance = *self.pieces.get(piece).unwrap_or(&end) as i32 - (at + bytes) as i32;
            let fits = bytes == 4 || distance < 128;
            let distance = if fits { distance } else { 0 };
            self.code[at..at + bytes].copy_from_slice(&distance.to_le_bytes()[..bytes]);
        }
        let shift = if is_aliased { (ALIAS - CODE.start) as i32 } else { 0 };
        for at in self.patchers {
            // With no immediate to change, it changes data just after the code.
            let target = self.random.choice(&self.immediates).copied().unwrap_or(end + 2);
            let distance = target as i32 + shift - (at + 4) as i32;
            self.code[at..at + 4].copy_from_slice(&distance.to_le_bytes());
        }
        [self.code, vec![0x0f, 0x0b]].concat()
    }
}

/// How many bits the first operand has.
fn width_of(instruction: &Instruction) -> u8 {
    8 * match instruction.op0_kind() {
        OpKind::Register => instruction.op0_register().size(),
        _ => instruction.memory_size().size(),
    } as u8
}

/// Whether it leaves the test's own memory and state alone, is the same each time, and seldom faults.
fn is_harmless(instruction: &Instruction) -> bool {
    use CpuidFeature::*;
    use Mnemonic::*;
    let is_known = |feature: &CpuidFeature| match feature {
        INTEL8086 | INTEL186 | INTEL386 | INTEL486 | X64 | CMOV | CX8 | CMPXCHG16B | FPU | MMX => {
            true
        }
        SSE | SSE2 | SSE3 | SSSE3 | SSE4_1 | SSE4_2 | AVX | AVX2 | FMA | MULTIBYTENOP => true,
        BMI1 | BMI2 | POPCNT | LZCNT | MOVBE | ADX => true,
        AVX512F | AVX512VL => is_x86_feature_detected!("avx512vl"),
        _ => false,
    };
    let is_safe = |operand| match instruction.op_kind(operand) {
        OpKind::Register => {
            let register = instruction.op_register(operand);
            register.full_register() != Register::RSP && !register.is_segment_register()
        }
        OpKind::Memory => match instruction.memory_base() {
            Register::RIP => !instruction.has_segment_prefix(),
            Register::RSP => {
                let is_plain = instruction.memory_index() == Register::None;
                is_plain
                    && !instruction.has_segment_prefix()
                    && instruction.memory_size().size() <= 8
                    && instruction.memory_displ_size() <= 1
            }
            _ => instruction.mnemonic() == Lea,
        },
        kind => (OpKind::Immediate8..=OpKind::Immediate32to64).contains(&kind),
    };
    let (mnemonic, is_of_memory) =
        (instruction.mnemonic(), instruction.op0_kind() == OpKind::Memory);
    instruction.flow_control() == FlowControl::Next
        && instruction.cpuid_features().iter().all(is_known)
        && (0..instruction.op_count()).all(is_safe)
        && !instruction.is_privileged()
        && !tidelock_translate::revealing::is_emulated(instruction)
        && !matches!(mnemonic, Popf | Popfq | Enter | Leave | Lss | Div | Idiv | Ldmxcsr)
        && !matches!(mnemonic, Vldmxcsr | Fldcw | Fldenv | Frstor)
        && !(matches!(mnemonic, Bt | Bts | Btr | Btc) && is_of_memory)
}
