//! What `shrink` and `explain` share: one failure of a stored run, and a way to run variants of its
//! scenario in child processes.

use std::ffi::OsString;
use std::fmt::Display;
use std::fs::File;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde::{Deserialize, Serialize};
use tempfile::tempdir_in;
use tidelock_engine::Error::Interrupted;
use tidelock_inputs::Error::Unrecorded;
use tidelock_inputs::Source;
use tidelock_protocol::Instant;
use tidelock_runner::{
    Attempt, Finished, Options, PackMode, Recipe, Recording, Snapshots, children, screens_pay,
    source_of,
};
use tidelock_scenario::{Scenario, Variant};
use tidelock_shrink::{Cast, Launcher, Manner};
use tidelock_trace::{Detail, Durability, FORMAT, Failure, Manifest, Run};
use tidelock_untrusted::Escaped;

use crate::checkers::Checkers;
use crate::error::{Error, Exit, Result};
use crate::original::{JUDGE_AGAIN, for_this_build, note_build, require_recorded};
use crate::output::advise;
use crate::own_files::{OwnFiles, SYSTEM_FOLDERS};
use crate::{attempt, provenance};

/// The role of the [`children`] that call [`serve_parent`].
pub const CHILD_ROLE: &str = "variant";
/// By default, the runs that are going at once have at most this many hosts between them.
const MAX_HOSTS: usize = 8000;
/// The variants of a run with this many hosts are packed, so that many fit the machine at once.
const MIN_PACKED_HOSTS: usize = 256;

#[derive(clap::Args)]
pub struct Subject {
    /// The folder of a run that failed or was stopped
    pub run: PathBuf,
    /// The failure: its signature, or a part that no other has [default: the earliest]
    #[arg(long, value_name = "TEXT")]
    failure: Option<String>,
    /// Scenarios to try at once [default: one for each processor, or fewer if they are large]
    #[arg(long, short, value_name = "N", value_parser = crate::arguments::parallelism)]
    jobs: Option<NonZeroUsize>,
    #[command(flatten)]
    checkers: Checkers,
}

/// A [`Subject`] that has been opened, and whose inputs are still what they were.
pub struct Case {
    pub run: Run,
    pub recipe: Recipe,
    /// The earliest with its signature.
    pub failure: Failure,
    jobs: Option<NonZeroUsize>,
    pub checkers: Checkers,
}

impl Subject {
    /// For a run whose scenario and checkers are the user's own.
    pub fn trusted(run: PathBuf, signature: &str, jobs: usize) -> Self {
        let checkers = Checkers { allow_checkers: true };
        Self { run, failure: Some(signature.into()), jobs: NonZeroUsize::new(jobs), checkers }
    }

    pub fn open(&self) -> Result<Case> {
        let run = Run::open(&self.run)?;
        let (manifest, recipe, mut checkers) = (run.manifest(), Recipe::of(&run)?, self.checkers);
        require_recorded(manifest, None)?;
        if manifest.format != FORMAT {
            let problem =
                "an earlier release made this run, and gave its failures other signatures";
            return Err(Error::new(Exit::BadInput, problem).help(JUDGE_AGAIN));
        }
        checkers.allow_checkers |= provenance::was_made_by_user(manifest, &recipe);
        checkers.admit(recipe.scenario.text())?;
        let signature = self.target(manifest)?;
        let failure =
            manifest.verdict.failures.iter().find(|it| it.signature == signature).cloned();
        let failure = failure.expect("the signature is one of theirs");
        let source = provenance::source(manifest, &recipe)?;
        let source = for_this_build(source, &self.run, manifest, &recipe)?;
        note_build(manifest);
        Attempt::new(&recipe.scenario, recipe.seed, source)?;
        Ok(Case { run, recipe, failure, jobs: self.jobs, checkers })
    }

    fn target(&self, manifest: &Manifest) -> Result<String> {
        let (run, all) = (self.run.display(), manifest.verdict.signatures());
        let Some(earliest) = all.first() else {
            let outcome = manifest.verdict.outcome;
            let problem =
                format_args!("{run} has no failure to keep or explain: its outcome is `{outcome}`");
            let help = "`tidelock sweep` finds seeds that fail";
            return Err(Error::new(Exit::BadInput, problem).help(help));
        };
        let Some(wanted) = &self.failure else {
            if all.len() > 1 {
                advise(format_args!(
                    "note: taking the first of these; see --failure:{}",
                    listed(&all)
                ));
            }
            return Ok(earliest.clone());
        };
        pick_signature(&all, wanted, run)
    }
}

/// Returns the one of `all` the signatures of `owner` that is `wanted`, or that alone has it as a part.
pub fn pick_signature(all: &[String], wanted: &String, owner: impl Display) -> Result<String> {
    match Vec::from_iter(all.iter().filter(|signature| signature.contains(wanted)))[..] {
        _ if all.contains(wanted) => Ok(wanted.clone()),
        [only] => Ok(only.clone()),
        _ => {
            let problem =
                format_args!("{wanted:?} doesn't pick one failure of {owner}:{}", listed(all));
            Err(Error::new(Exit::BadInput, problem).help("give more of one of those"))
        }
    }
}

fn listed(signatures: &[String]) -> String {
    signatures.iter().map(|signature| format!("\n  {}", Escaped::field(signature))).collect()
}

impl Case {
    /// Refuses to put the user's files into a result, unless the run is trusted.
    pub fn admit_files(&self, own_files: OwnFiles) -> Result<()> {
        if self.checkers.allow_checkers {
            return Ok(());
        }
        own_files.admit(self.run.manifest(), self.recipe.scenario.places(), &self.recipe.inputs)
    }

    /// Opens the same failure in a `run` that was shrunk from this one.
    pub fn in_smaller(&self, run: PathBuf) -> Result<Self> {
        let failure = Some(self.failure.signature.clone());
        Subject { run, failure, jobs: self.jobs, checkers: self.checkers }.open()
    }

    pub fn whole(&self) -> Result<Variant<'_>> {
        Ok(Variant::whole(&self.recipe.scenario, self.recipe.seed)?)
    }

    pub fn run_variant(&self, text: &str, out: &Path) -> Result<Finished> {
        run_variant(&self.run, text, self.checkers, out, Options::default(), &Manner::default())
    }

    /// Whether screens would make variants cheaper, and one of the run itself gets its digest.
    pub fn suits_screens(&self, scratch: &Path) -> Result<bool> {
        let (manifest, Recipe { scenario, seed, .. }) = (self.run.manifest(), &self.recipe);
        if !screens_pay(self.run.folder(), manifest) {
            return Ok(false);
        }
        let source = provenance::source(manifest, &self.recipe)?;
        let source = for_this_build(source, self.run.folder(), manifest, &self.recipe)?;
        let (attempt, folder) = (Attempt::new(scenario, *seed, source)?, tempdir_in(scratch)?);
        let (detail, durability) = (Detail::DigestOnly, Durability::Scratch);
        let workers = self.jobs.map(|jobs| scenario.host_count().clamp(1, jobs.get()));
        let options =
            Options { is_screen: true, workers, detail, durability, ..Options::default() };
        let out = folder.path().join("screen");
        let screen = attempt::watched(scenario.stop_time(), |watch| {
            match attempt.run(&out, options, watch) {
                Err(error @ tidelock_runner::Error::Engine(Interrupted)) => Err(error),
                screen => Ok(screen.ok()),
            }
        })?;
        Ok(screen.is_some_and(|screen| screen.manifest.digest == manifest.digest))
    }

    /// Gives `work` a way to run variants of about so many `hosts`.
    pub fn launch<T>(
        &self,
        scratch: &Path,
        hosts: usize,
        work: impl FnOnce(Launcher<'_>) -> T,
    ) -> Result<T> {
        self.launch_as(scratch, hosts, false, work)
    }

    /// The same. If the runs `are_screens`, their generated code runs in place.
    pub fn launch_as<T>(
        &self,
        scratch: &Path,
        hosts: usize,
        are_screens: bool,
        work: impl FnOnce(Launcher<'_>) -> T,
    ) -> Result<T> {
        let processors = std::thread::available_parallelism().map_or(1, usize::from);
        let jobs = self.jobs.map_or((MAX_HOSTS / hosts).clamp(1, processors), usize::from);
        let processors = self.jobs.map_or(processors, usize::from);
        let start = |manner: Manner, text: String, out: &Path, said: File| {
            let request = Request {
                original: self.run.folder().into(),
                out: out.into(),
                text,
                manner,
                is_packed: hosts >= MIN_PACKED_HOSTS,
                is_screen: are_screens,
                allow_checkers: self.checkers.allow_checkers,
            };
            let mut command = children::command(CHILD_ROLE);
            command.stdout(Stdio::null()).stderr(said);
            children::start(command, &request)
        };
        let is_interrupted = &*attempt::interruption()?;
        Ok(work(Launcher { start: &start, scratch, jobs, processors, is_interrupted }))
    }
}

/// One of the scenarios that `shrink` or `explain` tries, and the folder for its run, which will be thrown away.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Request {
    original: OsString,
    out: OsString,
    text: String,
    manner: Manner,
    is_packed: bool,
    is_screen: bool,
    allow_checkers: bool,
}

pub fn serve_parent() -> Result<()> {
    let Request { original, out, text, manner, is_packed, is_screen, allow_checkers } =
        children::only_request()?;
    let pack_mode = match (is_packed, manner.is_screened) {
        (false, _) => PackMode::Never,
        (true, false) => PackMode::Confirmed,
        (true, true) => PackMode::Unconfirmed,
    };
    let options = Options {
        workers: Some(1 + manner.more_workers),
        durability: Durability::Scratch,
        until: manner.until.unwrap_or(Instant::NEVER),
        pack_mode,
        is_screen,
        ..Options::default()
    };
    let (original, checkers) = (Run::open(original.as_ref())?, Checkers { allow_checkers });
    run_variant(&original, &text, checkers, out.as_ref(), options, &manner).map(drop)
}

/// Runs the scenario `text` with the original's checkers and inputs, and this machine's other files.
fn run_variant(
    original: &Run,
    text: &str,
    checkers: Checkers,
    out: &Path,
    options: Options,
    manner: &Manner,
) -> Result<Finished> {
    let recipe = Recipe::of(original)?;
    let path = recipe.scenario.folder().join("shrunk.yaml");
    let readers = recipe.scenario.places().readers_of_origin;
    let mut scenario =
        Scenario::parse(text, &path, recipe.scenario.side_files())?.only_for(readers);
    checkers.apply_to(&mut scenario);
    let pinned = provenance::source(original.manifest(), &recipe)?;
    // With fewer faults a program takes other paths, and may load more of what is installed here.
    // Under a root of the scenario's choosing, `/lib` may be any folder of the user's.
    let installed = if recipe.scenario.places().root.is_none() { &SYSTEM_FOLDERS[..] } else { &[] };
    // A stranger's scenario could copy any file of the user's into the result, or the names in any folder.
    let others = source_of(&recipe.scenario)
        .map(|all| if checkers.allow_checkers { all } else { all.only_installed(installed) });
    let source = others.into_iter().fold(pinned, Source::or);
    let options =
        Options { stores_whole_files: original.manifest().settings.whole_files, ..options };
    let (recording, packets) = match &manner.cast {
        Some(Cast::Recorded(cast, file)) => {
            (Some((Recording::new(cast.clone()), file)), Vec::new())
        }
        Some(Cast::Alone(_, file)) => (None, std::fs::read(file)?),
        None => (None, Vec::new()),
    };
    let ended = Attempt::new(&scenario, scenario.seed(), source).map(|attempt| {
        let attempt = match (&recording, &manner.cast) {
            (Some((recording, _)), _) => attempt.with_recording(recording),
            (_, Some(Cast::Alone(cast, _))) => attempt.into_excerpt(cast, &packets),
            _ => manner.snapshot_folder.iter().fold(attempt, |attempt, folder| {
                let (save_at, folder) = (manner.save_at.clone(), Some(folder.clone()));
                attempt.with_snapshots(Snapshots {
                    save_at,
                    folder,
                    waits_for_others: true,
                    ..Snapshots::default()
                })
            }),
        };
        let end = attempt.resolved().world().stop_time();
        attempt::watched(end, |watch| Ok(attempt.run(out, options, watch)))
    });
    if let Some((recording, file)) = recording {
        std::fs::write(file, recording.finish())?;
    }
    match ended.unwrap_or_else(|error| Ok(Err(error)))? {
        Err(tidelock_runner::Error::Input(error @ Unrecorded { .. })) => {
            Err(Error::new(Exit::Failed, error)
                .help("if you trust whoever made the run, give --allow-checkers"))
        }
        finished => Ok(finished?),
    }
}
