//! The command by which the pytest plugin adds a test's host, so that it need not read scenarios itself.

use std::io;
use std::path::PathBuf;

use serde_json::{Map, Value};

use crate::error::{Error, Exit, Result};
use crate::output::print;

/// Print the scenario that is on stdin, with one more host that runs a test
#[derive(clap::Args)]
pub struct WithDriver {
    /// Where the scenario was written. Its relative paths start beside that
    scenario: PathBuf,
    /// The test's entry for `processes`, in JSON
    #[arg(value_parser = |text: &str| serde_json::from_str::<Map<String, Value>>(text))]
    process: Map<String, Value>,
}

impl WithDriver {
    pub fn execute(self) -> Result<Exit> {
        let unreadable =
            |cause| Error::new(Exit::BadInput, format!("{}: {cause}", self.scenario.display()));
        let text = io::read_to_string(io::stdin()).map_err(unreadable)?;
        let whole = tidelock_scenario::with_driver(&text, &self.scenario, self.process.into())?;
        print(|out| Ok(out.write_all(whole.as_bytes())?))?;
        Ok(Exit::Passed)
    }
}
