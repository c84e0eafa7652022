//! A worker's part in `--screen`. A *screen* is the cheapest run that shows whether a seed passes: its hosts are
//! packed with no second run, and its generated code runs in place. Neither is sound, so only a pass may rest on it.
//!
//! Any other seed, the first and a sample are made again exactly, and only such a run is ever stored. A screen's
//! failures go into the ledger first, since that run may give no result, or be cut off. If the two
//! disagree, the ledger gets a [`Disagreement`], and the worker screens no more. `submitter/screens.rs` does the rest.
//!
//! In place, `rdrand`, `xgetbv` and `rcpps` show the real machine, as they do to Java's `Math.log`. So generated code is translated
//! after all if the processor can't trap `cpuid`, if a host is counted, or if a process computes for seconds without moving data.

use std::sync::atomic::Ordering::Relaxed;

use tidelock_trace::{Manifest, Outcome};
use tracing::{info, warn};

use crate::attempt::{Disagreement, Event, NO_DIGEST};
use crate::blame::{Made, Making, discard, move_run};
use crate::job::Purpose;
use crate::simulator::{Ending, Keep, Manner};
use crate::{Result, Runner, blocking};

impl Runner {
    /// Returns the manifest of the run that it leaves at `out`, or else why there is none.
    pub(crate) async fn make_run(&self, making: Making<'_>, is_cold: bool) -> Result<Made> {
        let Making { job, run, .. } = making;
        let is_hunted = job.policy.notes_moments;
        if !job.screens() || self.distrusts_screens.load(Relaxed) {
            let pack_mode = self.packing.mode_for(job, &self.admission);
            // A hunt that keeps no pass has had to give its screens up, and isn't to be advised of them.
            let gives_advice = is_hunted && job.policy.keeps_passing;
            let manner = Manner { is_cold, pack_mode, gives_advice, ..Manner::default() };
            return self.make_as(making, manner).await;
        }

        let is_sampled = job.policy.samples(run);
        // A checker reads the hosts' files.
        let has_digest = is_sampled || self.sweep.definition.has_checkers();
        let manner = Manner {
            is_cold,
            pack_mode: self.packing.mode_of_screen(),
            keep: if has_digest { Keep::Digest } else { Keep::Verdict },
            is_hunted,
            gives_advice: is_hunted,
            ..Manner::default()
        };
        let screen = match self.make_as(making, manner).await? {
            Ok(screen) if is_sampled || screen.verdict.outcome != Outcome::Passed => screen,
            made => return Ok(made),
        };
        self.confirm(making, screen, has_digest, is_cold).await
    }

    /// Makes the run exactly, and returns that in place of its `screen`, unless both have passed alike.
    async fn confirm(
        &self,
        making: Making<'_>,
        screen: Manifest,
        has_digest: bool,
        is_cold: bool,
    ) -> Result<Made> {
        let (run, out, aside) = (making.run, making.out, making.out.with_extension("screen"));
        if let failures = screen.verdict.signatures()
            && !failures.is_empty()
        {
            let digest = if has_digest { screen.digest } else { NO_DIGEST };
            self.sweep.add_event(run, Event::ScreenFailed { digest, failures }).await?;
        }
        move_run(out, &aside)?;
        let pack_mode = self.packing.reference_mode(&self.admission);
        let made = self.make_as(making, Manner { is_cold, pack_mode, ..Manner::default() }).await?;
        if let Ok(exact) = &made {
            if let Some(disagreement) = self.compare(&screen, exact, has_digest).await? {
                if !self.distrusts_screens.swap(true, Relaxed) && self.has_peers {
                    warn!("screening stops, since {}", disagreement.describe(run));
                }
                self.sweep.add_event(run, Event::Disagreed(disagreement)).await?;
            } else if [&screen, exact].iter().all(|run| run.verdict.outcome == Outcome::Passed) {
                info!(seed = run.seed, "an exact run agrees with the screen");
                discard(out).await?;
                return move_run(&aside, out).map(|()| Ok(screen));
            }
        }
        discard(&aside).await?;
        Ok(made)
    }

    async fn make_as(&self, making: Making<'_>, manner: Manner) -> Result<Made> {
        let is_second_try =
            making.job.is_retry || manner.is_cold && making.job.purpose != Purpose::Rerun;
        let manner = Manner { is_second_try, ..manner };
        match self.simulate(making.run, manner, making.out, making.slot).await? {
            Ending::Ran => {}
            ending => return Ok(Err(ending)),
        }
        let folder = making.out.to_owned();
        Ok(Ok(blocking(move || Manifest::read_even_if_digest_only(&folder)).await?))
    }

    /// Returns `None` if the `screen` has done what the `exact` run has.
    async fn compare(
        &self,
        screen: &Manifest,
        exact: &Manifest,
        has_digest: bool,
    ) -> Result<Option<Disagreement>> {
        let has_other_digest = has_digest && screen.digest != exact.digest;
        let mut signatures = [screen, exact].map(|run| run.verdict.signatures());
        let mut is_outcome_own = true;
        if !has_other_digest && signatures[0] != signatures[1] {
            // A checker that judges equal runs differently is not the screen's fault.
            let checkers = self.checker_signatures().await?;
            for failures in &mut signatures {
                failures.retain(|failure| !checkers.contains(failure));
            }
            is_outcome_own = false;
        }
        let [of_screen, of_exact] = signatures;
        let are_alike = of_screen == of_exact
            && (!is_outcome_own || screen.verdict.outcome == exact.verdict.outcome);
        let failures = of_screen.into_iter().filter(|failure| !of_exact.contains(failure));
        Ok((has_other_digest || !are_alike)
            .then(|| Disagreement { has_other_digest, failures: failures.collect() }))
    }
}
