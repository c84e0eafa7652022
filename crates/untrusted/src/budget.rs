//! How much may be read into memory from an input of a given size.
//!
//! A few bytes of compressed data, or of a file with holes, can stand for gigabytes. A fixed limit
//! would have to allow for the largest real run, so the limit is a ratio instead: whoever wants us
//! to hold more has to send more. Our own writers pad what compresses better than that ratio, so
//! nothing that Tidelock wrote is ever refused.
//!
//! A manifest, a table or a file may unpack to 1 MiB and 128 times its stored size. An image, or a run in a store, may unpack to
//! 1 GiB and 128 times. There are a few exceptions:
//!
//! - A run's inputs may have 64 GiB of holes, or more if it was made here. Other zeros count an eighth.
//! - A store may ask for millions of seeds, which takes up to 300 MB. A scenario's million hosts take 250 MB.
//! - `trace scenario`, `trace history` and `bundle` give up beyond 1 GiB and 128 times the trace, and `import` beyond 1 GiB.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;

use crate::invalid;

/// What a document (a manifest, a table, a guest's file) may take, however small its input is.
const DOCUMENT_FLOOR_BYTES: u64 = 1 << 20;
const MAX_RATIO: u64 = 128;
/// RFC 8878, section 3.1.2.
const SKIPPABLE_FRAME_MAGIC: u32 = 0x184d_2a50;
/// Not zero, since a copy may have holes for zeros, and holes earn no budget.
const PADDING_BYTE: u8 = 0xff;
/// The most history that a Zstandard frame may ask its decoder to keep, as a power of two.
const MAX_WINDOW_LOG: u32 = 23;

/// The most that `stored_bytes` may stand for.
pub fn limit(floor_bytes: u64, stored_bytes: u64) -> u64 {
    stored_bytes.saturating_mul(MAX_RATIO).saturating_add(floor_bytes)
}

/// The limit for a document.
pub fn document_limit(stored_bytes: u64) -> u64 {
    limit(DOCUMENT_FLOOR_BYTES, stored_bytes)
}

/// Zstandard data that decodes to nothing, and brings `packed_bytes` up to what [`limit`] asks for
/// `unpacked_bytes`. It is nearly always empty.
pub fn padding(floor_bytes: u64, packed_bytes: u64, unpacked_bytes: u64) -> Vec<u8> {
    let mut frame = Vec::new();
    let (mut stream, _) = padding_stream(floor_bytes, packed_bytes, unpacked_bytes);
    stream.read_to_end(&mut frame).expect("it is all in memory");
    frame
}

/// The [`padding`] of a document of any size, and its length.
pub fn document_padding(packed_bytes: u64, unpacked_bytes: u64) -> (impl Read, u64) {
    padding_stream(DOCUMENT_FLOOR_BYTES, packed_bytes, unpacked_bytes)
}

fn padding_stream(floor_bytes: u64, packed_bytes: u64, unpacked_bytes: u64) -> (impl Read, u64) {
    let excess = unpacked_bytes.saturating_sub(limit(floor_bytes, packed_bytes));
    let length = u32::try_from(excess.div_ceil(MAX_RATIO)).unwrap_or(u32::MAX);
    let header = [SKIPPABLE_FRAME_MAGIC, length].map(u32::to_le_bytes).concat();
    let bytes = if length == 0 { 0 } else { header.len() as u64 + u64::from(length) };
    (io::Cursor::new(header).chain(io::repeat(PADDING_BYTE)).take(bytes), bytes)
}

/// Compresses a document so that [`unpack`] accepts it.
pub fn pack(document: &[u8], level: i32) -> io::Result<Vec<u8>> {
    let mut packed = zstd::encode_all(document, level)?;
    packed.extend(padding(DOCUMENT_FLOOR_BYTES, packed.len() as u64, document.len() as u64));
    Ok(packed)
}

/// Decompresses a document.
pub fn unpack(packed: &[u8]) -> io::Result<Vec<u8>> {
    read_at_most(decoder(packed)?, document_limit(packed.len() as u64))
}

/// A decoder of Zstandard data that we compressed. It needs a few MiB, whatever it is given.
pub fn decoder<R: Read>(packed: R) -> io::Result<impl Read + use<R>> {
    let mut decoder = zstd::Decoder::new(packed)?;
    decoder.window_log_max(MAX_WINDOW_LOG)?;
    Ok(decoder)
}

/// Reads to the end, and fails if that is more than `limit_bytes` away.
pub fn read_at_most(reader: impl Read, limit_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(limit_bytes.saturating_add(1)).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > limit_bytes {
        return Err(invalid(format_args!("it unpacks to more than {limit_bytes} bytes")));
    }
    Ok(bytes)
}

/// Reads a whole file, unless it is a large one that is nearly all holes.
pub fn read_file(mut file: &File) -> io::Result<Vec<u8>> {
    let length = checked_length(file)?;
    let mut bytes = Vec::with_capacity(length as usize);
    (&mut file).take(length).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The file's length, if that is in proportion to the room that it takes.
pub fn checked_length(file: &File) -> io::Result<u64> {
    let metadata = file.metadata()?;
    // Some network file systems count no blocks at all, but then they report no holes either.
    let is_dense = || rustix::fs::seek(file, rustix::fs::SeekFrom::Hole(0)) == Ok(metadata.len());
    if metadata.len() > document_limit(metadata.blocks().saturating_mul(512)) {
        if !is_dense() {
            return Err(invalid("it is a large file that is nearly all holes"));
        }
        rustix::fs::seek(file, rustix::fs::SeekFrom::Start(0))?;
    }
    Ok(metadata.len())
}

#[test]
fn a_bomb_is_refused_and_the_same_document_is_read_if_we_packed_it() {
    let zeros = vec![0; 40 << 20];
    assert!(unpack(&zstd::encode_all(&*zeros, 1).unwrap()).is_err());
    assert!(unpack(&pack(&zeros, 1).unwrap()).unwrap() == zeros);
    assert_eq!(pack(b"small", 1).unwrap(), zstd::encode_all(&b"small"[..], 1).unwrap());
}

#[test]
fn a_file_of_holes_is_not_read() {
    let file = tempfile::tempfile().unwrap();
    file.set_len(1 << 36).unwrap();
    assert_eq!(read_file(&file).unwrap_err().kind(), io::ErrorKind::InvalidData);
}

#[test]
fn a_copy_with_holes_for_its_zeros_keeps_its_padding() {
    let (packed, file) = (padding(0, 0, 1 << 30), tempfile::tempfile().unwrap());
    let mut copy = crate::Sparse::new(&file);
    io::Write::write_all(&mut copy, &packed).and_then(|()| io::Write::flush(&mut copy)).unwrap();
    assert!(read_file(&file).unwrap() == packed);
}
