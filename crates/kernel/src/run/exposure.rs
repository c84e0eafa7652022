//! Whether CPU time that no tick has stood for could have hidden work that decides whether a host is counted.
//!
//! A machine that stalls for 50 ms, as virtual ones do, gives some process that much time and one tick. The next look at its
//! exact clock finds the time, but not the [stretch](super::stretch) that had it. Most stretches are so short that it
//! would leave any of them far below the limit. So a host notes when it last had a stretch of each length.

use tidelock_protocol::Instant;
use tidelock_protocol::counted::{
    MAX_WORK_A_NANOSECOND, UnseenTime, WORK_LIMIT, WORK_PERIOD, start_of_period,
};

const LEVELS: usize = 24;
const WORK_A_LEVEL: u64 = WORK_LIMIT.div_ceil(LEVELS as u64);

#[derive(Default)]
pub struct Exposure {
    /// For each level of work, the latest period in which a stretch was known to have done at most that much.
    periods: [Option<Instant>; LEVELS],
    /// When a timed step last ended. Its limit is so low that any unseen time could hide it.
    timed_at: Option<Instant>,
}

impl Exposure {
    /// A stretch of this `period` has done at most so much `work`.
    #[inline]
    pub fn note_stretch(&mut self, period: Instant, work: u64) {
        self.periods[((work / WORK_A_LEVEL) as usize).min(LEVELS - 1)] = Some(period);
    }

    #[inline]
    pub fn note_timed_step(&mut self, now: Instant) {
        self.timed_at = Some(now);
    }

    pub fn could_hide_limit(&self, unseen: UnseenTime) -> bool {
        let first_period = Some(start_of_period(unseen.since, WORK_PERIOD));
        let level = self.periods.iter().rposition(|&period| period >= first_period);
        let seen_work = level.map_or(0, |level| (level as u64 + 1) * WORK_A_LEVEL);
        let unseen_work = unseen.most.as_nanos().saturating_mul(MAX_WORK_A_NANOSECOND);
        self.timed_at >= Some(unseen.since) || unseen_work >= WORK_LIMIT.saturating_sub(seen_work)
    }
}

#[test]
fn unseen_time_matters_only_beside_enough_seen_work_or_a_timed_step() {
    use tidelock_protocol::Span;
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

    exposure.note_timed_step(at(1200));
    assert!(exposure.could_hide_limit(unseen(1200, 60)));
    assert!(!exposure.could_hide_limit(unseen(1201, 60)));
}
