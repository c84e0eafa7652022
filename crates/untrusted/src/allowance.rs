//! A budget that is spent bit by bit, for an input that is taken apart by code that sets no limits.

use std::cell::Cell;
use std::io::{self, Read, Seek, SeekFrom};

use crate::invalid;

pub struct Allowance {
    left_bytes: Cell<u64>,
    /// What the error says when nothing is left.
    complaint: &'static str,
}

/// A reader that spends an allowance.
pub struct Metered<'a, R> {
    reader: R,
    allowance: &'a Allowance,
}

impl Allowance {
    pub fn new(bytes: u64, complaint: &'static str) -> Self {
        Self { left_bytes: bytes.into(), complaint }
    }

    pub fn reset(&self, bytes: u64) {
        self.left_bytes.set(bytes);
    }

    pub fn spend(&self, bytes: u64) -> io::Result<()> {
        let left = self.left_bytes.get().checked_sub(bytes);
        left.map(|left| self.reset(left)).ok_or_else(|| invalid(self.complaint))
    }

    pub fn meter<R>(&self, reader: R) -> Metered<'_, R> {
        Metered { reader, allowance: self }
    }
}

impl<R: Read> Read for Metered<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.reader.read(buffer)?;
        self.allowance.spend(count as u64).map(|()| count)
    }
}

impl<R: Seek> Seek for Metered<'_, R> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.reader.seek(to)
    }
}
