//! The hidden command with which this program [starts itself](tidelock_runner::children), to make runs for another command.

use crate::error::{Exit, Result};
use crate::{commands, variants};

#[derive(Clone, Copy, clap::Subcommand)]
pub enum Role {
    /// Any number of a sweep's runs
    #[command(name = tidelock_sweep::CHILD_ROLE)]
    Worker(crate::checkers::Checkers),
    /// One variant that `shrink` or `explain` tries
    #[command(name = variants::CHILD_ROLE)]
    Variant,
    /// A share of a store's runs, with their coverage
    #[command(name = commands::coverage::CHILD_ROLE)]
    Coverage,
}

impl Role {
    pub fn execute(self) -> Result<Exit> {
        match self {
            Self::Worker(checkers) => tidelock_sweep::serve_parent(checkers.allow_checkers)?,
            Self::Variant => variants::serve_parent()?,
            Self::Coverage => commands::coverage::serve_parent()?,
        }
        Ok(Exit::Passed)
    }
}
