use std::path::PathBuf;
use std::time::SystemTime;

use tidelock_scenario::Date;

use crate::error::{Error, Exit, Result};
use crate::output::{advise, require_vacant, write_file};

const SCENARIO: &str = include_str!("init.yaml");

/// Write a first scenario, which runs as it is, and its schema for your editor
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidelock init simulation && tidelock run simulation/scenario.yaml")]
pub struct Init {
    /// Where to put scenario.yaml and tidelock.schema.json
    #[arg(default_value = ".")]
    folder: PathBuf,
}

impl Init {
    pub fn execute(self) -> Result<Exit> {
        let path = self.folder.join("scenario.yaml");
        let shown = path.display();
        if path.symlink_metadata().is_ok() {
            let problem = format_args!("{shown} exists already");
            return Err(Error::new(Exit::BadInput, problem).help("name another folder"));
        }
        require_vacant(&path)?;
        let schema = self.folder.join("tidelock.schema.json");
        if schema.symlink_metadata().is_err() {
            write_file(&schema, |out| {
                Ok(writeln!(out, "{:#}", tidelock_scenario::json_schema())?)
            })?;
        }
        let text = SCENARIO.replace("TODAY", &Date::day_of(SystemTime::now()).to_string());
        write_file(&path, |out| Ok(out.write_all(text.as_bytes())?))?;
        advise(format_args!(
            "wrote {shown}. Try it, and then put your own programs in:\n  \
             tidelock run {shown} --out first.run\n  \
             tidelock trace output first.run\n  \
             tidelock sweep {shown} --seeds 1..100 --store first.store"
        ));
        Ok(Exit::Passed)
    }
}
