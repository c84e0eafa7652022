//! The steps from a failing run to the stored run of a smaller scenario, for `shrink`, `explain` and `hunt --shrink`.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs, io};

use tidelock_report::triage::Shrunk;
use tidelock_runner::{Finished, MISSED_FAULT, Recipe, cost_of, strikes_of};
use tidelock_scenario::Variant;
use tidelock_shrink::{Budget, Limits, Search, downsize};
use tidelock_trace::Run;
use tidelock_untrusted::Readers;

use crate::error::{Error, Exit, Result};
use crate::original::scratch_folder;
use crate::output::{advise, label_if_hidden, note, require_vacant};
use crate::progress::{CoreClock, Progress};
use crate::provenance;
use crate::variants::Case;

pub const DEFAULT_TRIES: usize = 1000;
/// About how many hosts the scenarios have in which a large one's failure is looked for.
const FEW_HOSTS: usize = 64;
/// Chaos is written out as faults if it made no more strikes than this. Otherwise it stays chaos.
const MAX_STRIKES: usize = 20_000;
/// Screens take two more runs to check, which a budget for fewer runs than this doesn't repay.
const MIN_RUNS_FOR_SCREENS: u32 = 8;
const LISTED_HOSTS: usize = 20;

pub struct Shrinking<'a> {
    case: &'a Case,
    out: &'a Path,
    /// It always has the smallest scenario so far.
    pub best_file: PathBuf,
    scratch: tempfile::TempDir,
    clock: Arc<CoreClock>,
}

/// What the search found.
pub struct Found {
    pub shrunk: Shrunk,
    /// Lines that say what was removed, and why the search ended.
    pub remarks: Vec<String>,
    /// Why the search didn't come to its end or to a limit.
    pub stopped_by: Option<tidelock_shrink::Error>,
}

impl<'a> Shrinking<'a> {
    pub fn new(case: &'a Case, out: &'a Path) -> Result<Self> {
        let (best_file, scratch) = (Self::make_room(out)?, scratch_folder(out)?);
        Ok(Self { case, out, best_file, scratch, clock: CoreClock::start() })
    }

    /// Refuses a bad place before any work is done. Returns the path of the file for the smallest so far.
    pub fn make_room(out: &Path) -> Result<PathBuf> {
        let best_file = out.components().as_path().with_added_extension("best.yaml");
        require_vacant(out)?;
        require_vacant(&best_file).map(|()| best_file)
    }

    /// `core_time` includes the run that [`Self::store`] then makes.
    pub fn search(&self, tries: usize, core_time: Option<Duration>) -> Result<Found> {
        let run_cost = cost_of(self.case.run.folder()).unwrap_or_default();
        let has_time = core_time.is_none_or(|time| time / MIN_RUNS_FOR_SCREENS >= run_cost);
        if has_time && self.case.suits_screens(self.scratch.path())? {
            advise("note: the candidates are screened, and the result is made exactly");
            match self.search_with(tries, core_time, true) {
                Ok(found) if found.stopped_by.is_some() || self.is_confirmed(&found)? => {
                    return Ok(found);
                }
                Err(error) if error.exit != Exit::Failed => return Err(error),
                _ => note(
                    "warning: screens and exact runs disagree, so the search begins again with exact runs",
                ),
            }
        }
        self.search_with(tries, core_time, false)
    }

    /// Whether what screens have `found` fails in an exact run too.
    fn is_confirmed(&self, found: &Found) -> Result<bool> {
        let folder = tempfile::tempdir_in(self.scratch.path())?;
        let exact = self.case.run_variant(&found.shrunk.scenario, &folder.path().join("exact"))?;
        Ok(exact.manifest.verdict.signatures().contains(&self.case.failure.signature))
    }

    fn search_with(
        &self,
        tries: usize,
        core_time: Option<Duration>,
        screens: bool,
    ) -> Result<Found> {
        let (case, signature) = (self.case, &self.case.failure.signature);
        let spent = &|| self.clock.recent();
        let budget = Budget { core_time: core_time.unwrap_or(Duration::MAX), spent };
        let progress = Progress::new(self.clock.clone(), core_time, "reading the run");
        let report =
            |best: &Variant<'_>, tries| progress.set(format!("{} after {tries} tries", Size(best)));
        let small = self.downsize(budget, &report)?;
        let (recipe, run) = small.as_ref().map_or((&case.recipe, &case.run), |it| (&it.0, &it.1));
        let whole = written_out(recipe, run, signature)?;
        let keep = |best: &Variant<'_>, tries| {
            report(best, tries);
            if let Err(error) = self.save_best(&best.with_all_time().text()) {
                note(format_args!("warning: can't write {}: {error}", self.best_file.display()));
            }
        };
        keep(&whole, 0);
        let limits = Limits { tries, budget, run_cost: cost_of(run.folder()).unwrap_or_default() };
        let found = case.launch_as(self.scratch.path(), whole.hosts.len(), screens, |launcher| {
            let mut search = Search::new(whole.clone(), run, signature, launcher, limits, &keep)
                .map_err(|error| Error::caused_by(Exit::NoResult, &error))?;
            match search.run().err() {
                Some(error @ tidelock_shrink::Error::NotReproduced(_)) => {
                    let help = "`tidelock replay` shows what differs; if nothing does, the smaller \
                                scenario reads other files of yours, which takes --allow-checkers";
                    Err(Error::new(Exit::Failed, error).help(help))
                }
                stopped_by => Ok(Found::of(&whole, &search, tries, stopped_by)),
            }
        })?;
        found.inspect_err(|_| _ = fs::remove_file(&self.best_file))
    }

    /// Leaves either the old `best_file` or the new one, whenever this process is killed. It is as private as the
    /// run and no more, since the trials may list its folder, and a file system may have no labels.
    fn save_best(&self, text: &str) -> io::Result<()> {
        let mut draft = tempfile::Builder::new()
            .permissions(PermissionsExt::from_mode(0o666))
            .tempfile_in(self.scratch.path())?;
        let run = self.case.run.folder();
        Readers::of(&run.metadata()?).and(Recipe::readers_in(run)).confine(draft.as_file())?;
        draft.write_all(text.as_bytes())?;
        label_if_hidden(draft.path())?;
        Ok(draft.persist(&self.best_file).map(drop)?)
    }

    /// Returns a run with few hosts that fails alike, if the original has many.
    fn downsize(
        &self,
        budget: Budget<'_>,
        report: tidelock_shrink::Progress<'_>,
    ) -> Result<Option<(Recipe, Run)>> {
        let (case, original) = (self.case, self.case.whole()?);
        let small = case.launch(self.scratch.path(), FEW_HOSTS, |launcher| {
            downsize(&original, &case.run, &case.failure.signature, launcher, budget, report)
        })?;
        let small = small.map_err(|error| Error::caused_by(Exit::NoResult, &error))?;
        let Some(small) = small else { return Ok(None) };
        let folder = tempfile::tempdir_in(self.scratch.path())?.keep().join("small");
        case.run_variant(&small.text(), &folder)?;
        let run = Run::open(&folder)?;
        advise(format_args!(
            "seed {} fails in the same way with {} of the {} hosts",
            small.seed,
            small.hosts.len(),
            original.hosts.len()
        ));
        Ok(Some((Recipe::of(&run)?, run)))
    }

    /// Runs what was `found` into the output's folder, and notes it for the report of the original's store.
    pub fn store(&self, found: &Found) -> Result<Finished> {
        let (original, signature) = (self.case.run.manifest(), &self.case.failure.signature);
        let finished = self.case.run_variant(&found.shrunk.scenario, self.out)?;
        provenance::note_files_allowed(&finished.manifest);
        provenance::inherit_store(&finished.manifest, original);
        if !finished.manifest.verdict.signatures().contains(signature) {
            let problem = "the smaller scenario failed in the same way once, and not again";
            return Err(Error::new(Exit::Failed, problem).help("is a checker not deterministic?"));
        }
        provenance::note_shrunk(original, signature, &found.shrunk);
        let _the_run_has_it_now = fs::remove_file(&self.best_file);
        Ok(finished)
    }
}

/// Returns the scenario of `run` with its chaos as faults, to be swept once the bug is fixed.
fn written_out<'a>(recipe: &'a Recipe, run: &Run, signature: &str) -> Result<Variant<'a>> {
    let failed = tidelock_runner::assertion_of(signature);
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
    Ok(whole)
}

impl Found {
    fn of(
        whole: &Variant<'_>,
        search: &Search<'_, '_>,
        max_tries: usize,
        stopped_by: Option<tidelock_shrink::Error>,
    ) -> Self {
        let (best, tries) = (&search.best(), search.tries());
        let limit = if search.is_out_of_time() {
            ", when --core-time was used up"
        } else if tries == max_tries {
            ", which is the limit of --tries"
        } else {
            ""
        };
        let mut remarks = vec![format!("in {tries} tries{limit}")];
        let mut hosts = Vec::from_iter(best.hosts_left_out());
        if hosts.len() > LISTED_HOSTS {
            hosts.splice(LISTED_HOSTS.., ["and more"]);
        }
        if !hosts.is_empty() {
            remarks.push(format!("removed the hosts {}", hosts.join(", ")));
        }
        if best.stop_time < whole.stop_time {
            remarks
                .push(format!("removed the time from {} to {}", best.stop_time, whole.stop_time));
        }
        if remarks.len() > 1 {
            let evidence = match search.has_control() {
                true => "a run with no faults does without that",
                false => "no seed that was tried passes, so nothing shows that it can be spared",
            };
            remarks.push(format!("note: {evidence}; if a fixed program fails here, put it back"));
        }
        let shrunk = Shrunk {
            from: Size(whole).to_string(),
            to: Size(best).to_string(),
            is_finished: limit.is_empty() && stopped_by.is_none(),
            faults: best.faults_as_written(),
            scenario: best.text(),
        };
        Self { shrunk, remarks, stopped_by }
    }
}

struct Size<'a>(&'a Variant<'a>);

impl fmt::Display for Size<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Variant { hosts, faults, stop_time, .. } = self.0;
        let stop_time = Duration::from_nanos(stop_time.as_nanos());
        write!(f, "hosts: {}, faults: {}, time: {stop_time:?}", hosts.len(), faults.len())
    }
}
