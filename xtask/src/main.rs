//! The project's chores. Each does all of its own set-up. Those that need Tidelock's crates are in a
//! second binary, so that this one starts at once.

mod dist;
mod hunt;
mod promises;
mod python;
mod test;

use anyhow::Result;
use clap::Parser;
use tidelock_workspace::{cargo, root};
use xshell::Shell;
use xtask::setup::{build_release, run_cargo};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Build quickly, hunt for the full Driftnet's stall, and replay that seed
    Hunt,
    /// Install what the tests need, then check formatting and lints, and run every test
    Test,
    /// Lint the Python, and check its types
    Python,
    /// Build a static binary, an archive, a Debian package and a container image, and try them out
    Dist,
    /// Break a fleet of keepers, shelves and workers, and check what its clients were told
    Promises(promises::Promises),
    /// Write the pages of the documentation that follow from the code
    Docs(Chore),
    /// Describe the format that this build writes, and make its sample, unless that format is released
    Sample(Chore),
    /// Build the documentation as a book, in target/book
    Book(Chore),
    /// Measure the performance table of docs/performance.md
    Bench(Chore),
    /// Measure what it costs to find each bug of bench/corpus, and check their controls
    Corpus(Chore),
    /// Make the profile that guides the compiler in building the shim
    Pgo(Chore),
    /// Run the examples in pairs under different circumstances, and compare their digests
    Soak(Chore),
    /// Give every parser, TCP and the syscalls a million new cases of bad input each
    Fuzz(Chore),
}

/// The second binary reads these arguments, and has their help.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
struct Chore {
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    arguments: Vec<String>,
}

fn main() -> Result<()> {
    let task = Task::parse();
    let shell = Shell::new()?;
    shell.change_dir(root());
    let mut chores = cargo("run --package xtask --bin chores --");
    chores.args(std::env::args_os().skip(1));
    match task {
        Task::Hunt => hunt::hunt(&shell),
        Task::Test => test::test(&shell),
        Task::Python => python::check(&shell),
        Task::Dist => dist::dist(&shell),
        Task::Promises(promises) => promises.run(&shell),
        Task::Docs(_) | Task::Sample(_) | Task::Book(_) | Task::Pgo(_) | Task::Bench(_) => {
            run_cargo(chores)
        }
        Task::Corpus(chore) | Task::Soak(chore) | Task::Fuzz(chore) => {
            // These make thousands of runs.
            let asks_for_help = chore.arguments.iter().any(|word| word == "--help" || word == "-h");
            if !asks_for_help && std::env::var_os("TIDELOCK_BINARY").is_none() {
                chores.env("TIDELOCK_BINARY", build_release()?);
            }
            run_cargo(chores)
        }
    }
}
