//! The TCP header (RFC 9293), with its options laid out as Linux does.

use alloc::vec::Vec;

use bitflags::bitflags;

use super::{put, u16_at, u32_at};

/// The header without options.
pub const TCP_FIXED_BYTES: usize = 20;
const MAX_BYTES: usize = 60;

/// The header of an ordinary segment, which has timestamps.
pub const TCP_HEADER_BYTES: usize = 32;

/// As many as fit beside the timestamps.
pub const MAX_SACK_BLOCKS: usize = 3;

const END: u8 = 0;
const PAD: u8 = 1;
const MAX_SEGMENT: u8 = 2;
const WINDOW_SCALE: u8 = 3;
const SACK_PERMITTED: u8 = 4;
const SACK: u8 = 5;
const TIMESTAMPS: u8 = 8;

bitflags! {
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Flags: u8 {
        const FIN = 0x01;
        const SYN = 0x02;
        const RST = 0x04;
        const PSH = 0x08;
        const ACK = 0x10;
        const URG = 0x20;
    }
}

/// Milliseconds on each end's clock: RFC 7323.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamps {
    pub value: u32,
    pub echo: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Segment {
    pub source_port: u16,
    pub destination_port: u16,
    pub sequence: u32,
    pub acknowledgment: u32,
    pub flags: Flags,
    pub window: u16,
    pub urgent: u16,
    pub max_segment_bytes: Option<u16>,
    pub window_scale: Option<u8>,
    pub timestamps: Option<Timestamps>,
    /// The first `sack_count` hold a start and an end.
    pub sack: [(u32, u32); MAX_SACK_BLOCKS],
    pub sack_count: u8,
}

impl Segment {
    /// The header and its payload.
    #[inline(always)]
    pub fn parse(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let fixed: &[u8; TCP_FIXED_BYTES] = bytes.first_chunk()?;
        let (header, payload) = bytes.split_at_checked(usize::from(fixed[12] >> 4) * 4)?;
        let segment = Self {
            source_port: u16_at(fixed, 0),
            destination_port: u16_at(fixed, 2),
            sequence: u32_at(fixed, 4),
            acknowledgment: u32_at(fixed, 8),
            flags: Flags::from_bits_truncate(fixed[13]),
            window: u16_at(fixed, 14),
            urgent: u16_at(fixed, 18),
            ..Self::default()
        };
        match header.get(TCP_FIXED_BYTES..)? {
            // These are all the options of nearly every segment: RFC 7323, appendix A.
            options @ &[PAD, PAD, TIMESTAMPS, 10, _, _, _, _, _, _, _, _] => {
                let timestamps = Timestamps { value: u32_at(options, 4), echo: u32_at(options, 8) };
                Some((Self { timestamps: Some(timestamps), ..segment }, payload))
            }
            options => Some((segment.with_options(options)?, payload)),
        }
    }

    #[inline(never)]
    fn with_options(mut self, mut options: &[u8]) -> Option<Self> {
        loop {
            options = match *options {
                [] | [END, ..] => return Some(self),
                [PAD, ref rest @ ..] => rest,
                [kind, length, ..] => {
                    let (option, rest) = options.split_at_checked(length.into())?;
                    self.parse_option(kind, option.get(2..)?);
                    rest
                }
                [_] => return None,
            };
        }
    }

    fn parse_option(&mut self, kind: u8, body: &[u8]) {
        match (kind, body.len()) {
            (MAX_SEGMENT, 2) => self.max_segment_bytes = Some(u16_at(body, 0)),
            (WINDOW_SCALE, 1) => self.window_scale = Some(body[0]),
            (TIMESTAMPS, 8) => {
                self.timestamps = Some(Timestamps { value: u32_at(body, 0), echo: u32_at(body, 4) })
            }
            (SACK, _) => body
                .chunks_exact(8)
                .for_each(|pair| self.push_sack(u32_at(pair, 0), u32_at(pair, 4))),
            _ => {}
        }
    }

    pub fn has(&self, flags: Flags) -> bool {
        self.flags.intersects(flags)
    }

    pub fn sack_blocks(&self) -> &[(u32, u32)] {
        &self.sack[..self.sack_count.into()]
    }

    /// Adds a block unless it is there already, or there is no room.
    pub fn push_sack(&mut self, start: u32, end: u32) {
        let count = usize::from(self.sack_count);
        if count < MAX_SACK_BLOCKS && !self.sack_blocks().contains(&(start, end)) {
            self.sack[count] = (start, end);
            self.sack_count += 1;
        }
    }

    pub fn header_bytes(&self) -> usize {
        let sack_bytes =
            if self.sack_count == 0 { 0 } else { 4 + 8 * usize::from(self.sack_count) };
        TCP_FIXED_BYTES
            + self.max_segment_bytes.map_or(0, |_| 4)
            + self.timestamps.map_or(0, |_| 12)
            + self.window_scale.map_or(0, |_| 4)
            + sack_bytes
    }

    /// Appends the header to `packet`. Only a SYN may have a segment size or a scale, and no blocks.
    pub fn emit(&self, packet: &mut Vec<u8>) {
        let header_bytes = self.header_bytes();
        debug_assert!(header_bytes <= MAX_BYTES);
        let mut fixed = [0; TCP_FIXED_BYTES];
        put(&mut fixed, 0, self.source_port.to_be_bytes());
        put(&mut fixed, 2, self.destination_port.to_be_bytes());
        put(&mut fixed, 4, self.sequence.to_be_bytes());
        put(&mut fixed, 8, self.acknowledgment.to_be_bytes());
        put(&mut fixed, 12, [(header_bytes as u8 / 4) << 4, self.flags.bits()]);
        put(&mut fixed, 14, self.window.to_be_bytes());
        put(&mut fixed, 18, self.urgent.to_be_bytes());
        packet.extend_from_slice(&fixed);
        self.emit_options(packet);
    }

    fn emit_options(&self, packet: &mut Vec<u8>) {
        if let Some([high, low]) = self.max_segment_bytes.map(u16::to_be_bytes) {
            packet.extend_from_slice(&[MAX_SEGMENT, 4, high, low]);
        }
        if let Some(Timestamps { value, echo }) = self.timestamps {
            let mut option = [PAD, PAD, TIMESTAMPS, 10, 0, 0, 0, 0, 0, 0, 0, 0];
            if self.has(Flags::SYN) {
                put(&mut option, 0, [SACK_PERMITTED, 2]);
            }
            put(&mut option, 4, value.to_be_bytes());
            put(&mut option, 8, echo.to_be_bytes());
            packet.extend_from_slice(&option);
        }
        if let Some(scale) = self.window_scale {
            packet.extend_from_slice(&[PAD, WINDOW_SCALE, 3, scale]);
        }
        if self.sack_count > 0 {
            packet.extend_from_slice(&[PAD, PAD, SACK, 2 + 8 * self.sack_count]);
            for (start, end) in self.sack_blocks() {
                packet.extend_from_slice(&start.to_be_bytes());
                packet.extend_from_slice(&end.to_be_bytes());
            }
        }
    }

    /// The reset that answers this segment, if nothing here knows of it: RFC 9293, 3.10.7.1.
    pub fn refusal(&self, payload_bytes: usize) -> Self {
        let ports = Self {
            source_port: self.destination_port,
            destination_port: self.source_port,
            ..Self::default()
        };
        if self.has(Flags::ACK) {
            return Self { sequence: self.acknowledgment, flags: Flags::RST, ..ports };
        }
        let length =
            payload_bytes as u32 + (self.flags & (Flags::SYN | Flags::FIN)).bits().count_ones();
        let acknowledgment = self.sequence.wrapping_add(length);
        Self { acknowledgment, flags: Flags::RST | Flags::ACK, ..ports }
    }
}
