//! Runs a duty, or the clients' connections, on threads of its own. However long it computes, or waits for a lock or a disk, the keeper's
//! rounds, its answers to the other keepers and the renewal of its seat go on.

use std::io;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

/// With two, a duty answers calls during a long step.
const THREADS: usize = 2;
/// Each thread that has ever run keeps megabytes.
const BLOCKING_THREADS: usize = 8;

/// It is `None` only while it is dropped.
pub struct Apart(Option<Runtime>);

impl Apart {
    pub fn new() -> io::Result<Self> {
        Self::of(
            Builder::new_multi_thread().max_blocking_threads(BLOCKING_THREADS).thread_name("duty"),
        )
    }

    /// Each of a thousand workers may be shaking hands at once, as after an election.
    pub fn for_clients() -> io::Result<Self> {
        Self::of(Builder::new_multi_thread().thread_name("clients"))
    }

    fn of(builder: &mut Builder) -> io::Result<Self> {
        Ok(Self(Some(builder.worker_threads(THREADS).enable_all().build()?)))
    }

    /// Begins `work` at once, and ends it if the future is dropped. That gives `None` if the work has panicked.
    pub fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let mut task = JoinSet::new();
        task.spawn_on(work, self.0.as_ref().expect("it isn't being dropped").handle());
        async move { task.join_next().await?.ok() }
    }
}

impl Drop for Apart {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
