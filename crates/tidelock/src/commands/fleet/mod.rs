//! `tidelock fleet`, with a module for each subcommand.

mod plan;

use std::fmt::Display;

use crate::error::{Error, Exit, Result};

/// Plan, run and watch the servers for sweeps on many machines
#[derive(clap::Subcommand)]
pub enum FleetCommand {
    Plan(plan::Plan),
}

impl FleetCommand {
    pub fn execute(self) -> Result<Exit> {
        match self {
            Self::Plan(command) => command.execute(),
        }
    }
}

pub fn bad_input(problem: impl Display) -> Error {
    Error::new(Exit::BadInput, problem)
}
