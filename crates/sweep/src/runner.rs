//! One attempt at a job: ask the store whether it is still needed, run it, store the trace, and
//! only then write the note that makes it count. It is safe to stop or stall at any point.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use metrics::{counter, histogram};
use rustix::io::Errno;
use tidelock_inputs::Listing;
use tidelock_trace::{Manifest, Outcome};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tracing::{error, info};

use crate::bundle::Bundle;
use crate::error::cannot;
use crate::history::Need;
use crate::layers::Origin;
use crate::note::{AttemptId, Event, RunCopy, calendar_ms};
use crate::queue::{Job, Purpose};
use crate::room::{Place, Room};
use crate::scratch::Scratch;
use crate::simulator::{Ending, Order, Simulator};
use crate::{Answer, Error, History, Proposal, Result, State, Sweep, blocking, traces};

/// A seed is set aside after this many failed runs, or when it is abandoned again after this many
/// takeovers.
const MOST_TRIES: usize = 3;
/// A worker reruns a seed of its own after offering it to the others this often.
const MOST_DEFERRALS: u32 = 10;

pub struct Runner {
    sweep: Sweep,
    name: String,
    pub(crate) bundle: Bundle,
    pub(crate) room: Arc<Room>,
    /// Leave to store a run. Without it a run keeps its place, so a slow store fills no disk.
    uploads: Semaphore,
    scratch: Scratch,
    simulator: Box<dyn Simulator>,
    /// The scenario and its files, if this is the submitter's machine.
    pub(crate) origin: Option<Origin>,
    pub(crate) is_alone: bool,
    has_peers: bool,
    latest_run_ms: AtomicU64,
    latest_coordination_ms: AtomicU64,
    failures_in_a_row: AtomicU32,
}

pub struct Setup<'a> {
    pub jobs: usize,
    pub cache: &'a Path,
    pub simulator: Box<dyn Simulator>,
    pub proposal: Option<&'a Proposal>,
    /// Whether the sweep has other workers.
    pub has_peers: bool,
}

/// What the queue should get in place of the job.
pub(crate) enum Next {
    Nothing,
    Rerun,
    Again,
    Later,
}

impl Runner {
    pub async fn new(sweep: &Sweep, setup: Setup<'_>) -> Result<Self> {
        sweep.definition.require_this_version()?;
        let sweep = sweep.patient();
        let unwritable = cannot("write in", setup.cache);
        let cache = std::path::absolute(setup.cache).map_err(&unwritable)?;
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let origin = setup.proposal.map(|proposal| proposal.origin.clone());
        Ok(Self {
            name: format!("{machine}/{}", std::process::id()),
            bundle: Bundle::open(&sweep, &cache, origin.clone()).await?,
            room: Room::on_this_machine(setup.jobs, sweep.definition.hosts),
            uploads: Semaphore::new(setup.jobs),
            scratch: Scratch::create(&cache).map_err(unwritable)?,
            simulator: setup.simulator,
            origin,
            is_alone: false,
            has_peers: setup.has_peers,
            latest_run_ms: AtomicU64::new(0),
            latest_coordination_ms: AtomicU64::new(0),
            failures_in_a_row: AtomicU32::new(0),
            sweep,
        })
    }

    /// How long to wait before the next job. A broken machine fails fast, and would otherwise spend
    /// the tries of every seed.
    pub(crate) fn rest(&self) -> Option<Duration> {
        let failures = self.failures_in_a_row.load(Relaxed).saturating_sub(MOST_TRIES as u32);
        (self.has_peers && failures > 0).then(|| Duration::from_millis(50 << failures.min(10)))
    }

    /// How long the last seed took outside the simulator, which is nearly all waiting for the store.
    pub(crate) fn latest_coordination(&self) -> Duration {
        Duration::from_millis(self.latest_coordination_ms.load(Relaxed))
    }

    pub(crate) async fn attempt(
        &self,
        job: Job,
        was_abandoned: bool,
        place: Place,
    ) -> Result<Next> {
        let (attempt, started) = (AttemptId::new(), Instant::now());
        let history = self.sweep.history(job.seed).await?;
        let Some(need) = history.need(&job.policy) else { return Ok(Next::Nothing) };
        if let Some(next) = self.reason_to_pass(job, was_abandoned, need, &history).await? {
            return Ok(next);
        }
        if let Some(reason) = reason_to_set_aside(&history, was_abandoned) {
            self.sweep.add_note(job.seed, attempt, Event::SetAside(reason)).await?;
            return Ok(Next::Nothing);
        }
        if was_abandoned {
            self.sweep.add_note(job.seed, attempt, Event::TookOver).await?;
        }

        info!(seed = job.seed, purpose = ?job.purpose, "started");
        let folder = self.scratch.folder().map_err(cannot("write in", &self.bundle.cache))?;
        let out = folder.path().join("run");
        let (ending, run) = tokio::select! {
            ran = self.simulate(job.seed, &out, &place) => ran?,
            () = self.overtaken(job, need) => return Ok(Next::Nothing),
        };
        let next = match ending {
            Ending::Ran => {
                let _upload = self.uploads.acquire().await.expect("it is never closed");
                // The next seed runs while this one is stored.
                place.leave_after_a_whole_run();
                self.commit(job, attempt, &history, out, run).await?
            }
            Ending::GaveWay => Next::Again,
            Ending::Unrecorded(look) => {
                self.sweep.add_note(job.seed, attempt, Event::Waiting(look)).await?;
                Next::Nothing
            }
            // A full disk is no fault of the seed's, and here no other machine can take over.
            Ending::Failed(reason) if !self.has_peers && tells_of_a_full_disk(&reason) => {
                let action = format!("run seed {}", job.seed);
                return Err(Error::Machine { action, cause: io::Error::other(reason) });
            }
            Ending::Failed(reason) => {
                self.failures_in_a_row.fetch_add(1, Relaxed);
                self.sweep.add_note(job.seed, attempt, Event::Failed(reason)).await?;
                Next::Again
            }
        };
        blocking(move || drop(folder)).await;
        let coordination = started.elapsed().saturating_sub(run);
        self.latest_coordination_ms.store(coordination.as_millis() as u64, Relaxed);
        histogram!("tidelock_run_seconds").record(run);
        histogram!("tidelock_coordination_seconds").record(coordination);
        Ok(next)
    }

    /// Why this worker should not run the job now, though the seed needs something.
    async fn reason_to_pass(
        &self,
        job: Job,
        was_abandoned: bool,
        need: Need,
        history: &History,
    ) -> Result<Option<Next>> {
        Ok(match (job.purpose, need, history.state()) {
            // The worker that finished it may have died before it asked for the rerun.
            (Purpose::Run, Need::Rerun, _) if was_abandoned => Some(Next::Rerun),
            (Purpose::Run | Purpose::Backup { .. }, Need::Rerun, _) => Some(Next::Nothing),
            (_, Need::Rerun, State::Finished(first)) => {
                let is_for_another = self.has_peers && first.worker == self.name;
                (is_for_another && job.deferrals < MOST_DEFERRALS).then_some(Next::Later)
            }
            (_, _, State::Waiting(look)) if self.origin.is_none() => {
                (!self.bundle.answers(look).await?).then_some(Next::Nothing)
            }
            (Purpose::Backup { since_ms }, ..) => {
                let is_overdue =
                    calendar_ms() > since_ms + self.latest_run_ms.load(Relaxed) * 3 / 2;
                (!is_overdue).then_some(Next::Later)
            }
            _ => None,
        })
    }

    /// Starts again if the run looked outside the bundle, and the bundle has grown meanwhile.
    async fn simulate(&self, seed: u64, out: &Path, place: &Place) -> Result<(Ending, Duration)> {
        loop {
            let order = self.order(seed, self.bundle.listing().await?, out);
            let started = Instant::now();
            match self.simulator.run(&order, place).await {
                Ending::Unrecorded(look) if self.bundle.answers(&look).await? => {}
                ending => return Ok((ending, started.elapsed())),
            }
        }
    }

    fn order(&self, seed: u64, listing: Arc<Listing>, out: &Path) -> Order {
        Order {
            definition: self.sweep.definition.clone(),
            listing,
            contents: self.bundle.cache.clone(),
            origin: self.origin.as_ref().map(|origin| origin.scenario.clone()),
            seed,
            is_alone: self.is_alone,
            out: out.into(),
        }
    }

    /// Runs `seed` on the origin's files alone, and stores nothing. Returns what its guests saw.
    pub(crate) async fn rehearse(&self, seed: u64) -> Result<Listing> {
        let folder = self.scratch.folder().map_err(cannot("write in", &self.bundle.cache))?;
        let order = self.order(seed, Arc::default(), &folder.path().join("run"));
        match self.simulator.run(&order, &self.room.enter().await).await {
            Ending::Ran => traces::inputs_of(&Manifest::read(&order.out)?),
            _ => Ok(Listing::default()),
        }
    }

    /// Returns when another worker has done what this one is doing.
    async fn overtaken(&self, job: Job, need: Need) {
        loop {
            sleep(job.policy.lease).await;
            let history = self.sweep.history(job.seed).await;
            if history
                .is_ok_and(|it| it.answers().next().is_some() && it.need(&job.policy) != Some(need))
            {
                return info!(seed = job.seed, "another worker finished first");
            }
        }
    }

    async fn commit(
        &self,
        job: Job,
        attempt: AttemptId,
        history: &History,
        run_folder: PathBuf,
        run: Duration,
    ) -> Result<Next> {
        let (Job { seed, policy, .. }, folder) = (job, run_folder.clone());
        let manifest = blocking(move || Manifest::read(&folder)).await?;
        if let Some(origin) = &self.origin {
            self.bundle.add(seed, &traces::inputs_of(&manifest)?, &origin.source).await?;
        }
        let (digest, verdict) = (manifest.digest, manifest.verdict.clone());
        let is_rerun = history.need(&policy) == Some(Need::Rerun);
        let differs = history.answers().any(|earlier| earlier.digest != digest);
        if differs {
            counter!("tidelock_nondeterministic_seeds_total").increment(1);
            error!(seed, %digest, "NONDETERMINISM: an earlier run had another digest");
        }
        // The first run of a sampled seed is kept in case the second differs.
        let is_wanted =
            policy.keeps_passing || verdict.outcome != Outcome::Passed || policy.samples(seed);
        let mut parts = Vec::new();
        if differs || is_wanted && !is_rerun {
            let copy = RunCopy { seed, attempt, digest };
            parts = traces::upload(&self.sweep.store, copy, run_folder, manifest).await?;
        }
        let answer = Answer {
            digest,
            outcome: verdict.outcome,
            failures: verdict.signatures(),
            sometimes: verdict.sometimes,
            worker: self.name.clone(),
            is_rerun,
            started_ms: attempt.started_ms,
            finished_ms: calendar_ms(),
            run_ms: run.as_millis() as u64,
            parts,
        };
        self.latest_run_ms.store(answer.run_ms, Relaxed);
        self.failures_in_a_row.store(0, Relaxed);
        self.sweep.add_note(seed, attempt, Event::Ran(answer)).await?;
        Ok(if policy.samples(seed) && !is_rerun { Next::Rerun } else { Next::Nothing })
    }
}

/// The error may have been met by the run's process or by a checker, so only its text is known.
fn tells_of_a_full_disk(reason: &str) -> bool {
    [Errno::NOSPC, Errno::DQUOT].iter().any(|errno| reason.contains(&errno.to_string()))
}

fn reason_to_set_aside(history: &History, was_abandoned: bool) -> Option<String> {
    let takeovers = history.events().filter(|event| matches!(event, Event::TookOver)).count();
    let failures = history.events().filter_map(|event| match event {
        Event::Failed(reason) => Some(reason),
        _ => None,
    });
    match &failures.collect::<Vec<_>>()[..] {
        all @ [.., last] if all.len() >= MOST_TRIES => Some((*last).clone()),
        _ if was_abandoned && takeovers >= MOST_TRIES => {
            Some(format!("{} workers died or stalled while they ran it", takeovers + 1))
        }
        _ => None,
    }
}
