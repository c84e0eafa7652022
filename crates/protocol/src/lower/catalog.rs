//! The answers given so far, in memory that every host can read, so that thousands of processes
//! that start the same way ask the engine once.
//!
//! It is a hash trie in an append-only log. Each node holds an answer and links to four children,
//! chosen by the next two bits of the key. Unlike a table it needs no size in advance, and the
//! answers given first, which every process needs, stay together in the first few pages.

use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{Answer, Question};

/// The header: how many words the nodes take, and the link to the root.
const USED: usize = 0;
const ROOT: usize = 1;
const HEADER_WORDS: usize = 2;

/// A node: its key in two words, its links, and its answer.
const LINKS: usize = 2;
const ANSWER: usize = LINKS + 4;
const NODE_WORDS: usize = ANSWER + Answer::WORDS;

/// A view of words that start as zeros. Any number of readers may run beside one writer.
#[derive(Clone, Copy, Debug)]
pub struct Catalog<'a>(&'a [AtomicU64]);

enum Place<'a> {
    Node(&'a [AtomicU64]),
    EmptyLink(&'a AtomicU64),
}

impl<'a> Catalog<'a> {
    pub fn new(words: &'a [AtomicU64]) -> Self {
        Self(words)
    }

    /// `None` means "ask the engine".
    pub fn get(self, question: Question, path: &[u8]) -> Option<Answer> {
        let Place::Node(node) = self.find(key(question, path))? else { return None };
        Answer::from_words(core::array::from_fn(|index| node[ANSWER + index].load(Relaxed)))
    }

    /// Does nothing if the question is there already, or there is no room: hosts then go on asking
    /// the engine. Callers must take turns.
    pub fn insert(self, question: Question, path: &[u8], answer: Answer) {
        let key = key(question, path);
        let Some(Place::EmptyLink(link)) = self.find(key) else { return };
        let start = HEADER_WORDS + self.0[USED].load(Relaxed) as usize;
        let Some(node) = self.node(start as u64) else { return };
        node[0].store(key as u64, Relaxed);
        node[1].store((key >> 64) as u64, Relaxed);
        for (word, value) in node[ANSWER..].iter().zip(answer.to_words()) {
            word.store(value, Relaxed);
        }
        self.0[USED].fetch_add(NODE_WORDS as u64, Relaxed);
        link.store(start as u64, Release);
    }

    /// What stands for the path of a program that a guest has written, given the XXH3 of its bytes.
    /// No real path is the same, since those start with a slash.
    pub fn name_of_program(hash: u128) -> [u8; 17] {
        let mut name = [0; 17];
        name[1..].copy_from_slice(&hash.to_le_bytes());
        name
    }

    fn find(self, key: u128) -> Option<Place<'a>> {
        let mut link = self.0.get(ROOT)?;
        for shift in (0..u128::BITS).step_by(2) {
            let node = match link.load(Acquire) {
                0 => return Some(Place::EmptyLink(link)),
                start => self.node(start)?,
            };
            if u128::from(node[1].load(Relaxed)) << 64 | u128::from(node[0].load(Relaxed)) == key {
                return Some(Place::Node(node));
            }
            link = &node[LINKS + (key >> shift) as usize % 4];
        }
        None
    }

    fn node(self, start: u64) -> Option<&'a [AtomicU64]> {
        self.0.get(start as usize..)?.get(..NODE_WORDS)
    }
}

/// Wide enough to stand for the path.
fn key(question: Question, path: &[u8]) -> u128 {
    xxh3_128_with_seed(path, question as u64)
}

#[cfg(test)]
mod tests {
    use alloc::format;
    use alloc::vec::Vec;

    use super::*;
    use crate::lower::{Content, Extent, Patched};

    fn words(nodes: usize) -> Vec<AtomicU64> {
        (0..HEADER_WORDS + nodes * NODE_WORDS).map(|_| AtomicU64::new(0)).collect()
    }

    #[test]
    fn holds_what_fits_and_ignores_the_rest() {
        let words = words(1000);
        let catalog = Catalog::new(&words);
        let answer = |size| Answer::File {
            size,
            executable: size % 2 == 0,
            modified: (size % 3 == 0).then(|| -(size as i64)),
        };
        for size in 0..1100 {
            catalog.insert(Question::Stat, format!("/{size}").as_bytes(), answer(size));
        }
        for size in 0..1100 {
            let path = format!("/{size}");
            let expected = (size < 1000).then(|| answer(size));
            assert_eq!(catalog.get(Question::Stat, path.as_bytes()), expected);
            assert_eq!(catalog.get(Question::List, path.as_bytes()), None);
        }
    }

    #[test]
    fn keeps_the_first_answer() {
        let extent = |offset| Extent { offset, length: offset + 1 };
        let patched = Some(Patched {
            code: extent(10),
            fast: 15,
            trampolines: extent(20),
            trampolines_address: u64::MAX,
            direct: 99,
            fast_native: extent(25),
            standalone: 30,
            traps: extent(35),
        });
        let first = Answer::Content(Content { original: extent(40), patched, native: extent(50) });
        let words = words(2);
        let catalog = Catalog::new(&words);
        catalog.insert(Question::Content, b"/a", first);
        catalog.insert(Question::Content, b"/a", Answer::Missing);
        assert_eq!(catalog.get(Question::Content, b"/a"), Some(first));
    }
}
