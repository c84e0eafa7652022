//! Fixed addresses in every guest process.

use core::ops::Range;

pub const PAGE_BYTES: u64 = 4096;

/// One past the highest address that Linux gives to programs.
pub const USER_END: u64 = 0x7fff_ffff_f000;

/// The shim, the kernel's heap and everything shared with the engine. Guests can't map here or
/// pass pointers to here. It lies above AddressSanitizer's allocator, and below anything that
/// the real kernel places at random.
pub const SHIM: Range<u64> = 0x6f00_0000_0000..0x6f80_0000_0000;

/// Where patched call sites and the vDSO jump in place of a `syscall` instruction, with the
/// registers as for that instruction, and in `rcx` the address at which to go on. The shim
/// touches neither the guest's stack nor its flags, and leaves the flags in `r11`.
pub const SYSCALL_ENTRY: u64 = SHIM.start;

/// What the patcher writes over the `0F` of an instruction that the kernel must emulate. It is
/// invalid in 64-bit code, and the bytes around it still say what the instruction was.
pub const TRAP_OPCODE: u8 = 0x06;
