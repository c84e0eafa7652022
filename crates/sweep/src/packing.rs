//! A worker's part in `--pack`. Unpacked runs remain the reference: each new kind of
//! failure is confirmed by a rerun, and reruns are never packed.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Mutex, Once, PoisonError};

use tracing::warn;

pub(crate) struct Packing {
    pub is_on: bool,
    /// For each signature, the lowest seed for which this worker has asked for a rerun.
    checked: Mutex<BTreeMap<String, u64>>,
    suggestion: Once,
}

impl Packing {
    pub fn new(is_on: bool) -> Self {
        Self { is_on, checked: Mutex::default(), suggestion: Once::new() }
    }

    /// Whether a first run with these failures must be made again, unpacked. Summaries show the lowest
    /// seed of each kind, so it is the lowest that counts, in whatever order they end.
    pub fn wants_rerun(&self, seed: u64, failures: &[String]) -> bool {
        let mut checked = self.checked.lock().unwrap_or_else(PoisonError::into_inner);
        let is_lowest = |failure: &&String| checked.get(*failure).is_none_or(|&it| seed < it);
        let new = Vec::from_iter(failures.iter().filter(|_| self.is_on).filter(is_lowest));
        checked.extend(new.iter().map(|&failure| (failure.clone(), seed)));
        !new.is_empty()
    }

    /// Says so if the first run, which is in the folder `run`, would have gained from packing.
    pub fn suggest(&self, run: &Path) {
        let packable_hosts = || {
            let stats = std::fs::read(run.join("stats.json")).ok()?;
            serde_json::from_slice::<serde_json::Value>(&stats).ok()?["packable_hosts"].as_u64()
        };
        self.suggestion.call_once(|| {
            if let Some(hosts) = packable_hosts().filter(|_| !self.is_on) {
                warn!("{}", tidelock_runner::packing_advice(hosts as usize));
            }
        });
    }
}
