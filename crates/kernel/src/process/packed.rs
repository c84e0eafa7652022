//! Unpacks what a process has sent with gzip, zlib, plain deflate or Zstandard, in any framing that
//! leaves those bytes together. That is done here, since only the kernel can tell whose code a stack names.

use miniz_oxide::inflate::decompress_to_vec_with_limit;
use ruzstd::decoding::{BlockDecodingStrategy, FrameDecoder};

use crate::prelude::*;

/// These bound the time and the memory, whatever a guest sends.
const MAX_STREAMS: usize = 32;
const MAX_UNPACKED_BYTES: usize = 256 << 10;

const GZIP: &[u8] = &[0x1f, 0x8b, 8];
const ZSTANDARD: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];
/// An empty last block and a checksum. Until a frame ends, its decoder holds back a whole window.
const END_OF_FRAME: &[u8] = &[1, 0, 0, 0, 0, 0, 0];
/// GELF cuts a long datagram into chunks. Each begins with this, an id, its number and their count.
const GELF_CHUNK: &[u8] = &[0x1e, 0x0f];
const GELF_HEADER_BYTES: usize = 12;

#[derive(Clone, Copy)]
enum Format {
    Deflate,
    Zstandard,
}

/// The bytes of some messages, and the places where a packed stream may begin, the likeliest last.
pub struct Streams {
    bytes: Vec<u8>,
    starts: Vec<(usize, Format)>,
}

impl Streams {
    /// A stream may go on in the next of the `messages`.
    pub fn in_messages<'a>(messages: impl Iterator<Item = &'a [u8]>) -> Self {
        let (mut bytes, mut starts) = (Vec::new(), Vec::new());
        let (chunks, others): (Vec<_>, Vec<_>) = messages.partition(|it| is_chunk(it));
        for message in others {
            // Plain deflate has no header, so it is sought only as a whole message, or as a body in HTTP.
            let body = message.windows(4).position(|it| it == b"\r\n\r\n").map(|at| at + 4);
            starts
                .extend([0].into_iter().chain(body).map(|at| (bytes.len() + at, Format::Deflate)));
            bytes.extend_from_slice(message);
        }
        bytes.extend(chunks.iter().flat_map(|it| &it[GELF_HEADER_BYTES..]));
        starts.extend((0..bytes.len()).filter_map(|at| {
            after_header(&bytes[at..]).map(|(length, format)| (at + length, format))
        }));
        Self { bytes, starts }
    }

    pub fn unpack(&self) -> impl Iterator<Item = Vec<u8>> {
        self.starts.iter().rev().take(MAX_STREAMS).filter_map(|&(at, format)| {
            let packed = self.bytes.get(at..)?;
            match format {
                Format::Deflate => Some(inflate(packed)),
                Format::Zstandard => unpack_zstandard(packed),
            }
        })
    }
}

pub fn is_chunk(message: &[u8]) -> bool {
    message.starts_with(GELF_CHUNK) && message.len() >= GELF_HEADER_BYTES
}

/// Whether the last chunk among these `messages` says that more follow. Their sender may look up a name for each.
pub fn lack_chunks<'a>(mut messages: impl DoubleEndedIterator<Item = &'a [u8]>) -> bool {
    let last = messages.rfind(|it| is_chunk(it));
    last.is_some_and(|it| it[GELF_HEADER_BYTES - 2].saturating_add(1) < it[GELF_HEADER_BYTES - 1])
}

/// If `bytes` begin with a header, how many of them its decoder doesn't want.
fn after_header(bytes: &[u8]) -> Option<(usize, Format)> {
    match bytes {
        // RFC 1950, with the window that nearly everybody has, and no dictionary.
        [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..] => Some((2, Format::Deflate)),
        _ if bytes.starts_with(GZIP) => Some((gzip_header_bytes(bytes)?, Format::Deflate)),
        _ => bytes.starts_with(ZSTANDARD).then_some((0, Format::Zstandard)),
    }
}

/// RFC 1952, section 2.3.
fn gzip_header_bytes(bytes: &[u8]) -> Option<usize> {
    const FHCRC: u8 = 2;
    const FEXTRA: u8 = 4;
    const FNAME: u8 = 8;
    const FCOMMENT: u8 = 16;
    const MAX_STRING_BYTES: usize = 256;
    let (flags, mut at) = (*bytes.get(3)?, 10);
    if flags & FEXTRA != 0 {
        at += 2 + usize::from(u16::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    }
    for _ in 0..(flags & (FNAME | FCOMMENT)).count_ones() {
        at += 1 + bytes.get(at..)?.iter().take(MAX_STRING_BYTES).position(|&it| it == 0)?;
    }
    Some(if flags & FHCRC == 0 { at } else { at + 2 })
}

/// Of a stream that is cut short or too long, the beginning.
fn inflate(packed: &[u8]) -> Vec<u8> {
    decompress_to_vec_with_limit(packed, MAX_UNPACKED_BYTES).unwrap_or_else(|error| error.output)
}

fn unpack_zstandard(mut packed: &[u8]) -> Option<Vec<u8>> {
    let mut decoder = FrameDecoder::new();
    decoder.init(&mut packed).ok()?;
    decoder.decode_blocks(packed, BlockDecodingStrategy::UptoBytes(MAX_UNPACKED_BYTES)).ok();
    if !decoder.is_finished() {
        decoder.decode_blocks(END_OF_FRAME, BlockDecodingStrategy::All).ok()?;
    }
    decoder.collect()
}
