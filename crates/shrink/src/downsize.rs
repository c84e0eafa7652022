//! The first step for a large scenario: finding the same failure again in a small one.
//!
//! Leaving hosts out of a run changes its timing everywhere, so a race never survives that. But a
//! race among a few hosts is about as likely in many small runs as in one large one, at the same cost.
//! So each size gets seeds in inverse proportion, and the smallest size comes first.

use tidelock_scenario::Variant;
use tidelock_trace::Run;

use crate::race::Width;
use crate::trials::{Launcher, Trials};
use crate::{Budget, Error, Progress, Result, race};

/// A scenario with no more hosts than this is small enough for the exact search.
pub(crate) const SMALL_HOSTS: usize = 64;
const FIRST_HOSTS: usize = 12;
/// Each size may cost as much as this many runs of the whole scenario.
const WHOLE_RUNS_A_SIZE: usize = 4;
/// If the control of this many seeds fails, the scenario is too small to work at all.
const MAX_FAILED_CONTROLS: usize = 3;

/// A smaller scenario and a seed with which it fails like `original`, the run of `whole`. Without its
/// faults and chaos, it has neither that failure nor any that is new. The search takes half of the `budget` at most.
pub fn downsize<'a>(
    whole: &Variant<'a>,
    original: &Run,
    signature: &str,
    launcher: Launcher<'_>,
    budget: Budget<'_>,
    progress: Progress<'_>,
) -> Result<Option<Variant<'a>>> {
    if whole.hosts.len() <= SMALL_HOSTS || whole.scenario().has_orders() {
        return Ok(None);
    }
    let mut trials = Trials::new(launcher, original, signature)?;
    trials.budget = Some(Budget { core_time: budget.core_time / 2, ..budget });
    match try_sizes(whole, original, &trials, progress) {
        Err(Error::OutOfTime) => Ok(None),
        found => found,
    }
}

fn try_sizes<'a>(
    whole: &Variant<'a>,
    original: &Run,
    trials: &Trials<'_>,
    progress: Progress<'_>,
) -> Result<Option<Variant<'a>>> {
    let all = whole.hosts.len();
    let original = trials.read(original)?;
    let sizes = (0..).map(|doublings| FIRST_HOSTS << doublings);
    let mut tries = 0;
    for hosts in sizes.take_while(|&hosts| hosts <= all / 4) {
        let small = whole.scaled_to(hosts);
        let with_seed = |seed: u64| Variant::with_seed(&small, seed);
        let seeds = Vec::from_iter(1..=(WHOLE_RUNS_A_SIZE * all / small.hosts.len()) as u64);
        let mut untried = &seeds[..];
        for _ in 0..MAX_FAILED_CONTROLS {
            progress(&small, tries);
            let failing =
                race::first(untried, Width::full(trials.launcher.jobs), |&seed, is_needless| {
                    let trial = trials.run(&with_seed(seed), is_needless)?;
                    Result::Ok(trial.filter(|trial| trial.reproduces(&original)))
                })?;
            tries += failing.as_ref().map_or(untried.len(), |(place, _)| place + 1);
            let Some((place, _)) = failing else { break };
            let found = with_seed(untried[place]);
            untried = &untried[place + 1..];
            // The bug may need no fault at all, so the control gets a seed of its own.
            let control = found.calm().with_seed(!found.seed);
            let control = trials.run(&control, &|| false)?;
            if control
                .is_some_and(|it| it.is_control() && it.signatures.is_subset(&original.signatures))
            {
                return Ok(Some(found));
            }
        }
    }
    Ok(None)
}
