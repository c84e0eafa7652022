//! Spreads a connection's segments over the round trip. BBR always does that, and the others under the queue `fq` or with a
//! highest rate.

use tidelock_protocol::{Instant, Span};

use super::Connection;
use super::rate::Rate;
use crate::Options;

/// What takes less than this at the rate leaves in one burst, as one of Linux's offloaded packets does.
const BURST: Span = Span::from_millis(1);

#[derive(Default)]
pub struct Pacer {
    /// By then the rate has paid for all that was sent.
    paid_at: Instant,
    pub is_holding: bool,
}

impl Pacer {
    pub fn deadline(&self) -> Instant {
        if self.is_holding { self.paid_at } else { Instant::NEVER }
    }
}

impl Connection {
    /// In bytes of data a second. `None` if it isn't paced.
    pub(super) fn pacing_rate(&self, options: &Options) -> Option<u64> {
        let (congestion, srtt) = (&self.recovery.congestion, self.recovery.rtt.srtt);
        let rate = match congestion.bbr() {
            Some(bbr) => bbr.pacing_rate(srtt),
            None if !options.is_paced && options.max_pacing_rate == u64::MAX => return None,
            // Linux's `tcp_pacing_ss_ratio` and `tcp_pacing_ca_ratio`.
            None => {
                let percent = if congestion.cwnd < congestion.ssthresh / 2 { 200 } else { 120 };
                let window = congestion.cwnd.max(self.recovery.scoreboard.outstanding());
                Rate::of(window.into(), srtt).times(percent, 100)
            }
        };
        Some(rate.bytes_a_second(self.sender.mss()).min(options.max_pacing_rate))
    }

    /// As on Linux, the first window isn't paced, and a rate of zero is none.
    #[inline]
    pub(super) fn pace(&mut self, now: Instant, options: &Options, bytes: u64) {
        if let Some(rate @ 1..) = self.pacing_rate(options)
            && self.counters.data_segments_out >= super::congestion::INITIAL_CWND
        {
            let paid_at =
                self.pacer.paid_at.max(now) + Span::from_nanos(bytes * 1_000_000_000 / rate);
            self.pacer = Pacer { paid_at, is_holding: paid_at >= now + BURST };
        }
    }
}
