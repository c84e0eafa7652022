//! The pages of snapshots, keyed by their content and stored as [parked](crate::parking) ones are.
//!
//! A snapshot's file holds only the pages that its predecessor lacked, each once. All of a snapshot's bytes are
//! kept as pages, and each is checked against its hash when it is read.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::{Page, ParkedPage, Slot, State};
use xxhash_rust::xxh3::xxh3_128;

use super::forecast::Forecast;
use super::helpers::Helpers;
use crate::parking::{PACKED_BYTES, pack_page, unpack_page};

/// So many pages are copied with one call, and stay in the processor's cache until they have been used.
const BATCH_PAGES: usize = 64;
const UNIT_BYTES: usize = Slot::UNIT_BYTES as usize;
/// The disk is looked at each time that a file has grown by this much.
const LOOK_BYTES: u64 = 4 << 20;
const SHARDS: usize = 64;
/// Reading across a gap of this size costs less than a second read.
const MAX_GAP_BYTES: u64 = 4 << 10;

/// The XXH3 hash of a page. It is wide enough to stand for the bytes.
type Key = [u8; 16];

/// As a [`Slot`], in the file with this number. A page of zeros has no bytes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Location {
    file: u32,
    unit: u32,
    bytes: u16,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredPage {
    /// In a process, or in a file.
    pub address: u64,
    key: Key,
    location: Location,
}

/// Some bytes, less their pages of zeros, or a sparse file, less its holes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Blob {
    pub bytes: u64,
    pub pages: Vec<StoredPage>,
}

impl Location {
    fn offsets(self) -> Range<u64> {
        let start = u64::from(self.unit) * Slot::UNIT_BYTES;
        start..start + u64::from(self.bytes)
    }
}

impl StoredPage {
    /// Equal for the pages that processes may share since a fork.
    pub fn address_and_key(&self) -> (u64, Key) {
        (self.address, self.key)
    }

    pub fn is_zero(&self) -> bool {
        self.location.bytes == 0
    }

    /// The number of the file that has its bytes.
    pub fn file(&self) -> Option<u32> {
        (!self.is_zero()).then_some(self.location.file)
    }

    /// Returns the entry of a list that parks it at `address`, if it can be read from the file with this `number`.
    pub fn parked_in(&self, number: u32, address: u64, protection: u32) -> Option<ParkedPage> {
        static ZEROS: LazyLock<Key> = LazyLock::new(|| key_of(&[0; _]));
        let Location { file, unit, bytes } = self.location;
        let slot = Slot { unit, bytes, file: Slot::IN_SNAPSHOT };
        // The low half of XXH3's 128 bits are its 64, for anything as long as a page.
        let hash = u128::from_ne_bytes(if self.is_zero() { *ZEROS } else { self.key }) as u64;
        (self.is_zero() || file == number)
            .then(|| ParkedPage::new(address, State::Parked, protection, slot, hash))
    }
}

fn key_of(page: &Page) -> Key {
    xxh3_128(page).to_ne_bytes()
}

/// The ranges that pages with these `addresses` make up, in their order.
fn ranges_of(addresses: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
    let mut ranges = Vec::<Range<u64>>::new();
    for address in addresses {
        match ranges.last_mut() {
            Some(last) if last.end == address => last.end += PAGE_BYTES,
            _ => ranges.push(address..address + PAGE_BYTES),
        }
    }
    ranges
}

pub fn pages_in(range: Range<u64>) -> impl Iterator<Item = u64> {
    range.step_by(PAGE_BYTES as usize)
}

pub fn length_of(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}

/// Room for a batch of pages, and for their stored bytes.
struct Buffers {
    pages: Vec<Page>,
    stored: Vec<u8>,
}

fn with_buffers<T>(work: impl FnOnce(&mut Buffers) -> T) -> T {
    thread_local!(static SPARE: std::cell::Cell<Option<Buffers>> = const { std::cell::Cell::new(None) });
    let mut buffers = SPARE.take().unwrap_or_else(|| Buffers {
        pages: vec![[0; _]; BATCH_PAGES],
        stored: vec![0; BATCH_PAGES * (PAGE_BYTES + MAX_GAP_BYTES) as usize],
    });
    let result = work(&mut buffers);
    SPARE.set(Some(buffers));
    result
}

/// How much of its disk a file may take.
#[derive(Clone, Copy)]
pub struct Room {
    pub max_bytes: u64,
    /// What must stay free, since other processes may be filling the disk too, and the traces come first.
    pub reserve_bytes: u64,
}

pub fn no_room() -> io::Error {
    io::Error::other("the cache of snapshots has no room for it")
}

/// Adds pages to one file, from any number of threads.
pub struct PageWriter {
    file: File,
    number: u32,
    end: AtomicU64,
    room: Room,
    forecast: Mutex<Forecast>,
    known: [Mutex<FxHashMap<Key, Location>>; SHARDS],
    pub helpers: Helpers,
}

impl PageWriter {
    /// `file` is empty, and the `known` pages are in files with other numbers.
    pub fn new<'a>(
        file: File,
        number: u32,
        room: Room,
        known: impl Iterator<Item = &'a StoredPage>,
    ) -> Self {
        let shards = std::array::from_fn(|_| Mutex::default());
        let writer = Self {
            file,
            number,
            end: 0.into(),
            room,
            forecast: Mutex::default(),
            known: shards,
            helpers: Helpers::default(),
        };
        known.for_each(|page| _ = writer.shard(page.key).insert(page.key, page.location));
        writer
    }

    fn shard(&self, key: Key) -> MutexGuard<'_, FxHashMap<Key, Location>> {
        self.known[usize::from(key[0]) % SHARDS].lock()
    }

    /// Writes `bytes` after all that the file has, and returns their offset.
    pub fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.end.fetch_add(bytes.len() as u64, Relaxed);
        let end = offset + bytes.len() as u64;
        let is_look_due = offset / LOOK_BYTES != end / LOOK_BYTES;
        if end > self.room.max_bytes || is_look_due && end > self.room_bytes(offset) {
            return Err(no_room());
        }
        self.file.write_all_at(bytes, offset).map(|()| offset)
    }

    /// Returns the size that the file may reach, which has `bytes` now.
    fn room_bytes(&self, bytes: u64) -> u64 {
        let free_bytes = crate::machine::free_bytes(&self.file);
        self.room.max_bytes.min(bytes + free_bytes.saturating_sub(self.room.reserve_bytes))
    }

    /// About so many `bytes` of pages are about to be stored. That will fail as soon as it is clear that they can't fit.
    pub fn expect(&self, bytes: u64) {
        *self.forecast.lock() = Forecast::new(bytes / PAGE_BYTES);
    }

    /// So many more `pages` have been stored.
    fn judge_room(&self, pages: usize) -> io::Result<()> {
        let bytes = self.end.load(Relaxed);
        let Some(likely_bytes) = self.forecast.lock().add(pages as u64, bytes) else {
            return Ok(());
        };
        let room_bytes = self.room_bytes(bytes);
        // A forecast may well be wrong by a fifth.
        if likely_bytes - likely_bytes / 5 <= room_bytes {
            return Ok(());
        }
        let [likely, room, written] = [likely_bytes, room_bytes, bytes].map(|bytes| bytes >> 20);
        Err(io::Error::other(format!(
            "{}: it would take about {likely} MiB of {room}, as its first {written} MiB have shown",
            no_room()
        )))
    }

    /// Stores the pages at these `addresses`. `read` fills a buffer with the bytes of some ranges.
    pub fn store(
        &self,
        addresses: &[u64],
        read: impl Fn(&[Range<u64>], &mut [u8]) -> io::Result<()> + Sync,
    ) -> io::Result<Vec<StoredPage>> {
        let batches = Vec::from_iter(
            addresses.chunks(BATCH_PAGES).map(|batch| (batch, Mutex::new(Vec::new()))),
        );
        self.helpers.share(&batches, |(batch, results)| {
            with_buffers(|Buffers { pages, stored }| {
                let pages = &mut pages[..batch.len()];
                read(&ranges_of(batch.iter().copied()), pages.as_flattened_mut())?;
                self.store_batch(batch, pages, stored, &mut results.lock())
            })
        })?;
        Ok(batches.into_iter().flat_map(|(_, results)| results.into_inner()).collect())
    }

    fn store_batch(
        &self,
        addresses: &[u64],
        pages: &[Page],
        room: &mut [u8],
        all: &mut Vec<StoredPage>,
    ) -> io::Result<()> {
        // The new pages, by their index in `all`. Until they are written, their units count from the start of `room`.
        let (mut new, mut used_bytes) = (Vec::<usize>::new(), 0);
        for (&address, page) in addresses.iter().zip(pages) {
            if *page == [0; _] {
                all.push(StoredPage {
                    address,
                    key: Key::default(),
                    location: Location::default(),
                });
                continue;
            }
            let key = key_of(page);
            let known = self.shard(key).get(&key).copied();
            let location = known.unwrap_or_else(|| {
                let twin = new.iter().map(|&index| all[index]).find(|other| other.key == key);
                new.push(all.len());
                twin.map(|twin| twin.location).unwrap_or_else(|| {
                    let unit = (used_bytes / UNIT_BYTES) as u32;
                    let bytes = pack_page(page, &mut room[used_bytes..][..PACKED_BYTES]);
                    used_bytes += bytes.next_multiple_of(UNIT_BYTES);
                    Location { file: self.number, unit, bytes: bytes as u16 }
                })
            });
            all.push(StoredPage { address, key, location });
        }
        let first_unit = (self.append(&room[..used_bytes])? / Slot::UNIT_BYTES) as u32;
        for index in new {
            let StoredPage { key, location, .. } = &mut all[index];
            location.unit += first_unit;
            self.shard(*key).insert(*key, *location);
        }
        self.judge_room(pages.len())
    }

    pub fn store_bytes(&self, bytes: &[u8]) -> io::Result<Blob> {
        let mut pages =
            self.store(&Vec::from_iter(pages_in(0..bytes.len() as u64)), |ranges, into| {
                let copied = io::Read::read(&mut &bytes[ranges[0].start as usize..], into)?;
                into[copied..].fill(0);
                Ok(())
            })?;
        pages.retain(|page| !page.is_zero());
        Ok(Blob { bytes: bytes.len() as u64, pages })
    }

    /// Stores the pages of a sparse `file` that are wanted, by their offset. Those of zeros are among them, so that the
    /// file gets the same holes back: a host tells by those whether it may have stored into shared memory.
    pub fn store_file(&self, file: &File, is_wanted: impl Fn(u64) -> bool) -> io::Result<Blob> {
        let (mut offsets, mut end, bytes) = (Vec::new(), 0, file.metadata()?.len());
        loop {
            let start = match seek(file, SeekFrom::Data(end)) {
                Err(Errno::NXIO) => break,
                start => start?,
            };
            end = seek(file, SeekFrom::Hole(start))?.next_multiple_of(PAGE_BYTES);
            offsets.extend(pages_in(start - start % PAGE_BYTES..end).filter(|&at| is_wanted(at)));
        }
        let pages = self.store(&offsets, |ranges, into| read_ranges(file, bytes, ranges, into))?;
        Ok(Blob { bytes, pages })
    }
}

/// Fills a buffer with some ranges of a `file`, which counts as zeros from its `end` on.
pub fn read_ranges(
    file: &File,
    end: u64,
    ranges: &[Range<u64>],
    mut into: &mut [u8],
) -> io::Result<()> {
    ranges.iter().try_for_each(|range| {
        let part = into.split_off_mut(..length_of(range)).expect("the buffer has room for all");
        let (held, beyond) = part.split_at_mut((range.end.min(end) - range.start) as usize);
        beyond.fill(0);
        file.read_exact_at(held, range.start)
    })
}

/// The files that hold a snapshot's pages, by their numbers.
pub struct PageReader {
    files: BTreeMap<u32, File>,
    pub helpers: Helpers,
}

impl PageReader {
    pub fn new(files: BTreeMap<u32, File>) -> Self {
        Self { files, helpers: Helpers::default() }
    }

    /// Returns the number of the largest file.
    pub fn largest_file(&self) -> Option<u32> {
        let bytes = |number: &u32| self.file(*number).metadata().map_or(0, |file| file.len());
        self.files.keys().copied().max_by_key(bytes)
    }

    pub fn file(&self, number: u32) -> &File {
        &self.files[&number]
    }

    /// Gives `write` the bytes of the `pages` in batches, in any order, with the ranges that each batch makes up.
    pub fn load(
        &self,
        pages: &[StoredPage],
        write: impl Fn(&[Range<u64>], &[u8]) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        self.helpers.share(&Vec::from_iter(pages.chunks(BATCH_PAGES)), |batch| {
            with_buffers(|buffers| {
                self.load_batch(batch, buffers)?;
                let ranges = ranges_of(batch.iter().map(|page| page.address));
                write(&ranges, buffers.pages[..batch.len()].as_flattened())
            })
        })
    }

    fn load_batch(
        &self,
        batch: &[StoredPage],
        Buffers { pages, stored }: &mut Buffers,
    ) -> io::Result<()> {
        let damaged = || io::Error::other("a page is damaged");
        let mut wanted = Vec::from_iter(batch.iter().zip(pages));
        wanted.extract_if(.., |(page, _)| page.is_zero()).for_each(|(_, into)| into.fill(0));
        wanted.sort_unstable_by_key(|(page, _)| (page.location.file, page.location.unit));
        for near in wanted.chunk_by_mut(|(one, _), (next, _)| {
            one.location.file == next.location.file
                && next.location.offsets().start <= one.location.offsets().end + MAX_GAP_BYTES
        }) {
            let (first, last) = (near[0].0.location, near[near.len() - 1].0.location);
            let span = first.offsets().start..last.offsets().end;
            let file = self.files.get(&first.file).ok_or_else(damaged)?;
            file.read_exact_at(&mut stored[..length_of(&span)], span.start)?;
            for (page, into) in near {
                let start = (page.location.offsets().start - span.start) as usize;
                let bytes = &stored[start..][..page.location.bytes.into()];
                if !unpack_page(bytes, into) || key_of(into) != page.key {
                    return Err(damaged());
                }
            }
        }
        Ok(())
    }

    pub fn load_bytes(&self, blob: &Blob) -> io::Result<Vec<u8>> {
        let all = Mutex::new(vec![0; blob.bytes as usize]);
        self.load_ranges(blob, |offset, bytes| {
            io::Write::write(&mut &mut all.lock()[offset as usize..], bytes).map(drop)
        })?;
        Ok(all.into_inner())
    }

    /// `file` has only zeros.
    pub fn load_file(&self, blob: &Blob, file: &File) -> io::Result<()> {
        self.load_ranges(blob, |offset, bytes| file.write_all_at(bytes, offset))?;
        file.set_len(blob.bytes)
    }

    fn load_ranges(
        &self,
        blob: &Blob,
        write: impl Fn(u64, &[u8]) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        self.load(&blob.pages, |ranges, mut bytes| {
            ranges.iter().try_for_each(|range| {
                write(
                    range.start,
                    bytes.split_off(..length_of(range)).expect("the bytes are theirs"),
                )
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Zeros for 0, and the higher the number, the more noise.
    fn page(number: u8) -> Page {
        let mut page = [0; _];
        fastrand::Rng::with_seed(number.into()).fill(&mut page[..usize::from(number) * 256]);
        page
    }

    proptest! {
        #[test]
        fn pages_are_stored_once_and_come_back_whole_or_not_at_all(
            numbers in prop::collection::vec(0..=16_u8, 0..200),
            cut in 0..5000_usize,
            damage in any::<prop::sample::Index>(),
        ) {
            let mut bytes = Vec::from_iter(numbers.into_iter().flat_map(page));
            bytes.truncate(bytes.len().saturating_sub(cut));
            let files = [(); 2].map(|()| tempfile::tempfile().unwrap());
            let store = |number: usize, known: &Blob| {
                let file = files[number].try_clone().unwrap();
                let room = Room { max_bytes: u64::MAX, reserve_bytes: 0 };
                PageWriter::new(file, number as u32, room, known.pages.iter()).store_bytes(&bytes).unwrap()
            };
            let second = store(1, &store(0, &Blob::default()));
            let [first_bytes, second_bytes] = files.each_ref().map(|file| file.metadata().unwrap().len());
            prop_assert!(first_bytes <= 11 * PAGE_BYTES && second_bytes == 0);

            let reader = PageReader::new((0..).zip(files).collect());
            prop_assert_eq!(&reader.load_bytes(&second).unwrap(), &bytes);
            reader.files[&0].write_all_at(b"?", damage.index(first_bytes as usize + 1) as u64).unwrap();
            prop_assert!(reader.load_bytes(&second).ok().is_none_or(|loaded| loaded == bytes));
        }
    }
}
