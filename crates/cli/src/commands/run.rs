use std::path::PathBuf;
use std::sync::OnceLock;

use tidelock_protocol::Instant;
use tidelock_runner::{Attempt, Finished, Interruption, Options, Snapshots, WarmState, source_of};
use tidelock_scenario::{Branch, Course, checker_commands};
use tidelock_trace::{Detail, Durability, Manifest};

use crate::attempt::{self, RunOptions};
use crate::console::Console;
use crate::error::{Error, Exit, Result};
use crate::forking::Forking;
use crate::hints;
use crate::json::{self, RunResult};
use crate::output::{advise, conclude, create_in_place, note, require_vacant};
use crate::run_progress::RunProgress;
use crate::{attendant, provenance, python};

/// Run a scenario with one seed, store its trace, and print its digest
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidelock run examples/driftnet/small.yaml --seed 41 --out run41")]
pub struct Run {
    /// A YAML file
    scenario: PathBuf,
    #[command(flatten)]
    settings: crate::arguments::Settings,
    /// [default: the scenario's]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The run's folder, which must not exist [default: SCENARIO-SEED.run]
    #[arg(long, short, value_name = "RUN")]
    out: Option<PathBuf>,
    // Finds what calm seeds don't: three planted races in 13, 60 and 21 of 200 seeds, against none
    // in 1,500 calm runs, and an example's seed costs 1.02 to 1.16 times a calm one. Off because
    // its delays fail checks of timing or throughput. Turn it on to look for bugs. See
    // journal/chaos.md.
    /// Have chaos, as if the scenario said `chaos: true`
    #[arg(long)]
    chaos: bool,
    /// Run as without this until TIME, and then draw chaos from SEED, or have none with `calm`.
    /// It can be given several times
    #[arg(long = "branch", value_name = "TIME:SEED")]
    branches: Vec<Branch>,
    #[command(flatten)]
    forking: Forking,
    // Saves the trace's disk, 4.4 bytes an event on the full Driftnet, and no CPU that we could
    // measure (1.01). Off because the result is not a finished run. Turn it on if the trace would
    // be too large to keep. See journal/trace-format.md.
    /// Keep the digest, the verdict and the hosts' files, but no trace. That is not a finished run:
    /// it can't be verified, read or put in a store, only replayed
    #[arg(long, conflicts_with = "payloads")]
    digest_only: bool,
    // Shows progress at once. Off because each write then costs an exchange with the worker. Turn
    // it on while writing a scenario. See journal/compose.md.
    /// Show the hosts' output as it is written. Each host's is in order, and has its virtual time
    #[arg(long, short)]
    follow: bool,
    /// Keep guests' code in this new file, so that `perf report` can name their functions
    #[arg(long, value_name = "FILE")]
    perf_symbols: Option<PathBuf>,
    // Spares the start of a scenario whose later faults are being edited. Off because a first run only pays for
    // it. Turn it on if the same long start is run again and again. See journal/snapshots.md for the gains.
    /// Save the run at TIME in your cache, and begin at the latest such snapshot that has this run's past.
    /// The result is the same. It can be given several times
    #[arg(long = "snapshot", value_name = "TIME", value_parser = crate::arguments::instant)]
    #[arg(conflicts_with_all = ["profile", "perf_symbols"])]
    snapshots: Vec<Instant>,
    /// Print the result as one JSON object, even if that is an error
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pub run_options: RunOptions,
}

#[derive(serde::Serialize)]
struct Answer<'a> {
    #[serde(flatten)]
    result: RunResult<'a>,
    out: String,
}

impl Run {
    pub fn execute(self) -> Result<Exit> {
        let course = Course { chaos: self.chaos, branches: self.branches, fork: None };
        let scenario = self.settings.load(&self.scenario)?.on_course(course)?;
        scenario.notices().iter().for_each(|notice| advise(format_args!("note: {notice}")));
        self.run_options.start_threads_for(scenario.host_count())?;
        let scenario =
            self.forking.apply_to(scenario, self.run_options.options(Durability::Scratch))?;
        let seed = self.seed.unwrap_or(scenario.seed());
        let stem = self.scenario.file_stem().unwrap_or_default().display();
        let out = self.out.unwrap_or_else(|| format!("{stem}-{seed}.run").into());

        let attempt = Attempt::new(&scenario, seed, source_of(&scenario)?)?;
        require_vacant(&out)?;
        let detail = if self.digest_only { Detail::DigestOnly } else { Detail::Full };
        let options = self.run_options.options(Durability::Synced);
        let pack_mode = self.run_options.pack_mode(self.follow);
        let options = Options { detail, pack_mode, stores_whole_files: true, ..options };
        let symbols = self.perf_symbols.as_deref().map(create_in_place).transpose()?;
        let mut warm_state = symbols.map(WarmState::with_symbols_in).unwrap_or_default();
        let progress = RunProgress::towards(attempt.resolved().world().stop_time());
        let console = Console::new(attempt.resolved().world(), self.follow);
        let echo = |header, text: &[u8]| console.add(header, text);
        let mut attempt = attempt.with_echo(&echo, self.follow).with_onlooker(&progress);
        if !self.snapshots.is_empty() {
            let save_at = self.snapshots.clone();
            attempt = attempt.with_snapshots(Snapshots {
                save_at,
                saves_at_any_cost: true,
                ..Snapshots::default()
            });
        }
        let (has_come, interrupted_at) = (&attempt::interruption()?, OnceLock::new());
        let on_kept = &|manifest: &Manifest| {
            console.finish();
            let (at, out) = (interrupted_at.get_or_init(|| manifest.ended_ns), out.display());
            advise(format_args!(
                "note: {out} has what was simulated until {at}, for `trace` and `report`"
            ));
            attendant::set_keeping(false);
        };
        let attempt = attempt.kept_after(Interruption { has_come, on_kept });
        attendant::set_keeping(true);
        let finished = attempt::watched_with(&progress, |watch| {
            attempt.run_warm(&mut warm_state, &out, options, watch)
        });
        console.finish();
        if let Some(&at) = interrupted_at.get() {
            return Err(Error::new(Exit::NoResult, tidelock_trace::Error::Interrupted(at)));
        }
        let finished = finished?;
        if !self.snapshots.is_empty() {
            note_snapshots(&finished, &self.snapshots);
        }
        provenance::note_own(&finished.manifest);
        python::hints(&finished.manifest.inputs).into_iter().for_each(advise);
        let exit = attempt::summarise(&finished);
        if exit != Exit::Passed && !checker_commands(scenario.text()).is_empty() {
            provenance::note_made(&finished.manifest, &scenario.absolute_path());
        }
        if exit == Exit::Failed {
            let hints = hints::after_failure(&out, &finished.hosts, scenario.folder());
            hints.into_iter().flatten().chain(hints::syslog_errors(&out)).for_each(advise);
        }
        let (folder, out) = (json::text_of(&out), out.display());
        match detail {
            Detail::Full => advise(format_args!("stored in {out}")),
            Detail::DigestOnly | Detail::DigestAfterAllRecords | Detail::VerdictOnly => {
                note(format_args!(
                    "not a finished run: {out} has the digest and the output, but no trace"
                ));
            }
        }
        if self.json {
            let result = RunResult::of(&finished, &scenario.course().branches);
            return json::conclude(exit, Answer { result, out: folder });
        }
        conclude(exit, format_args!("digest {}", finished.manifest.digest))
    }
}

fn note_snapshots(finished: &Finished, wanted: &[Instant]) {
    finished
        .restored_at
        .inspect(|at| advise(format_args!("note: the run began at its snapshot of {at}")));
    let is_missing =
        |&&at: &&Instant| Some(at) > finished.restored_at && !finished.saved_at.contains(&at);
    let why = finished.snapshot_failure.as_deref().unwrap_or(
        "it is not within the run, another run has saved it, or the cache can't be used",
    );
    for at in wanted.iter().filter(is_missing) {
        advise(format_args!("note: no snapshot was saved at {at}: {why}"));
    }
}
