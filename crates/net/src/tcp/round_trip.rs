//! The round-trip estimate and retransmission timeout: RFC 6298, with Linux's bounds.

use tidelock_protocol::Span;

const INITIAL_TIMEOUT: Span = Span::from_secs(1);
/// As on Linux, this bounds the variance term, so a long path keeps a margin too.
pub const LEAST_TIMEOUT: Span = Span::from_millis(200);
pub const MOST_TIMEOUT: Span = Span::from_secs(120);

#[derive(Default)]
pub struct RoundTrip {
    /// `None` until there is a sample.
    least: Option<Span>,
    pub smoothed: Span,
    pub variance: Span,
}

impl RoundTrip {
    pub fn sample(&mut self, sample: Span) {
        if self.least.is_none() {
            (self.smoothed, self.variance) = (sample, sample / 2);
        } else {
            let error = sample.max(self.smoothed) - sample.min(self.smoothed);
            self.variance = (self.variance * 3 + error) / 4;
            self.smoothed = (self.smoothed * 7 + sample) / 8;
        }
        self.least = Some(self.least.map_or(sample, |least| least.min(sample)));
    }

    pub fn least(&self) -> Span {
        self.least.unwrap_or_default()
    }

    /// The timeout after it has doubled `backoff` times.
    pub fn timeout(&self, backoff: u8) -> Span {
        let base = match self.least {
            None => INITIAL_TIMEOUT,
            Some(_) => self.smoothed + (self.variance * 4).max(LEAST_TIMEOUT),
        };
        (base * (1 << backoff.min(16))).min(MOST_TIMEOUT)
    }
}
