//! Tells whether a process has just read a line from an input that it still has open, as `cp` and `tar` have read
//! the lines of a manual. Such a line is no news of the process that writes it.

use core::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use crate::prelude::*;

/// Fills a buffer from an offset of the inputs.
pub type ReadInputs = Box<dyn Fn(u64, &mut [u8])>;

pub struct Quotations {
    read_inputs: ReadInputs,
    /// For each process that has been asked about, the bytes of the inputs in question and the hashes of their lines.
    known: BTreeMap<Pid, (Range<u64>, BTreeSet<u64>)>,
}

impl Quotations {
    pub fn new(read_inputs: ReadInputs) -> Self {
        Self { read_inputs, known: BTreeMap::new() }
    }

    /// Whether the `bytes` of the inputs that `process` has read last have this whole `line`.
    pub fn has(&mut self, process: Pid, bytes: Range<u64>, line: &[u8]) -> bool {
        let (known, lines) = self.known.entry(process).or_default();
        if *known != bytes {
            let mut text = vec![0; (bytes.end - bytes.start) as usize];
            (self.read_inputs)(bytes.start, &mut text);
            // An archive has NULs before each member.
            *lines = text.split(|byte| b"\n\0".contains(byte)).map(xxh3_64).collect();
            *known = bytes;
        }
        lines.contains(&xxh3_64(line))
    }

    pub fn end_processes(&mut self, is_over: impl Fn(Pid) -> bool) {
        self.known.retain(|&process, _| !is_over(process));
    }
}
