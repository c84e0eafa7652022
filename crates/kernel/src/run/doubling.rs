//! Recognises a loop that doubles its work until the clock shows that it took some time.
//!
//! Natively that never shows, so such a loop would go on to the [meter](super::meter)'s limit. Its program may
//! then use that count again, for dearer work. So a thread that keeps reading the clock from one frame is metered
//! for as long as its work between the reads keeps doubling, which in other programs is a few short steps.

use crate::prelude::*;

/// A thread is watched after each so many reads in a row, until it has made [`MAX_READS`].
const READS_A_WATCH: u32 = 24;
const FIRST_READS: u32 = 12;
const MAX_READS: u32 = 60;
/// The first steps only give the size to start from, and may be this long.
const FIRST_STEPS: u32 = 2;
const MAX_FIRST_WORK: u64 = 1 << 20;
/// So many short steps may lie between two timed ones.
const MAX_SHORT_STEPS: u32 = 2;
const DOUBLINGS: u32 = 8;

/// A *step* is what the thread does between two reads.
pub struct Doubling {
    pub tid: Tid,
    /// How many reads in a row it had made when it was first watched, and when this step began.
    first_read: u32,
    last_read: u32,
    step: u64,
    longest_step: u64,
    short_steps: u32,
    doublings: u32,
}

impl Doubling {
    /// `tid` makes its next read, after which it has made so many `reads` in a row.
    #[inline]
    pub fn begin(tid: Tid, reads: u32) -> Option<Self> {
        (reads <= MAX_READS && reads % READS_A_WATCH == FIRST_READS).then_some(Self {
            tid,
            first_read: reads,
            last_read: reads,
            step: 0,
            longest_step: 0,
            short_steps: 0,
            doublings: 0,
        })
    }

    fn is_sizing(&self) -> bool {
        self.last_read - self.first_read < FIRST_STEPS
    }

    /// Returns whether the step may still be a doubling.
    pub fn add_work(&mut self, units: u64) -> bool {
        self.step += units;
        self.step <= if self.is_sizing() { MAX_FIRST_WORK } else { self.longest_step * 11 / 4 }
    }

    /// The thread goes on, and has by now made so many `reads` in a row. Returns whether it is still worth watching.
    pub fn go_on(&mut self, reads: u32) -> bool {
        if reads <= self.last_read {
            return reads == self.last_read;
        }
        let step = core::mem::take(&mut self.step);
        if self.is_sizing() {
            self.longest_step = self.longest_step.max(step);
        } else if step > self.longest_step * 7 / 4 {
            (self.longest_step, self.short_steps) = (step, 0);
            self.doublings += 1;
        } else {
            self.short_steps += 1;
        }
        self.last_read = reads;
        self.short_steps <= MAX_SHORT_STEPS
    }

    pub fn is_proved(&self) -> bool {
        self.doublings == DOUBLINGS
    }
}
