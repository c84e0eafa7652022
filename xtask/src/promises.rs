//! Breaks a whole fleet while clients use it, and judges what they were told: see `tests/promises`.

use anyhow::Result;
use tidelock_tests::cargo;
use xshell::{Shell, cmd};

use crate::setup::{install_packages, run_cargo};

#[derive(clap::Args)]
pub struct Promises {
    /// The seed of the faults, for how many seconds they last, and options of `check.py`
    #[arg(default_values = ["1", "600"], allow_hyphen_values = true, trailing_var_arg = true)]
    arguments: Vec<String>,
}

impl Promises {
    pub fn run(self, shell: &Shell) -> Result<()> {
        install_packages(shell)?;
        run_cargo(cargo("build --locked --release"))?;
        let arguments = self.arguments;
        Ok(cmd!(shell, "tests/promises/check.py target/release/tidelock {arguments...}").run()?)
    }
}
