use std::io::{self, BufRead, BufReader};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use serde::{Deserialize, Serialize};
use tidelock_coverage::{Counter, Coverage};
use tidelock_runner::{Attempt, CoverageRunner, children};
use tidelock_sweep::{CopiedInputs, Definition, RunName, Sweep};
use tidelock_trace::Digest;
use tidelock_untrusted::private::temporary_folder;

use crate::error::{Error, Exit, Result};
use crate::output::{self, advise, note};
use crate::sweeping::{StoreAddress, default_cache, findings};
use crate::{attempt, original};

pub const CHILD_ROLE: &str = "coverage";

/// Runs are made side by side only while they start no more processes than this together.
const MAX_PROCESSES: u64 = 2048;
/// How often progress is told, over all of a store's runs.
const PROGRESS_NOTES: usize = 10;

/// Write which lines of your programs a run or a sweep has reached, as LCOV
#[derive(clap::Args)]
#[command(after_help = "\
Each run is made again, and must get its digest. Native programs and libraries count if they were
built with debug information. A line's count is the number of runs that reached it.

Example:
  tidelock coverage db.store --lcov db.info --source src && genhtml db.info --output-directory html")]
pub struct CoverageCommand {
    /// A run's folder, a bundle, or a sweep's store
    #[arg(value_name = "RUN|STORE")]
    path: PathBuf,
    /// The fleet that holds the sweep, whose name is then given in place of a store
    #[arg(long, value_name = "FLEET.json")]
    fleet: Option<PathBuf>,
    /// The file to make, which must not exist; - is stdout [default: RUN.info or STORE.info]
    #[arg(long, value_name = "FILE")]
    lcov: Option<PathBuf>,
    /// Keep only the source files in this folder; it may be given several times
    #[arg(long, value_name = "FOLDER")]
    source: Vec<PathBuf>,
    /// Take only the first so many of a store's runs
    #[arg(long, value_name = "N")]
    runs: Option<NonZeroUsize>,
    /// The most processors to use [default: all]
    #[arg(long, short, value_name = "N", value_parser = crate::arguments::parallelism)]
    jobs: Option<NonZeroUsize>,
}

impl CoverageCommand {
    pub fn execute(self) -> Result<Exit> {
        let lcov =
            self.lcov.clone().unwrap_or_else(|| crate::default_names::after(&self.path, "info"));
        if lcov != Path::new("-") && (!lcov.exists() || lcov.is_file() || lcov.is_dir()) {
            output::require_vacant(&lcov)?;
        }
        let mut coverage = match StoreAddress::unless_run(&self.path, self.fleet.clone()) {
            Some(address) => self.of_store(&address)?,
            None => self.of_run()?,
        };
        coverage.warnings.iter().for_each(|warning| note(format_args!("warning: {warning}")));
        self.choose_sources(&mut coverage)?;
        output::write_file(&lcov, |out| Ok(coverage.write_lcov(out)?))?;
        let ((reached, lines), files) = (coverage.totals(), coverage.files.len());
        if let absent @ 1.. = coverage.files.keys().filter(|path| !Path::new(path).exists()).count()
        {
            advise(format_args!(
                "note: this machine lacks {absent} of the source files; --source FOLDER keeps only yours"
            ));
        }
        if self.lcov.is_none() {
            advise(format_args!("wrote {}", lcov.display()));
        }
        advise(format_args!("{reached} of {lines} lines were reached, in {files} source files"));
        Ok(Exit::Passed)
    }

    fn choose_sources(&self, coverage: &mut Coverage) -> Result<()> {
        let Some(example) = coverage.files.keys().next().cloned() else {
            return Err(Error::new(Exit::BadInput, "no program that ran has debug information")
                .help("build with -g, or with `debug = true` in Cargo's profile, don't strip, and run again"));
        };
        let mut folders =
            self.source.iter().map(std::path::absolute).collect::<io::Result<Vec<_>>>()?;
        folders
            .extend(self.source.iter().flat_map(std::fs::canonicalize).chain(self.source.clone()));
        let is_wanted = |path: &Path| {
            folders.is_empty() || folders.iter().any(|folder| path.starts_with(folder))
        };
        coverage.files.retain(|path, _| is_wanted(path.as_ref()));
        if coverage.files.is_empty() {
            return Err(Error::new(Exit::BadInput, "no source file is in a folder of --source")
                .help(format_args!(
                    "their paths are those that the compiler saw, such as {example}"
                )));
        }
        Ok(())
    }

    fn of_run(&self) -> Result<Coverage> {
        let original = original::open(&self.path)?;
        original::require_recorded(original.manifest(), None)?;
        let attempt =
            Attempt::new(&original.recipe.scenario, original.recipe.seed, original.source.clone())?;
        let mut replays = Replays::new(self.jobs.map(usize::from))?;
        replays.add(&self.path.display().to_string(), attempt, Some(original.manifest().digest))?;
        Ok(replays.counter.finish())
    }

    fn of_store(&self, address: &StoreAddress) -> Result<Coverage> {
        let work = &address.with_sweep(async |sweep| self.plan(&sweep).await)?;
        let (done, all) = (AtomicUsize::new(0), work.runs.len());
        let count_run = &|| {
            let done = done.fetch_add(1, Ordering::Relaxed) + 1;
            if done == all || done.is_multiple_of(all.div_ceil(PROGRESS_NOTES)) {
                advise(format_args!("{done} of {all} runs made again"));
            }
        };
        thread::scope(|scope| {
            let start = |share| {
                thread::Builder::new().spawn_scoped(scope, move || work.delegate(share, count_run))
            };
            let mut coverage = Coverage::default();
            for child in (0..work.shares).map(start).collect::<io::Result<Vec<_>>>()? {
                coverage.add(child.join().expect("it doesn't panic")?);
            }
            Ok(coverage)
        })
    }

    async fn plan(&self, sweep: &Sweep) -> Result<Work> {
        sweep.definition.require_version(tidelock_runner::version())?;
        let (survey, trouble) = sweep.survey().await?;
        trouble.map_or(Ok(()), Err)?;
        let runs = survey.values().filter_map(|history| {
            let result = findings::result_of(&history)?;
            Some((history.name.clone(), result.is_exact().then_some(result.digest)))
        });
        let runs = Vec::from_iter(runs.take(self.runs.map_or(usize::MAX, usize::from)));
        if runs.is_empty() {
            return Err(Error::new(Exit::BadInput, "no run of the store has a result"));
        }
        let processors = self.jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from);
        let room = (MAX_PROCESSES / sweep.definition.processes.max(1)).max(1) as usize;
        let shares = processors.min(room).min(runs.len());
        let (definition, inputs) = (
            Definition::clone(&sweep.definition),
            tidelock_sweep::copy_inputs(sweep, &default_cache()?).await?,
        );
        Ok(Work { definition, inputs, runs, shares, workers: processors / shares })
    }
}

/// A store's runs, which are dealt out in turn to so many child processes, since a process makes one run at a time.
#[derive(Serialize, Deserialize)]
struct Work {
    definition: Definition,
    inputs: CopiedInputs,
    /// A run that was only screened has no digest.
    runs: Vec<(RunName, Option<Digest>)>,
    shares: usize,
    workers: usize,
}

impl Work {
    /// Has a child do one share. It replies with `None` after each run, and then with its coverage.
    fn delegate(&self, share: usize, count_run: &dyn Fn()) -> Result<Coverage> {
        let mut child = children::start(children::command(CHILD_ROLE), &(self, share))?;
        let mut answer = None;
        for line in BufReader::new(child.stdout.take().expect("it is piped")).lines() {
            match serde_json::from_str(&line?) {
                Ok(None) => count_run(),
                reply => answer = reply.ok().flatten(),
            }
        }
        let exit = match (child.wait()?.code(), answer) {
            (Some(0), Some(coverage)) => return Ok(coverage),
            (Some(1), _) => Exit::Failed,
            _ => Exit::NoResult,
        };
        Err(Error::new(exit, "not every run could be made again"))
    }
}

/// The child's side of [`Work::delegate`].
pub fn serve_parent() -> Result<()> {
    let (work, share): (Work, usize) = children::only_request()?;
    let (mut replays, source) =
        (Replays::new(Some(work.workers))?, work.inputs.clone().into_source());
    for (run, digest) in work.runs.iter().skip(share).step_by(work.shares) {
        let scenario = work.inputs.scenario_of(&work.definition, run)?;
        replays.add(
            &format!("seed {run}"),
            Attempt::new(&scenario, run.seed, source.clone())?,
            *digest,
        )?;
        children::reply(&None::<Coverage>)?;
    }
    Ok(children::reply(&Some(replays.counter.finish()))?)
}

struct Replays {
    runner: CoverageRunner,
    counter: Counter,
    workers: Option<usize>,
}

impl Replays {
    fn new(workers: Option<usize>) -> Result<Self> {
        Ok(Self { runner: CoverageRunner::new()?, counter: Counter::default(), workers })
    }

    fn add(&mut self, name: &str, attempt: Attempt<'_>, expected: Option<Digest>) -> Result<()> {
        let (scratch, world) =
            (temporary_folder(&default_cache()?, ".tidelock-")?, attempt.resolved().world());
        let (end, workers) =
            (world.stop_time(), self.workers.map(|most| most.min(world.host_count()).max(1)));
        let (digest, programs) = attempt::watched(end, |watch| {
            self.runner.run(attempt, scratch.path(), workers, watch)
        })?;
        if let Some(expected) = expected.filter(|&expected| expected != digest) {
            return Err(Error::new(
                Exit::Failed,
                format_args!("{name} had digest {expected}, and now {digest}"),
            )
            .help("use the build that made it; `tidelock replay` shows where a run differs"));
        }
        self.counter.add_run(&programs);
        Ok(())
    }
}
