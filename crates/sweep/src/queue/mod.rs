//! Hands seeds to workers. It is only a hint: it may lose a job or repeat one, since workers ask the
//! store what is still needed, and a submitter can build it again from the store.

mod credentials;
mod memory;
mod nats;

use std::time::Duration;

use async_trait::async_trait;
use futures_util::stream::BoxStream;
use serde::{Deserialize, Serialize};

pub use self::credentials::QueueAddress;
pub use self::memory::MemoryQueue;
pub use self::nats::NatsQueue;
use crate::Result;

#[async_trait]
pub trait Queue: Send + Sync {
    /// Whether other processes take from it too.
    fn is_shared(&self) -> bool;

    async fn send(&self, jobs: &[Job]) -> Result<()>;

    /// May give up after a while, with `None`.
    async fn take(&self) -> Result<Option<Claim>>;

    /// How many jobs are waiting, or taken and not released. `None` if it is closed.
    async fn backlog(&self) -> Result<Option<u64>>;

    /// Opens it afresh, without the jobs that it had or the state that its servers have got into.
    async fn reset(&self, lease: Duration) -> Result<()>;

    /// Drops every job, and frees what the servers hold.
    async fn close(&self) -> Result<()>;

    async fn announce(&self, news: News);

    async fn listen(&self) -> Result<BoxStream<'static, News>>;
}

pub struct Claim {
    pub job: Job,
    /// How many workers went silent while they had it.
    pub abandonments: u64,
    pub lease: Box<dyn Lease>,
}

/// Unless it is renewed or released in time, the job is given to another worker.
#[async_trait]
pub trait Lease: Send + Sync {
    async fn renew(&self);
    async fn release(&self);
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum News {
    /// Some worker has some job.
    Working,
    /// The store has a new note on this seed.
    Noted(u64),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Job {
    pub seed: u64,
    pub purpose: Purpose,
    pub policy: Policy,
    /// How often a worker has put it back.
    pub deferrals: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Run,
    /// To see whether a second worker gets the same digest.
    Rerun,
    /// To race a worker that has been at it since then. Being at the back of the queue, it is
    /// reached only by workers that have nothing else to do.
    Backup {
        since_ms: u64,
    },
}

/// The submitter's wishes. Unlike the definition, they may differ from one sitting to the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Policy {
    pub keeps_passing: bool,
    pub rerun_percent: f64,
    pub lease: Duration,
}

impl Job {
    pub(crate) fn new(seed: u64, purpose: Purpose, policy: Policy) -> Self {
        Self { seed, purpose, policy, deferrals: 0 }
    }
}

impl Policy {
    /// Whether `seed` is to be run twice. Steps of the golden ratio spread the sample evenly over
    /// any range of seeds, where a hash would leave some ranges without one.
    pub(crate) fn samples(&self, seed: u64) -> bool {
        let position = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        (position as f64) < self.rerun_percent / 100.0 * (1_u64 << 32) as f64
    }
}

#[test]
fn the_sample_has_its_size_in_every_range() {
    let sampled = |rerun_percent, first: u64| {
        let policy = Policy { keeps_passing: true, rerun_percent, lease: Duration::ZERO };
        (first..first + 1000).filter(|&seed| policy.samples(seed)).count()
    };
    for first in [0, 1, 5000, 1 << 60] {
        assert!((8..=12).contains(&sampled(1.0, first)));
        assert_eq!((sampled(0.0, first), sampled(100.0, first)), (0, 1000));
    }
}
