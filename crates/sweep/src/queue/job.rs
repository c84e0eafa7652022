//! What passes through the queue: jobs for workers, and their heartbeats.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelock_trace::Digest;

use crate::RunName;
use crate::backpressure::{JobCost, Spent};
use crate::remote_audit::Vouched;

/// Drawn at random when a worker starts.
pub type WorkerId = u64;

/// Runs that one worker makes in turn, and stores with one write if there are several. Those must
/// then lie in one block of seeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub tasks: Vec<Task>,
    pub purpose: Purpose,
    pub policy: Policy,
    /// Whether nobody can have worked on it since its sender learnt what the store has. The worker
    /// then needn't ask the store again.
    pub is_fresh: bool,
    /// How many workers went silent with it, or may have, before it was put in the queue again.
    pub abandonments: u64,
    /// If it is only there to race a worker that has it already.
    pub backs_up: Option<Holder>,
    /// How long its runs should take, or zero if that is unknown.
    pub expected: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub run: RunName,
    /// What an earlier run gave.
    pub digest: Option<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Run,
    /// To see whether a second worker gets the same digest. The first leaves it to the others for a
    /// lease from that time.
    Rerun {
        first_worker: String,
        since_ms: u64,
    },
    /// To check the runs that a record object holds. It has no tasks.
    Verify {
        record: String,
        ticket: u64,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Holder {
    pub worker: WorkerId,
    /// What that worker calls the job at a liveness probe.
    pub claim: u64,
    pub since_ms: u64,
}

/// The submitter's wishes. Unlike the definition, they may differ from one sitting to the next.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    pub keeps_passing: bool,
    pub rerun_percent: f64,
    pub lease: Duration,
    /// Whether each result is to list its run's moments, for a hunt.
    pub notes_moments: bool,
}

/// Says that some worker has a job, has just had one, or is on standby.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Record objects that the job has stored or found. They count only once they are read from the store.
    pub records: Vec<String>,
    /// Since the worker's last heartbeat.
    pub spent: Spent,
    /// If the job has just stored its runs.
    pub stored: Option<JobCost>,
    pub is_on_standby: bool,
    pub vouched: Option<Vouched>,
    /// The key of an object that the job needed, and found missing or damaged.
    pub damaged: Option<String>,
}

impl Job {
    pub(crate) fn new(tasks: Vec<Task>, purpose: Purpose, policy: Policy) -> Self {
        Self {
            tasks,
            purpose,
            policy,
            is_fresh: false,
            abandonments: 0,
            backs_up: None,
            expected: Duration::ZERO,
        }
    }

    pub(crate) fn run(run: RunName, policy: Policy) -> Self {
        Self::new(vec![Task { run, digest: None }], Purpose::Run, policy)
    }

    /// Some of the tasks, to be done for the same purpose by whoever takes them.
    pub(crate) fn part(&self, tasks: &[Task]) -> Self {
        let expected = self.expected / self.tasks.len().max(1) as u32 * tasks.len() as u32;
        Self { expected, ..Self::new(tasks.to_vec(), self.purpose.clone(), self.policy) }
    }

    /// What its heartbeats are announced under.
    pub(crate) fn topic(&self) -> u64 {
        self.tasks.first().map_or(0, |task| task.run.number())
    }

    /// For logs.
    pub(crate) fn first_seed(&self) -> u64 {
        self.tasks.first().map_or(0, |task| task.run.seed)
    }
}

impl Policy {
    /// Whether `run` is to be made twice. Steps of the golden ratio spread the sample evenly over
    /// any range of seeds, where a hash would leave some ranges without one.
    pub(crate) fn samples(&self, run: &RunName) -> bool {
        let position = run.number().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        (position as f64) < self.rerun_percent / 100.0 * (1_u64 << 32) as f64
    }
}

#[test]
fn the_sample_has_its_size_in_every_range() {
    let sampled = |rerun_percent, first: u64| {
        let policy = Policy {
            keeps_passing: true,
            rerun_percent,
            lease: Duration::ZERO,
            notes_moments: false,
        };
        (first..first + 1000).filter(|&seed| policy.samples(&seed.into())).count()
    };
    for first in [0, 1, 5000, 1 << 60] {
        assert!((8..=12).contains(&sampled(1.0, first)));
        assert_eq!((sampled(0.0, first), sampled(100.0, first)), (0, 1000));
    }
}
