//! One host's records in order, with one block in memory at a time.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use tidelock_protocol::Instant;
use tidelock_protocol::record::{Decoder, Record};
use zstd::bulk::Decompressor;

use crate::digest::StreamHasher;
use crate::layout::Block;
use crate::{Digest, Error, Result};

pub struct Cursor<'run> {
    file: &'run File,
    name: &'run str,
    blocks: &'run [(Block, u64)],
    block: Vec<u8>,
    position: usize,
    number: u64,
    decoder: Decoder,
    hasher: Option<Box<StreamHasher>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    /// How many records the host has before this one.
    pub number: u64,
    pub at: Instant,
    pub record: Record<'a>,
    /// The record's bytes from the end of its payload on. After equal histories, these are equal
    /// just if the records are.
    pub(crate) encoded: &'a [u8],
}

impl<'run> Cursor<'run> {
    pub(super) fn new(file: &'run File, name: &'run str, blocks: &'run [(Block, u64)]) -> Self {
        let number = blocks.first().map_or(0, |(block, _)| block.first_record);
        let (block, decoder) = (Vec::new(), Decoder::default());
        Self { file, name, blocks, block, position: 0, number, decoder, hasher: None }
    }

    /// Makes [`Self::digest`] work. Call it before reading.
    pub(crate) fn hashing(self) -> Self {
        Self { hasher: Some(Box::default()), ..self }
    }

    /// Once every record has been read.
    pub(crate) fn digest(&self) -> Option<Digest> {
        self.hasher.as_ref().map(|hasher| hasher.digest())
    }

    /// The next record, which borrows from the cursor.
    #[inline]
    pub fn read(&mut self) -> Result<Option<Entry<'_>>> {
        while self.position == self.block.len() {
            if !self.load_block().map_err(|error| damaged(self.name, error))? {
                return Ok(None);
            }
        }
        let start = self.position;
        let mut rest = &self.block[start..];
        let decoded = self.decoder.decode(&mut rest).map_err(|error| damaged(self.name, error))?;
        self.position = self.block.len() - rest.len();
        if let Some(hasher) = &mut self.hasher {
            hasher.leave_out(&self.block, start, &decoded.payload_range);
        }
        let number = self.number;
        self.number = number.wrapping_add(1);
        let encoded = &self.block[start + decoded.payload_range.end..self.position];
        Ok(Some(Entry { number, at: decoded.at, record: decoded.record, encoded }))
    }

    fn load_block(&mut self) -> io::Result<bool> {
        thread_local!(static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default());

        if let Some(hasher) = &mut self.hasher {
            hasher.end_block(&self.block);
        }
        (self.block, self.position) = (Vec::new(), 0);
        let Some((block, offset)) = self.blocks.split_off_first() else { return Ok(false) };
        let mut packed = vec![0; block.packed_bytes as usize];
        self.file.read_exact_at(&mut packed, *offset)?;
        self.block = DECOMPRESSOR.with_borrow_mut(|decompressor| {
            decompressor.decompress(&packed, block.unpacked_bytes as usize)
        })?;
        Ok(true)
    }
}

#[cold]
fn damaged(host: &str, problem: impl ToString) -> Error {
    Error::damaged(format_args!("the trace of {host}"), problem)
}
