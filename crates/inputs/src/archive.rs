//! A tar file, or a directory in its place, whose members are read in any order and by any thread. Nothing is ever
//! unpacked under a name that the archive chose, so none can lead anywhere.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use flate2::bufread::MultiGzDecoder;
use serde::de::DeserializeOwned;
use tidelock_untrusted::{Allowance, Directory, Metered, Sparse, budget, invalid};

use crate::name::normalise;

/// An image may well hold a large file of zeros, and we don't write images, so they can't be padded.
const UNPACKED_FLOOR_BYTES: u64 = 1 << 30;
const NAMES_FLOOR_BYTES: u64 = 16 << 20;
/// What a name takes in a map, besides its own bytes.
const BYTES_PER_NAME: u64 = 128;
/// The most for a member's header, with its long name and its attributes.
const MAX_HEADER_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub(crate) struct Archive {
    members: Members,
    /// The size of the file as it was given to us, to which all limits are in proportion.
    pub stored_bytes: u64,
}

#[derive(Debug)]
enum Members {
    /// By their places in the file.
    Tar(File, BTreeMap<PathBuf, Range<u64>>),
    Files(Directory),
}

/// What reading an archive, and the archives in it, may take.
pub(crate) struct Limits {
    /// In temporary files.
    pub unpacked: Allowance,
    /// In memory.
    names: Allowance,
    /// The `tar` crate reads a header into memory, however long it is.
    header: Allowance,
}

impl Limits {
    fn new(stored_bytes: u64) -> Self {
        let allow =
            |floor, complaint| Allowance::new(budget::limit(floor, stored_bytes), complaint);
        Self {
            unpacked: allow(UNPACKED_FLOOR_BYTES, "it unpacks to far too much for its size"),
            names: allow(NAMES_FLOOR_BYTES, "it has far too many names for its size"),
            header: Allowance::new(0, "a member has a header of more than 1 MiB"),
        }
    }

    pub fn keep_name(&self, name: &Path) -> io::Result<()> {
        self.names.spend(name.as_os_str().len() as u64 + BYTES_PER_NAME)
    }

    pub fn tar<R: Read>(&self, reader: R) -> tar::Archive<Metered<'_, R>> {
        tar::Archive::new(self.header.meter(reader))
    }

    /// The next member of an archive from [`Self::tar`]. The last must have been read or sought past.
    pub fn next<T>(
        &self,
        members: &mut impl Iterator<Item = io::Result<T>>,
    ) -> io::Result<Option<T>> {
        self.header.reset(MAX_HEADER_BYTES);
        let member = members.next().transpose();
        self.header.reset(u64::MAX);
        member
    }
}

impl Archive {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = open_regular(path)?;
        let stored_bytes = budget::checked_length(&file)?;
        let limits = Limits::new(stored_bytes);
        if Compression::of(&mut BufReader::new(&file))? != Compression::None {
            file.rewind()?;
            let plain = tempfile::tempfile()?;
            let mut writer = BufWriter::with_capacity(1 << 20, Sparse::new(&plain));
            io::copy(&mut limits.unpacked.meter(decompress(file)?), &mut writer)?;
            writer.flush()?;
            drop(writer);
            file = plain;
        }
        file.rewind()?;
        let (mut members, mut links, mut tar) = (BTreeMap::new(), Vec::new(), limits.tar(&file));
        let mut entries = tar.entries_with_seek()?;
        // The `tar` crate would quote what it has read, which may be a private file.
        let without_quote = |error: io::Error| match error.kind() {
            io::ErrorKind::Other => invalid("it is no tar archive, or a damaged one"),
            _ => error,
        };
        while let Some(entry) = limits.next(&mut entries).map_err(without_quote)? {
            let (path, start) = (normalise(&entry.path()?), entry.raw_file_position());
            limits.keep_name(&path)?;
            if entry.header().entry_type().is_file() {
                members.insert(path, start..start.saturating_add(entry.size()));
            } else if let (Some(target), Some(parent)) = (entry.link_name()?, path.parent()) {
                // A hard link names a member, and a symbolic one a way from its own folder.
                let is_hard = entry.header().entry_type().is_hard_link();
                let target = normalise(&if is_hard { target.into() } else { parent.join(target) });
                limits.keep_name(&target)?;
                links.push((target, path));
            }
        }
        // `docker save` stores a layer that it has stored before as a link.
        for (target, path) in links {
            if let Some(bytes) = members.get(&target).cloned() {
                members.insert(path, bytes);
            }
        }
        Ok(Self { members: Members::Tar(file, members), stored_bytes })
    }

    /// An OCI layout that is not in a tar file.
    pub fn open_layout(path: &Path) -> io::Result<Self> {
        let (top, mut stored_bytes) = (Directory::open(path)?, 0_u64);
        let blobs = top.directory("blobs")?;
        for algorithm in blobs.entries()?.into_iter().filter(|entry| entry.is_directory) {
            let blobs = blobs.directory(&algorithm.name)?;
            for blob in blobs.entries()?.into_iter().filter(|entry| !entry.is_directory) {
                stored_bytes += budget::checked_length(&blobs.file(&blob.name)?)?;
            }
        }
        Ok(Self { members: Members::Files(top), stored_bytes })
    }

    /// For the archives in this one.
    pub fn limits(&self) -> Limits {
        Limits::new(self.stored_bytes)
    }

    pub fn contains(&self, name: &str) -> bool {
        self.member(name).is_ok()
    }

    /// A member's bytes, decompressed if they are gzip or zstd.
    pub fn read(&self, name: &str) -> io::Result<Box<dyn Read + '_>> {
        decompress(self.member(name)?.0)
    }

    /// The same in memory, within the [`budget`].
    pub fn read_whole(&self, name: &str) -> io::Result<Vec<u8>> {
        let (member, bytes) = self.member(name)?;
        budget::read_at_most(
            decompress(member)?,
            budget::document_limit(self.stored_bytes.min(bytes)),
        )
    }

    /// As it is stored, and its length.
    pub fn member(&self, name: &str) -> io::Result<(Box<dyn Read + '_>, u64)> {
        let missing = || invalid(format!("it has no member {name:?}"));
        match &self.members {
            Members::Tar(file, places) => {
                let bytes = places.get(&normalise(name.as_ref())).ok_or_else(missing)?;
                Ok((Box::new(Part { file, bytes: bytes.clone() }), bytes.end - bytes.start))
            }
            Members::Files(top) => {
                let file = top.file(name).map_err(|it| invalid(format!("{name:?}: {it}")))?;
                let bytes = budget::checked_length(&file)?;
                Ok((Box::new(file), bytes))
            }
        }
    }

    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        serde_json::from_slice(&self.read_whole(name)?)
            .map_err(|error| invalid(format!("{name}: {error}")))
    }
}

/// A stranger's run may name any path. To open a device can have an effect, and a pipe waits.
pub(crate) fn open_regular(path: &Path) -> io::Result<File> {
    if path.metadata()?.is_file() {
        File::open(path)
    } else {
        Err(invalid("it is no regular file"))
    }
}

/// Reads some of a file without moving its position.
pub(crate) struct Part<'a> {
    pub file: &'a File,
    pub bytes: Range<u64>,
}

impl Read for Part<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let wanted = (self.bytes.end - self.bytes.start).min(into.len() as u64) as usize;
        let count = self.file.read_at(&mut into[..wanted], self.bytes.start)?;
        if count == 0 && wanted != 0 {
            return Err(invalid("it is cut short"));
        }
        self.bytes.start += count as u64;
        Ok(count)
    }
}

#[derive(PartialEq, Eq)]
enum Compression {
    None,
    Gzip,
    Zstd,
}

impl Compression {
    fn of(reader: &mut impl BufRead) -> io::Result<Self> {
        Ok(match reader.fill_buf()? {
            [0x1f, 0x8b, ..] => Self::Gzip,
            // The second is a skippable frame: RFC 8878, 3.1.2.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Self::Zstd,
            _ => Self::None,
        })
    }
}

fn decompress<'a>(reader: impl Read + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let mut reader = BufReader::with_capacity(1 << 16, reader);
    Ok(match Compression::of(&mut reader)? {
        Compression::None => Box::new(reader),
        Compression::Gzip => Box::new(MultiGzDecoder::new(reader)),
        Compression::Zstd => Box::new(zstd::Decoder::with_buffer(reader)?),
    })
}
