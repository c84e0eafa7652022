//! Snapshots of a host that runs alone. They keep no records and no packets, which the caller has.

use std::io;

use tidelock_inputs::Inputs;
use tidelock_protocol::mailbox::Doorbell;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};

use super::cache::Index;
use super::errand::{Caller, Errand};
use super::image::{Common, Image};
use super::restore::Restorer;
use super::{Family, Found, SnapshotCache, Snapshots, save_group};
use crate::attempted::Abort;
use crate::parking::ParkedPages;
use crate::shared_memory::SharedMemory;
use crate::{Error, Options};

/// What a host that runs alone needs for saving itself.
pub struct HostSnapshots {
    pub table: Vec<u8>,
    pub host: HostId,
    pub options: Options,
    /// The latest that it has saved, or else the one from which it was restored.
    pub latest: Option<Index>,
}

/// A snapshot of one host that is ready to be restored.
pub struct HostSnapshot<'a> {
    cache: &'a SnapshotCache,
    found: Found,
    pub note: Vec<u8>,
}

fn family<'a>(
    cache: &'a SnapshotCache,
    lineage: &[u8],
    world: World<'a>,
    host: HostId,
    options: Options,
) -> Family<'a> {
    Family::new(cache, world, options, ("alone", lineage, host))
}

impl HostSnapshots {
    /// The host has paused `at` that time. Only the outer error ends the attempt.
    pub fn save(
        &mut self,
        caller: Caller<'_>,
        (inputs, parked): (&Inputs, &ParkedPages),
        Snapshots { cache, lineage, .. }: Snapshots<'_>,
        at: Instant,
        note: &[u8],
    ) -> Result<io::Result<()>, Error> {
        let name =
            family(cache, lineage, crate::world_in(&self.table)?, self.host, self.options).name(at);
        let draft = match cache.draft(self.latest.as_ref()) {
            Ok(draft) => draft,
            Err(cause) => return Ok(Err(cause)),
        };
        let group = save_group(Errand::new(caller, Doorbell(0), self.host), &draft.pages, parked)?;
        Ok(group.and_then(|group| {
            let image = Image {
                common: Common::save(caller.shared, inputs, &draft.pages)?,
                packs: Vec::new(),
                groups: vec![group],
                hosts: Vec::new(),
                note: draft.pages.store_bytes(note)?,
            };
            self.latest = Some(cache.publish(draft, name, image)?);
            Ok(())
        }))
    }
}

impl<'a> HostSnapshot<'a> {
    /// Finds the latest that fits, and gives `inputs` its answers.
    pub fn find(
        snapshots: Snapshots<'a>,
        world: World<'_>,
        host: HostId,
        inputs: &Inputs,
        options: Options,
    ) -> Option<Self> {
        let Snapshots { cache, lineage, restores_until, .. } = snapshots;
        let found = family(cache, lineage, world, host, options)
            .find(Instant::ZERO..=restores_until, inputs)?;
        let note = found.reader.load_bytes(&found.index.image.note);
        Some(Self { cache, note: note.inspect_err(|_| cache.remove(found.name)).ok()?, found })
    }

    pub fn at(&self) -> Instant {
        self.found.name.at
    }

    pub(crate) fn restore_common(&self, shared: &mut SharedMemory) -> Result<(), Abort> {
        self.found
            .restore_common(shared)
            .map_err(|error| self.found.blame(error.into(), self.cache))
    }

    /// Makes the host's processes. Returns what its next snapshot builds on.
    pub(crate) fn restore(self, caller: Caller<'_>, host: HostId) -> Result<Index, Abort> {
        let Found { name, index, reader } = &self.found;
        let restored = Restorer { reader, parking: None, at: name.at }
            .restore(&index.image.groups[0], Errand::new(caller, Doorbell(0), host));
        restored.map_err(|error| self.found.blame(error.into(), self.cache))?;
        Ok(self.found.index)
    }
}
