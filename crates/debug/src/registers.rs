//! The guests' processor, as gdb knows it: a description, and the values in the same order.

use std::fmt::Write;
use std::sync::LazyLock;

use gdbstub::arch::{Arch, Registers};
use tidelock_protocol::debug::Processor;
use tidelock_protocol::xsave;

const GENERAL: [&str; 17] = [
    "rax", "rbx", "rcx", "rdx", "rsi", "rdi", "rbp", "rsp", "r8", "r9", "r10", "r11", "r12", "r13",
    "r14", "r15", "rip",
];
const SEGMENTS: [(&str, u32); 6] =
    [("cs", 0x33), ("ss", 0x2b), ("ds", 0), ("es", 0), ("fs", 0), ("gs", 0)];
const X87_CONTROL: [&str; 8] =
    ["fctrl", "fstat", "ftag", "fiseg", "fioff", "foseg", "fooff", "fop"];
const FLAGS: [(&str, u8); 8] =
    [("CF", 0), ("PF", 2), ("AF", 4), ("ZF", 6), ("SF", 7), ("IF", 9), ("DF", 10), ("OF", 11)];
const LANES: [(&str, &str, u8); 6] = [
    ("float", "ieee_single", 4),
    ("double", "ieee_double", 2),
    ("int8", "int8", 16),
    ("int16", "int16", 8),
    ("int32", "int32", 4),
    ("int64", "int64", 2),
];

pub enum X86 {}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Values(Vec<u8>);

impl Arch for X86 {
    type Usize = u64;
    type Registers = Values;
    type BreakpointKind = usize;
    type RegId = ();
}

pub static DESCRIPTION: LazyLock<String> = LazyLock::new(description);

fn description() -> String {
    fn each<T>(items: impl IntoIterator<Item = T>, show: impl Fn(T) -> String) -> String {
        items.into_iter().map(show).collect()
    }
    let register =
        |name: &str, bits, kind| format!(r#"<reg name="{name}" bitsize="{bits}" type="{kind}"/>"#);
    let numbered = |count, prefix, suffix, bits, kind| {
        each(0..count, |index| register(&format!("{prefix}{index}{suffix}"), bits, kind))
    };
    let general = |name| match name {
        "rip" => register(name, 64, "code_ptr"),
        "rsp" | "rbp" => register(name, 64, "data_ptr"),
        _ => register(name, 64, "int64"),
    };
    let flags =
        each(FLAGS, |(name, bit)| format!(r#"<field name="{name}" start="{bit}" end="{bit}"/>"#));
    let core = [
        format!(r#"<flags id="flags" size="4">{flags}</flags>"#),
        each(GENERAL, general),
        register("eflags", 32, "flags"),
        each(SEGMENTS, |(name, _)| register(name, 32, "int32")),
        numbered(8, "st", "", 80, "i387_ext"),
        each(X87_CONTROL, |name| register(name, 32, "int32")),
    ];
    let lanes = each(LANES, |(name, _, count)| {
        format!(r#"<field name="v{count}_{name}" type="{name}s"/>"#)
    });
    let sse = [
        each(LANES, |(name, kind, count)| {
            format!(r#"<vector id="{name}s" type="{kind}" count="{count}"/>"#)
        }),
        format!(r#"<union id="vector">{lanes}<field name="uint128" type="uint128"/></union>"#),
        numbered(16, "xmm", "", 128, "vector"),
        register("mxcsr", 32, "int32"),
    ];
    let features = [
        ("core", core.concat()),
        ("sse", sse.concat()),
        ("linux", register("orig_rax", 64, "int64")),
        ("segments", each(["fs_base", "gs_base"], |name| register(name, 64, "int64"))),
        ("avx", numbered(16, "ymm", "h", 128, "uint128")),
    ];
    let mut text =
        "<target><architecture>i386:x86-64</architecture><osabi>GNU/Linux</osabi>".to_owned();
    for (name, contents) in features {
        write!(text, r#"<feature name="org.gnu.gdb.i386.{name}">{contents}</feature>"#).ok();
    }
    text + "</target>"
}

impl Values {
    /// `None` if the vector state is cut short. A gdb that hasn't read the description knows no AVX, and
    /// would reject all the values.
    pub fn of(processor: &Processor, is_described: bool) -> Option<Self> {
        /// A guest's calls are never restarted behind its back, which is what this tells gdb.
        const NO_CALL: u64 = u64::MAX;
        let area: &[u8; xsave::AREA_BYTES] = processor.xsave.first_chunk()?;
        let half = |at: usize| u32::from(u16::from_le_bytes([area[at], area[at + 1]]));
        let x87 = area[xsave::X87_REGISTERS_AT..xsave::SSE_AT].chunks(16);
        let control = [half(0), half(2), x87_tags(area[4]), 0, 0, 0, 0, 0];

        let mut bytes: Vec<u8> = processor.general.into_iter().flat_map(u64::to_le_bytes).collect();
        bytes.extend((processor.flags as u32).to_le_bytes());
        bytes.extend(SEGMENTS.iter().flat_map(|(_, selector)| selector.to_le_bytes()));
        bytes.extend(x87.flat_map(|register| &register[..10]));
        bytes.extend(control.into_iter().flat_map(u32::to_le_bytes));
        bytes.extend(&area[xsave::SSE_AT..][..256]);
        bytes.extend(&area[xsave::MXCSR_AT..][..4]);
        bytes
            .extend([NO_CALL, processor.fs_base, processor.gs_base].map(u64::to_le_bytes).concat());
        if is_described {
            bytes.extend(&area[xsave::AVX_AT..]);
        }
        Some(Self(bytes))
    }
}

/// `xsave` has a bit for each register that is in use, and the tag word two for each that is empty.
fn x87_tags(in_use: u8) -> u32 {
    (0..8).filter(|index| in_use >> index & 1 == 0).map(|index| 0b11 << (2 * index)).sum()
}

impl Registers for Values {
    type ProgramCounter = u64;

    fn pc(&self) -> u64 {
        self.0.as_chunks().0.get(GENERAL.len() - 1).copied().map_or(0, u64::from_le_bytes)
    }

    fn gdb_serialize(&self, write_byte: impl FnMut(Option<u8>)) {
        self.0.iter().copied().map(Some).for_each(write_byte);
    }

    fn gdb_deserialize(&mut self, bytes: &[u8]) -> Result<(), ()> {
        self.0 = bytes.into();
        Ok(())
    }
}
