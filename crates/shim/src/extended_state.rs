//! The real processor's registers beyond the model: AVX-512's and APX's.
//!
//! `cpuid` denies them, but no program can be kept from using them, and one that was built with
//! `-march=native` does. They then belong to its thread like any other register. Nearly always the
//! processor says that they are unused, and asking it is all that they cost.

use alloc::boxed::Box;
use core::arch::asm;
use core::arch::x86_64::__cpuid_count;

use tidelock_protocol::mailbox::Caveat;
use tidelock_protocol::xsave::{AVX_AT, EXTRA_BYTES, IN_USE_AT};

use crate::process::this;
use crate::{doorbell, saved_registers};

/// Opmask, ZMM_Hi256, Hi16_ZMM and APX. The others need the real kernel's permission, or are no registers.
const WANTED: u32 = 0b111 << 5 | 1 << 19;
const IS_COMPACT: u64 = 1 << 63;

/// The arguments of `xgetbv`.
const ENABLED: u32 = 0;
const IN_USE: u32 = 1;

/// In the compact format, whose layout is the same for all vendors.
#[repr(C, align(64))]
struct Area {
    legacy: [u8; IN_USE_AT],
    header: [u64; (AVX_AT - IN_USE_AT) / 8],
    registers: [u8; EXTRA_BYTES],
}

/// Call it before `cpuid` is trapped.
pub fn detect() {
    const XSAVEC_AND_XGETBV1: u32 = 0b110;
    if __cpuid_count(0xd, 1).eax & XSAVEC_AND_XGETBV1 == XSAVEC_AND_XGETBV1 {
        this().tracks_components.set(true);
        this().extra_components.set(xgetbv(ENABLED) & WANTED);
    }
}

fn xgetbv(register: u32) -> u32 {
    let low;
    // SAFETY: the callers know that the processor has this register.
    unsafe { asm!("xgetbv", in("ecx") register, out("eax") low, out("edx") _, options(nomem)) };
    low
}

fn components() -> u32 {
    this().extra_components.get()
}

/// The processor may say so of registers that are zero, and a real signal can change what it says.
pub fn may_be_in_use(components: u32) -> bool {
    components != 0 && (!this().tracks_components.get() || xgetbv(IN_USE) & components != 0)
}

#[inline]
pub fn save() -> Option<Box<[u8; EXTRA_BYTES]>> {
    peek().inspect(|_| doorbell::control_block().note(Caveat::BeyondModel))
}

/// The same at a moment that real time has chosen, which must leave no trace.
#[inline]
pub fn peek() -> Option<Box<[u8; EXTRA_BYTES]>> {
    may_be_in_use(components()).then(read).flatten()
}

/// For a process whose thread may never have been switched.
pub fn note_use() {
    saved_registers::restore();
    save();
}

#[cold]
fn read() -> Option<Box<[u8; EXTRA_BYTES]>> {
    let mut area = Area { legacy: [0; _], header: [0; _], registers: [0; _] };
    // SAFETY: the area is aligned, and has room for these components.
    unsafe { asm!("xsavec64 [{}]", in(reg) &raw mut area, in("eax") components(), in("edx") 0) };
    (area.registers != [0; _]).then(|| Box::new(area.registers))
}

/// It comes after the model's registers have been loaded, since `vzeroupper` clears some of these.
#[inline]
pub fn load(registers: Option<&[u8; EXTRA_BYTES]>) {
    if components() != 0 && (registers.is_some() || may_be_in_use(components())) {
        write(registers);
    }
}

#[cold]
fn write(registers: Option<&[u8; EXTRA_BYTES]>) {
    // What is there now may be all that is left of a thread that has ended.
    note_use();
    let mut area =
        Area { legacy: [0; _], header: [0; _], registers: *registers.unwrap_or(&[0; _]) };
    area.header[0] = registers.map_or(0, |_| components().into());
    area.header[1] = IS_COMPACT | u64::from(components());
    // SAFETY: the area is aligned, its header is valid, and the shim uses none of these registers.
    unsafe { asm!("xrstor64 [{}]", in(reg) &raw const area, in("eax") components(), in("edx") 0) };
}
