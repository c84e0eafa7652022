//! Finds many short texts in one pass that doesn't look at every byte.
//!
//! A text of at least seven bytes covers a whole word of four at some multiple of four, wherever it lies.
//! So only those words are looked up, first in a set of bits. Shorter texts make for shorter strides.

use crate::prelude::*;

const WORD_BYTES: usize = 4;
/// The words of so many bytes are tested with no branch between them.
const BLOCK_BYTES: usize = 32;
/// So many blocks go through each stage of the search together.
const BATCH_BLOCKS: usize = 64;
const FILTER_ROWS: usize = 512;

pub struct Sieve<T> {
    needles: Vec<(Box<[u8]>, T)>,
    /// In order.
    anchors: Vec<Anchor>,
    filter: Box<[u64; FILTER_ROWS]>,
    /// For each row of the filter, the place of its first anchor.
    first_anchors: Box<[u32; FILTER_ROWS]>,
    stride: usize,
    /// Hashes a word, and overflows with those of its bytes that the shortest needle lacks.
    multiplier: u32,
}

/// The needle at this place has a word with this hash at this offset.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Anchor {
    hash: u32,
    needle: u32,
    offset: u8,
    /// The first and the last byte of the needle, which rule out most places that have the word.
    ends: [u8; 2],
}

/// A needle with this meaning begins `at` that place.
#[derive(Clone, Copy)]
pub struct Hit<T> {
    pub at: usize,
    pub meaning: T,
}

impl<T: Copy> Sieve<T> {
    /// No needle is empty.
    pub fn new(needles: Vec<(Box<[u8]>, T)>) -> Self {
        let shortest = needles.iter().map(|(text, _)| text.len()).min().unwrap_or(usize::MAX);
        let stride = match shortest {
            0 => panic!("an empty needle is everywhere"),
            1..5 => 1,
            5..7 => 2,
            7.. => 4,
        };
        let multiplier = 0x9e37_79b1 << (8 * WORD_BYTES.saturating_sub(shortest));
        let (mut anchors, mut filter) = (Vec::new(), Box::new([0; FILTER_ROWS]));
        for (needle, (text, _)) in (0..).zip(&needles) {
            for phase in 0..stride {
                let offsets = (phase..=text.len().saturating_sub(WORD_BYTES).min(u8::MAX.into()))
                    .step_by(stride);
                let offset =
                    offsets.min_by_key(|&offset| frequency(word_at(text, offset))).unwrap_or(phase);
                let hash = word_at(text, offset).wrapping_mul(multiplier);
                filter[row_of(hash)] |= 1 << bit_of(hash);
                anchors.push(Anchor {
                    hash,
                    needle,
                    offset: offset as u8,
                    ends: [text[0], text[text.len() - 1]],
                });
            }
        }
        anchors.sort_unstable();
        let first_of = |row| anchors.partition_point(|anchor| row_of(anchor.hash) < row) as u32;
        let first_anchors = Box::new(core::array::from_fn(first_of));
        Self { needles, anchors, filter, first_anchors, stride, multiplier }
    }

    /// All needles in `text`, in order of their places.
    pub fn find(&self, text: &[u8]) -> Vec<Hit<T>> {
        let mut hits = Vec::new();
        match self.stride {
            1 => self.find_with::<1>(text, &mut hits),
            2 => self.find_with::<2>(text, &mut hits),
            _ => self.find_with::<4>(text, &mut hits),
        }
        hits.sort_by_key(|hit| hit.at);
        hits
    }

    /// Which words pass the filter can't be predicted, so they are gathered in masks, with no branch.
    #[inline(never)]
    fn find_with<const STRIDE: usize>(&self, text: &[u8], hits: &mut Vec<Hit<T>>) {
        let whole_blocks = text.len().saturating_sub(WORD_BYTES) / BLOCK_BYTES;
        let tests_in = |block: usize| {
            let bytes = &text[block * BLOCK_BYTES..][..BLOCK_BYTES + WORD_BYTES];
            (0..BLOCK_BYTES / STRIDE).map(move |step| self.test(word_at(bytes, step * STRIDE)))
        };
        for first in (0..whole_blocks).step_by(BATCH_BLOCKS) {
            let blocks = first..whole_blocks.min(first + BATCH_BLOCKS);
            let tests = blocks.map(|block| tests_in(block).fold(0, |any, test| any | test));
            for block in places_of_passes(tests).map(|place| first + place) {
                for step in places_of_passes(tests_in(block)) {
                    self.confirm(text, block * BLOCK_BYTES + step * STRIDE, hits);
                }
            }
        }
        for at in (whole_blocks * BLOCK_BYTES..text.len()).step_by(STRIDE) {
            if self.test(word_at(text, at)) & 1 != 0 {
                self.confirm(text, at, hits);
            }
        }
    }

    /// The lowest bit of the result says whether some anchor may have `word`.
    #[inline(always)]
    fn test(&self, word: u32) -> u64 {
        let hash = word.wrapping_mul(self.multiplier);
        self.filter[row_of(hash)] >> bit_of(hash)
    }

    fn confirm(&self, text: &[u8], at: usize, hits: &mut Vec<Hit<T>>) {
        let hash = word_at(text, at).wrapping_mul(self.multiplier);
        let anchors = &self.anchors[self.first_anchors[row_of(hash)] as usize..];
        for anchor in anchors.iter().take_while(|anchor| anchor.hash <= hash) {
            let (needle, meaning) = &self.needles[anchor.needle as usize];
            if let Some(start) = at.checked_sub(anchor.offset.into())
                && let Some(found) = text.get(start..start + needle.len())
                && (anchor.hash == hash) & ([found[0], found[found.len() - 1]] == anchor.ends)
                && *found == **needle
            {
                hits.push(Hit { at: start, meaning: *meaning });
            }
        }
    }
}

/// The places of those of at most 64 `tests` whose lowest bit is set, in order.
#[inline(always)]
fn places_of_passes(tests: impl DoubleEndedIterator<Item = u64>) -> impl Iterator<Item = usize> {
    let mut mask = tests.rfold(0, |mask, test| 2 * mask + (test & 1));
    core::iter::from_fn(move || {
        let place = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(place)
    })
}

/// Roughly how often text has `word`. One that spans a gap or has a capital is rarer than a syllable.
fn frequency(word: u32) -> u32 {
    let of_byte = |byte| match byte {
        b'e' | b't' | b'a' | b'o' | b'i' | b'n' | b's' | b'r' => 3,
        b'a'..=b'z' | b'0'..=b'9' => 2,
        b' ' => 1,
        _ => 0,
    };
    let bytes = word.to_le_bytes();
    // A gap at either end is as common as the word beside it.
    let gaps = [bytes[0], bytes[3]].into_iter().filter(|byte| !byte.is_ascii_alphanumeric());
    bytes.into_iter().map(of_byte).sum::<u32>() + 2 * gaps.count() as u32
}

/// Zeros stand for what lies beyond the end.
#[inline(always)]
fn word_at(text: &[u8], at: usize) -> u32 {
    match text[at..].first_chunk() {
        Some(word) => u32::from_le_bytes(*word),
        None => text[at..].iter().rev().fold(0, |word, &byte| word << 8 | u32::from(byte)),
    }
}

#[inline(always)]
fn row_of(hash: u32) -> usize {
    (hash >> (u32::BITS - FILTER_ROWS.ilog2())) as usize
}

#[inline(always)]
fn bit_of(hash: u32) -> u32 {
    (hash >> (u32::BITS - FILTER_ROWS.ilog2() - u64::BITS.ilog2())) % u64::BITS
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_finds_what_a_search_for_each_needle_finds(
        needles in proptest::collection::vec("[aB]{1,13}", 0..4),
        text in "[aB]{0,20}(c{0,70}|c{2000,2050})[aB]{0,50}",
    ) {
        let text = text + &needles.concat();
        let numbered = needles.iter().enumerate().map(|(place, text)| (text.as_bytes().into(), place));
        let hits = Sieve::new(numbered.collect()).find(text.as_bytes());
        for (place, needle) in needles.iter().enumerate() {
            let starts = (0..text.len()).filter(|&start| text[start..].starts_with(needle));
            assert!(hits.iter().filter(|hit| hit.meaning == place).map(|hit| hit.at).eq(starts));
        }
    }
}
