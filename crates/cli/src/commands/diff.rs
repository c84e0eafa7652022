use std::path::PathBuf;

use tidelock_protocol::call::signature;
use tidelock_trace::Run;

use crate::error::{Exit, Result};
use crate::output;

/// Show the first event that differs between two runs
#[derive(clap::Args)]
#[command(after_help = "\
Exits with 0 if the runs are identical, and with 1 if they are not.

Example:
  tidelock diff run41 run41-again")]
pub struct Diff {
    /// A run's folder
    run: PathBuf,
    /// Another
    run2: PathBuf,
}

impl Diff {
    pub fn execute(self) -> Result<Exit> {
        let (first, second) = (Run::open(&self.run)?, Run::open(&self.run2)?);
        first.require_undamaged().and(second.require_undamaged())?;
        match tidelock_trace::diff(&first, &second, signature)? {
            Some(difference) => output::conclude(Exit::Failed, difference),
            None => {
                let digest = first.manifest().digest;
                output::conclude(Exit::Passed, format_args!("identical: digest {digest}"))
            }
        }
    }
}
