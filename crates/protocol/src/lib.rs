//! What the engine and the simulated hosts share: the vocabulary of a run, and the layout of
//! everything that crosses between them.

#![no_std]
#![forbid(unsafe_code)]
#![deny(clippy::float_arithmetic)]

extern crate alloc;

pub mod call;
pub mod constants;
pub mod counted;
pub mod coverage;
pub mod deadlines;
pub mod debug;
pub mod echo;
pub mod features;
pub mod home;
pub mod io_uring;
pub mod layout;
pub mod lower;
pub mod mailbox;
pub mod merging;
pub mod notice;
pub mod order;
pub mod packet;
pub mod parking;
pub mod prefetch;
pub mod processor;
pub mod profile;
pub mod random;
pub mod record;
pub mod registers;
pub mod shell;
mod signatures;
pub mod snapshot;
pub mod spill;
pub mod text;
pub mod time;
pub mod view;
pub mod world;
pub mod xsave;

pub use packet::{Envelope, HostId};
pub use time::{Instant, Span};
