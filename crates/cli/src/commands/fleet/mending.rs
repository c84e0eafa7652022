//! The two things that an owner may ask of the audit.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tidelock_fleet::audit::{self, Condition};
use tidelock_fleet::{Client, Plan, Role};
use tidelock_ledger::Id;
use tokio::time::{Instant, sleep};

use super::status::Overview;
use super::{bad_input, unanswered};
use crate::error::{Error, Exit, Result};
use crate::output::{advise, conclude, note};
use crate::sweeping::until_interrupted;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const NOTE_INTERVAL: Duration = Duration::from_secs(10);

/// Have every copy and every input read now, wait until all is mended that can be, and print the status
#[derive(clap::Args)]
pub struct Audit {
    /// The owner's fleet.json
    plan: PathBuf,
}

/// Move a shelf's copies to the others, for good, and wait until it is empty
#[derive(clap::Args)]
#[command(after_help = "\
Leave the shelf running until this returns, if it still can. The keepers go on if you interrupt it.")]
pub struct Retire {
    /// The owner's fleet.json
    plan: PathBuf,
    /// The shelf's name, as `fleet status` shows it
    shelf: String,
}

impl Audit {
    pub fn execute(self) -> Result<Exit> {
        let ((plan, keepers), demand) = (as_owner(&self.plan)?, Id::random());
        let overview = until_interrupted(async {
            loop {
                until_done(async || {
                    let blobs = audit::read_everything(&keepers, demand).await?;
                    Ok((blobs > 0).then(|| format!("{blobs} blobs are still to be read or mended")))
                })
                .await?;
                let unread = read_inputs(&keepers, demand).await?;
                let overview = Overview::of(&plan).await?;
                // A shelf that was away at the last question may have made the fleet whole since.
                if !overview.is_whole
                    || audit::read_everything(&keepers, demand).await.map_err(unanswered)? == 0
                {
                    break unread.filter(|_| overview.is_whole).map_or(Ok(overview), Err);
                }
            }
        })?;
        conclude(overview.exit(), overview)
    }
}

/// Returns when each keeper has read its inputs or has failed to, with the error of one that has failed.
async fn read_inputs(keepers: &Client, demand: Id) -> Result<Option<Error>> {
    let mut answers = Vec::new();
    until_done(async || {
        answers = keepers.read_inputs(demand).await;
        let busy = answers.iter().find(|(_, is_done)| matches!(is_done, Ok(false)));
        Ok(busy.map(|(name, _)| format!("keeper {name} is still reading its inputs")))
    })
    .await?;
    Ok(answers.into_iter().find_map(|(name, answer)| {
        let problem = format!("keeper {name} hasn't read its inputs: {}", answer.err()?);
        Some(Error::new(Exit::NoResult, problem).help("run the audit again"))
    }))
}

impl Retire {
    pub fn execute(self) -> Result<Exit> {
        let ((_, keepers), name) = (as_owner(&self.plan)?, &self.shelf);
        until_interrupted(until_done(async || {
            audit::retire(&keepers, name).await?;
            let shelves = audit::report(&keepers).await?.shelves;
            let is_open = |shelf: &&audit::ShelfReport| shelf.condition == Condition::Serving;
            let open = shelves.iter().filter(is_open).count();
            let shelf = shelves.iter().find(|shelf| shelf.name == *name);
            let left = shelf.filter(|shelf| shelf.condition != Condition::Retired);
            Ok(left.map(|shelf| match (&shelf.problem, shelf.copies) {
                (Some(problem), 0) => format!("it may still have copies, and {problem}"),
                (_, copies) => {
                    format!("{copies} copies are still to be moved, and {open} shelves take them")
                }
            }))
        }))?;
        let report =
            until_interrupted(async { audit::report(&keepers).await.map_err(unanswered) })?;
        let mut done = format!("the fleet no longer needs shelf {name}");
        match report.shelves.iter().find(|shelf| shelf.name == *name) {
            Some(shelf) if shelf.problem.is_some() => {
                done += ", which is silent and may still have files"
            }
            Some(shelf) if shelf.undeletable_copies > 0 => {
                done += ", which has files that it can't delete"
            }
            _ => {}
        }
        if let runs @ 1.. = report.irreplaceable_runs {
            note(format_args!("warning: {runs} nondeterministic runs have lost their traces"));
        }
        match report.lost_runs {
            0 => conclude(Exit::Passed, done),
            lost => conclude(
                Exit::Failed,
                format_args!("{done}, but {lost} runs are lost until workers have run them again"),
            ),
        }
    }
}

pub(super) fn as_owner(path: &Path) -> Result<(Plan, Client)> {
    let plan = Plan::read(path).map_err(bad_input)?;
    plan.require(&[Role::Owner]).map_err(bad_input)?;
    crate::sweeping::log_warnings();
    Client::new(&plan).map(|keepers| (plan, keepers)).map_err(bad_input)
}

/// Asks `what_is_left` until nothing is, and now and then prints the answer.
async fn until_done(
    mut what_is_left: impl AsyncFnMut() -> tidelock_ledger::Result<Option<String>>,
) -> Result<()> {
    let mut noted_at = Instant::now();
    while let Some(left) = what_is_left().await.map_err(unanswered)? {
        if noted_at.elapsed() >= NOTE_INTERVAL {
            advise(left);
            noted_at = Instant::now();
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
