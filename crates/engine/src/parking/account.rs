//! The account of a run's parked pages: where their bytes are, and which lists hold them. Visits and restored snapshots
//! add to it. The guard of memory and the saving of snapshots read it.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::{Board, ListHeader, MAX_PAGES, Page, ParkedPage, Slot};

use super::desk::holders;
use super::history::{Away, Habit, History};
use super::lists::Lists;
use super::round::Round;
use super::store::{Key, PageStore, read_page};
use super::visit::{MAX_HEAP_MAPPINGS, mappings_of};
use crate::machine;
use crate::shared_memory::SharedMemory;

/// What parking has done in a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct ParkingReport {
    /// How many pages were left in a restored snapshot's file, until they were touched.
    pub restored_pages: u64,
    pub visits: u64,
    /// How often a visit has parked a page, and how often it has found that one had come back.
    pub parked_pages: u64,
    pub returned_pages: u64,
    /// For how long all guests were held.
    pub held: Duration,
}

pub struct ParkedPages {
    pub(super) shared: Arc<SharedMemory>,
    pub(super) store: Arc<PageStore>,
    snapshot: OnceLock<File>,
    pub(super) report: Mutex<ParkingReport>,
    pub(super) lists: Mutex<Lists>,
    pub(super) round: Round,
    pub(super) max_mappings: LazyLock<u64>,
}

impl ParkedPages {
    pub(super) fn new(shared: Arc<SharedMemory>, folder: &Path) -> io::Result<Self> {
        let store = Arc::new(PageStore::new(folder)?);
        let files = &shared.control_block().parking.files;
        files[usize::from(Slot::IN_STORE)].store(store.file().as_raw_fd(), Relaxed);
        let (snapshot, report, lists, round) = Default::default();
        let max_mappings = LazyLock::<u64>::new(machine::max_mappings);
        Ok(Self { shared, store, snapshot, report, lists, round, max_mappings })
    }

    pub(super) fn board(&self) -> &Board {
        &self.shared.control_block().parking
    }

    pub(super) fn now_ms(&self) -> u32 {
        self.board().now_ms.load(Relaxed)
    }

    /// The bytes of the parked pages that have come back at least `returns` times.
    pub fn bytes(&self, returns: u8) -> u64 {
        let lists = self.lists.lock();
        let pages = lists.iter().flat_map(|history| &history.away);
        pages.filter(|away| away.habit.returns >= returns).count() as u64 * PAGE_BYTES
    }

    pub fn report(&self) -> ParkingReport {
        *self.report.lock()
    }

    /// Returns the bytes of a page that is parked.
    pub fn read(&self, page: ParkedPage) -> io::Result<Page> {
        let snapshot = self.snapshot.get().filter(|_| page.slot.file == Slot::IN_SNAPSHOT);
        read_page(snapshot.unwrap_or(self.store.file()), page)
    }

    /// Guests that are launched from now on will open this `file` of a snapshot, which must stay open until then.
    pub fn offer_snapshot(shared: &SharedMemory, file: &File) {
        let files = &shared.control_block().parking.files;
        files[usize::from(Slot::IN_SNAPSHOT)].store(file.as_raw_fd(), Relaxed);
    }

    /// Returns whether pages can be parked in the `file` that was offered. The guests have been launched.
    pub fn adopt_snapshot(&self, file: &File) -> bool {
        self.board().files.iter().all(|fd| fd.load(Relaxed) != 0)
            && (self.snapshot.get().is_some()
                || file.try_clone().map(|own| self.snapshot.set(own)).is_ok())
    }

    /// Opens a list of `pages` that are in the snapshot, for a heap or for a process with so many `other_mappings`.
    /// Returns `None` if they lie in too many runs to be parked.
    pub fn add_restored(
        &self,
        pages: &[ParkedPage],
        other_mappings: Option<u64>,
    ) -> Option<ListHeader> {
        let allowed = other_mappings
            .map_or(MAX_HEAP_MAPPINGS, |others| (*self.max_mappings / 2).saturating_sub(others));
        let needed = mappings_of(pages);
        if needed > allowed / 2 || pages.len() > MAX_PAGES {
            return None;
        }
        self.report.lock().restored_pages += pages.len() as u64;
        let (since_ms, habit) = (self.now_ms(), Habit::default());
        let away =
            |page: &ParkedPage| Away { key: Key(page.hash), is_in_store: false, since_ms, habit };
        let mut history = History::new(self.store.clone());
        history.away = pages.iter().map(away).collect();
        Some(ListHeader {
            number: self.lists.lock().add(holders(&self.shared), history),
            length: pages.len() as u32,
            spare_mappings: (allowed - needed).try_into().unwrap_or(u32::MAX),
        })
    }
}
