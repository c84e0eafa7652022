//! When to acknowledge (RFC 9293, 3.8.6.3, and RFC 5681, 4.2), by Linux's rules: at once for every
//! second full segment and at the start of a transfer, and otherwise after a delay, in the hope
//! of riding on a reply. Where no reply is likely, the delay ends when the user has read all.

use tidelock_protocol::{Instant, Span};

use super::DEFAULT_MSS;

pub const DELAY: Span = Span::from_millis(40);
const MAX_QUICKACKS: u8 = 16;
/// Linux's `TCP_MIN_MSS`.
const MIN_MSS: u32 = 88;

pub struct DelayedAck {
    /// An acknowledgment is waiting to be pulled.
    pub due: bool,
    pub deadline: Instant,
    /// The last position that we acknowledged: RFC 7323's `Last.ACK.sent`.
    pub last_ack_sent: u64,
    /// Our guess at the peer's full segment.
    pub rcv_mss: u32,
    /// The length of the last segment, if that was shorter and didn't end a write, and else zero.
    last_short_bytes: u32,
    pub last_data: Instant,
    /// Data has been answered with data, so a delay is likely to pay.
    pub pingpong: bool,
    /// How many more segments are acknowledged at once.
    quick: u8,
    /// The sender has run out of data since our last acknowledgment, and Nagle's rule may be holding
    /// its next: `ICSK_ACK_PUSHED`.
    pushed: bool,
    /// It has done so twice, and so doesn't wait for a reply: `ICSK_ACK_PUSHED2`.
    pushed_twice: bool,
}

impl DelayedAck {
    pub fn new(now: Instant) -> Self {
        Self {
            due: false,
            deadline: Instant::NEVER,
            last_ack_sent: 0,
            rcv_mss: DEFAULT_MSS,
            last_short_bytes: 0,
            last_data: now,
            pingpong: false,
            quick: MAX_QUICKACKS,
            pushed: false,
            pushed_twice: false,
        }
    }

    /// `rcv_nxt` is the position that we expect after these `bytes`.
    pub fn on_data(&mut self, now: Instant, bytes: u32, has_push: bool, rcv_nxt: u64, rto: Span) {
        // Two equal segments within a write are full ones, however short: Linux's `tcp_measure_rcv_mss`.
        let may_be_full = !has_push && (MIN_MSS..self.rcv_mss).contains(&bytes);
        let last =
            core::mem::replace(&mut self.last_short_bytes, if may_be_full { bytes } else { 0 });
        if may_be_full && bytes == last {
            self.rcv_mss = bytes;
        }
        let is_short = bytes < self.rcv_mss;
        self.pushed_twice |= is_short && self.pushed;
        self.pushed |= is_short || has_push;
        self.rcv_mss = self.rcv_mss.max(bytes);
        if now - self.last_data > rto {
            // The sender is back in slow start, where each acknowledgment lets its `cwnd` grow.
            self.quick = MAX_QUICKACKS;
        }
        self.last_data = now;
        let is_quick = self.quick > 0 && !self.pingpong;
        if is_quick || rcv_nxt.saturating_sub(self.last_ack_sent) > self.rcv_mss.into() {
            self.due = true;
        } else {
            self.deadline = self.deadline.min(now + DELAY);
        }
    }

    /// The user has read all that there is: Linux's `tcp_cleanup_rbuf`.
    pub fn on_drained(&mut self) {
        self.due |= self.pushed_twice || (self.pushed && !self.pingpong);
    }

    /// After a loss the sender's window is small, and a delay would stall it.
    pub fn enter_quickack(&mut self) {
        (self.due, self.quick, self.pingpong) = (true, MAX_QUICKACKS, false);
    }

    pub fn on_deadline(&mut self) {
        (self.due, self.deadline, self.pingpong) = (true, Instant::NEVER, false);
    }

    pub fn on_sent(&mut self, ack: u64) {
        if ack > self.last_ack_sent && self.last_ack_sent > 0 {
            self.quick = self.quick.saturating_sub(1);
        }
        (self.due, self.deadline, self.last_ack_sent) = (false, Instant::NEVER, ack);
        (self.pushed, self.pushed_twice) = (false, false);
    }
}
