//! The ways in which the bytes of a stream can be read as lines: with their colours or without, and as UTF-8,
//! UTF-16 or UTF-32. Nothing says which is meant, so a pattern is put to all of them.

mod wide_lines;

use alloc::string::String;
use alloc::vec::Vec;

use memchr::arch::x86_64::sse2::memchr::One;

pub use self::wide_lines::{WideLine, WideLines};

pub const BYTE_ORDER_MARK: u32 = 0xfeff;
pub const ESCAPE: u8 = 0x1b;
/// So much of its line is in an [`Event::StrayHistory`](crate::record::Event::StrayHistory).
pub const STRAY_LINE_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wide {
    Utf32Le,
    Utf32Be,
    Utf16Le,
    Utf16Be,
}

/// Returns what a `line` may say besides its bytes as they are. That is nothing for most.
pub fn other_readings(line: &[u8]) -> Vec<Vec<u8>> {
    let is_special = |byte: u8| (byte < b' ') & (byte != b'\t') | (byte >= 0xfe);
    let mut readings = Vec::new();
    if !line.starts_with(&[0]) && !line.iter().fold(false, |any, &byte| any | is_special(byte)) {
        return readings;
    }
    if line.contains(&0) {
        readings
            .push(line[leading_nuls(line)..].iter().copied().filter(|&byte| byte != 0).collect());
    }
    if has_wide_units(line) {
        let shifted = |(wide, shift): (Wide, usize)| Some(wide.decode(line.get(shift..)?));
        readings.extend(Wide::alignments().filter_map(shifted).filter(|text| !text.is_empty()));
    }
    let all = readings.iter().map(Vec::as_slice).chain([line]);
    let uncoloured = Vec::from_iter(all.filter_map(without_colours));
    readings.extend(uncoloured);
    readings
}

/// Moves `bytes` to a block of their own size, if theirs is much larger. To shrink it in place would leave the
/// next large buffer no whole block.
pub fn drop_spare_room(bytes: &mut Vec<u8>) {
    const SMALL_BYTES: usize = 1 << 10;
    if bytes.capacity() > bytes.len() + SMALL_BYTES {
        *bytes = bytes.clone();
    }
}

/// Whether `bytes` have a byte order mark, or the high bytes of two letters of one alphabet in a row.
pub fn has_wide_units(bytes: &[u8]) -> bool {
    bytes.array_windows().any(|window| match *window {
        [0xff, 0xfe, _] | [0xfe, 0xff, _] => true,
        [first, _, third] => first == third && is_control(first),
    })
}

/// Returns `line` without the sequences that colour it on a terminal, unless it has none.
pub fn without_colours(line: &[u8]) -> Option<Vec<u8>> {
    finder(ESCAPE).find(line)?;
    let mut parts = line.split(|&byte| byte == ESCAPE);
    let mut plain = Vec::from(parts.next()?);
    for part in parts {
        let is_parameter = |byte: &&u8| matches!(byte, b'0'..=b';');
        let length = 2 + part.iter().skip(1).take_while(is_parameter).count();
        match part.split_at_checked(length) {
            Some(([b'[', .., b'm' | b'K'] | b"(B", rest)) => plain.extend(rest),
            _ => plain.extend([ESCAPE].iter().chain(part)),
        }
    }
    (plain.len() < line.len()).then_some(plain)
}

/// Returns a search for `byte` by SSE2, which is all that the shim may use of the vector unit.
#[inline]
pub fn finder(byte: u8) -> One {
    One::new(byte).expect("every x86-64 has SSE2")
}

/// Whether text may have this code unit, which is so unless it is out of range or a rare control character.
pub fn is_text(unit: u32) -> bool {
    matches!(unit, 0x07..=0x0d | 0x1b | 0x20..=0x10_ffff)
}

/// Whether text in UTF-8 lacks this byte, though it is valid.
pub fn is_control(byte: u8) -> bool {
    !is_text(byte.into())
}

/// How many NULs at the start of a `line` may be the rest of a little-endian newline before it.
pub fn newline_rest_bytes(line: &[u8]) -> usize {
    line.iter().take(3).take_while(|&&byte| byte == 0).count()
}

/// Returns how many NULs `bytes` begins with.
pub fn leading_nuls(bytes: &[u8]) -> usize {
    let words =
        bytes.as_chunks().0.iter().take_while(|&&word| u128::from_ne_bytes(word) == 0).count();
    let whole = words * size_of::<u128>();
    whole + bytes[whole..].iter().take_while(|&&byte| byte == 0).count()
}

/// Where the line begins that goes on after `text`.
pub fn last_line_start(text: &[u8]) -> usize {
    finder(b'\n').rfind(text).map_or(0, |newline| newline + 1)
}

impl Wide {
    /// In the order in which their newlines end, if those share a byte.
    pub const ALL: [Self; 4] = [Self::Utf32Be, Self::Utf16Be, Self::Utf16Le, Self::Utf32Le];

    /// Each encoding, with each offset at which its units may begin.
    fn alignments() -> impl Iterator<Item = (Self, usize)> {
        Self::ALL
            .into_iter()
            .flat_map(|wide| (0..wide.unit_bytes()).map(move |shift| (wide, shift)))
    }

    fn is_big_endian(self) -> bool {
        matches!(self, Self::Utf32Be | Self::Utf16Be)
    }

    pub fn unit_bytes(self) -> usize {
        match self {
            Self::Utf32Le | Self::Utf32Be => 4,
            Self::Utf16Le | Self::Utf16Be => 2,
        }
    }

    /// The whole code units of `bytes`.
    pub fn units(self, bytes: &[u8]) -> impl DoubleEndedIterator<Item = u32> {
        let shift_in = |unit: u32, byte: &u8| unit << 8 | u32::from(*byte);
        bytes.chunks_exact(self.unit_bytes()).map(move |unit| match self.is_big_endian() {
            true => unit.iter().fold(0, shift_in),
            false => unit.iter().rfold(0, shift_in),
        })
    }

    fn decode(self, bytes: &[u8]) -> Vec<u8> {
        if leading_nuls(bytes) == bytes.len() {
            return alloc::vec![0; bytes.len() / self.unit_bytes()];
        }
        let units = self.units(bytes).filter(|&unit| unit != BYTE_ORDER_MARK);
        let decoded: String = match self.unit_bytes() {
            2 => char::decode_utf16(units.map(|unit| unit as u16))
                .map(|letter| letter.unwrap_or(char::REPLACEMENT_CHARACTER))
                .collect(),
            _ => units.filter_map(char::from_u32).collect(),
        };
        decoded.into_bytes()
    }
}
