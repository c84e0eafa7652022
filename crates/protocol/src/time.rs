//! Virtual time, in whole nanoseconds. Arithmetic saturates, so that "never" stays never.

use core::fmt;
use core::ops::{Add, AddAssign, Div, Mul, Sub};

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// What `CLOCK_REALTIME` reads when a run starts: the time since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartDate(pub Span);

impl Default for StartDate {
    /// 2000-01-01 00:00:00 UTC, when every run started that has no date recorded.
    fn default() -> Self {
        Self(Span::from_secs(946_684_800))
    }
}

/// A point in virtual time, counted from the start of the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
// On the wire and in shared memory, just the number.
#[derive(Serialize, Deserialize, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct Instant(u64);

/// A length of virtual time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
// On the wire and in shared memory, just the number.
#[derive(Serialize, Deserialize, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct Span(u64);

impl Instant {
    pub const ZERO: Self = Self(0);
    pub const NEVER: Self = Self(u64::MAX);

    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    pub const fn as_nanos(self) -> u64 {
        self.0
    }
}

impl Span {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    pub const fn from_micros(micros: u64) -> Self {
        Self(micros.saturating_mul(1_000))
    }

    pub const fn from_millis(millis: u64) -> Self {
        Self(millis.saturating_mul(1_000_000))
    }

    pub const fn from_secs(secs: u64) -> Self {
        Self(secs.saturating_mul(NANOS_PER_SECOND))
    }

    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    pub const fn as_micros(self) -> u64 {
        self.0 / 1_000
    }

    pub const fn as_millis(self) -> u64 {
        self.0 / 1_000_000
    }

    pub const fn as_secs(self) -> u64 {
        self.0 / NANOS_PER_SECOND
    }

    pub const fn subsec_nanos(self) -> u64 {
        self.0 % NANOS_PER_SECOND
    }
}

macro_rules! saturating {
    ($($left:ident $operator:ident $right:ident = $output:ident: $method:ident by $with:ident;)*) => {$(
        impl $operator<$right> for $left {
            type Output = $output;

            #[inline]
            fn $method(self, other: $right) -> $output {
                $output(self.0.$with(other.0))
            }
        }
    )*};
}

saturating! {
    Instant Add Span = Instant: add by saturating_add;
    Instant Sub Span = Instant: sub by saturating_sub;
    Instant Sub Instant = Span: sub by saturating_sub;
    Span Add Span = Span: add by saturating_add;
    Span Sub Span = Span: sub by saturating_sub;
}

impl AddAssign<Span> for Instant {
    fn add_assign(&mut self, span: Span) {
        *self = *self + span;
    }
}

impl AddAssign for Span {
    fn add_assign(&mut self, span: Span) {
        *self = *self + span;
    }
}

impl Mul<u64> for Span {
    type Output = Span;

    fn mul(self, factor: u64) -> Span {
        Span(self.0.saturating_mul(factor))
    }
}

impl Div<u64> for Span {
    type Output = Span;

    fn div(self, divisor: u64) -> Span {
        Span(self.0 / divisor)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:09}s", self.as_secs(), self.subsec_nanos())
    }
}

impl fmt::Display for Instant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Span(self.0).fmt(f)
    }
}
