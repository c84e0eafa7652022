//! The first run shows which files guests read, so a fleet can't begin without it. But programs read nearly all
//! their files as they start. So if that run is slow, a *trial* of its first seconds takes its place.
//!
//! A seed that reads another file later then waits for the submitter, as any seed may. See journal/first-seed.md.

use std::time::Duration;

use tidelock_engine::machine::cpu_of_tree;
use tidelock_protocol::world::World;
use tidelock_protocol::{Instant, Span};
use tokio::time::sleep;

use super::Submitter;
use crate::history::Need;
use crate::{Result, RunName, blocking};

/// A first run that takes no more processor time than this is made whole.
const PATIENCE: Duration = Duration::from_secs(4);
const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// How long a program is taken to load.
const LOADING: Span = Span::from_secs(2);

/// Returns the time by which all programs of `world` have started, if that is known and leaves most of the run.
pub(crate) fn end_of_trial(world: World<'_>) -> Option<Instant> {
    let length = world.stop_time() - Instant::ZERO;
    let mut end = Instant::ZERO + length / 20;
    for plan in world.hosts().map(|host| world.plan(host)) {
        // Barriers, upgrades and orders start programs at times of their own.
        if !plan.collections.is_empty() || !plan.versions.is_empty() || !plan.roster.is_empty() {
            return None;
        }
        end = plan.processes.iter().fold(end, |end, process| end.max(process.start + LOADING));
    }
    (end <= Instant::ZERO + length / 4).then_some(end)
}

impl Submitter {
    /// Gives the store the files that all runs read. Only a submitter that `stays` can add others later.
    pub(super) async fn make_first_run(&mut self, first: &RunName, stays: bool) -> Result<()> {
        // A hunt orders little until it knows what a run costs.
        let may_try = stays && self.asked_runs() > 1;
        if let Some(until) = self.local_runner.end_of_trial.filter(|_| may_try) {
            tokio::select! {
                made = self.run_here(first, Need::Result) => return made.map(drop),
                () = use_processors_for(PATIENCE) => {}
            }
            if self.try_here(first, until).await? {
                return Ok(());
            }
        }
        self.run_here(first, Need::Result).await.map(drop)
    }

    /// Makes `run` only `until` then, and adds what it has read to the bundle. Returns false if it gave no result.
    async fn try_here(&mut self, run: &RunName, until: Instant) -> Result<bool> {
        let runner = &self.local_runner;
        let (slot, listing) = (runner.admission.enter().await, runner.bundle.listing().await?);
        let tried = runner.dry_run_until(run.clone(), listing, until, &slot).await?;
        let (Ok(seen), Some(origin)) = (tried, &runner.origin) else { return Ok(false) };
        self.memory_bytes = self.memory_bytes.max(slot.peak_bytes());
        let added = runner.bundle.add(run, &seen, origin).await;
        Ok(super::tolerate(added, true)?.is_some())
    }
}

/// Returns when this process and its runs have used so much more processor `time`.
async fn use_processors_for(time: Duration) {
    let used = async || blocking(|| cpu_of_tree(std::process::id())).await;
    let limit = used().await + time;
    while used().await < limit {
        sleep(LOOK_PERIOD).await;
    }
}
