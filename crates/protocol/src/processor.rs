//! The features of the one processor that guests see: x86-64-v3 with AES and PCLMUL.

use alloc::vec::Vec;

pub const EXTENDED: u32 = 0x8000_0000;

/// One register of one leaf of `cpuid`, with its bits named as in `/proc/cpuinfo`.
pub struct Features {
    pub leaf: u32,
    /// Its place among `eax`, `ebx`, `ecx` and `edx`.
    pub register: usize,
    pub names: &'static [(u32, &'static str)],
}

#[rustfmt::skip]
pub const BASIC_EDX: Features = Features { leaf: 1, register: 3, names: &[
    (0, "fpu"), (4, "tsc"), (8, "cx8"), (15, "cmov"), (19, "clflush"), (23, "mmx"), (24, "fxsr"),
    (25, "sse"), (26, "sse2"),
] };

#[rustfmt::skip]
pub const FEATURES: [Features; 5] = [
    BASIC_EDX,
    Features { leaf: EXTENDED + 1, register: 3, names: &[
        (11, "syscall"), (20, "nx"), (27, "rdtscp"), (29, "lm"),
    ] },
    Features { leaf: 1, register: 2, names: &[
        (0, "pni"), (1, "pclmulqdq"), (9, "ssse3"), (12, "fma"), (13, "cx16"), (19, "sse4_1"),
        (20, "sse4_2"), (22, "movbe"), (23, "popcnt"), (25, "aes"), (26, "xsave"), (27, "osxsave"),
        (28, "avx"), (29, "f16c"),
    ] },
    Features { leaf: EXTENDED + 1, register: 2, names: &[(0, "lahf_lm"), (5, "abm")] },
    Features { leaf: 7, register: 1, names: &[(3, "bmi1"), (5, "avx2"), (8, "bmi2")] },
];

impl Features {
    pub const fn bits(&self) -> u32 {
        let (mut bits, mut index) = (0, 0);
        while index < self.names.len() {
            bits |= 1 << self.names[index].0;
            index += 1;
        }
        bits
    }
}

/// The model's features that a real processor lacks, given its `cpuid` for subleaf 0 of a leaf.
/// Guests run these natively, so a machine that lacks any can't be used.
pub fn missing_features(real: impl Fn(u32) -> [u32; 4]) -> Vec<&'static str> {
    let mut missing = Vec::new();
    for Features { leaf, register, names } in FEATURES {
        let has_leaf = leaf <= real(leaf & EXTENDED)[0];
        let bits = if has_leaf { real(leaf)[register] } else { 0 };
        missing.extend(names.iter().filter(|(bit, _)| bits >> bit & 1 == 0).map(|(_, name)| *name));
    }
    missing
}
