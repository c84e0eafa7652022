//! Times a fixed piece of work, so that a dispatcher can tell quick machines from slow ones before either has made a run.

use std::hint::black_box;
use std::time::Instant;

const TRIES: usize = 9;
/// A run is guests' own code and the real kernel's, so the work is about half a millisecond of each.
const SYSCALLS: u32 = 3000;
const STEPS: u32 = 250_000;

/// Returns the median of some tries, in microseconds.
pub fn probe_us() -> u32 {
    let mut times_us = [(); TRIES].map(|()| {
        let (began, mut state) = (Instant::now(), 1u64);
        for _ in 0..SYSCALLS {
            black_box(rustix::process::getppid());
        }
        for _ in 0..STEPS {
            state = black_box(state.wrapping_mul(state | 1).rotate_left(17));
        }
        began.elapsed().as_micros() as u32
    });
    times_us.sort_unstable();
    times_us[TRIES / 2]
}
