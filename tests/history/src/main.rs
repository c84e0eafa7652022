//! Checks a sweep from the outside. `record` plays its clients and writes down all that they ask
//! and are told; `judge` holds that record against the promises. It knows Tidelock only by its
//! command line. Workers, servers and their failures are somebody else's job.

mod clients;
mod commands;
mod judge;
mod record;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

#[derive(Parser)]
enum Task {
    /// Submit, attach, poll, fetch and collect until the sweep is over, and then judge
    Record(Box<clients::Plan>),
    /// Check a record. Exits with 1 if a promise was broken
    Judge { record: PathBuf },
}

fn main() -> Result<ExitCode> {
    let path = match Task::parse() {
        Task::Record(plan) => plan.carry_out().map(|()| plan.record)?,
        Task::Judge { record } => record,
    };
    let judgement = judge::judge(&record::read(&path)?);
    print!("{judgement}");
    Ok(if judgement.broken.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
