use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tidelock_dispatch::Allowed;
use tidelock_fleet::{Client, Plan, Role, jobs};
use tidelock_inputs::Hash;
use tidelock_sweep::{Stay, WorkerId, Workplace};
use tracing::info;

use super::fleet::{bad_input, log_json, shelves_of};
use crate::error::{Exit, Result};
use crate::sweeping::metrics::serve_metrics;
use crate::sweeping::{WorkerOptions, block_on, default_cache, signals};

/// Make the runs of a fleet's sweeps and hunts, until stopped
#[derive(clap::Args)]
#[command(after_help = "\
It needs no other file, and may join or leave at any time. It logs JSON lines to stderr. On SIGTERM
it hands its jobs back.

Examples:
  tidelock worker --fleet worker.json --metrics 0.0.0.0:9464
  tidelock worker --fleet worker.json --drain 100s --exit-when-idle 5min")]
pub struct Worker {
    /// The worker.json that `fleet plan` wrote, or the owner's fleet.json
    #[arg(long, value_name = "FLEET.json")]
    fleet: PathBuf,
    #[command(flatten)]
    worker_options: WorkerOptions,
    /// Also serve the sweeps of another version of Tidelock, by fetching and running the binary that
    /// has this hash. A submitter that no worker serves prints it
    #[arg(long, value_name = "HASH")]
    allow_build: Vec<Hash>,
    // Lets users change their version without touching the workers. Off because a submitter's
    // binary can do whatever this worker's user can. Turn it on if you would give them all a login
    // here. See journal/jobs.md.
    /// Run whatever binary a submitter calls its Tidelock, with your rights
    #[arg(long)]
    allow_any_build: bool,
    /// On SIGTERM or Ctrl-C, take no new job, and go on for up to this long with those under way. A second
    /// signal ends that
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    drain: Option<Duration>,
    /// Exit with 0 after so long without a job, or with 4 if no keeper answers then
    #[arg(long, value_name = "TIME", value_parser = idle_time)]
    exit_when_idle: Option<Duration>,
    /// A folder for programs, and for runs until they are stored [default: ~/.cache/tidelock]
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    // Lets you watch a fleet. Off because it opens a port. Turn it on if you run Prometheus. See
    // journal/bugs/metrics-port-stalls.md.
    /// Serve Prometheus metrics here
    #[arg(long, value_name = "ADDRESS:PORT")]
    metrics: Option<SocketAddr>,
    /// Make the runs that a worker of another version sends on stdin. Those pass this option, so it
    /// must never change
    #[arg(long, hide = true, value_name = "ID:NAME", value_parser = identity)]
    deputy_of: Option<(WorkerId, String)>,
}

fn idle_time(text: &str) -> std::result::Result<Duration, &'static str> {
    let time = humantime::parse_duration(text).ok();
    time.filter(|time| time.as_secs() > 0).ok_or("write a time of 1s or more, such as 5min")
}

fn identity(text: &str) -> std::result::Result<(WorkerId, String), &'static str> {
    let parsed = text.split_once(':').and_then(|(id, name)| Some((id.parse().ok()?, name.into())));
    parsed.ok_or("write ID:NAME")
}

impl Worker {
    pub fn execute(self) -> Result<Exit> {
        let plan = Plan::read(&self.fleet).map_err(bad_input)?;
        plan.require(&[Role::Worker, Role::Owner]).map_err(bad_input)?;
        tidelock_runner::check_processor()?;
        log_json();
        block_on(self.serve(&plan)).map(|()| Exit::Passed)
    }

    async fn serve(&self, plan: &Plan) -> Result<()> {
        let client = Client::new(plan).map_err(bad_input)?;
        let shelves = shelves_of(plan, &client)?;
        if self.deputy_of.is_some() {
            return Ok(jobs::serve_as_deputy(client, shelves, self.options()?).await?);
        }
        let notices = signals()?;
        if let Some(address) = self.metrics {
            serve_metrics(address).await?;
        }
        let stay = Stay { drain: self.drain.unwrap_or_default(), idle: self.exit_when_idle };
        jobs::serve(client, shelves, self.options()?, stay, notices).await?;
        info!("stopped");
        Ok(())
    }

    /// One for each job, so that many workers on one machine don't use up its process ids.
    pub fn helper_threads(&self) -> usize {
        if self.deputy_of.is_some() { 1 } else { self.worker_options.parallelism().jobs }
    }

    fn options(&self) -> Result<jobs::WorkerOptions> {
        let own_build = Allowed::of_version(
            tidelock_runner::version(),
            self.worker_options.checkers.allow_checkers,
        );
        let binaries = self.allow_build.iter().copied().collect();
        Ok(jobs::WorkerOptions {
            plan: self.fleet.clone(),
            cache: self.cache.clone().map_or_else(default_cache, Ok)?,
            pack_mode: self.worker_options.pack_mode(),
            allowed: Allowed { binaries, any_binary: self.allow_any_build, ..own_build },
            workplace: match self.deputy_of.clone() {
                Some((id, name)) => Workplace::of_worker(id, name, 1),
                None => Workplace::new(self.worker_options.parallelism()),
            },
        })
    }
}
