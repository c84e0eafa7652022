use clap_complete::Shell;

use crate::error::{Exit, Result};
use crate::output;

/// Print a script that makes a shell complete these commands
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  source <(tidelock completions bash)
  tidelock completions fish > ~/.config/fish/completions/tidelock.fish")]
pub struct Completions {
    shell: Shell,
}

impl Completions {
    pub fn execute(self) -> Result<Exit> {
        let mut script = Vec::new();
        clap_complete::generate(
            self.shell,
            &mut crate::usage::public_parser(),
            "tidelock",
            &mut script,
        );
        output::conclude(Exit::Passed, String::from_utf8_lossy(&script).trim_end())
    }
}
