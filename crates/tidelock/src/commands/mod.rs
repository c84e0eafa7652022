//! A module for each command: its arguments, with its help, and an `execute` method.

pub mod bundle;

pub mod completions;

pub mod diff;

pub mod doctor;

pub mod replay;

pub mod run;

pub mod report;

pub mod trace;

pub mod verify;
