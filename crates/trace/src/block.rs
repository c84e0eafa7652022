//! A block is a few consecutive chunks of one host, regrouped so that each column compresses by
//! itself: the number of chunks, their headers, the first column of each, the second, and so on.

use std::cell::RefCell;
use std::io;
use std::ops::Range;

use tidelock_protocol::record::{Chunk, Column, Header, Malformed};
use zerocopy::{FromBytes, IntoBytes};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, compress_bound};

/// What a block has besides its chunks.
pub(crate) const PREFIX_BYTES: usize = size_of::<u32>();

/// Zstandard's level, and its shortest match, or 0 for the level's own.
type Effort = (i32, u32);

/// A Zstandard frame has one table of frequencies, so a frame ends after each of these columns.
/// Short matches among tags and values cost more time than they save room. A negative level looks
/// only for repeats, and passes over noise several times as fast.
const FRAMES: [(Column, Effort); 4] = [
    (Column::Tags, (1, 7)),
    (Column::Values, (1, 7)),
    (Column::Noise, (-4, 0)),
    (Column::Payloads, (1, 0)),
];
/// A frame with less than this isn't worth a table of its own.
const MIN_FRAME_BYTES: usize = 256;

pub(crate) fn pack(chunks: &[Chunk<'_>]) -> io::Result<Vec<u8>> {
    let mut frame =
        Vec::with_capacity(PREFIX_BYTES + chunks.iter().map(Chunk::bytes).sum::<usize>());
    frame.extend((chunks.len() as u32).to_le_bytes());
    chunks.iter().for_each(|chunk| frame.extend_from_slice(chunk.header.as_bytes()));
    let (mut packed, mut first) = (Vec::new(), 0);
    for (last, effort) in FRAMES {
        for column in first..=last as usize {
            chunks.iter().for_each(|chunk| frame.extend_from_slice(chunk.columns[column]));
        }
        first = last as usize + 1;
        if frame.len() >= if first == Column::STORED { 1 } else { MIN_FRAME_BYTES } {
            compress(&frame, effort, &mut packed)?;
            frame.clear();
        }
    }
    Ok(packed)
}

/// Appends a frame to `packed`.
fn compress(bytes: &[u8], (level, min_match): Effort, packed: &mut Vec<u8>) -> io::Result<()> {
    thread_local!(static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default());
    COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.set_parameter(CParameter::CompressionLevel(level))?;
        compressor.set_parameter(CParameter::MinMatch(min_match))?;
        // So that a reader notices damage without checking the whole run first.
        compressor.set_parameter(CParameter::ChecksumFlag(true))?;
        packed.reserve(compress_bound(bytes.len()));
        let end = packed.len() as u64;
        let mut rest = io::Cursor::new(packed);
        rest.set_position(end);
        compressor.compress_to_buffer(bytes, &mut rest).map(drop)
    })
}

/// The chunks of a block that have not been taken yet.
#[derive(Default)]
pub(crate) struct Unpacked {
    bytes: Vec<u8>,
    headers: Range<usize>,
    /// Where each column of the next chunk starts.
    columns: [usize; Column::STORED],
}

impl Unpacked {
    pub fn new(packed: &[u8], unpacked_bytes: usize) -> io::Result<Self> {
        thread_local!(static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default());
        let bytes = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(packed, unpacked_bytes))?;
        Self::lay_out(bytes).ok_or_else(|| io::Error::other(Malformed))
    }

    /// `None` unless the headers account for just these bytes.
    fn lay_out(bytes: Vec<u8>) -> Option<Self> {
        let count = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
        let headers = PREFIX_BYTES..PREFIX_BYTES + count * size_of::<Header>();
        let mut totals = [0; Column::STORED];
        for header in bytes.get(headers.clone())?.chunks(size_of::<Header>()) {
            let lengths = Header::read_from_bytes(header).ok()?.column_bytes;
            totals.iter_mut().zip(lengths).for_each(|(total, bytes)| *total += bytes as usize);
        }
        let mut end = headers.end;
        let columns = totals.map(|total| {
            end += total;
            end - total
        });
        (end == bytes.len()).then_some(Self { bytes, headers, columns })
    }

    pub fn next_chunk(&mut self) -> Option<Chunk<'_>> {
        let (header, _) = Header::read_from_prefix(&self.bytes[self.headers.clone()]).ok()?;
        self.headers.start += size_of::<Header>();
        let columns = std::array::from_fn(|index| {
            let start = self.columns[index];
            self.columns[index] += header.column_bytes[index] as usize;
            &self.bytes[start..self.columns[index]]
        });
        Some(Chunk { header, columns })
    }
}
