//! The record that an attempt at a run leaves in the store, and the keys of its objects. A record
//! is never changed.

use std::collections::BTreeMap;
use std::fmt;

use metrics::counter;
use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;
use tidelock_runner::Moment;
use tidelock_trace::{Digest, Outcome};
use tracing::{error, info, warn};

use crate::batch::BatchSlot;
use crate::queue::WorkerId;
use crate::{InputRequest, RunName, unix_time_ms};

pub(crate) const SEEDS: &str = "seeds";

/// Where the records and parts of a run lie, unless it is in a batch.
pub(crate) fn folder_of(seed: u64, branch: Option<Hash>) -> String {
    branch.map_or(format!("{SEEDS}/{seed}"), |branch| format!("{SEEDS}/{seed}/{branch}"))
}

/// The reverse of [`folder_of`], with the name within that folder.
fn split_key(key: &str) -> Option<(u64, Option<Hash>, &str)> {
    let (folder, name) = key.rsplit_once('/')?;
    let mut fields = folder.split('/').skip(1);
    let (seed, branch) =
        (fields.next()?.parse().ok()?, fields.next().and_then(|it| it.parse().ok()));
    (folder_of(seed, branch) == folder).then_some((seed, branch, name))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AttemptRecord {
    pub sweep: Hash,
    /// That of the sweep's head. Earlier versions had none.
    pub start: Option<u64>,
    /// The mark of the layers that the run was made with. Earlier versions had none, nor has a record
    /// that doesn't come from a run.
    pub layers: Option<Hash>,
    #[serde(flatten)]
    pub run: RunName,
    pub attempt: AttemptId,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "most events are results")]
pub(crate) enum Event {
    /// The run has a result. This is written last, and only after every part that it names.
    Ran(RunResult),
    /// A guest asked for a file that the sweep's bundle doesn't have yet.
    Waiting(InputRequest),
    /// A run that has a result was made again, and asked for a file that it had not before.
    Strayed(InputRequest),
    NoResult(FailedAttempt),
    /// What earlier versions wrote in place of that.
    Failed(String),
    /// The worker before this one lost its lease, or may have.
    Inherited,
    /// The same again, and this worker has since lived through a control run. If it dies now, that
    /// counts against the run.
    TookOver {
        worker: WorkerId,
    },
    /// The run has failed too often, and is not tried again without `--retry`.
    SetAside(String),
    /// No worker's machine was fit for the run. The next submitter tries it again.
    Postponed(String),
    /// The trace that this record object names has been read, and didn't match its checksum.
    Rotten(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FailedAttempt {
    pub reason: String,
    pub worker: WorkerId,
    pub is_machines_fault: bool,
    /// Whether the worker knew of no run with a result, by which to try its own health.
    #[serde(default)]
    pub lacks_control: bool,
    /// How long it held the worker's processor.
    pub run_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunResult {
    pub digest: Digest,
    pub outcome: Outcome,
    /// Every distinct signature, the earliest first.
    pub failures: Vec<String>,
    /// Assertions that some seed must meet, and whether this one did.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sometimes: BTreeMap<String, bool>,
    /// The `failures` that follow from another, each with that one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub consequences: BTreeMap<String, String>,
    /// How much each entry of the scenario's `allow` has permitted.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub allowed: BTreeMap<String, u64>,
    pub worker: String,
    pub is_rerun: bool,
    /// Whether the run was packed, and is to be confirmed by an unpacked rerun.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wants_rerun: bool,
    /// Unix times by the worker's clock: when it took the job, and just before the write that
    /// committed the run.
    pub started_ms: u64,
    pub finished_ms: u64,
    /// How much of that time was spent simulating.
    pub run_ms: u64,
    /// The processor time of the run, guests included.
    #[serde(default)]
    pub cpu_us: u64,
    /// The points from which a hunt could branch, after the run's own last branch point. Empty
    /// unless a hunt asked for the run.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moments: Vec<Moment>,
    /// The hash of all that its guests saw of the files. Earlier versions had none.
    #[serde(default)]
    pub(crate) view: Option<Hash>,
    /// Empty if the trace was not kept.
    pub(crate) parts: Vec<Part>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub hash: Hash,
    pub bytes: u64,
}

/// Unique, and roughly in order of time. Garbage collection keeps the latest copy of a run. It
/// would be safe with any total order, but this one frees the most space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct AttemptId {
    pub started_ms: u64,
    pub nonce: u32,
}

impl AttemptId {
    pub fn new() -> Self {
        Self { started_ms: unix_time_ms(), nonce: fastrand::u32(..) }
    }

    pub fn after(earlier: Self) -> Self {
        Self { started_ms: earlier.started_ms.saturating_add(1), ..Self::new() }
    }

    fn parse(text: &str) -> Option<Self> {
        let (started_ms, nonce) = text.split_once('-')?;
        Some(Self { started_ms: started_ms.parse().ok()?, nonce: nonce.parse().ok()? })
    }
}

/// One attempt's copy of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RunCopy {
    pub seed: u64,
    pub branch: Option<Hash>,
    pub attempt: AttemptId,
    pub digest: Digest,
    /// Where the copy is, if it is in a batch. Otherwise each of its parts is an object that no
    /// other copy shares.
    pub slot: Option<BatchSlot>,
}

impl RunCopy {
    pub fn key(&self, part: Hash) -> String {
        format!("{}/{self}.{part}", folder_of(self.seed, self.branch))
    }

    /// The copy that an object is a part of.
    pub fn of_key(key: &str) -> Option<Self> {
        let (seed, branch, name) = split_key(key)?;
        let mut fields = name.split('.');
        let attempt = AttemptId::parse(fields.next()?)?;
        let digest = fields.next()?.to_owned().try_into().ok()?;
        let copy = Self { seed, branch, attempt, digest, slot: None };
        (copy.key(fields.next()?.parse().ok()?) == key).then_some(copy)
    }

    /// Whether both are copies of one run, with one digest.
    pub fn is_like(&self, other: Self) -> bool {
        (self.seed, self.branch, self.digest) == (other.seed, other.branch, other.digest)
    }
}

impl fmt::Display for RunCopy {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}.{}", self.attempt.started_ms, self.attempt.nonce, self.digest)
    }
}

impl AttemptRecord {
    /// `None` unless we could have given a record this key. Anything else in a store is left alone.
    pub fn seed_of_key(key: &str) -> Option<u64> {
        let (seed, _, name) = split_key(key)?;
        name.strip_suffix(".json")?.parse::<Hash>().ok().map(|_| seed)
    }

    pub fn key(&self, hash: Hash) -> String {
        format!("{}/{hash}.json", folder_of(self.run.seed, self.run.branch_id()))
    }

    pub fn result(&self) -> Option<&RunResult> {
        if let Event::Ran(result) = &self.event { Some(result) } else { None }
    }

    /// The copy that it names, unless it is in a batch.
    pub fn copy(&self) -> Option<RunCopy> {
        let (seed, branch, attempt) = (self.run.seed, self.run.branch_id(), self.attempt);
        Some(RunCopy { seed, branch, attempt, digest: self.result()?.digest, slot: None })
    }

    /// Reports in the worker's log and metrics that the record has been stored.
    pub fn log(&self) {
        let Self { run: RunName { seed, .. }, attempt, event, .. } = self;
        let kind = match event {
            Event::Ran(RunResult { digest, outcome, run_ms, is_rerun, parts, .. }) => {
                let coordination_ms =
                    unix_time_ms().saturating_sub(attempt.started_ms).saturating_sub(*run_ms);
                let kind = match (is_rerun, parts.is_empty()) {
                    (true, _) => "rerun",
                    (false, true) => "screened",
                    (false, false) => "finished",
                };
                info!(seed, %digest, %outcome, run_ms, coordination_ms, "{kind}");
                kind
            }
            Event::Waiting(input) => {
                info!(seed, path = %input.path, "waiting for a path");
                "waiting"
            }
            Event::Strayed(input) => {
                counter!("tidelock_nondeterministic_seeds_total").increment(1);
                error!(seed, path = %input.path, "NONDETERMINISM: no earlier run looked there");
                "strayed"
            }
            Event::NoResult(FailedAttempt { reason, .. }) | Event::Failed(reason) => {
                info!(seed, reason, "no result");
                "failed"
            }
            Event::Inherited | Event::TookOver { .. } => "took_over",
            Event::SetAside(reason) | Event::Postponed(reason) => {
                info!(seed, reason, "set aside");
                "set_aside"
            }
            Event::Rotten(record) => {
                warn!("the trace of seed {seed} in {record} doesn't match its checksum");
                "rotten"
            }
        };
        counter!("tidelock_seeds_total", "event" => kind).increment(1);
    }
}
