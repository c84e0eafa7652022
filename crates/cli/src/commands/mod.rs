//! A module for each command: its arguments, with its help, and an `execute` method.

pub mod bundle;
#[cfg(feature = "fleet")]
pub mod cluster;
pub mod collect;
pub mod compare;
pub mod completions;
pub mod coverage;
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
pub mod known;
pub mod measures;
pub mod overlay;
pub mod replay;
pub mod report;
pub mod results;
pub mod run;
pub mod schema;
pub mod shell;
pub mod shrink;
pub mod sweep;
pub mod trace;
mod trace_hosts;
pub mod verify;
pub mod with_driver;
#[cfg(feature = "fleet")]
pub mod worker;
