//! The one table of the instructions that would show the real machine. The kernel carries them out.
//! The translator leaves its cache for them, and native code gets a trap in place of their first byte.

use iced_x86::{
    CpuidFeature, Decoder, DecoderOptions, EncodingKind, FlowControl, Instruction, Mnemonic,
    Register,
};
use tidelock_protocol::layout::{
    TRAP_LONG_VEX, TRAP_OPCODE, TRAP_SEGMENT, TRAP_SHORT_VEX, TRAP_X87, TRAP_X87_SAVE,
};

pub fn is_emulated(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    let mnemonic = instruction.mnemonic();
    matches!(mnemonic, Cpuid | Xgetbv | Rdtsc | Rdtscp | Rdrand | Rdseed | Rdpid | Rdpru | Rdpmc)
        || matches!(mnemonic, Rdpkru | Wrpkru | Sysenter | Vmcall | Vmmcall)
        || matches!(mnemonic, Fxsave | Fxsave64 | Xsave | Xsave64 | Xsaveopt | Xsaveopt64)
        || matches!(mnemonic, Xsavec | Xsavec64 | Xrstor | Xrstor64)
        || matches!(mnemonic, Rcpps | Rcpss | Rsqrtps | Rsqrtss)
        || matches!(mnemonic, Vrcpps | Vrcpss | Vrsqrtps | Vrsqrtss)
        || matches!(mnemonic, F2xm1 | Fyl2x | Fyl2xp1 | Fptan | Fpatan | Fsin | Fcos | Fsincos)
        || matches!(mnemonic, Fnstenv | Fnsave)
        || matches!(mnemonic, Xbegin | Xend | Xabort | Xtest)
        || matches!(mnemonic, Tpause | Umonitor | Umwait | Monitorx | Mwaitx)
        || reads_system_tables(instruction)
        || loads_selector(instruction)
}

/// Whether every processor does with the first instruction of `code` what its translation does. Some
/// accept what the decoder doesn't.
pub fn runs_as_translated(code: &[u8]) -> bool {
    let instruction = Decoder::new(64, code, DecoderOptions::NONE).decode();
    match instruction.flow_control() {
        FlowControl::Next | FlowControl::Interrupt => !is_emulated(&instruction),
        _ => crate::decode::is_ordinary_branch(&instruction, code),
    }
}

/// Whether `code` may have a [`missing_extension`]. Traps and `ud2` are frequent, and can't.
pub fn could_be_extension(code: &[u8]) -> bool {
    matches!(
        code[prefix_count(code)..],
        [0x62 | 0x8f | 0xc4 | 0xc5, ..] | [0x0f, 0x01 | 0x0e.., ..]
    )
}

/// The first instruction of `code` has raised `#UD`. Returns its extension if other processors would have run it.
pub fn missing_extension(code: &[u8]) -> Option<CpuidFeature> {
    use CpuidFeature::*;
    let instruction = Decoder::new(64, code, DecoderOptions::NONE).decode();
    let extension = *instruction.cpuid_features().last()?;
    let is_optional = instruction.encoding() != EncodingKind::Legacy
        || matches!(extension, SHA | ADX | GFNI | SSE4A | D3NOW | RAO_INT | SERIALIZE | TSXLDTRK)
        || matches!(extension, CLFLUSHOPT | CLWB | CLZERO | MOVDIRI | MOVDIR64B);
    (is_optional && !instruction.is_invalid() && !is_emulated(&instruction)).then_some(extension)
}

/// How many bytes the first instruction of `code` has.
pub fn instruction_bytes(code: &[u8]) -> u64 {
    Decoder::new(64, code, DecoderOptions::NONE).decode().len() as u64
}

/// A real interrupt may clear such a selector, and vendors differ in what becomes of the base.
pub fn loads_selector(instruction: &Instruction) -> bool {
    use {Mnemonic::*, Register::*};
    match instruction.mnemonic() {
        Mov | Pop => matches!(instruction.op0_register(), ES | DS | FS | GS),
        mnemonic => matches!(mnemonic, Lfs | Lgs),
    }
}

/// Programs hardly ever hold these, but small numbers decode as them.
pub fn reads_system_tables(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    matches!(instruction.mnemonic(), Lsl | Lar | Verr | Verw | Sgdt | Sidt | Sldt | Str | Smsw)
}

/// If an emulated instruction could begin like this after its prefixes, the first byte that makes it trap.
#[inline]
pub fn trap_for(bytes: &[u8]) -> Option<u8> {
    match *bytes {
        [0x0f, opcode, ref rest @ ..] => could_follow_escape(opcode, rest).then_some(TRAP_OPCODE),
        [0xc6 | 0xc7, 0xf8, ..] => Some(TRAP_OPCODE), // xabort, xbegin
        [0xd9, 0xf0..=0xf3 | 0xf9 | 0xfb | 0xfe | 0xff, ..] => Some(TRAP_X87),
        [0x8e | 0xd9 | 0xdd, modrm, ref operand @ ..] if is_number(modrm, operand) => None,
        [0xd9, modrm @ ..0xc0, ..] if modrm >> 3 & 7 == 6 => Some(TRAP_X87), // fnstenv
        [0xdd, modrm @ ..0xc0, ..] if modrm >> 3 & 7 == 6 => Some(TRAP_X87_SAVE),
        [0x8e, modrm, ..] if matches!(modrm >> 3 & 7, 0 | 3..=5) => Some(TRAP_SEGMENT),
        [0xc5, _, 0x52 | 0x53, ..] => Some(TRAP_SHORT_VEX),
        [0xc4, map, _, 0x52 | 0x53, ..] if map & 0x1f == 1 => Some(TRAP_LONG_VEX),
        _ => None,
    }
}

/// Whether an opcode, `modrm` and an `operand` that begins with two zeros are a small number.
/// That is so only if the next instruction would be two zeros as well, which no code holds.
fn is_number(modrm: u8, operand: &[u8]) -> bool {
    let index_bytes = usize::from(modrm < 0xc0 && modrm & 7 == 4);
    let displacement_bytes = match modrm >> 6 {
        0 if modrm & 7 == 5 => 4,
        1 => 1,
        2 => 4,
        _ => 0,
    };
    let next = operand.get(index_bytes + displacement_bytes..);
    operand.starts_with(&[0, 0]) && next.is_none_or(|next| next.starts_with(&[0, 0]))
}

fn could_follow_escape(opcode: u8, rest: &[u8]) -> bool {
    if matches!(opcode, 0x31 | 0x33 | 0x34 | 0xa1 | 0xa2 | 0xa9) {
        return true; // rdtsc, rdpmc, sysenter, pop fs, cpuid, pop gs
    }
    let Some(&modrm) = rest.first() else { return false };
    let (in_memory, group) = (modrm < 0xc0, modrm >> 3 & 7);
    match opcode {
        // The number 15, far more often than an instruction and the start of another.
        0x00 if rest.starts_with(&[0, 0]) => false,
        0x00 => matches!(group, 0 | 1 | 4 | 5), // sldt, str, verr, verw
        0x01 if in_memory => matches!(group, 0 | 1 | 4), // sgdt, sidt, smsw
        0x01 => {
            // smsw; vmcall, xgetbv, xend, xtest, vmmcall; *pkru, rdtscp, monitorx, mwaitx, rdpru
            group == 4
                || matches!(modrm, 0xc1 | 0xd0 | 0xd5 | 0xd6 | 0xd9)
                || matches!(modrm, 0xee | 0xef | 0xf9..=0xfb | 0xfd)
        }
        0x02 | 0x03 | 0x52 | 0x53 => true, // lar, lsl, rsqrt*, rcp*
        0xae if in_memory => matches!(group, 0 | 4..=6), // the saves
        0xae => group == 6,                // tpause, umonitor, umwait
        0xb4 | 0xb5 => in_memory,          // lfs, lgs
        0xc7 if in_memory => group == 4,   // xsavec
        0xc7 => group >= 6,                // rdrand, rdseed, rdpid
        _ => false,
    }
}

/// How many prefixes, other than VEX, the instruction in `bytes` has.
pub fn prefix_count(bytes: &[u8]) -> usize {
    let is_prefix = |byte: &&u8| matches!(byte, 0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f | 0x64..=0x67 | 0xf0 | 0xf2 | 0xf3);
    bytes.iter().take_while(is_prefix).count()
}

/// Whether `bytes` begin an instruction of the table that other instructions hardly ever have inside them.
pub fn is_rare(bytes: &[u8]) -> bool {
    let is_rare = match *bytes {
        [0x0f, 0x01, 0xf9, ..] => false, // `rdtscp` always traps.
        [0x0f, 0xae, 0xf0, ..] => false, // `mfence`, but for a prefix.
        [0x0f, 0xa2 | 0xae | 0xc7, ..] => true,
        [0x0f, 0x01 | 0x03, 0xc0..=0xfe, ..] => true,
        [0xc4 | 0xc5, _, 0x52 | 0x53, ..] | [0xc4, _, _, 0x52 | 0x53, ..] => {
            is_emulated(&Decoder::new(64, bytes, DecoderOptions::NONE).decode())
        }
        _ => false,
    };
    is_rare && trap_for(bytes).is_some()
}

/// Whether `bytes` begin with a prefix, and with a branch that vendors take differently for it.
pub fn could_be_odd_branch(bytes: &[u8]) -> bool {
    let bytes = &bytes[..bytes.len().min(crate::decode::MAX_INSTRUCTION_BYTES as usize)];
    let is_branch = match (bytes[0], &bytes[prefix_count(bytes)..]) {
        (0x66 | 0xf2 | 0xf3, [0xe0 | 0xe1, ..]) => true,
        (0x66, [0x70..=0x7f | 0xc2 | 0xc3 | 0xe2 | 0xe3 | 0xe8 | 0xe9 | 0xeb, ..]) => true,
        (0x66, [0x0f, 0x80..=0x8f, ..]) => true,
        (0x66, [0xff, modrm, ..]) => matches!(modrm >> 3 & 7, 2 | 4),
        _ => false,
    };
    is_branch && !runs_as_translated(bytes)
}
