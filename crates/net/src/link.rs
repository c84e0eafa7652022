//! One direction of a host's link: a wire that carries one packet at a time, and its queue.
//!
//! A packet's times on the wire are fixed when it joins the queue, so the queue is just the time
//! at which the wire falls free. There are no bursts, and lengths are rounded against the packet:
//! no span of time, however short, carries more than the rate allows.

use tidelock_protocol::packet::MTU;
use tidelock_protocol::record::Crossing;
use tidelock_protocol::{Instant, Span};

/// A queue holds this long of traffic, the classic size for a router, within these bounds. The
/// lower one takes all the fragments of the largest datagram.
const QUEUE_SPAN: Span = Span::from_millis(250);
const LEAST_QUEUE_BYTES: usize = 96 << 10;
const MOST_QUEUE_BYTES: usize = 16 << 20;

/// A host keeps just enough in its own uplink's queue for the wire never to fall idle.
const LEAD: Span = Span::from_millis(2);
const LEAD_BYTES: usize = 4 * MTU;

/// What follows from a link's rate, worked out when that changes and not for every packet.
#[derive(Clone, Copy, Default)]
struct Rate {
    bits_per_second: u64,
    queue: Span,
    lead: Span,
}

impl Rate {
    fn new(bits_per_second: u64) -> Self {
        let rate = Self { bits_per_second, ..Self::default() };
        Self {
            queue: QUEUE_SPAN
                .clamp(rate.span_of(LEAST_QUEUE_BYTES), rate.span_of(MOST_QUEUE_BYTES)),
            lead: LEAD.max(rate.span_of(LEAD_BYTES)),
            ..rate
        }
    }

    fn span_of(&self, bytes: usize) -> Span {
        Span::from_nanos((bytes as u64 * 8 * 1_000_000_000).div_ceil(self.bits_per_second))
    }
}

#[derive(Default)]
pub struct Wire {
    free_at: Instant,
    /// That of the last packet.
    rate: Rate,
}

impl Wire {
    /// Queues a packet, unless the queue is full. `rate_at` gives bits a second, never zero.
    pub fn carry(
        &mut self,
        now: Instant,
        bytes: usize,
        rate_at: impl FnOnce(Instant) -> u64,
    ) -> Option<Crossing> {
        let start = self.free_at.max(now);
        let bits_per_second = rate_at(start);
        if bits_per_second != self.rate.bits_per_second {
            self.rate = Rate::new(bits_per_second);
        }
        if start - now > self.rate.queue {
            return None;
        }
        self.free_at = start + self.rate.span_of(bytes);
        Some(Crossing { start, end: self.free_at })
    }

    /// Whether a sender that can wait should send now.
    pub fn has_room(&self, now: Instant) -> bool {
        self.free_at <= now + self.rate.lead
    }

    /// When a waiting sender should go on: late enough to send several packets in one go.
    pub fn refill_at(&self) -> Instant {
        self.free_at - self.rate.lead / 4
    }
}
