//! Building segments. Data waits for its turn on the link; control segments seldom do.

use core::ops::Range;

use tidelock_protocol::Instant;

use super::{Connection, TIMESTAMP_BYTES, TcpContext, delayed_ack};
use crate::wire::{Flags, MAX_SACK_BLOCKS, Segment};
use crate::{Options, State};

const SACK_OPTION_BYTES: u64 = 4 + 8 * MAX_SACK_BLOCKS as u64;

/// A segment without its ports, and the positions of its payload.
pub struct Transmission {
    pub segment: Segment,
    pub payload: Range<u64>,
    pub is_retransmission: bool,
}

impl Connection {
    pub fn has_control(&self) -> bool {
        self.state != State::Closed
            && (self.pending.syn || self.pending.probe || self.delayed_ack.due)
    }

    pub fn has_data(&self, options: &Options) -> bool {
        self.choose(options).is_some()
    }

    pub fn payload(&self, range: Range<u64>) -> impl Iterator<Item = &[u8]> {
        self.sender.buffer.pieces(range)
    }

    pub fn poll_control(&mut self, context: &mut TcpContext) -> Option<Transmission> {
        if !self.has_control() {
            return None;
        }
        let is_retransmission = self.pending.syn && self.counters.segments_out > 0;
        let segment = if core::mem::take(&mut self.pending.syn) {
            self.syn(context)
        } else {
            let back = u64::from(core::mem::take(&mut self.pending.probe));
            self.header(context, self.sender.snd_nxt - back, SACK_OPTION_BYTES)
        };
        Some(Transmission { segment, payload: 0..0, is_retransmission })
    }

    /// Data, which acknowledges too, or else a segment without any.
    pub fn poll_any(&mut self, context: &mut TcpContext) -> Option<Transmission> {
        self.poll_data(context).or_else(|| self.poll_control(context))
    }

    fn poll_data(&mut self, context: &mut TcpContext) -> Option<Transmission> {
        let range = self.choose(context.options)?;
        let payload = range.start..range.end.min(self.sender.write_seq);
        let bytes = payload.end - payload.start;
        self.sender.buffer.renew(payload.clone());
        let room_bytes = u64::from(self.sender.mss()).saturating_sub(bytes);
        let mut segment = self.header(context, range.start, room_bytes);
        segment.flags.set(Flags::FIN, range.end > payload.end);
        segment.flags.set(Flags::PSH, bytes > 0 && payload.end == self.sender.write_seq);
        if let Ok(offset @ 1..) = u16::try_from(self.sender.snd_up.saturating_sub(range.start)) {
            segment.flags |= Flags::URG;
            segment.urgent = offset;
        }
        self.count_data(context.now, bytes);
        let is_retransmission = range.start < self.sender.snd_nxt;
        if is_retransmission {
            self.counters.retransmits = self.counters.retransmits.wrapping_add(1);
            self.counters.bytes_retransmitted += bytes;
            self.recovery.on_resend(context.now, range.end, self.sender.flight());
            if range.start == self.sender.snd_una {
                self.arm_rto(context.now);
            }
        } else {
            self.send_new(context, range, room_bytes > SACK_OPTION_BYTES);
        }
        self.pace(context.now, context.options, bytes);
        self.sender.loss_probe = false;
        self.sender.last_sent = context.now;
        Some(Transmission { segment, payload, is_retransmission })
    }

    /// The positions to send next: a lost segment, new data, or a probe of the tail.
    fn choose(&self, options: &Options) -> Option<Range<u64>> {
        let (scoreboard, probing) = (&self.recovery.scoreboard, self.sender.loss_probe);
        let is_all_sent = self.sender.snd_nxt == self.sender.write_seq && !self.sender.finished;
        if is_all_sent && scoreboard.lost() == 0 && !probing {
            return None;
        }
        let may_send = self.recovery.cwnd_is_open() && !self.pacer.is_holding;
        if self.is_opening() || self.is_over() || !(probing || may_send) {
            return None;
        }
        let option_bytes = if self.receiver.has_blocks() { SACK_OPTION_BYTES } else { 0 };
        let max_bytes = u64::from(self.sender.mss()).saturating_sub(option_bytes).max(1);
        scoreboard
            .first_lost()
            .or_else(|| self.sender.next_segment(options, max_bytes))
            .or_else(|| scoreboard.last().filter(|_| probing))
    }

    fn count_data(&mut self, now: Instant, bytes: u64) {
        self.counters.data_segments_out = self.counters.data_segments_out.wrapping_add(1);
        self.counters.bytes_sent += bytes;
        if self.counters.data_segments_in > 0
            && now - self.delayed_ack.last_data < delayed_ack::DELAY
        {
            self.delayed_ack.pingpong = true;
        }
    }

    fn send_new(&mut self, context: &TcpContext, range: Range<u64>, is_short: bool) {
        let (now, was_idle) = (context.now, self.sender.flight().is_empty());
        if was_idle {
            let rto = self.recovery.rtt.rto(0);
            self.recovery.congestion.resume(
                now - self.sender.last_sent,
                rto,
                context.options.starts_slowly_after_idle,
            );
        }
        self.sender.snd_nxt = range.end;
        if is_short {
            self.sender.snd_sml = range.end;
        }
        self.recovery.on_send(now, range, self.sender.flight());
        self.on_new_segment(now, was_idle);
    }

    fn syn(&mut self, context: &TcpContext) -> Segment {
        self.counters.retransmits += u32::from(self.counters.segments_out > 0);
        self.sender.last_sent = context.now;
        self.on_syn_sent(context.now);
        let mut segment = self.header(context, self.sender.first - 1, 0);
        segment.flags |= Flags::SYN;
        segment.window = self.receiver.syn_window(context.options);
        segment.max_segment_bytes = Some((self.advmss + TIMESTAMP_BYTES) as u16);
        segment.window_scale = Some(self.receiver.window_scale);
        if self.state == State::SynSent {
            (segment.flags, segment.acknowledgment) = (Flags::SYN, 0);
        }
        segment
    }

    /// A header that acknowledges, with as many SACK blocks as fit `room_bytes`.
    fn header(&mut self, context: &TcpContext, position: u64, room_bytes: u64) -> Segment {
        let acknowledgment = self.receiver.acknowledgment();
        let mut segment = Segment {
            sequence: position as u32,
            acknowledgment: acknowledgment as u32,
            flags: Flags::ACK,
            window: self.receiver.offer_window(context.options, self.delayed_ack.rcv_mss),
            timestamps: self.timestamps(context.now),
            ..Segment::default()
        };
        self.receiver.report_blocks(&mut segment, room_bytes);
        if self.state != State::SynSent {
            self.delayed_ack.on_sent(acknowledgment);
        }
        self.counters.segments_out = self.counters.segments_out.wrapping_add(1);
        segment
    }

    /// The segment that tells the peer of an abort, unless it has nothing to forget.
    pub(super) fn reset(&self, now: Instant) -> Option<Segment> {
        (self.state != State::SynSent && !self.is_over()).then(|| Segment {
            sequence: self.sender.snd_nxt as u32,
            acknowledgment: self.receiver.acknowledgment() as u32,
            flags: Flags::RST | Flags::ACK,
            timestamps: self.timestamps(now),
            ..Segment::default()
        })
    }
}
