//! What a worker needs in order to turn a seed into a run.

mod child;
mod serve;

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use tidelock_inputs::{ContentFolder, Listing};

pub use self::child::{CHILD_COMMAND, ChildProcess};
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
    /// Whether it may use every processor.
    pub is_alone: bool,
    /// Whether it must be the first run of its process, so that no earlier one can bear on it.
    pub is_cold: bool,
    /// A rerun translates all generated code, which checks the scan that let the first run do without.
    pub is_rerun: bool,
    pub skips_checkers: bool,
    /// Whether light hosts may share real processes.
    pub packs: bool,
    pub out: PathBuf,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Ending {
    /// The run is at `out`.
    Ran,
    Unrecorded(InputRequest),
    /// Other runs needed its memory or its process ids.
    GaveWay,
    Failed(String),
    /// It failed for want of something that another machine may have.
    Unfit(String),
}
