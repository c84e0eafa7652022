//! Commits a job's runs to the store. Several short runs are stored as one batch, with a single
//! write. Any other run is stored part by part, and its record is written last.

use std::path::PathBuf;
use std::time::Duration;

use metrics::{counter, histogram};
use tempfile::TempDir;
use tidelock_inputs::Hash;
use tidelock_runner::{Moment, cost_of, moments_of};
use tidelock_trace::{Manifest, Run, Stored};
use tracing::{error, warn};

use crate::attempt::{AttemptId, AttemptRecord, Event, Part};
use crate::batch::{self, FULL_BYTES};
use crate::error::cannot;
use crate::origin::view_of;
use crate::queue::{Job, Purpose, Task};
use crate::runner::Done;
use crate::{Result, RunResult, Runner, archive, blocking, traces, unix_time_ms};

/// The runs that a job has made so far.
pub(crate) struct PendingCommit<'a> {
    runner: &'a Runner,
    job: &'a Job,
    attempt: AttemptId,
    /// That of the bundle, before the first run.
    pub generation: u64,
    batch: Vec<(AttemptRecord, Vec<u8>)>,
    /// A run that gets objects of its own, and so is the job's last.
    single: Option<Single>,
}

struct Single {
    record: AttemptRecord,
    /// Where the run is, if its trace is to be kept.
    trace: Option<(PathBuf, Manifest)>,
    folder: TempDir,
}

/// A run that the simulator has just left at `out`, which is in `folder`.
pub(crate) struct FinishedRun {
    pub task: Task,
    pub is_rerun: bool,
    pub took: Duration,
    /// How long a packed attempt took that gave no result.
    pub wasted: Duration,
    pub out: PathBuf,
    pub folder: TempDir,
}

impl<'a> PendingCommit<'a> {
    pub async fn new(runner: &'a Runner, job: &'a Job, attempt: AttemptId) -> Self {
        let generation = runner.bundle.generation().await;
        Self { runner, job, attempt, generation, batch: Vec::new(), single: None }
    }

    pub fn runs(&self) -> usize {
        self.batch.len() + usize::from(self.single.is_some())
    }

    pub fn bytes(&self) -> u64 {
        let trace = self.single.as_ref().and_then(|single| single.trace.as_ref());
        let packed = self.batch.iter().map(|(_, packed)| packed.len() as u64);
        packed.chain(trace.map(|(_, manifest)| size_of(manifest))).sum()
    }

    pub fn is_full(&self) -> bool {
        self.single.is_some() || self.bytes() >= FULL_BYTES
    }

    pub async fn add(&mut self, finished: FinishedRun) -> Result<()> {
        let (out, run) = (finished.out.clone(), &finished.task.run);
        let manifest = blocking(move || Manifest::read(&out)).await?;
        let seen = traces::inputs_of(&manifest)?;
        if let Some(origin) = &self.runner.origin {
            self.runner.bundle.add(run, &seen, origin).await?;
        }
        let moments = self.moments(&finished).await?;
        let mut record = self.record(&finished, &manifest, moments, view_of(&seen));
        let keeps_trace = self.keeps(&finished, &manifest);
        let FinishedRun { out, folder, .. } = finished;
        if self.job.tasks.len() == 1 || keeps_trace && size_of(&manifest) > FULL_BYTES {
            self.single =
                Some(Single { record, trace: keeps_trace.then_some((out, manifest)), folder });
            return Ok(());
        }
        let pack = move || {
            let packed =
                keeps_trace.then(|| archive::pack(&out, &manifest, Vec::new())).transpose();
            drop(folder);
            packed.map_err(cannot("pack", &out))
        };
        let packed = blocking(pack).await?;
        let part = |bytes: &Vec<u8>| Part { hash: Hash::of(bytes), bytes: bytes.len() as u64 };
        complete(&mut record, packed.iter().map(part).collect());
        self.batch.push((record, packed.unwrap_or_default()));
        Ok(())
    }

    /// Whether the run's trace is to be stored.
    fn keeps(&self, finished: &FinishedRun, manifest: &Manifest) -> bool {
        let (Task { run, digest }, policy) = (&finished.task, self.job.policy);
        let differs = digest.is_some_and(|earlier| earlier != manifest.digest);
        if differs {
            counter!("tidelock_nondeterministic_seeds_total").increment(1);
            let (seed, digest) = (run.seed, manifest.digest);
            error!(seed, %digest, "NONDETERMINISM: an earlier run had another digest");
        }
        // The first run of a sampled seed is kept in case the second differs.
        let has_failed = manifest.verdict.outcome.is_failure();
        let is_wanted = policy.keeps_passing || has_failed || policy.samples(run);
        // A run that has had a digest is made again, other than to compare, only for its trace.
        differs || !finished.is_rerun && (is_wanted || digest.is_some())
    }

    async fn moments(&self, finished: &FinishedRun) -> Result<Vec<Moment>> {
        if !self.job.policy.notes_moments {
            return Ok(Vec::new());
        }
        let since = finished.task.run.branches.last().map(|branch| branch.at).unwrap_or_default();
        let out = finished.out.clone();
        Ok(blocking(move || moments_of(&Run::open(&out)?, since)).await?)
    }

    fn record(
        &self,
        finished: &FinishedRun,
        manifest: &Manifest,
        moments: Vec<Moment>,
        view: Hash,
    ) -> AttemptRecord {
        let (failures, seed) = (manifest.verdict.signatures(), finished.task.run.seed);
        let cost = cost_of(&finished.out).unwrap_or(finished.took) + finished.wasted;
        let result = RunResult {
            wants_rerun: !finished.is_rerun && self.runner.packing.wants_rerun(seed, &failures),
            digest: manifest.digest,
            outcome: manifest.verdict.outcome,
            failures,
            sometimes: manifest.verdict.sometimes.clone(),
            consequences: manifest.verdict.consequences(),
            allowed: manifest.verdict.allowed.clone(),
            worker: self.runner.name.clone(),
            is_rerun: finished.is_rerun,
            started_ms: self.attempt.started_ms,
            finished_ms: 0,
            run_ms: finished.took.as_millis() as u64,
            cpu_us: cost.as_micros() as u64,
            moments,
            view: Some(view),
            parts: Vec::new(),
        };
        histogram!("tidelock_run_seconds").record(finished.took);
        self.runner.sweep.record(finished.task.run.clone(), self.attempt, Event::Ran(result))
    }

    /// Stores the runs. Adds to `done` the keys of their records, and jobs for the reruns that are
    /// now due.
    pub async fn commit(mut self, done: &mut Done) -> Result<()> {
        let (sweep, mut records) = (&self.runner.sweep, Vec::new());
        let mark = async |done: &mut Done| {
            let mark = self.runner.bundle.mark_since(self.generation).await?;
            if mark.is_none() {
                warn!(
                    seed = self.job.first_seed(),
                    "the store's inputs have changed; starting again"
                );
                done.next = vec![Job { is_fresh: false, ..self.job.clone() }];
            }
            Result::Ok(mark)
        };
        if !self.batch.is_empty() {
            let Some(mark) = mark(done).await? else { return Ok(()) };
            self.batch.iter_mut().for_each(|(record, _)| record.layers = Some(mark));
            done.records.push(batch::put(&sweep.store, &self.batch).await?);
            for (record, packed) in self.batch {
                counter!("tidelock_stored_bytes_total").increment(packed.len() as u64);
                record.log();
                records.push(record);
            }
        }
        if let Some(Single { mut record, trace, folder }) = self.single {
            let parts = match trace.zip(record.copy()) {
                Some(((out, it), copy)) => traces::upload(&sweep.store, copy, out, it).await?,
                None => Vec::new(),
            };
            let Some(mark) = mark(done).await? else { return Ok(()) };
            record.layers = Some(mark);
            complete(&mut record, parts);
            done.records.push(sweep.put_record(&record).await?);
            records.push(record);
            blocking(move || drop(folder)).await;
        }
        let policy = self.job.policy;
        let rerun = |record: &AttemptRecord| {
            let is_due =
                |it: &&RunResult| it.wants_rerun || !it.is_rerun && policy.samples(&record.run);
            let result = record.result().filter(is_due)?;
            Some(Task { run: record.run.clone(), digest: Some(result.digest) })
        };
        let reruns: Vec<Task> = records.iter().filter_map(rerun).collect();
        if !reruns.is_empty() {
            let first_worker = self.runner.name.clone();
            let purpose = Purpose::Rerun { first_worker, since_ms: unix_time_ms() };
            done.next.push(Job { is_fresh: true, purpose, ..self.job.part(&reruns) });
        }
        Ok(())
    }
}

fn complete(record: &mut AttemptRecord, parts: Vec<Part>) {
    if let Event::Ran(result) = &mut record.event {
        (result.parts, result.finished_ms) = (parts, unix_time_ms());
    }
}

fn size_of(manifest: &Manifest) -> u64 {
    let size = |stored: &Stored| if let Stored::File { bytes, .. } = stored { *bytes } else { 0 };
    manifest.files.values().map(size).sum()
}
