//! The files that a scenario's `prepare` has made, as a tree in memory, and a cache of such trees.
//!
//! They follow from the seed and from other inputs, so they are no inputs themselves, and no run lists them.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelock_protocol::lower::{Kind, PREPARED_FOLDER, Question};

use crate::cache_folder::CacheFolder;
use crate::source::{Found, Tree};
use crate::{Fact, Listing, Name, Source};

const MAX_TOTAL_BYTES: u64 = 256 << 20;
/// How long a job waits for another that is making the same files.
const PATIENCE: Duration = Duration::from_secs(60);

/// Each map goes by paths below /prepared.
#[derive(Default, Serialize, Deserialize)]
pub struct Prepared {
    pub files: Arc<BTreeMap<String, Vec<u8>>>,
    pub links: BTreeMap<String, Vec<u8>>,
    /// The permissions of all that is there. What is no file and no link is a directory.
    pub modes: BTreeMap<String, u16>,
}

impl Prepared {
    fn kind_of(&self, path: &str) -> Kind {
        if self.files.contains_key(path) {
            Kind::File
        } else if self.links.contains_key(path) {
            Kind::Symlink
        } else {
            Kind::Directory
        }
    }

    fn entries_of(&self, directory: &str) -> Fact {
        let start = if directory.is_empty() { String::new() } else { format!("{directory}/") };
        let below = self
            .modes
            .range(start.clone()..)
            .map_while(|(path, _)| Some((path, path.strip_prefix(&start)?)));
        let entries = below.filter(|(_, name)| !name.contains('/'));
        Fact::Entries(
            entries.map(|(path, name)| (Name::from(name.as_bytes()), self.kind_of(path))).collect(),
        )
    }
}

impl Tree for Prepared {
    fn look(&self, question: Question, path: &Path) -> crate::Result<Found> {
        let within = path.strip_prefix(PREPARED_FOLDER).ok().and_then(Path::to_str);
        let known = within.and_then(|path| {
            Some((path, if path.is_empty() { 0o755 } else { *self.modes.get(path)? }))
        });
        let Some((path, mode)) = known else {
            let is_top = question == Question::Stat && path == Path::new("/");
            return Ok(if is_top { Fact::Directory } else { Fact::Missing }.into());
        };
        Ok(Found::from(match (question, self.kind_of(path)) {
            (Question::Content, Kind::File) => return Ok(Found::content(self.files[path].clone())),
            (Question::Stat, Kind::File) => Fact::File {
                size: self.files[path].len() as u64,
                executable: mode & 0o111 != 0,
                modified: None,
            },
            (Question::Stat, Kind::Symlink) => Fact::Symlink(Name::from(&*self.links[path])),
            (Question::Stat, Kind::Directory) => Fact::Directory,
            (Question::List, Kind::Directory) => self.entries_of(path),
            (Question::Owner, _) => Fact::Owner { names: String::new(), mode },
            _ => Fact::Missing,
        }))
    }
}

/// An entry has the files, and the inputs that they were made from. One that is damaged, or whose inputs have
/// changed, counts as missing.
pub struct PreparedCache(CacheFolder);

impl PreparedCache {
    pub fn open(folder: &Path) -> io::Result<Self> {
        CacheFolder::open(folder, MAX_TOTAL_BYTES).map(Self)
    }

    /// Returns what `make` would, given that it is a pure function of `recipe` and of what it lists of `source`.
    pub fn read_or_make<E>(
        &self,
        recipe: &str,
        source: &Source,
        make: impl FnOnce() -> Result<(Prepared, Listing), E>,
    ) -> Result<(Prepared, Listing), E> {
        let name = blake3::hash(recipe.as_bytes());
        let read = |entry| {
            let body = CacheFolder::read_checked(name, &entry)?;
            let (prepared, listing): (Prepared, &str) = postcard::from_bytes(&body).ok()?;
            let listing: Listing = serde_json::from_str(listing).ok()?;
            listing.changes(source).ok()?.is_empty().then_some(Ok((prepared, listing)))
        };
        let make_and_keep = || {
            let (prepared, listing) = make()?;
            let _only_costs_speed = self.write(name, &prepared, &listing);
            Ok((prepared, listing))
        };
        self.0.read_or_make(name, PATIENCE, read, make_and_keep)
    }

    fn write(&self, name: blake3::Hash, prepared: &Prepared, listing: &Listing) -> io::Result<()> {
        let body = postcard::to_allocvec(&(prepared, serde_json::to_string(listing)?));
        self.0.write_checked(name, &body.map_err(io::Error::other)?)
    }
}
