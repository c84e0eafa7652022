//! Snapshots: a run that is saved at a virtual time, so that others with the same past can begin there.
//!
//! Stopping at that time is an ordinary horizon, which no host can notice. The real processes are then copied from
//! the outside ([`group`]), into a file of the [`cache`]. A restored run gives its sink the old records first, so nobody
//! above the engine can tell either.
//!
//! A snapshot is only a cache, and the engine alone decides which one fits. Its name holds a hash of the build, the
//! machine and the options, and one of all of the world that can have acted by then. The inputs are asked for again, and
//! every page is checked when it is read. Whatever goes wrong in saving or restoring costs only time. See journal/snapshots.md.

mod alone;
mod cache;
mod errand;
mod forecast;
mod group;
mod helpers;
mod image;
mod maker;
mod meeting;
mod pages;
mod past;
mod process;
mod restore;
mod run;

use std::io;
use std::sync::LazyLock;

use tidelock_inputs::{Inputs, Refuted};
use tidelock_protocol::Instant;
use tidelock_protocol::debug::encode;
use tidelock_protocol::world::World;
use xxhash_rust::xxh3::xxh3_128;

pub use self::alone::{HostSnapshot, HostSnapshots};
pub use self::cache::SnapshotCache;
use self::cache::{Index, Name};
pub use self::errand::Caller;
use self::errand::Errand;
use self::group::{Group, Saver};
use self::pages::{PageReader, PageWriter};
pub use self::process::count_own_pages;
pub use self::run::{RunSnapshots, SnapshotReport};
use crate::attempted::Abort;
use crate::parking::ParkedPages;
use crate::shared_memory::SharedMemory;
use crate::{Change, Error, Options, guests};

/// Leave for a run to begin at a snapshot, and to save others.
#[derive(Clone, Copy)]
pub struct Snapshots<'a> {
    pub cache: &'a SnapshotCache,
    /// Runs share snapshots only if they agree in this. It must tell apart the builds of what is above the engine.
    pub lineage: &'a [u8],
    /// No later snapshot is restored.
    pub restores_until: Instant,
    /// A snapshot at one of these times holds all that happens before it.
    pub save_at: &'a [Instant],
    /// Without this, a restored run's sink gets only the records that come after the snapshot.
    pub keeps_records: bool,
    /// Otherwise a time is passed over if running to it costs less than a snapshot would.
    pub saves_at_any_cost: bool,
    /// Whether to wait for another process that is on its way to the same last snapshot.
    pub waits_for_others: bool,
    /// Whether the run ends with [`Change::RestoreSaved`] at the last of those times.
    pub ends_after_saving: bool,
}

impl<'a> Snapshots<'a> {
    /// Restores the latest that fits, and saves none.
    pub fn new(cache: &'a SnapshotCache, lineage: &'a [u8]) -> Self {
        Self {
            cache,
            lineage,
            restores_until: Instant::NEVER,
            save_at: &[],
            keeps_records: true,
            saves_at_any_cost: false,
            waits_for_others: false,
            ends_after_saving: false,
        }
    }
}

/// The snapshots that one world could have.
struct Family<'a> {
    cache: &'a SnapshotCache,
    world: World<'a>,
    hash: u128,
}

/// A snapshot that fits, and whose inputs have been restored.
struct Found {
    name: Name,
    index: Index,
    reader: PageReader,
}

impl<'a> Family<'a> {
    /// `manner` is all else that must agree.
    fn new(
        cache: &'a SnapshotCache,
        world: World<'a>,
        options: Options,
        manner: impl serde::Serialize,
    ) -> Self {
        // A heap has pointers into the shim. Saved registers and translations suit only this processor.
        static MACHINE: LazyLock<(u128, Vec<u8>)> = LazyLock::new(|| {
            let known = guests::shim_hash()
                .and_then(|shim| Ok((shim, std::fs::read("/proc/sys/kernel/random/boot_id")?)));
            known.unwrap_or_else(|_| (fastrand::u128(..), Vec::new()))
        });
        let recorded =
            [options.keeps_payloads, options.records_only_events, options.shows_accesses];
        // A screen may have seen the real machine, so no exact run may begin at its snapshot.
        let manner = (manner, options.runs_code_in_place);
        let hash = xxh3_128(&encode(&(&*MACHINE, recorded, manner, past_of(world, Instant::ZERO))));
        Self { cache, world, hash }
    }

    /// A name for a new snapshot.
    fn name(&self, at: Instant) -> Name {
        Name { family: self.hash, at, past: past_of(self.world, at), serial: fastrand::u64(..) }
    }

    /// Finds the latest snapshot at one of these `times` whose past is this run's, and gives `inputs` its answers.
    fn find(&self, times: std::ops::RangeInclusive<Instant>, inputs: &Inputs) -> Option<Found> {
        let (mut names, mut refuted) = (self.cache.list(self.hash), Refuted::default());
        names.retain(|name| times.contains(&name.at));
        names.chunk_by(|one, next| one.at == next.at).find_map(|names| {
            let past = past_of(self.world, names[0].at);
            names.iter().filter(|name| name.past == past).find_map(|&name| {
                let found = self.cache.read(name).and_then(|(index, reader)| {
                    let fits = index.image.common.restore_inputs(inputs, &reader, &mut refuted)?;
                    Ok(fits.then_some(Found { name, index, reader }))
                });
                found.inspect_err(|_| self.cache.remove(name)).ok()?
            })
        })
    }
}

impl Found {
    /// No guest has been launched yet.
    fn restore_common(&self, shared: &mut SharedMemory) -> Result<(), Error> {
        self.index.image.common.restore(shared, &self.reader).map_err(unusable)
    }

    /// Returns what to make of an `abort` that came while this was being restored, and sees that it can't come again.
    fn blame(&self, abort: Abort, cache: &SnapshotCache) -> Abort {
        let cause = match abort {
            Abort::Failed(Error::Interrupted | Error::Trace(_)) | Abort::Again(Change::Pack(_)) => {
                return abort;
            }
            abort => abort.into_error().to_string(),
        };
        cache.remove(self.name);
        Change::AvoidSnapshot { at: self.name.at, cause }.into()
    }
}

fn past_of(world: World<'_>, at: Instant) -> u128 {
    xxh3_128(&past::past_of(world, at))
}

fn unusable(cause: io::Error) -> Error {
    Error::System { what: "restore it", cause }
}

/// Saves the group that runs the `errand`. Only the outer error ends the attempt.
fn save_group(
    mut errand: Errand<'_>,
    writer: &PageWriter,
    parked: &ParkedPages,
) -> Result<io::Result<Group>, Error> {
    let (shared, is_pack) = (errand.shared(), errand.is_for_pack());
    let may_scan = !shared.control_block().setup.is_disturbed || fastrand::bool();
    Ok(Saver { writer, parked, place: shared.place, is_pack, may_scan }.save(errand.portray()?))
}
