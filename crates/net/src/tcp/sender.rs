//! The outgoing stream: what the user has written, and which part of it may go next.

use core::ops::Range;

use tidelock_protocol::Instant;

use crate::Options;
use crate::collections::{Buffer, Pool};

/// The last value of Linux's `tcp_wmem`.
const MOST_BUFFER_BYTES: u64 = 4 << 20;
/// What Linux charges a buffer for a segment, beyond its data.
const SEGMENT_OVERHEAD_BYTES: u64 = 856;
const MOST_WINDOW_SCALE: u8 = 14;

/// Positions in order: `first <= acknowledged <= next <= written`, but for the FIN, which takes
/// the position `written`.
pub struct Sender {
    pub buffer: Buffer,
    pub first: u64,
    pub acknowledged: u64,
    pub next: u64,
    pub written: u64,
    /// The user has shut the stream.
    pub finished: bool,
    /// The end of the peer's window. Our peers never take room back, so it only rises.
    pub edge: u64,
    pub window_scale: u8,
    widest_window_bytes: u32,
    path_segment_bytes: u32,
    /// The end of the last segment that wasn't full.
    pub short_end: u64,
    /// One past the urgent byte.
    pub urgent_end: u64,
    /// What lies before here goes out whatever Nagle's rule or a cork say.
    pub pushed: u64,
    /// The last write had `MSG_MORE`.
    pub more: bool,
    /// A writer has been turned away, and wants to hear of room.
    pub writer_waits: bool,
    /// A tail loss probe may go out beyond the congestion window.
    pub tail_probe: bool,
    pub last_sent: Instant,
    tuned_bytes: u32,
}

impl Sender {
    pub fn new(first: u64, segment_bytes: u32, options: &Options) -> Self {
        Self {
            buffer: Buffer::starting_at(first),
            first,
            acknowledged: first,
            next: first,
            written: first,
            finished: false,
            edge: first,
            window_scale: 0,
            widest_window_bytes: 0,
            path_segment_bytes: segment_bytes,
            short_end: first,
            urgent_end: first,
            pushed: first,
            more: false,
            writer_waits: false,
            tail_probe: false,
            last_sent: Instant::ZERO,
            tuned_bytes: options.initial_send_buffer_bytes,
        }
    }

    pub fn learn_from_syn(&mut self, segment_bytes: u32, window: u16, scale: Option<u8>) {
        self.path_segment_bytes = self.path_segment_bytes.min(segment_bytes);
        // A SYN's own window is never scaled.
        self.open_window(self.first, window);
        self.window_scale = scale.unwrap_or(0).min(MOST_WINDOW_SCALE);
    }

    pub fn open_window(&mut self, acknowledged: u64, window: u16) {
        let window_bytes = u32::from(window) << self.window_scale;
        self.widest_window_bytes = self.widest_window_bytes.max(window_bytes);
        self.edge = self.edge.max(acknowledged + u64::from(window_bytes));
    }

    /// A full segment. Two must fit the peer's window, or its delayed ACK would stall each one.
    pub fn segment_bytes(&self) -> u32 {
        match self.widest_window_bytes / 2 {
            0 => self.path_segment_bytes,
            half => self.path_segment_bytes.min(half),
        }
    }

    pub fn flight(&self) -> Range<u64> {
        self.acknowledged..self.next
    }

    pub fn unsent_bytes(&self) -> u64 {
        self.written.saturating_sub(self.next)
    }

    pub fn queued_bytes(&self) -> u64 {
        self.written.saturating_sub(self.acknowledged)
    }

    pub fn fin_is_acknowledged(&self) -> bool {
        self.acknowledged > self.written
    }

    /// Whether only a window update can get the stream going again.
    pub fn is_shut_out(&self) -> bool {
        self.unsent_bytes() > 0 && self.edge <= self.next && self.flight().is_empty()
    }

    /// Whether a cork holds back a short segment.
    pub fn is_corked(&self, options: &Options) -> bool {
        (options.cork || self.more) && self.pushed <= self.next && self.unsent_bytes() > 0
    }

    /// The positions of the next new segment, if one should go, with at most `most_bytes` of data.
    pub fn next_segment(&self, options: &Options, most_bytes: u64) -> Option<Range<u64>> {
        let length = self.unsent_bytes().min(most_bytes);
        if length > 0 && self.next + length > self.edge {
            // Wait for a wider window, unless no acknowledgment is coming to bring one.
            return Some(self.next..self.edge)
                .filter(|_| self.flight().is_empty() && !self.is_shut_out());
        }
        let end = self.next + length;
        if self.finished && end == self.written {
            return Some(self.next..end + 1);
        }
        // Nagle's rule in Minshall's form: one short segment in flight at a time.
        let delayed =
            !options.no_delay && self.short_end > self.acknowledged && self.pushed <= self.next;
        let held = length < most_bytes && (delayed || self.is_corked(options));
        (length > 0 && !held).then_some(self.next..end)
    }

    pub fn acknowledge(&mut self, pool: &mut Pool, position: u64) {
        self.acknowledged = position;
        self.buffer.keep(pool, position..self.written);
    }

    pub fn discard(&mut self, pool: &mut Pool) {
        (self.next, self.written, self.finished) = (self.acknowledged, self.acknowledged, false);
        self.acknowledge(pool, self.acknowledged);
    }

    /// Makes room for two congestion windows: one in flight, and one to follow while a loss mends.
    pub fn tune(&mut self, congestion_window: u32) {
        let segment_bytes = u64::from(self.path_segment_bytes) + SEGMENT_OVERHEAD_BYTES;
        let wanted = (2 * u64::from(congestion_window) * segment_bytes).min(MOST_BUFFER_BYTES);
        self.tuned_bytes = self.tuned_bytes.max(wanted as u32);
    }

    pub fn capacity_bytes(&self, options: &Options) -> u32 {
        options.send_buffer_bytes.unwrap_or(self.tuned_bytes)
    }

    /// How much a write may add.
    pub fn room_bytes(&self, options: &Options) -> u64 {
        let free = u64::from(self.capacity_bytes(options)).saturating_sub(self.queued_bytes());
        match options.unsent_low_water_bytes.map(u64::from) {
            None => free,
            Some(mark) if self.unsent_bytes() >= mark.max(1) => 0,
            Some(mark) => free.min((mark - self.unsent_bytes()).max(self.segment_bytes().into())),
        }
    }

    /// As on Linux, a third of the buffer must be free, so that a writer isn't woken for crumbs.
    pub fn is_writable(&self, options: &Options) -> bool {
        let is_drained = |mark: u32| 2 * self.unsent_bytes() < mark.max(1).into();
        3 * self.queued_bytes() <= 2 * u64::from(self.capacity_bytes(options))
            && options.unsent_low_water_bytes.is_none_or(is_drained)
    }
}
