use std::fmt;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;

use indicatif::ProgressBar;
use tidelock_runner::{Attempt, Options, Recipe, source_of};
use tidelock_scenario::{Scenario, Variant};
use tidelock_shrink::{Launcher, Search, Trial};
use tidelock_trace::Run;

use crate::attempt;
use crate::checkers::Checkers;
use crate::error::{Error, Exit, Result};
use crate::original::{require_recorded, scratch_folder, unchanged_source};
use crate::output::{conclude, note, require_vacant};

/// By default, the runs that are going at once have at most this many hosts between them.
const MOST_HOSTS: usize = 8000;
/// A run gets another worker for this many hosts, if there are processors to spare.
const HOSTS_PER_WORKER: usize = 64;

/// Turn a failing run into a smaller scenario that fails in the same way
#[derive(clap::Args)]
#[command(after_help = "\
Leaves out faults, time and hosts for as long as the failure keeps its signature. Prints the
scenario, which runs from any folder, and stores its run. If interrupted, it prints the smallest so
far. The result doesn't depend on --jobs.

Example:
  tidelock shrink run41 --out small41 > small.yaml")]
pub struct Shrink {
    /// The folder of a run that failed or was stopped
    run: PathBuf,
    /// The folder for the smaller scenario's run, which must not exist
    #[arg(long, value_name = "RUN2")]
    out: PathBuf,
    /// Scenarios to try at once [default: one for each processor, or fewer if they are large]
    #[arg(long, value_name = "N", value_parser = crate::arguments::parallelism)]
    jobs: Option<NonZeroUsize>,
    /// Stop after trying this many
    #[arg(long, value_name = "N", default_value = "1000")]
    tries: NonZeroUsize,
    #[command(flatten)]
    checkers: Checkers,
}

impl Shrink {
    pub fn execute(self) -> Result<Exit> {
        let original = Run::open(&self.run)?;
        let manifest = original.manifest();
        let recipe = Recipe::of(&original)?;
        require_recorded(manifest, None)?;
        require_vacant(&self.out)?;
        self.checkers.admit(recipe.scenario.text())?;
        Attempt::new(&recipe.scenario, recipe.seed, unchanged_source(&recipe)?)?;
        let whole = Variant::whole(&recipe.scenario, recipe.seed)?;
        let (best, tries) = self.search(whole.clone(), Trial::of(manifest.clone()))?;

        let text = best.text();
        let path = recipe.scenario.folder().join("shrunk.yaml");
        let mut scenario = Scenario::parse(&text, &path, recipe.scenario.side_files())?;
        self.checkers.apply_to(&mut scenario);
        let attempt = Attempt::new(&scenario, recipe.seed, source_of(&scenario)?)?;
        let finished = attempt::run(attempt, &self.out, Options::default())?;
        attempt::summarise(&finished);
        let cut_short =
            if tries == self.tries.get() { ", which is the limit of --tries" } else { "" };
        note(format_args!(
            "from {}\nto   {}\nin {tries} tries{cut_short}",
            Size(&whole),
            Size(&best)
        ));
        let stored = Recipe::scenario_in(&self.out);
        note(format_args!(
            "stored in {}; the scenario is {}",
            self.out.display(),
            stored.display()
        ));
        if finished.manifest.verdict.signature != manifest.verdict.signature {
            let problem = "the smaller scenario failed in the same way once, and not again";
            return Err(Error::new(Exit::Failed, problem).help("is a checker not deterministic?"));
        }
        conclude(Exit::Passed, text.trim_end())
    }

    /// Returns the smallest variant, and how many were tried.
    fn search<'a>(&self, whole: Variant<'a>, original: Trial) -> Result<(Variant<'a>, usize)> {
        let (jobs, workers) = self.share_processors(whole.hosts.len());
        let command = |scenario: &Path, out: &Path| {
            let mut command = Command::new("/proc/self/exe");
            command.arg("run").arg(scenario).arg("--out").arg(out);
            command.args(["--scratch", "--workers", &workers.to_string()]);
            command
        };
        let (scratch, is_interrupted) = (scratch_folder(&self.out)?, attempt::interruption()?);
        let launcher = Launcher {
            command: &command,
            scratch: scratch.path(),
            jobs,
            is_interrupted: &is_interrupted,
        };
        let bar = ProgressBar::new_spinner();
        let progress = |best: &Variant<'_>, tries| {
            bar.set_message(format!("{} after {tries} tries", Size(best)));
        };
        let Some(mut search) = Search::new(whole, original, launcher, self.tries.get(), &progress)
        else {
            let problem =
                format_args!("{} passed, so there is no failure to keep", self.run.display());
            return Err(
                Error::new(Exit::BadInput, problem).help("`tidelock sweep` finds seeds that fail")
            );
        };
        let searched = search.run();
        bar.finish_and_clear();
        match searched {
            Ok(()) => Ok((search.best().clone(), search.tries())),
            Err(error @ tidelock_shrink::Error::NotReproduced(_)) => {
                Err(Error::new(Exit::Failed, error).help("`tidelock replay` shows what differs"))
            }
            Err(error) => {
                conclude(Exit::NoResult, search.best().text().trim_end())?;
                let help = "no run was stored; the smallest scenario so far was printed";
                Err(Error::caused_by(Exit::NoResult, &error).help(help))
            }
        }
    }

    /// How many runs go at once, and how many workers each has.
    fn share_processors(&self, hosts: usize) -> (usize, usize) {
        let processors = std::thread::available_parallelism().map_or(1, usize::from);
        let jobs = self.jobs.map_or((MOST_HOSTS / hosts).clamp(1, processors), usize::from);
        (jobs, (processors / jobs).min(hosts / HOSTS_PER_WORKER).max(1))
    }
}

struct Size<'a>(&'a Variant<'a>);

impl fmt::Display for Size<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Variant { hosts, faults, stop_time, .. } = self.0;
        let stop_time = std::time::Duration::from_nanos(stop_time.as_nanos());
        write!(f, "hosts: {}, faults: {}, time: {stop_time:?}", hosts.len(), faults.len())
    }
}
