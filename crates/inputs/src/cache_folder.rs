//! A folder of the user's cache whose entries are named by hashes, and which all jobs of the machine share.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use tempfile::NamedTempFile;
use tidelock_protocol::lower::MARKER;
use tidelock_untrusted::{Directory, drafts};

use crate::Hash;

/// An entry's modification time says when it was last used, to within this.
const USE_RESOLUTION: Duration = Duration::from_secs(60 * 60);
const DRAFT_PREFIX: &str = ".tidelock-unfinished-";
const LOOK_PERIOD: Duration = Duration::from_millis(5);

#[derive(Debug)]
pub(crate) struct CacheFolder {
    path: PathBuf,
    /// Beyond this, the entries that were used longest ago are removed.
    max_bytes: u64,
    /// What this process may add before it next removes entries.
    credit_bytes: AtomicU64,
}

impl CacheFolder {
    /// The folder is hidden from guests.
    pub fn open(path: &Path, max_bytes: u64) -> io::Result<Self> {
        if !path.join(MARKER).exists() {
            fs::create_dir_all(path)?;
            File::create(path.join(MARKER))?;
        }
        Ok(Self { path: path.into(), max_bytes, credit_bytes: 0.into() })
    }

    /// Returns what `read` finds in the entry, or else what `make` returns, which should [keep](Self::keep)
    /// one. Of several jobs that lack an entry one makes it. The others wait for it, but no longer than
    /// `patience`, since that job may have been stopped.
    pub fn read_or_make<T>(
        &self,
        name: blake3::Hash,
        patience: Duration,
        read: impl Fn(File) -> Option<T>,
        make: impl FnOnce() -> T,
    ) -> T {
        let find = || self.entry(name).ok().and_then(&read);
        find().unwrap_or_else(|| {
            let _turn = self.lock(name, patience);
            find().unwrap_or_else(make)
        })
    }

    pub fn draft(&self) -> io::Result<NamedTempFile> {
        if self.credit_bytes.compare_exchange(0, self.max_bytes / 8, Relaxed, Relaxed).is_ok() {
            let _only_costs_room = self.evict();
        }
        drafts::track(|| NamedTempFile::with_prefix_in(DRAFT_PREFIX, &self.path))
    }

    /// Nothing is synced, so readers must check what they find.
    pub fn keep(&self, name: blake3::Hash, draft: NamedTempFile) -> io::Result<File> {
        let bytes = self.weight(draft.as_file().metadata()?.len());
        self.credit_bytes.update(Relaxed, Relaxed, |credit| credit.saturating_sub(bytes));
        Ok(draft.persist(self.path.join(name.to_string()))?)
    }

    /// Keeps `body` after a checksum of it and of its `name`.
    pub fn write_checked(&self, name: blake3::Hash, body: &[u8]) -> io::Result<()> {
        let mut draft = self.draft()?;
        io::Write::write_all(
            &mut draft,
            &[blake3::keyed_hash(name.as_bytes(), body).as_bytes(), body].concat(),
        )?;
        self.keep(name, draft).map(drop)
    }

    /// Returns that body, unless the `entry` is damaged, cut short or under another's name.
    pub fn read_checked(name: blake3::Hash, entry: &File) -> Option<Vec<u8>> {
        let mut entry = tidelock_untrusted::budget::read_file(entry).ok()?;
        let (checksum, body) = entry.split_first_chunk()?;
        (blake3::keyed_hash(name.as_bytes(), body) == *checksum)
            .then(|| entry.split_off(blake3::OUT_LEN))
    }

    pub fn remove(&self, name: blake3::Hash) -> io::Result<()> {
        Directory::open(&self.path)?.remove_file(&name.to_hex())
    }

    fn entry(&self, name: blake3::Hash) -> io::Result<File> {
        let file = Directory::open(&self.path)?.file(&name.to_hex())?;
        if file.metadata()?.modified()?.elapsed().is_ok_and(|age| age > USE_RESOLUTION) {
            let _may_be_removed_sooner = file.set_modified(SystemTime::now());
        }
        Ok(file)
    }

    /// Locks whatever the new entry will replace: a damaged one, or an empty file that holds its place.
    fn lock(&self, name: blake3::Hash, mut patience: Duration) -> io::Result<File> {
        let _another_was_quicker = Directory::open(&self.path)?.create_new(&name.to_hex());
        let file = self.entry(name)?;
        while matches!(file.try_lock(), Err(TryLockError::WouldBlock)) && !patience.is_zero() {
            std::thread::sleep(LOOK_PERIOD);
            patience = patience.saturating_sub(LOOK_PERIOD);
        }
        Ok(file)
    }

    /// Small entries count for more, which bounds their number too.
    fn weight(&self, bytes: u64) -> u64 {
        bytes.max(self.max_bytes / 1024)
    }

    fn evict(&self) -> io::Result<()> {
        let folder = Directory::open(&self.path)?;
        let mut entries = folder.entries()?;
        entries.retain(|entry| {
            entry.name.parse::<Hash>().is_ok() || entry.name.starts_with(DRAFT_PREFIX)
        });
        entries.sort_by_key(|entry| entry.modified);
        let mut total_bytes = 0;
        for entry in entries.iter().rev() {
            total_bytes += self.weight(entry.bytes);
            if total_bytes > self.max_bytes {
                let _another_was_quicker = folder.remove_file(&entry.name);
            }
        }
        Ok(())
    }
}

#[test]
fn of_many_jobs_one_makes_an_entry_unless_it_is_stuck() {
    use std::io::Write;

    let (folder, name) = (tempfile::tempdir().unwrap(), blake3::hash(b"name"));
    let cache = CacheFolder::open(folder.path(), 1 << 20).unwrap();
    let read = |file| (io::read_to_string(file).ok()? == "entry").then_some(false);
    let make = || {
        std::thread::sleep(10 * LOOK_PERIOD);
        let mut draft = cache.draft().unwrap();
        draft.write_all(b"entry").unwrap();
        cache.keep(name, draft).is_ok()
    };
    let makers = std::thread::scope(|scope| {
        let job = || cache.read_or_make(name, Duration::MAX, read, make);
        [(); 8].map(|()| scope.spawn(job)).map(|job| usize::from(job.join().unwrap()))
    });
    assert_eq!(makers.iter().sum::<usize>(), 1);

    cache.remove(name).unwrap();
    let _stuck = cache.lock(name, Duration::ZERO).unwrap();
    assert!(cache.read_or_make(name, LOOK_PERIOD, read, make));
}

#[test]
fn one_process_that_keeps_adding_stays_near_the_limit() {
    let folder = tempfile::tempdir().unwrap();
    let cache = CacheFolder::open(folder.path(), 16 << 10).unwrap();
    for number in 0..100 {
        let draft = cache.draft().unwrap();
        draft.as_file().set_len(1 << 10).unwrap();
        cache.keep(blake3::hash(&[number]), draft).unwrap();
    }
    let entries = fs::read_dir(folder.path()).unwrap().count() - [MARKER].len();
    assert!((16..=18).contains(&entries), "{entries}");
}
