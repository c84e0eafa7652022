//! How often each kind of line has been printed. A rare one often marks a change of state, such as an
//! election, and the moments after it are those in which a failure does the most harm.

use tidelock_protocol::record::Stream;
use tidelock_protocol::world::chaos::{LINE_HEAD_BYTES, words_of};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Chaos, rules};
use crate::prelude::*;

/// Output with random words in it has no end of kinds. Those beyond this many count as one.
const MAX_KINDS: usize = 2048;

#[derive(Default)]
pub struct Lines {
    /// The start of each line that has no end yet, by the process and the stream that it goes to.
    heads: BTreeMap<(u32, Stream), Vec<u8>>,
    counts: BTreeMap<u64, u32>,
}

impl Lines {
    /// Returns how many lines of that kind there have been, and how many kinds.
    fn count(&mut self, line: &[u8]) -> (u32, u32) {
        let kind = words_of(line).fold(0, |hash, word| xxh3_64_with_seed(word, hash));
        let has_room = self.counts.len() < MAX_KINDS || self.counts.contains_key(&kind);
        let count = self.counts.entry(if has_room { kind } else { 0 }).or_default();
        *count = count.saturating_add(1);
        (*count, self.counts.len() as u32)
    }
}

/// The calling thread has written `bytes` to the stdout or stderr of `process`.
pub fn on_output(kernel: &mut Kernel, process: u32, stream: Stream, bytes: &[u8]) {
    if kernel.chaos.is_none() || kernel.plan.chaos.rules.is_empty() {
        return;
    }
    let mut head = Chaos::of(kernel).lines.heads.remove(&(process, stream)).unwrap_or_default();
    for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
        head.extend(piece.iter().take(LINE_HEAD_BYTES - head.len()));
        if piece.ends_with(b"\n") {
            if kernel.now >= kernel.plan.chaos.since {
                let (count, kinds) = Chaos::of(kernel).lines.count(&head);
                rules::on_line(kernel, count, kinds);
            }
            head.clear();
        }
    }
    if !head.is_empty() {
        Chaos::of(kernel).lines.heads.insert((process, stream), head);
    }
}
