//! Whether CPU time that no tick has stood for could have hidden work that decides whether a host is counted.
//!
//! A look at a process's exact clock finds such time, but not the [stretch](super::stretch) that had it. Most stretches are so
//! short that 50 ms would leave any of them far below the limit. So a host notes when it last had a stretch of each length.
//!
//! A timed step has a far lower limit. Most programs have few of those, so each is timed by the exact clock, up to a ration.

use tidelock_protocol::counted::{
    MAX_WORK_A_NANOSECOND, UnseenTime, WORK_LIMIT, WORK_PERIOD, start_of_period,
};

use super::stretch::TIMED_STEP_WORK;
use crate::prelude::*;

/// So many timed steps between two looks get their real calls. A poller would have a million.
const MAX_CLOCKED_STEPS: u32 = 16;
/// The ticks of 100 ms stand for this much.
const LONG_WORK: u64 = WORK_LIMIT / 4;
const LEVELS: usize = 24;
const WORK_A_LEVEL: u64 = WORK_LIMIT.div_ceil(LEVELS as u64);

#[derive(Default)]
pub struct Exposure {
    /// For each level of work, the latest period in which a stretch was known to have done at most that much.
    periods: [Option<Instant>; LEVELS],
    /// When a timed step last ended that is not known to have been short.
    timed_at: Option<Instant>,
    /// The thread whose timed step began last, and the CPU time that its process had had by then.
    clocked: Option<(Tid, Span)>,
    clocked_steps: u32,
    has_had_long_stretch: bool,
}

impl Exposure {
    /// A stretch of this `period` has done at most so much `work`.
    #[inline]
    pub fn note_stretch(&mut self, period: Instant, work: u64) {
        self.periods[((work / WORK_A_LEVEL) as usize).min(LEVELS - 1)] = Some(period);
        self.has_had_long_stretch |= work >= LONG_WORK;
    }

    #[inline]
    pub fn has_had_long_stretch(&self) -> bool {
        self.has_had_long_stretch
    }

    #[inline]
    pub fn begin_timed_step(&mut self, tid: Tid, cpu_time: impl FnOnce() -> Span) {
        self.clocked = None;
        if self.clocked_steps < MAX_CLOCKED_STEPS {
            self.clocked_steps += 1;
            self.clocked = Some((tid, cpu_time()));
        }
    }

    #[inline]
    pub fn end_timed_step(&mut self, tid: Tid, now: Instant, cpu_time: impl FnOnce() -> Span) {
        let longest = Span::from_nanos(TIMED_STEP_WORK / MAX_WORK_A_NANOSECOND);
        let clocked = self.clocked.take().filter(|&(owner, _)| owner == tid);
        if clocked.is_none_or(|(_, began)| cpu_time() >= began + longest) {
            self.timed_at = Some(now);
        }
    }

    pub fn renew_ration(&mut self) {
        self.clocked_steps = 0;
    }

    /// The host has new real processes, with new clocks.
    pub fn forget_clock(&mut self) {
        self.clocked = None;
    }

    pub fn could_hide_limit(&self, unseen: UnseenTime) -> bool {
        let first_period = Some(start_of_period(unseen.since, WORK_PERIOD));
        let level = self.periods.iter().rposition(|&period| period >= first_period);
        let seen_work = level.map_or(0, |level| (level as u64 + 1) * WORK_A_LEVEL);
        let unseen_work = unseen.most.as_nanos().saturating_mul(MAX_WORK_A_NANOSECOND);
        self.timed_at >= Some(unseen.since) || unseen_work >= WORK_LIMIT.saturating_sub(seen_work)
    }
}

impl Kernel {
    /// The running thread enters the kernel.
    #[inline]
    pub(super) fn note_end_of_step(&mut self) {
        if self.context().pace.is_timing_a_step() {
            let (tid, platform) = (self.tid(), self.platform);
            self.meter.exposure.end_timed_step(tid, self.now, || platform.real_cpu_time());
        }
    }

    /// Some process has looked at its exact clock, and has told of all that it found. Returns the host's time.
    pub fn note_look(&mut self) -> Instant {
        self.meter.exposure.renew_ration();
        self.now
    }

    /// Whether a stretch or a step that has ended could have reached its limit in this time.
    pub fn could_hide_limit(&self, unseen: UnseenTime) -> bool {
        self.meter.exposure.could_hide_limit(unseen)
    }
}

#[test]
fn unseen_time_matters_only_beside_enough_seen_work_or_a_timed_step() {
    let at = |ms| Instant::ZERO + Span::from_millis(ms);
    let unseen = |since_ms, ms| UnseenTime { since: at(since_ms), most: Span::from_millis(ms) };
    let mut exposure = Exposure::default();
    assert!(!exposure.could_hide_limit(unseen(0, 399)));
    assert!(exposure.could_hide_limit(unseen(0, 400)));

    exposure.note_stretch(at(500), WORK_LIMIT / 4 * 3 - 1);
    exposure.note_stretch(at(1000), 1);
    assert!(!exposure.could_hide_limit(unseen(999, 99)));
    assert!(exposure.could_hide_limit(unseen(999, 100)));
    assert!(!exposure.could_hide_limit(unseen(1000, 300)));

    // Each step has its thread at both ends, and its length.
    let mut is_exposed_by = |now_ms, steps: &[(u32, u32, u64)]| {
        exposure.renew_ration();
        for &(first, last, ms) in steps {
            exposure.begin_timed_step(Tid(first), || Span::ZERO);
            exposure.end_timed_step(Tid(last), at(now_ms), || Span::from_millis(ms));
        }
        assert!(!exposure.could_hide_limit(unseen(now_ms + 1, 60)));
        exposure.could_hide_limit(unseen(now_ms, 60))
    };
    assert!(!is_exposed_by(1100, &[(1, 1, 71); 16]));
    assert!(is_exposed_by(1200, &[(1, 1, 72)]));
    assert!(is_exposed_by(1300, &[(1, 2, 0)]));
    assert!(is_exposed_by(1400, &[(1, 1, 0); 17]));
}
