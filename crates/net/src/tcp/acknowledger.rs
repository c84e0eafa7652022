//! When to acknowledge, by Linux's rules: at once for every second full segment and at the start
//! of a transfer, and otherwise after a delay, in the hope of riding on a reply.

use tidelock_protocol::{Instant, Span};

use super::DEFAULT_SEGMENT_BYTES;

pub const DELAY: Span = Span::from_millis(40);
const QUICK_ACKNOWLEDGMENTS: u8 = 16;

pub struct Acknowledger {
    /// An acknowledgment is waiting to be pulled.
    pub due: bool,
    pub deadline: Instant,
    /// The last position that we acknowledged.
    pub acknowledged: u64,
    /// Our guess at the peer's full segment.
    pub segment_bytes: u32,
    pub last_data: Instant,
    /// Data has been answered with data, so a delay is likely to pay.
    pub interactive: bool,
    quick: u8,
}

impl Acknowledger {
    pub fn new(now: Instant) -> Self {
        Self {
            due: false,
            deadline: Instant::NEVER,
            acknowledged: 0,
            segment_bytes: DEFAULT_SEGMENT_BYTES,
            last_data: now,
            interactive: false,
            quick: QUICK_ACKNOWLEDGMENTS,
        }
    }

    /// `next` is the position that we expect after these `bytes`.
    pub fn on_data(&mut self, now: Instant, bytes: u32, next: u64, timeout: Span) {
        self.segment_bytes = self.segment_bytes.max(bytes);
        if now - self.last_data > timeout {
            // The sender is starting slowly again, and needs its clock.
            self.quick = QUICK_ACKNOWLEDGMENTS;
        }
        self.last_data = now;
        let is_quick = self.quick > 0 && !self.interactive;
        if is_quick || next.saturating_sub(self.acknowledged) > self.segment_bytes.into() {
            self.due = true;
        } else {
            self.deadline = self.deadline.min(now + DELAY);
        }
    }

    /// After a loss the sender's window is small, and a delay would stall it.
    pub fn hurry(&mut self) {
        (self.due, self.quick, self.interactive) = (true, QUICK_ACKNOWLEDGMENTS, false);
    }

    pub fn on_deadline(&mut self) {
        (self.due, self.deadline, self.interactive) = (true, Instant::NEVER, false);
    }

    pub fn on_sent(&mut self, acknowledged: u64) {
        if acknowledged > self.acknowledged && self.acknowledged > 0 {
            self.quick = self.quick.saturating_sub(1);
        }
        (self.due, self.deadline, self.acknowledged) = (false, Instant::NEVER, acknowledged);
    }
}
