//! A module for each command: its arguments, with its help, and an `execute` method.

pub mod bundle;
#[cfg(feature = "fleet")]
pub mod cluster;
pub mod collect;
pub mod completions;
pub mod debug;
pub mod diff;
pub mod doctor;
pub mod explain;
pub mod fetch;
#[cfg(feature = "fleet")]
pub mod fleet;
pub mod hunt;
pub mod import;
pub mod init;
pub mod replay;
pub mod report;
pub mod results;
pub mod run;
pub mod schema;
pub mod shrink;
pub mod sweep;
pub mod trace;
pub mod verify;
#[cfg(feature = "fleet")]
pub mod worker;
