//! Turns the lines of a stream that are in UTF-16 or UTF-32 into UTF-8, and takes the colours out of a line.
//!
//! Several programs may share a stream, so each line is judged by its own beginning. It is *wide* if that
//! has a byte order mark or two wide ASCII characters in a row, or if it is no UTF-8 and follows a wide line.
//! In any other line, such as one that a relay has prefixed, long runs of wide ASCII lose their NULs.

use alloc::string::String;
use alloc::vec::Vec;

use memchr::arch::x86_64::sse2::memchr::One;

/// So much of a line settles its encoding.
const HEAD_BYTES: usize = 256;
/// So many printable ASCII bytes in a row are seldom a part of wide text.
const NARROW_RUN_BYTES: usize = 8;
pub const BYTE_ORDER_MARK: u32 = 0xfeff;
pub const ESCAPE: u8 = 0x1b;
const NEWLINE: u32 = b'\n' as u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wide {
    Utf32Le,
    Utf32Be,
    Utf16Le,
    Utf16Be,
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

pub fn is_ascii_text(unit: u32) -> bool {
    unit < 0x7f && is_text(unit)
}

fn is_narrow(byte: &u8) -> bool {
    *byte != b'\n' && is_ascii_text((*byte).into())
}

/// Whether `bytes` begin with a run of ASCII. A `0` doesn't count, as it is half of each Japanese kana.
fn is_narrow_run<'a>(bytes: impl IntoIterator<Item = &'a u8>) -> bool {
    let run = bytes.into_iter().take(HEAD_BYTES).take_while(|byte| is_narrow(byte));
    run.filter(|&&byte| byte != b'0').nth(NARROW_RUN_BYTES - 1).is_some()
}

impl Wide {
    /// The mark of UTF-32 begins like that of UTF-16, and so comes first.
    pub const ALL: [Self; 4] = [Self::Utf32Le, Self::Utf32Be, Self::Utf16Le, Self::Utf16Be];

    pub fn unit_bytes(self) -> usize {
        match self {
            Self::Utf32Le | Self::Utf32Be => 4,
            Self::Utf16Le | Self::Utf16Be => 2,
        }
    }

    /// The whole code units of `bytes`.
    pub fn units(self, bytes: &[u8]) -> impl Iterator<Item = u32> {
        let shift_in = |unit: u32, byte: &u8| unit << 8 | u32::from(*byte);
        bytes.chunks_exact(self.unit_bytes()).map(move |unit| match self {
            Self::Utf32Le | Self::Utf16Le => unit.iter().rfold(0, shift_in),
            Self::Utf32Be | Self::Utf16Be => unit.iter().fold(0, shift_in),
        })
    }

    /// Where the code unit begins that has the byte `at` this offset.
    fn unit_start(self, at: usize) -> usize {
        at - at % self.unit_bytes()
    }

    fn unit_around(self, line: &[u8], at: usize) -> Option<u32> {
        self.units(&line[self.unit_start(at)..]).next()
    }

    /// How often one ASCII character follows another in `bytes`, as far as those are text.
    fn ascii_pairs(self, bytes: &[u8]) -> usize {
        let text = self.units(bytes).take_while(|&unit| is_text(unit));
        let pairs = text.zip(self.units(bytes).skip(1));
        pairs.filter(|&(first, second)| is_ascii_text(first) && is_ascii_text(second)).count()
    }

    fn decode(self, bytes: &[u8], text: &mut Vec<u8>) {
        let units = self.units(bytes).filter(|&unit| unit != BYTE_ORDER_MARK);
        let decoded = match self.unit_bytes() {
            2 => String::from_utf16_lossy(&Vec::from_iter(units.map(|unit| unit as u16))),
            _ => units
                .map(|unit| char::from_u32(unit).unwrap_or(char::REPLACEMENT_CHARACTER))
                .collect(),
        };
        text.extend_from_slice(decoded.as_bytes());
    }
}

/// Decodes one stream in its caller's buffer, each line as soon as it is whole.
#[derive(Clone, Copy, Default)]
pub struct Decoder {
    /// The encoding of the latest line.
    latest: Option<Wide>,
    /// So much of the end of the buffer is still as it was written.
    raw_bytes: usize,
    /// So much of the end of that has to be searched for a newline again, since its unit was not whole.
    unsettled_bytes: usize,
}

impl Decoder {
    /// Adds `bytes` to `text`. If they complete any lines, returns where in `text` the last of those ends.
    pub fn append(&mut self, text: &mut Vec<u8>, bytes: &[u8]) -> Option<usize> {
        let start = text.len() - self.raw_bytes;
        let searched = text.len() - core::mem::take(&mut self.unsettled_bytes);
        text.extend_from_slice(bytes);
        self.raw_bytes += bytes.len();
        let end = searched + finder(b'\n').rfind(&text[searched..])? + 1;
        let may_be_marked = matches!(text[start], 0xfe | 0xff);
        if self.latest.is_some() || may_be_marked || finder(0).find(&text[start..]).is_some() {
            return self.decode_lines(text, start, searched);
        }
        self.raw_bytes = text.len() - end;
        Some(end)
    }

    /// Decodes the whole lines of `text` from `start` on, none of which ends before `searched`.
    #[cold]
    fn decode_lines(&mut self, text: &mut Vec<u8>, start: usize, searched: usize) -> Option<usize> {
        let (mut lines, mut done) = (Vec::new(), start);
        for found in finder(b'\n').iter(&text[searched..]) {
            let (raw, at) = (&text[done..], searched + found - done);
            let Some(wide) = self.encoding_of(raw, at) else {
                narrow_runs(&raw[..=at], &mut lines);
                (self.latest, done) = (None, done + at + 1);
                continue;
            };
            match wide.unit_around(raw, at) {
                None => self.unsettled_bytes = self.unsettled_bytes.max(raw.len() - at),
                Some(NEWLINE) => {
                    let length = wide.unit_start(at) + wide.unit_bytes();
                    wide.decode(&raw[..length], &mut lines);
                    (self.latest, done) = (Some(wide), done + length);
                }
                Some(_) if ends_narrow(&raw[..=at]) => {
                    decode_start(wide, &raw[..=at], &mut lines);
                    (self.latest, done) = (None, done + at + 1);
                }
                // The byte is a part of another character.
                Some(_) => {}
            }
        }
        self.raw_bytes = text.len() - done;
        let end = start + lines.len();
        text.splice(start..done, lines);
        (start < end).then_some(end)
    }

    /// Decodes the line that `text` ends in, though it has no newline. Returns how many bytes at the end
    /// are only a part of a code unit, and must stay in `text` if more is to be appended.
    pub fn flush(&mut self, text: &mut Vec<u8>) -> usize {
        let start = text.len() - self.raw_bytes;
        let encoding = self.encoding_of(&text[start..], self.raw_bytes);
        (self.raw_bytes, self.unsettled_bytes) = (0, 0);
        if let Some(wide) = encoding {
            let raw = text.split_off(start);
            if ends_narrow(&raw) {
                decode_start(wide, &raw, text);
            } else {
                let (whole, rest) = raw.split_at(wide.unit_start(raw.len()));
                wide.decode(whole, text);
                text.extend_from_slice(rest);
                (self.latest, self.raw_bytes) = (encoding, rest.len());
            }
        } else if text[start..].contains(&0) {
            let raw = text.split_off(start);
            narrow_runs(&raw, text);
        }
        self.raw_bytes
    }

    /// Whether the latest line was wide.
    pub fn is_wide(&self) -> bool {
        self.latest.is_some()
    }

    /// The encoding of the line with which `raw` begins, and which may `end` there, if it is wide.
    fn encoding_of(&self, raw: &[u8], end: usize) -> Option<Wide> {
        let head = &raw[..end.min(HEAD_BYTES)];
        let is_marked = |wide: &Wide| wide.units(head).next() == Some(BYTE_ORDER_MARK);
        if let Some(marked) = Wide::ALL.into_iter().find(is_marked) {
            return Some(marked);
        }
        let ends_line = |wide: &Wide| wide.unit_around(raw, end) == Some(NEWLINE);
        if is_narrow_run(head) {
            return self.latest.filter(ends_line);
        }
        if self.latest.is_some_and(|wide| wide.ascii_pairs(head) > 0) {
            return self.latest;
        }
        let is_whole = |wide: &Wide| ends_line(wide) && wide.units(head).all(is_text);
        let likeliest = Wide::ALL.into_iter().max_by_key(|wide| wide.ascii_pairs(head));
        let is_utf8 = head.iter().all(|&byte| byte == 0 || is_text(byte.into()))
            && !str::from_utf8(head).is_err_and(|error| error.error_len().is_some());
        let may_go_on = !is_utf8 || head.len() < 2 || head.contains(&0);
        likeliest
            .filter(|wide| wide.ascii_pairs(head) > 0)
            .or(self.latest.filter(|wide| may_go_on || ends_line(wide)))
            .or_else(|| {
                Wide::ALL.into_iter().find(is_whole).filter(|_| !is_utf8 && !has_narrow_run(head))
            })
    }
}

/// Adds a `line` that is not wide to `text`, without its NULs if it is text with a long run of wide ASCII.
fn narrow_runs(line: &[u8], text: &mut Vec<u8>) {
    let mut characters = 0;
    let has_wide_run = line.split(|&byte| byte == 0).filter(|part| !part.is_empty()).any(|part| {
        characters = if matches!(part, [byte] if is_narrow(byte)) { characters + 1 } else { 0 };
        characters == NARROW_RUN_BYTES
    });
    let drops_nuls = has_wide_run && line.iter().all(|&byte| byte == 0 || is_text(byte.into()));
    text.extend(line.iter().filter(|&&byte| byte != 0 || !drops_nuls));
}

fn has_narrow_run(bytes: &[u8]) -> bool {
    bytes.split(|byte| !is_narrow(byte)).any(is_narrow_run)
}

/// Whether a `line` that began as a wide one has been ended by a writer of UTF-8.
fn ends_narrow(line: &[u8]) -> bool {
    line.strip_suffix(b"\n").is_some_and(|line| is_narrow_run(line.iter().rev()))
}

/// Adds such a `line` to `text`, with only its wide part decoded.
fn decode_start(wide: Wide, line: &[u8], text: &mut Vec<u8>) {
    let narrow_bytes = 1 + line.iter().rev().skip(1).take_while(|byte| is_narrow(byte)).count();
    let run = line.len() - narrow_bytes;
    // The run's first byte stays in it, unless that completes a wide ASCII character.
    let length = match wide.unit_around(line, run).is_some_and(is_ascii_text) {
        true => run.next_multiple_of(wide.unit_bytes()),
        false => wide.unit_start(run),
    };
    wide.decode(&line[..length], text);
    text.extend_from_slice(&line[length..]);
}
