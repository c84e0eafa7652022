//! What a worker needs in order to turn a seed into a run.

mod child;
mod lack;
mod serve;
mod snapshots;

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use tidelock_inputs::{ContentFolder, Listing};
use tidelock_protocol::Instant;
use tidelock_runner::PackMode;

pub use self::child::{CHILD_ROLE, ChildProcess};
pub use self::lack::Lack;
pub use self::serve::serve_parent;
use crate::admission::JobSlot;
use crate::{Definition, InputRequest, RunName};

#[async_trait]
pub trait Simulator: Send + Sync {
    /// Dropping the future ends the run.
    async fn run(&self, spec: &RunSpec, slot: &JobSlot) -> Ending;
}

#[derive(Serialize, Deserialize)]
pub struct RunSpec {
    #[serde(skip)]
    pub definition: Arc<Definition>,
    #[serde(skip)]
    pub listing: Arc<Listing>,
    /// A folder with all that those two name.
    pub contents: ContentFolder,
    /// Where the scenario is, if it is on this machine.
    pub origin: Option<PathBuf>,
    /// Whether this machine may then answer what the listing can't.
    pub sees_origin: bool,
    pub run: RunName,
    pub width: Width,
    pub manner: Manner,
    /// How many hosts of a packed run may have real processes.
    pub max_unpacked_hosts: u64,
    pub skips_checkers: bool,
    /// A trial is cut short here.
    pub until: Instant,
    pub out: PathBuf,
}

/// How many workers a run has.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Width {
    Exactly(usize),
    /// Fewer if it has fewer hosts, or if other commands' runs have claimed the processors.
    UpTo(usize),
}

/// How a run is made. The default is the reference: in real processes, with its whole trace.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Manner {
    /// Whether it must be the first run of its process, and start from time zero, so that no earlier run can bear on it.
    pub is_cold: bool,
    /// Whether an earlier try has had no result. A lost bet may have killed its process, so this one makes none.
    pub is_second_try: bool,
    pub pack_mode: PackMode,
    pub keep: Keep,
    /// Whether a screen is a hunt's, and so lists its moments, and may skip the disk's controls.
    pub is_hunted: bool,
    /// Whether the user is told if a fork or `--screen` would pay.
    pub gives_advice: bool,
}

/// What a run leaves in its folder. One that leaves no trace is a screen.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keep {
    #[default]
    Trace,
    /// With the verdict, and the hosts' files.
    Digest,
    Verdict,
}

impl Width {
    fn most(self) -> usize {
        let (Self::Exactly(workers) | Self::UpTo(workers)) = self;
        workers
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Ending {
    /// The run is at `out`.
    Ran,
    Unrecorded(InputRequest),
    /// It is packed, and yet so many of its hosts need real processes. It has started none.
    NeedsProcesses(u64),
    /// Other runs needed its memory or its process ids, or it is to begin again on more workers.
    GaveWay,
    Failed(String),
    /// It failed for want of something that another machine may have.
    Unfit(Lack, String),
}

pub(crate) fn of_run(error: tidelock_runner::Error) -> crate::Error {
    match error {
        tidelock_runner::Error::Input(error) => error.into(),
        tidelock_runner::Error::Scenario(error) => error.into(),
        tidelock_runner::Error::Trace(error) => error.into(),
        error => crate::Error::Simulator(error.into()),
    }
}
