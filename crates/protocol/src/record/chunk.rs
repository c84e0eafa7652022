//! A host's stream is a sequence of chunks, of a few hundred records each.
//!
//! A [`Chunk`] is what is stored and digested. It leaves its host inside a [`Frame`], which adds
//! all that the trace's writer wants to know of it, so that the writer decodes no call or packet.

use alloc::vec::Vec;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::wire::{Malformed, word_sum};
use super::{Counts, DataHash, Event};
use crate::{HostId, Instant};

/// A record is spread over columns, because bytes of one kind compress better among themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// Each record's tag, and masks of the fields that were not as predicted. Very repetitive.
    Tags,
    /// The values of those fields.
    Values,
    /// Hashes, and the low bits of arrival times. Seldom compressible.
    Noise,
    /// The strings that calls read.
    Text,
    /// Each [`Event`], in `postcard`'s format.
    Events,
    /// Packets' payloads, if the run keeps them, or the bytes of an [`Event::FileData`]. No part of the digest.
    Payloads,
    /// The time of each event. Only in the frame.
    EventTimes,
    /// The destination of each flow that began. Only in the frame.
    Destinations,
}

impl Column {
    /// How many columns, from the first on, the digest covers, a chunk has, and a frame has.
    const DIGESTED: usize = Self::Payloads as usize;
    pub const STORED: usize = Self::EventTimes as usize;
    pub(super) const FRAMED: usize = Self::Destinations as usize + 1;
}

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    /// The running hash of the whole [`DataHash`] of each call and packet in the chunk.
    pub data_hash: u64,
    /// Nonzero if the encoder forgot all earlier chunks, so that a decoder can start at this one.
    pub restarts: u64,
    pub column_bytes: [u32; Column::STORED],
}

#[derive(Clone, Copy, Debug)]
pub struct Chunk<'a> {
    pub header: Header,
    pub columns: [&'a [u8]; Column::STORED],
}

impl<'a> Chunk<'a> {
    /// Takes a chunk off the front of `bytes`, which [`Self::write`] wrote.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let header: Header = take_value(bytes)?;
        Ok(Self { header, columns: take_columns(bytes, header.column_bytes)? })
    }

    /// Appends the header, and then each column.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.header.as_bytes());
        self.columns.iter().for_each(|column| out.extend_from_slice(column));
    }

    /// How much [`Self::write`] appends.
    pub fn bytes(&self) -> usize {
        size_of::<Header>() + self.columns.iter().map(|column| column.len()).sum::<usize>()
    }

    /// The chunk as the digest covers it.
    pub fn without_payloads(mut self) -> Self {
        self.header.column_bytes[Column::DIGESTED..].fill(0);
        self.columns[Column::DIGESTED..].fill(&[]);
        self
    }
}

/// What the encoder says about a chunk.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Label {
    /// How many records the host has before the chunk, and how many are in it.
    pub first_record: u64,
    pub records: u64,
    pub earliest: Instant,
    pub latest: Instant,
    pub counts: Counts,
}

/// The start of a frame. The columns follow.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(super) struct Preamble {
    pub label: Label,
    pub header: Header,
    /// Of the columns that only the frame has.
    pub column_bytes: [u32; Column::FRAMED - Column::STORED],
    /// The [`word_sum`] of all columns, updated as each byte was written. The columns are in memory
    /// that the guest can reach, so this checksum is what detects a guest's wild write.
    pub column_sum: u64,
}

impl Preamble {
    pub fn checksum(&self) -> u64 {
        DataHash::of(self.as_bytes()).0
    }
}

pub struct Frame<'a> {
    pub label: Label,
    pub chunk: Chunk<'a>,
    event_times: &'a [u8],
    destinations: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes a frame off the front of `bytes`. It fails unless the frame is as the encoder wrote it.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let (checksum, preamble): (u64, Preamble) = (take_value(bytes)?, take_value(bytes)?);
        let Preamble { label, header, column_bytes, column_sum } = preamble;
        let chunk = Chunk { header, columns: take_columns(bytes, header.column_bytes)? };
        let [event_times, destinations] = take_columns(bytes, column_bytes)?;
        let columns = chunk.columns.into_iter().chain([event_times, destinations]);
        let sum = columns.map(|column| word_sum(column, 0)).fold(0, u64::wrapping_add);
        let is_intact = checksum == preamble.checksum() && sum == column_sum;
        is_intact.then_some(Self { label, chunk, event_times, destinations }).ok_or(Malformed)
    }

    pub fn events(&self) -> impl Iterator<Item = Result<(Instant, Event<'a>), Malformed>> {
        let mut rest = self.chunk.columns[Column::Events as usize];
        self.event_times.as_chunks().0.iter().map(move |&time| {
            let event;
            (event, rest) = postcard::take_from_bytes(rest).map_err(|_| Malformed)?;
            Ok((Instant::from_nanos(u64::from_le_bytes(time)), event))
        })
    }

    /// Hosts to which the chunk sends packets. It includes every such host that no earlier frame
    /// has named, and may repeat others.
    pub fn destinations(&self) -> impl Iterator<Item = HostId> {
        self.destinations.as_chunks().0.iter().map(|&host| HostId(u32::from_le_bytes(host)))
    }
}

fn take_value<T: FromBytes>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    let value;
    (value, *bytes) = T::read_from_prefix(bytes).map_err(|_| Malformed)?;
    Ok(value)
}

fn take_columns<'a, const COUNT: usize>(
    bytes: &mut &'a [u8],
    lengths: [u32; COUNT],
) -> Result<[&'a [u8]; COUNT], Malformed> {
    let mut columns = [&[][..]; COUNT];
    for (column, length) in columns.iter_mut().zip(lengths) {
        *column = bytes.split_off(..length as usize).ok_or(Malformed)?;
    }
    Ok(columns)
}
