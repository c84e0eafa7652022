use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidelock_sweep::{QueueAddress, Runner, Sweep};
use tracing::{info, warn};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::error::{Exit, Result};
#[cfg(feature = "fleet")]
use crate::sweeping::metrics::serve_metrics;
use crate::sweeping::{VARIABLES, WorkerOptions, default_cache, until_signal};

/// Up to a thousand workers may wait for a sweep, so each asks ever less often, down to this.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(3);

/// Run seeds from a queue, and put the results in a store, until stopped
#[derive(clap::Args)]
#[command(after_help = format!("\
It needs no other file, and may be started before the sweep. It logs JSON lines to stderr.

Example:
  tidelock worker --queue nats://queue:4222 --store s3://hunts/relay --metrics 0.0.0.0:9464

{VARIABLES}"))]
pub struct Worker {
    /// Put commas between several servers
    #[arg(long, value_name = "nats://…")]
    queue: String,
    /// s3://BUCKET/PREFIX, or a folder that the submitter shares
    #[arg(long, value_name = "s3://…")]
    store: String,
    #[command(flatten)]
    worker_options: WorkerOptions,
    /// A folder for programs, and for runs until they are stored [default: ~/.cache/tidelock]
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    // Lets you watch a fleet. Off because it opens a port. Turn it on if you run Prometheus. Gain
    // not measured. See journal/bugs/metrics-port-stalls.md.
    /// Serve Prometheus metrics here
    #[arg(long, value_name = "ADDRESS:PORT")]
    metrics: Option<SocketAddr>,
}

impl Worker {
    pub fn execute(self) -> Result<Exit> {
        let address = self.worker_options.address(&self.queue)?;
        tidelock_runner::check_processor()?;
        let lines = tracing_subscriber::fmt::layer().json().flatten_event(true).with_target(false);
        // What other crates log is not known to be free of secrets.
        let ours = Targets::new().with_target("tidelock", LevelFilter::INFO);
        tracing_subscriber::registry().with(lines.with_writer(std::io::stderr)).with(ours).init();
        let None = until_signal(self.serve(&address))?;
        info!("stopped");
        Ok(Exit::Passed)
    }

    async fn serve(&self, address: &QueueAddress) -> Result<Infallible> {
        if let Some(address) = self.metrics {
            serve_metrics(address).await?;
        }
        let cache = self.cache.clone().map_or_else(default_cache, Ok)?;
        let mut store = Sweep::create_store(&self.store)?;
        info!(%store, version = tidelock_runner::VERSION, "waiting for a sweep");
        let mut pause = MAX_RETRY_PAUSE / 10;
        loop {
            store = store.reopened();
            let joined = match Sweep::find_cheaply(&store).await {
                Ok(Some(sweep)) => {
                    self.worker_options.checkers.admit(&sweep.definition.text)?;
                    self.join(&sweep, address, &cache).await.map(Some)
                }
                found => found.map(|_| None),
            };
            match joined {
                Ok(Some(worker)) => match worker.serve().await {
                    error @ tidelock_sweep::Error::Replaced(_) => {
                        warn!(%error, "waiting for a sweep")
                    }
                    error => return Err(error.into()),
                },
                Ok(None) => {}
                Err(error) if error.may_pass() => warn!(%error, "can't join the sweep yet"),
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(pause).await;
            pause = MAX_RETRY_PAUSE.min(pause.mul_f64(1.1));
        }
    }

    async fn join(
        &self,
        sweep: &Sweep,
        address: &QueueAddress,
        cache: &Path,
    ) -> tidelock_sweep::Result<tidelock_sweep::Worker> {
        let runner = Runner::new(sweep, self.worker_options.setup(cache)).await?;
        let (queue, jobs) = (address.open_queue(sweep).await?, self.worker_options.jobs());
        info!(sweep = %sweep.id, jobs, "joined");
        Ok(tidelock_sweep::Worker::new(runner, queue))
    }
}

#[cfg(not(feature = "fleet"))]
async fn serve_metrics(_: SocketAddr) -> Result<()> {
    Err(crate::error::Error::new(
        Exit::BadInput,
        "--metrics needs a build with the `fleet` feature",
    ))
}
