//! When faults have kept a service, or one of its threads, from running. That time is no part of its
//! *last second*, or a pause between a program's last words and its exit would make it seem silent.

use core::ops::Range;

use tidelock_protocol::world::lifecycle::LAST_WORDS_SPAN;

use crate::prelude::*;

/// In order, and apart from each other. The last may not be over yet.
#[derive(Default)]
pub struct Holds(Vec<Range<Instant>>);

impl Holds {
    /// `hold` begins no later than `now`.
    pub fn add(&mut self, mut hold: Range<Instant>, now: Instant) {
        while let Some(earlier) = self.0.pop_if(|earlier| hold.start <= earlier.end) {
            hold = hold.start.min(earlier.start)..hold.end.max(earlier.end);
        }
        self.0.push(hold);
        let began = self.last_second_began(now);
        self.0.retain(|hold| began <= hold.end);
    }

    /// Since when the service has been free to run for [`LAST_WORDS_SPAN`].
    pub fn last_second_began(&self, now: Instant) -> Instant {
        let (mut began, mut left) = (now, LAST_WORDS_SPAN);
        for hold in self.0.iter().rev() {
            let free = began - hold.end.min(began);
            if left < free {
                break;
            }
            (began, left) = (hold.start, left - free);
        }
        Instant::from_nanos(began.as_nanos().saturating_sub(left.as_nanos()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_is_stretched_by_the_holds_in_it_which_may_overlap() {
        let at = |millis| Instant::ZERO + Span::from_millis(millis);
        let mut holds = Holds::default();
        assert_eq!([500, 3000].map(|now| holds.last_second_began(at(now))), [at(0), at(2000)]);
        holds.add(at(3000)..at(5000), at(3000));
        holds.add(at(4000)..at(6000), at(6000));
        holds.add(at(6500)..at(9000), at(6500));
        let began = [7000, 9100, 9900, 10_500].map(|now| holds.last_second_began(at(now)));
        assert_eq!(began, [2500, 2600, 6400, 9500].map(at));
    }
}
