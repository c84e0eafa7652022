//! Breaks a whole fleet while clients use it, and judges what they were told: see `tests/promises`.

use anyhow::Result;
use xshell::{Shell, cmd};
use xtask::setup::{build_release, install_packages};

#[derive(clap::Args)]
pub struct Promises {
    /// The seed of the faults, for how many seconds they last, and options of `check.py`
    #[arg(default_values = ["1", "600"], allow_hyphen_values = true, trailing_var_arg = true)]
    arguments: Vec<String>,
}

impl Promises {
    pub fn run(self, shell: &Shell) -> Result<()> {
        install_packages(shell)?;
        let tidelock = build_release()?;
        let arguments = self.arguments;
        Ok(cmd!(shell, "tests/promises/check.py {tidelock} {arguments...}").run()?)
    }
}
