use std::fmt::Display;
use std::path::{Path, PathBuf};

use indicatif::ProgressBar;
use tidelock_sweep::{Audit, QueueAddress, Sweep};
use tidelock_trace::Verification;
use tidelock_untrusted::Escaped;

use crate::error::{Error, Exit, Result};
use crate::output;
use crate::sweeping::with_sweep;

const LISTED_PROBLEMS: usize = 20;

/// Check a run's checksums, then that its packets kept to their latency and bandwidth
#[derive(clap::Args)]
#[command(after_help = "\
Exits with 1 if any byte was changed, lost or added, or a link promise was broken.

Examples:
  tidelock verify run41
  tidelock verify s3://tidelock/relay --queue nats://queue:4222")]
pub struct Verify {
    /// A run's folder, or a sweep's store
    #[arg(value_name = "RUN|STORE")]
    path: PathBuf,
    // Shares out the reading. Off because it needs a queue and workers. Turn it on for a large
    // store. Gain not measured; no journal entry.
    /// Have the store's `tidelock worker`s check its runs
    #[arg(long, value_name = "nats://…")]
    queue: Option<String>,
    // Saves setting up credentials. Off because whoever can write to the queue decides what workers
    // do. Turn it on only on a network that is yours alone. Gain not measured; no journal entry.
    /// Use a queue that is not on loopback though it asks for no credentials
    #[arg(long, requires = "queue")]
    allow_unauthenticated: bool,
}

impl Verify {
    pub fn execute(self) -> Result<Exit> {
        let address = |queue| QueueAddress::new(queue, self.allow_unauthenticated);
        let address = self.queue.as_deref().map(address).transpose()?;
        match self.path.to_str().filter(|location| Sweep::is_stored_at(location)) {
            Some(location) => verify_store(location, address),
            None if address.is_some() => {
                Err(Error::new(Exit::BadInput, "--queue is for a sweep's store, and this is none"))
            }
            None => verify_run(&self.path),
        }
    }
}

fn verify_store(location: &str, address: Option<QueueAddress>) -> Result<Exit> {
    let bar = ProgressBar::no_length();
    let progress = |done, all| (bar.set_length(all as u64), bar.set_position(done as u64)).1;
    let audit = with_sweep(location, async |sweep| {
        let Some(address) = &address else { return Ok(sweep.audit(None, &progress).await?) };
        Ok(sweep.audit(Some(&*address.open_queue(&sweep).await?), &progress).await?)
    });
    bar.finish_and_clear();
    let Audit { inputs, runs, runs_by_workers, packets, problems, other_build, .. } = audit?;
    if address.is_some() {
        output::note(format_args!("workers checked {runs_by_workers} runs"));
    }
    if !problems.is_empty() {
        return report_problems(location, &problems);
    }
    if let Some(build) = other_build {
        return Err(tidelock_trace::Error::OtherBuild(build).into());
    }
    let text = format!(
        "verified: {runs} runs and {inputs} inputs match their checksums\n\
         {packets} packets kept to their latency and bandwidth"
    );
    output::conclude(Exit::Passed, text)
}

fn verify_run(folder: &Path) -> Result<Exit> {
    let Verification { digest, files, records, packets, problems, .. } =
        tidelock_trace::verify(folder)?;
    if let Some(digest) = digest.filter(|_| problems.is_empty()) {
        let text = format!(
            "verified: digest {digest}\n\
             {files} files and {records} records match their checksums\n\
             {packets} packets kept to their latency and bandwidth"
        );
        return output::conclude(Exit::Passed, text);
    }
    report_problems(folder.display(), &problems)
}

fn report_problems(what: impl Display, problems: &[impl Display]) -> Result<Exit> {
    let mut lines = vec![format!("{what} failed verification:")];
    lines.extend(problems.iter().take(LISTED_PROBLEMS).map(|it| Escaped::field(it).to_string()));
    if problems.len() > LISTED_PROBLEMS {
        lines.push(format!("and {} more", problems.len() - LISTED_PROBLEMS));
    }
    output::conclude(Exit::Failed, lines.join("\n  "))
}
