//! The project's chores. Each does all of its own set-up.

mod bench;
mod book;
mod corpus;
mod dist;
mod docs;
mod fuzz;
mod hunt;
mod known_issues;
mod pgo;
mod promises;
mod python;
mod sample;
mod setup;
mod soak;
mod test;

use anyhow::Result;
use clap::Parser;
use xshell::Shell;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Build everything, sweep the small Driftnet until it stalls, and replay that seed
    Hunt,
    /// Install what the tests need, then check formatting and lints, and run every test
    Test,
    /// Lint the Python, and check its types
    Python,
    /// Build a static binary, an archive, a Debian package and a container image, and try them out
    Dist,
    /// Write the pages of the documentation that follow from the code
    Docs,
    /// Describe the format that this build writes, and make its sample, unless that format is released
    Sample,
    /// Build the documentation as a book, in target/book
    Book,
    /// Measure the performance table of docs/performance.md
    Bench(bench::Bench),
    /// Measure what it costs to find each bug of bench/corpus, and check their controls
    Corpus(corpus::Corpus),
    /// Make the profile that guides the compiler in building the shim
    Pgo,
    /// Run the examples in pairs under different circumstances, and compare their digests
    Soak(soak::Soak),
    /// Break a fleet of keepers, shelves and workers, and check what its clients were told
    Promises(promises::Promises),
    /// Give every parser, TCP and the syscalls a million new cases of bad input each
    Fuzz(fuzz::Fuzz),
}

fn main() -> Result<()> {
    tidelock_shim_build::run_if_called_as_wrapper();
    let task = Task::parse();
    let shell = Shell::new()?;
    shell.change_dir(tidelock_tests::root());
    match task {
        Task::Hunt => hunt::hunt(&shell),
        Task::Test => test::test(&shell),
        Task::Python => python::check(&shell),
        Task::Dist => dist::dist(&shell),
        Task::Docs => docs::write(&shell),
        Task::Sample => sample::renew(&shell),
        Task::Book => book::build(&shell),
        Task::Bench(bench) => bench.run(&shell),
        Task::Corpus(corpus) => corpus.run(),
        Task::Pgo => pgo::renew(&shell),
        Task::Soak(soak) => soak.run(),
        Task::Promises(promises) => promises.run(&shell),
        Task::Fuzz(fuzz) => fuzz.run(),
    }
}
