use std::fmt;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;

use indicatif::ProgressBar;
use serde::Deserialize;
use tidelock_inputs::{Fact, Listing, Source};
use tidelock_protocol::lower::REVEALED;
use tidelock_runner::{Attempt, Finished, Options, Recipe, source_of, strikes_of};
use tidelock_scenario::{Scenario, Variant};
use tidelock_shrink::{Launcher, Search};
use tidelock_trace::{Durability, Manifest, Run};
use tidelock_untrusted::Escaped;

use crate::attempt;
use crate::checkers::Checkers;
use crate::error::{Error, Exit, Result};
use crate::original::{require_recorded, scratch_folder};
use crate::output::{conclude, note, require_vacant};
use crate::provenance;

/// The subcommand of this program that is [`Child`].
pub const CHILD_COMMAND: &str = "run-for-shrink";
/// With fewer faults a program takes other paths, and may load more of what is installed here.
const SYSTEM_FOLDERS: [&str; 5] = ["/usr", "/lib", "/lib64", "/bin", "/sbin"];
/// Chaos is written out as faults if it made no more strikes than this. Otherwise it stays chaos.
const MAX_STRIKES: usize = 20_000;
const LISTED_HOSTS: usize = 20;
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

Examples:
  tidelock shrink run41 --out small41 > small.yaml
  tidelock shrink run41 --out small41 --failure 'no write is lost'")]
pub struct Shrink {
    /// The folder of a run that failed or was stopped
    run: PathBuf,
    /// The folder for the smaller scenario's run, which must not exist
    #[arg(long, value_name = "RUN2")]
    out: PathBuf,
    /// The failure to keep: its signature, or a part that no other has [default: the earliest]
    #[arg(long, value_name = "TEXT")]
    failure: Option<String>,
    /// Scenarios to try at once [default: one for each processor, or fewer if they are large]
    #[arg(long, value_name = "N", value_parser = crate::arguments::parallelism)]
    jobs: Option<NonZeroUsize>,
    /// Stop after trying this many
    #[arg(long, value_name = "N", default_value = "1000")]
    tries: NonZeroUsize,
    #[command(flatten)]
    checkers: Checkers,
}

/// What the search found.
struct Found<'a> {
    best: Variant<'a>,
    tries: usize,
    has_control: bool,
}

impl Shrink {
    pub fn execute(mut self) -> Result<Exit> {
        let original = Run::open(&self.run)?;
        let manifest = original.manifest();
        let recipe = Recipe::of(&original)?;
        require_recorded(manifest, None)?;
        require_vacant(&self.out)?;
        self.checkers.allow_checkers |= provenance::is_users_own(manifest, &recipe);
        self.checkers.admit(recipe.scenario.text())?;
        let signature = self.target(manifest)?;
        Attempt::new(
            &recipe.scenario,
            recipe.seed,
            provenance::source(&self.run, manifest, &recipe)?,
        )?;
        let mut whole = Variant::whole(&recipe.scenario, recipe.seed)?;
        if recipe.scenario.has_chaos() {
            let strikes = strikes_of(&original)?;
            if strikes.len() <= MAX_STRIKES {
                whole = whole.with_strikes(strikes);
            }
        }
        let found = self.search(&whole, &original, &recipe, &signature)?;

        let text = found.best.text();
        let finished = run_variant(&original, &text, self.checkers, &self.out, Options::default())?;
        if let Some(store) = provenance::store_of(&self.run, manifest) {
            provenance::note_fetched(&self.out, &finished.manifest, &store);
        }
        attempt::summarise(&finished);
        self.describe(&whole, &found);
        if !finished.manifest.verdict.signatures().contains(&signature) {
            let problem = "the smaller scenario failed in the same way once, and not again";
            return Err(Error::new(Exit::Failed, problem).help("is a checker not deterministic?"));
        }
        conclude(Exit::Passed, text.trim_end())
    }

    /// The signature to keep.
    fn target(&self, manifest: &Manifest) -> Result<String> {
        let (run, all) = (self.run.display(), manifest.verdict.signatures());
        let Some(earliest) = all.first() else {
            let outcome = manifest.verdict.outcome;
            let problem = format_args!("{run} has no failure to keep: its outcome is `{outcome}`");
            let help = "`tidelock sweep` finds seeds that fail";
            return Err(Error::new(Exit::BadInput, problem).help(help));
        };
        let listed: String =
            all.iter().map(|signature| format!("\n  {}", Escaped::field(signature))).collect();
        let Some(wanted) = &self.failure else {
            if all.len() > 1 {
                note(format_args!("note: keeping the first of these; see --failure:{listed}"));
            }
            return Ok(earliest.clone());
        };
        match Vec::from_iter(all.iter().filter(|it| it.contains(wanted)))[..] {
            _ if all.contains(wanted) => Ok(wanted.clone()),
            [only] => Ok(only.clone()),
            _ => {
                let problem = format_args!("{wanted:?} doesn't pick one failure of {run}:{listed}");
                Err(Error::new(Exit::BadInput, problem).help("give more of one of those"))
            }
        }
    }

    fn describe(&self, whole: &Variant<'_>, Found { best, tries, has_control }: &Found<'_>) {
        let limit = if *tries == self.tries.get() { ", which is the limit of --tries" } else { "" };
        note(format_args!("from {}", Size(whole)));
        note(format_args!("to   {}", Size(best)));
        note(format_args!("in {tries} tries{limit}"));
        let mut hosts = Vec::from_iter(best.hosts_left_out());
        let are_hosts_removed = !hosts.is_empty();
        if hosts.len() > LISTED_HOSTS {
            hosts.splice(LISTED_HOSTS.., ["and more"]);
        }
        if are_hosts_removed {
            note(format_args!("removed the hosts {}", hosts.join(", ")));
        }
        if best.stop_time < whole.stop_time {
            note(format_args!("removed the time from {} to {}", best.stop_time, whole.stop_time));
        }
        if are_hosts_removed || best.stop_time < whole.stop_time {
            let evidence = match has_control {
                true => "a run with no faults does without that",
                false => "no seed that was tried passes, so nothing shows that it can be spared",
            };
            note(format_args!("note: {evidence}; if a fixed program fails here, put it back"));
        }
        let (out, stored) = (self.out.display(), Recipe::scenario_in(&self.out));
        note(format_args!("stored in {out}; the scenario is {}", stored.display()));
    }

    fn search<'a>(
        &self,
        whole: &Variant<'a>,
        original: &Run,
        recipe: &Recipe,
        signature: &str,
    ) -> Result<Found<'a>> {
        let (jobs, workers) = self.share_processors(whole.hosts.len());
        let is_trusted = self.checkers.allow_checkers;
        let command = |scenario: &Path, out: &Path| {
            let mut command = Command::new("/proc/self/exe");
            command.args([CHILD_COMMAND, "--workers", &workers.to_string()]);
            command.args(is_trusted.then_some("--allow-checkers"));
            command.arg("--").args([&self.run, scenario, out]);
            command
        };
        let (scratch, is_interrupted) = (scratch_folder(&self.out)?, attempt::interruption()?);
        let launcher = Launcher {
            command: &command,
            is_confined: &|trial| is_trusted || reads_only(recipe, trial),
            scratch: scratch.path(),
            jobs,
            is_interrupted: &is_interrupted,
        };
        let bar = ProgressBar::new_spinner();
        let progress = |best: &Variant<'_>, tries| {
            bar.set_message(format!("{} after {tries} tries", Size(best)));
        };
        let mut search =
            Search::new(whole.clone(), original, signature, launcher, self.tries.get(), &progress)
                .map_err(|error| Error::caused_by(Exit::NoResult, &error))?;
        let searched = search.run();
        bar.finish_and_clear();
        match searched {
            Ok(()) => Ok(Found {
                best: search.best(),
                tries: search.tries(),
                has_control: search.has_control(),
            }),
            Err(error @ tidelock_shrink::Error::NotReproduced(_)) => {
                let help = "`tidelock replay` shows what differs; if nothing does, the smaller \
                            scenario reads other files of yours, which takes --allow-checkers";
                Err(Error::new(Exit::Failed, error).help(help))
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

/// Runs one of the scenarios that `shrink` tries, into a folder that will be thrown away.
#[derive(clap::Args)]
pub struct Child {
    original: PathBuf,
    scenario: PathBuf,
    out: PathBuf,
    #[arg(long)]
    workers: usize,
    #[command(flatten)]
    checkers: Checkers,
}

impl Child {
    pub fn execute(self) -> Result<Exit> {
        let (original, text) =
            (Run::open(&self.original)?, std::fs::read_to_string(&self.scenario)?);
        let (workers, durability) = (Some(self.workers), Durability::Scratch);
        let options = Options { workers, durability, ..Options::default() };
        run_variant(&original, &text, self.checkers, &self.out, options).map(|_| Exit::Passed)
    }
}

/// Runs the scenario `text` with the original's checkers and inputs, and this machine's other files.
fn run_variant(
    original: &Run,
    text: &str,
    checkers: Checkers,
    out: &Path,
    options: Options,
) -> Result<Finished> {
    let recipe = Recipe::of(original)?;
    let path = recipe.scenario.folder().join("shrunk.yaml");
    let mut scenario = Scenario::parse(text, &path, recipe.scenario.side_files())?;
    checkers.apply_to(&mut scenario);
    let pinned = provenance::source(original.folder(), original.manifest(), &recipe)?;
    let source = source_of(&recipe.scenario).into_iter().fold(pinned, Source::or);
    attempt::run(Attempt::new(&scenario, scenario.seed(), source)?, out, options)
}

/// Whether a trial saw no file but the original's and installed software. A stranger's scenario
/// could otherwise copy any file of the user's into the result, or the names in any folder.
fn reads_only(recipe: &Recipe, trial: &Manifest) -> bool {
    // Under a root of the scenario's choosing, `/lib` may be any folder of the user's.
    let installed = if recipe.scenario.places().root.is_none() { &SYSTEM_FOLDERS[..] } else { &[] };
    Listing::deserialize(&trial.inputs).is_ok_and(|seen| {
        seen.beyond(&recipe.inputs).iter().all(|(_, path, fact)| {
            matches!(fact, Fact::Missing | Fact::Directory)
                || (matches!(fact, Fact::Entries(_)) && path.as_path().starts_with(REVEALED))
                || installed.iter().any(|folder| path.as_path().starts_with(folder))
        })
    })
}

struct Size<'a>(&'a Variant<'a>);

impl fmt::Display for Size<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Variant { hosts, faults, stop_time, .. } = self.0;
        let stop_time = std::time::Duration::from_nanos(stop_time.as_nanos());
        write!(f, "hosts: {}, faults: {}, time: {stop_time:?}", hosts.len(), faults.len())
    }
}
