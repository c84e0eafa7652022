//! What a host tells the trace. A host's history is a sequence of timed [`Record`]s; an
//! [`Encoder`] turns it into [`Chunk`]s inside the host, and a [`Decoder`] turns them back.
//!
//! The chunks are a pure function of the sequence. One ends when it is full, and never at a horizon.

mod chunk;
mod circumstances;
mod counts;
mod decode;
mod encode;
mod event;
mod flow;
mod hash;
mod model;
mod packet;
mod prefetch;
mod service;
mod slots;
mod wire;

use serde::{Deserialize, Serialize, Serializer};

pub use self::chunk::{Chunk, Column, Frame, Header, Label};
pub use self::circumstances::{
    Circumstances, Deeds, DiskError, DiskHarm, GivingUp, ReadyKind, Senders, Stage,
};
pub use self::counts::Counts;
pub use self::decode::{Decoded, Decoder};
pub use self::encode::Encoder;
pub use self::event::{Event, FileKind, Status, Stream};
pub use self::hash::DataHash;
pub use self::packet::{Crossing, Dropped, Packet, Received, Sent, ports_of};
pub use self::service::{Action, Hold, State, Wait};
pub use self::wire::Malformed;
use crate::Instant;

/// Ends the line of a backtrace at which a fault happened, if the lines above are its handler's.
pub const FAULTED_HERE: &str = " (faulted here)";
/// The file of an [`Event::Said`] for a standard error that is closed, or leads there. Such a record with no bytes
/// says that the process which is ending was started so.
pub const DISCARDED: &str = "/dev/null";

/// The thread in an [`Event::Accessed`] that belongs to the io_uring request which is recorded next.
pub const DETACHED_THREAD: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// Timed by the call's return.
    Call(Call<'a>),
    /// Clock reads that made no syscall, timed by the last of them.
    ClockReads {
        thread: u32,
        count: u64,
    },
    /// Timed by the moment when the packet was handed to the link.
    Sent(Sent<'a>),
    Received(Received),
    Event(Event<'a>),
}

impl Record<'_> {
    /// What a decoder gives back for this record, from a trace that keeps no payloads.
    pub fn stored(mut self) -> Self {
        match &mut self {
            Self::Call(call) => call.data_hash = call.shown_hash().map(DataHash::stored),
            Self::Sent(Sent { packet, .. }) => {
                packet.payload_hash = packet.shown_hash().stored();
            }
            _ => {}
        }
        self.without_payload()
    }

    pub fn without_payload(mut self) -> Self {
        if let Self::Sent(Sent { packet, .. }) = &mut self {
            packet.payload = packet.payload.filter(|bytes| bytes.is_empty());
        }
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call<'a> {
    pub process: u32,
    pub thread: u32,
    pub number: u16,
    /// Only as many as the call's signature has.
    pub arguments: Arguments,
    /// A call that blocks is recorded once, when it returns.
    pub started: Instant,
    pub blocked: bool,
    pub result: Returned,
    /// A hash of all the data that the call moved, if it moved any.
    pub data_hash: Option<DataHash>,
    /// If it moved a buffer, that alone decides the stored bits of `data_hash`. Then these are as many
    /// of a hash of whatever else it read and wrote, such as an address.
    pub other_hash: u16,
    /// The strings that the kernel read, each followed by a NUL: see [`crate::call::Kind::Text`].
    pub text: &'a [u8],
}

impl Call<'_> {
    /// The hash that its own record has. See [`DataHash::MIN_DATA_BYTES`].
    #[inline]
    fn shown_hash(&self) -> Option<DataHash> {
        // The forms of `read`, `write`, `send`, `recv` and `splice`, whose result counts the bytes.
        let is_transfer = matches!(self.number, 0 | 1 | 17..=20 | 40 | 44..=47 | 275 | 276 | 278 | 295 | 296 | 326..=328);
        let is_short = matches!(self.result, Returned::Value(1..DataHash::MIN_DATA_BYTES));
        self.data_hash.filter(|_| !(is_short && is_transfer))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arguments {
    count: u8,
    values: [u64; Self::MAX],
}

impl Arguments {
    pub const MAX: usize = 6;

    /// Keeps the first [`Self::MAX`].
    #[inline]
    pub fn new(given: &[u64]) -> Self {
        let values = core::array::from_fn(|index| given.get(index).copied().unwrap_or(0));
        Self { count: given.len().min(Self::MAX) as u8, values }
    }

    pub fn as_slice(&self) -> &[u64] {
        &self.values[..usize::from(self.count).min(Self::MAX)]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Returned {
    Value(u64),
    /// The positive number: 11 for `EAGAIN`.
    Errno(u16),
    /// The thread exited, or the call was interrupted and will be restarted.
    Never,
}

/// Begins each line of a history of operations.
pub const HISTORY_PREFIX: &[u8] = b"history:";

/// Those of a backtrace that say where a thread is. The addresses of generated code vary.
pub fn innermost_frames(backtrace: &str) -> impl Iterator<Item = &str> {
    backtrace.lines().take_while(|frame| !frame.starts_with("0x")).take(8)
}

pub(crate) fn in_bulk<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
