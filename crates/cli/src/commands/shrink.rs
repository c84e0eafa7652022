use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use tidelock_runner::{MISSED_FAULT, Recipe, strikes_of};
use tidelock_scenario::Variant;
use tidelock_shrink::{Launcher, Search, downsize};
use tidelock_trace::Run;

use crate::error::{Error, Exit, Result};
use crate::original::scratch_folder;
use crate::output::{conclude, note, require_vacant};
use crate::own_files::OwnFiles;
use crate::variants::{Progress, Subject};
use crate::{attempt, provenance};

/// About how many hosts the scenarios have in which a large one's failure is looked for.
const FEW_HOSTS: usize = 64;
/// Chaos is written out as faults if it made no more strikes than this. Otherwise it stays chaos.
const MAX_STRIKES: usize = 20_000;
const LISTED_HOSTS: usize = 20;

/// Turn a failing run into a smaller scenario that fails in the same way
#[derive(clap::Args)]
#[command(after_help = "\
Leaves out faults, time and hosts for as long as the failure keeps its signature. Prints the
scenario, which runs from any folder, and stores its run. The smallest so far is always in RUN2.best.yaml,
and after Ctrl-C it is printed and stored. The result doesn't depend on --jobs.

Examples:
  tidelock shrink run41 --out small41 > small.yaml
  tidelock shrink run41 --out small41 --failure 'no write is lost'")]
pub struct Shrink {
    #[command(flatten)]
    subject: Subject,
    /// The folder for the smaller scenario's run, which must not exist
    #[arg(long, value_name = "RUN2")]
    out: PathBuf,
    /// Stop after trying this many
    #[arg(long, value_name = "N", default_value = "1000")]
    tries: NonZeroUsize,
    #[command(flatten)]
    own_files: OwnFiles,
}

/// What the search found.
struct Found<'a> {
    best: Variant<'a>,
    tries: usize,
    has_control: bool,
    /// Why the search didn't come to its end.
    stopped_by: Option<tidelock_shrink::Error>,
}

impl Shrink {
    pub fn execute(self) -> Result<Exit> {
        require_vacant(&self.out)?;
        let best_file = self.out.components().as_path().with_added_extension("best.yaml");
        require_vacant(&best_file)?;
        let case = self.subject.open()?;
        if !case.checkers.allow_checkers {
            let Recipe { scenario, inputs, .. } = &case.recipe;
            self.own_files.admit(case.run.manifest(), scenario.places(), inputs)?;
        }
        let (scratch, signature) = (scratch_folder(&self.out)?, case.failure.signature.clone());
        let original = case.whole()?;
        let progress = Progress::new();
        let report =
            |best: &Variant<'_>, tries| progress.set(format!("{} after {tries} tries", Size(best)));

        let small = case.launch(scratch.path(), FEW_HOSTS, |launcher| {
            downsize(&original, &case.run, &signature, launcher, &report)
        })?;
        let small = match small.map_err(|error| Error::caused_by(Exit::NoResult, &error))? {
            Some(small) => {
                let folder = scratch.path().join("small");
                case.run_variant(&small.text(), &folder)?;
                let run = Run::open(&folder)?;
                note(format_args!(
                    "seed {} fails in the same way with {} of the {} hosts",
                    small.seed,
                    small.hosts.len(),
                    original.hosts.len()
                ));
                Some((Recipe::of(&run)?, run))
            }
            None => None,
        };
        let (recipe, run) = small.as_ref().map_or((&case.recipe, &case.run), |it| (&it.0, &it.1));
        let failed = tidelock_runner::assertion_of(&signature);
        let to_reach = failed.filter(|&it| run.manifest().verdict.sometimes.contains_key(it));
        let mut whole = Variant::whole(&recipe.scenario, recipe.seed)?.as_part(to_reach);
        if signature != MISSED_FAULT {
            whole = whole.begun_at(run.fault_origin());
        }
        if signature != MISSED_FAULT && recipe.scenario.has_chaos() {
            let strikes = strikes_of(run)?;
            if strikes.len() <= MAX_STRIKES {
                whole = whole.with_strikes(strikes);
            }
        }
        let keep = |best: &Variant<'_>, tries| {
            report(best, tries);
            if let Err(error) = replace(&best_file, &best.with_all_time().text(), scratch.path()) {
                note(format_args!("warning: can't write {}: {error}", best_file.display()));
            }
        };
        let found = case.launch(scratch.path(), whole.hosts.len(), |launcher| {
            self.search(&whole, run, &signature, launcher, &keep)
        })?;
        let found = found.inspect_err(|_| _ = fs::remove_file(&best_file))?;
        drop(progress);

        let text = found.best.text();
        if found.stopped_by.is_some() {
            conclude(Exit::NoResult, text.trim_end())?;
            note(format_args!(
                "the smallest so far is in {}; storing its run",
                best_file.display()
            ));
        }
        let finished = case.run_variant(&text, &self.out)?;
        provenance::note_files_allowed(&finished.manifest);
        provenance::inherit_store(&finished.manifest, case.run.manifest());
        attempt::summarise(&finished);
        self.describe(&whole, &found);
        if !finished.manifest.verdict.signatures().contains(&signature) {
            let problem = "the smaller scenario failed in the same way once, and not again";
            return Err(Error::new(Exit::Failed, problem).help("is a checker not deterministic?"));
        }
        let _the_run_has_it_now = fs::remove_file(&best_file);
        match found.stopped_by {
            None => conclude(Exit::Passed, text.trim_end()),
            Some(error) => {
                let help =
                    format_args!("`tidelock shrink {}` goes on from here", self.out.display());
                Err(Error::caused_by(Exit::NoResult, &error).help(help))
            }
        }
    }

    fn describe(&self, whole: &Variant<'_>, Found { best, tries, has_control, .. }: &Found<'_>) {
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
        signature: &str,
        launcher: Launcher<'_>,
        progress: tidelock_shrink::Progress<'_>,
    ) -> Result<Found<'a>> {
        let mut search =
            Search::new(whole.clone(), original, signature, launcher, self.tries.get(), progress)
                .map_err(|error| Error::caused_by(Exit::NoResult, &error))?;
        let stopped_by = search.run().err();
        if let Some(error @ tidelock_shrink::Error::NotReproduced(_)) = stopped_by {
            let help = "`tidelock replay` shows what differs; if nothing does, the smaller \
                        scenario reads other files of yours, which takes --allow-checkers";
            return Err(Error::new(Exit::Failed, error).help(help));
        }
        Ok(Found {
            best: search.best(),
            tries: search.tries(),
            has_control: search.has_control(),
            stopped_by,
        })
    }
}

/// Leaves either the old file at `path` or the new one, whenever this process is killed.
fn replace(path: &Path, text: &str, scratch: &Path) -> io::Result<()> {
    let mut draft = tempfile::NamedTempFile::new_in(scratch)?;
    draft.write_all(text.as_bytes())?;
    Ok(draft.persist(path).map(drop)?)
}

struct Size<'a>(&'a Variant<'a>);

impl fmt::Display for Size<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Variant { hosts, faults, stop_time, .. } = self.0;
        let stop_time = std::time::Duration::from_nanos(stop_time.as_nanos());
        write!(f, "hosts: {}, faults: {}, time: {stop_time:?}", hosts.len(), faults.len())
    }
}
