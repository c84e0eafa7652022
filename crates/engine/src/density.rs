//! Whether an unpacked run would cost less packed, although its packed hosts would then run twice.
//!
//! Packing saves Linux's switch at each wake-up, and the second run repeats all the rest. So it wins only
//! where hosts wake very often for very little. The digest is the same either way, so real time may decide.
//! journal/filling-a-machine.md has the measurements.

use std::time::Duration;

use tidelock_protocol::Instant;

use crate::guests;

/// With fewer hosts than this, packing gains little.
pub const MANY_HOSTS: usize = 100;
/// Packing wins if the guests use less processor time than this for each wake-up.
const MAX_CPU_PER_WAKEUP: Duration = Duration::from_micros(25);
/// A run begins again only if what is left of it would cost this many times what it has so far.
const MIN_REST_FACTOR: f64 = 8.0;
/// Each look reads every guest's clock, so the time until the next one grows by half.
const FIRST_LOOK: Duration = Duration::from_millis(200);

/// Looks at a run now and then, while it goes on.
pub struct Probe {
    began: std::time::Instant,
    next_look: Duration,
    last: Sample,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    at: Instant,
    wakeups: u64,
    guests_cpu: Duration,
}

pub fn is_dense(wakeups: u64, guests_cpu: Duration) -> bool {
    guests_cpu.as_nanos() < MAX_CPU_PER_WAKEUP.as_nanos() * u128::from(wakeups)
}

impl Probe {
    pub fn start() -> Self {
        Self { began: std::time::Instant::now(), next_look: FIRST_LOOK, last: Sample::default() }
    }

    /// Returns whether a run that is now `at` that time, on its way to `end`, should begin again packed.
    pub fn favours_packing(&mut self, at: Instant, end: Instant, wakeups: u64) -> bool {
        if self.began.elapsed() < self.next_look {
            return false;
        }
        self.next_look = self.began.elapsed() * 3 / 2;
        let sample = Sample { at, wakeups, guests_cpu: guests::live_cpu() };
        sample.favours_packing(std::mem::replace(&mut self.last, sample), end)
    }
}

impl Sample {
    fn favours_packing(self, earlier: Self, end: Instant) -> bool {
        let cpu = self.guests_cpu.saturating_sub(earlier.guests_cpu);
        let nanos =
            |from: Instant, to: Instant| to.as_nanos().saturating_sub(from.as_nanos()) as f64;
        let rest_s = cpu.as_secs_f64() * nanos(self.at, end) / nanos(earlier.at, self.at);
        earlier.at < self.at
            && is_dense(self.wakeups - earlier.wakeups, cpu)
            && rest_s > MIN_REST_FACTOR * self.guests_cpu.as_secs_f64()
    }
}

#[test]
fn a_run_begins_again_only_if_it_is_dense_and_far_from_its_end() {
    let seconds = |seconds: u64| Instant::from_nanos(seconds * 1_000_000_000);
    let sample = |at_s, wakeups| Sample {
        at: seconds(at_s),
        wakeups,
        guests_cpu: Duration::from_secs(at_s),
    };
    assert!(sample(2, 100_000).favours_packing(sample(1, 0), seconds(60)));
    assert!(!sample(2, 100_000).favours_packing(sample(1, 0), seconds(10)));
    assert!(!sample(2, 10_000).favours_packing(sample(1, 0), seconds(60)));
}
