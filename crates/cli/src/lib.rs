//! The command line. Each command is a module of `commands` that parses, calls and prints. Data
//! goes to stdout; progress and diagnostics go to stderr.

mod allocator;
mod arguments;
mod attempt;
mod attendant;
mod checkers;
mod children;
mod commands;
mod console;
mod default_names;
mod error;
mod forking;
mod hints;
mod json;
mod original;
mod output;
mod own_files;
mod profile;
mod progress;
mod provenance;
mod python;
mod run_progress;
mod shrinking;
mod sweeping;
mod terminal;
mod usage;
mod variants;

use std::sync::LazyLock;

use clap::{FromArgMatches, Parser, Subcommand};
pub use tidelock_engine::Build;

use crate::children::Role;
use crate::error::{Error, Exit, Result};

const AFTER_HELP: &str = "\
Examples:
  tidelock init
  tidelock hunt scenario.yaml
  tidelock run scenario.yaml --seed 41 -o run41
  tidelock trace syscalls run41 --host relay7
  tidelock replay run41

Exit status:
  0  finished, and everything expected held
  1  finished and stored, and something failed
  2  bad input; nothing was run or overwritten
  3  stopped by a named error, such as UnsupportedSyscall
  4  no result: this machine failed, or we gave up";

/// The release with the hash of its sources, which is what a store demands, and the commit.
static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} (commit {})", Build::get().version, Build::get().commit));

#[derive(Parser)]
#[command(name = "tidelock", version = VERSION.as_str(), about, after_help = AFTER_HELP, max_term_width = 100)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Show no progress and no advice. Errors, warnings and data stay
    #[arg(long, short, global = true, display_order = 900)]
    quiet: bool,
}

/// A command's help is on its own arguments.
#[derive(Subcommand)]
enum Command {
    Init(commands::init::Init),
    Import(commands::import::Import),
    Hunt(commands::hunt::Hunt),
    Run(commands::run::Run),
    Replay(commands::replay::Replay),
    Debug(commands::debug::Debug),
    Shell(commands::shell::Shell),
    Bundle(commands::bundle::Bundle),
    Sweep(commands::sweep::Sweep),
    #[cfg(feature = "fleet")]
    Cluster(commands::cluster::Cluster),
    #[cfg(feature = "fleet")]
    Worker(commands::worker::Worker),
    #[cfg(feature = "fleet")]
    #[command(subcommand)]
    Fleet(commands::fleet::FleetCommand),
    Results(commands::results::Results),
    Compare(commands::compare::Compare),
    Measures(commands::measures::MeasuresCommand),
    #[command(subcommand)]
    Known(commands::known::KnownCommand),
    Fetch(commands::fetch::Fetch),
    Collect(commands::collect::Collect),
    Explain(commands::explain::Explain),
    Shrink(commands::shrink::Shrink),
    Verify(commands::verify::Verify),
    Diff(commands::diff::Diff),
    Trace(commands::trace::Trace),
    Doctor(commands::doctor::Doctor),
    Report(commands::report::ReportCommand),
    Coverage(commands::coverage::CoverageCommand),
    Schema(commands::schema::Schema),
    Completions(commands::completions::Completions),

    #[command(hide = true)]
    WithDriver(commands::with_driver::WithDriver),
    #[command(subcommand, name = tidelock_runner::children::COMMAND, hide = true)]
    RunFor(Role),
    #[command(name = tidelock_debug::CLEAN_COMMAND, hide = true)]
    CleanForGdb,
}

impl Command {
    /// Returns what the attendant says that the command is doing. The others look after progress and signals
    /// themselves, or take no time.
    fn activity(&self) -> Option<&'static str> {
        Some(match self {
            Self::Import(_) => "importing",
            Self::Run(_) => "preparing the run",
            Self::Replay(_) | Self::Shell(_) => "checking the run and its inputs",
            Self::Sweep(_) | Self::Hunt(_) | Self::Compare(_) => "reading the scenario's files",
            Self::Bundle(_) => "bundling",
            Self::Measures(_) => "reading the measures",
            Self::Results(_) | Self::Known(_) => "reading the store",
            Self::Fetch(_) => "fetching",
            Self::Verify(_) => "verifying",
            Self::Diff(_) => "comparing",
            Self::Trace(_) => "reading the run",
            Self::Coverage(_) => "finding the lines that ran",
            Self::Report(_) => "making the report",
            _ => return None,
        })
    }

    fn execute(self) -> Result<Exit> {
        match self {
            Self::Init(command) => command.execute(),
            Self::Import(command) => command.execute(),
            Self::WithDriver(command) => command.execute(),
            Self::Hunt(command) => command.execute(),
            Self::Run(command) => command.execute(),
            Self::Replay(command) => command.execute(),
            Self::Debug(command) => command.execute(),
            Self::Shell(command) => command.execute(),
            Self::Bundle(command) => command.execute(),
            Self::Sweep(command) => command.execute(),
            #[cfg(feature = "fleet")]
            Self::Worker(command) => command.execute(),
            #[cfg(feature = "fleet")]
            Self::Cluster(command) => command.execute(),
            #[cfg(feature = "fleet")]
            Self::Fleet(command) => command.execute(),
            Self::Results(command) => command.execute(),
            Self::Compare(command) => command.execute(),
            Self::Measures(command) => command.execute(),
            Self::Known(command) => command.execute(),
            Self::Fetch(command) => command.execute(),
            Self::Collect(command) => command.execute(),
            Self::RunFor(role) => role.execute(),
            Self::CleanForGdb => Ok(tidelock_debug::clean_for_gdb().map(|()| Exit::Passed)?),
            Self::Explain(command) => command.execute(),
            Self::Shrink(command) => command.execute(),
            Self::Verify(command) => command.execute(),
            Self::Diff(command) => command.execute(),
            Self::Trace(command) => command.execute(),
            Self::Doctor(command) => command.execute(),
            Self::Report(command) => command.execute(),
            Self::Coverage(command) => command.execute(),
            Self::Schema(command) => command.execute(),
            Self::Completions(command) => command.execute(),
        }
    }
}

/// Rayon would otherwise start them when they are first needed, and panic if it can't.
fn start_threads(command: &Command) -> Result<()> {
    let count = match command {
        // It starts them when it has read the scenario.
        Command::Run(_) => return Ok(()),
        Command::Replay(replay) => replay.run_options.helper_threads(),
        Command::CleanForGdb | Command::RunFor(Role::Variant | Role::Coverage) => Some(1),
        #[cfg(feature = "fleet")]
        Command::Cluster(_) | Command::Fleet(_) => Some(1),
        #[cfg(feature = "fleet")]
        Command::Worker(worker) => Some(worker.helper_threads()),
        _ => None,
    };
    // Zero stands for Rayon's own choice.
    let threads = rayon::ThreadPoolBuilder::new().num_threads(count.unwrap_or(0));
    // A sweep's child mostly has one such thread. Handing it each small task costs more than the task.
    let is_child = matches!(command, Command::RunFor(Role::Worker(_)));
    let threads = if is_child { threads.use_current_thread() } else { threads };
    threads.build_global().map_err(Error::no_thread)
}

pub fn main(build: &'static Build) -> ! {
    build.install();
    allocator::never_purge();
    // A write past `ulimit -f` then fails like any other. This can fail only for another signal.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default()).ok();
    if usage::asks_for_answer() {
        json::promise_answer();
    }
    let parsed =
        usage::parser().try_get_matches().and_then(|found| Arguments::from_arg_matches(&found));
    let Arguments { command, quiet } = parsed.unwrap_or_else(|error| usage::refuse(error));
    output::set_quiet(quiet);
    let started =
        start_threads(&command).and_then(|()| command.activity().map_or(Ok(()), attendant::start));
    let ended = started.and_then(|()| command.execute());
    attendant::leave_terminal();
    tidelock_untrusted::drafts::remove_and_exit(|| ended.unwrap_or_else(Error::conclude) as i32)
}
