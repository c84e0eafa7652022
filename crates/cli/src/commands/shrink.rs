use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use tidelock_runner::Recipe;

use crate::error::{Error, Exit, Result};
use crate::output::{advise, conclude};
use crate::own_files::OwnFiles;
use crate::shrinking::{DEFAULT_TRIES, Shrinking};
use crate::variants::Subject;
use crate::{attempt, default_names};

/// Turn a failing run into a smaller scenario that fails in the same way
#[derive(clap::Args)]
#[command(after_help = "\
Leaves out faults, time and hosts for as long as the failure keeps its signature. Prints the
scenario, which runs from any folder, and stores its run. The smallest so far is always in RUN2.best.yaml,
and after Ctrl-C it is printed and stored. Unless --core-time runs out, the result doesn't depend on --jobs.

Examples:
  tidelock shrink run41 > small.yaml
  tidelock shrink run41 --out small41 --failure 'no write is lost' --core-time 5min")]
pub struct Shrink {
    #[command(flatten)]
    subject: Subject,
    /// The folder for the smaller scenario's run, which must not exist [default: RUN.small]
    #[arg(long, short, value_name = "RUN2")]
    out: Option<PathBuf>,
    /// Stop after trying this many
    #[arg(long, value_name = "N", default_value_t = NonZeroUsize::new(DEFAULT_TRIES).expect("it is not 0"))]
    tries: NonZeroUsize,
    /// Stop within this much processor time, with the smallest so far
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    core_time: Option<Duration>,
    #[command(flatten)]
    own_files: OwnFiles,
}

impl Shrink {
    pub fn execute(self) -> Result<Exit> {
        let folder = self.out.unwrap_or_else(|| default_names::after(&self.subject.run, "small"));
        Shrinking::make_room(&folder)?;
        let case = self.subject.open()?;
        case.admit_files(self.own_files)?;
        let shrinking = Shrinking::new(&case, &folder)?;
        let found = shrinking.search(self.tries.get(), self.core_time)?;
        let text = found.shrunk.scenario.trim_end();
        if found.stopped_by.is_some() {
            conclude(Exit::NoResult, text)?;
            let best_file = shrinking.best_file.display();
            advise(format_args!("the smallest so far is in {best_file}; storing its run"));
        }
        attempt::summarise(&shrinking.store(&found)?);
        advise(format_args!("from {}", found.shrunk.from));
        advise(format_args!("to   {}", found.shrunk.to));
        found.remarks.iter().for_each(advise);
        let (out, stored) = (folder.display(), Recipe::scenario_in(&folder));
        advise(format_args!("stored in {out}; the scenario is {}", stored.display()));
        match &found.stopped_by {
            None => conclude(Exit::Passed, text),
            Some(error) => {
                let help = format_args!("`tidelock shrink {out}` goes on from here");
                Err(Error::caused_by(Exit::NoResult, error).help(help))
            }
        }
    }
}
