//! The one processor that guests see: x86-64-v3 with AES and PCLMUL.
//!
//! Its vendor is AMD, whose way of describing caches takes glibc the fewest `cpuid`s to read, and
//! each of those is a trap in every process that starts. A vendor of our own would take none, but
//! glibc then skips the feature bits too.

use core::fmt::Write;

use tidelock_protocol::processor::{BASIC_EDX, EXTENDED, FEATURES};
use tidelock_protocol::xsave;

use crate::prelude::*;

pub const TICKS_PER_NANOSECOND: u64 = 2;

/// For the auxiliary vector.
pub const HWCAP: u64 = BASIC_EDX.bits() as u64;
pub const HWCAP2: u64 = 0;

const VENDOR: &str = "AuthenticAMD";
const BRAND: &str = "Tidelock x86-64-v3 Processor";
/// Family 23, model 1, stepping 2.
const SIGNATURE: u32 = 0x0080_0f12;
const LINE_BYTES: u32 = 64;
const SECOND_CACHE_KIB: u32 = 512;
const PHYSICAL_BITS: u32 = 40;
const VIRTUAL_BITS: u32 = 48;

/// `eax`, `ebx`, `ecx` and `edx`, as the first of `cpus` cores gives them.
pub fn cpuid(leaf: u32, subleaf: u32, cpus: u32) -> [u32; 4] {
    const MANY_CORES: u32 = 1 << 28;
    const INVARIANT_TIME: u32 = 1 << 8;
    let cores = cpus.clamp(1, 255);
    let vendor = |highest| [highest, word(VENDOR, 0), word(VENDOR, 2), word(VENDOR, 1)];
    let area_bytes = xsave::AREA_BYTES as u32;
    let mut words = match (leaf, subleaf) {
        (0, _) => vendor(0xd),
        (1, _) => {
            let many = if cores > 1 { MANY_CORES } else { 0 };
            [SIGNATURE, cores << 16 | (LINE_BYTES / 8) << 8, 0, many]
        }
        (7, 1..) => return [0; 4],
        (0xd, 0) => [xsave::COMPONENTS.into(), area_bytes, area_bytes, 0],
        (0xd, 2) => [area_bytes - xsave::AVX_AT as u32, xsave::AVX_AT as u32, 0, 0],
        (EXTENDED, _) => vendor(EXTENDED + 8),
        (0x8000_0001, _) => [SIGNATURE, 0, 0, 0],
        (0x8000_0002..=0x8000_0004, _) => {
            core::array::from_fn(|index| word(BRAND, (leaf - 0x8000_0002) as usize * 4 + index))
        }
        // Two 8-way caches of 32 KiB; an 8-way second level, and a 16-way third of 8 MiB.
        (0x8000_0005, _) => [0, 0, 0x2008_0100 | LINE_BYTES, 0x2008_0100 | LINE_BYTES],
        (0x8000_0006, _) => {
            [0, 0, SECOND_CACHE_KIB << 16 | 0x6100 | LINE_BYTES, 0x0040_8100 | LINE_BYTES]
        }
        (0x8000_0007, _) => [0, 0, 0, INVARIANT_TIME],
        (0x8000_0008, _) => {
            let id_bits = cores.next_power_of_two().ilog2();
            [VIRTUAL_BITS << 8 | PHYSICAL_BITS, 0, id_bits << 12 | (cores - 1), 0]
        }
        _ => [0; 4],
    };
    for features in FEATURES.iter().filter(|features| features.leaf == leaf) {
        words[features.register] |= features.bits();
    }
    words
}

/// Four bytes of `text`, which zeros follow.
fn word(text: &str, index: usize) -> u32 {
    u32::from_le_bytes(core::array::from_fn(|byte| {
        text.as_bytes().get(index * 4 + byte).copied().unwrap_or(0)
    }))
}

/// The text of `/proc/cpuinfo`.
pub fn cpuinfo(cpus: u32) -> String {
    let names = FEATURES.iter().flat_map(|features| features.names).map(|(_, name)| *name);
    let flags = names.chain(["constant_tsc", "nonstop_tsc", "cpuid"]).collect::<Vec<_>>().join(" ");
    let megahertz = TICKS_PER_NANOSECOND * 1000;
    let bogomips = 2 * megahertz;
    let mut text = String::new();
    for cpu in 0..cpus {
        let _ = write!(
            text,
            "processor\t: {cpu}\nvendor_id\t: {VENDOR}\ncpu family\t: 23\nmodel\t\t: 1\n\
             model name\t: {BRAND}\nstepping\t: 2\nmicrocode\t: 0x1\ncpu MHz\t\t: {megahertz}.000\n\
             cache size\t: {SECOND_CACHE_KIB} KB\nphysical id\t: 0\nsiblings\t: {cpus}\n\
             core id\t\t: {cpu}\ncpu cores\t: {cpus}\napicid\t\t: {cpu}\ninitial apicid\t: {cpu}\n\
             fpu\t\t: yes\nfpu_exception\t: yes\ncpuid level\t: 13\nwp\t\t: yes\n\
             flags\t\t: {flags}\nbugs\t\t:\nbogomips\t: {bogomips}.00\n\
             clflush size\t: {LINE_BYTES}\ncache_alignment\t: {LINE_BYTES}\n\
             address sizes\t: {PHYSICAL_BITS} bits physical, {VIRTUAL_BITS} bits virtual\n\
             power management:\n\n"
        );
    }
    text
}

#[cfg(test)]
mod tests {
    use tidelock_protocol::processor::missing_features;

    use super::*;

    #[test]
    fn an_older_processor_is_told_what_it_lacks() {
        assert_eq!(missing_features(|leaf| cpuid(leaf, 0, 4)), [""; 0]);
        let without_leaf_7 = |leaf| if leaf == 0 { [6, 0, 0, 0] } else { cpuid(leaf, 0, 4) };
        assert_eq!(missing_features(without_leaf_7), ["bmi1", "avx2", "bmi2"]);
    }
}
