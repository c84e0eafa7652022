//! A point of a run from which a hunt could branch.

use serde::{Deserialize, Serialize};
use tidelock_protocol::{HostId, Instant};

/// The first time that a run printed a kind of line, or found an assertion true, or false.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// A hash of the line's words, or of the assertion's message and result.
    pub kind: u32,
    pub at: Instant,
    pub host: HostId,
}
