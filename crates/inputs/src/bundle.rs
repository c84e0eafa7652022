//! One file that holds all that a run read, so that it replays where nothing is installed.
//!
//! It is a plain tar file of zstd members, each named by the hash of what it holds, and an index
//! that names them. Every byte that is used is checked, and the same inputs give the same file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Take, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelock_untrusted::drafts::nameless_file_in;
use tidelock_untrusted::{NewFile, budget, invalid, parent_of};

use crate::archive::Archive;
use crate::{Contents, Error, Hash, Listing, Result, Source, Unchecked};

/// The member that says what the file is, and holds the hash of the index.
const HEAD: &str = "tidelock-bundle.json";
const FORMAT: u64 = 1;
const COMPRESSION_LEVEL: i32 = 3;
/// A larger file is streamed.
const MAX_HELD_BYTES: u64 = 32 << 20;

#[derive(Serialize, Deserialize)]
struct Head {
    format: u64,
    index: Hash,
}

#[derive(Debug, Serialize, Deserialize)]
struct Index {
    attachments: BTreeMap<String, Hash>,
    listing: Listing,
}

#[derive(Debug)]
pub struct Bundle {
    members: Members,
    index: Index,
}

#[derive(Clone, Debug)]
struct Members {
    path: PathBuf,
    archive: Arc<Archive>,
}

impl Bundle {
    /// Stores what `listing` names, from a source in which it must not have changed, and the
    /// caller's own `attachments`. The file appears whole or not at all, and replaces nothing.
    pub fn write(
        path: &Path,
        listing: &Listing,
        source: &Source,
        attachments: &BTreeMap<String, Vec<u8>>,
    ) -> Result<()> {
        let failed = Error::writing(path);
        let file = NewFile::create_for(source.readers_of(listing), path).map_err(&failed)?;
        tidelock_untrusted::label::put_on(file.as_file());
        let mut writer = Writer::new(BufWriter::new(file.as_file()));
        let hashes = attachments.iter().map(|(name, bytes)| (name.clone(), Hash::of(bytes)));
        let index = Index { attachments: hashes.collect(), listing: listing.clone() };
        writer.index(&index).map_err(&failed)?;
        for bytes in attachments.values() {
            writer.content(bytes).map_err(&failed)?;
        }
        for (hash, name) in listing.contents() {
            match source.open(name).filter(|file| file.limit() > MAX_HELD_BYTES) {
                Some(large) => {
                    writer.large_content(hash, large, parent_of(path)).map_err(&failed)?
                }
                None => writer.content(&source.read(name, hash)?).map_err(&failed)?,
            }
        }
        writer.finish().map_err(&failed)?;
        file.publish().map_err(failed)
    }

    pub fn open(path: &Path) -> Result<Self> {
        let failed = Error::reading(path);
        let archive = Archive::open(path).map_err(|error| match error.raw_os_error() {
            Some(_) => failed(error),
            None => failed(invalid(format!("it is no bundle, or a damaged one ({error})"))),
        })?;
        if !archive.contains(HEAD) {
            return Err(failed(invalid("it is no bundle; `tidelock bundle RUN` makes one")));
        }
        let head: Head = archive.read_json(HEAD).map_err(&failed)?;
        if head.format != FORMAT {
            return Err(failed(invalid("another version of Tidelock made it")));
        }
        let members = Members { path: path.to_owned(), archive: Arc::new(archive) };
        let index = serde_json::from_slice(&members.read(head.index)?);
        Ok(Self { members, index: index.map_err(|error| failed(error.into()))? })
    }

    pub fn listing(&self) -> &Listing {
        &self.index.listing
    }

    pub fn attachment(&self, name: &str) -> Result<Vec<u8>> {
        let missing = || Error::reading(&self.members.path)(invalid(format!("it has no {name}")));
        self.members.read(*self.index.attachments.get(name).ok_or_else(missing)?)
    }

    pub fn source(&self) -> Source {
        Source::recorded(self.index.listing.clone(), self.members.clone())
    }
}

impl Contents for Members {
    fn fetch(&self, hash: Hash) -> Result<Unchecked> {
        Ok(self.archive.read_whole(&member_name(hash)).map_err(Error::reading(&self.path))?.into())
    }
}

struct Writer<W: Write> {
    tar: tar::Builder<W>,
    stored: BTreeSet<Hash>,
}

impl<W: Write> Writer<W> {
    fn new(file: W) -> Self {
        Self { tar: tar::Builder::new(file), stored: BTreeSet::new() }
    }

    fn index(&mut self, index: &Index) -> io::Result<()> {
        let index = serde_json::to_vec_pretty(index)?;
        let head = Head { format: FORMAT, index: Hash::of(&index) };
        self.member(HEAD, &serde_json::to_vec_pretty(&head)?)?;
        self.content(&index)
    }

    fn content(&mut self, bytes: &[u8]) -> io::Result<()> {
        let hash = Hash::of(bytes);
        if self.stored.insert(hash) {
            self.member(&member_name(hash), &budget::pack(bytes, COMPRESSION_LEVEL)?)?;
        }
        Ok(())
    }

    /// A member's size comes before it, so it is first compressed into a file in `scratch`.
    fn large_content(&mut self, hash: Hash, file: Take<File>, scratch: &Path) -> io::Result<()> {
        if !self.stored.insert(hash) {
            return Ok(());
        }
        let bytes = file.limit();
        let mut packer = zstd::Encoder::new(nameless_file_in(scratch)?, COMPRESSION_LEVEL)?;
        if Hash::of_copy(file, &mut packer)? != hash {
            return Err(invalid("an input has changed meanwhile"));
        }
        let mut packed = packer.finish()?;
        let packed_bytes = packed.stream_position()?;
        packed.rewind()?;
        let (padding, padding_bytes) = budget::document_padding(packed_bytes, bytes);
        self.append(&member_name(hash), packed_bytes + padding_bytes, packed.chain(padding))
    }

    fn member(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.append(name, bytes.len() as u64, bytes)
    }

    fn append(&mut self, name: &str, size: u64, bytes: impl Read) -> io::Result<()> {
        let mut header = tar::Header::new_gnu();
        header.set_size(size);
        header.set_mode(0o644);
        self.tar.append_data(&mut header, name, bytes)
    }

    fn finish(self) -> io::Result<()> {
        self.tar.into_inner()?.flush()
    }
}

/// A tar file is whole blocks, and starts with the name of its first member.
pub(crate) fn is_bundle(path: &Path, size: u64) -> bool {
    let mut start = [0; HEAD.len()];
    size.is_multiple_of(size_of::<tar::Header>() as u64)
        && size != 0
        && File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok()
        && start == HEAD.as_bytes()
}

fn member_name(hash: Hash) -> String {
    format!("contents/{hash}.zst")
}
