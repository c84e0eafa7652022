//! Makes a run again whose trace has expired.

use std::path::Path;
use std::time::Instant;

use tidelock_trace::Manifest;
use tracing::warn;

use crate::attempt::{Event, new_attempt};
use crate::commit::{FinishedRun, PendingCommit};
use crate::job::{Job, Policy, Purpose, Task};
use crate::simulator::{Ending, Manner};
use crate::traces::{Packed, deliver};
use crate::{Error, ExpiredRun, Result, Runner};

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
                    return deliver(&self.sweep.store, pack, out).await;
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
                let task = Task { run: run.clone(), digest: Some(result.digest), doubt: None };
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
