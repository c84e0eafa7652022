//! A worker of the whole fleet. It finds each job's sweep in the ledger, and makes the runs itself if
//! the sweep is of its own version, or else through a [deputy](super::deputy).

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use futures_util::Stream;
use tidelock_dispatch::{Allowed, Assignment, Obstacle, Profile, Report};
use tidelock_ledger::{Hash, Ledger, Shelves, Stall};
use tidelock_sweep::{
    ChildProcess, Error, Executor, JobSlot, PackMode, Result, Runner, Setup, Stay, Store, Sweep,
    Worker, Workplace,
};
use tokio::sync::OnceCell;
use tokio::time::Instant;
use tracing::{Instrument, info, info_span, warn};

use super::Keepers;
use super::deputy::Deputies;
use super::probe::probe_us;
use crate::Client;

/// What is known of a sweep is dropped when it has had no job here for this long.
const MEMORY: Duration = Duration::from_secs(600);
/// Each holds a descriptor, so no more are remembered than this.
const MAX_IDLE_SWEEPS: usize = 64;
/// How long a worker leaves a sweep to others after an error that may pass, or after one that lasts.
const OUTAGE_REST: Duration = Duration::from_millis(500);
const MAX_ERROR_REST: Duration = Duration::from_secs(10);
/// An error lasts if it still ends a job that began this long after the first. One mishap may end several.
const PASSING_TIME: Duration = Duration::from_secs(1);

pub struct WorkerOptions {
    /// The path of this worker's plan.
    pub plan: PathBuf,
    pub cache: PathBuf,
    pub pack_mode: PackMode,
    pub allowed: Allowed,
    pub workplace: Arc<Workplace>,
}

/// Does the jobs of any sweep.
pub(super) struct Generalist {
    options: WorkerOptions,
    client: Client,
    shelves: Arc<dyn Shelves>,
    runners: Mutex<BTreeMap<Hash, Known>>,
    deputies: Deputies,
    /// Since when all jobs of each sweep have ended with an error.
    troubled_since: Mutex<BTreeMap<Hash, Instant>>,
}

/// A runner remembers a sweep's files, which may be others once the ledger has gone back.
#[derive(Clone)]
struct Known {
    client: Client,
    runner: Arc<OnceCell<Runner>>,
    last_used: Instant,
}

/// Works until it is refused, or leaves as [`Worker::serve`] says.
pub async fn serve(
    client: Client,
    shelves: Arc<dyn Shelves>,
    options: WorkerOptions,
    stay: Stay,
    notices: impl Stream<Item = ()>,
) -> Result<()> {
    let workplace = options.workplace.clone();
    // Others' figures don't hold for packed runs.
    let memory_bytes = (!options.pack_mode.is_packed()).then(|| workplace.memory_bytes());
    let profile = workplace.profile(options.allowed.clone(), memory_bytes);
    let certificate = client.certificate().clone();
    let profile =
        Profile { certificate: Some(certificate.for_status()), probe_us: probe_us(), ..profile };
    info!(version = profile.allowed.version, jobs = profile.jobs, "waiting for a sweep");
    let executor = Arc::new(Generalist::new(client.clone(), shelves, options));
    let worker = Worker::new(workplace, profile, Arc::new(Keepers(client)), executor);
    tokio::select! {
        served = worker.serve(stay, notices) => served,
        never = certificate.keep_warning() => match never {},
    }
}

impl Generalist {
    pub fn new(client: Client, shelves: Arc<dyn Shelves>, options: WorkerOptions) -> Self {
        let (runners, deputies, troubled_since) = Default::default();
        Self { options, client, shelves, runners, deputies, troubled_since }
    }

    fn troubled_since(&self) -> MutexGuard<'_, BTreeMap<Hash, Instant>> {
        self.troubled_since.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns what the dispatcher is to know of the `error` of a job of that `sweep`, which `began` then.
    fn obstacle(&self, error: &Error, sweep: Hash, began: Instant) -> Option<Obstacle> {
        let lasts = match error {
            error if error.is_outage() => false,
            error if error.is_damage() => return Some(Obstacle::Damage),
            Error::Refused { .. } | Error::Denied(_) | Error::Split(_) => true,
            _ => {
                began
                    > *self.troubled_since().entry(sweep).or_insert_with(Instant::now)
                        + PASSING_TIME
            }
        };
        lasts.then(|| Obstacle::Lasting(error.to_string()))
    }

    /// The dispatcher sends no job that is not allowed here, but its word is not enough.
    async fn try_to_execute(&self, assignment: &Assignment, slot: JobSlot) -> Result<Report> {
        let (build, allowed) = (&assignment.build, &self.options.allowed);
        if build.version == allowed.version {
            let Known { client, runner, .. } = self.known(assignment.sweep);
            let runner = runner.get_or_try_init(|| self.join(assignment, client)).await?;
            return runner.execute(assignment, slot).await;
        }
        let Some(binary) = build.binary.filter(|_| allowed.admits(build)) else {
            return Err(refusal(format!("Tidelock {} is not allowed here", build.version)));
        };
        let workplace = &self.options.workplace;
        let _slot = workplace.admit(slot, assignment.memory_bytes).await;
        workplace
            .simulating(self.deputies.execute(binary, assignment, &self.ledger(), &self.options))
            .await
    }

    fn ledger(&self) -> Arc<dyn Ledger> {
        Arc::new(self.client.clone())
    }

    fn known(&self, sweep: Hash) -> Known {
        let mut runners = self.runners.lock().unwrap_or_else(PoisonError::into_inner);
        let (client, runner) = match runners.remove(&sweep) {
            Some(Known { client, runner, .. }) if !client.is_outdated() => (client, runner),
            _ => (self.client.until_rollback(), Arc::default()),
        };
        forget_idle(&mut runners, |known| {
            (Arc::strong_count(&known.runner) == 1).then_some(known.last_used)
        });
        let known = Known { client, runner, last_used: Instant::now() };
        runners.insert(sweep, known.clone());
        known
    }

    async fn join(&self, assignment: &Assignment, client: Client) -> Result<Runner> {
        let WorkerOptions { plan, cache, pack_mode, allowed, workplace } = &self.options;
        let store =
            Store::on_fleet(&assignment.store, plan, Arc::new(client), self.shelves.clone());
        let sweep = Sweep::with_id(&store, assignment.sweep).await?;
        if sweep.definition.has_checkers() && !allowed.checkers {
            return Err(refusal("the sweep's checkers are not allowed here".into()));
        }
        let (workplace, simulator) =
            (workplace.clone(), Box::new(ChildProcess::new(allowed.checkers)));
        let setup = Setup {
            workplace,
            pack_mode: *pack_mode,
            cache,
            simulator,
            proposal: None,
            has_peers: true,
        };
        let runner = Runner::new(&sweep, setup).await?;
        info!(sweep = %sweep.id, "joined");
        Ok(runner)
    }
}

/// `last_used` is `None` for a sweep that has a job here.
fn forget_idle<T>(sweeps: &mut BTreeMap<Hash, T>, last_used: impl Fn(&T) -> Option<Instant>) {
    let mut times = Vec::from_iter(sweeps.values().filter_map(&last_used));
    times.sort_unstable();
    let too_old = times.into_iter().nth_back(MAX_IDLE_SWEEPS);
    let is_recent = |time: Instant| Some(time) > too_old && time.elapsed() < MEMORY;
    sweeps.retain(|_, known| last_used(known).is_none_or(is_recent));
}

fn refusal(problem: String) -> Error {
    Error::Refused { problem, help: "see `tidelock worker --help`".into() }
}

#[async_trait]
impl Executor for Generalist {
    /// No sweep's trouble ends the worker, which has other sweeps to serve.
    async fn execute(&self, assignment: &Assignment, slot: JobSlot) -> Result<Report> {
        let span = info_span!("job", store = assignment.store);
        let began = Instant::now();
        let error = match self.try_to_execute(assignment, slot).instrument(span.clone()).await {
            Ok(report) => {
                self.troubled_since().remove(&assignment.sweep);
                return Ok(report);
            }
            Err(error) => error,
        };
        warn!(parent: span, seed = assignment.job.first_seed(), %error, "putting the job back");
        let obstacle = self.obstacle(&error, assignment.sweep, began);
        let rest = obstacle
            .as_ref()
            .map_or(OUTAGE_REST, |_| MAX_ERROR_REST.min(assignment.job.policy.lease));
        Ok(Report { obstacle, rest, ..Report::default() })
    }

    async fn acquit(&self, assignment: &Assignment) {
        let facts = assignment.acquittals(self.options.workplace.id);
        if let Err(error) = self.ledger().commit(facts).await {
            warn!(%error, "can't record that this worker has outlived the seed");
        }
    }

    fn stall(&self) -> Option<Stall> {
        self.shelves.stall()
    }
}

#[test]
fn a_worker_remembers_only_its_busy_sweeps_and_the_latest_others() {
    let (now, id) = (Instant::now(), |number: u64| Hash::of(&number.to_le_bytes()));
    let time = |number| (number > 0).then(|| now + Duration::from_secs(number));
    let mut sweeps = BTreeMap::from_iter((0..1000).map(|number| (id(number), time(number))));
    forget_idle(&mut sweeps, |last_used| *last_used);
    assert_eq!(sweeps.len(), MAX_IDLE_SWEEPS + 1);
    assert!(sweeps.contains_key(&id(0)) && sweeps.contains_key(&id(999)));
}
