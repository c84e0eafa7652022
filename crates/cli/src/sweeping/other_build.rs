//! Hands a command over to the version of Tidelock that a store has kept.

use std::ffi::{OsStr, OsString};
use std::os::unix::process::CommandExt;
use std::process::Command;

use tidelock_inputs::Hash;
use tidelock_sweep::Sweep;

use super::{StoreAddress, default_cache};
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

/// Returns the word `--name=value`.
pub fn option(name: &str, value: impl AsRef<OsStr>) -> OsString {
    OsString::from_iter([format!("--{name}=").as_ref(), value.as_ref()])
}

impl OtherBuild {
    pub fn is_allowed(self) -> bool {
        self.allow_build.is_some()
    }

    /// Returns if this is the sweep's version. Otherwise that version takes over this process, as `command` on the store at
    /// `address`. It may lack our short options and defaults, so it gets `options`, and not what the user has typed.
    pub async fn become_version_of(
        self,
        sweep: &Sweep,
        command: &str,
        address: &StoreAddress,
        mut options: Vec<OsString>,
    ) -> Result<()> {
        let folder = default_cache()?.join("builds");
        let Some(program) =
            sweep.other_build(tidelock_runner::version(), self.allow_build, &folder).await?
        else {
            return Ok(());
        };
        options.extend(self.allow_build.map(|hash| option("allow-build", hash.to_string())));
        options.extend(address.fleet.iter().map(|plan| option("fleet", plan)));
        let cause = Command::new(&program)
            .arg0("tidelock")
            .arg(command)
            .args(options)
            .args(["--", &address.store])
            .exec();
        Err(Error::new(Exit::NoResult, format_args!("can't run {}: {cause}", program.display())))
    }
}
