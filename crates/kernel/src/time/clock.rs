//! What each of a host's clocks reads, and when it will read something else.

use tidelock_protocol::time::StartDate;

use super::NtpState;
use crate::prelude::*;

const BILLION: u128 = 1_000_000_000;
/// While the clocks slew, they gain or lose a nanosecond in this many.
const SLEW_PERIOD: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    Realtime,
    /// `CLOCK_TAI`: the real time plus the leap seconds that a time daemon has reported.
    Tai,
    /// The host never sleeps, so this is the time since boot too.
    Monotonic,
    /// `CLOCK_MONOTONIC_RAW`, which no time daemon steers. Nothing can wait for it.
    Raw,
    ProcessCpu(Pid),
    ThreadCpu(Tid),
}

/// The readings at the last change of any clock, and the rate since.
#[derive(Clone, Copy)]
pub struct Clocks {
    since: Instant,
    monotonic: Span,
    raw: Span,
    realtime: Span,
    /// How many of the host's nanoseconds pass in a true second.
    rate: u64,
    /// The same, before the discipline's correction.
    crystal_rate: u64,
    /// What `adjtime` has asked the clocks to gain, and they hadn't at `since`.
    slew_ns: i64,
    discipline: NtpState,
    /// The end of the last tick that was [held](Self::hold_tick), and the real time at its start.
    tick: Option<(Instant, Span)>,
}

impl Clocks {
    /// At 250 Hz.
    pub const JIFFY: Span = Span::from_millis(4);

    /// Linux can't be set past 2232, thirty years before its count of nanoseconds overflows.
    pub const LATEST_STEP: Span = Span::from_secs(8_277_292_036);

    /// A host has been up for a while when its programs start, because many of them take a
    /// monotonic time of zero to mean "long ago".
    pub const UPTIME_AT_START: Span = Span::from_secs(24 * 60 * 60);

    #[inline]
    pub fn monotonic(&self, now: Instant) -> Span {
        self.monotonic + self.elapsed(now)
    }

    pub fn raw(&self, now: Instant) -> Span {
        self.raw + Self { rate: self.crystal_rate, ..*self }.steadily_elapsed(now)
    }

    /// The time since the Unix epoch.
    #[inline]
    pub fn realtime(&self, now: Instant) -> Span {
        self.realtime + self.elapsed(now)
    }

    /// The time that files get, and `time` and `CLOCK_REALTIME_COARSE` read. It is usually exact.
    #[inline]
    pub fn coarse_realtime(&self, now: Instant) -> Span {
        self.tick.filter(|&(end, _)| now < end).map_or_else(|| self.realtime(now), |(_, time)| time)
    }

    /// Has that stand still for a jiffy, as it always does on Linux. Returns when it moves again.
    pub fn hold_tick(&mut self, now: Instant) -> Instant {
        let fresh = (now + Self::JIFFY, self.realtime(now));
        self.tick.take_if(|(end, _)| *end <= now);
        self.tick.get_or_insert(fresh).0
    }

    pub fn discipline(&self) -> NtpState {
        self.discipline
    }

    pub fn when_monotonic_reads(&self, reading: Span) -> Instant {
        self.since + self.true_span(reading - self.monotonic)
    }

    pub fn when_realtime_reads(&self, reading: Span) -> Instant {
        self.since + self.true_span(reading - self.realtime)
    }

    pub fn with_realtime(self, now: Instant, realtime: Span) -> Self {
        Self { realtime, tick: None, ..self.anchored_at(now) }
    }

    pub fn with_skew(self, now: Instant, parts_per_billion: i64) -> Self {
        let rate = (BILLION as u64).saturating_add_signed(parts_per_billion).max(1);
        self.anchored_at(now).with_rate(rate, self.discipline)
    }

    /// With no `slew_ns`, a slew that is under way goes on.
    pub fn with_discipline(self, now: Instant, discipline: NtpState, slew_ns: Option<i64>) -> Self {
        let clocks = self.anchored_at(now);
        let clocks = Self { slew_ns: slew_ns.unwrap_or(clocks.slew_ns), ..clocks };
        clocks.with_rate(clocks.crystal_rate, discipline)
    }

    fn elapsed(&self, now: Instant) -> Span {
        let steady = self.steadily_elapsed(now);
        Span::from_nanos(steady.as_nanos().saturating_add_signed(self.slewed_ns(steady)))
    }

    fn steadily_elapsed(&self, now: Instant) -> Span {
        match u128::from(self.rate) {
            BILLION => now - self.since,
            rate => saturated(u128::from((now - self.since).as_nanos()) * rate / BILLION),
        }
    }

    fn slewed_ns(&self, steady: Span) -> i64 {
        let most = (steady.as_nanos() / SLEW_PERIOD) as i64;
        self.slew_ns.clamp(-most, most)
    }

    /// The least true time after `since` in which the host's clocks advance by `span`.
    fn true_span(&self, span: Span) -> Span {
        let (nanos, slew) = (span.as_nanos(), self.slew_ns.unsigned_abs());
        let steady = match self.slew_ns {
            0 => nanos,
            1.. => nanos - slew.min(nanos / (SLEW_PERIOD + 1)),
            _ => nanos.saturating_add(slew.min(nanos.saturating_sub(1) / (SLEW_PERIOD - 1))),
        };
        match u128::from(self.rate) {
            BILLION => Span::from_nanos(steady),
            rate => saturated((u128::from(steady) * BILLION).div_ceil(rate)),
        }
    }

    fn anchored_at(self, now: Instant) -> Self {
        let elapsed = self.elapsed(now);
        let (monotonic, realtime) = (self.monotonic + elapsed, self.realtime + elapsed);
        Self {
            since: now,
            monotonic,
            raw: self.raw(now),
            realtime,
            slew_ns: self.slew_left_ns(now),
            ..self
        }
    }

    pub fn slew_left_ns(&self, now: Instant) -> i64 {
        self.slew_ns - self.slewed_ns(self.steadily_elapsed(now))
    }

    /// The clocks never stand still or run backwards, whatever is asked.
    fn with_rate(self, crystal_rate: u64, discipline: NtpState) -> Self {
        let rate = u128::from(crystal_rate) * u128::from(discipline.rate()) / BILLION;
        Self { rate: saturated(rate).as_nanos().max(1), crystal_rate, discipline, ..self }
    }

    /// `CLOCK_REALTIME` keeps its error across the reboot, as a battery-backed clock would.
    pub fn boot(&mut self, now: Instant, extra_uptime: Span) {
        let monotonic = Self::UPTIME_AT_START + extra_uptime;
        let booted = Self { monotonic, raw: monotonic, slew_ns: 0, ..self.anchored_at(now) };
        *self = booted.with_rate(self.crystal_rate, NtpState::default());
    }

    pub fn starting_at(date: StartDate) -> Self {
        Self {
            since: Instant::ZERO,
            monotonic: Self::UPTIME_AT_START,
            raw: Self::UPTIME_AT_START,
            realtime: date.0,
            rate: BILLION as u64,
            crystal_rate: BILLION as u64,
            tick: None,
            slew_ns: 0,
            discipline: NtpState::default(),
        }
    }
}

fn saturated(nanos: u128) -> Span {
    nanos.try_into().map_or(Span::MAX, Span::from_nanos)
}

impl Clock {
    /// The clock on which a relative timeout is measured. Stepping `CLOCK_REALTIME` must not change
    /// it.
    pub fn steady(self) -> Self {
        if matches!(self, Self::Realtime | Self::Tai) { Self::Monotonic } else { self }
    }
}

/// How many times a timer has expired by `now`, and when it next does.
pub fn catch_up(expiry: Span, interval: Span, now: Span) -> (u64, Span) {
    if now < expiry {
        return (0, expiry);
    }
    let expiries = 1 + (now - expiry).as_nanos().checked_div(interval.as_nanos()).unwrap_or(0);
    (expiries, expiry + interval * expiries)
}
