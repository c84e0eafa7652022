use std::path::PathBuf;
use std::time::Duration;

use tidelock_fleet::{Clients, Layout, Member, Role, Site, write_plans};

use super::bad_input;
use crate::error::{Exit, Result};
use crate::output::print;

/// Write a file with addresses and credentials for each server and client, or add to a fleet
#[derive(clap::Args)]
#[command(after_help = "\
It prints the files that it wrote. Give each machine only its own:
  fleet.json       the owner's, to submit sweeps
  worker.json      every worker's
  reader.json      for results, fetch, report and verify
  user-NAME.json, worker-NAME.json, reader-NAME.json
                   the same for one user or group, so that `fleet revoke` can shut it out alone
  keeper-NAME.json, shelf-NAME.json
  authority.json   nobody's: it signs the others, and only this command and `fleet revoke` read it

Each time, it also renews the clients' files that are near their end. If a keeper gets another address,
it writes all files anew: stop all keepers, and start each with its new one.

Examples:
  tidelock fleet plan plans --keepers 10.0.0.1,10.0.0.2,10.0.0.3 --shelves 10.0.0.1,10.0.0.2,10.0.0.3
  tidelock fleet plan plans --shelves 10.0.0.4
  tidelock fleet plan plans --keepers 10.0.0.1,10.0.0.9,10.0.0.3
  tidelock fleet plan plans --users alice,bob --worker-groups spot --valid-for 90d")]
pub struct Plan {
    /// For the files; empty at first
    folder: PathBuf,
    /// Three or five, called a, b, c… Each takes two ports in a row [default port: 7400]
    #[arg(long, value_name = "[NAME=]HOST[:PORT],…", value_delimiter = ',')]
    keepers: Vec<Site>,
    /// On two or more hosts, called s1, s2… [default port: 7410]
    #[arg(long, value_name = "[NAME=]HOST[:PORT],…", value_delimiter = ',')]
    shelves: Vec<Site>,
    /// Keep traces here, and have no shelves. Keepers, workers and readers then need its AWS_ variables
    #[arg(long, value_name = "s3://BUCKET/PREFIX", conflicts_with = "shelves")]
    bucket: Option<String>,
    /// Give each of these a file of its own, to submit with
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    users: Vec<String>,
    /// Give each of these groups of workers a file of its own
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    worker_groups: Vec<String>,
    /// Give each of these a file of its own, only to read with
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    readers: Vec<String>,
    /// How long the new and renewed files of the clients that are named here last [default: 365d]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    valid_for: Option<Duration>,
}

impl Plan {
    pub fn execute(self) -> Result<Exit> {
        let mut clients = Clients { members: Vec::new(), lifetime: self.valid_for };
        for (role, names) in [
            (Role::Owner, self.users),
            (Role::Worker, self.worker_groups),
            (Role::Reader, self.readers),
        ] {
            clients.members.extend(names.into_iter().map(|name| Member { role, name }));
        }
        if clients.lifetime.is_some() && clients.members.is_empty() && self.keepers.is_empty() {
            return Err(bad_input("--valid-for needs --users, --worker-groups or --readers"));
        }
        let layout =
            Layout { keepers: self.keepers, shelves: self.shelves, bucket: self.bucket, clients };
        let written = write_plans(&self.folder, &layout).map_err(bad_input)?;
        print(|out| {
            Ok(written.iter().try_for_each(|path| writeln!(out, "{}", path.display()))?)
        })?;
        Ok(Exit::Passed)
    }
}
