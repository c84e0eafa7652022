//! A module for each command: its arguments, with its help, and an `execute` method.

pub mod bundle;

pub mod completions;

pub mod debug;

pub mod diff;

pub mod doctor;

pub mod init;

pub mod replay;

pub mod run;

pub mod report;

pub mod cluster;

pub mod collect;

pub mod fetch;

pub mod results;

pub mod sweep;

pub mod worker;

pub mod schema;

pub mod shrink;

pub mod trace;

pub mod verify;
