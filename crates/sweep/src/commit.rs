//! Commits a job's runs to the store: first one blob with all their traces, and then, with one write, the
//! facts of that blob, its copies and the results.

use std::path::PathBuf;
use std::time::Duration;

use metrics::{counter, histogram};
use tempfile::TempDir;
use tidelock_inputs::{Hash, Listing};
use tidelock_ledger::{Body, Fact};
use tidelock_runner::{Moment, attached_moments, moments_of};
use tidelock_trace::{Manifest, Outcome, Run, Stored};
use tracing::{error, info};

use crate::attempt::{AttemptId, Entry, Event, NO_DIGEST};
use crate::blob::{self, Archive, Opened};
use crate::error::cannot;
use crate::feed::lock;
use crate::job::{Job, Task};
use crate::layers::view_of;
use crate::simulator::of_run;
use crate::{Result, RunName, RunResult, Runner, archive, blocking, traces, unix_time_ms};

/// A job is stored once its runs are this large, and no larger run is packed in memory.
const FULL_BYTES: u64 = 8 << 20;

/// The runs that a job has made so far.
pub(crate) struct PendingCommit<'a> {
    runner: &'a Runner,
    job: &'a Job,
    attempt: AttemptId,
    results: Vec<(RunName, RunResult)>,
    unvouched: Vec<RunName>,
    /// The paths that its runs have found nothing at.
    missed: Listing,
    /// One for each result that keeps its trace.
    archives: Vec<Archive>,
    /// Those that hold the runs which are not packed yet.
    folders: Vec<TempDir>,
}

/// A run that the simulator has just left at `out`, which is in `folder`.
pub(crate) struct FinishedRun {
    pub task: Task,
    pub is_rerun: bool,
    /// Whether only checkers have failed it, and no pass has shown that they work on this machine.
    pub is_unvouched: bool,
    pub took: Duration,
    /// The processor time of all that it took to make it.
    pub cpu: Duration,
    pub out: PathBuf,
    pub folder: TempDir,
}

impl<'a> PendingCommit<'a> {
    pub fn new(runner: &'a Runner, job: &'a Job, attempt: AttemptId) -> Self {
        let (results, unvouched, missed, archives, folders) = Default::default();
        Self { runner, job, attempt, results, unvouched, missed, archives, folders }
    }

    pub fn runs(&self) -> usize {
        self.results.len()
    }

    pub fn bytes(&self) -> u64 {
        let size = |archive: &Archive| match archive {
            Archive::Packed(bytes) => bytes.len() as u64,
            Archive::Folder(_, manifest, _) => size_of(manifest),
            Archive::Parts(_, parts) => {
                parts.iter().map(|part| part.range.end - part.range.start).sum()
            }
        };
        self.archives.iter().map(size).sum()
    }

    /// Whether to store it before another run. A hunt may end during that run, and mustn't lose a failure.
    pub fn is_due(&self) -> bool {
        let has_failure = self.results.iter().any(|(_, result)| result.outcome.is_failure());
        self.bytes() >= FULL_BYTES || has_failure && self.job.policy.notes_moments
    }

    pub async fn add(&mut self, finished: FinishedRun, manifest: Manifest) -> Result<()> {
        let (run, seen) = (&finished.task.run, traces::inputs_of(&manifest)?);
        if let Some(origin) = &self.runner.origin {
            self.runner.bundle.add(run, &seen, origin).await?;
        }
        self.missed.merge(&seen.filtered(|_, fact| *fact == tidelock_inputs::Fact::Missing))?;
        self.unvouched.extend(finished.is_unvouched.then(|| run.clone()));
        let moments = self.moments(&finished, &manifest).await?;
        let result = self.result(&finished, &manifest, moments, view_of(&seen));
        let (FinishedRun { task, out, folder, .. }, keeps_trace) = (finished, result.keeps_trace);
        let gaps = if keeps_trace { self.runner.gaps_in(out.clone()).await? } else { None };
        if keeps_trace && (self.job.tasks.len() == 1 || size_of(&manifest) > FULL_BYTES) {
            self.archives.push(Archive::Folder(out, manifest.into(), gaps));
            self.folders.push(folder);
        } else {
            let pack = move || {
                let packed =
                    keeps_trace.then(|| archive::pack(&out, &manifest, gaps.as_ref(), Vec::new()));
                drop(folder);
                packed.transpose().map_err(cannot("pack", &out))
            };
            self.archives.extend(blocking(pack).await?.map(Archive::Packed));
        }
        self.results.push((task.run, result));
        Ok(())
    }

    /// Whether the run's trace is to be stored.
    fn keeps(&self, finished: &FinishedRun, manifest: &Manifest) -> bool {
        if manifest.digest_only {
            return false;
        }
        let (Task { run, digest, .. }, policy) = (&finished.task, self.job.policy);
        let differs = digest.is_some_and(|earlier| earlier != manifest.digest);
        if differs {
            counter!("tidelock_nondeterministic_seeds_total").increment(1);
            let (seed, digest) = (run.seed, manifest.digest);
            error!(seed, %digest, "NONDETERMINISM: an earlier run had another digest");
        }
        // The first run of a sampled seed is kept in case the second differs.
        let has_passed = manifest.verdict.outcome == Outcome::Passed;
        let is_wanted = policy.keeps_passing || !has_passed || policy.samples(run);
        // A run that has had a digest is made again, other than to compare, only for its trace.
        differs || !finished.is_rerun && (is_wanted || digest.is_some())
    }

    /// Whether a first run must be made again even if its sweep is stopping. Runs end in any order, so each
    /// failure that is the lowest so far counts as the first.
    fn wants_rerun(&self, run: &RunName, manifest: &Manifest, failures: &[String]) -> bool {
        let (job, mut own_first) = (self.job, lock(&self.runner.first_failure));
        let is_first_failure = job.policy.rerun_percent > 0.0
            && manifest.verdict.outcome.is_failure()
            && own_first.iter().chain(&job.first_failure).all(|first| run <= first);
        if is_first_failure {
            *own_first = Some(run.clone());
        }
        !job.screens()
            && (self.runner.packing.wants_rerun(run.seed, failures)
                || job.policy.names_as_first(run))
            || is_first_failure
    }

    async fn moments(&self, finished: &FinishedRun, manifest: &Manifest) -> Result<Vec<Moment>> {
        if !self.job.policy.notes_moments {
            return Ok(Vec::new());
        }
        if manifest.digest_only {
            return attached_moments(manifest, &finished.out).map_err(of_run);
        }
        let (since, out) =
            (finished.task.run.own_since(&self.runner.sweep.definition), finished.out.clone());
        blocking(move || moments_of(&Run::open(&out)?, since)).await.map_err(of_run)
    }

    fn result(
        &self,
        finished: &FinishedRun,
        manifest: &Manifest,
        moments: Vec<Moment>,
        view: Hash,
    ) -> RunResult {
        let failures = manifest.verdict.signatures();
        let overhead = self.runner.workplace.billing.collect(&self.runner.admission.account);
        let cost = finished.cpu + overhead;
        histogram!("tidelock_run_seconds").record(finished.took);
        RunResult {
            wants_rerun: !finished.is_rerun
                && self.wants_rerun(&finished.task.run, manifest, &failures),
            digest: if manifest.digest_only { NO_DIGEST } else { manifest.digest },
            outcome: manifest.verdict.outcome,
            failures,
            sometimes: manifest.verdict.sometimes.clone(),
            consequences: manifest.verdict.consequences(),
            allowed: manifest.verdict.allowed.clone(),
            tested: manifest.verdict.tested.clone(),
            measures: manifest.verdict.measures.clone(),
            worker: self.runner.name.clone(),
            is_rerun: finished.is_rerun,
            started_ms: self.attempt.started_ms,
            finished_ms: 0,
            run_ms: finished.took.as_millis() as u64,
            cpu_us: cost.as_micros() as u64,
            moments,
            view: Some(view),
            keeps_trace: self.keeps(finished, manifest),
        }
    }

    /// Once this returns, the runs are finished, unless one has missed a [namesake](crate::namesakes).
    pub async fn commit(mut self) -> Result<()> {
        let (attempt, finished_ms) = (self.attempt, unix_time_ms());
        let entry = |(run, result)| {
            (run, Entry { attempt, event: Event::Ran(RunResult { finished_ms, ..result }) })
        };
        let entries = Vec::from_iter(std::mem::take(&mut self.results).into_iter().map(entry));
        let kept = entries
            .iter()
            .filter(|(_, entry)| entry.result().is_some_and(|result| result.keeps_trace));
        let (sweep, mut kept) =
            (&self.runner.sweep, Vec::from_iter(kept.map(|(run, entry)| entry.to_body(run))));
        let mark = |run| Entry { attempt, event: Event::Unvouched }.to_body(run);
        let marks = Vec::from_iter(self.unvouched.iter().map(mark));
        let (mut bodies, bundle, missed) =
            (Vec::new(), &self.runner.bundle, std::mem::take(&mut self.missed));
        if !kept.is_empty() {
            for Task { run, doubt, .. } in &self.job.tasks {
                let event = doubt.clone().map(|doubt| Event::Doubted(*doubt));
                kept.extend(event.map(|event| Entry { attempt, event }.to_body(run)));
            }
            bodies = self.shelve([kept, marks.clone()].concat()).await?;
        }
        if bundle.has_taken_back(&missed).await? {
            info!("dropping a job's runs, since one has missed a file that may be there by now");
            return Ok(());
        }
        bodies.extend(marks);
        bodies.extend(entries.iter().map(|(run, entry)| entry.to_body(run)));
        sweep.commit(bodies).await?;
        entries.iter().for_each(|(run, entry)| entry.log(run));
        Ok(())
    }

    /// Stores the archives as a blob that begins with their `results`, and with what bears on their worth. Returns its facts.
    async fn shelve(self, results: Vec<Body>) -> Result<Vec<Body>> {
        let Self { runner, job, archives, folders, .. } = self;
        let (sweep, scratch) = (&runner.sweep, runner.scratch_folder()?);
        let head = [sweep.naming()].into_iter().chain(results);
        let head = Vec::from_iter(head.map(|body| Fact::of_sweep(sweep.id, body)));
        let write = move || {
            let written = tempfile::tempfile_in(&scratch)
                .and_then(|file| blob::write(file, &head, &archives));
            drop(folders);
            written.map_err(cannot("pack a run in", scratch.path()))
        };
        let Opened { content, blob, .. } = blocking(write).await?;
        let is_precious = blob.runs.iter().any(|held| held.has_failed);
        let mut facts = Vec::new();
        if let Some(Some(beginning)) = runner.beginning.get() {
            // A run that has had a digest may be made again for the very reason that its beginning is lost.
            beginning.keep(sweep, job.tasks.iter().any(|task| task.digest.is_some())).await?;
            facts.push(Body::Continues { blob: blob.hash, beginning: beginning.hash() });
        }
        let copies = sweep.store.shelves.store(content, is_precious).await?;
        counter!("tidelock_stored_bytes_total").increment(blob.bytes);
        facts.extend([Body::Blob(blob)].into_iter().chain(copies.into_iter().map(Body::Copy)));
        Ok(facts)
    }
}

fn size_of(manifest: &Manifest) -> u64 {
    let size = |stored: &Stored| if let Stored::File { bytes, .. } = stored { *bytes } else { 0 };
    manifest.files.values().map(size).sum()
}
