//! Jobs of another version of Tidelock. Only that version can read the traces that it writes, so the
//! worker fetches its binary and starts it as a *deputy*, which makes and stores the runs in the worker's
//! name. The worker keeps the lease. A deputy reads a line of JSON for each job, and writes one for each report.

use std::io;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidelock_dispatch::{Assignment, Report};
use tidelock_ledger::{Hash, Ledger, Shelves};
use tidelock_sweep::{Error, Executor, Result, fetch_build};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::time::{Instant, sleep};

use super::WorkerOptions;
use super::worker::Generalist;
use crate::Client;

/// A deputy that has had no job for this long is ended.
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Deputies {
    idle: Arc<Idle>,
    /// Held while a binary is fetched, so that it is fetched once.
    fetching: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Idle(Mutex<Vec<(Instant, Deputy)>>);

/// It is killed when this is dropped.
struct Deputy {
    binary: Hash,
    _process: Child,
    jobs: ChildStdin,
    reports: Lines<BufReader<ChildStdout>>,
}

impl Deputies {
    pub async fn execute(
        &self,
        binary: Hash,
        assignment: &Assignment,
        ledger: &Arc<dyn Ledger>,
        options: &WorkerOptions,
    ) -> Result<Report> {
        let failure = |cause| Error::Machine {
            action: format!("run Tidelock {}", assignment.build.version),
            cause,
        };
        let idle = self.idle.lock().extract_if(.., |(_, deputy)| deputy.binary == binary).next();
        let mut deputy = match idle {
            Some((_, deputy)) => deputy,
            None => {
                let _fetching = self.fetching.lock().await;
                let program = fetch_build(binary, ledger, &options.cache.join("builds")).await?;
                Deputy::start(binary, &program, options).map_err(failure)?
            }
        };
        let report = deputy.execute(assignment).await.map_err(failure)?;
        self.idle.lock().push((Instant::now(), deputy));
        let idle = Arc::downgrade(&self.idle);
        tokio::spawn(async move {
            sleep(MAX_IDLE_TIME).await;
            idle.upgrade()?.lock().retain(|(since, _)| since.elapsed() < MAX_IDLE_TIME);
            Some(())
        });
        Ok(report)
    }
}

impl Idle {
    fn lock(&self) -> MutexGuard<'_, Vec<(Instant, Deputy)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Deputy {
    fn start(binary: Hash, program: &Path, options: &WorkerOptions) -> io::Result<Self> {
        let WorkerOptions { plan, cache, pack_mode, allowed, workplace } = options;
        let mut command = Command::new(program);
        command.arg0("tidelock").arg("worker").arg("--fleet").arg(plan).arg("--cache").arg(cache);
        command
            .args(pack_mode.is_packed().then_some("--pack"))
            .args(allowed.checkers.then_some("--allow-checkers"));
        command.arg(format!("--deputy-of={}:{}", workplace.id, workplace.name));
        // In the worker's group, a signal for both would look like a crash of the deputy.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0).kill_on_drop(true);
        let mut process = command.spawn()?;
        let jobs = process.stdin.take().expect("a pipe");
        let reports = BufReader::new(process.stdout.take().expect("a pipe")).lines();
        Ok(Self { binary, _process: process, jobs, reports })
    }

    async fn execute(&mut self, assignment: &Assignment) -> io::Result<Report> {
        self.jobs.write_all((serde_json::to_string(assignment)? + "\n").as_bytes()).await?;
        let report = self.reports.next_line().await?.ok_or(io::Error::other("it has ended"))?;
        Ok(serde_json::from_str(&report)?)
    }
}

/// The deputy's side. It ends when its worker does, even in the middle of a job.
pub async fn serve_as_deputy(
    client: Client,
    shelves: Arc<dyn Shelves>,
    options: WorkerOptions,
) -> Result<()> {
    let failure = |cause| Error::Machine { action: "talk to the worker".into(), cause };
    let workplace = options.workplace.clone();
    let executor = Generalist::new(client, shelves, options);
    let (mut jobs, mut reports) = (BufReader::new(tokio::io::stdin()).lines(), tokio::io::stdout());
    while let Some(job) = jobs.next_line().await.map_err(failure)? {
        let assignment = serde_json::from_str(&job).map_err(|error| failure(error.into()))?;
        let report = tokio::select! {
            report = executor.execute(&assignment, workplace.reserve().await) => report?,
            _ = jobs.next_line() => break,
        };
        let report = serde_json::to_string(&report).expect("it is plain data") + "\n";
        reports.write_all(report.as_bytes()).await.and(reports.flush().await).map_err(failure)?;
    }
    Ok(())
}
