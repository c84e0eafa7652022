//! Protection against wrapped sequences (PAWS): RFC 7323, section 5.
//!
//! Sequence numbers repeat after 4 GiB, which a fast link sends in seconds. A segment that was held
//! up for so long can be told from its namesake only by its timestamp.

use tidelock_protocol::{Instant, Span};

use super::timestamp_precedes;
use crate::wire::Segment;

/// After this long the peer's clock may have wrapped, and comparisons mean nothing (5.5).
const LIFETIME: Span = Span::from_secs(24 * 24 * 3600);

/// `TS.Recent`: the peer's timestamp that we echo, and until when it is valid.
#[derive(Default)]
pub struct TsRecent {
    value: u32,
    valid_until: Instant,
}

impl TsRecent {
    pub fn value(&self) -> u32 {
        self.value
    }

    /// How much earlier `segment` was sent than the one that `TS.Recent` came from.
    pub fn lag(&self, now: Instant, segment: &Segment) -> Span {
        match segment.timestamps {
            Some(stamps)
                if now < self.valid_until && timestamp_precedes(stamps.value, self.value) =>
            {
                Span::from_millis(self.value.wrapping_sub(stamps.value).into())
            }
            _ => Span::ZERO,
        }
    }

    /// For a segment that starts no later than our last acknowledgment (4.3).
    pub fn update(&mut self, now: Instant, segment: &Segment) {
        if let Some(stamps) = segment.timestamps.filter(|_| self.lag(now, segment) == Span::ZERO) {
            *self = Self { value: stamps.value, valid_until: now + LIFETIME };
        }
    }
}
