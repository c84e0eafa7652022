//! Hands a command over to the version of Tidelock that a store has kept.

use std::os::unix::process::CommandExt;
use std::process::Command;

use tidelock_inputs::Hash;
use tidelock_sweep::Sweep;

use super::default_cache;
use crate::error::{Error, Exit, Result};

#[derive(Clone, Copy, clap::Args)]
pub struct OtherBuild {
    // Lets any version deal with the expired traces of any other. Off because a stranger's binary can
    // do whatever you can. Turn it on if you trust all who can write to the store. See
    // journal/expiry.md.
    /// If expiry needs the sweep's own version of Tidelock, run the stored binary that has this hash
    #[arg(long, value_name = "HASH")]
    allow_build: Option<Hash>,
}

impl OtherBuild {
    pub fn is_allowed(self) -> bool {
        self.allow_build.is_some()
    }

    /// Returns if this is the sweep's version. Otherwise that version takes over this process, with its arguments.
    pub async fn become_version_of(self, sweep: &Sweep) -> Result<()> {
        let folder = default_cache()?.join("builds");
        let Some(program) =
            sweep.other_build(tidelock_runner::version(), self.allow_build, &folder).await?
        else {
            return Ok(());
        };
        // Earlier versions lack that option, and `--allow-build` implies it.
        let arguments = std::env::args_os().skip(1).filter(|word| word != "--allow-guests");
        let cause = Command::new(&program).arg0("tidelock").args(arguments).exec();
        Err(Error::new(Exit::NoResult, format_args!("can't run {}: {cause}", program.display())))
    }
}
