//! One attempt at a job: make its runs, and commit them to the
//! store. It is safe to die or stall at any point, because a run counts only once its result is
//! committed, and that comes last.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use metrics::histogram;
use tempfile::TempDir;
use tidelock_inputs::Listing;
use tidelock_protocol::Instant as VirtualTime;
use tidelock_runner::PackMode;
use tidelock_trace::Manifest;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};
use tracing::info;

use crate::admission::{Admission, Allotment, JobSlot};
use crate::attempt::{Event, FailedAttempt, new_attempt};
use crate::backpressure::{Activity, JobCost};
use crate::billing::Work;
use crate::blame::MAX_TRIES;
use crate::blame::{Made, Making};
use crate::bundle::Bundle;
use crate::commit::{FinishedRun, PendingCommit};
use crate::dispatch::JOB_TIME;
use crate::error::cannot;
use crate::forked::OwnBeginning;
use crate::job::{Job, Passes, Purpose, Task, WorkerId};
use crate::origin::Origin;
use crate::packing::Packing;
use crate::scratch::Scratch;
use crate::simulator::{Ending, Lack, Manner, RunSpec, Simulator, Width};
use crate::workplace::Workplace;
use crate::{Error, Proposal, Result, RunName, Sweep, blocking, choice, traces};

/// So many failures in a row are blamed on a machine that is short of process ids, and not on the seed.
const MAX_EXCUSES: u32 = 8;
/// A job whose runs have taken this long is stored as it is, and the rest is handed out again.
const MAX_JOB_TIME: Duration = JOB_TIME.saturating_mul(2);

pub struct Runner {
    pub(crate) sweep: Sweep,
    pub(crate) id: WorkerId,
    pub(crate) name: String,
    pub(crate) bundle: Bundle,
    pub(crate) admission: Admission,
    pub(crate) workplace: Arc<Workplace>,
    scratch: Scratch,
    /// A run that is known to leave its worker alive.
    pub(crate) control: OnceLock<RunName>,
    pub(crate) passes: Mutex<Passes>,
    /// The lowest failing run for which this worker has asked for a rerun.
    pub(crate) first_failure: Mutex<Option<RunName>>,
    /// Those with which the scenario's checkers fail a run.
    pub(crate) checker_signatures: OnceCell<Vec<String>>,
    simulator: Box<dyn Simulator>,
    /// The scenario and its files, if this is the submitter's machine.
    pub(crate) origin: Option<Origin>,
    /// When a trial of the first run would end, if one may take that run's place.
    pub(crate) end_of_trial: Option<VirtualTime>,
    pub(crate) is_alone: bool,
    pub(crate) has_peers: bool,
    pub(crate) packing: Packing,
    pub(crate) beginning: OwnBeginning,
    /// Whether a screen of this worker's has disagreed with its exact run.
    pub(crate) distrusts_screens: AtomicBool,
    failures_in_a_row: AtomicU32,
    /// As [`Report::was_crowded`](crate::dispatch::Report::was_crowded), until a job has reported it.
    pub(crate) was_crowded: AtomicBool,
}

pub struct Setup<'a> {
    pub workplace: Arc<Workplace>,
    pub pack_mode: PackMode,
    pub cache: &'a Path,
    pub simulator: Box<dyn Simulator>,
    pub proposal: Option<&'a Proposal>,
    /// Whether the sweep has other workers.
    pub has_peers: bool,
}

/// The effects of a job, which are reported even if it ended with an error.
#[derive(Default)]
pub(crate) struct Done {
    /// If it has stored any run.
    pub cost: Option<JobCost>,
    /// The most that its runs were seen to take.
    pub memory_bytes: u64,
}

impl Runner {
    pub async fn new(sweep: &Sweep, setup: Setup<'_>) -> Result<Self> {
        sweep.definition.require_version(tidelock_runner::version())?;
        let sweep = sweep.clone();
        let unwritable = cannot("write in", setup.cache);
        let cache = std::path::absolute(setup.cache).map_err(&unwritable)?;
        // Checkers run from the scratch folder, so it can't be where the store's writers could replace it.
        let is_in_store = sweep.store.folder().is_some_and(|store| cache.starts_with(store));
        let private = if is_in_store { tidelock_runner::work_cache() } else { Ok(cache.clone()) };
        let scratch = private.and_then(|private| Scratch::create(&private));
        let origin = setup.proposal.map(|proposal| proposal.origin.clone());
        Ok(Self {
            id: setup.workplace.id,
            name: setup.workplace.name.clone(),
            bundle: Bundle::open(&sweep, &cache, setup.has_peers, origin.clone()).await?,
            admission: Admission::new(
                &setup.workplace.room,
                sweep.definition.processes,
                sweep.definition.course.fork.is_some(),
            ),
            workplace: setup.workplace,
            scratch: scratch.map_err(unwritable)?,
            control: OnceLock::new(),
            passes: Mutex::default(),
            first_failure: Mutex::default(),
            checker_signatures: OnceCell::new(),
            simulator: setup.simulator,
            origin,
            end_of_trial: setup.proposal.and_then(|proposal| proposal.end_of_trial),
            is_alone: false,
            has_peers: setup.has_peers,
            packing: Packing::new(setup.pack_mode, &sweep.definition),
            beginning: OwnBeginning::default(),
            distrusts_screens: AtomicBool::new(false),
            failures_in_a_row: AtomicU32::new(0),
            was_crowded: AtomicBool::new(false),
            sweep,
        })
    }

    /// How long to wait before taking the next job. A broken machine fails quickly, and would
    /// otherwise use up the tries of every seed.
    pub(crate) fn rest(&self) -> Option<Duration> {
        let failures = self.failures_in_a_row.load(Relaxed).saturating_sub(MAX_TRIES as u32);
        (self.has_peers && failures > 0).then(|| Duration::from_millis(50 << failures.min(8)))
    }

    /// Has the sweep pay for this process's own processor time, until the result is dropped.
    pub(crate) fn begin_work(&self) -> Work<'_> {
        self.workplace.billing.begin(&self.admission.account)
    }

    /// Does as `job` says. Whatever its runs still lack afterwards, the dispatcher sees in the store.
    pub(crate) async fn attempt(&self, job: &Job, slot: JobSlot, done: &mut Done) -> Result<()> {
        let _billed = self.begin_work();
        let event = match &job.purpose {
            Purpose::Run | Purpose::Rerun => return self.run_and_store(job, slot, done).await,
            Purpose::SetAside(reason) => Event::SetAside(reason.clone()),
            Purpose::Postpone(reason) => Event::Postponed(reason.clone()),
        };
        for run in job.runs() {
            self.sweep.add_event(run, event.clone()).await?;
        }
        Ok(())
    }

    async fn run_and_store(&self, job: &Job, slot: JobSlot, done: &mut Done) -> Result<()> {
        let (attempt, started) = (new_attempt(), Instant::now());
        let can_run = |run: &&RunName| self.origin.is_none() || self.sees_origin(run);
        job.control.iter().filter(can_run).for_each(|run| _ = self.control.set(run.clone()));
        job.passes.iter().filter(can_run).for_each(|run| self.passes().add(run));
        let waiting = self.workplace.backpressure.doing(Activity::Store);
        if self.has_peers {
            // This fails if a fleet's ledgers have merged since the last job, and split the sweep.
            self.bundle.refresh().await?;
        }
        self.bundle.listing().await?;
        drop(waiting);
        let fetching = started.elapsed();
        if let [task] = &job.tasks[..]
            && job.abandonments > 0
        {
            self.take_over(&task.run, job, &slot).await?;
        }

        let purpose = match (job.is_backup, &job.purpose) {
            (true, _) => "Backup",
            (false, Purpose::Run) => "Run",
            (false, _) => "Rerun",
        };
        info!(seed = job.first_seed(), runs = job.tasks.len(), purpose, "started");
        let (mut pending_commit, began) = (PendingCommit::new(self, job, attempt), Instant::now());
        self.make_runs(job, &slot, &mut pending_commit).await?;
        let simulation = began.elapsed();
        if pending_commit.runs() > 0 {
            let bytes = pending_commit.bytes();
            done.memory_bytes = slot.peak_bytes();
            self.store(pending_commit, &mut Some(slot)).await?;
            let storing = fetching + began.elapsed().saturating_sub(simulation);
            self.workplace.backpressure.record(*done.cost.insert(JobCost {
                simulation,
                storing,
                bytes,
            }));
            histogram!("tidelock_coordination_seconds").record(storing);
        }
        Ok(())
    }

    async fn make_runs(
        &self,
        job: &Job,
        slot: &JobSlot,
        pending_commit: &mut PendingCommit<'_>,
    ) -> Result<()> {
        let _simulating = self.workplace.backpressure.doing(Activity::Simulation);
        let (began, is_rerun) = (Instant::now(), job.purpose == Purpose::Rerun);
        for (count, task) in job.tasks.iter().cloned().enumerate() {
            let is_broken = self.rest().is_some();
            if count > 0 && (pending_commit.is_due() || is_broken || began.elapsed() > MAX_JOB_TIME)
            {
                break;
            }
            let folder = self.scratch_folder()?;
            let out = folder.path().join("run");
            // A rerun gets a new process, to check that reusing one changes nothing. So does a
            // retry, in case reuse was what made the first attempt fail.
            let is_cold = is_rerun || job.is_retry;
            let started = Instant::now();
            let making = Making { job, run: &task.run, out: &out, slot };
            let lacks_control = self.passes().iter().all(|passed| *passed == task.run);
            let made = self.make_fairly(making, is_cold).await?;
            let took = started.elapsed();
            match made {
                Ok(manifest) => {
                    self.failures_in_a_row.store(0, Relaxed);
                    self.control.get_or_init(|| task.run.clone());
                    if manifest.verdict.failures.is_empty() {
                        self.passes().add(&task.run);
                    }
                    let is_unvouched = lacks_control && self.have_only_checkers_failed(&manifest);
                    let finished = FinishedRun {
                        task,
                        is_rerun,
                        is_unvouched,
                        took,
                        cpu: slot.take_cpu(),
                        out,
                        folder,
                    };
                    pending_commit.add(finished, manifest).await?;
                }
                Err(ending) => {
                    let has_failed = matches!(ending, Ending::Failed(_) | Ending::Unfit(..));
                    let took = if has_failed { took.max(slot.take_cpu()) } else { took };
                    blocking(move || drop(folder)).await;
                    let ending = self.blame(&task.run, ending, slot).await?;
                    self.record_failed_attempt(task, ending, took).await?;
                }
            }
        }
        Ok(())
    }

    async fn record_failed_attempt(
        &self,
        task: Task,
        ending: Ending,
        took: Duration,
    ) -> Result<()> {
        let is_unfit = matches!(ending, Ending::Unfit(..));
        let event = match ending {
            Ending::Ran | Ending::GaveWay | Ending::NeedsProcesses(_) => None,
            // The bundle gains all that a run looks at before the run has a result.
            Ending::Unrecorded(input) if task.digest.is_some() => Some(Event::Strayed(input)),
            Ending::Unrecorded(input) => Some(Event::Waiting(input)),
            // A full disk is no fault of the seed's, and here no other machine can take over.
            Ending::Unfit(Lack::Disk, reason) if !self.has_peers => {
                let action = format!("run seed {}", task.run);
                return Err(Error::Machine { action, cause: io::Error::other(reason) });
            }
            Ending::Unfit(Lack::Room, reason) if self.packing.has_company() => {
                info!(seed = task.run.seed, reason, "leaving the run until this machine has fewer");
                self.was_crowded.store(true, Relaxed);
                None
            }
            Ending::Failed(reason) | Ending::Unfit(_, reason) => {
                self.failed_attempt(&task.run, reason, is_unfit, took).map(Event::NoResult)
            }
        };
        if let Some(event) = event {
            self.sweep.add_event(&task.run, event).await?;
        }
        Ok(())
    }

    /// `None` if it is not worth a record.
    fn failed_attempt(
        &self,
        run: &RunName,
        reason: String,
        is_unfit: bool,
        took: Duration,
    ) -> Option<FailedAttempt> {
        let has_excuse = self.failures_in_a_row.fetch_add(1, Relaxed) < MAX_EXCUSES;
        // The run's own ids are free again by now, so it lacked some if two runs wouldn't fit.
        let is_crowded_out = self.admission.is_crowded_out(2, PackMode::Never);
        if has_excuse && self.has_peers && is_crowded_out {
            info!(seed = run.seed, reason, "leaving the run to another machine");
            return None;
        }
        let is_machines_fault = is_unfit || is_crowded_out;
        let reason = if is_machines_fault { format!("on {}: {reason}", self.name) } else { reason };
        let run_ms = took.as_millis() as u64;
        let lacks_control = self.control.get().is_none();
        Some(FailedAttempt { reason, worker: self.id, is_machines_fault, lacks_control, run_ms })
    }

    /// Commits the runs. May give up `slot` meanwhile, so that the next job overlaps with the
    /// upload.
    async fn store(
        &self,
        pending_commit: PendingCommit<'_>,
        slot: &mut Option<JobSlot>,
    ) -> Result<()> {
        let waiting = self.workplace.backpressure.doing(Activity::Store);
        let _upload = self.workplace.uploads.acquire().await.expect("it is never closed");
        let leave = async {
            sleep(self.workplace.backpressure.head_start().unwrap_or(Duration::MAX)).await;
            drop((waiting, slot.take()));
            std::future::pending().await
        };
        tokio::select! {
            committed = pending_commit.commit() => committed,
            never = leave => never,
        }
    }

    /// Makes one run. Starts it again if it asked for a file that the bundle lacked and has since
    /// gained, or if the cache had lost one. A packed run that gives no result is tried again unpacked, if that fits.
    pub(crate) async fn simulate(
        &self,
        run: &RunName,
        mut manner: Manner,
        out: &Path,
        slot: &JobSlot,
    ) -> Result<Ending> {
        let mut trusts_cache = true;
        loop {
            let Allotment { workers, processes } =
                self.admission.allot(slot, manner.pack_mode).await;
            let spec = self.spec(run.clone(), self.bundle.listing().await?, workers, out);
            let spec = RunSpec { manner, max_unpacked_hosts: processes, ..spec };
            match self.simulator.run(&spec, slot).await {
                Ending::NeedsProcesses(processes) => slot.needs_processes(processes),
                Ending::Unrecorded(input) if self.bundle.can_answer(&input).await? => {
                    // On the submitter's machine, guests are shown only the answers that are confirmed.
                    if self.origin.is_some()
                        && self.bundle.listing().await?.get(input.question, &input.path).is_none()
                    {
                        return Err(choice::refusal(run, input.path));
                    }
                }
                Ending::Failed(_) | Ending::Unfit(..)
                    if std::mem::take(&mut trusts_cache)
                        && self.bundle.has_lost_files().await? => {}
                Ending::Failed(_) | Ending::Unfit(..)
                    if manner.pack_mode.is_packed()
                        && self.packing.fits_unpacked(&self.admission) =>
                {
                    manner.pack_mode = PackMode::Never
                }
                Ending::Ran => {
                    slot.saw_a_whole_run();
                    self.packing.learn_from(out);
                    return Ok(Ending::Ran);
                }
                ending => return Ok(ending),
            }
        }
    }

    /// Makes a run, and stores nothing.
    pub(crate) async fn rehearse(&self, run: &RunName, slot: &JobSlot) -> Result<Made> {
        let folder = self.scratch_folder()?;
        let out = folder.path().join("run");
        let manner =
            Manner { pack_mode: self.packing.exact_mode(&self.admission), ..Manner::default() };
        let ending = self.simulate(run, manner, &out, slot).await?;
        blocking(move || {
            let _deleted_afterwards = folder;
            Ok(if let Ending::Ran = ending { Ok(Manifest::read(&out)?) } else { Err(ending) })
        })
        .await
    }

    pub(crate) fn scratch_folder(&self) -> Result<TempDir> {
        self.scratch.folder().map_err(cannot("write in", &self.bundle.cache.place()))
    }

    /// Whether the guests of `run` may be shown this machine's files.
    pub(crate) fn sees_origin(&self, run: &RunName) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.choice.includes(run))
    }

    fn spec(&self, run: RunName, listing: Arc<Listing>, workers: usize, out: &Path) -> RunSpec {
        RunSpec {
            definition: self.sweep.definition.clone(),
            listing,
            contents: self.bundle.cache.clone(),
            origin: self.origin.as_ref().map(|origin| origin.scenario.clone()),
            sees_origin: self.sees_origin(&run),
            run,
            width: match self.workplace.workers() {
                Some(workers) => Width::Exactly(workers),
                None if self.is_alone => Width::UpTo(self.workplace.room.parallelism.jobs),
                None => Width::UpTo(workers),
            },
            manner: Manner { pack_mode: self.packing.asked, ..Manner::default() },
            max_unpacked_hosts: u64::MAX,
            skips_checkers: false,
            until: VirtualTime::NEVER,
            out: out.into(),
        }
    }

    /// Makes `run` with `listing`, and stores nothing. Returns what its guests saw, or else why it gave no result.
    pub(crate) async fn dry_run(
        &self,
        run: RunName,
        listing: Arc<Listing>,
    ) -> Result<std::result::Result<Listing, Ending>> {
        self.dry_run_until(run, listing, VirtualTime::NEVER, &self.admission.enter().await).await
    }

    /// The same for the part of `run` that comes before `until`.
    pub(crate) async fn dry_run_until(
        &self,
        run: RunName,
        listing: Arc<Listing>,
        until: VirtualTime,
        slot: &JobSlot,
    ) -> Result<std::result::Result<Listing, Ending>> {
        let folder = self.scratch_folder()?;
        let spec = self.spec(run, listing, 1, &folder.path().join("run"));
        let spec = RunSpec { skips_checkers: true, until, ..spec };
        match self.simulator.run(&spec, slot).await {
            Ending::Ran => traces::inputs_of(&Manifest::read(&spec.out)?).map(Ok),
            ending => Ok(Err(ending)),
        }
    }
}
