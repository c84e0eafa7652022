use std::ffi::OsString;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tidelock_debug::{History, Moment, SeekTarget};
use tidelock_protocol::Instant;
use tidelock_runner::Alone;
use tidelock_trace::Durability;

use crate::arguments::instant;
use crate::attempt::RunOptions;
use crate::error::{Error, Exit, Result};
use crate::original::{capture, open, require_recorded};

/// Put gdb on a process of a stored run, at a virtual time
#[derive(clap::Args)]
#[command(after_help = "\
The host is replayed alone. Virtual time stands still while you look, and nothing can be changed.
In gdb, `when` shows the time, and `goto TIME`, `go-back SPAN` and `goto-event N` go to another.
Exits with 0 if gdb does, and otherwise with 1.

Examples:
  tidelock debug run41 --host relay7 --at 12.5s
  tidelock debug run41 --host relay7 --at 12.5s -- -batch -ex 'thread apply all backtrace'")]
pub struct Debug {
    /// A run's folder, or a bundle
    run: PathBuf,
    /// The host that the process is on
    #[arg(long, value_name = "NAME")]
    host: String,
    /// Stop at this virtual time [default: the process's first instruction]
    #[arg(long, value_name = "TIME", value_parser = instant)]
    at: Option<Instant>,
    /// Stop just before this trace record of the host: "record" in `trace syscalls --json`
    #[arg(long, value_name = "N", conflicts_with = "at")]
    event: Option<u64>,
    /// A pid or a program's name [default: the event's, or the oldest at that time]
    #[arg(long, value_name = "PROCESS")]
    process: Option<String>,
    /// The debugger to start, such as rust-gdb
    #[arg(long, value_name = "PROGRAM", default_value = "gdb")]
    gdb: PathBuf,
    // Internal: off for people, and given by the gdb that `debug` starts, so never turn it on by
    // hand. No gain to measure. See journal/debugging.md.
    /// Speak gdb's remote protocol on stdin and stdout. This is what gdb starts
    #[arg(long, hide = true)]
    serve: bool,
    /// For `go-back` in gdb
    #[arg(long, hide = true, value_parser = instant, requires = "serve")]
    back: Option<Instant>,
    /// More arguments for gdb
    #[arg(last = true, value_name = "GDB_ARGUMENTS")]
    arguments: Vec<OsString>,
    #[command(flatten)]
    run_options: RunOptions,
}

impl Debug {
    pub fn execute(self) -> Result<Exit> {
        let original = open(&self.run)?;
        let options = self.run_options.options_for_repeat(Durability::Scratch);
        let mut alone = Alone::new(&original, &self.host, Instant::NEVER, options)?;
        require_recorded(original.manifest(), Some(alone.name()))?;
        alone.checks_captures = !self.serve;
        if original.trace().is_none() {
            // Only a whole replay can then tell what the host did.
            capture(&alone, Instant::NEVER..Instant::NEVER)?;
        }
        let moment = self.at.map(Moment::Time).or(self.event.map(Moment::Event));
        let wish = SeekTarget { moment: moment.unwrap_or(Moment::Start), process: self.process };
        if self.serve {
            let back = self.back.map(|span| span - Instant::ZERO);
            tidelock_debug::serve(&alone, wish, back, |time| instant(time).ok())?;
            return Ok(Exit::Passed);
        }
        let history = History::read(&alone)?;
        capture(&alone, tidelock_debug::capture_for(history.time_of(&alone, &wish)?))?;
        // Ctrl-C is for gdb alone.
        signal_hook::flag::register(SIGINT, Arc::default())?;
        let is_cancelled = Arc::new(AtomicBool::new(false));
        for signal in [SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, is_cancelled.clone())?;
        }
        let (gdb, arguments) = (&self.gdb, &self.arguments);
        let status = tidelock_debug::run_gdb(
            gdb,
            &self.run,
            &alone,
            &history,
            &wish,
            arguments,
            &is_cancelled,
        )?;
        Ok(if status.success() { Exit::Passed } else { Exit::Failed })
    }
}

impl From<tidelock_debug::Error> for Error {
    fn from(error: tidelock_debug::Error) -> Self {
        use tidelock_debug::Error as Debug;
        match error {
            Debug::Runner(error) => error.into(),
            Debug::Nowhere(_) => Self::new(Exit::BadInput, error),
            Debug::System { ref cause, .. } if cause.kind() == ErrorKind::NotFound => {
                Self::new(Exit::NoResult, error).help("install gdb, or name it with --gdb")
            }
            _ => Self::new(Exit::NoResult, error),
        }
    }
}
