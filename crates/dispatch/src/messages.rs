//! What workers and submitters say to a dispatcher, and what it answers.
//!
//! A worker's [`Call`] tells its whole state. So a call may be lost or repeated, and a dispatcher
//! that has just been elected knows after one call all that it needs of that worker.
//!
//! Keepers, workers and deputies may be of different versions, so a new field needs a default.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;
use tidelock_ledger::Stall;

use crate::backpressure::{Bottleneck, JobCost, Spent};
use crate::job::{Build, Job, OrderId, Terms, WorkerId};

/// Drawn at random, so that two dispatchers never use the same.
pub type JobId = u64;

/// A call from a worker that has no job is answered after this time at the latest.
pub(super) const LONGEST_IDLE_WAIT: Duration = Duration::from_secs(20);
/// The same for a worker with jobs, however long their leases.
const LONGEST_BUSY_WAIT: Duration = Duration::from_millis(2500);
/// How long a worker leaves a sweep to others after a job of it that it can't read.
const UNREADABLE_JOB_REST: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub worker: Profile,
    /// Counts this worker's calls. Each replaces those before it.
    pub sequence: u64,
    pub wish: Wish,
    /// Renews the leases of these jobs. Any other that the worker was given is handed back.
    pub held: Vec<Assignment>,
    /// Those of them that are only being stored, and take no processor.
    pub storing: Vec<JobId>,
    /// About how much processor time each has taken.
    #[serde(default)]
    pub cpu: Vec<(JobId, Duration)>,
    pub ended: Vec<Report>,
    /// Since the last call.
    pub spent: Spent,
    pub has_idle_processor: bool,
    /// Why it can't store traces at present.
    #[serde(default)]
    pub stall: Option<Stall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    /// One more job, whose runs take no more memory than this.
    Job {
        free_bytes: u64,
    },
    Nothing,
    /// Nothing, ever again: the worker only finishes the jobs that it has.
    Drain,
    /// The worker is ending.
    Leave,
}

/// What a worker is and has. Only its memory may change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    pub id: WorkerId,
    /// As its results have it.
    pub name: String,
    /// `HOST/PROCESSOR`, which is equal among workers that share their processors.
    pub machine: String,
    pub processors: usize,
    /// The most runs that it makes at once.
    pub jobs: usize,
    /// The most that one run can have. `None` if it is to try any run, as when it packs.
    pub memory_bytes: Option<u64>,
    pub allowed: Allowed,
    #[serde(default)]
    pub certificate: Option<Certificate>,
    /// What a fixed piece of work took at its start, or zero. It is a guess at its pace until it has made a run.
    #[serde(default)]
    pub probe_us: u32,
}

/// What a worker says of its certificate, for the fleet's status.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Certificate {
    pub name: String,
    /// These two are Unix times. From the first on it should be renewed.
    pub due_s: u64,
    pub expires_s: u64,
}

/// What a worker's owner lets it run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Allowed {
    /// That of the worker's own binary.
    pub version: String,
    pub binaries: BTreeSet<Hash>,
    pub any_binary: bool,
    pub checkers: bool,
}

/// A job, with all that a worker needs to find its sweep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub id: JobId,
    pub sweep: Hash,
    /// The sweep's name.
    pub store: String,
    pub order: OrderId,
    pub build: Build,
    /// What a run is expected to take, or zero.
    pub memory_bytes: u64,
    /// About how many of the jobs that are queued now will go to the same worker.
    pub jobs_to_come: Option<usize>,
    /// How many runs of the sweep other workers on the same host may be making meanwhile.
    #[serde(default)]
    pub neighbours: usize,
    pub job: Job,
}

/// How a job went. What it has achieved is read from the ledger, and never from here.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub job: JobId,
    /// If it has stored any run.
    pub cost: Option<JobCost>,
    /// The most that its runs were seen to take.
    pub memory_bytes: u64,
    /// For how long the worker wants no other job of this sweep.
    pub rest: Duration,
    pub obstacle: Option<Obstacle>,
    /// Whether a run has lacked memory or process ids that its neighbours may have had.
    #[serde(default)]
    pub was_crowded: bool,
}

/// Why a worker could not do a job, though no run is to blame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// It will be no different the next time.
    Lasting(String),
    /// An input is missing or damaged.
    Damage,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    pub job: Option<Assignment>,
    /// Jobs that another worker has finished first, or that are called off.
    pub overtaken: Vec<JobId>,
    /// For how long the call was kept waiting on purpose.
    pub waited: Duration,
    /// In place of a job that the worker can't read, what it is to say of that.
    #[serde(skip)]
    pub declined: Option<Report>,
}

/// What a submitter is told of its order, beyond what the ledger says.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// Another whenever a keeper has been elected, as after any restore of the ledger.
    #[serde(default)]
    pub dispatcher: Option<u64>,
    pub workers: usize,
    /// Why none of those workers may run it.
    pub refusal: Option<String>,
    /// Whether a worker has found an input missing or damaged.
    pub doubts_inputs: bool,
    pub is_withdrawn: bool,
    /// The processor time of the slow jobs that it waits for, which no result may ever tell.
    #[serde(default)]
    pub slow_cpu: Duration,
    pub bottleneck: Option<Bottleneck>,
    /// How many of its runs the workers could have at once. A hunt chooses its runs by that.
    #[serde(default)]
    pub capacity: usize,
    /// As [`Overview::stall`](crate::Overview::stall).
    #[serde(default)]
    pub stall: Option<Stall>,
}

impl Call {
    /// For how long the answer may be put off. The next call then renews the leases in good time.
    pub fn longest_wait(&self) -> Duration {
        let renewals =
            self.held.iter().map(|held| LONGEST_BUSY_WAIT.min(held.job.policy.lease / 4));
        renewals.min().unwrap_or(LONGEST_IDLE_WAIT)
    }
}

impl Answer {
    /// Reads the answer of a keeper that may be of a later version, and so have jobs of an unknown kind.
    pub fn read(mut answer: serde_json::Value) -> serde_json::Result<Self> {
        let error = match Self::deserialize(&answer) {
            Err(error) => error,
            read => return read,
        };
        let job = answer.get_mut("job").map(serde_json::Value::take);
        let Some(job) = job.and_then(|job| job["id"].as_u64()) else { return Err(error) };
        let problem = format!("it can't read the keepers' jobs, so upgrade it ({error})");
        let (obstacle, rest) = (Some(Obstacle::Lasting(problem)), UNREADABLE_JOB_REST);
        let declined = Some(Report { job, obstacle, rest, ..Report::default() });
        Ok(Self { declined, ..serde_json::from_value(answer)? })
    }
}

impl Allowed {
    /// This build alone.
    pub fn of_version(version: &str, checkers: bool) -> Self {
        let version = version.into();
        Self { version, binaries: BTreeSet::new(), any_binary: false, checkers }
    }

    pub fn admits(&self, build: &Build) -> bool {
        let is_allowed = |binary| self.any_binary || self.binaries.contains(&binary);
        build.version == self.version || build.binary.is_some_and(is_allowed)
    }
}

impl Profile {
    pub(super) fn host(&self) -> &str {
        self.machine.rsplit_once('/').map_or(&self.machine, |(host, _processor)| host)
    }
}

/// Why a worker may not run an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Refusal {
    Build,
    Checkers,
    Memory,
}

/// Returns the memory in which a run may fit by parking pages, that has taken `run_bytes` elsewhere. A worker on which it
/// doesn't says so, and the run goes to another. See journal/parking-between-turns.md.
fn least_bytes(run_bytes: u64) -> u64 {
    run_bytes / 3
}

impl Profile {
    /// What its profile alone says. [`Roster::refusal`](crate::Roster::refusal) decides.
    pub(super) fn refusal(&self, terms: &Terms, run_bytes: u64) -> Option<Refusal> {
        let refusals = [
            (!self.allowed.admits(&terms.build), Refusal::Build),
            (terms.has_checkers && !self.allowed.checkers, Refusal::Checkers),
            (
                self.memory_bytes.is_some_and(|bytes| bytes < least_bytes(run_bytes)),
                Refusal::Memory,
            ),
        ];
        refusals.into_iter().find_map(|(applies, refusal)| applies.then_some(refusal))
    }
}

impl Refusal {
    /// Completes "a worker …".
    pub(super) fn explain(self, terms: &Terms, run_bytes: u64) -> String {
        let Build { version, binary } = &terms.build;
        match (self, binary) {
            (Self::Build, Some(binary)) => {
                format!("must be Tidelock {version}, or be started with --allow-build {binary}")
            }
            (Self::Build, None) => format!("must be Tidelock {version}"),
            (Self::Checkers, _) => "must be started with --allow-checkers".into(),
            (Self::Memory, _) => {
                format!("must have {} MiB of memory to spare", least_bytes(run_bytes) >> 20)
            }
        }
    }
}
