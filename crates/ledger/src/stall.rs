//! Writes that fail and are repeated, so that whoever waits for them can say for what, and since when.

use std::fmt::{self, Display};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tracing::warn;

/// Writes that have failed for less time may be waiting out a restart.
const QUIET_TIME: Duration = Duration::from_secs(10);
/// A stall is over if no write has failed for so long. One try may take a minute to time out.
const MEMORY: Duration = Duration::from_secs(90);

/// No write has succeeded for some time, and one has lately failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stall {
    pub age: Duration,
    /// Of the latest try.
    pub problem: String,
}

/// Follows the writes of one client.
#[derive(Default)]
pub struct StallWatch(Mutex<Option<Failures>>);

struct Failures {
    first: Instant,
    last: Instant,
    problem: String,
    is_mentioned: bool,
}

impl Stall {
    /// Whether it is worth telling a user.
    pub fn is_long(&self) -> bool {
        self.age >= QUIET_TIME
    }
}

impl Display for Stall {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "writes have failed for {} s: {}", self.age.as_secs(), self.problem)
    }
}

impl StallWatch {
    fn failures(&self) -> MutexGuard<'_, Option<Failures>> {
        let mut failures = self.0.lock().expect("nothing panics while it is held");
        failures.take_if(|failures| failures.last.elapsed() > MEMORY);
        failures
    }

    pub fn succeeded(&self) {
        *self.failures() = None;
    }

    /// Warns once, when the stall has become long.
    pub fn failed(&self, problem: String) {
        let (mut failures, last) = (self.failures(), Instant::now());
        let (first, was_mentioned) =
            failures.as_ref().map_or((last, false), |known| (known.first, known.is_mentioned));
        let stall = Stall { age: last - first, problem };
        let is_mentioned = stall.is_long();
        if is_mentioned && !was_mentioned {
            warn!("waiting for the store, where {stall}");
        }
        *failures = Some(Failures { first, last, problem: stall.problem, is_mentioned });
    }

    pub fn stall(&self) -> Option<Stall> {
        let failures = self.failures();
        let Failures { first, problem, .. } = failures.as_ref()?;
        Some(Stall { age: first.elapsed(), problem: problem.clone() })
    }
}
