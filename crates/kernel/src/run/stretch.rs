//! What is known of the work that a process has done in a [stretch](super::meter), and in its latest *step*,
//! which is the part since the host's clock last moved.

use tidelock_protocol::counted::{SUSPICIOUS_WORK, WORK_LIMIT};

use crate::prelude::*;

/// A count that isn't exact is at its limit this much sooner. A cycle that is found there was
/// certainly entered before the true limit.
const MARGIN: u64 = 1 << 26;

/// What ordinary code does on a quick processor. A screen goes by this, since it meters no stretch.
const USUAL_WORK_A_NANOSECOND: u64 = 8;

#[derive(Clone, Copy)]
struct Limit {
    work: u64,
    /// All further work is metered once the ticks stand for this much.
    suspicious: u64,
}

const OF_STRETCH: Limit = Limit { work: WORK_LIMIT, suspicious: SUSPICIOUS_WORK };
/// For a step that its thread is timing. A loop that sees its work take no time may set itself a hundred times
/// as much next, so it must be caught early. It is suspected after five ticks of 4 ms.
const OF_TIMED_STEP: Limit = Limit { work: TIMED_STEP_WORK, suspicious: 1_200_000_000 };
pub(super) const TIMED_STEP_WORK: u64 = 1 << 32;

#[derive(Clone, Copy, Default)]
struct Count {
    metered: u64,
    /// The most that was done natively up to the last tick, and the most that no tick stands for yet: a part of
    /// one that Linux has charged, and a part of one that it has missed.
    native: u64,
    after_tick: u64,
    /// In a screen: the real time of its ticks.
    in_place: Span,
}

impl Count {
    fn most(self) -> u64 {
        self.metered + self.native + self.after_tick
    }
}

/// What is known of the beginning of a stretch, before it was metered.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Unmetered {
    /// It is not over, or the clock hasn't moved since, so no other run of the host could tell where it ends.
    #[default]
    Open,
    /// All has been metered since the clock came to this time, at which the metered work was this much.
    Before(Instant, u64),
    Measured,
    Unmeasurable,
}

#[derive(Clone, Copy, Default)]
pub struct Stretch {
    /// The start of its period.
    since: Instant,
    whole: Count,
    step_at: Instant,
    step: Count,
    is_step_timed: bool,
    unmetered: Unmetered,
}

impl Stretch {
    /// One that begins now, in the period that began `since`, and is metered throughout.
    pub fn exact(since: Instant) -> Self {
        Self { since, unmetered: Unmetered::Measured, ..Self::default() }
    }

    /// Brings it to `now`, which is in the period that began `since`.
    #[inline]
    pub fn advance(&mut self, since: Instant, now: Instant, is_step_timed: bool) {
        if self.since != since {
            *self = Self { since, ..Self::default() };
        }
        if self.step_at != now {
            (self.step_at, self.step) = (now, Count::default());
            if self.unmetered == Unmetered::Open && self.whole.native >= OF_STRETCH.suspicious {
                self.unmetered = Unmetered::Before(now, self.whole.metered);
            }
        }
        self.is_step_timed = is_step_timed;
    }

    #[inline]
    fn any(&self, test: impl Fn(Count, Limit) -> bool) -> bool {
        test(self.whole, OF_STRETCH) || self.is_step_timed && test(self.step, OF_TIMED_STEP)
    }

    /// No processor does more than `work_a_tick` in each of these `ticks`.
    pub fn add_ticks(&mut self, ticks: u32, work_a_tick: u64) {
        // Once it is suspicious, all its work is metered.
        if self.is_suspicious() {
            return;
        }
        for count in [&mut self.whole, &mut self.step] {
            count.native += u64::from(ticks) * work_a_tick;
            count.after_tick = 2 * work_a_tick;
        }
        // The ticks of the rest of this step go unheeded, and the stretch may be native again afterwards.
        if self.is_suspicious() && self.whole.native < OF_STRETCH.suspicious {
            self.whole.native += self.whole.after_tick;
        }
    }

    /// For a screen. Returns whether an exact run would likely be at its limit by now.
    pub fn add_time_in_place(&mut self, time: Span) -> bool {
        self.whole.in_place += time;
        self.step.in_place += time;
        self.any(|count, limit| count.in_place.as_nanos() * USUAL_WORK_A_NANOSECOND >= limit.work)
    }

    pub fn add_metered(&mut self, units: u64) {
        self.whole.metered += units;
        self.step.metered += units;
    }

    /// Makes the count exact, if `measure` can tell how much work the stretch had had before a given time.
    pub fn measure_beginning(&mut self, measure: impl FnOnce(Instant) -> Option<u64>) {
        let Unmetered::Before(until, metered_then) = self.unmetered else { return };
        self.unmetered = Unmetered::Unmeasurable;
        if let Some(work) = measure(until) {
            let metered = work + self.whole.metered - metered_then;
            (self.whole, self.unmetered) =
                (Count { metered, ..Count::default() }, Unmetered::Measured);
        }
    }

    pub fn is_measured_in(&self, period: Instant) -> bool {
        self.since == period && self.unmetered == Unmetered::Measured
    }

    pub fn work_in(&self, period: Instant) -> u64 {
        if self.since == period { self.whole.metered } else { 0 }
    }

    /// Returns the start of its period, and the most work that it may have done.
    #[inline]
    pub fn most_work(&self) -> (Instant, u64) {
        (self.since, self.whole.most())
    }

    pub fn work_of_step(&self) -> u64 {
        self.step.metered
    }

    #[inline]
    pub fn is_suspicious(&self) -> bool {
        self.unmetered == Unmetered::Measured
            || self.any(|count, limit| count.native >= limit.suspicious)
    }

    pub fn is_suspicious_in(&self, period: Instant) -> bool {
        self.since == period && self.is_suspicious()
    }

    /// For a stretch of which all has been metered.
    pub fn is_at_limit(&self) -> bool {
        self.any(|count, limit| count.metered >= limit.work)
    }

    pub fn may_be_at_limit(&self) -> bool {
        self.any(|count, limit| count.most() >= limit.work)
    }

    pub fn may_be_near_limit(&self) -> bool {
        self.any(|count, limit| count.most() >= limit.work - MARGIN)
    }
}
