//! What a time daemon tells the kernel through adjtimex(2): how much faster the clocks should run,
//! and how far it trusts them. Linux's own phase-locked loop and leap seconds are left out.

use crate::prelude::*;

const STA_PLL: u32 = 0x1;
/// Pulses per second, and leap seconds.
const STA_UNSUPPORTED: u32 = 0x2 | 0x4 | 0x10 | 0x20;
const STA_UNSYNC: u32 = 0x40;
const STA_NANO: u32 = 0x2000;
const STA_READ_ONLY: u32 = 0xff00;

/// In 65,536ths of a part per million, as all frequencies are.
const MAX_FREQUENCY: i64 = 500 << 16;
const MAX_ERROR_US: i64 = 16_000_000;
const MAX_TAI_OFFSET_S: i64 = 100_000;

/// `struct timex`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Timex {
    pub modes: u32,
    padding: u32,
    pub offset: i64,
    frequency: i64,
    max_error_us: i64,
    estimated_error_us: i64,
    status: [u32; 2],
    constant: i64,
    precision_us: i64,
    tolerance: i64,
    /// Seconds, and microseconds or nanoseconds.
    time: [i64; 2],
    tick_us: i64,
    about_pulses: [u64; 8],
    tai_offset_s: i64,
    reserved: [u64; 5],
}

impl Timex {
    const OFFSET: u32 = 0x1;
    const FREQUENCY: u32 = 0x2;
    const MAX_ERROR: u32 = 0x4;
    const ESTIMATED_ERROR: u32 = 0x8;
    const STATUS: u32 = 0x10;
    const TIME_CONSTANT: u32 = 0x20;
    const TAI: u32 = 0x80;
    const STEP: u32 = 0x100;
    const MICROSECONDS: u32 = 0x1000;
    const NANOSECONDS: u32 = 0x2000;
    const TICK: u32 = 0x4000;
    /// The call is `adjtime`'s, and other modes mean something else.
    pub const ADJTIME: u32 = 0x8000;
    pub const SLEW: u32 = Self::ADJTIME | Self::OFFSET;
    pub const READ_SLEW: u32 = Self::SLEW | 0x2000;

    pub fn has(&self, modes: u32) -> bool {
        self.modes & modes == modes
    }

    /// How far to step `CLOCK_REALTIME`, if at all.
    pub fn step_ns(&self) -> Result<Option<i64>, Errno> {
        let [seconds, fraction] = self.time;
        match fraction.saturating_mul(if self.has(Self::NANOSECONDS) { 1 } else { 1000 }) {
            _ if !self.has(Self::STEP) => Ok(None),
            nanos @ 0..1_000_000_000 => {
                Ok(Some(seconds.saturating_mul(1_000_000_000).saturating_add(nanos)))
            }
            _ => Err(Errno::EINVAL),
        }
    }
}

#[derive(Clone, Copy)]
pub struct NtpState {
    frequency: i64,
    /// The length of a hundredth of a second.
    tick_us: i64,
    max_error_us: i64,
    estimated_error_us: i64,
    time_constant: i64,
    /// How far `CLOCK_TAI` is ahead of `CLOCK_REALTIME`: the leap seconds so far.
    tai_offset_s: i64,
    status: u32,
    /// Whether a daemon has set `max_error_us`. Until then we stand in for one that keeps it at zero.
    is_aging: bool,
    /// The second of the monotonic clock for which `max_error_us` holds.
    aged_to_s: u64,
}

/// A clock that is synchronized, and needs no correction.
impl Default for NtpState {
    fn default() -> Self {
        Self {
            frequency: 0,
            tick_us: 10_000,
            max_error_us: 0,
            estimated_error_us: 0,
            time_constant: 2,
            tai_offset_s: 0,
            status: 0,
            is_aging: false,
            aged_to_s: 0,
        }
    }
}

impl NtpState {
    /// How many nanoseconds to count for each second of the crystal.
    pub fn rate(&self) -> u64 {
        (self.tick_us * 100_000 + self.frequency * 1000 / 65_536) as u64
    }

    pub fn tai_offset(&self) -> Span {
        Span::from_secs(self.tai_offset_s as u64)
    }

    /// The greatest error grows by the tolerance, until the clock counts as not synchronized.
    pub fn aged_to(mut self, now: Span) -> Self {
        let seconds = now.as_secs().saturating_sub(self.aged_to_s) * u64::from(self.is_aging);
        self.max_error_us += seconds as i64 * (MAX_FREQUENCY >> 16);
        if self.max_error_us > MAX_ERROR_US {
            (self.max_error_us, self.status) = (MAX_ERROR_US, self.status | STA_UNSYNC);
        }
        Self { aged_to_s: now.as_secs(), ..self }
    }

    /// After a step, nothing is known of the error.
    pub fn stepped(self) -> Self {
        let status = self.status | STA_UNSYNC;
        Self { status, max_error_us: MAX_ERROR_US, estimated_error_us: MAX_ERROR_US, ..self }
    }

    pub fn adjusted(mut self, asked: &Timex) -> Result<Self> {
        if asked.has(Timex::TICK) && !(9000..=11_000).contains(&asked.tick_us) {
            return Err(Errno::EINVAL.into());
        }
        self.status = self.status_after(asked);
        let unsupported = |feature| Err(Error::unsupported(feature, Errno::EINVAL));
        if self.status & STA_UNSUPPORTED != 0 {
            return unsupported("adjtimex:ADJ_STATUS");
        } else if asked.has(Timex::OFFSET) && self.status & STA_PLL != 0 && asked.offset != 0 {
            return unsupported("adjtimex:ADJ_OFFSET");
        }
        if asked.has(Timex::TAI) && (0..=MAX_TAI_OFFSET_S).contains(&asked.constant) {
            self.tai_offset_s = asked.constant;
        }
        self.is_aging |= asked.has(Timex::MAX_ERROR);
        let bias = if self.status & STA_NANO == 0 { 4 } else { 0 };
        let error_us = |given: i64| given.clamp(0, MAX_ERROR_US);
        let frequency = asked.frequency.clamp(-MAX_FREQUENCY, MAX_FREQUENCY);
        let time_constant = (asked.constant.clamp(0, 10) + bias).min(10);
        let settings = [
            (Timex::FREQUENCY, &mut self.frequency, frequency),
            (Timex::TICK, &mut self.tick_us, asked.tick_us),
            (Timex::MAX_ERROR, &mut self.max_error_us, error_us(asked.max_error_us)),
            (
                Timex::ESTIMATED_ERROR,
                &mut self.estimated_error_us,
                error_us(asked.estimated_error_us),
            ),
            (Timex::TIME_CONSTANT, &mut self.time_constant, time_constant),
        ];
        for (_, setting, value) in settings.into_iter().filter(|(mode, ..)| asked.has(*mode)) {
            *setting = value;
        }
        Ok(self)
    }

    fn status_after(&self, asked: &Timex) -> u32 {
        let status = match asked.status[0] & !STA_READ_ONLY {
            _ if !asked.has(Timex::STATUS) => self.status,
            // Turning the loop off forgets the rest.
            given if self.status & !given & STA_PLL != 0 => given,
            given => self.status & STA_READ_ONLY | given,
        };
        match (asked.has(Timex::MICROSECONDS), asked.has(Timex::NANOSECONDS)) {
            (true, _) => status & !STA_NANO,
            (_, true) => status | STA_NANO,
            _ => status,
        }
    }

    /// The call's result, `TIME_OK` or `TIME_ERROR`.
    pub fn state(&self) -> u64 {
        if self.status & STA_UNSYNC == 0 { 0 } else { 5 }
    }

    pub fn report(&self, modes: u32, offset: i64, realtime: Span) -> Timex {
        let unit_ns = if self.status & STA_NANO == 0 { 1000 } else { 1 };
        Timex {
            modes,
            offset,
            frequency: self.frequency,
            max_error_us: self.max_error_us,
            estimated_error_us: self.estimated_error_us,
            status: [self.status, 0],
            constant: self.time_constant,
            precision_us: 1,
            tolerance: MAX_FREQUENCY,
            time: [realtime.as_secs() as i64, realtime.subsec_nanos() as i64 / unit_ns],
            tick_us: self.tick_us,
            tai_offset_s: self.tai_offset_s,
            ..Timex::default()
        }
    }
}
