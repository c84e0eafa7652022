//! An *order* is what a guest asks of other hosts: to suffer a fault, to get ready or to run a command.
//!
//! A guest writes it as text. The scenario's own parser makes an [`Order`] of that, so a host needs no
//! parser, and the result depends on nothing but the [`Request`]. The host's supervisor then sends each
//! [`Task`] in a notice, and gets an [`Outcome`] in another.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::record::Status;
use crate::world::HostFault;
use crate::{HostId, Instant, Span};

/// The longest text of an order.
pub const MAX_BYTES: usize = 32 << 10;
/// The command by which a workload for Antithesis asks for so many seconds without faults.
pub const STOP_FAULTS: &str = "/dev/tidelock/stop_faults";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Request<'a> {
    /// The host's [`roster`](crate::world::HostPlan::roster).
    pub roster: &'a str,
    /// Decides what is drawn from the order's ranges, and which hosts it picks.
    pub seed: u64,
    /// A line of YAML, or the words of a command line with a NUL before each.
    pub text: &'a str,
}

/// An order, or why it is refused.
pub type Reading = Result<Order, String>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// Each begins when all tasks of the one before are done.
    pub steps: Vec<Vec<(HostId, Task)>>,
    /// The hosts that the reply names.
    pub hosts: Vec<HostId>,
    /// Whether the guest can't know those, so that the command is to print them.
    pub prints_hosts: bool,
    /// A command's words, or the patterns of a fault's files, with a NUL after each.
    pub words: String,
    /// For an upgrade that the scenario lists, the start of the quiet period. No step begins from then on.
    pub over_by: Option<Instant>,
}

/// `process` is a place in the plan of the host that gets the task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    Strike {
        fault: HostFault,
        lasts: Option<Span>,
    },
    AwaitReady {
        process: u32,
        timeout: Option<Span>,
    },
    Run {
        process: u32,
        timeout: Option<Span>,
    },
    /// As `AwaitReady`, but it doesn't wait for a step that has never yet got to its end, and
    /// misses a process that no version starts again.
    AwaitUpgraded {
        process: u32,
        timeout: Option<Span>,
    },
    /// As `Run`, but the command belongs to the process's service, and its failure fails the run.
    Exec {
        process: u32,
        timeout: Option<Span>,
    },
    /// Kills the commands with the same words that the same host has ordered by `Exec`.
    Interrupt {
        process: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "OrderOutcome")]
pub enum Outcome {
    Done,
    /// The command has ended.
    Ended(Status),
    TimedOut,
    /// The host had no power for the command, or has lost it.
    HostDown,
    /// The process has ended for good, and is not ready.
    NeverReady,
    TooMuchOutput,
    /// The fault has found no process, connection or file to strike.
    Missed,
}

impl<'a> Request<'a> {
    /// Has `ask` take the encoded request to [`Self::serve`], and bring back what that returns.
    pub fn ask(&self, ask: impl FnOnce(&[u8]) -> Vec<u8>) -> Option<Reading> {
        let request = postcard::to_allocvec(self).expect("a request is plain data");
        postcard::from_bytes(&ask(&request)).ok()
    }

    /// Returns the encoded answer to an encoded request, unless that is damaged.
    pub fn serve(bytes: &'a [u8], read: impl FnOnce(Self) -> Reading) -> Option<Vec<u8>> {
        postcard::to_allocvec(&read(postcard::from_bytes(bytes).ok()?)).ok()
    }
}
