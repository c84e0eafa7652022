//! The engine's side of the [spill file](tidelock_protocol::spill), which holds the hosts' files once they
//! take too much memory.

use std::fs::File;
use std::io;
use std::num::NonZeroU16;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rangemap::RangeSet;
use rustix::fs::{
    Access, FallocateFlags, StatVfs, StatVfsMountFlags, access, fallocate, fstat, fstatvfs,
    ftruncate, statfs,
};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tidelock_protocol::mailbox::{Mailbox, Setup};
use tidelock_protocol::merging::Twin;
use tidelock_protocol::parking::Page;
use tidelock_protocol::spill::{Account, Request, SpilledPage, WINDOWS};

use crate::merging::Twins;
use crate::parking::{Key, PageStore, StoreIndex};
use crate::requests::damaged;
use crate::{Error, Options, machine};

/// Files may take these shares of the `memory_budget`, and of the machine's memory. Only a host that
/// writes can spill, so at worst they take twice that.
const BUDGET_SHARE: u64 = 8;
const MACHINE_SHARE: u64 = 32;
/// They may take so many times less in a run that parks pages.
const TIGHTENING: u64 = 8;
/// A host that spilled less at a time would do so for each page that it appends to.
const MIN_SHARE_BYTES: u64 = 64 << 10;
/// The most that the merge area holds.
const MERGE_AREA_BYTES: u64 = 16 << 30;
const DISTURBED_MERGE_AREA_BYTES: u64 = 32 << 20;
/// What keeping equal pages and files once leaves of the disk for all else.
const SPARE_DISK_BYTES: u64 = 2 << 30;

pub struct SpillFile {
    pub folder: PathBuf,
    store: PageStore,
    free_windows: Mutex<RangeSet<u64>>,
    /// Made for the first host that looks for equal pages. No snapshot keeps it.
    twins: Mutex<Option<Twins>>,
}

/// All that the engine knows of a spill file besides its bytes.
#[derive(Serialize, Deserialize)]
pub struct SpillIndex {
    store: StoreIndex,
    free_windows: Vec<Range<u64>>,
}

/// A file on a tmpfs would save no memory, so then the result is the usual folder for large temporary files.
fn on_disk(wanted: &Path) -> &Path {
    let is_fit = |&folder: &&Path| {
        statfs(folder).is_ok_and(|volume| volume.f_type != libc::TMPFS_MAGIC)
            && access(folder, Access::WRITE_OK).is_ok()
    };
    [wanted, Path::new("/var/tmp")].into_iter().find(is_fit).unwrap_or(wanted)
}

fn cannot_keep_in(folder: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| {
        Error::Machine(format!("can't keep the hosts' files in {}: {cause}", folder.display()))
    }
}

impl SpillFile {
    pub fn new(scratch_folder: &Path) -> Result<Self, Error> {
        let folder = on_disk(scratch_folder);
        let store = PageStore::new(folder).map_err(cannot_keep_in(folder))?;
        Ok(Self {
            folder: folder.into(),
            store,
            free_windows: Mutex::new(RangeSet::from([WINDOWS])),
            twins: Mutex::default(),
        })
    }

    pub fn file(&self) -> &File {
        self.store.file()
    }

    /// How much of the merge area is filled.
    pub fn merged_bytes(&self) -> u64 {
        self.twins.lock().as_ref().map_or(0, Twins::held_bytes)
    }

    pub fn index(&self) -> SpillIndex {
        SpillIndex {
            store: self.store.index(),
            free_windows: self.free_windows.lock().iter().cloned().collect(),
        }
    }

    /// For a new spill file, which is to be filled to match.
    pub fn set_index(&self, index: &SpillIndex) {
        self.store.set_index(&index.store);
        *self.free_windows.lock() = index.free_windows.iter().cloned().collect();
    }

    pub fn open_account(&self, account: &Account, options: Options, hosts: usize) {
        let of_budget = options.memory_budget_bytes.unwrap_or(u64::MAX) / BUDGET_SHARE;
        let bytes = of_budget.min(machine::memory_bytes().unwrap_or(u64::MAX) / MACHINE_SHARE);
        account.fd.store(self.store.file().as_raw_fd(), Relaxed);
        account.allowed_bytes.store(bytes, Relaxed);
        account.share_bytes.store((bytes / hosts.max(1) as u64).max(MIN_SHARE_BYTES), Relaxed);
    }

    /// Files give way to programs' pages, which cost a fault to bring back. This is done once, when parking begins.
    pub fn tighten(account: &Account) {
        account.allowed_bytes.update(Relaxed, Relaxed, |bytes| bytes / TIGHTENING);
        account
            .share_bytes
            .update(Relaxed, Relaxed, |bytes| (bytes / TIGHTENING).max(MIN_SHARE_BYTES));
    }

    /// Answers the request in the mailbox of the host that is called `name`.
    pub fn serve(&self, name: &str, mailbox: &mut Mailbox, setup: &Setup) -> Result<(), Error> {
        let host = mailbox.command.host;
        let given = mailbox.part.contents();
        let words = || Vec::from_iter(given.as_chunks().0.iter().copied().map(u64::from_ne_bytes));
        let mut result = Vec::new();
        match Request::from_word(mailbox.report.question).ok_or_else(|| damaged(name))? {
            Request::Store => {
                for page in given.as_chunks().0 {
                    let stored = self.store(page).map_err(cannot_keep_in(&self.folder))?;
                    result.extend(stored.map_or([0; 2], SpilledPage::to_words));
                }
            }
            Request::Release => {
                words().into_iter().step_by(2).for_each(|hash| self.store.release(Key(hash)))
            }
            Request::OpenWindow => {
                let [bytes @ (1..)] = words()[..] else { return Err(damaged(name)) };
                result.push(
                    self.open_window(bytes).map_err(cannot_keep_in(&self.folder))?.unwrap_or(0),
                );
            }
            Request::CloseWindow => match words()[..] {
                [start, end] if WINDOWS.start <= start && start < end && end <= WINDOWS.end => {
                    self.free_windows.lock().insert(start..end);
                }
                _ => return Err(damaged(name)),
            },
            Request::FindTwins => {
                let may_grow = self.takes_equal_pages(setup);
                let twins = self.twins(setup).find(host, &words(), may_grow);
                result.extend(twins.into_iter().map(Twin::to_word));
            }
            Request::FindFile => {
                let [hash] = words()[..] else { return Err(damaged(name)) };
                let is_common = self.twins(setup).is_common(host, hash);
                result.push((is_common && self.takes_equal_pages(setup)).into());
            }
        }
        let result = Vec::from_iter(result.into_iter().flat_map(u64::to_ne_bytes));
        assert!(mailbox.part.set(&result), "a result is no longer than its request");
        Ok(())
    }

    /// To keep what is equal once only saves memory, so it must never end a run. It would on a full disk, and on a
    /// `noexec` one if the processor is to run the pages in place.
    fn takes_equal_pages(&self, setup: &Setup) -> bool {
        let is_noexec = |volume: StatVfs| volume.f_flag.contains(StatVfsMountFlags::NOEXEC);
        let forbids_code = setup.runs_code_in_place && fstatvfs(self.file()).is_ok_and(is_noexec);
        !forbids_code && machine::free_bytes(self.file()) > SPARE_DISK_BYTES
    }

    fn twins(&self, setup: &Setup) -> MappedMutexGuard<'_, Twins> {
        let create = || {
            let bytes =
                if setup.is_disturbed { DISTURBED_MERGE_AREA_BYTES } else { MERGE_AREA_BYTES };
            let area = self.open_window(bytes).ok().flatten().map(|start| start..start + bytes);
            let hosts = setup.processes.count() as usize;
            Twins::new(hosts, area.unwrap_or_default(), setup.is_disturbed)
        };
        MutexGuard::map(self.twins.lock(), |twins| twins.get_or_insert_with(create))
    }

    /// Returns `None` for zeros, and for a page whose hash the store knows with other bytes.
    fn store(&self, page: &Page) -> io::Result<Option<SpilledPage>> {
        let added = if *page == [0; _] { None } else { self.store.add(page)? };
        Ok(added.map(|(Key(hash), slot)| {
            let bytes = NonZeroU16::new(slot.bytes).expect("only zeros take no room");
            SpilledPage { hash, unit: slot.unit, bytes }
        }))
    }

    /// Returns `None` if none is left, or if this file system can't have vast files with holes.
    fn open_window(&self, bytes: u64) -> io::Result<Option<u64>> {
        let mut free = self.free_windows.lock();
        let Some(room) = free.iter().find(|room| room.end - room.start >= bytes) else {
            return Ok(None);
        };
        let window = room.start..room.start + bytes;
        let (file, punch) =
            (self.store.file(), FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE);
        let length = window.end.max(fstat(file)?.st_size as u64);
        match fallocate(file, punch, window.start, bytes).and_then(|()| ftruncate(file, length)) {
            Err(Errno::OPNOTSUPP | Errno::FBIG) => return Ok(None),
            result => result?,
        }
        free.remove(window.clone());
        Ok(Some(window.start))
    }
}
