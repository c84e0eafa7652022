//! What the commands for sweeps share: the runtime, a worker's options, and how seeds are shown.

mod address;
pub mod answer;
mod junit;
pub mod known;
#[cfg(feature = "fleet")]
pub mod metrics;
pub mod other_build;
mod session;
pub mod triage;

use std::future::Future;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::task::Poll;

use futures_util::{Stream, StreamExt, stream};
use tidelock_sweep::{PackMode, Parallelism};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

pub use tidelock_hunt::{findings, tested};

pub use self::address::StoreAddress;
pub use self::junit::{Junit, Runs};
pub use self::known::KnownFailures;
pub use self::other_build::OtherBuild;
pub use self::session::{Session, SessionOptions};
use crate::attempt::PackOptions;
use crate::checkers::Checkers;
use crate::error::{Error, Exit, Result};

pub const VARIABLES: &str = "\
Environment:
  AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION
  AWS_ENDPOINT      the S3 store's address, or several to fail over between, with commas
  SSL_CERT_FILE     the certificate authority of that store";

const REPAIR_ADVICE: &str = "`tidelock sweep SCENARIO --verify` repairs what can be computed again";

#[derive(Clone, Copy, clap::Args)]
pub struct WorkerOptions {
    /// The most seeds to run at once on this machine, and without --workers the most processors to use
    /// [default: all]
    #[arg(long, short, value_name = "N", value_parser = crate::arguments::parallelism)]
    jobs: Option<NonZeroUsize>,
    /// Threads that run the hosts of each seed [default: one, or more if processors would be idle]
    #[arg(long, value_name = "N", value_parser = crate::arguments::parallelism)]
    workers: Option<NonZeroUsize>,
    #[command(flatten)]
    packing: PackOptions,
    #[command(flatten)]
    pub checkers: Checkers,
}

impl WorkerOptions {
    pub fn jobs(&self) -> usize {
        let processors = std::thread::available_parallelism().map_or(1, usize::from);
        self.jobs.map_or((processors / self.workers.map_or(1, usize::from)).max(1), usize::from)
    }

    pub fn parallelism(&self) -> Parallelism {
        Parallelism { jobs: self.jobs(), workers: self.workers.map(usize::from) }
    }

    pub fn pack_mode(&self) -> PackMode {
        self.packing.mode_or(PackMode::Auto)
    }
}

pub fn default_cache() -> Result<PathBuf> {
    tidelock_runner::work_cache().map_err(|cause| {
        Error::new(Exit::NoResult, format_args!("can't make a cache: {cause}"))
            .help("set XDG_CACHE_HOME to a folder of your own")
    })
}

/// Runs `task` to its end. On a signal it is dropped, which ends what it has started, and this
/// gives `None`.
pub fn until_signal<T>(task: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let _heeding = crate::attendant::heed();
    block_on(async {
        let mut signals = signals()?;
        tokio::select! {
            done = task => done.map(Some),
            _ = signals.next() => Ok(None),
        }
    })
}

/// Catches Ctrl-C and SIGTERM from now on. The stream has an item for each.
pub fn signals() -> Result<impl Stream<Item = ()> + Unpin> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(stream::poll_fn(move |context| match interrupt.poll_recv(context) {
        Poll::Pending => terminate.poll_recv(context),
        received => received,
    }))
}

/// Leaves signals as they are.
pub fn block_on<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let build =
        || tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    // Tokio panics if it can't start a thread.
    let runtime = std::panic::catch_unwind(build).map_err(|_| Error::no_thread("see above"))??;
    let ended = runtime.block_on(task);
    runtime.shutdown_timeout(std::time::Duration::from_secs(2));
    ended
}

/// For work that the same command would go on with.
pub fn until_interrupted<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let task = async {
        crate::attendant::dismiss();
        task.await
    };
    until_signal(task)?.ok_or_else(|| {
        Error::new(Exit::NoResult, "interrupted").help("the same command goes on from here")
    })
}

/// From now on warnings go to stderr, unless there is a log already. One may be that a fleet's
/// ledger had gone back.
pub fn log_warnings() {
    let lines = tracing_subscriber::fmt::layer().without_time().with_target(false);
    let ours = Targets::new().with_target("tidelock", LevelFilter::WARN);
    tracing_subscriber::registry()
        .with(lines.with_writer(std::io::stderr))
        .with(ours)
        .try_init()
        .ok();
}

/// Prints the `refusal` for which runs were left out. What the others found stands, but they make no pass.
pub fn unless_refused(exit: Exit, refusal: Option<tidelock_sweep::Error>) -> Exit {
    let refused = refusal.map(|it| Error::from(it).report());
    refused.filter(|_| exit == Exit::Passed).unwrap_or(exit)
}

impl From<tidelock_sweep::Error> for Error {
    fn from(error: tidelock_sweep::Error) -> Self {
        use tidelock_sweep::Error as Sweep;
        match error {
            Sweep::Refused { problem, help } | Sweep::Unasked { problem, help } => {
                Self::new(Exit::BadInput, problem).help(help)
            }
            Sweep::Denied(_) => Self::new(Exit::BadInput, error),
            Sweep::Split(_) => Self::new(Exit::Failed, error).help("sweep into another store"),
            Sweep::SplitName(_) => Self::new(Exit::Failed, error).help("give one of those names"),
            Sweep::GoneBack { .. } => Self::new(Exit::Failed, error).help(
                "restore a later copy, or sweep those seeds again; `tidelock sweep --verify` accepts the store as it is",
            ),
            Sweep::Diverged(_) => Self::new(Exit::Failed, error),
            Sweep::Input(error) => tidelock_runner::Error::from(error).into(),
            Sweep::Scenario(error) => tidelock_runner::Error::from(error).into(),
            Sweep::Trace(error) => tidelock_runner::Error::from(error).into(),
            Sweep::Simulator(error) => match error.downcast::<tidelock_runner::Error>() {
                Ok(error) => (*error).into(),
                Err(error) => Self::new(Exit::NoResult, error),
            },
            // What is only missing may lie on a node that has just gone away.
            Sweep::Damaged(_) => Self::new(Exit::Failed, error).help(REPAIR_ADVICE),
            Sweep::Missing(_) => Self::new(Exit::NoResult, error).help(REPAIR_ADVICE),
            _ => Self::new(Exit::NoResult, error),
        }
    }
}
