//! CUBIC (RFC 9438) in whole segments and milliseconds, with HyStart's test for rising delay.

use tidelock_protocol::{Instant, Span};

pub const INITIAL_WINDOW: u32 = 10;
pub const NO_THRESHOLD: u32 = i32::MAX as u32;

/// The inverse of the curve's constant, 0.4 segments a second cubed, in milliseconds cubed.
const CUBED_MILLIS_PER_SEGMENT: u64 = 2_500_000_000;

const HYSTART_LEAST_WINDOW: u32 = 16;
const HYSTART_SAMPLES: u8 = 8;

pub struct Cubic {
    pub window: u32,
    pub threshold: u32,
    /// The window at the last loss.
    peak: u32,
    /// Acknowledged segments that haven't raised the window yet.
    credit: u32,
    epoch: Option<Epoch>,
    round: Round,
}

/// A time of congestion avoidance without loss.
struct Epoch {
    /// When the curve is flat, and how high it is there.
    plateau_at: Instant,
    plateau: u32,
    /// The window that Reno would have, and the credit towards its next segment.
    reno_window: u32,
    reno_credit: u32,
}

/// One round trip of slow start.
#[derive(Default)]
struct Round {
    end: u64,
    least_delay: Span,
    samples: u8,
}

impl Default for Cubic {
    fn default() -> Self {
        Self {
            window: INITIAL_WINDOW,
            threshold: NO_THRESHOLD,
            peak: 0,
            credit: 0,
            epoch: None,
            round: Round::default(),
        }
    }
}

impl Cubic {
    pub fn in_slow_start(&self) -> bool {
        self.window < self.threshold
    }

    /// Leaves slow start once a whole round begins with a queue. `flight` is what is outstanding.
    pub fn observe_delay(&mut self, delay: Span, least: Span, flight: core::ops::Range<u64>) {
        if !self.in_slow_start() || self.window < HYSTART_LEAST_WINDOW {
            return;
        }
        if flight.start > self.round.end {
            self.round = Round { end: flight.end, least_delay: delay, samples: 0 };
        }
        self.round.least_delay = self.round.least_delay.min(delay);
        let allowance = (least / 8).clamp(Span::from_millis(4), Span::from_millis(16));
        if self.round.samples < HYSTART_SAMPLES {
            self.round.samples += 1;
        } else if self.round.least_delay > least + allowance {
            self.threshold = self.window;
        }
    }

    pub fn grow(&mut self, now: Instant, mut acknowledged: u32, least_round_trip: Span) {
        let slow = acknowledged.min(self.threshold.saturating_sub(self.window));
        self.window += slow;
        acknowledged -= slow;
        if acknowledged == 0 {
            return;
        }
        let cost = self.segments_per_step(now, acknowledged, least_round_trip);
        // Credit that was saved at a higher cost buys one step at most.
        self.credit = self.credit.min(cost) + acknowledged;
        self.window += self.credit / cost;
        self.credit %= cost;
    }

    /// How many segments must be acknowledged for the window to grow by one.
    fn segments_per_step(&mut self, now: Instant, acknowledged: u32, round_trip: Span) -> u32 {
        let (window, peak) = (self.window, self.peak);
        let epoch = self.epoch.get_or_insert_with(|| Epoch::new(now, window, peak));
        let cost_of = |target: u32| window.checked_div(target.saturating_sub(window));
        let cubic = cost_of(epoch.curve(now + round_trip));
        let cubic = cubic.unwrap_or(window.saturating_mul(100));
        // With no loss to aim for yet, probe by at least a twentieth each round.
        let cubic = if peak == 0 { cubic.min(20) } else { cubic };
        let reno = cost_of(epoch.advance_reno(window, acknowledged));
        reno.map_or(cubic, |reno| reno.min(cubic)).max(2)
    }

    /// Sets the threshold after a loss. The window follows as recovery goes on.
    pub fn reduce(&mut self) {
        // Fast convergence (4.7): a flow that is losing ground makes room sooner.
        self.peak = if self.window < self.peak { self.window * 17 / 20 } else { self.window };
        self.threshold = (self.window * 7 / 10).max(2);
        self.epoch = None;
    }

    /// Starts again from one segment, after a timeout.
    pub fn collapse(&mut self) {
        *self = Self { window: 1, threshold: self.threshold, ..Self::default() };
    }

    /// Halves the window for each timeout that the sender was idle, and stops the curve's clock.
    pub fn resume(&mut self, idle: Span, timeout: Span) {
        if let Some(epoch) = &mut self.epoch {
            epoch.plateau_at += idle;
        }
        if idle > timeout && self.window > INITIAL_WINDOW {
            let halvings = (idle.as_nanos() / timeout.as_nanos()).min(31);
            self.threshold = self.threshold.max(self.window * 3 / 4);
            self.window = (self.window >> halvings).max(INITIAL_WINDOW);
        }
    }
}

impl Epoch {
    fn new(now: Instant, window: u32, peak: u32) -> Self {
        let climb = u64::from(peak.saturating_sub(window)) * CUBED_MILLIS_PER_SEGMENT;
        Self {
            plateau_at: now + Span::from_millis(cube_root(climb)),
            plateau: peak.max(window),
            reno_window: window,
            reno_credit: 0,
        }
    }

    fn curve(&self, at: Instant) -> u32 {
        let height = |distance: Span| {
            let segments = distance.as_millis().saturating_pow(3) / CUBED_MILLIS_PER_SEGMENT;
            u32::try_from(segments).unwrap_or(u32::MAX)
        };
        if at < self.plateau_at {
            self.plateau.saturating_sub(height(self.plateau_at - at))
        } else {
            self.plateau.saturating_add(height(at - self.plateau_at))
        }
    }

    /// Grows by 3(1 - 0.7) / (1 + 0.7) segments a round, which is as aggressive as Reno (4.3).
    fn advance_reno(&mut self, window: u32, acknowledged: u32) -> u32 {
        let cost = (window * 17 / 9).max(1);
        self.reno_credit += acknowledged;
        self.reno_window += self.reno_credit / cost;
        self.reno_credit %= cost;
        self.reno_window
    }
}

fn cube_root(number: u64) -> u64 {
    let fits = |root: u64| root.checked_pow(3).is_some_and(|cube| cube <= number);
    (0..22).rev().fold(0, |root, bit| if fits(root | 1 << bit) { root | 1 << bit } else { root })
}
