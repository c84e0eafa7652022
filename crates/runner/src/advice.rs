//! What one run shows that its hunt would save with `--screen`, or with a fork that shares only the start.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelock_engine::can_trap_cpuid;
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::Scenario;
use tidelock_trace::{Manifest, Outcome};

use crate::costs::read_stats;
use crate::readiness::{Readiness, awaited, readiness_in, start_of};
use crate::{Attempt, Cost, Finished, cost_of};

/// A smaller saving is not worth a word. A start this short may cost little more than restoring a snapshot does.
const MIN_SAVING: Duration = Duration::from_millis(300);
const MIN_SHARE: f64 = 0.2;
/// Of the time that a run spends in translations and in making them, a screen saves about this share. The rest is
/// the programs' own work. See journal/screening.md.
const SHARE_OF_TRANSLATOR: f64 = 0.75;
/// A JVM or Node.js translates several times as many blocks just to start.
const MIN_BLOCKS: u64 = 20_000;
/// The watchdog's.
const TICK: Duration = Duration::from_millis(4);

/// An option that would make the other runs cheaper.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Saving {
    Fork,
    Screen,
}

/// How long a run takes to come to each virtual time.
pub struct Pace {
    awaited: Vec<(HostId, u32)>,
    began: std::time::Instant,
    reached: Vec<(Instant, Duration)>,
}

impl Pace {
    /// Call it just before `attempt` is run.
    pub fn of(attempt: &Attempt<'_>) -> Self {
        Self {
            awaited: awaited(attempt.resolved.world()),
            began: std::time::Instant::now(),
            reached: Vec::new(),
        }
    }

    pub fn note(&mut self, at: Instant) {
        self.reached.push((at, self.began.elapsed()));
    }

    /// Returns what to tell the user after this `run`, which is stored at `out`.
    pub fn advice(&self, scenario: &Scenario, run: &Finished, out: &Path) -> Vec<(Saving, String)> {
        let fork = self.fork(scenario, run).map(|text| (Saving::Fork, text));
        fork.into_iter().chain(screen(run, out).map(|text| (Saving::Screen, text))).collect()
    }

    fn fork(&self, scenario: &Scenario, run: &Finished) -> Option<String> {
        let is_typical = run.manifest.verdict.outcome == Outcome::Passed && run.restarts.is_empty();
        if scenario.fork().is_some() || !is_typical {
            return None;
        }
        let (at, word) = match readiness_in(run, &self.awaited) {
            Readiness::At(at, start) => scenario.harmless_fork(&start, Some(at))?,
            Readiness::NothingToAwait => scenario.harmless_fork(&start_of(run), None)?,
            Readiness::Never(_) => return None,
        };
        let &(_, start) = self.reached.iter().rfind(|&&(reached, _)| reached < at)?;
        let percent = percent_worth_telling(start, self.began.elapsed())?;
        Some(format!(
            "the start takes {percent:.0}% of a run; unless you are testing the start, \
             `--fork-at {word}` with a new store makes it only once"
        ))
    }
}

/// Whether the exact run in the folder `run` has translated so much that screens of its like would cost less.
pub fn screens_pay(run: &Path, manifest: &Manifest) -> bool {
    can_run_in_place(manifest) && count_of(Cost::TranslatedBlocks, run) >= Some(MIN_BLOCKS)
}

fn can_run_in_place(manifest: &Manifest) -> bool {
    manifest.settings.counted.is_empty() && can_trap_cpuid()
}

fn count_of(cost: Cost, run: &Path) -> Option<u64> {
    read_stats(run)?.get(Cost::NAMES[cost as usize])?.as_u64()
}

fn screen(run: &Finished, out: &Path) -> Option<String> {
    if run.manifest.digest_only || !can_run_in_place(&run.manifest) {
        return None;
    }
    let ticks = u32::try_from(count_of(Cost::TranslatorTicks, out)?).ok()?;
    let percent =
        percent_worth_telling((TICK * ticks).mul_f64(SHARE_OF_TRANSLATOR), cost_of(out)?)?;
    Some(format!(
        "`--screen` would save about {percent:.0}% of each run that passes, by running generated code in place; \
         it keeps no trace of such a run"
    ))
}

fn percent_worth_telling(saving: Duration, whole: Duration) -> Option<f64> {
    let share = saving.div_duration_f64(whole);
    (saving >= MIN_SAVING && share >= MIN_SHARE).then_some(100.0 * share)
}
