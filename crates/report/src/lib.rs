//! A run or a sweep as one self-contained web page.
//!
//! This side boils the facts down to a bounded amount of JSON. The scripts in `assets` draw it,
//! a screenful at a time, and only ever as text nodes.

pub mod comparison;
pub mod junit;
pub mod measures;
mod page;
mod run;
mod sweep;
pub mod triage;

pub use page::STYLE;
pub use run::run_report;
pub use sweep::{Seed, SeedOutcome, Tested, sweep_report};
