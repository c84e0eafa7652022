use std::path::{Path, PathBuf};

use tidelock_sweep::Audit;
use tidelock_trace::{Digest, Verification};
use tidelock_untrusted::Escaped;

use crate::error::{Exit, Result};
use crate::sweeping::{StoreAddress, log_warnings};
use crate::{attendant, json, output};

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
    /// Print the result as one JSON object, even if that is an error
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Answer {
    verified: bool,
    #[serde(flatten)]
    checked: Checked,
    packets: u64,
    problems: Vec<String>,
}

#[derive(serde::Serialize)]
#[serde(untagged)]
enum Checked {
    /// It has no digest if its manifest can't be trusted.
    Run {
        digest: Option<Digest>,
        files: usize,
        records: u64,
    },
    Store {
        runs: usize,
        inputs: usize,
    },
}

impl Verify {
    pub fn execute(self) -> Result<Exit> {
        let answer = match StoreAddress::unless_run(&self.path, self.fleet) {
            Some(address) => verify_store(&address)?,
            None => verify_run(&self.path)?,
        };
        let exit = if answer.verified { Exit::Passed } else { Exit::Failed };
        if self.json {
            json::conclude(exit, answer)
        } else {
            output::conclude(exit, answer.text(&self.path))
        }
    }
}

fn verify_store(address: &StoreAddress) -> Result<Answer> {
    log_warnings();
    let heeding = attendant::heed();
    let progress = |done, all| heeding.show(format!("verified {done} of {all} blobs"));
    let audit = address
        .with_sweep(async |sweep| Ok(sweep.audit(tidelock_runner::version(), &progress).await?));
    let Audit { inputs, runs, packets, problems, other_build, outage, .. } = audit?;
    let verified = problems.is_empty();
    if let Some(outage) = outage.filter(|_| verified) {
        return Err(outage.into());
    }
    if let Some(build) = other_build.filter(|_| verified) {
        return Err(tidelock_trace::Error::OtherBuild(build).into());
    }
    Ok(Answer { verified, checked: Checked::Store { runs, inputs }, packets, problems })
}

fn verify_run(folder: &Path) -> Result<Answer> {
    let Verification { digest, files, records, packets, problems, .. } =
        tidelock_trace::verify(folder)?;
    Ok(Answer {
        verified: digest.is_some() && problems.is_empty(),
        checked: Checked::Run { digest, files, records },
        packets,
        problems: problems.iter().map(ToString::to_string).collect(),
    })
}

impl Answer {
    fn text(&self, path: &Path) -> String {
        let Self { verified, checked, packets, problems } = self;
        let sound = match checked {
            Checked::Store { runs, inputs } if *verified => {
                format!("{runs} runs and {inputs} inputs")
            }
            Checked::Run { digest: Some(digest), files, records } if *verified => {
                format!("digest {digest}\n{files} files and {records} records")
            }
            _ => return list_problems(path, problems),
        };
        format!(
            "verified: {sound} match their checksums\n\
             {packets} packets kept to their latency and bandwidth"
        )
    }
}

fn list_problems(path: &Path, problems: &[String]) -> String {
    let mut lines = vec![format!("{} failed verification:", path.display())];
    lines.extend(problems.iter().take(LISTED_PROBLEMS).map(|it| Escaped::field(it).to_string()));
    if problems.len() > LISTED_PROBLEMS {
        lines.push(format!("and {} more", problems.len() - LISTED_PROBLEMS));
    }
    lines.join("\n  ")
}
