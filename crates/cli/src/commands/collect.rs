use std::time::Duration;

use indicatif::HumanBytes;

use crate::error::{Exit, Result};
use crate::output::{conclude, note};
use crate::sweeping::other_build::option;
use crate::sweeping::{OtherBuild, StoreAddress, log_warnings};

/// Delete the spare copies of runs that duplicate attempts have left in a sweep's store
#[derive(clap::Args)]
#[command(after_help = "\
It is safe while workers are running.

Example:
  tidelock collect s3://hunts/relay")]
pub struct Collect {
    #[command(flatten)]
    address: StoreAddress,
    // Frees nearly all of a store. Off because `fetch` must then make the run again, and `verify` can
    // no longer check it. Turn it on for sweeps that you seldom look into. See journal/expiry.md.
    /// Also delete the traces of runs that passed at least this long ago, such as 30d. Their results
    /// stay, and `fetch` makes them again
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    expire_after: Option<Duration>,
    #[command(flatten)]
    other_build: OtherBuild,
}

impl Collect {
    pub fn execute(self) -> Result<Exit> {
        log_warnings();
        let freed = self.address.with_sweep(async |sweep| {
            if let Some(age) = self.expire_after {
                let options =
                    vec![option("expire-after", humantime::format_duration(age).to_string())];
                self.other_build
                    .become_version_of(&sweep, "collect", &self.address, options)
                    .await?;
                note(format_args!(
                    "the traces of {} runs have expired",
                    sweep.expire(tidelock_runner::version(), age).await?
                ));
            }
            Ok(sweep.collect().await?)
        })?;
        let verb = if self.address.fleet.is_some() { "the keepers will delete" } else { "deleted" };
        let text = format!("{verb} {} objects, {}", freed.objects, HumanBytes(freed.bytes));
        conclude(Exit::Passed, text)
    }
}
