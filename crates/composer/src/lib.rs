//! The *composer* is a guest that finds Antithesis's test commands in the other hosts, and has them run by giving
//! orders. `guest/` is that program. This library is what others share with it: the names of commands, and its log.

#![no_std]

extern crate alloc;

mod log;
mod names;

pub use self::log::{Deed, Line};
pub use self::names::{Entry, Kind};

/// Where a container has its templates.
pub const TEST_COMMANDS: &str = "/opt/antithesis/test/v1";
/// Where every host has the [`PROGRAM`].
pub const PATH: &str = "/dev/tidelock/composer";
/// The composer prints this line when the system is set up. It has drawn nothing by then.
pub const READY: &str = "the system is set up";
/// A command may go on for at least this long while nothing else is left to do, before it is taken to hang.
pub const OVERDUE_MS: u64 = 60_000;

/// An ELF file.
#[cfg(not(guest))]
pub const PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/composer"));
