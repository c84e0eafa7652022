use indicatif::HumanBytes;

use crate::error::{Exit, Result};
use crate::output::conclude;
use crate::sweeping::{StoreAddress, log_warnings};

/// Delete the spare copies of runs that duplicate attempts have left in a sweep's store
#[derive(clap::Args)]
#[command(after_help = "\
It is safe while workers are running.

Example:
  tidelock collect s3://hunts/relay")]
pub struct Collect {
    #[command(flatten)]
    address: StoreAddress,
}

impl Collect {
    pub fn execute(self) -> Result<Exit> {
        log_warnings();
        let freed = self.address.with_sweep(async |sweep| Ok(sweep.collect().await?))?;
        let verb = if self.address.fleet.is_some() { "the keepers will delete" } else { "deleted" };
        let text = format!("{verb} {} objects, {}", freed.objects, HumanBytes(freed.bytes));
        conclude(Exit::Passed, text)
    }
}
