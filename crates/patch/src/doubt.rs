//! Which pages the processor itself may run. The others run from the translator's cache, which sees every
//! instruction. That is always right, but costs a fault after each syscall, so it is kept for pages in doubt:
//!
//! - those that hold no code, by what the file says;
//! - those in which bytes that are no part of a known instruction could be one that shows the machine, in code that
//!   [leads somewhere](crate::sweep::leads_nowhere);
//! - those with a branch that vendors take differently, for which there is no trap;
//! - those with the bytes of a [rare](is_rare) instruction anywhere else, unless they are inside one that is moved [aside](crate::aside).

use std::collections::BTreeSet;
use std::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_translate::revealing::is_rare;

use crate::elf::{Code, Image};
use crate::map_in_parallel;

pub(crate) const PAGE: usize = PAGE_BYTES as usize;

/// The numbers of the pages that are in no doubt. `doubts` are the offsets that the sweep has found, and
/// `settled` those of the opcodes that get a trap or are moved aside.
pub(crate) fn native_pages(
    file: &[u8],
    image: &Image,
    settled: &BTreeSet<usize>,
    doubts: &[usize],
) -> BTreeSet<usize> {
    let doubted = BTreeSet::from_iter(doubts.iter().map(|offset| offset / PAGE));
    let hides_rare = |page: usize| {
        let start = page * PAGE;
        let bytes = &file[start..file.len().min(start + PAGE)];
        let mut places = memchr::memchr3_iter(0x0f, 0xc4, 0xc5, bytes).map(|at| start + at);
        places.any(|at| is_rare(&file[at..]) && !settled.contains(&at))
    };
    let code = image.code.iter().map(Code::offsets);
    let pages = code.flat_map(|offsets| offsets.start / PAGE..offsets.end.div_ceil(PAGE));
    let pages = Vec::from_iter(pages.filter(|page| !doubted.contains(page)));
    map_in_parallel(&pages, |&page| (!hides_rare(page)).then_some(page))
        .into_iter()
        .flatten()
        .collect()
}

/// The offsets in the file of each run of `pages`.
pub(crate) fn runs(pages: &BTreeSet<usize>) -> Vec<Range<usize>> {
    let pages = Vec::from_iter(pages.iter().copied());
    let runs = pages.chunk_by(|one, next| one + 1 == *next);
    runs.map(|run| run[0] * PAGE..(run[0] + run.len()) * PAGE).collect()
}
