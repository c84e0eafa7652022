//! What `explain` has found, as it is printed and kept for a run's report.

use serde::{Deserialize, Serialize};
use tidelock_protocol::Instant;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Explanation {
    pub conclusion: Conclusion,
    /// The last moment at which the run could still have gone well lies between these times. Unless
    /// that is [`Conclusion::Shown`], they are only the likeliest.
    pub turning_point: Option<[Instant; 2]>,
    /// What happened at that moment, and what led there, in order of time.
    pub steps: Vec<Step>,
    /// Time ran out in the search for the last fault that the failure needs.
    #[serde(default)]
    pub may_lack_fault: bool,
    /// Where to put a debugger. Unless a step there is needed, it is only the likeliest place.
    pub place: Option<Place>,
    pub odds: Vec<Odds>,
    /// The runs for the odds end at this time.
    pub odds_until_ns: Instant,
    pub runs: u32,
    /// So many of them had been made when the turning point was settled.
    #[serde(default)]
    pub turning_point_runs: u32,
    /// So many of those ran only an excerpt.
    #[serde(default)]
    pub excerpt_runs: u32,
    /// So many more went into the search for the last fault.
    #[serde(default)]
    pub last_fault_runs: u32,
    /// It is only the best so far, because of Ctrl-C.
    #[serde(default)]
    pub is_interrupted: bool,
    /// How many hosts the excerpt had in which the turning point was found.
    #[serde(default)]
    pub excerpt_hosts: Option<usize>,
    /// So many of those read files that the run didn't list, and were counted as going well.
    pub unconfined_runs: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conclusion {
    /// The future from the turning point goes well to its end, and those from the next instant fail.
    Shown,
    #[default]
    OutOfTime,
    /// The future from the turning point lacks the failure, but went wrong in another way.
    OtherFailure,
    /// The future from the instant after the likeliest event doesn't fail either.
    NoEvent,
    /// Every future that was tried has the failure.
    NoRescue,
    /// The run has no fault and no packet that a future could change.
    NothingToTry,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Step {
    pub at_ns: Instant,
    pub host: String,
    pub text: String,
    /// Whether a run has shown that the failure needs it. Otherwise it only went on there and then.
    pub is_needed: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Place {
    pub at_ns: Instant,
    pub host: String,
}

/// Of so many runs that got new faults and chaos from this time on, so many failed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Odds {
    pub at_ns: Instant,
    pub runs: u32,
    pub failures: u32,
}
