//! The XSAVE area of the CPU model that guests see: x87, SSE and AVX, in the standard layout.

use core::ops::Range;

pub const X87: u8 = 1;
pub const SSE: u8 = 2;
pub const AVX: u8 = 4;
/// What `xgetbv` gives.
pub const COMPONENTS: u8 = X87 | SSE | AVX;

pub const MXCSR_AT: usize = 24;
pub const MXCSR_MASK_AT: usize = 28;
pub const X87_REGISTERS_AT: usize = 32;
pub const SSE_AT: usize = 160;
/// The header's first word: the components that are not in their initial state.
pub const IN_USE_AT: usize = 512;
pub const AVX_AT: usize = 576;
pub const AREA_BYTES: usize = 832;

pub const MXCSR: Range<usize> = MXCSR_AT..MXCSR_MASK_AT;
pub const X87_REGISTERS: Range<usize> = X87_REGISTERS_AT..SSE_AT;
pub const XMM: Range<usize> = SSE_AT..SSE_AT + 256;
pub const YMM_HIGH: Range<usize> = AVX_AT..AREA_BYTES;
/// The bytes of each component. `mxcsr` goes with both SSE and AVX, and is left out.
pub const PARTS: [(u8, Range<usize>); 4] =
    [(X87, 0..MXCSR_AT), (X87, X87_REGISTERS), (SSE, XMM), (AVX, YMM_HIGH)];

/// Room for the components beyond the model that a program can use without asking: AVX-512's three,
/// and APX's.
pub const EXTRA_BYTES: usize = 64 + 512 + 1024 + 128;

/// The bits of MXCSR that exist. Real AMD processors have one more.
pub const MXCSR_MASK: u32 = 0xffff;
