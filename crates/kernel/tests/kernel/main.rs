//! Tests of the kernel that start no process. The kernel runs on a fake [`Platform`], so each takes
//! about a millisecond.
//!
//! [`Platform`]: tidelock_kernel::Platform

#[macro_use]
mod fake;

mod features;
mod fuzz;
mod layers;
mod meter;
mod polls;
mod syscalls;
