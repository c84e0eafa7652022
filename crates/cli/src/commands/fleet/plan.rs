use std::path::PathBuf;

use tidelock_fleet::{Layout, Site, write_plans};

use super::bad_input;
use crate::error::{Exit, Result};
use crate::output::print;

/// Write a file with addresses and credentials for each role and server, or add shelves to a fleet
#[derive(clap::Args)]
#[command(after_help = "\
It prints the files that it wrote. Give each machine only its own:
  fleet.json       the owner's, to submit sweeps
  worker.json      every worker's
  reader.json      for results, fetch, report and verify
  keeper-NAME.json, shelf-NAME.json
  authority.json   nobody's: it signs the others, and only this command reads it

Examples:
  tidelock fleet plan plans --keepers 10.0.0.1,10.0.0.2,10.0.0.3 --shelves 10.0.0.1,10.0.0.2,10.0.0.3
  tidelock fleet plan plans --shelves 10.0.0.4")]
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
}

impl Plan {
    pub fn execute(self) -> Result<Exit> {
        let layout = Layout { keepers: self.keepers, shelves: self.shelves, bucket: self.bucket };
        let written = write_plans(&self.folder, &layout).map_err(bad_input)?;
        print(|out| {
            Ok(written.iter().try_for_each(|path| writeln!(out, "{}", path.display()))?)
        })?;
        Ok(Exit::Passed)
    }
}
