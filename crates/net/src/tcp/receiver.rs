//! The incoming stream: reassembly, SACK blocks, the window that we offer, and the urgent mark.

use core::ops::Range;

use tidelock_protocol::{Instant, Span};

use crate::collections::{Buffer, Pool, Ranges};
use crate::wire::{MAX_SACK_BLOCKS, Segment};
use crate::{Error, Fault, Options};

/// The last value of Linux's `tcp_rmem`.
const MOST_BUFFER_BYTES: u32 = 6 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrival {
    InOrder,
    /// Early, twice, outside the window, or filling a hole: the sender should know at once.
    Irregular,
}

#[derive(Clone, Copy)]
struct Urgent {
    position: u64,
    taken: bool,
}

/// Sizes the buffer by how much the user reads in a round trip.
struct Tuning {
    buffer_bytes: u32,
    round_trip: Option<Span>,
    /// When this round began, and how far the user had read.
    round: (Instant, u64),
    most_read_bytes: u32,
}

/// Positions in order: `first <= read <= next <= edge`. None of them counts the FIN.
pub struct Receiver {
    pub buffer: Buffer,
    first: u64,
    read: u64,
    next: u64,
    edge: u64,
    fin: Option<u64>,
    /// What we hold beyond `next`.
    ahead: Ranges,
    /// A position in each of the ranges that grew last, the latest first.
    recent: [u64; MAX_SACK_BLOCKS],
    /// To be reported once: RFC 2883.
    duplicate: Option<Range<u64>>,
    urgent: Option<Urgent>,
    pub window_scale: u8,
    tuning: Tuning,
}

impl Receiver {
    pub fn new(first: u64, options: &Options) -> Self {
        let widest = options
            .receive_buffer_bytes
            .unwrap_or(MOST_BUFFER_BYTES.max(options.initial_receive_buffer_bytes));
        let mut receiver = Self {
            buffer: Buffer::starting_at(first),
            first,
            read: first,
            next: first,
            edge: first,
            fin: None,
            ahead: Ranges::default(),
            recent: [0; MAX_SACK_BLOCKS],
            duplicate: None,
            urgent: None,
            window_scale: widest.max(1).ilog2().saturating_sub(15).min(14) as u8,
            tuning: Tuning {
                buffer_bytes: options.initial_receive_buffer_bytes,
                round_trip: None,
                round: (Instant::ZERO, first),
                most_read_bytes: 14_480,
            },
        };
        receiver.edge += u64::from(receiver.syn_window(options));
        receiver
    }

    /// Moves to where the peer's SYN says that its stream starts. What ours promised stands.
    pub fn start_at(&mut self, first: u64, options: &Options) {
        let edge = first + (self.edge - self.first);
        *self = Self { window_scale: self.window_scale, edge, ..Self::new(first, options) };
    }

    pub fn first(&self) -> u64 {
        self.first
    }

    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn edge(&self) -> u64 {
        self.edge
    }

    /// Whether the FIN and all before it have come.
    pub fn is_finished(&self) -> bool {
        self.fin == Some(self.next)
    }

    pub fn acknowledgment(&self) -> u64 {
        self.next + u64::from(self.is_finished())
    }

    pub fn unread_bytes(&self) -> u64 {
        self.next - self.read
    }

    pub fn accept(&mut self, pool: &mut Pool, start: u64, payload: &[u8], fin: bool) -> Arrival {
        let end = start + payload.len() as u64;
        let limit = self.fin.unwrap_or(self.edge);
        let kept = start.max(self.next)..end.min(limit);
        let is_regular = start == self.next && end <= limit && self.ahead.is_empty();
        self.note_duplicate(start..end);
        if !kept.is_empty() {
            let bytes = &payload[(kept.start - start) as usize..(kept.end - start) as usize];
            self.buffer.write(pool, kept.start, bytes);
            self.hold(kept);
        }
        if fin && self.fin.is_none() && (self.held_end()..=self.edge).contains(&end) {
            self.fin = Some(end);
        }
        if is_regular && !fin { Arrival::InOrder } else { Arrival::Irregular }
    }

    /// Has the next acknowledgment report the part of a segment that we hold already: RFC 2883.
    pub fn note_duplicate(&mut self, Range { start, end }: Range<u64>) {
        let is_held = self.ahead.containing(start).is_some_and(|range| end <= range.end);
        if start < end.min(self.next) || (is_held && start < end) {
            self.duplicate = Some(start..if is_held { end } else { end.min(self.next) });
        }
    }

    fn hold(&mut self, range: Range<u64>) {
        if range.start == self.next {
            self.next =
                if self.ahead.is_empty() { range.end } else { self.ahead.absorb(range.end) };
            return;
        }
        self.ahead.insert(range.clone(), |_| {});
        let merged = self.ahead.containing(range.start).unwrap_or_default();
        let replaced = self.recent.iter().position(|position| merged.contains(position));
        self.recent[..=replaced.unwrap_or(MAX_SACK_BLOCKS - 1)].rotate_right(1);
        self.recent[0] = range.start;
    }

    fn held_end(&self) -> u64 {
        self.ahead.end().unwrap_or(self.next)
    }

    /// Adds SACK blocks to `segment`, using at most `room_bytes` of header.
    pub fn report_blocks(&mut self, segment: &mut Segment, room_bytes: u64) {
        if !self.has_blocks() {
            return;
        }
        let held = self.recent.iter().filter_map(|&position| self.ahead.containing(position));
        let lone_fin = self.fin.filter(|&fin| fin > self.held_end()).map(|fin| fin..fin);
        let most = (room_bytes.saturating_sub(4) / 8) as usize;
        for block in self.duplicate.take().into_iter().chain(held).chain(lone_fin).take(most) {
            // An early FIN takes a position too, and was sent with the data before it.
            let end = block.end + u64::from(self.fin == Some(block.end));
            segment.push_sack(block.start as u32, end as u32);
        }
    }

    pub fn has_blocks(&self) -> bool {
        self.duplicate.is_some() || !self.ahead.is_empty() || self.fin > Some(self.next)
    }

    pub fn capacity_bytes(&self, options: &Options) -> u32 {
        let for_low_water =
            options.receive_low_water_bytes.saturating_mul(2).min(MOST_BUFFER_BYTES);
        options.receive_buffer_bytes.unwrap_or(self.tuning.buffer_bytes.max(for_low_water))
    }

    /// The data that the buffer holds. Linux spends about a quarter on bookkeeping.
    fn space_bytes(&self, options: &Options) -> u64 {
        let space = self.capacity_bytes(options) / 4 * 3;
        let space = space.min(options.window_clamp_bytes.unwrap_or(u32::MAX));
        u64::from(space).clamp(4 << self.window_scale, u64::from(u16::MAX) << self.window_scale)
    }

    pub fn syn_window(&self, options: &Options) -> u16 {
        self.space_bytes(options).min(u16::MAX.into()) as u16
    }

    /// The edge that we could offer now. It moves in worthwhile steps: RFC 9293, 3.8.6.2.2.
    fn possible_edge(&self, options: &Options, segment_bytes: u32) -> u64 {
        let space = self.space_bytes(options);
        let edge = self.read + space;
        let step = (space / 2).min(segment_bytes.into());
        if edge >= self.next + step { edge.max(self.edge) } else { self.edge }
    }

    pub fn offer_window(&mut self, options: &Options, segment_bytes: u32) -> u16 {
        self.edge = self.possible_edge(options, segment_bytes);
        (self.window_bytes() >> self.window_scale).min(u16::MAX.into()) as u16
    }

    pub fn window_bytes(&self) -> u64 {
        self.edge - self.next
    }

    /// Whether reading has doubled the window, which is worth a segment of its own.
    pub fn window_has_doubled(&self, options: &Options, segment_bytes: u32) -> bool {
        let edge = self.possible_edge(options, segment_bytes);
        edge > self.edge && edge - self.next >= 2 * self.window_bytes()
    }

    /// Whether so little window is left that the reader must not wait for more.
    pub fn is_nearly_full(&self, options: &Options) -> bool {
        2 * self.unread_bytes() >= self.space_bytes(options)
    }

    /// How many bytes a read could give: those up to the urgent mark.
    pub fn readable(&self, options: &Options, skipped: u64) -> Range<u64> {
        let start = (self.read + skipped).min(self.next);
        match self.mark() {
            Some(mark) if start < mark => start..mark.min(self.next),
            Some(mark) if start == mark && !options.urgent_inline => {
                (start + 1).min(self.next)..self.next
            }
            _ => start..self.next,
        }
    }

    /// Gives `range` to `drain`. Returns the position that it reached.
    pub fn copy(
        &self,
        range: Range<u64>,
        mut drain: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> u64 {
        let copied = self.buffer.pieces(range.clone()).take_while(|piece| drain(piece).is_ok());
        range.start + copied.map(|piece| piece.len() as u64).sum::<u64>()
    }

    pub fn consume(&mut self, pool: &mut Pool, position: u64) {
        self.read = position;
        self.buffer.keep(pool, position..self.held_end());
        self.urgent.take_if(|urgent| urgent.position < position);
    }

    pub fn sample_round_trip(&mut self, sample: Span) {
        // A sender that pauses makes a sample too long, never too short.
        let smoothed = self.tuning.round_trip.map_or(sample, |old| (old * 7 + sample) / 8);
        self.tuning.round_trip = Some(smoothed.min(sample));
    }

    /// Offers twice what was read in the last round, and more while that is rising, as the
    /// sender may be in slow start.
    pub fn tune(&mut self, now: Instant, segment_bytes: u32) {
        let tuning = &mut self.tuning;
        let (since, read_then) = tuning.round;
        if tuning.round_trip.is_none_or(|round_trip| now - since < round_trip) {
            return;
        }
        tuning.round = (now, self.read);
        let (read, before) =
            ((self.read - read_then).min(1 << 24), u64::from(tuning.most_read_bytes));
        if read > before {
            let window = 2 * read + 16 * u64::from(segment_bytes);
            let window = window + 2 * window * (read - before) / before;
            let wanted = (window / 3 * 4).min(MOST_BUFFER_BYTES.into()) as u32;
            tuning.buffer_bytes = tuning.buffer_bytes.max(wanted);
            tuning.most_read_bytes = read as u32;
        }
    }

    pub fn most_read_bytes(&self) -> u32 {
        self.tuning.most_read_bytes
    }

    fn mark(&self) -> Option<u64> {
        self.urgent.map(|urgent| urgent.position)
    }

    pub fn is_at_mark(&self) -> bool {
        self.mark() == Some(self.read)
    }

    /// Takes note of an urgent byte at `position`. Returns whether that is news.
    pub fn set_mark(&mut self, pool: &mut Pool, options: &Options, position: u64) -> bool {
        if position < self.next || self.mark().is_some_and(|mark| position <= mark) {
            return false;
        }
        // A byte that the reader has come to is dropped; one further on becomes ordinary data.
        if self.is_at_mark() && !options.urgent_inline && self.read < self.next {
            self.consume(pool, self.read + 1);
        }
        self.urgent = Some(Urgent { position, taken: false });
        true
    }

    pub fn has_urgent_byte(&self) -> bool {
        self.urgent.is_some_and(|urgent| !urgent.taken && urgent.position < self.next)
    }

    pub fn take_urgent_byte(&mut self, peek: bool) -> Result<u8, Error> {
        let urgent = self.urgent.as_mut().filter(|urgent| !urgent.taken).ok_or(Error::Invalid)?;
        let range = urgent.position..self.next.min(urgent.position + 1);
        let byte = self.buffer.pieces(range).next().ok_or(Error::WouldBlock)?[0];
        urgent.taken = !peek;
        Ok(byte)
    }
}
