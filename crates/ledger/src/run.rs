//! Facts about attempts at runs. These types are the stored format, so they borrow none from the
//! simulator, whose own may change.

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::id::{binary, optional};

/// With the sweep's definition, this is all that it takes to make a run again.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    pub seed: u64,
    /// From each of these times, in nanoseconds, the run has the chaos of another seed, or none.
    pub branches: Vec<(u64, Option<u64>)>,
}

impl From<u64> for RunId {
    fn from(seed: u64) -> Self {
        Self { seed, branches: Vec::new() }
    }
}

/// Unique, and roughly in order of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub started_ms: u64,
    pub nonce: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub run: RunId,
    pub id: AttemptId,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// The run has a result. If its trace is kept, the facts of the blob and its copies come first.
    Ran(Ran),
    /// A guest asked about a path that the sweep's inputs lack. `question` is the number of a
    /// `tidelock_protocol::lower::Question`.
    Waiting { question: u8, path: Vec<u8> },
    /// The same in a run that had a result already, and had not asked before.
    Strayed { question: u8, path: Vec<u8> },
    NoResult {
        reason: String,
        worker: u64,
        is_machines_fault: bool,
        /// Whether the worker knew of no run with a result, by which to try its own health.
        lacks_control: bool,
        run_ms: u64,
    },
    /// The worker before this one lost its lease, or may have.
    Inherited,
    /// The same again, and this worker has since lived through a control run. If it dies now, that
    /// counts against the run.
    TookOver { worker: u64 },
    /// That worker has ended the job alive, so its death at any later time counts for nothing.
    Survived { worker: u64 },
    /// The run has failed too often, and is not tried again without `--retry`.
    SetAside(String),
    /// No worker's machine was fit for the run. The next submitter tries it again.
    Postponed(String),
    /// Those attempts at the run, which gave no result, no longer count.
    Forgiven(Vec<AttemptId>),
    /// The run passed in a screen that nothing has confirmed, and its digest is all zeros. It is no [`Event::Ran`],
    /// so that a build which would compare that digest refuses the fact.
    Screened(Ran),
    /// This worker has begun a control run. Unless it then [takes over](Event::TookOver), it has died of something else.
    BeganControl { worker: u64 },
    /// The result of this same attempt has only checkers' failures, and its worker knew of no pass by which to try them.
    Unvouched,
    /// The run is to be made again. If it then passes with the same digest, the results of those attempts no longer
    /// count, nor do its traces in those blobs, whose hashes these are.
    Doubted { attempts: Vec<AttemptId>, blobs: Vec<[u8; 32]> },
    /// A screen has differed from the exact run. It alone had the `failures` with these signatures.
    Disagreed { has_other_digest: bool, failures: Vec<String> },
    /// A screen had the `failures` with these signatures, and its exact run is about to begin. The screen's `digest`
    /// is all zeros if it kept none.
    ScreenFailed { digest: [u8; 32], failures: Vec<String> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ran {
    #[serde(with = "binary")]
    pub digest: Hash,
    pub outcome: Outcome,
    /// Every distinct signature, the earliest first.
    pub failures: Vec<String>,
    /// Assertions that some seed must meet, and whether this one did, in the order of their texts.
    pub sometimes: Vec<(String, bool)>,
    /// Each signature that only followed from another, with that other.
    pub consequences: Vec<(String, String)>,
    /// How much each entry of the scenario's `allow` has permitted.
    pub allowed: Vec<(String, u64)>,
    /// The hash of all that the guests saw of the files. The oldest stores have none.
    #[serde(with = "optional")]
    pub view: Option<Hash>,
    /// Whether the trace was stored. If so, the run is lost when no copy of it is left.
    pub keeps_trace: bool,
    pub is_rerun: bool,
    /// Whether the run was packed, and is to be confirmed by an unpacked rerun.
    pub wants_rerun: bool,
    pub worker: String,
    /// From the start of the attempt until the run was stored.
    pub took_ms: u64,
    /// How much of that was spent simulating.
    pub run_ms: u64,
    /// The processor time of the run, guests included.
    pub cpu_us: u64,
    /// The points from which a hunt could branch.
    pub moments: Vec<Moment>,
    /// [`Fact::encode`](crate::Fact::encode) puts this after the fact, unless it is empty.
    #[serde(skip)]
    pub tested: Tested,
    /// What it has measured, in the simulator's encoding. Unless it is empty, it follows `tested` in the same way.
    #[serde(skip)]
    pub measures: Vec<u8>,
}

/// What a run has put to the test.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tested {
    /// The kinds of fault that struck.
    pub faults: Vec<String>,
    /// The assertions that no run needs to reach, and whether this one did.
    pub optional_assertions: Vec<(String, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Passed,
    Failed,
    Stopped,
    Unchecked,
    Undecided,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub kind: u32,
    pub at_ns: u64,
    pub host: u32,
}
