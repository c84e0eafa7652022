use std::path::PathBuf;

use tidelock_kernel::syscall::signature;
use tidelock_trace::Run;

use crate::error::{Exit, Result};
use crate::output;

/// Write a web page that shows what happened in a run
#[derive(clap::Args)]
#[command(after_help = "\
The page is one file, and fetches nothing.

Example:
  tidelock report run41 --out run41.html")]
pub struct Report {
    /// A run's folder
    #[arg(value_name = "RUN")]
    path: PathBuf,
    /// Where to write it; - is stdout
    #[arg(long, value_name = "FILE.html")]
    out: PathBuf,
}

impl Report {
    pub fn execute(self) -> Result<Exit> {
        let page = tidelock_report::run_report(&Run::open(&self.path)?, signature)?;
        output::write_to(Some(&self.out), |out| Ok(out.write_all(page.as_bytes())?))?;
        Ok(Exit::Passed)
    }
}
