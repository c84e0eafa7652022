use crate::error::{Exit, Result};
use crate::output::conclude;

/// Print the JSON schema of scenario files, for editors
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidelock schema > tidelock.schema.json

Then begin a scenario with this line, which editors with the YAML language server follow:
  # yaml-language-server: $schema=tidelock.schema.json")]
pub struct Schema;

impl Schema {
    pub fn execute(self) -> Result<Exit> {
        conclude(Exit::Passed, format_args!("{:#}", tidelock_scenario::json_schema()))
    }
}
