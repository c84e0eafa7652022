//! Which pages the processor itself may run. The others run from the translator's cache, which sees every
//! instruction. That is always right, but costs a fault after each syscall, so it is kept for pages in doubt:
//!
//! - those that hold no code, by what the file says;
//! - those in which bytes that are no part of a known instruction could be one that shows the machine;
//! - those with a branch that vendors take differently, for which there is no trap;
//! - those with the bytes of a [rare](is_rare) instruction anywhere, even inside another.

use std::collections::BTreeSet;
use std::ops::Range;

use iced_x86::{Decoder, DecoderOptions};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_translate::revealing::{is_emulated, prefix_count, runs_as_translated, trap_for};

use crate::Edit;
use crate::elf::{Code, Image};

const PAGE: usize = PAGE_BYTES as usize;
const MAX_INSTRUCTION_BYTES: usize = 15;

/// `doubts` are the offsets that the sweep has found.
pub(crate) fn native_pages(
    file: &[u8],
    image: &Image,
    traps: &[Edit],
    doubts: &[usize],
) -> Vec<Range<usize>> {
    let trapped = BTreeSet::from_iter(traps.iter().map(|trap| trap.offset));
    let doubted = BTreeSet::from_iter(doubts.iter().map(|offset| offset / PAGE));
    let hides_rare = |page: usize| {
        let start = page * PAGE;
        let bytes = &file[start..file.len().min(start + PAGE)];
        let mut places = memchr::memchr3_iter(0x0f, 0xc4, 0xc5, bytes).map(|at| start + at);
        places.any(|at| is_rare(&file[at..]) && !trapped.contains(&at))
    };
    let code = image.code.iter().map(Code::offsets);
    let pages = BTreeSet::from_iter(code.flat_map(|it| it.start / PAGE..it.end.div_ceil(PAGE)));
    let is_native = |page: &usize| !doubted.contains(page) && !hides_rare(*page);
    let native = Vec::from_iter(pages.into_iter().filter(is_native));
    let runs = native.chunk_by(|one, next| one + 1 == *next);
    runs.map(|run| run[0] * PAGE..(run[0] + run.len()) * PAGE).collect()
}

/// Whether `bytes` begin an instruction of the table that other instructions hardly ever have inside them.
fn is_rare(bytes: &[u8]) -> bool {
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
pub(crate) fn could_be_odd_branch(bytes: &[u8]) -> bool {
    let bytes = &bytes[..bytes.len().min(MAX_INSTRUCTION_BYTES)];
    let is_branch = match (bytes[0], &bytes[prefix_count(bytes)..]) {
        (0x66 | 0xf2 | 0xf3, [0xe0 | 0xe1, ..]) => true,
        (0x66, [0x70..=0x7f | 0xc2 | 0xc3 | 0xe2 | 0xe3 | 0xe8 | 0xe9 | 0xeb, ..]) => true,
        (0x66, [0x0f, 0x80..=0x8f, ..]) => true,
        (0x66, [0xff, modrm, ..]) => matches!(modrm >> 3 & 7, 2 | 4),
        _ => false,
    };
    is_branch && !runs_as_translated(bytes)
}
