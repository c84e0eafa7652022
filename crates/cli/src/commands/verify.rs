use std::fmt::Display;
use std::path::{Path, PathBuf};

use tidelock_sweep::Audit;
use tidelock_trace::Verification;
use tidelock_untrusted::Escaped;

use crate::error::{Exit, Result};
use crate::sweeping::{StoreAddress, log_warnings};
use crate::{attendant, output};

const LISTED_PROBLEMS: usize = 20;

/// Check a run's checksums, then that its packets kept to their latency and bandwidth
#[derive(clap::Args)]
#[command(after_help = "\
Exits with 1 if any byte was changed, lost or added, or a link promise was broken.

Examples:
  tidelock verify run41
  tidelock verify s3://tidelock/relay")]
pub struct Verify {
    /// A run's folder, or a sweep's store
    #[arg(value_name = "RUN|STORE")]
    path: PathBuf,
    /// The fleet that holds the sweep, whose name is then given in place of a store
    #[arg(long, value_name = "FLEET.json")]
    fleet: Option<PathBuf>,
}

impl Verify {
    pub fn execute(self) -> Result<Exit> {
        match StoreAddress::unless_run(&self.path, self.fleet) {
            Some(address) => verify_store(&address),
            None => verify_run(&self.path),
        }
    }
}

fn verify_store(address: &StoreAddress) -> Result<Exit> {
    log_warnings();
    let heeding = attendant::heed();
    let progress = |done, all| heeding.show(format!("verified {done} of {all} blobs"));
    let audit = address
        .with_sweep(async |sweep| Ok(sweep.audit(tidelock_runner::version(), &progress).await?));
    let Audit { inputs, runs, packets, problems, other_build, outage, .. } = audit?;
    if !problems.is_empty() {
        return report_problems(&address.store, &problems);
    }
    if let Some(outage) = outage {
        return Err(outage.into());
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
