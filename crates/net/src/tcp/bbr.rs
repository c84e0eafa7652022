//! BBR, version 1 (draft-cardwell-iccrg-bbr-congestion-control-00), with Linux's constants.
//!
//! It keeps a model of the path: the highest rate of delivery in ten round trips, and the shortest round trip in ten
//! seconds. It paces at that rate times a gain, and lets `cwnd` only bound what is in flight. A loss changes no estimate.

use tidelock_protocol::{Instant, Span};

use super::congestion::INITIAL_CWND;
use super::rate::{Rate, Sample, Sampler};

/// Gains are in 256ths.
const UNIT: u64 = 256;
/// 2 / ln 2 doubles the rate in each round trip.
const STARTUP_GAIN: u64 = 739;
const DRAIN_GAIN: u64 = UNIT * UNIT / STARTUP_GAIN;
const CYCLE: [u64; 8] = [UNIT * 5 / 4, UNIT * 3 / 4, UNIT, UNIT, UNIT, UNIT, UNIT, UNIT];
const RATE_ROUNDS: usize = 10;
const MIN_RTT_LIFE: Span = Span::from_secs(10);
const PROBE_RTT_TIME: Span = Span::from_millis(200);
const MIN_CWND: u32 = 4;
/// For segments that wait in offloads and for delayed acknowledgments.
const SLACK_SEGMENTS: u32 = 6;
/// The pipe is full once the rate has not risen by a quarter in so many rounds.
const FLAT_ROUNDS: u8 = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Mode {
    #[default]
    Startup,
    Drain,
    ProbeBandwidth {
        phase: usize,
        since: Instant,
    },
    /// Once little is in flight, it lasts until that time, and that round is over.
    ProbeRtt(Option<(Instant, usize)>),
}

/// What an acknowledgment has shown.
pub struct Feedback {
    pub now: Instant,
    /// Segments that have newly arrived, and that are newly lost.
    pub delivered: u32,
    pub lost: u32,
    pub in_flight: u32,
    pub rtt: Option<Span>,
    /// When the last of all delivered segments was sent.
    pub latest_sent: Instant,
    pub is_recovering: bool,
    pub is_open: bool,
}

#[derive(Default)]
pub struct Bbr {
    pub sampler: Sampler,
    mode: Mode,
    /// The highest of each of the last rounds in which a sample counted.
    rates: [(usize, Rate); RATE_ROUNDS],
    round: usize,
    /// A round ends with the delivery of a segment that was sent after so many had been delivered.
    round_end: u64,
    min_rtt: Option<(Span, Instant)>,
    full_rate: Rate,
    flat_rounds: u8,
    pacing_rate: Rate,
    /// From before a loss or a probe of the round trip, to which it returns.
    saved_cwnd: Option<u32>,
    /// In the first round of a recovery, one segment leaves for each that arrives.
    conserves: bool,
    was_recovering: bool,
    restarts_from_idle: bool,
}

impl Bbr {
    pub fn pacing_rate(&self, srtt: Span) -> Rate {
        match self.pacing_rate {
            Rate::ZERO => Rate::of(INITIAL_CWND.into(), srtt).times(STARTUP_GAIN, UNIT),
            rate => rate,
        }
    }

    pub fn save(&mut self, cwnd: u32) {
        self.saved_cwnd = self.saved_cwnd.max(Some(cwnd));
    }

    pub fn on_timeout(&mut self) {
        self.full_rate = Rate::ZERO;
    }

    /// A segment is sent with nothing in flight. If the program had paused, that is no time to probe: Linux's
    /// `bbr_cwnd_event`. A sender that only its pacing has kept idle must go on probing.
    pub fn on_restart(&mut self) {
        if !self.sampler.is_app_limited() {
            return;
        }
        self.restarts_from_idle = true;
        if matches!(self.mode, Mode::ProbeBandwidth { .. }) {
            self.pace(UNIT);
        }
    }

    /// Returns the new `cwnd`.
    pub fn on_ack(&mut self, ack: &Feedback, mut cwnd: u32) -> u32 {
        if let Some(sample) = self.sampler.on_ack(ack.now, ack.delivered, ack.latest_sent) {
            self.learn_rate(sample);
        }
        self.advance_mode(ack);
        self.learn_rtt(ack, cwnd);
        self.pace(self.pacing_gain());

        cwnd = cwnd.saturating_sub(ack.lost).max(1);
        if ack.is_recovering && !self.was_recovering {
            (self.conserves, self.round_end) = (true, self.sampler.delivered());
            cwnd = 1;
        }
        (self.was_recovering, self.conserves) =
            (ack.is_recovering, self.conserves && ack.is_recovering);
        let probes_rtt = matches!(self.mode, Mode::ProbeRtt(_));
        cwnd = cwnd.max(self.saved_cwnd.take_if(|_| ack.is_open && !probes_rtt).unwrap_or(0));
        let gain =
            if matches!(self.mode, Mode::Startup | Mode::Drain) { STARTUP_GAIN } else { 2 * UNIT };
        let (target, grown) = (self.pipe(gain), cwnd.saturating_add(ack.delivered));
        cwnd = match self.is_pipe_full() {
            _ if self.conserves => cwnd.max(ack.in_flight + ack.delivered),
            true => grown.min(target).max(MIN_CWND),
            false if cwnd < target || self.sampler.delivered() < INITIAL_CWND.into() => {
                grown.max(MIN_CWND)
            }
            false => cwnd,
        };
        if probes_rtt { cwnd.min(MIN_CWND) } else { cwnd }
    }

    fn rate(&self) -> Rate {
        self.rates.iter().map(|&(_, rate)| rate).max().unwrap_or_default()
    }

    fn is_pipe_full(&self) -> bool {
        self.flat_rounds >= FLAT_ROUNDS
    }

    /// Returns how many segments fill the path, times `gain`.
    fn pipe(&self, gain: u64) -> u32 {
        let fill = |(rtt, _)| self.rate().times(gain, UNIT).segments_in(rtt);
        self.min_rtt.map_or(INITIAL_CWND, fill).saturating_add(SLACK_SEGMENTS)
    }

    fn pacing_gain(&self) -> u64 {
        match self.mode {
            Mode::Startup => STARTUP_GAIN,
            Mode::Drain => DRAIN_GAIN,
            Mode::ProbeBandwidth { phase, .. } => CYCLE[phase],
            Mode::ProbeRtt(_) => UNIT,
        }
    }

    /// One percent is held back, so that queues drain. While the pipe fills, the rate never falls.
    fn pace(&mut self, gain: u64) {
        let rate = self.rate().times(gain * 99, UNIT * 100);
        self.pacing_rate = match self.min_rtt {
            _ if self.is_pipe_full() => rate,
            Some((rtt, _)) => rate.max(self.pacing_rate(rtt)),
            None => Rate::ZERO,
        };
    }

    fn learn_rate(&mut self, Sample { rate, delivered_before, is_app_limited }: Sample) {
        let begins_round = delivered_before >= self.round_end;
        if begins_round {
            (self.round, self.round_end) = (self.round + 1, self.sampler.delivered());
            self.conserves = false;
        }
        if !is_app_limited || rate >= self.rate() {
            let stale =
                self.rates.iter_mut().filter(|(round, _)| round + RATE_ROUNDS <= self.round);
            stale.for_each(|slot| slot.1 = Rate::ZERO);
            let slot = &mut self.rates[self.round % RATE_ROUNDS];
            *slot = (self.round, rate.max(slot.1));
        }
        if begins_round && !is_app_limited && !self.is_pipe_full() {
            (self.full_rate, self.flat_rounds) = match self.rate() >= self.full_rate.times(5, 4) {
                true => (self.rate(), 0),
                false => (self.full_rate, self.flat_rounds + 1),
            };
        }
    }

    fn advance_mode(&mut self, ack: &Feedback) {
        let before = ack.in_flight + ack.delivered + ack.lost;
        self.mode = match self.mode {
            Mode::Startup if self.is_pipe_full() => Mode::Drain,
            Mode::Drain if ack.in_flight <= self.pipe(UNIT) => probe_bandwidth(ack.now),
            Mode::ProbeBandwidth { phase, since } => {
                let has_lasted = self.min_rtt.is_none_or(|(rtt, _)| ack.now - since > rtt);
                let is_over = match CYCLE[phase] {
                    UNIT => has_lasted,
                    gain @ UNIT.. => has_lasted && (ack.lost > 0 || before >= self.pipe(gain)),
                    _ => has_lasted || before <= self.pipe(UNIT),
                };
                let next =
                    Mode::ProbeBandwidth { phase: (phase + 1) % CYCLE.len(), since: ack.now };
                if is_over { next } else { self.mode }
            }
            mode => mode,
        };
    }

    fn learn_rtt(&mut self, ack: &Feedback, cwnd: u32) {
        let is_stale = self.min_rtt.is_some_and(|(_, at)| ack.now - at > MIN_RTT_LIFE);
        if let Some(rtt) =
            ack.rtt.filter(|&rtt| is_stale || self.min_rtt.is_none_or(|(min, _)| rtt < min))
        {
            self.min_rtt = Some((rtt, ack.now));
        }
        if is_stale && !self.restarts_from_idle && !matches!(self.mode, Mode::ProbeRtt(_)) {
            self.mode = Mode::ProbeRtt(None);
            self.save(cwnd);
        }
        self.restarts_from_idle &= ack.delivered == 0;
        let Mode::ProbeRtt(end) = self.mode else { return };
        self.sampler.mark_app_limited(ack.in_flight);
        match end {
            None if ack.in_flight <= MIN_CWND => {
                self.round_end = self.sampler.delivered();
                self.mode = Mode::ProbeRtt(Some((ack.now + PROBE_RTT_TIME, self.round)));
            }
            Some((until, round)) if until <= ack.now && round < self.round => {
                self.min_rtt = self.min_rtt.map(|(rtt, _)| (rtt, ack.now));
                self.mode =
                    if self.is_pipe_full() { probe_bandwidth(ack.now) } else { Mode::Startup };
            }
            _ => {}
        }
    }
}

/// Flows begin at different phases, which the time picks, but none with the one that drains.
fn probe_bandwidth(now: Instant) -> Mode {
    let phase = (2 + (now.as_nanos() % 7) as usize) % CYCLE.len();
    Mode::ProbeBandwidth { phase, since: now }
}
