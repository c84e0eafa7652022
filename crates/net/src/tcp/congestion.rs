//! The congestion window, in whole segments. [BBR](super::bbr) sets it by itself. The others share slow start and the
//! restart after idling. Reno (RFC 5681) and [CUBIC](super::cubic) differ in how fast the window grows in
//! congestion avoidance, and in how far it falls after a loss.

use alloc::boxed::Box;
use core::ops::Range;

use tidelock_protocol::world::network::CongestionControl;
use tidelock_protocol::{Instant, Span};

use super::bbr::Bbr;
use super::cubic::Cubic;

/// RFC 6928.
pub const INITIAL_CWND: u32 = 10;
pub const INFINITE_SSTHRESH: u32 = i32::MAX as u32;

pub struct Congestion {
    pub cwnd: u32,
    pub ssthresh: u32,
    /// Acknowledged segments that haven't raised the window yet.
    credit: u32,
    algorithm: Algorithm,
}

enum Algorithm {
    Reno,
    Cubic(Cubic),
    Bbr(Box<Bbr>),
}

impl Default for Congestion {
    fn default() -> Self {
        Self {
            cwnd: INITIAL_CWND,
            ssthresh: INFINITE_SSTHRESH,
            credit: 0,
            algorithm: Algorithm::Cubic(Cubic::default()),
        }
    }
}

impl Congestion {
    /// As on Linux, the window stays as it is, and the algorithm starts afresh from there.
    pub fn switch_to(&mut self, control: CongestionControl) {
        self.algorithm = match control {
            CongestionControl::Reno => Algorithm::Reno,
            CongestionControl::Cubic => Algorithm::Cubic(Cubic::default()),
            CongestionControl::Bbr => Algorithm::Bbr(Box::default()),
        };
    }

    pub fn bbr(&self) -> Option<&Bbr> {
        if let Algorithm::Bbr(bbr) = &self.algorithm { Some(bbr) } else { None }
    }

    pub fn bbr_mut(&mut self) -> Option<&mut Bbr> {
        if let Algorithm::Bbr(bbr) = &mut self.algorithm { Some(bbr) } else { None }
    }

    pub fn in_slow_start(&self) -> bool {
        self.cwnd < self.ssthresh
    }

    /// Lets CUBIC leave slow start when the delay rises. `flight` is what is outstanding.
    pub fn sample_rtt(&mut self, rtt: Span, min_rtt: Span, flight: Range<u64>) {
        if self.in_slow_start()
            && let Algorithm::Cubic(cubic) = &mut self.algorithm
            && cubic.hystart(self.cwnd, rtt, min_rtt, flight)
        {
            self.ssthresh = self.cwnd;
        }
    }

    /// Slow start up to `ssthresh`, and congestion avoidance from there (RFC 5681, 3.1).
    pub fn grow(&mut self, now: Instant, mut acknowledged: u32, min_rtt: Span) {
        let slow = acknowledged.min(self.ssthresh.saturating_sub(self.cwnd));
        self.cwnd += slow;
        acknowledged -= slow;
        if acknowledged == 0 {
            return;
        }
        let cost = match &mut self.algorithm {
            Algorithm::Reno | Algorithm::Bbr(_) => self.cwnd,
            Algorithm::Cubic(it) => it.segments_per_step(now, self.cwnd, acknowledged, min_rtt),
        };
        // Credit that was saved at a higher cost buys one step at most.
        self.credit = self.credit.min(cost) + acknowledged;
        self.cwnd += self.credit / cost;
        self.credit %= cost;
    }

    /// Sets `ssthresh` after a loss. `cwnd` follows as recovery goes on.
    pub fn reduce(&mut self) {
        let ssthresh = match &mut self.algorithm {
            Algorithm::Reno => self.cwnd / 2,
            Algorithm::Cubic(cubic) => cubic.reduce(self.cwnd),
            Algorithm::Bbr(bbr) => return bbr.save(self.cwnd),
        };
        self.ssthresh = ssthresh.max(2);
    }

    /// Starts again from one segment, after a retransmission timeout.
    pub fn collapse(&mut self) {
        (self.cwnd, self.credit) = (1, 0);
        match &mut self.algorithm {
            Algorithm::Reno => {}
            Algorithm::Cubic(cubic) => *cubic = Cubic::default(),
            Algorithm::Bbr(bbr) => bbr.on_timeout(),
        }
    }

    /// Halves `cwnd` for each RTO that the sender was idle (RFC 2861), if it `starts_slowly`.
    pub fn resume(&mut self, idle: Span, rto: Span, starts_slowly: bool) {
        match &mut self.algorithm {
            Algorithm::Reno => {}
            Algorithm::Cubic(cubic) => cubic.skip(idle),
            Algorithm::Bbr(bbr) => return bbr.on_restart(),
        }
        if starts_slowly && idle > rto && self.cwnd > INITIAL_CWND {
            let halvings = (idle.as_nanos() / rto.as_nanos()).min(31);
            self.ssthresh = self.ssthresh.max(self.cwnd * 3 / 4);
            self.cwnd = (self.cwnd >> halvings).max(INITIAL_CWND);
        }
    }
}
