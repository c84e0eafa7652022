//! The life of threads and processes: how they are made, replace their program, and end. Each of
//! those steps concerns nearly every subsystem, so this lies above them all, while the tables of
//! threads and processes lie below, in `task`.

mod authors;
pub mod backtrace;
mod context;
pub mod create;
pub mod exec;
mod exit;
pub mod inspect;
pub mod last_words;
mod launch;
mod packed;
pub mod parting;
mod python_classes;
mod script_stacks;
mod site;
mod tracebacks;

pub use exit::{end_process, end_thread, peak_bytes, reap};
pub use launch::{finish, launch, launch_beside};
