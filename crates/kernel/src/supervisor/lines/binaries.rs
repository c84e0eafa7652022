//! Holds back the passages of binary files until their writers have done with them.
//!
//! A program has the words of all the reports that it can make, and an archive may have any text. To write
//! either is to say nothing. A linker writes its header last, so only the end shows what a file was.

use super::passage::Passage;
use super::reader::{Finding, Source};
use crate::prelude::*;

/// Only programs and archives have these: ELF, WebAssembly, the JVM's, Python's and Erlang's bytecode, and tar.
pub const MARKS_OF_CODE: [&[u8]; 8] = [
    b"\x7fELF\x02\x01\x01",
    b"\x7fELF\x01\x01\x01",
    b"\0asm\x01\0\0\0",
    b"java/lang/Object",
    b"\xda\x08<module>",
    b"BEAMAtU8",
    b"\0ustar\0",
    b"\0ustar ",
];
/// A file with more passages is a log.
const MAX_HELD_PASSAGES: usize = 1024;

/// For each stream, its passages, or `None` once it has shown one of the [`MARKS_OF_CODE`].
#[derive(Default)]
pub struct Binaries(BTreeMap<Source, Option<Vec<Passage>>>);

impl Binaries {
    pub fn add(&mut self, source: Source) {
        self.0.entry(source).or_insert(Some(Vec::new()));
    }

    pub fn mark_as_code(&mut self, source: Source) {
        self.0.entry(source).and_modify(|held| *held = None);
    }

    pub fn is_code(&self, source: Source) -> bool {
        matches!(self.0.get(&source), Some(None))
    }

    /// Returns the finding that `passage` is, unless it must wait or is none.
    pub fn hold(&mut self, source: Source, passage: Passage) -> Option<Finding> {
        match self.0.get_mut(&source) {
            Some(None) => {}
            Some(Some(held)) if held.len() < MAX_HELD_PASSAGES => held.push(passage),
            _ => return Some(Finding::Passage(passage, source)),
        }
        None
    }

    /// Returns the findings of the streams that are `over`.
    pub fn release(&mut self, is_over: impl Fn(Source) -> bool) -> impl Iterator<Item = Finding> {
        self.0.extract_if(.., move |&source, _| is_over(source)).flat_map(|(source, held)| {
            held.into_iter().flatten().map(move |passage| Finding::Passage(passage, source))
        })
    }
}
