//! A frame: some records under one checksum.
//!
//! ```text
//! marker (4) │ length of the payload (4) │ checksum of the other three (16) │ payload
//! ```
//!
//! The payload of a frame of records is each record after its length (4). That of a *seal* is the number
//! of bytes of its journal that had been synced (8). Numbers are little-endian.

pub const HEAD_BYTES: usize = 24;
pub const SEAL_BYTES: usize = HEAD_BYTES + 8;
pub const RECORDS: [u8; 4] = *b"\xf7TLr";
pub const SEAL: [u8; 4] = *b"\xf7TLs";
/// What both markers begin with.
pub const MARKER: &[u8] = b"\xf7TL";

pub enum Frame<'a> {
    Records(Vec<&'a [u8]>),
    Seal(u64),
}

pub fn of_records(records: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut payload = Vec::new();
    for record in records.iter().map(AsRef::as_ref) {
        payload.extend(length(record));
        payload.extend(record);
    }
    wrap(RECORDS, &payload)
}

pub fn seal(synced_bytes: u64) -> Vec<u8> {
    wrap(SEAL, &synced_bytes.to_le_bytes())
}

fn wrap(marker: [u8; 4], payload: &[u8]) -> Vec<u8> {
    let start = [marker, length(payload)].concat();
    [&start[..], &checksum(&start, payload), payload].concat()
}

fn length(bytes: &[u8]) -> [u8; 4] {
    u32::try_from(bytes.len()).expect("a frame is smaller than 4 GiB").to_le_bytes()
}

fn checksum(start: &[u8], payload: &[u8]) -> [u8; 16] {
    let hash = blake3::Hasher::new().update(start).update(payload).finalize();
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

/// The size that the frame at the start of `bytes` claims to have.
pub fn claimed_bytes(bytes: &[u8]) -> Option<usize> {
    let (marker, rest) = bytes.split_first_chunk()?;
    let length = u32::from_le_bytes(*rest.first_chunk()?) as usize;
    [RECORDS, SEAL].contains(marker).then_some(HEAD_BYTES + length)
}

/// The frame at the start of `bytes` and its size, if it is whole.
pub fn parse(bytes: &[u8]) -> Option<(Frame<'_>, usize)> {
    let size = claimed_bytes(bytes)?;
    let (head, mut payload) = bytes.get(..size)?.split_at(HEAD_BYTES);
    if checksum(&head[..8], payload) != head[8..] {
        return None;
    }
    if head.starts_with(&SEAL) {
        return Some((Frame::Seal(u64::from_le_bytes(payload.try_into().ok()?)), size));
    }
    let mut records = Vec::new();
    while let Some((length, rest)) = payload.split_first_chunk() {
        let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        records.push(record);
        payload = rest;
    }
    payload.is_empty().then_some((Frame::Records(records), size))
}

/// The records of `bytes`, if those are exactly one frame of records.
pub fn records_of(bytes: &[u8]) -> Option<Vec<&[u8]>> {
    match parse(bytes)? {
        (Frame::Records(records), size) if size == bytes.len() => Some(records),
        _ => None,
    }
}
