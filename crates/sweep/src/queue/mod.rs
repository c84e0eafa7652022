//! Hands jobs to workers. It is only a hint: it may lose a job or repeat one, since workers ask the
//! store what is still needed, and anybody can build it again from the store.

#[cfg(feature = "fleet")]
mod credentials;
mod job;
mod memory;
#[cfg(feature = "fleet")]
mod nats;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::stream::BoxStream;
use tokio::sync::watch;

#[cfg(feature = "fleet")]
pub use self::credentials::QueueAddress;
pub use self::job::{Heartbeat, Holder, Job, Policy, Purpose, Task, WorkerId};
pub use self::memory::MemoryQueue;
use crate::Result;
use crate::window::Window;
#[cfg(not(feature = "fleet"))]
pub use crate::without_fleet::QueueAddress;

#[async_trait]
pub trait Queue: Send + Sync {
    /// Whether other processes take from it too.
    fn is_shared(&self) -> bool;

    async fn send(&self, jobs: &[Job], lane: Lane) -> Result<()>;

    /// May give up after a while, with `None`.
    async fn take(&self) -> Result<Option<Claim>>;

    /// How many jobs are waiting, or taken and not released. `None` if it is closed.
    async fn backlog(&self) -> Result<Option<u64>>;

    /// `None` if it is closed, or has only one worker and so needs no window.
    async fn window(&self) -> Result<Option<Window>> {
        Ok(None)
    }

    /// A queue that has just been reset hands out any number of jobs at a time.
    async fn set_window(&self, _size: u64) -> Result<()> {
        Ok(())
    }

    /// Opens it afresh, without the jobs that it had or the state that its servers have got into.
    async fn reset(&self, lease: Duration) -> Result<()>;

    /// Drops every job, and frees what the servers hold.
    async fn close(&self) -> Result<()>;

    async fn announce(&self, topic: u64, heartbeat: Heartbeat);

    /// To one topic, or to all.
    async fn listen(&self, topic: Option<u64>) -> Result<BoxStream<'static, Heartbeat>>;

    /// The claims that a worker holds, if it is alive and can be reached.
    async fn probe_worker(&self, worker: WorkerId) -> Option<BTreeSet<u64>>;

    async fn answer_probes(&self, worker: WorkerId, claims: &Claims) -> Infallible;

    /// Whether a worker that is not among `known` is alive, and takes jobs.
    async fn has_other_worker(&self, _known: &BTreeSet<WorkerId>) -> bool {
        false
    }

    /// Makes [`has_other_worker`](Self::has_other_worker) count `worker`, while it `takes_jobs`.
    async fn answer_roll_calls(&self, _worker: WorkerId, _takes_jobs: &AtomicBool) -> Infallible {
        std::future::pending().await
    }
}

/// Each is first in, first out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lane {
    /// For what follows from a job that has had its turn, such as a rerun. It is served first.
    #[default]
    Front,
    Back,
}

/// A number for each job that a worker has.
pub type Claims = watch::Sender<BTreeSet<u64>>;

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
