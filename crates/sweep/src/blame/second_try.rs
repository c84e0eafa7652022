//! What lies outside a run's digest may be the machine's doing: a checker's verdict, or a lack of room. So such
//! a run is made again alone before anything is recorded, if other runs may have been in its way.
//!
//! A checker's failure then counts only if the checkers still pass a run that has passed before. Where no such
//! control can vouch for the machine, it must at least not be short of ids or disk, and the result is marked as
//! *unvouched*, so that a submitter has the run made again (`submitter/second_runs.rs`).

use std::path::Path;
use std::sync::{MutexGuard, PoisonError};
use std::time::Duration;

use tidelock_engine::machine::{memory_kills, refused_forks};
use tidelock_runner::checkers_room::{MIN_DISK_BYTES, free_bytes};
use tidelock_scenario::Requirement;
use tidelock_trace::{Manifest, Stored, layout};
use tidelock_untrusted::Escaped;
use tokio::time::Instant;
use tracing::{info, warn};

use crate::admission::JobSlot;
use crate::error::cannot;
use crate::job::{Job, Passes};
use crate::simulator::{Ending, Lack};
use crate::{Result, RunName, Runner, blocking};

/// Other runs get this long to end before one is made alone, and twice the time that it took.
const PATIENCE: Duration = Duration::from_secs(5);
/// With this much for each run, runs are taken not to be in the way of each other's checkers.
const AMPLE_IDS: u64 = 256;
const AMPLE_DISK_BYTES: u64 = 64 << 20;
/// A checker is due the room for so many copies of the hosts' files, and [`MIN_DISK_BYTES`] more.
const COPIES: u64 = 4;

/// The manifest of a run, or else why there is none.
pub(crate) type Made = std::result::Result<Manifest, Ending>;

/// A run of a job that is to be made at `out`.
#[derive(Clone, Copy)]
pub(crate) struct Making<'a> {
    pub job: &'a Job,
    pub run: &'a RunName,
    pub out: &'a Path,
    pub slot: &'a JobSlot,
}

/// One try at a run, and what Linux did to anybody meanwhile.
struct Try {
    made: Made,
    /// The words of the first checker that failed the run.
    complaint: Option<String>,
    took: Duration,
    was_fork_refused: bool,
    was_any_killed: bool,
}

impl Runner {
    /// Makes the run, so that no trouble of this machine's is taken for its result.
    pub(crate) async fn make_fairly(&self, making: Making<'_>, is_cold: bool) -> Result<Made> {
        let first = self.try_once(making, is_cold).await?;
        if !self.may_be_crowded(&first, making.out) {
            return self.vet(making, first).await;
        }
        let (out, aside, crowd) =
            (making.out, making.out.with_extension("first"), self.admission.crowd());
        move_run(out, &aside)?;
        let _solitude = making.slot.claim_solitude(PATIENCE + 2 * first.took);
        let second = self.try_once(making, true).await?;
        let Ok(manifest) = &second.made else { return Ok(second.made) };
        // No machine explains a second digest, and the failure must not be lost to it.
        let differs =
            |earlier: &Manifest| !manifest.digest_only && earlier.digest != manifest.digest;
        if first.made.as_ref().is_ok_and(differs) {
            discard(out).await?;
            return move_run(&aside, out).map(|()| first.made);
        }
        discard(&aside).await?;
        if second.complaint.is_none() {
            self.admission.thin_out(crowd);
            if let Some(complaint) = first.complaint.map(Escaped::field) {
                warn!(
                    "a checker failed seed {} beside other runs, and passed it alone: {complaint}",
                    making.run
                );
            }
        }
        self.vet(making, second).await
    }

    /// Returns what was made, unless it has a checker's failure that can't be believed.
    async fn vet(&self, making: Making<'_>, tried: Try) -> Result<Made> {
        let (Ok(manifest), Some(complaint)) = (&tried.made, &tried.complaint) else {
            return Ok(tried.made);
        };
        let excuse = self.excuse(making, manifest, tried.was_fork_refused, complaint).await?;
        Ok(excuse.map_or(tried.made, Err))
    }

    pub(crate) fn passes(&self) -> MutexGuard<'_, Passes> {
        self.passes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn try_once(&self, making: Making<'_>, is_cold: bool) -> Result<Try> {
        let (began, forks_before, kills_before) = (Instant::now(), refused_forks(), memory_kills());
        let made = self.make_run(making, is_cold).await?;
        Ok(Try {
            took: began.elapsed(),
            was_fork_refused: refused_forks() > forks_before,
            was_any_killed: memory_kills() > kills_before,
            complaint: self.complaint_in(&made).await?,
            made,
        })
    }

    async fn complaint_in(&self, made: &Made) -> Result<Option<String>> {
        let failures = made.as_ref().map_or(&[][..], |manifest| &manifest.verdict.failures);
        if failures.is_empty() {
            return Ok(None);
        }
        let signatures = self.checker_signatures().await?;
        let failure = failures.iter().find(|failure| signatures.contains(&failure.signature));
        Ok(failure.map(|failure| failure.text.clone()))
    }

    pub(crate) async fn checker_signatures(&self) -> Result<&Vec<String>> {
        let (definition, files) = (self.sweep.definition.clone(), self.bundle.cache.clone());
        let read_signatures = move || -> Result<Vec<String>> {
            let scenario =
                definition.has_checkers().then(|| definition.scenario(&files)).transpose()?;
            let checks = scenario.iter().flat_map(|scenario| scenario.checks());
            let checkers =
                checks.filter(|check| matches!(check.requirement, Requirement::Checker(_)));
            Ok(checkers.map(|check| check.signature()).collect())
        };
        self.checker_signatures.get_or_try_init(|| blocking(read_signatures)).await
    }

    /// For a run that [`make_fairly`](Self::make_fairly) has made.
    pub(crate) fn have_only_checkers_failed(&self, manifest: &Manifest) -> bool {
        let (failures, checkers) = (&manifest.verdict.failures, self.checker_signatures.get());
        !failures.is_empty()
            && checkers.is_some_and(|checkers| {
                failures.iter().all(|failure| checkers.contains(&failure.signature))
            })
    }

    /// Whether the try may have gone wrong because of the other runs on this machine.
    fn may_be_crowded(&self, tried: &Try, out: &Path) -> bool {
        let jobs = self.workplace.room.parallelism.jobs as u64;
        let was_strained = tried.was_fork_refused || tried.was_any_killed;
        jobs > 1
            && match &tried.made {
                Ok(manifest) if tried.complaint.is_some() => {
                    let free_bytes = free_bytes(out).min(free_bytes(&std::env::temp_dir()));
                    was_strained
                        || self.admission.ids_per_run() < AMPLE_IDS
                        || free_bytes / jobs < COPIES * hosts_bytes(manifest) + AMPLE_DISK_BYTES
                }
                Err(Ending::Unfit(Lack::Disk | Lack::Room, _)) => true,
                Err(Ending::Unfit(Lack::Fitness, _) | Ending::Failed(_)) => was_strained,
                _ => false,
            }
    }

    /// Returns why a checker's `complaint` about the run with that `manifest` can't be believed here.
    async fn excuse(
        &self,
        Making { run, out, slot, .. }: Making<'_>,
        manifest: &Manifest,
        was_fork_refused: bool,
        complaint: &str,
    ) -> Result<Option<Ending>> {
        let unfit = |lack, doubt| {
            Ok(Some(Ending::Unfit(lack, format!("{doubt}, so this is no verdict: {complaint}"))))
        };
        if was_fork_refused {
            return unfit(Lack::Room, "this machine ran out of process ids");
        }
        let control = self.passes().iter().find(|&passed| passed != run).cloned();
        let mut is_room_proven = false;
        if let Some(control) = control {
            info!(seed = control.seed, runs = 1, purpose = "Control", "started");
            let made = self.rehearse(&control, slot).await?;
            match (self.complaint_in(&made).await?, made) {
                (None, Ok(passed)) => {
                    is_room_proven = hosts_bytes(&passed) >= hosts_bytes(manifest)
                }
                (_, Err(Ending::GaveWay)) => return Ok(Some(Ending::GaveWay)),
                _ => {
                    return unfit(
                        Lack::Fitness,
                        "a run that has passed doesn't pass on this machine",
                    );
                }
            }
        }
        let has_room = free_bytes(out) >= COPIES * hosts_bytes(manifest) + MIN_DISK_BYTES
            && free_bytes(&std::env::temp_dir()) >= MIN_DISK_BYTES;
        if is_room_proven || has_room {
            Ok(None)
        } else {
            unfit(Lack::Disk, "the disk is nearly full")
        }
    }
}

/// Moves the run at `from`, if there is one.
pub(crate) fn move_run(from: &Path, to: &Path) -> Result<()> {
    if from.exists() { std::fs::rename(from, to).map_err(cannot("move", from)) } else { Ok(()) }
}

/// Deletes the run at `out`, if there is one.
pub(crate) async fn discard(out: &Path) -> Result<()> {
    let folder = out.to_owned();
    let delete = move || if folder.exists() { std::fs::remove_dir_all(folder) } else { Ok(()) };
    blocking(delete).await.map_err(cannot("delete", out))
}

/// Returns the size of what checkers are shown.
fn hosts_bytes(manifest: &Manifest) -> u64 {
    let files = manifest.files.iter().filter(|(path, _)| path.starts_with(layout::HOSTS));
    files.map(|(_, stored)| if let Stored::File { bytes, .. } = stored { *bytes } else { 0 }).sum()
}
