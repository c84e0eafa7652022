//! What the supervisors of different hosts tell each other.
//!
//! A notice travels in an [`Envelope`] like a packet, and takes as long as one would on links with
//! no queue and no fault. So the engine's lookahead holds for it, and a host stays a function of
//! what reaches it. But it uses no bandwidth, and no partition or power cut loses it.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::order::{Outcome, Task};
use crate::record::{Dropped, Stream, in_bulk};
use crate::world::TimedFault;
use crate::world::container::{PodState, SharedChange};
use crate::{Envelope, Instant, Span};

/// Notices are numbered from here, which tells their envelopes from those of packets.
pub const FIRST_SEQUENCE: u64 = 1 << 63;
/// A run that is done ends this long after the last host has heard so.
pub const LAST_MOMENT: Span = Span::from_micros(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice<'a> {
    /// To a barrier's collector: one more of its members has got there.
    Arrive { barrier: u32 },
    /// From the collector: the processes that wait behind the barrier may start.
    Open { barrier: u32 },
    /// The times of the scenario's faults count from `origin`.
    BeginFaults { origin: Instant },
    /// A fault that was decided during the run. If its time has passed, it begins at once.
    Strike(TimedFault),
    /// The host is to stop at this time, as all the others do.
    EndRun { at: Instant, reason: EndReason },
    /// The sender's packet with this number, which is still to arrive, was lost on its uplink. This
    /// notice takes as long as that packet's own path does, so that it comes first.
    Recall { sequence: u64, why: Dropped },
    /// A part of the sender's order with this number, and that order's [`words`](crate::order::Order::words).
    Task { order: u64, task: Task, words: &'a str },
    /// The command of the receiver's order has written this.
    Output {
        order: u64,
        stream: Stream,
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
    },
    /// One task of the receiver's order is over.
    Outcome { order: u64, outcome: Outcome },
    /// The sender's name now stands for the IPv4 address with these bits.
    Moved { address: u32 },
    /// The sender is a pod, and has entered this state.
    Pod(PodState),
    /// To a barrier's collector: it must wait for one more arrival, which the sender will make.
    Hold { barrier: u32 },
    /// Nobody answers for the IPv4 address with these bits `from` that time on, which is never once the sender is back.
    Absent { address: u32, from: Instant },
    /// The sender has changed its copy of a volume, with whose name `path` begins. It has appended the `bytes`.
    Shared {
        number: u64,
        #[serde(serialize_with = "in_bulk")]
        path: &'a [u8],
        change: SharedChange,
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
    },
    /// A program has given the sender's `eth0` this address, or has taken it away.
    Claim { address: core::net::IpAddr, is_held: bool },
    /// As `Moved`, and the sender is now `behind` that NAT, or none.
    Roamed { address: u32, behind: Option<crate::HostId> },
    /// The sender's [survey](crate::world::HostFault::Survey) has ended, and has counted so many packets.
    Surveyed { packets: u32 },
    /// The next piece of an encoded [view](crate::view).
    View {
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
        is_last: bool,
    },
    /// Whether the sender wants a view of each change of the volumes that it shares with the receiver.
    Follow(bool),
}

/// Why a run ends before its stop time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EndReason {
    Failure,
    /// The processes that the scenario waits for have ended.
    Done,
}

impl<'a> Notice<'a> {
    /// What goes in the envelope, for a notice that was sent at this time.
    pub fn encode(&self, sent: Instant) -> Vec<u8> {
        postcard::to_allocvec(&(self, sent)).expect("a notice is plain data")
    }

    pub fn decode(bytes: &'a [u8]) -> Option<(Self, Instant)> {
        postcard::from_bytes(bytes).ok()
    }
}

impl Envelope {
    pub const fn holds_notice(&self) -> bool {
        self.sequence >= FIRST_SEQUENCE
    }
}
