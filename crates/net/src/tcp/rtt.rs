//! The round-trip estimate and retransmission timeout: RFC 6298, with Linux's bounds.

use tidelock_protocol::Span;

const INITIAL_RTO: Span = Span::from_secs(1);
/// As on Linux, this bounds the variance term, so a long path keeps a margin too.
pub const MIN_RTO: Span = Span::from_millis(200);
pub const MAX_RTO: Span = Span::from_secs(120);

#[derive(Default)]
pub struct RttEstimator {
    /// `None` until there is a sample.
    min_rtt: Option<Span>,
    pub srtt: Span,
    pub rttvar: Span,
}

impl RttEstimator {
    /// RFC 6298, 2.2 and 2.3.
    pub fn sample(&mut self, sample: Span) {
        if self.min_rtt.is_none() {
            (self.srtt, self.rttvar) = (sample, sample / 2);
        } else {
            let error = sample.max(self.srtt) - sample.min(self.srtt);
            self.rttvar = (self.rttvar * 3 + error) / 4;
            self.srtt = (self.srtt * 7 + sample) / 8;
        }
        self.min_rtt = Some(self.min_rtt.map_or(sample, |min_rtt| min_rtt.min(sample)));
    }

    pub fn min_rtt(&self) -> Span {
        self.min_rtt.unwrap_or_default()
    }

    /// The retransmission timeout after it has doubled `backoff` times: RFC 6298, 5.5.
    pub fn rto(&self, backoff: u8) -> Span {
        let base = match self.min_rtt {
            None => INITIAL_RTO,
            Some(_) => self.srtt + (self.rttvar * 4).max(MIN_RTO),
        };
        (base * (1 << backoff.min(16))).min(MAX_RTO)
    }
}
