use std::net::SocketAddr;
use std::path::PathBuf;

use tidelock_fleet::keeper::{self, MakeDuty, Options};
use tidelock_fleet::{Plan, audit, jobs};

use super::{bad_input, log_json};
use crate::error::{Exit, Result};
use crate::sweeping::until_signal;

/// Hold the ledger together with the other keepers, with Debian's etcd, until stopped
#[derive(clap::Args)]
#[command(after_help = "\
It needs etcd-server, and no root. Its folder may be current, old or empty: it catches up before it
votes or answers. If no majority of the keepers is running, it waits for all of them.

Example:
  tidelock fleet keeper keeper-a.json /var/lib/tidelock-keeper")]
pub struct Keeper {
    /// The keeper-NAME.json that `fleet plan` wrote
    plan: PathBuf,
    /// For its journal and the inputs; empty at first
    folder: PathBuf,
    /// Don't wait for this dead keeper. Readers are warned until its journal is merged or given up
    #[arg(long, value_name = "NAME")]
    without: Vec<String>,
    /// End that warning, as this keeper's disk is lost or has no more. It isn't waited for either
    #[arg(long, value_name = "NAME")]
    give_up: Vec<String>,
    /// Listen here and on the next port, if the plan's address is forwarded to this machine
    /// [default: that address]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
}

impl Keeper {
    pub fn execute(self) -> Result<Exit> {
        let plan = Plan::read(&self.plan).map_err(bad_input)?;
        let options = Options {
            without: self.without,
            give_up: self.give_up,
            listen: self.listen,
            version: tidelock_runner::version(),
        };
        crate::allocator::keep_lean();
        let duties = duties(&plan)?;
        log_json();
        let None = until_signal(async {
            keeper::serve(&plan, &self.folder, options, duties).await.map_err(|error| {
                bad_input(format_args!(
                    "can't start a keeper in {}: {error}",
                    self.folder.display()
                ))
            })
        })?;
        Ok(Exit::Passed)
    }
}

/// What the elected keeper does besides holding the ledger.
fn duties(plan: &Plan) -> Result<Vec<MakeDuty>> {
    Ok(vec![audit::duty(plan, super::bucket_of(plan)?).map_err(bad_input)?, jobs::duty()])
}
