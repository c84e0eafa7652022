//! An owner may let the traces of passing runs *expire*. Their results stay, and `fetch` makes them again.
//!
//! A trace is given up only once all that it takes to make it again has been read: every input, and a binary
//! of the sweep's Tidelock. Neither is ever deleted. A blob expires whole, so one that also holds a run which
//! didn't pass stays. So does the beginning of a fork, on which new runs may be building.

use std::path::Path;
use std::time::{Duration, Instant};

use tidelock_ledger::{Body, Reason, RunId, Standing};
use tidelock_trace::{Manifest, Outcome};
use tracing::warn;

use crate::attempt::{Event, new_attempt};
use crate::commit::{FinishedRun, PendingCommit};
use crate::job::{Job, Policy, Purpose, Task};
use crate::simulator::{Ending, Manner};
use crate::traces::{Packed, deliver};
use crate::watch::Located;
use crate::{Error, History, Result, RunName, RunResult, Runner, State, Sweep, unix_time_ms};

/// A run whose trace has expired, and the result that it must have again.
#[derive(Debug)]
pub struct ExpiredRun {
    pub run: RunName,
    pub(crate) result: RunResult,
}

/// Whether the run passed before that Unix time, and awaits no rerun that could put its trace in doubt.
fn may_expire(history: &History, before_ms: u64) -> bool {
    let (State::Finished(result) | State::Expired(result)) = history.state() else { return false };
    result.outcome == Outcome::Passed
        && result.finished_ms <= before_ms
        && (history.was_rerun() || !result.wants_rerun)
}

impl Sweep {
    /// Orders the deletion of the blobs whose runs all passed at least `age` ago. Returns how many runs those hold.
    pub async fn expire(&self, age: Duration) -> Result<usize> {
        self.definition.require_this_version()?;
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

impl Runner {
    /// Makes the run again, and leaves it at `out` if it has its old digest and verdict. The ledger is told of another
    /// digest, if the caller may write to it. Another verdict alone may be this machine's doing.
    pub async fn remake(mut self, expired: ExpiredRun, out: &Path) -> Result<()> {
        self.is_alone = true;
        let (ExpiredRun { run, result }, folder) = (expired, self.scratch_folder()?);
        let (made, slot) = (folder.path().join("run"), self.admission.enter().await);
        let manner =
            Manner { pack_mode: self.packing.exact_mode(&self.admission), ..Manner::default() };
        let began = Instant::now();
        let (ending, took) = (self.simulate(&run, manner, &made, &slot).await?, began.elapsed());
        let no_result = |reason| Error::Machine {
            action: format!("run seed {run} again"),
            cause: std::io::Error::other(reason),
        };
        let recorded = match ending {
            Ending::Ran => {
                let manifest = Manifest::read(&made)?;
                if (manifest.digest, manifest.verdict.outcome) == (result.digest, result.outcome) {
                    let pack = async |draft: &Path| Packed::of_run(made, manifest, draft).await;
                    return deliver(pack, out).await;
                }
                if manifest.digest == result.digest {
                    let texts = manifest
                        .verdict
                        .failures
                        .iter()
                        .map(|failure| format!("\n{}", failure.text));
                    let texts = String::from_iter(texts);
                    return Err(no_result(format!(
                        "it has its old digest, but not its verdict on this machine{texts}"
                    )));
                }
                let task = Task { run: run.clone(), digest: Some(result.digest) };
                let finished = FinishedRun {
                    task,
                    is_rerun: true,
                    is_unvouched: false,
                    took,
                    cpu: took,
                    out: made,
                    folder,
                };
                self.record_rerun(finished, manifest).await
            }
            Ending::Unrecorded(input) => self.sweep.add_event(&run, Event::Strayed(input)).await,
            Ending::Failed(reason) | Ending::Unfit(_, reason) => return Err(no_result(reason)),
            Ending::GaveWay | Ending::NeedsProcesses(_) => {
                return Err(no_result("it lacks memory or process ids".into()));
            }
        };
        if let Err(error) = recorded {
            warn!("what was found is not recorded: {error}");
        }
        Err(Error::Diverged(run))
    }

    async fn record_rerun(&self, finished: FinishedRun, manifest: Manifest) -> Result<()> {
        let job = Job::new(vec![finished.task.clone()], Purpose::Rerun, Policy::default());
        let mut pending_commit = PendingCommit::new(self, &job, new_attempt());
        pending_commit.add(finished, manifest).await?;
        pending_commit.commit().await
    }
}
