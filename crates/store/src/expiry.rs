//! An owner may let the traces of passing runs *expire*. Their results stay, and `fetch` makes them again.
//!
//! A trace is given up only once all that it takes to make it again has been read: every input, and a binary
//! of the sweep's Tidelock. Neither is ever deleted. A blob expires whole, so one that also holds a run which
//! didn't pass stays. So does the beginning of a fork, on which new runs may be building.

use std::time::Duration;

use tidelock_ledger::{Body, Reason, RunId, Standing};
use tidelock_trace::Outcome;

use crate::watch::Located;
use crate::{History, Result, RunName, RunResult, State, Sweep, unix_time_ms};
use crate::{Layers, contents};

/// A run whose trace has expired, and the result that it must have again.
#[derive(Debug)]
pub struct ExpiredRun {
    pub run: RunName,
    pub result: RunResult,
}

/// Whether the run passed before that Unix time, and awaits no rerun that could put its trace in doubt.
fn may_expire(history: &History, before_ms: u64) -> bool {
    let (State::Finished(result) | State::Expired(result)) = history.state() else { return false };
    result.outcome == Outcome::Passed
        && result.finished_ms <= before_ms
        && (history.was_rerun() || !result.wants_rerun)
}

impl Sweep {
    /// Fails if one of the sweep's inputs is missing or damaged.
    pub async fn check_inputs(&self) -> Result<()> {
        for hash in Layers::read(self).await?.contents(self) {
            contents::check(&self.store, hash).await?;
        }
        Ok(())
    }

    /// Orders the deletion of the blobs whose runs all passed at least `age` ago. Returns how many runs those hold.
    pub async fn expire(&self, version: &str, age: Duration) -> Result<usize> {
        self.definition.require_version(version)?;
        let before_ms =
            unix_time_ms().saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX));
        // A trace may be all that still says which files its run saw.
        self.restore_layers_offering(|history| may_expire(history, before_ms)).await?;
        self.check_inputs().await?;
        self.keep_this_build().await?;
        let watch = self.watch_noting_losses(Located::All).await?;
        let may_expire =
            |run: &RunId| may_expire(&watch.survey().history(&run.clone().into()), before_ms);
        let (holdings, mut orders, mut runs) = (watch.holdings(), Vec::new(), 0);
        for (_, holding) in holdings.blobs() {
            if !holding.blob.iter().flat_map(|blob| &blob.runs).any(|held| may_expire(&held.run)) {
                continue;
            }
            let mut expiring = 0;
            for copy in &holding.copies {
                if matches!(holdings.standing(copy.id), Standing::Sound | Standing::Lost(_))
                    && let Some(held) = self.runs_in(copy, holdings).await
                    && !held.is_empty()
                    && held.iter().all(|(run, _)| may_expire(run))
                {
                    orders.push(Body::Delete { copy: copy.id, reason: Reason::Expired });
                    expiring = held.len();
                }
            }
            runs += expiring;
        }
        self.commit(orders).await.map(|()| runs)
    }
}
