use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;

use tidelock_fleet::{Plan, shelf};

use super::{bad_input, log_json};
use crate::error::{Error, Exit, Result};
use crate::sweeping::until_signal;

/// Hold copies of runs on this machine's disk, until stopped
#[derive(clap::Args)]
#[command(after_help = "\
It needs no root. Whatever its folder holds, the keepers check it before it counts.

Example:
  tidelock fleet shelf shelf-s1.json /var/lib/tidelock-shelf")]
pub struct Shelf {
    /// The shelf-NAME.json that `fleet plan` wrote
    plan: PathBuf,
    /// For the copies; on a disk, and empty at first
    folder: PathBuf,
    /// Refuse writes while the file system has no more room than this
    #[arg(long, value_name = "N", default_value_t = 1024)]
    keep_free_mib: u32,
    /// Listen here, if the plan's address is forwarded to this machine [default: that address]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
}

impl Shelf {
    pub fn execute(self) -> Result<Exit> {
        let plan = Plan::read(&self.plan).map_err(bad_input)?;
        log_json();
        let None = until_signal(self.serve(&plan))?;
        Ok(Exit::Passed)
    }

    async fn serve(&self, plan: &Plan) -> Result<Infallible> {
        let keep_free_bytes = u64::from(self.keep_free_mib) << 20;
        let options = shelf::Options { keep_free_bytes, listen: self.listen };
        let shelf = shelf::Shelf::start(plan, &self.folder, &options).await.map_err(|error| {
            bad_input(format_args!("can't start a shelf in {}: {error}", self.folder.display()))
        })?;
        let error = shelf.serve().await;
        Err(Error::new(Exit::NoResult, format_args!("the shelf has stopped: {error}"))
            .help("start it again"))
    }
}
