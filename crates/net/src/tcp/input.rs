//! A segment arrives: RFC 9293, 3.10.7, with RFC 5961's care over resets and SYNs.

use tidelock_protocol::{Instant, Span};

use super::receiver::Arrival;
use super::{Connection, TcpContext, echo_age, position};
use crate::wire::{Flags, Segment};
use crate::{Error, Events, Shutdown, State};

/// What the stack must do about a segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Disposition {
    Done,
    /// Pull the acknowledgment before the next segment comes in, or its SACK blocks may be lost.
    AnswerNow,
    /// Answer with a reset.
    Refuse,
}

impl Connection {
    pub fn handle_segment(
        &mut self,
        context: &mut TcpContext,
        segment: &Segment,
        payload: &[u8],
    ) -> Disposition {
        self.counters.segments_in = self.counters.segments_in.wrapping_add(1);
        if self.state == State::SynSent {
            return self.handle_first_reply(context, segment);
        }
        let mut start = position(self.receiver.rcv_nxt(), segment.sequence);
        if segment.has(Flags::RST) {
            self.handle_reset(context, start);
            return Disposition::Done;
        }
        if segment.has(Flags::SYN) {
            if self.state != State::SynReceived || !self.was_opened_by(segment) {
                self.delayed_ack.due = true;
                return Disposition::Done;
            }
            // Either our SYN-ACK was lost, or this is the peer's in a simultaneous open.
            self.pending.syn = !segment.has(Flags::ACK);
            start += 1;
        }
        if !segment.has(Flags::ACK) {
            return Disposition::Done;
        }
        if self.state == State::SynReceived {
            if segment.acknowledgment != self.sender.first as u32 {
                return Disposition::Refuse;
            }
            self.establish(context, segment);
            if context.options.write_shut {
                self.shutdown(context, Shutdown::Write);
            }
        }
        self.handle_synchronized(context, segment, start, payload)
    }

    /// In SYN-SENT: RFC 9293, 3.10.7.3.
    fn handle_first_reply(&mut self, context: &mut TcpContext, segment: &Segment) -> Disposition {
        let acknowledges = segment.has(Flags::ACK);
        if acknowledges && segment.acknowledgment != self.sender.first as u32 {
            return Disposition::Refuse;
        }
        if segment.has(Flags::RST) {
            if acknowledges {
                self.fail(context, Error::ConnectionRefused);
            }
        } else if segment.has(Flags::SYN) {
            self.learn_from_syn(context.now, context.options, segment);
            if acknowledges {
                self.establish(context, segment);
                self.delayed_ack.due = true;
            } else {
                (self.state, self.pending.syn) = (State::SynReceived, true);
            }
        }
        Disposition::Done
    }

    fn establish(&mut self, context: &mut TcpContext, segment: &Segment) {
        let sample = match self.counters.retransmits {
            0 => Some(context.now - self.sender.last_sent),
            _ => echo_age(context.now, segment),
        };
        if let Some(sample) = sample {
            self.recovery.rtt.sample(sample);
        }
        self.pending.syn = false;
        self.sender.tune(self.recovery.congestion.cwnd, context.options);
        self.timers.hear(context.now);
        self.on_progress(context.now);
        self.enter(context, State::Established);
    }

    /// RFC 5961, 3.2.
    fn handle_reset(&mut self, context: &mut TcpContext, start: u64) {
        if start != self.receiver.rcv_nxt() && start != self.receiver.acknowledgment() {
            // If the peer means it, it will answer our acknowledgment with an exact one.
            self.delayed_ack.due |=
                (self.receiver.rcv_nxt()..=self.receiver.wnd_end() + 1).contains(&start);
            return;
        }
        match self.state {
            State::TimeWait => self.state = State::Closed,
            State::SynReceived => self.fail(context, Error::ConnectionRefused),
            State::CloseWait => self.fail(context, Error::BrokenPipe),
            _ => self.fail(context, Error::ConnectionReset),
        }
    }

    /// RFC 9293, 3.10.7.4. `start` is the position of the segment's first byte.
    fn handle_synchronized(
        &mut self,
        context: &mut TcpContext,
        segment: &Segment,
        start: u64,
        payload: &[u8],
    ) -> Disposition {
        let has_content = !payload.is_empty() || segment.has(Flags::FIN);
        let acknowledged = position(self.sender.snd_una, segment.acknowledgment);
        let is_duplicate_ack = !has_content
            && start == self.receiver.acknowledgment()
            && acknowledged == self.sender.snd_una;
        if self.fails_paws(context.now, segment, is_duplicate_ack) {
            self.receiver.note_duplicate(start..start + payload.len() as u64);
            self.delayed_ack.due |= has_content;
            return if has_content { Disposition::AnswerNow } else { Disposition::Done };
        }
        if start > self.receiver.wnd_end() + 1 || acknowledged > self.sender.snd_nxt {
            // Answering a bare acknowledgment could start an endless exchange.
            self.delayed_ack.due |= has_content;
            return Disposition::Done;
        }
        self.timers.hear(context.now);
        if start <= self.delayed_ack.last_ack_sent {
            self.ts_recent.update(context.now, segment);
        }
        // What lies before the window, as a keepalive does, acknowledges nothing: its echo may be minutes old.
        let flag_bytes = u64::from(segment.has(Flags::SYN)) + u64::from(segment.has(Flags::FIN));
        if start + payload.len() as u64 + flag_bytes >= self.delayed_ack.last_ack_sent {
            self.handle_acknowledgment(context, segment, acknowledged);
        }
        if self.state == State::Closed {
            return Disposition::Done;
        }
        if has_content {
            return self.handle_content(context, segment, start, payload);
        }
        // A keepalive or a window probe lies one position back.
        self.delayed_ack.due |=
            start + 1 == self.receiver.acknowledgment() || segment.has(Flags::SYN);
        Disposition::Done
    }

    /// RFC 7323, 5.3, R1. As on Linux, one tick of the clock is forgiven, and so is a duplicate
    /// acknowledgment that was merely overtaken: its SACK blocks may still be news.
    fn fails_paws(&self, now: Instant, segment: &Segment, is_duplicate_ack: bool) -> bool {
        let lag = self.ts_recent.lag(now, segment);
        lag > Span::from_millis(1) && !(is_duplicate_ack && lag <= self.recovery.rtt.rto(0))
    }

    fn handle_acknowledgment(
        &mut self,
        context: &mut TcpContext,
        segment: &Segment,
        position: u64,
    ) {
        if !segment.has(Flags::SYN) {
            self.sender.open_window(position, segment.window);
        }
        let advanced = position > self.sender.snd_una;
        if advanced {
            self.sender.acknowledge(context.pool, position);
        }
        if self.recovery.on_acknowledgment(context.now, segment, self.sender.flight(), advanced) {
            // A new measurement replaces the backed-off RTO, even one from a SACK: RFC 6298, section 5.
            self.timers.backoff = 0;
        }
        if !advanced {
            return;
        }
        self.on_progress(context.now);
        self.sender.tune(self.recovery.congestion.cwnd, context.options);
        match self.state {
            _ if !self.sender.fin_is_acknowledged() => {}
            State::FinWait1 => self.enter(context, State::FinWait2),
            State::Closing => self.enter(context, State::TimeWait),
            State::LastAck => self.enter(context, State::Closed),
            _ => {}
        }
    }

    fn handle_content(
        &mut self,
        context: &mut TcpContext,
        segment: &Segment,
        start: u64,
        payload: &[u8],
    ) -> Disposition {
        if self.receiver.is_finished() {
            self.delayed_ack.due = true;
            if self.state == State::TimeWait {
                self.restart_linger(context);
            }
            return Disposition::Done;
        }
        let before = self.receiver.rcv_nxt();
        let is_new = !payload.is_empty() && start + payload.len() as u64 > before;
        if segment.has(Flags::URG) && segment.urgent > 0 {
            let mark = start + u64::from(segment.urgent) - 1;
            if self.receiver.set_mark(context.pool, context.options, mark) {
                context.user_events.events |= Events::URGENT;
            }
        }
        if is_new && self.read_shut && self.sender.finished {
            // Nobody will read it, and the peer should know: RFC 1122, 4.2.2.13.
            self.receiver.refuse(start + payload.len() as u64);
            self.fail(context, Error::ConnectionReset);
            return Disposition::Refuse;
        }
        let is_early = u32::from(start > before);
        self.counters.out_of_order_in = self.counters.out_of_order_in.wrapping_add(is_early);
        let had_urgent_byte = self.receiver.has_urgent_byte();
        let arrival = self.receiver.accept(context.pool, start, payload, segment.has(Flags::FIN));
        if self.receiver.rcv_nxt() > before {
            self.on_new_data(context, segment, payload.len() as u32);
            if self.receiver.has_urgent_byte() && !had_urgent_byte {
                context.user_events.events |= Events::URGENT;
            }
        }
        if self.receiver.is_finished() {
            self.on_fin(context);
        }
        if arrival == Arrival::InOrder {
            return Disposition::Done;
        }
        self.delayed_ack.enter_quickack();
        Disposition::AnswerNow
    }

    fn on_new_data(&mut self, context: &mut TcpContext, segment: &Segment, bytes: u32) {
        self.counters.data_segments_in = self.counters.data_segments_in.wrapping_add(1);
        if bytes >= self.delayed_ack.rcv_mss
            && let Some(age) = echo_age(context.now, segment)
        {
            self.receiver.sample_rtt(age);
        }
        let (rto, has_push) = (self.recovery.rtt.rto(0), segment.has(Flags::PSH));
        self.delayed_ack.on_data(context.now, bytes, has_push, self.receiver.rcv_nxt(), rto);
        if self.is_readable(context.options) {
            context.user_events.events |= Events::READABLE;
        }
    }

    fn on_fin(&mut self, context: &mut TcpContext) {
        let state = match self.state {
            State::FinWait1 => State::Closing,
            State::FinWait2 => State::TimeWait,
            _ => State::CloseWait,
        };
        self.enter(context, state);
    }
}
