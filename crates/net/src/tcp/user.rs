//! What the user of a socket does to its connection, and sees of it.

use tidelock_protocol::{Instant, Span};

use super::recovery::CaState;
use super::sender::Sender;
use super::statistics::Limit;
use super::{Connection, STATE_CHANGE, TcpContext, delayed_ack};
use crate::wire::Segment;
use crate::{
    Error, Events, Fault, LentParts, Options, Queues, SendFlags, Shutdown, State, TcpInfo,
};

impl Connection {
    pub fn send(
        &mut self,
        context: &mut TcpContext,
        length: usize,
        flags: SendFlags,
        fill: impl FnMut(&mut [u8]) -> Result<(), Fault>,
    ) -> Result<usize, Error> {
        if let Some(error) = context.user_events.error.take() {
            return Err(error);
        }
        match self.state {
            State::Established | State::CloseWait if !context.options.write_shut => {}
            State::SynSent | State::SynReceived => return Err(Error::WouldBlock),
            _ => return Err(Error::BrokenPipe),
        }
        if self.sender.unsent_bytes() == 0 {
            self.recovery.on_empty_queue();
        }
        let sender = &mut self.sender;
        let start = sender.write_seq;
        let wanted = sender.room_bytes(context.options).min(length as u64);
        sender.writer_waits |= wanted < length as u64;
        sender.write_seq = sender.buffer.fill(context.pool, start..start + wanted, fill);
        // Like Linux, a writer that finds the buffer full pushes. Its last segment might never fill otherwise.
        if wanted < length as u64 && (context.options.cork || flags.more) {
            sender.pushed_seq = sender.write_seq;
        }
        if sender.write_seq == start && length > 0 {
            return Err(if wanted == 0 { Error::WouldBlock } else { Error::Fault });
        }
        sender.more = flags.more;
        if flags.end_of_record && length > 0 && sender.write_seq == start + length as u64 {
            sender.record_ends.insert(sender.write_seq);
        }
        if flags.urgent && length > 0 {
            (sender.snd_up, sender.pushed_seq) = (sender.write_seq, sender.write_seq);
        }
        Ok((sender.write_seq - start) as usize)
    }

    /// The last `length` bytes that were sent have `lent` among them. Returns how many came before.
    pub fn lend_sent(&mut self, lent: &LentParts, length: u64) -> u64 {
        let Sender { buffer, first, snd_una, write_seq, .. } = &mut self.sender;
        buffer.lent.append(*write_seq - length, lent, 0..length);
        buffer.lent.give_back_before(*snd_una);
        *write_seq - length - *first
    }

    /// The same for the end that receives them, if that is on the same host.
    pub fn lend_coming(&mut self, before: u64, lent: &LentParts, length: u64) {
        let position = self.receiver.first() + before;
        self.receiver.buffer.lent.append(position, lent, 0..length);
    }

    /// What is lent of the next `length` bytes that a read would give.
    pub fn lent_unread(&self, options: &Options, length: u64) -> LentParts {
        let start = self.receiver.readable(options, 0).start;
        self.receiver.buffer.lent.slice(start..start + length)
    }

    pub fn earlier_lengths(&self, options: &Options) -> impl Iterator<Item = usize> + use<'_> {
        self.receiver.earlier_lengths(options)
    }

    pub fn receive(
        &mut self,
        context: &mut TcpContext,
        capacity: usize,
        peek: Option<usize>,
        drain: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<usize, Error> {
        if capacity == 0 && self.receiver.unread_bytes() > 0 {
            // It doesn't even step over an urgent byte.
            return Ok(0);
        }
        let readable = self.receiver.readable(context.options, peek.unwrap_or(0) as u64);
        let wanted =
            readable.start..readable.end.min(readable.start.saturating_add(capacity as u64));
        self.receiver.buffer.renew(wanted.clone());
        let reached = self.receiver.copy(wanted.clone(), drain);
        if peek.is_none() {
            self.consume(context, reached);
            if reached > wanted.start && self.receiver.unread_bytes() == 0 {
                self.delayed_ack.on_drained();
            }
        }
        match (reached - wanted.start) as usize {
            0 if !wanted.is_empty() => Err(Error::Fault),
            0 if readable.is_empty() && !self.receiver.is_finished() => {
                match context.user_events.error.take() {
                    Some(error) => Err(error),
                    None if self.read_shut || self.is_over() => Ok(0),
                    None => Err(Error::WouldBlock),
                }
            }
            copied => Ok(copied),
        }
    }

    /// Whether a read would have to wait. Many do, and finding that out should cost little.
    pub fn is_starved(&self) -> bool {
        self.receiver.unread_bytes() == 0 && !self.is_read_shut()
    }

    fn consume(&mut self, context: &mut TcpContext, position: u64) {
        let mss = self.delayed_ack.rcv_mss;
        self.receiver.consume(context.pool, position);
        self.receiver.tune(context.now, mss, context.options);
        let may_receive =
            matches!(self.state, State::Established | State::FinWait1 | State::FinWait2);
        if may_receive && self.receiver.window_has_doubled(context.options, mss) {
            self.delayed_ack.due = true;
        }
    }

    pub fn receive_urgent(&mut self, options: &Options, peek: bool) -> Result<Option<u8>, Error> {
        if options.urgent_inline {
            return Err(Error::Invalid);
        }
        let was_reset = self.is_over() && !self.receiver.is_finished();
        match self.receiver.take_urgent_byte(peek || was_reset) {
            Ok(_) | Err(Error::WouldBlock) if was_reset => Err(Error::NotConnected),
            Err(Error::WouldBlock) if self.is_read_shut() => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn peers_widest_window_bytes(&self) -> u32 {
        self.sender.widest_window_bytes()
    }

    /// What is unacknowledged, and what is unsent. A SYN counts until it is answered.
    pub fn owed(&self) -> [u32; 2] {
        let (unacknowledged, unsent) = self.sender.owed();
        [unacknowledged + u32::from(self.peers_widest_window_bytes() == 0), unsent]
    }

    /// The user has measured the queue, and so knows of all the room that there is.
    pub fn promise_room(&mut self, options: &Options) {
        self.sender.promise(self.sender.room_bytes(options));
    }

    pub fn certain_room_bytes(&self, options: &Options) -> u64 {
        self.sender.certain_room_bytes(options)
    }

    pub fn has_fin(&self) -> bool {
        self.receiver.is_finished()
    }

    pub fn is_at_urgent_mark(&self) -> bool {
        self.receiver.is_at_mark()
    }

    /// Sends what Nagle's rule or a cork has been holding.
    pub fn push(&mut self) {
        self.sender.pushed_seq = self.sender.write_seq;
    }

    pub fn set_quick_ack(&mut self, on: bool) {
        self.delayed_ack.pingpong = !on;
        self.delayed_ack.due |= on && self.delayed_ack.deadline != Instant::NEVER;
    }

    /// Not for a connection that is still opening.
    pub fn shutdown(&mut self, context: &mut TcpContext, how: Shutdown) {
        self.read_shut |= how != Shutdown::Write;
        context.user_events.events |= STATE_CHANGE;
        let state = match self.state {
            _ if how == Shutdown::Read => return,
            State::Established => State::FinWait1,
            State::CloseWait => State::LastAck,
            _ => return,
        };
        self.sender.finished = true;
        self.enter(context, state);
    }

    /// The last descriptor is gone. Returns a reset to send, if that aborts the connection.
    pub fn close(&mut self, context: &mut TcpContext) -> Option<Segment> {
        self.orphan = true;
        let loses_data =
            self.receiver.unread_bytes() > 0 || context.options.linger == Some(Span::ZERO);
        if !self.is_over() && (loses_data || self.is_opening()) {
            return self.abort(context);
        }
        self.receiver.consume(context.pool, self.receiver.rcv_nxt());
        self.shutdown(context, Shutdown::Both);
        if self.state == State::FinWait2 {
            self.restart_linger(context);
        }
        None
    }

    /// Returns a reset to send, if the peer needs one.
    pub fn abort(&mut self, context: &mut TcpContext) -> Option<Segment> {
        let reset = self.reset(context.now);
        self.fail(context, Error::ConnectionReset);
        reset
    }

    fn is_read_shut(&self) -> bool {
        self.read_shut || self.receiver.is_finished() || self.is_over()
    }

    pub(super) fn is_readable(&self, options: &Options) -> bool {
        let hidden = u64::from(self.receiver.is_at_mark() && !options.urgent_inline);
        let bytes = self.receiver.unread_bytes().saturating_sub(hidden);
        bytes >= options.receive_low_water_bytes.max(1).into()
            || (bytes > 0 && self.receiver.is_nearly_full(options, self.delayed_ack.rcv_mss))
    }

    /// As Linux's `tcp_poll`, but for a pending error.
    pub fn readiness(&mut self, options: &Options) -> Events {
        if self.is_opening() {
            return Events::empty();
        }
        let read_shut = self.is_read_shut();
        let write_shut = self.sender.finished || self.is_over() || options.write_shut;
        let writable = write_shut || self.sender.is_writable(options);
        self.sender.writer_waits |= !writable;
        if writable {
            self.sender.promise(self.sender.writable_room_bytes());
        }
        let mut events = Events::empty();
        events.set(Events::READABLE, read_shut || self.is_readable(options));
        events.set(Events::WRITABLE, writable);
        events.set(Events::URGENT, self.receiver.has_urgent_byte());
        events.set(Events::READ_HANG_UP, read_shut);
        events.set(Events::HANG_UP, read_shut && write_shut);
        events
    }

    pub fn queues(&self, options: &Options) -> Queues {
        let [unacknowledged, unsent] = if self.is_opening() { [0; 2] } else { self.owed() };
        let before_mark = self.receiver.readable(options, 0);
        let readable = match (options.urgent_inline, self.receiver.is_at_mark()) {
            (true, _) => self.receiver.unread_bytes(),
            (false, true) => 0,
            (false, false) => before_mark.end - before_mark.start,
        };
        Queues {
            readable: readable as usize,
            unacknowledged: unacknowledged as usize,
            unsent: unsent as usize,
            send_capacity: self.sender.capacity_bytes(options),
            receive_capacity: self.receiver.capacity_bytes(options),
        }
    }

    pub fn info(&self, now: Instant, options: &Options, path_mtu: u32) -> TcpInfo {
        let Self { sender, receiver, recovery, timers, counters, .. } = self;
        let is_disordered = recovery.ca_state == CaState::Open && recovery.scoreboard.sacked() > 0;
        let acknowledged_syn = u64::from(!self.passive && !self.is_opening());
        let [network, rwnd_limited, sndbuf_limited] =
            [Limit::Network, Limit::PeersWindow, Limit::SendBuffer]
                .map(|limit| counters.chronograph.time(now, limit));
        let rate = &recovery.delivery_rate;
        TcpInfo {
            delivery_bytes_per_second: rate.segments_per_second.saturating_mul(sender.mss().into()),
            pacing_rate: self.pacing_rate(options).unwrap_or(u64::MAX),
            max_pacing_rate: options.max_pacing_rate,
            is_app_limited: rate.is_app_limited,
            delivered: rate.delivered.wrapping_add(acknowledged_syn as u32),
            busy: network + rwnd_limited + sndbuf_limited,
            rwnd_limited,
            sndbuf_limited,
            dsack_dups: recovery.dsack_dups,
            reord_seen: recovery.scoreboard.reord_seen(),
            out_of_order_in: counters.out_of_order_in,
            window_clamp_bytes: receiver.space_bytes(options) as u32,
            state: if self.is_over() { State::Closed } else { self.state },
            ca_state: recovery.ca_state as u8 + u8::from(is_disordered),
            retransmits: if sender.has_zero_window() { 0 } else { timers.backoff },
            probes: timers.unanswered_probes,
            backoff: timers.backoff,
            send_window_scale: sender.window_scale,
            receive_window_scale: receiver.window_scale,
            rto: recovery.rtt.rto(timers.backoff),
            ato: delayed_ack::DELAY,
            snd_mss: sender.mss(),
            rcv_mss: self.delayed_ack.rcv_mss,
            advmss: self.advmss,
            path_mtu,
            unacknowledged: recovery.scoreboard.outstanding(),
            sacked: recovery.scoreboard.sacked(),
            lost: recovery.scoreboard.lost(),
            retransmitted: recovery.scoreboard.retransmissions(),
            since_data_sent: now - sender.last_sent,
            since_data_received: now - self.delayed_ack.last_data,
            since_ack_received: now - timers.last_heard,
            rtt: recovery.rtt.srtt,
            rttvar: recovery.rtt.rttvar,
            min_rtt: recovery.rtt.min_rtt(),
            ssthresh: recovery.congestion.ssthresh,
            cwnd: recovery.congestion.cwnd,
            receive_space_bytes: receiver.max_read_bytes(),
            snd_wnd: sender.wnd_end.saturating_sub(sender.snd_una) as u32,
            rcv_wnd: receiver.window_bytes() as u32,
            unsent_bytes: sender.unsent_bytes() as u32,
            total_retransmits: counters.retransmits,
            segments_out: counters.segments_out,
            segments_in: counters.segments_in,
            data_segments_out: counters.data_segments_out,
            data_segments_in: counters.data_segments_in,
            bytes_sent: counters.bytes_sent,
            bytes_retransmitted: counters.bytes_retransmitted,
            bytes_acknowledged: sender.snd_una - sender.first + acknowledged_syn,
            bytes_received: receiver.acknowledgment() - receiver.first(),
            quick_ack: !self.delayed_ack.pingpong,
        }
    }
}
