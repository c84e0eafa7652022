//! The run folder: writing one, checking it, and reading it back. `ARCHITECTURE.md` has the format.

mod block;
mod checksum;
mod composer_log;
pub mod connections;
mod diff;
mod digest;
mod error;
pub mod follow;
mod formats;
pub mod headers;
pub mod layout;
mod lines;
mod manifest;
mod measured;
mod moment;
mod read;
mod settings;
pub mod show;
pub mod summary;
mod verify;
mod write;

pub use crate::composer_log::ComposerLog;
pub use checksum::FileHasher;
pub use diff::{Difference, Divergence, diff};
pub use digest::{Digest, HostHasher, StorableHasher};
pub use error::{Error, Result};
pub use formats::FORMAT;
pub use lines::{Lines, MAX_LINE_BYTES, Reading};
pub use manifest::{Failure, HostDigest, Manifest, Outcome, Stored, Tested, Verdict};
pub use measured::{Histogram, Measured, PERCENTILES, Tally, Unit};
pub use moment::Moment;
pub use read::{
    AddressPattern, Connection, Cursor, Downlink, Entry, Filter, Journey, Part, PastCheck, Run,
    Streams, blocks_before, bytes_read_and_ahead, stored_bytes,
};
pub use settings::Settings;
pub use summary::{Counted, HostSummary};
pub use tidelock_protocol::record::Counts;
pub use verify::{Problem, Verification, verify};
pub use write::{
    Detail, Draft, Durability, LeftOut, PartialFolder, Publication, UnreadFile, Writer, commit,
    confine_attachments,
};
