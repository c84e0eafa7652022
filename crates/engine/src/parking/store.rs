//! The page store: each distinct page once, compressed, in a file that Linux can evict.
//!
//! A page is known by its [`Key`], and its slot never changes or moves while anybody has a reference to it. So
//! a list of keys stands for a process's memory at some moment, for as long as that list is kept.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry as MapEntry;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::{Page, ParkedPage, Slot};
use tidelock_untrusted::drafts::nameless_file_in;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// More than LZ4 makes of any page.
pub const PACKED_BYTES: usize = (PAGE_BYTES + Slot::UNIT_BYTES) as usize;
const SHARDS: usize = 64;
const SIZES: usize = (PAGE_BYTES / Slot::UNIT_BYTES) as usize + 1;
/// Each time that the file has grown by this much, the disk must have that much more.
const STEP_BYTES: u64 = 64 << 20;

/// The 64-bit XXH3 hash of a page, which is the low half of its 128-bit one. The store holds at most one page with any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key(pub u64);

pub struct PageStore {
    file: File,
    /// Hash tables took three times the memory, since the allocator keeps those that they have outgrown.
    index: [Mutex<BTreeMap<Key, Entry>>; SHARDS],
    room: Mutex<Room>,
}

/// All that a store knows besides its file.
#[derive(Serialize, Deserialize)]
pub struct StoreIndex {
    entries: Vec<(Key, Entry)>,
    room: Room,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    slot: Slot,
    references: u32,
    /// More bits of the hash. To compare the bytes would take a read of the disk, when memory is short.
    more_hash: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct Room {
    /// The first units of the slots that nobody uses, by their number of units.
    free: Vec<Vec<u32>>,
    end_unit: u32,
}

fn units(bytes: usize) -> usize {
    bytes.div_ceil(Slot::UNIT_BYTES as usize)
}

/// Puts the bytes of a slot for `page` at the start of `room`, which has [`PACKED_BYTES`]. Returns how many they are.
pub fn pack_page(page: &Page, room: &mut [u8]) -> usize {
    let length = lz4::block::compress_to_buffer(page, None, false, room).expect("any page fits");
    if units(length) < units(page.len()) {
        return length;
    }
    room[..page.len()].copy_from_slice(page);
    page.len()
}

/// As [`Slot::decode`], which the shim must use, in under half the time.
pub fn unpack_page(stored: &[u8], page: &mut Page) -> bool {
    match stored.len() % page.len() {
        0 => Slot::decode(stored, page),
        _ => {
            lz4::block::decompress_to_buffer(stored, Some(PAGE_BYTES as i32), page).ok()
                == Some(PAGE_BYTES as usize)
        }
    }
}

/// Returns the bytes of a `parked` page whose slot is in `file`.
pub fn read_page(file: &File, parked: ParkedPage) -> io::Result<Page> {
    let [mut stored, mut page]: [Page; 2] = [[0; _]; _];
    let stored = stored.get_mut(..parked.slot.bytes.into()).ok_or(io::ErrorKind::InvalidData)?;
    file.read_exact_at(stored, parked.slot.offset())?;
    let is_whole = unpack_page(stored, &mut page) && xxh3_64(&page) == parked.hash;
    if is_whole { Ok(page) } else { Err(io::ErrorKind::InvalidData.into()) }
}

impl PageStore {
    /// The file has no name, and so ends with the run, however that ends.
    pub fn new(folder: &Path) -> io::Result<Self> {
        Ok(Self {
            file: nameless_file_in(folder)?,
            index: std::array::from_fn(|_| Mutex::default()),
            room: Mutex::new(Room { free: vec![Vec::new(); SIZES], end_unit: 0 }),
        })
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn index(&self) -> StoreIndex {
        let entries = self.index.iter().flat_map(|shard| shard.lock().clone()).collect();
        StoreIndex { entries, room: self.room.lock().clone() }
    }

    /// For an empty store, whose file is to be filled to match.
    pub fn set_index(&self, index: &StoreIndex) {
        index.entries.iter().for_each(|&(key, entry)| _ = self.shard(key).insert(key, entry));
        self.room.lock().clone_from(&index.room);
    }

    pub fn file_bytes(&self) -> u64 {
        u64::from(self.room.lock().end_unit) * Slot::UNIT_BYTES
    }

    fn shard(&self, key: Key) -> MutexGuard<'_, BTreeMap<Key, Entry>> {
        self.index[(key.0 >> 32) as usize % SHARDS].lock()
    }

    /// Takes a reference to `page`. Returns `None` if the store has other bytes with the same hash.
    pub fn add(&self, page: &Page) -> io::Result<Option<(Key, Slot)>> {
        self.add_as(xxh3_128(page), page)
    }

    /// The same, for a caller that has its 128-bit `hash`.
    pub fn add_as(&self, hash: u128, page: &Page) -> io::Result<Option<(Key, Slot)>> {
        let (key, more_hash) = (Key(hash as u64), (hash >> 64) as u32);
        let mut shard = self.shard(key);
        let entry = match shard.entry(key) {
            MapEntry::Occupied(entry) if entry.get().more_hash != more_hash => return Ok(None),
            MapEntry::Occupied(entry) => entry.into_mut(),
            MapEntry::Vacant(room) => {
                room.insert(Entry { slot: self.write(page)?, references: 0, more_hash })
            }
        };
        entry.references += 1;
        Ok(Some((key, entry.slot)))
    }

    /// Takes another reference to a page to which the caller has one.
    pub fn retain(&self, key: Key) {
        self.shard(key).get_mut(&key).expect("the caller has a reference").references += 1;
    }

    /// Gives a reference back. The last one frees the slot.
    pub fn release(&self, key: Key) {
        let mut shard = self.shard(key);
        let entry = shard.get_mut(&key).expect("the caller has a reference");
        entry.references -= 1;
        if entry.references == 0 {
            if entry.slot.bytes > 0 {
                self.room.lock().free[units(entry.slot.bytes.into())].push(entry.slot.unit);
            }
            shard.remove(&key);
        }
    }

    fn write(&self, page: &Page) -> io::Result<Slot> {
        let file = Slot::IN_STORE;
        if *page == [0; _] {
            return Ok(Slot { unit: 0, bytes: 0, file });
        }
        let mut room = [0; PACKED_BYTES];
        let length = pack_page(page, &mut room);
        let stored = &room[..length];
        let slot = Slot { unit: self.allocate(stored.len())?, bytes: stored.len() as u16, file };
        self.file.write_all_at(stored, slot.offset())?;
        Ok(slot)
    }

    fn allocate(&self, bytes: usize) -> io::Result<u32> {
        let mut room = self.room.lock();
        if let Some(unit) = room.free[units(bytes)].pop() {
            return Ok(unit);
        }
        let start = room.end_unit;
        room.end_unit =
            start.checked_add(units(bytes) as u32).ok_or(io::ErrorKind::FileTooLarge)?;
        let step = |unit: u32| u64::from(unit) * Slot::UNIT_BYTES / STEP_BYTES;
        if step(start) != step(room.end_unit) {
            let disk = rustix::fs::fstatvfs(&self.file)?;
            // The second step is left for the trace, and for the user's other programs.
            if disk.f_bavail.saturating_mul(disk.f_frsize) < 2 * STEP_BYTES {
                return Err(rustix::io::Errno::NOSPC.into());
            }
        }
        Ok(start)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tidelock_protocol::parking::State;

    use super::*;

    fn store() -> PageStore {
        PageStore::new(&std::env::temp_dir()).unwrap()
    }

    /// Zeros for 0, and the higher the number, the more noise.
    fn page(number: u8) -> Page {
        let mut page = [0; _];
        fastrand::Rng::with_seed(number.into()).fill(&mut page[..usize::from(number) * 256]);
        page
    }

    #[test]
    fn other_bytes_with_the_same_hash_are_not_shared() {
        let store = store();
        let (key, slot) = store.add(&page(3)).unwrap().unwrap();
        let hash = xxh3_128(&page(4)) >> 64 << 64 | u128::from(key.0);
        assert_eq!(store.add_as(hash, &page(4)).unwrap(), None);
        assert_eq!(store.add(&page(3)).unwrap(), Some((key, slot)));
    }

    proptest! {
        #[test]
        fn pages_last_as_long_as_their_references_and_dead_slots_are_used_again(
            steps in prop::collection::vec((0..=16_u8, any::<bool>()), 0..400),
        ) {
            let (store, mut held) = (store(), Vec::<(u8, Key, Slot)>::new());
            for (number, is_release) in steps {
                if is_release && !held.is_empty() {
                    store.release(held.swap_remove(usize::from(number) % held.len()).1);
                } else {
                    let (key, slot) = store.add(&page(number)).unwrap().unwrap();
                    held.push((number, key, slot));
                }
            }
            prop_assert!(store.file_bytes() <= 10 * PAGE_BYTES);
            for (number, key, slot) in held {
                let parked = ParkedPage::new(0, State::Parked, 0, slot, key.0);
                prop_assert_eq!(read_page(store.file(), parked).unwrap(), page(number));
                store.release(key);
            }
            prop_assert!(store.index.iter().all(|shard| shard.lock().is_empty()));
        }
    }
}
