//! A page of metrics that a host's supervisor fetches from the host itself, again and again.

use alloc::string::String;

use serde::{Deserialize, Serialize};

use crate::{Instant, Span};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrape {
    /// The name of the measure that it serves.
    pub measure: String,
    /// If not, the server is at the host's own address.
    pub is_on_loopback: bool,
    pub port: u16,
    pub path: String,
    /// Only the lines of this metric are recorded.
    pub metric: String,
    pub first: Instant,
    pub last: Instant,
    /// Not zero.
    pub every: Span,
}
