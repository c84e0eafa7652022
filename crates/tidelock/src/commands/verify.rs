use std::path::{Path, PathBuf};

use tidelock_trace::Verification;

use crate::error::{Exit, Result};
use crate::output;

const LISTED_PROBLEMS: usize = 20;

/// Check a run's checksums, then that its packets kept to their latency and bandwidth
#[derive(clap::Args)]
#[command(after_help = "\
Exits with 1 if any byte was changed, lost or added, or a link promise was broken.

Example:
  tidelock verify run41")]
pub struct Verify {
    /// A run's folder
    #[arg(value_name = "RUN")]
    path: PathBuf,
}

impl Verify {
    pub fn execute(self) -> Result<Exit> {
        verify_run(&self.path)
    }
}

fn verify_run(folder: &Path) -> Result<Exit> {
    let Verification { digest, files, records, packets, problems } =
        tidelock_trace::verify(folder)?;
    if let Some(digest) = digest.filter(|_| problems.is_empty()) {
        let text = format!(
            "verified: digest {digest}\n\
             {files} files and {records} records match their checksums\n\
             {packets} packets kept to their latency and bandwidth"
        );
        return output::conclude(Exit::Passed, text);
    }
    let mut lines = vec![format!("{} failed verification:", folder.display())];
    lines.extend(problems.iter().take(LISTED_PROBLEMS).map(ToString::to_string));
    if problems.len() > LISTED_PROBLEMS {
        lines.push(format!("and {} more", problems.len() - LISTED_PROBLEMS));
    }
    output::conclude(Exit::Failed, lines.join("\n  "))
}
