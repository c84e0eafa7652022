//! A worker's part in packing: which runs are packed. Unpacked runs remain the reference, so reruns
//! are packed only where no other run fits. Under `--pack` or `--fork-at`, each new kind of failure gets one.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, Once, PoisonError};

use tidelock_engine::MANY_HOSTS;
use tidelock_runner::{PackMode, packing_pays};
use tracing::warn;

use crate::Definition;
use crate::admission::Admission;
use crate::job::{Job, Purpose};

pub(crate) struct Packing {
    pub asked: PackMode,
    processes: u64,
    has_many_hosts: bool,
    reruns_failures: bool,
    /// Whether a run has found that packing costs less.
    pays: AtomicBool,
    /// How many runs this host may have at once, if other workers share it. Otherwise 0.
    runs_on_host: AtomicU64,
    /// For each signature, the lowest seed for which this worker has asked for a rerun.
    checked: Mutex<BTreeMap<String, u64>>,
}

impl Packing {
    pub fn new(asked: PackMode, definition: &Definition) -> Self {
        let (pays, runs_on_host, checked) = Default::default();
        let reruns_failures = asked == PackMode::Confirmed || definition.course.fork.is_some();
        Self {
            asked,
            processes: definition.processes,
            has_many_hosts: definition.processes >= MANY_HOSTS as u64,
            reruns_failures,
            pays,
            runs_on_host,
            checked,
        }
    }

    /// This worker makes up to `own` runs at once, and others on its host may make so many `neighbours`.
    pub fn expect_company(&self, own: usize, neighbours: usize) {
        let runs = if neighbours == 0 { 0 } else { own.saturating_add(neighbours) };
        self.runs_on_host.store(runs as u64, Relaxed);
    }

    pub fn has_company(&self) -> bool {
        self.runs_on_host.load(Relaxed) > 0
    }

    /// Returns how to make a run of `job` that is no screen.
    pub fn mode_for(&self, job: &Job, admission: &Admission) -> PackMode {
        match job.purpose {
            Purpose::Rerun => self.reference_mode(admission),
            _ => self.exact_mode(admission),
        }
    }

    /// A pack that isn't confirmed can hide a wild pointer, and only many hosts gain enough for that.
    pub fn mode_of_screen(&self) -> PackMode {
        if self.asked == PackMode::Never || !self.has_many_hosts {
            self.asked
        } else {
            PackMode::Unconfirmed
        }
    }

    pub fn fits_unpacked(&self, admission: &Admission) -> bool {
        admission.has_ids_for(self.processes)
    }

    /// Returns how to make a run that checks an earlier one.
    pub fn reference_mode(&self, admission: &Admission) -> PackMode {
        static NOTICE: Once = Once::new();
        if self.asked == PackMode::Never || self.fits_unpacked(admission) {
            return PackMode::Never;
        }
        NOTICE.call_once(|| {
            warn!("second runs are packed and confirmed, since this machine lacks the process ids for unpacked ones");
        });
        PackMode::Confirmed
    }

    /// Returns how to make a first run that is to be a result.
    pub fn exact_mode(&self, admission: &Admission) -> PackMode {
        if self.asked != PackMode::Auto || !self.has_many_hosts {
            return self.asked;
        }
        let runs_on_host = self.runs_on_host.load(Relaxed);
        if self.pays.load(Relaxed) {
            PackMode::Confirmed
        } else if admission.is_short_of_ids()
            || !admission.has_ids_for(self.processes.saturating_mul(runs_on_host))
        {
            PackMode::AllBut(admission.ids_to_spare(runs_on_host) as usize)
        } else {
            PackMode::Auto
        }
    }

    /// Takes note of what the run in the folder `run` has found.
    pub fn learn_from(&self, run: &Path) {
        if self.has_many_hosts && packing_pays(run) {
            self.pays.store(true, Relaxed);
        }
    }

    /// Whether a first run with these failures must be made again, unpacked. Summaries show the lowest
    /// seed of each kind, so it is the lowest that counts, in whatever order they end. The dispatcher
    /// [weighs](tidelock_store::shared_reruns) this against the wishes of other workers.
    pub fn wants_rerun(&self, seed: u64, failures: &[String]) -> bool {
        let mut checked = self.checked.lock().unwrap_or_else(PoisonError::into_inner);
        let is_lowest =
            |failure: &&String| checked.get(*failure).is_none_or(|&lowest| seed < lowest);
        let failures = failures.iter().filter(|_| self.reruns_failures);
        let new = Vec::from_iter(failures.filter(is_lowest));
        checked.extend(new.iter().map(|&failure| (failure.clone(), seed)));
        !new.is_empty()
    }
}
