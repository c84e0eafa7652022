//! Samples of the rate at which a path delivers (draft-cheng-iccrg-delivery-rate-estimation).
//!
//! Only BBR needs them, so what was known at each time of sending is kept here, and not with every segment.

use alloc::collections::VecDeque;

use tidelock_protocol::{Instant, Span};

/// Segments in a thousand seconds.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rate(u64);

const NANOS_A_UNIT: u128 = 1_000_000_000_000;

impl Rate {
    pub const ZERO: Self = Self(0);

    pub fn of(segments: u64, time: Span) -> Self {
        Self(narrow(u128::from(segments) * NANOS_A_UNIT / u128::from(time.as_nanos().max(1_000))))
    }

    pub fn times(self, numerator: u64, denominator: u64) -> Self {
        Self(self.0.saturating_mul(numerator) / denominator)
    }

    pub fn segments_in(self, time: Span) -> u32 {
        let segments = (u128::from(self.0) * u128::from(time.as_nanos())).div_ceil(NANOS_A_UNIT);
        segments.min((u32::MAX / 4).into()) as u32
    }

    pub fn bytes_a_second(self, mss: u32) -> u64 {
        self.times(mss.into(), 1000).0
    }
}

fn narrow(wide: u128) -> u64 {
    wide.try_into().unwrap_or(u64::MAX)
}

pub struct Sample {
    pub rate: Rate,
    /// When its segment was sent.
    pub delivered_before: u64,
    /// The program had too little to send for the rate to be the path's.
    pub is_app_limited: bool,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    delivered: u64,
    delivered_at: Instant,
    /// When the last of those was sent.
    sent_at: Instant,
    is_app_limited: bool,
}

#[derive(Default)]
pub struct Sampler {
    progress: Progress,
    /// The program limits the rate until more than so many segments are delivered.
    app_limited_until: u64,
    /// The progress at each time of sending, from that of the last delivered segment on.
    sendings: VecDeque<(Instant, Progress)>,
}

impl Sampler {
    pub fn delivered(&self) -> u64 {
        self.progress.delivered
    }

    pub fn is_app_limited(&self) -> bool {
        self.progress.is_app_limited
    }

    pub fn mark_app_limited(&mut self, in_flight: u32) {
        self.app_limited_until = self.progress.delivered + u64::from(in_flight);
        self.progress.is_app_limited = true;
    }

    pub fn on_send(&mut self, now: Instant, was_idle: bool) {
        if was_idle || self.sendings.is_empty() {
            (self.progress.delivered_at, self.progress.sent_at) = (now, now);
        }
        if self.sendings.back().is_none_or(|&(at, _)| at < now) {
            self.sendings.push_back((now, self.progress));
        }
    }

    /// The rate is over the longer of the times that sending and acknowledging took, since either may come in a burst.
    pub fn on_ack(&mut self, now: Instant, delivered: u32, latest_sent: Instant) -> Option<Sample> {
        if delivered == 0 {
            return None;
        }
        let progress = &mut self.progress;
        progress.delivered += u64::from(delivered);
        (progress.delivered_at, progress.sent_at) = (now, latest_sent);
        progress.is_app_limited &= progress.delivered <= self.app_limited_until;
        while self.sendings.pop_front_if(|(at, _)| *at < latest_sent).is_some() {}
        let &(_, then) = self.sendings.front().filter(|(at, _)| *at == latest_sent)?;
        let time = (now - then.delivered_at).max(latest_sent - then.sent_at);
        Some(Sample {
            rate: Rate::of(progress.delivered - then.delivered, time),
            delivered_before: then.delivered,
            is_app_limited: then.is_app_limited,
        })
    }
}
