//! The chores that need Tidelock's own crates. `cargo xtask` builds and starts this binary.

mod bench;
mod book;
mod corpus;
mod docs;
mod fuzz;
mod known_issues;
mod pgo;
mod sample;
mod soak;

use anyhow::Result;
use clap::Parser;
use xshell::Shell;
use xtask::setup;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Chore {
    Docs,
    Sample,
    Book,
    Bench(bench::Bench),
    Corpus(corpus::Corpus),
    Pgo,
    Soak(soak::Soak),
    Fuzz(fuzz::Fuzz),
}

fn main() -> Result<()> {
    tidelock_shim_build::run_if_called_as_wrapper();
    let chore = Chore::parse();
    let shell = Shell::new()?;
    shell.change_dir(tidelock_tests::root());
    match chore {
        Chore::Docs => docs::write(&shell),
        Chore::Sample => sample::renew(&shell),
        Chore::Book => book::build(&shell),
        Chore::Bench(bench) => bench.run(&shell),
        Chore::Corpus(corpus) => corpus.run(),
        Chore::Pgo => pgo::renew(&shell),
        Chore::Soak(soak) => soak.run(),
        Chore::Fuzz(fuzz) => fuzz.run(),
    }
}
