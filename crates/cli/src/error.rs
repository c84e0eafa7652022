//! How a command ends. One that reaches an answer returns its [`Exit`], even if the answer is bad
//! news. One that can't returns an [`Error`], which says why and what to do.

use std::fmt::Display;
use std::io::{self, Write};

use anstyle::{AnsiColor, Style};
use tidelock_hunt::Status;
use tidelock_untrusted::Escaped;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Passed = 0,
    /// A final state, a check, a seed, a comparison or a checksum.
    Failed = 1,
    /// Nothing was run or overwritten.
    BadInput = 2,
    /// By a named error, such as `UnsupportedSyscall`.
    Stopped = 3,
    /// This machine failed, or we gave up.
    NoResult = 4,
}

impl From<Status> for Exit {
    fn from(status: Status) -> Self {
        match status {
            Status::Passed => Self::Passed,
            Status::Failed => Self::Failed,
            Status::Stopped => Self::Stopped,
            Status::NoResult => Self::NoResult,
        }
    }
}

#[derive(Debug)]
pub struct Error {
    pub exit: Exit,
    message: String,
    help: Option<String>,
    is_closed_pipe: bool,
}

impl Error {
    pub fn new(exit: Exit, message: impl Display) -> Self {
        Self {
            exit,
            message: Escaped::message(message).to_string(),
            help: None,
            is_closed_pipe: false,
        }
    }

    /// With all its causes.
    pub fn caused_by(exit: Exit, error: &dyn std::error::Error) -> Self {
        let chain = std::iter::successors(Some(error), |error| error.source());
        Self::new(exit, chain.map(ToString::to_string).collect::<Vec<_>>().join(": "))
    }

    pub fn no_thread(cause: impl Display) -> Self {
        Self::new(Exit::NoResult, format_args!("can't start a thread: {cause}"))
            .help("end some processes, or raise `ulimit -u` or kernel.pid_max")
    }

    pub fn help(self, help: impl Display) -> Self {
        Self { help: Some(help.to_string()), ..self }
    }

    pub fn message(&self) -> &str {
        &self.message
    }

    /// Whether the reader of the command's output has gone.
    pub fn is_closed_pipe(&self) -> bool {
        self.is_closed_pipe
    }

    /// For the error that ends the command.
    pub fn conclude(self) -> Exit {
        crate::json::conclude_with_error(self.exit, &self.message, self.help.as_deref());
        self.report()
    }

    /// Prints it to stderr.
    pub fn report(self) -> Exit {
        const ERROR: Style = AnsiColor::Red.on_default().bold();
        const HELP: Style = AnsiColor::Cyan.on_default().bold();
        let help =
            self.help.map(|help| format!("  {HELP}help:{HELP:#} {}\n", Escaped::message(help)));
        let (message, help) = (self.message, help.unwrap_or_default());
        // With stderr gone, the exit status is all that can be said.
        write!(anstream::stderr(), "{ERROR}error:{ERROR:#} {message}\n{help}").ok();
        self.exit
    }
}

/// For writing the command's output.
impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self {
            is_closed_pipe: error.kind() == io::ErrorKind::BrokenPipe,
            ..Self::new(Exit::NoResult, format_args!("can't write the output: {error}"))
        }
    }
}

impl From<tidelock_trace::Error> for Error {
    fn from(error: tidelock_trace::Error) -> Self {
        use tidelock_trace::Error as Trace;
        let (exit, help) = match error {
            Trace::Output(error) => return error.into(),
            Trace::Io { .. } => return Self::caused_by(Exit::NoResult, &error),
            Trace::Damaged { .. } | Trace::Diverged { .. } => {
                return Self::caused_by(Exit::Failed, &error);
            }
            Trace::Exists(_) => (Exit::BadInput, "Tidelock never overwrites; choose another --out"),
            Trace::NotARun(ref path) if path.is_file() => (
                Exit::BadInput,
                "give a run's folder; `tidelock replay --out` makes one of a bundle",
            ),
            Trace::NotARun(_) => (Exit::BadInput, "give the folder that holds manifest.json"),
            Trace::DigestOnly => (
                Exit::BadInput,
                "`tidelock replay RUN --out RUN2` runs it again, and stores the trace",
            ),
            Trace::Interrupted(_) => (
                Exit::NoResult,
                "`trace` and `report` read it; for a result, run its scenario again",
            ),
            Trace::Format(_) | Trace::OtherBuild(_) => {
                (Exit::BadInput, "use the version that its manifest.json names")
            }
            Trace::Unknown { .. } => (Exit::BadInput, "its manifest.json lists hosts and files"),
        };
        Self::caused_by(exit, &error).help(help)
    }
}

impl From<tidelock_scenario::Error> for Error {
    fn from(error: tidelock_scenario::Error) -> Self {
        Self::new(Exit::BadInput, error)
    }
}

impl From<tidelock_inputs::Error> for Error {
    fn from(error: tidelock_inputs::Error) -> Self {
        Self::new(if error.is_bad_input() { Exit::BadInput } else { Exit::NoResult }, error)
    }
}

impl From<tidelock_runner::Error> for Error {
    fn from(error: tidelock_runner::Error) -> Self {
        use tidelock_runner::Error as Runner;
        match error {
            Runner::Scenario(error) => error.into(),
            Runner::Input(error) => error.into(),
            Runner::Trace(error) => error.into(),
            Runner::Recipe(_) | Runner::NoChecker(_) | Runner::BadShell(_) => {
                Self::new(Exit::BadInput, error)
            }
            Runner::Diverged(_) => Self::new(Exit::Failed, error)
                .help("a replay of the whole run shows the first event that differs"),
            _ => Self::caused_by(Exit::NoResult, &error)
                .help("there is no result; nothing was stored"),
        }
    }
}
