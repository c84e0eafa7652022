//! The life of threads and processes: how they are made, replace their program, and end. Each of
//! those steps concerns nearly every subsystem, so this lies above them all, while the tables of
//! threads and processes lie below, in `task`.

pub mod backtrace;
mod context;
pub mod create;
pub mod exec;
mod exit;
pub mod inspect;
mod launch;
mod privileges;
mod site;
pub mod usage;

pub use exit::{end_process, end_thread, heir_of, reap};
pub use launch::{finish, launch, launch_beside, launch_visitor};
