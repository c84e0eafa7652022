//! The run folder: writing one, checking it, and reading it back. `docs/trace.md` has the format.

mod digest;
mod error;
pub mod layout;
mod manifest;
mod read;
pub mod summary;
mod write;

pub use digest::Digest;
pub use error::{Error, Result};
pub use manifest::{Failure, HostDigest, Manifest, Outcome, Stored, Verdict};
pub use read::{Cursor, Entry, Merged, Run};
pub use summary::{Counts, HostSummary};
pub use write::{Draft, Durability, Publication, Writer};
