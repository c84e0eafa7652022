//! `tidelock fleet`, with a module for each subcommand.

mod gauges;
mod install;
mod keeper;
mod mending;
mod page;
mod plan;
mod revoke;
mod shelf;
mod status;
mod stores;
mod work;

use std::fmt::Display;
use std::sync::Arc;

use tidelock_fleet::{Client, Plan, ShelfClient};
use tidelock_ledger::Shelves;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::error::{Error, Exit, Result};

/// Plan, run and watch the servers for sweeps on many machines
#[derive(clap::Subcommand)]
pub enum FleetCommand {
    Plan(plan::Plan),
    Install(install::Install),
    Keeper(keeper::Keeper),
    Shelf(shelf::Shelf),
    Status(status::Status),
    Stores(stores::Stores),
    Delete(stores::Delete),
    Retention(stores::Retention),
    Audit(mending::Audit),
    Retire(mending::Retire),
    Revoke(revoke::Revoke),
}

impl FleetCommand {
    pub fn execute(self) -> Result<Exit> {
        match self {
            Self::Plan(command) => command.execute(),
            Self::Install(command) => command.execute(),
            Self::Keeper(command) => command.execute(),
            Self::Shelf(command) => command.execute(),
            Self::Status(command) => command.execute(),
            Self::Stores(command) => command.execute(),
            Self::Delete(command) => command.execute(),
            Self::Retention(command) => command.execute(),
            Self::Audit(command) => command.execute(),
            Self::Retire(command) => command.execute(),
            Self::Revoke(command) => command.execute(),
        }
    }
}

/// Where the fleet of `plan` keeps its blobs.
pub fn shelves_of(plan: &Plan, keepers: &Client) -> Result<Arc<dyn Shelves>> {
    match bucket_of(plan)? {
        Some(bucket) => Ok(bucket),
        None => Ok(Arc::new(ShelfClient::new(plan, keepers.clone()).map_err(bad_input)?)),
    }
}

fn bucket_of(plan: &Plan) -> Result<Option<Arc<dyn Shelves>>> {
    let open = |location| tidelock_sweep::bucket_as_shelf(location, &plan.fleet);
    Ok(plan.bucket.as_deref().map(open).transpose()?)
}

pub fn bad_input(problem: impl Display) -> Error {
    Error::new(Exit::BadInput, problem)
}

fn unanswered(error: tidelock_ledger::Error) -> Error {
    let is_refusal = matches!(error, tidelock_ledger::Error::Refused(_));
    Error::new(if is_refusal { Exit::BadInput } else { Exit::NoResult }, error)
}

/// From now on, a server's log goes to stderr, as lines of JSON.
pub fn log_json() {
    let lines = tracing_subscriber::fmt::layer()
        .json()
        .flatten_event(true)
        .with_target(false)
        .with_span_list(false);
    // What other crates log is not known to be free of secrets.
    let ours = Targets::new().with_target("tidelock", LevelFilter::INFO);
    tracing_subscriber::registry().with(lines.with_writer(std::io::stderr)).with(ours).init();
}
