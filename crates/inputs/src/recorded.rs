//! A listing and the contents that it names, as a tree. It never falls back on this machine.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelock_protocol::lower::Question;
use tidelock_untrusted::{Directory, Sparse, budget};

use crate::source::{Found, Tree};
use crate::{Error, Fact, Hash, Listing, Name, Result};

/// Files by their hash.
pub trait Contents: Send + Sync {
    /// Whatever is stored under `hash`.
    fn fetch(&self, hash: Hash) -> Result<Unchecked>;

    /// The only way to the bytes of a stored file.
    fn read(&self, hash: Hash) -> Result<Vec<u8>> {
        let Unchecked(bytes) = self.fetch(hash)?;
        if Hash::of(&bytes) == hash { Ok(bytes) } else { Err(Error::Damaged(hash)) }
    }
}

/// Bytes that only [`Contents::read`] can get at.
pub struct Unchecked(Vec<u8>);

impl From<Vec<u8>> for Unchecked {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }
}

pub(crate) struct Recorded<C> {
    pub listing: Listing,
    pub contents: C,
}

impl<C: Contents> Tree for Recorded<C> {
    fn look(&self, question: Question, path: &Path) -> Result<Found> {
        let path = Name::from(path);
        match self.listing.get(question, &path) {
            None => Err(Error::Unrecorded { question, path }),
            Some(fact @ &Fact::Blake3(hash)) => {
                Ok(Found { fact: fact.clone(), bytes: self.contents.read(hash)? })
            }
            // An entry such as `.` or `/` would make a walk of the tree endless.
            Some(Fact::Entries(entries)) if !entries.keys().all(Name::is_entry) => {
                Err(Error::DamagedFolder(path))
            }
            Some(fact) => Ok(fact.clone().into()),
        }
    }

    fn recorded_hash(&self, path: &Name) -> Option<Hash> {
        match self.listing.get(Question::Content, path)? {
            &Fact::Blake3(hash) => Some(hash),
            _ => None,
        }
    }
}

/// A folder of files named by their hashes. Several processes may fill it at once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ContentFolder {
    base: PathBuf,
    /// The way from there, on which no link is followed.
    names: Vec<String>,
}

impl ContentFolder {
    pub fn create(path: &Path) -> Result<Self> {
        Self::create_below(path, &[])
    }

    /// For a `base` in which somebody else may put a link at any time.
    pub fn create_below(base: &Path, names: &[&str]) -> Result<Self> {
        let names = names.iter().map(|&name| name.into()).collect();
        let folder = Self { base: base.into(), names };
        folder.make().map_err(Error::writing(&folder.place()))?;
        Ok(folder)
    }

    /// Makes the folder if it is gone, since anybody may have cleaned the cache.
    pub fn make(&self) -> io::Result<Directory> {
        fs::create_dir_all(&self.base)?;
        let base = Directory::open(&self.base)?;
        self.names.iter().try_fold(base, |parent, name| parent.make_directory(name))
    }

    pub fn place(&self) -> PathBuf {
        self.base.join(self.names.join("/"))
    }

    /// Whether it is there, and whole.
    pub fn contains(&self, hash: Hash) -> bool {
        self.open(hash).and_then(Hash::of_stream).is_ok_and(|found| found == hash)
    }

    pub fn insert(&self, bytes: &[u8]) -> Result<Hash> {
        let hash = Hash::of(bytes);
        self.insert_from(hash, &mut &*bytes).map(|()| hash)
    }

    /// Nothing is synced: this is a cache, and whoever reads a file checks it.
    pub fn insert_from(&self, hash: Hash, bytes: &mut dyn Read) -> Result<()> {
        let write = |file: &File| {
            let mut writer = BufWriter::with_capacity(1 << 20, Sparse::new(file));
            io::copy(bytes, &mut writer).and_then(|_| writer.flush())
        };
        let written = self.make().and_then(|directory| directory.replace(&hash.to_string(), write));
        written.map_err(Error::writing(&self.path(hash)))
    }

    fn open(&self, hash: Hash) -> io::Result<File> {
        Directory::open(&self.base)?.directory(&self.names.join("/"))?.file(&hash.to_string())
    }

    pub fn path(&self, hash: Hash) -> PathBuf {
        self.place().join(hash.to_string())
    }
}

impl Contents for ContentFolder {
    fn fetch(&self, hash: Hash) -> Result<Unchecked> {
        let path = self.path(hash);
        let failed = Error::reading(&path);
        let file = self.open(hash).map_err(&failed)?;
        let length = file.metadata().map_err(&failed)?.len();
        // An honest copy may be mostly holes, but a false one must not take memory for them.
        if budget::checked_length(&file).is_err() && !self.contains(hash) {
            return Err(Error::Damaged(hash));
        }
        let mut bytes = Vec::new();
        let read = self.open(hash).and_then(|file| file.take(length).read_to_end(&mut bytes));
        read.map(|_| bytes.into()).map_err(failed)
    }
}
