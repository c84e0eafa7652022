//! What an attempt at a run leaves in the ledger, in the simulator's types, and its translation to and
//! from the ledger's own.

use std::collections::BTreeMap;

use metrics::counter;
use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;
pub use tidelock_ledger::AttemptId;
use tidelock_ledger::{self as ledger, Body, Ran};
use tidelock_protocol::lower::Question;
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::{Digest, Measured, Moment, Outcome, Tested};
use tracing::{error, info};

use crate::job::WorkerId;
use crate::{InputRequest, RunName, unix_time_ms};

/// The ledger holds this for a pass of `--screen`, which has no digest.
pub const NO_DIGEST: Digest = Digest([0; 32]);

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub attempt: AttemptId,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is a result")]
pub enum Event {
    /// The run has a result. This is committed only after its trace is stored.
    Ran(RunResult),
    /// A guest asked for a file that the sweep's bundle doesn't have yet.
    Waiting(InputRequest),
    /// A run that has a result was made again, and asked for a file that it had not before.
    Strayed(InputRequest),
    NoResult(FailedAttempt),
    /// The worker before this one lost its lease, or may have.
    Inherited,
    /// The same again, and this worker has since lived through a control run. If it dies now, that
    /// counts against the run.
    TookOver {
        worker: WorkerId,
    },
    /// That worker has ended the job alive, so its death at any later time counts for nothing.
    Survived {
        worker: WorkerId,
    },
    /// The run has failed too often, and is not tried again without `--retry`.
    SetAside(String),
    /// No worker's machine was fit for the run. The next submitter tries it again.
    Postponed(String),
    /// Those attempts no longer count, unless they have stored a trace.
    Forgiven(Vec<AttemptId>),
    /// This worker has begun a control run. Unless it then takes over, it has died of something else.
    BeganControl {
        worker: WorkerId,
    },
    /// The result of this same attempt has only checkers' failures, and its worker knew of no pass by which to try them.
    Unvouched,
    Doubted(Doubt),
    Disagreed(Disagreement),
    /// A screen had the `failures` with these signatures. This is committed before its exact run begins, which may
    /// never end. The `digest` is [`NO_DIGEST`] if the screen kept none.
    ScreenFailed {
        digest: Digest,
        failures: Vec<String>,
    },
}

/// How a screen has differed from the exact run of its seed.
#[derive(Clone, Debug, PartialEq)]
pub struct Disagreement {
    /// If not, they have differed only in their verdicts, or the screen had no digest.
    pub has_other_digest: bool,
    /// The signatures that only the screen had.
    pub failures: Vec<String>,
}

impl Disagreement {
    pub fn describe(&self, run: &RunName) -> String {
        let what = if self.has_other_digest { "digest" } else { "verdict" };
        format!("the screen of seed {run} had another {what} than its exact run")
    }
}

/// Results for which no pass has vouched, and the blobs with their traces. The run is to be made again, and a pass
/// with the same digest takes their place.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    pub attempts: Vec<AttemptId>,
    pub blobs: Vec<Hash>,
}

/// Earlier stores hold this, and [`RunResult`], as JSON.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct FailedAttempt {
    pub reason: String,
    pub worker: WorkerId,
    pub is_machines_fault: bool,
    /// Whether the worker knew of no run with a result, by which to try its own health.
    #[serde(default)]
    pub lacks_control: bool,
    /// How long it held the worker's processor.
    pub run_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct RunResult {
    /// All zeros unless the run [is exact](Self::is_exact).
    pub digest: Digest,
    pub outcome: Outcome,
    /// Every distinct signature, the earliest first.
    pub failures: Vec<String>,
    /// Assertions that some seed must meet, and whether this one did.
    #[serde(default)]
    pub sometimes: BTreeMap<String, bool>,
    /// Each signature that only followed from another, with that other.
    #[serde(default)]
    pub consequences: BTreeMap<String, String>,
    /// How much each entry of the scenario's `allow` has permitted.
    #[serde(default)]
    pub allowed: BTreeMap<String, u64>,
    #[serde(default)]
    pub tested: Tested,
    #[serde(default)]
    pub measures: Vec<Measured>,
    pub worker: String,
    pub is_rerun: bool,
    /// Whether the run is to be confirmed by a rerun, though it may not be in the sample.
    #[serde(default)]
    pub wants_rerun: bool,
    /// Unix times by the worker's clock: when it took the job, and just before it stored the run.
    pub started_ms: u64,
    pub finished_ms: u64,
    /// How much of that time was spent simulating.
    pub run_ms: u64,
    /// The processor time of the run, guests included.
    #[serde(default)]
    pub cpu_us: u64,
    /// The points from which a hunt could branch, after the run's own last branch point. Empty
    /// unless a hunt asked for the run.
    #[serde(default)]
    pub moments: Vec<Moment>,
    /// The hash of all that its guests saw of the files. Earlier versions had none.
    #[serde(default)]
    pub view: Option<Hash>,
    #[serde(skip)]
    pub keeps_trace: bool,
}

pub fn new_attempt() -> AttemptId {
    AttemptId { started_ms: unix_time_ms(), nonce: fastrand::u32(..) }
}

/// A digest as the ledger holds it.
pub fn hash_of(digest: Digest) -> Hash {
    blake3::Hash::from(digest.0).into()
}

pub fn digest_of(hash: Hash) -> Digest {
    blake3::Hash::from(hash).into()
}

impl RunResult {
    /// A pass of `--screen` is not, unless an exact run has checked it. It has no digest.
    pub fn is_exact(&self) -> bool {
        self.digest != NO_DIGEST
    }

    fn to_fact(&self) -> Ran {
        let moment = |&Moment { kind, at, host }| ledger::Moment {
            kind,
            at_ns: at.as_nanos(),
            host: host.0,
        };
        Ran {
            digest: hash_of(self.digest),
            outcome: match self.outcome {
                Outcome::Passed => ledger::Outcome::Passed,
                Outcome::Failed => ledger::Outcome::Failed,
                Outcome::Stopped => ledger::Outcome::Stopped,
                Outcome::Unchecked | Outcome::Interrupted => ledger::Outcome::Unchecked,
                Outcome::Undecided => ledger::Outcome::Undecided,
            },
            failures: self.failures.clone(),
            sometimes: self.sometimes.clone().into_iter().collect(),
            consequences: self.consequences.clone().into_iter().collect(),
            allowed: self.allowed.clone().into_iter().collect(),
            tested: ledger::Tested {
                faults: self.tested.faults.iter().cloned().collect(),
                optional_assertions: self.tested.optional_assertions.clone().into_iter().collect(),
            },
            measures: Measured::encode_all(&self.measures),
            view: self.view,
            keeps_trace: self.keeps_trace,
            is_rerun: self.is_rerun,
            wants_rerun: self.wants_rerun,
            worker: self.worker.clone(),
            took_ms: self.finished_ms.saturating_sub(self.started_ms),
            run_ms: self.run_ms,
            cpu_us: self.cpu_us,
            moments: self.moments.iter().map(moment).collect(),
        }
    }

    fn of_fact(ran: Ran, started_ms: u64) -> Self {
        let moment = |ledger::Moment { kind, at_ns, host }| Moment {
            kind,
            at: Instant::from_nanos(at_ns),
            host: HostId(host),
        };
        Self {
            digest: digest_of(ran.digest),
            outcome: match ran.outcome {
                ledger::Outcome::Passed => Outcome::Passed,
                ledger::Outcome::Failed => Outcome::Failed,
                ledger::Outcome::Stopped => Outcome::Stopped,
                ledger::Outcome::Unchecked => Outcome::Unchecked,
                ledger::Outcome::Undecided => Outcome::Undecided,
            },
            failures: ran.failures,
            sometimes: ran.sometimes.into_iter().collect(),
            consequences: ran.consequences.into_iter().collect(),
            allowed: ran.allowed.into_iter().collect(),
            tested: Tested {
                faults: ran.tested.faults.into_iter().collect(),
                optional_assertions: ran.tested.optional_assertions.into_iter().collect(),
            },
            measures: Measured::decode_all(&ran.measures),
            view: ran.view,
            keeps_trace: ran.keeps_trace,
            is_rerun: ran.is_rerun,
            wants_rerun: ran.wants_rerun,
            worker: ran.worker,
            started_ms,
            finished_ms: started_ms.saturating_add(ran.took_ms),
            run_ms: ran.run_ms,
            cpu_us: ran.cpu_us,
            moments: ran.moments.into_iter().map(moment).collect(),
        }
    }
}

impl Entry {
    pub fn now(event: Event) -> Self {
        Self { attempt: new_attempt(), event }
    }

    pub fn result(&self) -> Option<&RunResult> {
        if let Event::Ran(result) = &self.event { Some(result) } else { None }
    }

    pub fn to_body(&self, run: &RunName) -> Body {
        let event = match self.event.clone() {
            Event::Ran(result) if result.is_exact() => ledger::Event::Ran(result.to_fact()),
            Event::Ran(result) => ledger::Event::Screened(result.to_fact()),
            Event::Waiting(InputRequest { question, path }) => {
                ledger::Event::Waiting { question: question as u8, path: path.as_bytes().into() }
            }
            Event::Strayed(InputRequest { question, path }) => {
                ledger::Event::Strayed { question: question as u8, path: path.as_bytes().into() }
            }
            Event::NoResult(FailedAttempt {
                reason,
                worker,
                is_machines_fault,
                lacks_control,
                run_ms,
            }) => {
                ledger::Event::NoResult { reason, worker, is_machines_fault, lacks_control, run_ms }
            }
            Event::Inherited => ledger::Event::Inherited,
            Event::TookOver { worker } => ledger::Event::TookOver { worker },
            Event::Survived { worker } => ledger::Event::Survived { worker },
            Event::SetAside(reason) => ledger::Event::SetAside(reason),
            Event::Postponed(reason) => ledger::Event::Postponed(reason),
            Event::Forgiven(attempts) => ledger::Event::Forgiven(attempts),
            Event::BeganControl { worker } => ledger::Event::BeganControl { worker },
            Event::Unvouched => ledger::Event::Unvouched,
            Event::Disagreed(Disagreement { has_other_digest, failures }) => {
                ledger::Event::Disagreed { has_other_digest, failures }
            }
            Event::ScreenFailed { digest, failures } => {
                ledger::Event::ScreenFailed { digest: digest.0, failures }
            }
            Event::Doubted(Doubt { attempts, blobs }) => {
                let blobs = blobs.into_iter().map(|blob| digest_of(blob).0).collect();
                ledger::Event::Doubted { attempts, blobs }
            }
        };
        Body::Attempt(ledger::Attempt { run: run.into(), id: self.attempt, event })
    }

    /// `None` if it is about a question that no guest can ask.
    pub fn of_fact(attempt: AttemptId, event: ledger::Event) -> Option<Self> {
        let input = |question: u8, path: Vec<u8>| {
            Some(InputRequest {
                question: Question::from_word(question.into())?,
                path: path.as_slice().into(),
            })
        };
        let event = match event {
            ledger::Event::Ran(ran) | ledger::Event::Screened(ran) => {
                Event::Ran(RunResult::of_fact(ran, attempt.started_ms))
            }
            ledger::Event::Waiting { question, path } => Event::Waiting(input(question, path)?),
            ledger::Event::Strayed { question, path } => Event::Strayed(input(question, path)?),
            ledger::Event::NoResult {
                reason,
                worker,
                is_machines_fault,
                lacks_control,
                run_ms,
            } => Event::NoResult(FailedAttempt {
                reason,
                worker,
                is_machines_fault,
                lacks_control,
                run_ms,
            }),
            ledger::Event::Inherited => Event::Inherited,
            ledger::Event::TookOver { worker } => Event::TookOver { worker },
            ledger::Event::Survived { worker } => Event::Survived { worker },
            ledger::Event::SetAside(reason) => Event::SetAside(reason),
            ledger::Event::Postponed(reason) => Event::Postponed(reason),
            ledger::Event::Forgiven(attempts) => Event::Forgiven(attempts),
            ledger::Event::BeganControl { worker } => Event::BeganControl { worker },
            ledger::Event::Unvouched => Event::Unvouched,
            ledger::Event::Disagreed { has_other_digest, failures } => {
                Event::Disagreed(Disagreement { has_other_digest, failures })
            }
            ledger::Event::ScreenFailed { digest, failures } => {
                Event::ScreenFailed { digest: Digest(digest), failures }
            }
            ledger::Event::Doubted { attempts, blobs } => {
                let blobs = blobs.into_iter().map(|blob| hash_of(Digest(blob))).collect();
                Event::Doubted(Doubt { attempts, blobs })
            }
        };
        Some(Self { attempt, event })
    }

    /// Reports in the worker's log and metrics that the entry has been committed.
    pub fn log(&self, run: &RunName) {
        let seed = run.seed;
        let kind = match &self.event {
            Event::Ran(RunResult { digest, outcome, run_ms, is_rerun, keeps_trace, .. }) => {
                let coordination_ms =
                    unix_time_ms().saturating_sub(self.attempt.started_ms).saturating_sub(*run_ms);
                let kind = match (is_rerun, keeps_trace) {
                    (true, _) => "rerun",
                    (false, false) => "screened",
                    (false, true) => "finished",
                };
                let digest = (*digest != NO_DIGEST).then(|| tracing::field::display(digest));
                info!(seed, digest, %outcome, run_ms, coordination_ms, "{kind}");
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
            Event::NoResult(FailedAttempt { reason, .. }) => {
                info!(seed, reason, "no result");
                "failed"
            }
            Event::Inherited | Event::TookOver { .. } => "took_over",
            Event::Disagreed(_) => "disagreed",
            Event::Survived { .. }
            | Event::Forgiven(_)
            | Event::BeganControl { .. }
            | Event::Unvouched
            | Event::ScreenFailed { .. }
            | Event::Doubted(_) => return,
            Event::SetAside(reason) | Event::Postponed(reason) => {
                info!(seed, reason, "set aside");
                "set_aside"
            }
        };
        counter!("tidelock_seeds_total", "event" => kind).increment(1);
    }
}
