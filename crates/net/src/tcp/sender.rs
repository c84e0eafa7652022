//! The outgoing stream: what the user has written, and which part of it may go next.

use alloc::collections::BTreeSet;
use core::ops::Range;

use tidelock_protocol::Instant;

use super::congestion::INITIAL_CWND;
use crate::Options;
use crate::collections::{Buffer, Pool};

/// Linux's `SOCK_MIN_SNDBUF`. When memory is short, it lowers a buffer that the user hasn't set as far as this.
const MIN_BUFFER_BYTES: u64 = 4608;
/// What Linux charges a buffer for a segment, beyond its data.
const SEGMENT_OVERHEAD_BYTES: u64 = 856;
const MAX_WINDOW_SCALE: u8 = 14;

/// The send sequence variables of RFC 9293, 3.3.1, and Linux's additions to them.
///
/// `first <= snd_una <= snd_nxt <= write_seq`, except that the FIN takes the position `write_seq`.
pub struct Sender {
    pub buffer: Buffer,
    /// The position of the first byte: ISS + 1.
    pub first: u64,
    /// The oldest position that the peer has not acknowledged.
    pub snd_una: u64,
    /// The first position that has never been sent.
    pub snd_nxt: u64,
    /// One past the last byte that the user has written.
    pub write_seq: u64,
    /// The user has shut the stream.
    pub finished: bool,
    /// SND.UNA + SND.WND, the end of the peer's window. Our peers never take room back, so it
    /// only rises.
    pub wnd_end: u64,
    pub window_scale: u8,
    max_snd_wnd: u32,
    path_mss: u32,
    /// What `path_mss` would be on a path with no MTU.
    agreed_mss: u32,
    /// The end of the last segment that wasn't full, for Nagle's rule.
    pub snd_sml: u64,
    /// One past the urgent byte.
    pub snd_up: u64,
    /// What lies before here goes out whatever Nagle's rule or a cork say.
    pub pushed_seq: u64,
    /// Where the unacknowledged writes with `MSG_EOR` ended. No segment reaches across one.
    pub record_ends: BTreeSet<u64>,
    /// The last write had `MSG_MORE`.
    pub more: bool,
    /// The user has been told that there is room up to here.
    promised_seq: u64,
    /// A writer has been turned away, and wants to hear of room.
    pub writer_waits: bool,
    /// A tail loss probe may go out beyond the congestion window.
    pub loss_probe: bool,
    pub last_sent: Instant,
    tuned_bytes: u32,
    /// What it [owed](Self::owed) when the connection failed.
    abandoned: Option<(u32, u32)>,
}

impl Sender {
    pub fn new(first: u64, mss: u32, options: &Options) -> Self {
        Self {
            buffer: Buffer::starting_at(first),
            first,
            snd_una: first,
            snd_nxt: first,
            write_seq: first,
            finished: false,
            wnd_end: first,
            window_scale: 0,
            max_snd_wnd: 0,
            path_mss: mss,
            agreed_mss: u32::MAX,
            snd_sml: first,
            snd_up: first,
            pushed_seq: first,
            record_ends: BTreeSet::new(),
            more: false,
            promised_seq: first,
            writer_waits: false,
            loss_probe: false,
            last_sent: Instant::ZERO,
            tuned_bytes: options.initial_send_buffer_bytes,
            abandoned: None,
        }
    }

    /// The path now takes segments with `mss` bytes of data.
    pub fn follow_path(&mut self, mss: u32) {
        self.path_mss = mss.min(self.agreed_mss);
    }

    pub fn learn_from_syn(&mut self, mss: u32, window: u16, scale: Option<u8>) {
        (self.path_mss, self.agreed_mss) = (self.path_mss.min(mss), mss);
        // A SYN's own window is never scaled.
        self.open_window(self.first, window);
        self.window_scale = scale.unwrap_or(0).min(MAX_WINDOW_SCALE);
    }

    pub fn open_window(&mut self, snd_una: u64, window: u16) {
        let window_bytes = u32::from(window) << self.window_scale;
        self.max_snd_wnd = self.max_snd_wnd.max(window_bytes);
        self.wnd_end = self.wnd_end.max(snd_una + u64::from(window_bytes));
    }

    /// The data in a full segment. Two must fit the peer's window, or its delayed ACK would stall each
    /// one: RFC 9293, 3.8.6.2.1.
    pub fn mss(&self) -> u32 {
        match self.max_snd_wnd / 2 {
            0 => self.path_mss,
            half => self.path_mss.min(half),
        }
    }

    pub fn flight(&self) -> Range<u64> {
        self.snd_una..self.snd_nxt
    }

    pub fn unsent_bytes(&self) -> u64 {
        self.write_seq.saturating_sub(self.snd_nxt)
    }

    pub fn queued_bytes(&self) -> u64 {
        self.write_seq.saturating_sub(self.snd_una)
    }

    /// How many positions the peer has not acknowledged, and how many of those have never been sent.
    /// A failure of the connection delivers nothing, and so changes neither.
    pub fn owed(&self) -> (u32, u32) {
        let end = self.write_seq + u64::from(self.finished);
        self.abandoned.unwrap_or(((end - self.snd_una) as u32, (end - self.snd_nxt) as u32))
    }

    /// The widest window that the peer has offered.
    pub fn widest_window_bytes(&self) -> u32 {
        self.max_snd_wnd
    }

    pub fn fin_is_acknowledged(&self) -> bool {
        self.snd_una > self.write_seq
    }

    /// Whether only a window update can get the stream going again.
    pub fn has_zero_window(&self) -> bool {
        self.unsent_bytes() > 0 && self.wnd_end <= self.snd_nxt && self.flight().is_empty()
    }

    /// Whether a cork holds back a short segment.
    pub fn is_corked(&self, options: &Options) -> bool {
        (options.cork || self.more) && self.pushed_seq <= self.snd_nxt && self.unsent_bytes() > 0
    }

    /// The positions of the next new segment, if one should go, with at most `max_bytes` of data.
    #[inline]
    pub fn next_segment(&self, options: &Options, max_bytes: u64) -> Option<Range<u64>> {
        let max_bytes =
            if self.record_ends.is_empty() { max_bytes } else { self.within_record(max_bytes) };
        let length = self.unsent_bytes().min(max_bytes);
        if length > 0 && self.snd_nxt + length > self.wnd_end {
            // Wait for a wider window, unless no acknowledgment is coming to bring one.
            return Some(self.snd_nxt..self.wnd_end)
                .filter(|_| self.flight().is_empty() && !self.has_zero_window());
        }
        let end = self.snd_nxt + length;
        if self.finished && end == self.write_seq {
            return Some(self.snd_nxt..end + 1);
        }
        // Nagle's rule (RFC 9293, 3.7.4) in Minshall's form: one short segment in flight at a time.
        let delayed =
            !options.no_delay && self.snd_sml > self.snd_una && self.pushed_seq <= self.snd_nxt;
        let held = length < max_bytes && (delayed || self.is_corked(options));
        (length > 0 && !held).then_some(self.snd_nxt..end)
    }

    /// Cuts `max_bytes` to the rest of the current record, if something has been written after it.
    /// Nothing can be added to that rest, so it counts as a full segment.
    #[cold]
    #[inline(never)]
    fn within_record(&self, max_bytes: u64) -> u64 {
        let end =
            self.record_ends.range(self.snd_nxt + 1..).next().filter(|&&end| end < self.write_seq);
        end.map_or(max_bytes, |end| max_bytes.min(end - self.snd_nxt))
    }

    pub fn acknowledge(&mut self, pool: &mut Pool, position: u64) {
        self.snd_una = position;
        if !self.record_ends.is_empty() {
            self.record_ends = self.record_ends.split_off(&(position + 1));
        }
        self.buffer.keep(pool, position..self.write_seq);
    }

    pub fn discard(&mut self, pool: &mut Pool) {
        self.abandoned = Some(self.owed());
        (self.snd_nxt, self.write_seq, self.finished) = (self.snd_una, self.snd_una, false);
        self.acknowledge(pool, self.snd_una);
    }

    /// Makes room for two congestion windows: one in flight, and one to follow during recovery.
    pub fn tune(&mut self, cwnd: u32, options: &Options) {
        let mss = u64::from(self.path_mss) + SEGMENT_OVERHEAD_BYTES;
        let wanted = (2 * u64::from(cwnd) * mss).min(options.max_send_buffer_bytes.into());
        self.tuned_bytes = self.tuned_bytes.max(wanted as u32);
    }

    pub fn capacity_bytes(&self, options: &Options) -> u32 {
        options.send_buffer_bytes.unwrap_or(self.tuned_bytes)
    }

    /// How much a write may add.
    pub fn room_bytes(&self, options: &Options) -> u64 {
        let free = u64::from(self.capacity_bytes(options)).saturating_sub(self.queued_bytes());
        match options.unsent_mark_bytes().map(u64::from) {
            None => free,
            Some(mark) if self.unsent_bytes() >= mark.max(1) => 0,
            Some(mark) => {
                // Linux sends this much during the write, so it doesn't count as unsent.
                let first_flight_end = self.snd_una + u64::from(INITIAL_CWND * self.mss());
                let leaving = first_flight_end.min(self.wnd_end).saturating_sub(self.write_seq);
                free.min(leaving + (mark - self.unsent_bytes()).max(self.mss().into()))
            }
        }
    }

    /// How much of a write any Linux would take now, however short of memory, given what the user knows. Half of a
    /// buffer that the user has set may go to overhead.
    pub fn certain_room_bytes(&self, options: &Options) -> u64 {
        let least = options.send_buffer_bytes.map_or(MIN_BUFFER_BYTES, |set| u64::from(set / 2));
        self.promised_seq.max(self.snd_una + least).saturating_sub(self.write_seq)
    }

    /// The user has been told that there is room for so many more bytes.
    pub fn promise(&mut self, bytes: u64) {
        self.promised_seq = self.promised_seq.max(self.write_seq + bytes);
    }

    /// The least room that a buffer of any size has if it [is writable](Self::is_writable).
    pub fn writable_room_bytes(&self) -> u64 {
        (self.queued_bytes() / 2).max(MIN_BUFFER_BYTES / 3)
    }

    /// As on Linux, a third of the buffer must be free, so that a writer isn't woken for crumbs.
    pub fn is_writable(&self, options: &Options) -> bool {
        let is_drained = |mark: u32| 2 * self.unsent_bytes() < mark.max(1).into();
        3 * self.queued_bytes() <= 2 * u64::from(self.capacity_bytes(options))
            && options.unsent_mark_bytes().is_none_or(is_drained)
    }
}
