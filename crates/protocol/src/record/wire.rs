//! The bytes under the records: tags, variable-length numbers, and rows.
//!
//! A row is a fixed list of numbers that is expected to be like an earlier one. It is stored as a
//! mask of the fields that differ, then those fields.

use alloc::vec::Vec;
use core::fmt;

/// A record's first byte.
pub(super) mod tag {
    /// Both sides forget all that they have seen, so that a reader can start here.
    pub const RESTART: u8 = 0;
    /// The payload of the next record. No part of the digest.
    pub const PAYLOAD: u8 = 1;
    pub const EVENT: u8 = 2;
    pub const CLOCK_READS: u8 = 3;
    pub const SENT: u8 = 4;
    pub const RECEIVED: u8 = 5;
    /// Plus the call's slot in the model.
    pub const CALL: u8 = 0x40;
}

/// The bytes are not what an encoder writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

impl fmt::Display for Malformed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a record is malformed or cut short")
    }
}

impl core::error::Error for Malformed {}

/// How a field of a row is stored when it differs from what was expected.
#[derive(Clone, Copy)]
pub(super) enum Field {
    Plain,
    /// As a difference from the expected value.
    Near,
    /// Plain after a small number, such as a descriptor; near after a large one, such as an address.
    Either,
    /// Four bytes.
    Hash,
}

impl Field {
    #[inline]
    fn base(self, expected: u64) -> u64 {
        match self {
            Self::Either if expected.wrapping_add(1 << 16) < 1 << 17 => 0,
            _ => expected,
        }
    }
}

#[inline]
pub(super) fn put_number(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

pub(super) fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_number(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// Maps small differences of either sign to small numbers.
#[inline]
pub(super) fn zigzag(difference: u64) -> u64 {
    (difference << 1) ^ ((difference as i64) >> 63) as u64
}

#[inline]
pub(super) fn unzigzag(number: u64) -> u64 {
    (number >> 1) ^ (number & 1).wrapping_neg()
}

#[inline]
pub(super) fn put_row(out: &mut Vec<u8>, fields: &[Field], expected: &[u64], row: &[u64]) {
    let differences = expected.iter().zip(row).enumerate();
    let mut mask = differences.fold(0, |mask, (index, (a, b))| mask | u64::from(a != b) << index);
    put_number(out, mask);
    while mask != 0 {
        let index = mask.trailing_zeros() as usize;
        mask &= mask - 1;
        match fields[index] {
            Field::Plain => put_number(out, row[index]),
            Field::Hash => out.extend_from_slice(&(row[index] as u32).to_le_bytes()),
            field => put_number(out, zigzag(row[index].wrapping_sub(field.base(expected[index])))),
        }
    }
}

pub(super) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.split_off_first().copied().ok_or(Malformed)
    }

    #[inline]
    pub fn skip(&mut self, tag: u8) -> bool {
        self.0.first() == Some(&tag) && self.byte().is_ok()
    }

    #[inline]
    pub fn number(&mut self) -> Result<u64, Malformed> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed)
    }

    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.number()? as usize;
        self.0.split_off(..length).ok_or(Malformed)
    }

    #[inline]
    fn hash(&mut self) -> Result<u64, Malformed> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(Malformed)?;
        self.0 = rest;
        Ok(u32::from_le_bytes(*bytes).into())
    }

    /// Turns the expected row into the stored one.
    #[inline]
    pub fn row(&mut self, fields: &[Field], row: &mut [u64]) -> Result<(), Malformed> {
        let mut mask = self.number()?;
        while mask != 0 {
            let index = mask.trailing_zeros() as usize;
            mask &= mask - 1;
            let value = row.get_mut(index).ok_or(Malformed)?;
            *value = match fields[index] {
                Field::Plain => self.number()?,
                Field::Hash => self.hash()?,
                field => field.base(*value).wrapping_add(unzigzag(self.number()?)),
            };
        }
        Ok(())
    }
}
