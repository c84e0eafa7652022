//! One attempt at a run: resolves a scenario for a seed, has the engine run it into a trace,
//! judges the result, and publishes it with all that is needed to run it again.

mod addresses;
mod advice;
mod alone;
mod arrivals;
mod attempt;
mod bundle;
mod cause;
mod checks;
pub mod children;
mod claims;
mod contract;
mod controls;
mod costs;
mod coverage;
mod endings;
mod evidence;
mod excerpt;
mod files;
mod findings;
mod full_disk;
mod functions;
mod interruption;
mod listed_faults;
pub mod measures;
mod memo_file;
mod metering;
mod moments;
mod named_targets;
mod old_address;
mod options;
mod packing;
mod passages;
mod payloads;
mod plan;
mod prepare;
mod profile;
mod readiness;
mod recipe;
mod recoveries;
mod repeat;
mod service;
mod shell;
mod simulator;
mod snapshots;
mod strikes;
mod struck;
mod test_commands;
mod transcript;
mod verdict;
mod warm_state;

use std::path::PathBuf;
use std::sync::LazyLock;

pub use crate::addresses::hosts_at_addresses_in;
pub use crate::advice::{Pace, Saving, screens_pay};
pub use crate::alone::{Alone, Kept, Original};
pub use crate::attempt::{Attempt, Finished};
pub use crate::bundle::Bundled;
pub use crate::checks::assertions::assertion_of;
pub use crate::checks::history::read as read_history;
pub use crate::checks::is_about_input;
pub use crate::checks::room as checkers_room;
pub use crate::claims::false_claim;
pub use crate::costs::{cost_of, packing_pays};
pub use crate::coverage::CoverageRunner;
pub use crate::excerpt::Recording;
pub use crate::files::{source_in, source_of};
pub use crate::interruption::Interruption;
pub use crate::listed_faults::{fault_of_claim, finds_target};
pub use crate::moments::{MAX_MOMENTS, Moment, attached_moments, moments_of};
pub use crate::options::Options;
pub use crate::packing::PackMode;
pub use crate::payloads::{replayed_payloads, stored_payloads};
pub use crate::profile::{Activity, Cost, Profile, own_cpu};
pub use crate::readiness::Readiness;
pub use crate::recipe::Recipe;
pub use crate::shell::{Shell, ShellCommand, ShellEnd, User};
pub use crate::simulator::Onlooker;
pub use crate::snapshots::{Snapshots, snapshot_cache};
pub use crate::strikes::strikes_of;
pub use crate::struck::{faults_of_link, first_strikes};
pub use crate::verdict::MISSED_FAULT;
pub use crate::warm_state::WarmState;
use tidelock_inputs::cache;
pub use tidelock_inputs::cache::{make_hidden_folder, user_cache, work_cache};

/// Runs of different versions need not agree.
pub fn version() -> &'static str {
    tidelock_engine::Build::get().version
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Scenario(#[from] tidelock_scenario::Error),
    #[error(transparent)]
    Input(#[from] tidelock_inputs::Error),
    #[error(transparent)]
    Trace(#[from] tidelock_trace::Error),
    #[error(transparent)]
    Engine(tidelock_engine::Error),
    #[error("the run doesn't say how it was made: {0}")]
    Recipe(String),
    #[error("can't keep the host's packets in the cache: {0}")]
    Cache(std::io::Error),
    #[error("can't take the files that `prepare` makes: {0}")]
    Prepare(std::io::Error),
    #[error("can't complete {}: {cause}", path.display())]
    Completion { path: PathBuf, cause: std::io::Error },
    #[error("{0} didn't do what it did in the stored run")]
    Diverged(String),
    #[error("{0}")]
    BadShell(String),
    #[error("the checker {0} doesn't exist, or isn't executable")]
    NoChecker(PathBuf),
    #[error("the checker {program} gave no answer: {cause}")]
    Checker { program: PathBuf, cause: std::io::Error },
    #[error("this processor lacks {}, which guests are promised; use another machine", .0.join(", "))]
    Processor(Vec<&'static str>),
}

impl From<tidelock_engine::Error> for Error {
    fn from(error: tidelock_engine::Error) -> Self {
        match error {
            tidelock_engine::Error::Input(error) => Self::Input(error),
            error => Self::Engine(error),
        }
    }
}

pub type Result<T> = std::result::Result<T, Error>;

pub fn check_processor() -> Result<()> {
    // In a virtual machine each `cpuid` is a trip to the hypervisor.
    static MISSING: LazyLock<Vec<&str>> = LazyLock::new(|| {
        tidelock_protocol::processor::missing_features(|leaf| {
            let answer = std::arch::x86_64::__cpuid_count(leaf, 0);
            [answer.eax, answer.ebx, answer.ecx, answer.edx]
        })
    });
    let missing = MISSING.clone();
    if missing.is_empty() { Ok(()) } else { Err(Error::Processor(missing)) }
}
