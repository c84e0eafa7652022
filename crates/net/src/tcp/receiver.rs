//! The incoming stream: reassembly, SACK blocks, the window that we offer, and the urgent mark.

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use core::ops::Range;

use tidelock_protocol::{Instant, Span};

use crate::collections::{Buffer, Pool, Ranges};
use crate::wire::{MAX_SACK_BLOCKS, Segment};
use crate::{Error, Fault, Options};

/// No segment is longer, even on `lo`.
const MAX_SEGMENT_BYTES: u32 = 64 << 10;
/// RFC 7323, 2.3.
const MAX_WINDOW_BYTES: u64 = 1 << 30;
/// A sender's first window, of ten full segments.
const FIRST_ROUND_BYTES: u32 = 14_480;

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
    /// It came in a segment whose data was refused.
    refused: bool,
}

/// Sizes the buffer by how much the user reads in a round trip.
struct Tuning {
    buffer_bytes: u32,
    rtt: Option<Span>,
    /// When this round began, and how far the user had read.
    round: (Instant, u64),
    max_read_bytes: u32,
}

/// The receive sequence variables of RFC 9293, 3.3.1.
///
/// Positions in order: `first <= copied_seq <= rcv_nxt <= wnd_end`. None of them counts the FIN.
pub struct Receiver {
    pub buffer: Buffer,
    /// The position of the first byte: IRS + 1.
    first: u64,
    /// The first byte that the user has not read.
    copied_seq: u64,
    /// The first byte that has not arrived.
    rcv_nxt: u64,
    /// RCV.NXT + RCV.WND, the end of the window that we have offered. It never moves back.
    wnd_end: u64,
    fin: Option<u64>,
    /// What we hold beyond `rcv_nxt`.
    out_of_order: Ranges,
    /// A position in each of the ranges that grew last, the latest first.
    recent: [u64; MAX_SACK_BLOCKS],
    /// To be reported once: RFC 2883.
    duplicate: Option<Range<u64>>,
    urgent: Option<Urgent>,
    pub window_scale: u8,
    tuning: Tuning,
    /// Each position beyond `copied_seq` at which `rcv_nxt` has stood, in order, if the options ask for that.
    #[allow(clippy::box_collection, reason = "nearly all connections have none, and stay small")]
    segment_ends: Option<Box<VecDeque<u64>>>,
}

impl Receiver {
    pub fn new(first: u64, options: &Options) -> Self {
        let widest = options
            .receive_buffer_bytes
            .unwrap_or(options.max_receive_buffer_bytes.max(options.initial_receive_buffer_bytes));
        let mut receiver = Self {
            buffer: Buffer::starting_at(first),
            first,
            copied_seq: first,
            rcv_nxt: first,
            wnd_end: first,
            fin: None,
            out_of_order: Ranges::default(),
            recent: [0; MAX_SACK_BLOCKS],
            duplicate: None,
            urgent: None,
            window_scale: widest.max(1).ilog2().saturating_sub(15).min(14) as u8,
            tuning: Tuning {
                buffer_bytes: options.initial_receive_buffer_bytes,
                rtt: None,
                round: (Instant::ZERO, first),
                max_read_bytes: 0,
            },
            segment_ends: options.notes_segments.then(Box::default),
        };
        let window_bytes = receiver.syn_window(options);
        receiver.wnd_end += u64::from(window_bytes);
        // The buffer grows only after a round that has read more than this, so a small window must allow that.
        receiver.tuning.max_read_bytes = FIRST_ROUND_BYTES.min(u32::from(window_bytes) / 2).max(1);
        receiver
    }

    /// Moves to where the peer's SYN says that its stream starts. What ours promised stands.
    pub fn start_at(&mut self, first: u64, options: &Options) {
        let wnd_end = first + (self.wnd_end - self.first);
        *self = Self { window_scale: self.window_scale, wnd_end, ..Self::new(first, options) };
    }

    pub fn first(&self) -> u64 {
        self.first
    }

    pub fn rcv_nxt(&self) -> u64 {
        self.rcv_nxt
    }

    pub fn wnd_end(&self) -> u64 {
        self.wnd_end
    }

    /// Whether the FIN and all before it have come.
    pub fn is_finished(&self) -> bool {
        self.fin == Some(self.rcv_nxt)
    }

    pub fn acknowledgment(&self) -> u64 {
        self.rcv_nxt + u64::from(self.is_finished())
    }

    pub fn is_in_order(&self) -> bool {
        [self.first, self.copied_seq, self.rcv_nxt, self.wnd_end].is_sorted()
    }

    pub fn unread_bytes(&self) -> u64 {
        self.rcv_nxt - self.copied_seq
    }

    pub fn accept(&mut self, pool: &mut Pool, start: u64, payload: &[u8], fin: bool) -> Arrival {
        let end = start + payload.len() as u64;
        let limit = self.fin.unwrap_or(self.wnd_end);
        let kept = start.max(self.rcv_nxt)..end.min(limit);
        let is_regular = start == self.rcv_nxt && end <= limit && self.out_of_order.is_empty();
        self.note_duplicate(start..end);
        if !kept.is_empty() {
            let bytes = &payload[(kept.start - start) as usize..(kept.end - start) as usize];
            self.buffer.write(pool, kept.start, bytes);
            self.hold(kept);
        }
        if fin && self.fin.is_none() && (self.held_end()..=self.wnd_end).contains(&end) {
            self.fin = Some(end);
        }
        if is_regular && !fin { Arrival::InOrder } else { Arrival::Irregular }
    }

    /// Has the next acknowledgment report the part of a segment that we hold already: RFC 2883.
    pub fn note_duplicate(&mut self, Range { start, end }: Range<u64>) {
        let is_held = self.out_of_order.containing(start).is_some_and(|range| end <= range.end);
        if start < end.min(self.rcv_nxt) || (is_held && start < end) {
            self.duplicate = Some(start..if is_held { end } else { end.min(self.rcv_nxt) });
        }
    }

    fn hold(&mut self, range: Range<u64>) {
        if range.start == self.rcv_nxt {
            self.rcv_nxt = if self.out_of_order.is_empty() {
                range.end
            } else {
                self.out_of_order.absorb(range.end)
            };
            if let Some(ends) = &mut self.segment_ends {
                ends.push_back(self.rcv_nxt);
            }
            return;
        }
        self.out_of_order.insert(range.clone(), |_| {});
        let merged = self.out_of_order.containing(range.start).unwrap_or_default();
        let replaced = self.recent.iter().position(|position| merged.contains(position));
        self.recent[..=replaced.unwrap_or(MAX_SACK_BLOCKS - 1)].rotate_right(1);
        self.recent[0] = range.start;
    }

    fn held_end(&self) -> u64 {
        self.out_of_order.end().unwrap_or(self.rcv_nxt)
    }

    /// Adds SACK blocks to `segment`, using at most `room_bytes` of header: RFC 2018, section 4.
    pub fn report_blocks(&mut self, segment: &mut Segment, room_bytes: u64) {
        if !self.has_blocks() {
            return;
        }
        let held =
            self.recent.iter().filter_map(|&position| self.out_of_order.containing(position));
        let lone_fin = self.fin.filter(|&fin| fin > self.held_end()).map(|fin| fin..fin);
        let most = (room_bytes.saturating_sub(4) / 8) as usize;
        for block in self.duplicate.take().into_iter().chain(held).chain(lone_fin).take(most) {
            // An early FIN takes a position too, and was sent with the data before it.
            let end = block.end + u64::from(self.fin == Some(block.end));
            segment.push_sack(block.start as u32, end as u32);
        }
    }

    pub fn has_blocks(&self) -> bool {
        self.duplicate.is_some() || !self.out_of_order.is_empty() || self.fin > Some(self.rcv_nxt)
    }

    pub fn capacity_bytes(&self, options: &Options) -> u32 {
        // The window must stay open by more than a step until the mark is reached.
        let mark = options.receive_low_water_bytes.min(options.max_receive_buffer_bytes / 2);
        let for_low_water = (2 * mark).max((mark + mark.min(MAX_SEGMENT_BYTES)).div_ceil(3) * 4);
        options.receive_buffer_bytes.unwrap_or(self.tuning.buffer_bytes.max(for_low_water))
    }

    /// The data that the buffer holds. Linux spends about a quarter on bookkeeping.
    pub fn space_bytes(&self, options: &Options) -> u64 {
        let space = self.capacity_bytes(options) / 4 * 3;
        let space = space.min(options.window_clamp_bytes.unwrap_or(u32::MAX));
        u64::from(space).clamp(4 << self.window_scale, u64::from(u16::MAX) << self.window_scale)
    }

    pub fn syn_window(&self, options: &Options) -> u16 {
        self.space_bytes(options).min(u16::MAX.into()) as u16
    }

    /// The end of the window that we could offer now. It moves only in worthwhile steps, to avoid the
    /// silly window syndrome: RFC 9293, 3.8.6.2.2.
    fn possible_wnd_end(&self, options: &Options, rcv_mss: u32) -> u64 {
        let space = self.space_bytes(options);
        let wnd_end = self.copied_seq + space;
        let step = window_step(space, rcv_mss);
        if wnd_end >= self.rcv_nxt + step { wnd_end.max(self.wnd_end) } else { self.wnd_end }
    }

    pub fn offer_window(&mut self, options: &Options, rcv_mss: u32) -> u16 {
        self.wnd_end = self.possible_wnd_end(options, rcv_mss);
        (self.window_bytes() >> self.window_scale).min(u16::MAX.into()) as u16
    }

    pub fn window_bytes(&self) -> u64 {
        self.wnd_end - self.rcv_nxt
    }

    /// Whether reading has doubled the window, which is worth a segment of its own.
    pub fn window_has_doubled(&self, options: &Options, rcv_mss: u32) -> bool {
        let wnd_end = self.possible_wnd_end(options, rcv_mss);
        wnd_end > self.wnd_end && wnd_end - self.rcv_nxt >= 2 * self.window_bytes()
    }

    /// Whether so little window is left that the reader must not wait for more.
    pub fn is_nearly_full(&self, options: &Options, rcv_mss: u32) -> bool {
        let space = self.space_bytes(options);
        self.unread_bytes() + window_step(space, rcv_mss) >= space
    }

    /// How many bytes a read could give: those up to the urgent mark.
    pub fn readable(&self, options: &Options, skipped: u64) -> Range<u64> {
        let start = (self.copied_seq + skipped).min(self.rcv_nxt);
        match self.mark() {
            Some(mark) if start < mark => start..mark.min(self.rcv_nxt),
            Some(mark) if start == mark && !options.urgent_inline => {
                (start + 1).min(self.rcv_nxt)..self.rcv_nxt
            }
            _ => start..self.rcv_nxt,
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
        self.copied_seq = position;
        self.buffer.keep(pool, position..self.held_end());
        self.urgent.take_if(|urgent| urgent.position < position);
        if let Some(ends) = &mut self.segment_ends {
            ends.drain(..ends.partition_point(|&end| end <= position));
        }
    }

    /// The lengths, in order, that a read would have had if it had come before some of the segments.
    pub fn earlier_lengths(&self, options: &Options) -> impl Iterator<Item = usize> + use<'_> {
        let Range { start, end } = self.readable(options, 0);
        let ends = self.segment_ends.iter().flat_map(|ends| ends.iter().copied());
        ends.filter(move |&at| start < at && at < end).map(move |at| (at - start) as usize)
    }

    pub fn sample_rtt(&mut self, sample: Span) {
        // A sender that pauses makes a sample too long, never too short.
        let srtt = self.tuning.rtt.map_or(sample, |old| (old * 7 + sample) / 8);
        self.tuning.rtt = Some(srtt.min(sample));
    }

    /// Offers twice what was read in the last round, and more while that is rising, as the
    /// sender may be in slow start.
    pub fn tune(&mut self, now: Instant, rcv_mss: u32, options: &Options) {
        let tuning = &mut self.tuning;
        let (since, read_then) = tuning.round;
        if tuning.rtt.is_none_or(|rtt| now - since < rtt) {
            return;
        }
        tuning.round = (now, self.copied_seq);
        let (read, before) =
            ((self.copied_seq - read_then).min(MAX_WINDOW_BYTES), u64::from(tuning.max_read_bytes));
        if read > before {
            let window = 2 * read + 16 * u64::from(rcv_mss);
            let window = window + 2 * window * (read - before) / before;
            let wanted = (window / 3 * 4).min(options.max_receive_buffer_bytes.into()) as u32;
            tuning.buffer_bytes = tuning.buffer_bytes.max(wanted);
            tuning.max_read_bytes = read as u32;
        }
    }

    pub fn max_read_bytes(&self) -> u32 {
        self.tuning.max_read_bytes
    }

    fn mark(&self) -> Option<u64> {
        self.urgent.map(|urgent| urgent.position)
    }

    pub fn is_at_mark(&self) -> bool {
        self.mark() == Some(self.copied_seq)
    }

    /// Takes note of an urgent byte at `position`. Returns whether that is news.
    pub fn set_mark(&mut self, pool: &mut Pool, options: &Options, position: u64) -> bool {
        if position < self.rcv_nxt || self.mark().is_some_and(|mark| position <= mark) {
            return false;
        }
        // A byte that the reader has come to is dropped; one further on becomes ordinary data.
        if self.is_at_mark() && !options.urgent_inline && self.copied_seq < self.rcv_nxt {
            self.consume(pool, self.copied_seq + 1);
        }
        self.urgent = Some(Urgent { position, taken: false, refused: false });
        true
    }

    /// Data up to `end` has come and is not kept. Linux has seen an urgent byte in it all the same.
    pub fn refuse(&mut self, end: u64) {
        self.urgent.iter_mut().for_each(|urgent| urgent.refused = urgent.position < end);
    }

    pub fn has_urgent_byte(&self) -> bool {
        self.urgent.is_some_and(|it| !it.taken && (it.position < self.rcv_nxt || it.refused))
    }

    pub fn take_urgent_byte(&mut self, peek: bool) -> Result<u8, Error> {
        let urgent = self.urgent.as_mut().filter(|urgent| !urgent.taken).ok_or(Error::Invalid)?;
        let range = urgent.position..self.rcv_nxt.min(urgent.position + 1);
        let byte = self.buffer.pieces(range).next().ok_or(Error::WouldBlock)?[0];
        urgent.taken = !peek;
        Ok(byte)
    }
}

/// Returns the smallest window that is worth offering, of a buffer that holds `space_bytes`.
fn window_step(space_bytes: u64, rcv_mss: u32) -> u64 {
    (space_bytes / 2).min(rcv_mss.into())
}
