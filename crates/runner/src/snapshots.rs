//! Which snapshots an attempt may restore, and when it saves. The engine decides which ones fit.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidelock_engine::{SnapshotCache, SnapshotReport};
use tidelock_protocol::Instant;
use tidelock_protocol::world::World;
use tidelock_untrusted::private;

use crate::{version, work_cache};

/// A test's programs may be over in a millisecond, or in an hour. So `--disturb` breaks a run off at times that grow
/// from the first of these, each by up to so many doublings, and once more at any time.
const FIRST_DISTURBANCE_NS: u64 = 10_000;
const MAX_DOUBLINGS: u64 = 9;
/// An hour, in place of a stop time that is later.
const LATEST_DISTURBANCE_NS: u64 = 3_600_000_000_000;

/// What an attempt is to do with snapshots.
#[derive(Clone, Debug, Default)]
pub struct Snapshots {
    /// A snapshot at one of these times holds all that happens before it.
    pub save_at: Vec<Instant>,
    /// Off, so that a time is passed over if running to it costs less than a snapshot would. It gains nothing, and is
    /// for tests and measurements. See journal/snapshots.md.
    pub saves_at_any_cost: bool,
    /// Whether to wait for another process that is on its way to the same last snapshot.
    pub waits_for_others: bool,
    /// In place of the [`snapshot_cache`]. It must be one that Tidelock has made, and no stranger's.
    pub folder: Option<PathBuf>,
}

/// Where all of the user's processes keep snapshots.
pub fn snapshot_cache() -> io::Result<SnapshotCache> {
    SnapshotCache::open(&work_cache()?.join("snapshots"))
}

pub struct Planner {
    cache: SnapshotCache,
    wanted: Snapshots,
    restores_until: Instant,
    purpose: Purpose,
}

enum Purpose {
    Run,
    /// The run ends at its last snapshot.
    Start,
    Controls {
        _folder: TempDir,
    },
    /// The run ends at each snapshot, and begins there again. Nobody else is to find them.
    Disturbance {
        _folder: TempDir,
    },
}

impl Planner {
    /// Returns `None` if no snapshots are wanted, or there is nowhere to keep them.
    pub fn new(
        wanted: Option<Snapshots>,
        options: tidelock_engine::Options,
        world: World<'_>,
    ) -> Option<Self> {
        let (wanted, purpose) = match wanted {
            Some(wanted) => (wanted, Purpose::Run),
            None if options.is_disturbed => {
                let folder =
                    private::temporary_folder(&work_cache().ok()?, ".tidelock-disturbed-").ok()?;
                (
                    at_random_times(world, options, folder.path().into()),
                    Purpose::Disturbance { _folder: folder },
                )
            }
            None => return None,
        };
        let cache =
            wanted.folder.as_deref().map_or_else(snapshot_cache, SnapshotCache::open).ok()?;
        Some(Self { cache, wanted, restores_until: Instant::NEVER, purpose })
    }

    pub fn for_engine(&self) -> tidelock_engine::Snapshots<'_> {
        let save_at = match (&self.purpose, &self.wanted.save_at[..]) {
            (Purpose::Disturbance { .. }, [next, ..]) => std::slice::from_ref(next),
            (_, all) => all,
        };
        tidelock_engine::Snapshots {
            restores_until: self.restores_until,
            save_at,
            saves_at_any_cost: self.wanted.saves_at_any_cost,
            waits_for_others: self.wanted.waits_for_others,
            ends_after_saving: matches!(self.purpose, Purpose::Start | Purpose::Disturbance { .. }),
            ..tidelock_engine::Snapshots::new(&self.cache, version().as_bytes())
        }
    }

    /// An attempt has shown that a later snapshot can't serve.
    pub fn restore_no_later_than(&mut self, time: Instant) {
        self.restores_until = self.restores_until.min(time);
    }

    /// A run's only control may restore what the run could. Several share snapshots that nobody else finds: the inputs
    /// now have answers that were asked for late in the run, which no other run may take over.
    pub fn for_control(earlier: Option<Self>, save_at: &[Instant], scratch: &Path) -> Option<Self> {
        let mut planner = match earlier {
            Some(planner @ Self { purpose: Purpose::Controls { .. }, .. }) => planner,
            earlier if save_at.is_empty() => earlier?,
            _ => {
                let folder = private::temporary_folder(scratch, ".tidelock-unfinished-").ok()?;
                let cache = SnapshotCache::open(folder.path()).ok()?;
                let purpose = Purpose::Controls { _folder: folder };
                Self {
                    cache,
                    wanted: Snapshots::default(),
                    restores_until: Instant::NEVER,
                    purpose,
                }
            }
        };
        planner.wanted.save_at = save_at.into();
        Some(planner)
    }

    /// Returns the time of the last snapshot, if there is one.
    pub fn end_after_saving(&mut self) -> Option<Instant> {
        self.purpose = Purpose::Start;
        self.wanted.save_at.iter().copied().max()
    }

    /// The engine has ended an attempt at the next snapshot, where the following attempt is to begin.
    pub fn go_on_after_saving(&mut self) {
        self.restores_until = self.wanted.save_at.remove(0);
    }
}

fn at_random_times(
    world: World<'_>,
    options: tidelock_engine::Options,
    folder: PathBuf,
) -> Snapshots {
    let (random, end_ns) =
        (RandomState::new(), world.stop_time().as_nanos().min(LATEST_DISTURBANCE_NS));
    let later = |&ns: &u64| {
        let least = ns << (random.hash_one(!ns) % MAX_DOUBLINGS);
        Some(least + 1 + random.hash_one(ns) % least).filter(|&next| next < end_ns)
    };
    let growing = std::iter::successors(Some(FIRST_DISTURBANCE_NS), later).skip(1);
    let mut save_at = Vec::from_iter(
        growing.chain([1 + random.hash_one(0) % end_ns.max(1)]).map(Instant::from_nanos),
    );
    // `--disturb` is to try early starts too.
    let last_bet = tidelock_engine::last_early_start(world, options);
    save_at.retain(|&at| Some(at) > last_bet);
    save_at.sort_unstable();
    Snapshots { save_at, saves_at_any_cost: true, waits_for_others: false, folder: Some(folder) }
}

/// What a run that has used snapshots adds to its `stats.json`.
pub fn stats_of(report: &SnapshotReport) -> Vec<(&'static str, Value)> {
    let seconds = |at: &Instant| std::time::Duration::from_nanos(at.as_nanos()).as_secs_f64();
    let mut stats =
        Vec::from_iter(report.failure.iter().map(|why| ("snapshot_failure", json!(why))));
    if let Some(at) = &report.restored_at {
        stats.push(("restored_s", json!(seconds(at))));
        stats.push(("finding_wall_s", json!(report.finding.as_secs_f64())));
        stats.push(("restoring_wall_s", json!(report.restoring.as_secs_f64())));
    }
    if !report.saved_at.is_empty() {
        stats.push(("saved_s", report.saved_at.iter().map(seconds).collect()));
        stats.push(("snapshot_bytes", json!(report.saved_bytes)));
        stats.push(("saving_wall_s", json!(report.saving.as_secs_f64())));
    }
    stats
}
