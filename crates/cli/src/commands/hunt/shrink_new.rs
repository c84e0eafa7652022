//! For `--shrink`: once a hunt has ended, shrinks the smallest run of each new failure.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidelock_report::triage::{Finding, Novelty, Shrunk, SmallestRun, Triage};
use tidelock_runner::Recipe;
use tidelock_scenario::Scenario;
use tidelock_sweep::Sweep;
use tidelock_trace::Run;
use tidelock_untrusted::Escaped;
use tidelock_untrusted::private::temporary_folder;

use crate::error::{Error, Exit, Result};
use crate::output::{advise, note};
use crate::progress::CoreClock;
use crate::shrinking::{DEFAULT_TRIES, Shrinking};
use crate::sweeping::{StoreAddress, block_on};
use crate::variants::Subject;
use crate::{attempt, provenance};

/// With less than the price of so many of its runs, a failure would hardly get smaller.
const LEAST_RUNS: f64 = 10.0;

pub struct Shrinker<'a> {
    /// The hunt's, as the user has named it.
    pub scenario: &'a Scenario,
    pub address: StoreAddress,
    pub jobs: usize,
}

impl Shrinker<'_> {
    /// Each gets an equal part of what is left of `core_time`, but no less than is of use. A failure that can't be shrunk is
    /// only noted, since the hunt's result stands.
    pub fn shrink_new(&self, triage: &mut Triage, core_time: Duration) -> Result<()> {
        let (clock, is_interrupted) = (CoreClock::start(), attempt::interruption()?);
        let new = triage.findings.iter().filter(|one| one.standing != Some(Novelty::Ongoing));
        let new = Vec::from_iter(new.map(|finding| finding.signature.clone()));
        let is_due = |finding: &&mut Finding| {
            new.contains(&finding.signature)
                && finding.follows.as_ref().is_none_or(|cause| !new.contains(cause))
                && finding.shrunk.is_none()
        };
        let due = Vec::from_iter(triage.findings.iter_mut().filter(is_due));
        for (still_due, finding) in (1..=due.len() as u32).rev().zip(due) {
            let Some(run) = finding.smallest.as_ref().filter(|_| !is_interrupted.load(Relaxed))
            else {
                continue;
            };
            let (left, signature) =
                (core_time.saturating_sub(clock.now()), Escaped::field(&finding.signature));
            let least = Duration::from_secs_f64(run.cpu_s * LEAST_RUNS);
            if left < least {
                advise(format_args!("note: too little core time is left to shrink {signature}"));
                continue;
            }
            advise(format_args!("shrinking seed {}: {signature}", run.seed));
            match self.shrink(run, &finding.signature, (left / still_due).max(least)) {
                Ok(shrunk) => finding.shrunk = Some(shrunk),
                Err(error) => {
                    note(format_args!("warning: can't shrink {signature}: {}", error.message()))
                }
            }
        }
        Ok(())
    }

    fn shrink(&self, run: &SmallestRun, signature: &str, core_time: Duration) -> Result<Shrunk> {
        let scratch = temporary_folder(&std::env::temp_dir(), ".tidelock-")?;
        let [original, out] = ["original", "small"].map(|name| scratch.path().join(name));
        block_on(async {
            let sweep = Sweep::open(&self.address.open().await?).await?;
            Ok(sweep.fetch(run.seed, Some(&run.digest), &original).await?)
        })?;
        // Whoever can write to the store could have put a run with other checkers or other folders there.
        let fetched = Run::open(&original)?;
        let (theirs, ours) = (Recipe::of(&fetched)?.scenario, self.scenario);
        if (theirs.text(), theirs.side_files(), theirs.folder())
            != (ours.text(), ours.side_files(), ours.folder())
        {
            return Err(Error::new(
                Exit::BadInput,
                "the stored run is not of this scenario in this folder",
            ));
        }
        provenance::note_fetched(fetched.manifest(), &self.address);
        let case = Subject::trusted(original, signature, self.jobs).open()?;
        let shrinking = Shrinking::new(&case, &out)?;
        let found = shrinking.search(DEFAULT_TRIES, Some(core_time))?;
        shrinking.store(&found).map(|_| found.shrunk)
    }
}
