//! The figures that a connection keeps only to tell them: how fast it delivers, and what holds it up.

use core::ops::Range;

use tidelock_protocol::{Instant, Span};

use super::sender::Sender;

/// What a sender with work to do is waiting for: Linux's `tcp_chrono`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    Network,
    PeersWindow,
    SendBuffer,
}

#[derive(Default)]
pub struct Chronograph {
    current: Option<(Limit, Instant)>,
    past: [Span; 3],
}

impl Chronograph {
    pub fn observe(&mut self, now: Instant, sender: &Sender) {
        let limit = match sender.unsent_bytes() {
            _ if sender.queued_bytes() == 0 => None,
            0 if sender.writer_waits => Some(Limit::SendBuffer),
            bytes if sender.snd_nxt + bytes.min(sender.mss().into()) > sender.wnd_end => {
                Some(Limit::PeersWindow)
            }
            _ => Some(Limit::Network),
        };
        if self.current.map(|(old, _)| old) != limit {
            if let Some((old, _)) = self.current {
                self.past[old as usize] = self.time(now, old);
            }
            self.current = limit.map(|limit| (limit, now));
        }
    }

    pub fn time(&self, now: Instant, limit: Limit) -> Span {
        let current = self.current.filter(|&(it, _)| it == limit);
        self.past[limit as usize] + current.map_or(Span::ZERO, |(_, since)| now - since)
    }
}

/// Measures how much is delivered in a round trip. Linux takes a sample at each acknowledgment.
#[derive(Default)]
pub struct DeliveryRate {
    /// In segments, as are the rate's steps.
    pub delivered: u32,
    pub segments_per_second: u64,
    /// The sender had too little to send for the rate to be the path's.
    pub is_app_limited: bool,
    /// When the round began, `delivered` then, and the position whose acknowledgment ends it.
    round: (Instant, u32, u64),
}

impl DeliveryRate {
    /// `end` is that of the first segment which is sent from `now` on.
    pub fn begin_round(&mut self, now: Instant, end: u64) {
        self.round = (now, self.delivered, end);
    }

    pub fn on_ack(&mut self, now: Instant, delivered: u32, flight: &Range<u64>, is_full: bool) {
        self.delivered = self.delivered.wrapping_add(delivered);
        let (since, before, end) = self.round;
        if flight.start < end {
            return;
        }
        let micros = (now - since).as_micros().max(1);
        let rate = u64::from(self.delivered.wrapping_sub(before)) * 1_000_000 / micros;
        if is_full || rate >= self.segments_per_second {
            (self.segments_per_second, self.is_app_limited) = (rate, !is_full);
        }
        self.begin_round(now, flight.end + 1);
    }
}
