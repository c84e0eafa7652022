use std::path::PathBuf;
use std::sync::LazyLock;

use tidelock_inputs::Source;
use tidelock_protocol::Instant;
use tidelock_protocol::lower::linker;
use tidelock_protocol::record::Status;
use tidelock_protocol::shell::Ending;
use tidelock_runner::{Original, ShellCommand, ShellEnd, source_of};
use tidelock_sweep::CopiedInputs;
use tidelock_trace::Durability;
use tidelock_untrusted::drafts;

use crate::arguments::instant;
use crate::attempt::{self, RunOptions};
use crate::error::{Error, Exit, Result};
use crate::original::{open, require_recorded, single_out};
use crate::own_files::SYSTEM_FOLDERS;
use crate::provenance;
use crate::terminal::Streams;

const DEFAULT_SCRIPT: &str = r#"export PS1="$1\\$ "
command -v bash >/dev/null && exec bash --norc
exec sh"#;
/// All that installed programs need in order to start. `awk` and `nc` are links through `/etc/alternatives`.
static SOFTWARE: LazyLock<Vec<&str>> = LazyLock::new(|| {
    [&SYSTEM_FOLDERS[..], &["/etc/alternatives", linker::CACHE, linker::PLACES]].concat()
});
/// What a shell adds to the number of a fatal signal.
const SIGNALLED: i32 = 128;

/// Open a shell, or run a command, on a host of a stored run at a virtual time
#[derive(clap::Args)]
#[command(after_help = "\
All hosts run again up to that time, in a copy that is then thrown away. Time moves while a command
runs, and stands still at the prompt. Ctrl-] leaves at once. Exits with the command's status.

Examples:
  tidelock shell run41 --host db1 --at 100s
  tidelock shell run41 --host db1 --at 100s -- redis-cli -h db2 info replication")]
pub struct Shell {
    /// A run's folder, or a bundle
    run: PathBuf,
    /// The host to run it on
    #[arg(long, value_name = "NAME")]
    host: String,
    /// Start when everything before this virtual time has happened
    #[arg(long, value_name = "TIME", value_parser = instant)]
    at: Instant,
    // Shows all users' files and sockets. Off because clients such as `psql` go by the user's name. Turn it
    // on where a host has several users. See journal/shell.md.
    /// Be the host's root [default: the user of its first process]
    #[arg(long)]
    root: bool,
    // Lets the command use the scenario's folder and images. Off because a stranger's scenario may name any
    // file of the user's. Turn it on for a run of your own sweep. See journal/shell.md.
    /// Show guests all that `run` would, although the run was not made by `run` here
    #[arg(long)]
    allow_files: bool,
    /// A program and its arguments [default: bash, or else sh]
    #[arg(last = true, value_name = "COMMAND")]
    command: Vec<String>,
    #[command(flatten)]
    run_options: RunOptions,
}

impl Shell {
    pub fn execute(self) -> Result<Exit> {
        let original = open(&self.run)?;
        require_recorded(original.manifest(), None)?;
        let original = Original { source: self.files_for(&original)?, ..original };
        let streams = Streams::new()?;
        let shell =
            tidelock_runner::Shell::new(&original, &self.host, self.at, self.command(&streams))?;
        if original.trace().is_none() {
            // There is only a digest to check the past by. The capture remembers that it has held.
            single_out(&original, &self.host, Instant::NEVER, &self.run_options)?;
        }
        let options = self.run_options.options_for_repeat(Durability::Scratch);
        let end = attempt::watched(shell.at, |watch| shell.run(&streams, options, watch));
        let status = match (streams.close()?, end) {
            (Some(signal), _) => SIGNALLED + signal,
            (None, end) => self.status_of(end?)?,
        };
        drafts::remove_and_exit(|| status)
    }

    fn command(&self, streams: &Streams) -> ShellCommand {
        let arguments = match self.command.is_empty() {
            true => ["sh", "-c", DEFAULT_SCRIPT, "sh", &self.host].map(String::from).into(),
            false => self.command.clone(),
        };
        let variables = Vec::from_iter(streams.is_terminal.then(|| "TERM=xterm".into()));
        ShellCommand { arguments, variables, is_root: self.root }
    }

    /// The run's own inputs come first. A stranger's run gets nothing more of this machine than its installed software.
    fn files_for(&self, original: &Original) -> Result<Source> {
        let (manifest, scenario) = (original.manifest(), &original.recipe.scenario);
        let own = match self.allow_files {
            true => Some(source_of(scenario)?),
            false => provenance::is_own(manifest).then(|| source_of(scenario).ok()).flatten(),
        };
        let here = own.unwrap_or_else(|| Source::machine().only_installed(&SOFTWARE));
        let stored = provenance::copied(manifest).map(CopiedInputs::into_source);
        let all = stored.into_iter().chain([here]).fold(original.source.clone(), Source::or);
        Ok(all.or_missing(&original.recipe.inputs))
    }

    fn status_of(&self, end: ShellEnd) -> Result<i32> {
        match end {
            ShellEnd::Command(Ending::With(Status::Exited(code))) => Ok(code.into()),
            ShellEnd::Command(Ending::With(Status::Signalled(signal))) => {
                Ok(SIGNALLED + i32::from(signal))
            }
            ShellEnd::Command(Ending::With(Status::Running)) => {
                Err(Error::new(Exit::NoResult, "the command has not ended"))
            }
            ShellEnd::Command(Ending::NoPower(at)) => {
                Err(Error::new(Exit::NoResult, format_args!("{} has no power at {at}", self.host))
                    .help("`tidelock trace faults` shows when it has"))
            }
            ShellEnd::Stopped(text) => Err(Error::new(Exit::Stopped, text)),
        }
    }
}
