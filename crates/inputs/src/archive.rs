//! A tar file whose members are read in place, in any order and by any thread. Nothing is ever
//! unpacked under a name that the archive chose, so none can lead anywhere.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use flate2::bufread::MultiGzDecoder;
use serde::de::DeserializeOwned;

use crate::name::normalise;

#[derive(Debug)]
pub(crate) struct Archive {
    file: File,
    members: BTreeMap<PathBuf, Range<u64>>,
}

impl Archive {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::open(path)?;
        if Compression::of(&mut BufReader::new(&file))? != Compression::None {
            file.rewind()?;
            let mut plain = tempfile::tempfile()?;
            io::copy(&mut decompress(file)?, &mut plain)?;
            file = plain;
        }
        file.rewind()?;
        let (mut members, mut links) = (BTreeMap::new(), Vec::new());
        for entry in tar::Archive::new(&file).entries_with_seek()? {
            let entry = entry?;
            let (path, start) = (normalise(&entry.path()?), entry.raw_file_position());
            if entry.header().entry_type().is_file() {
                members.insert(path, start..start.saturating_add(entry.size()));
            } else if let (Some(target), Some(parent)) = (entry.link_name()?, path.parent()) {
                links.push((normalise(&parent.join(target)), path));
            }
        }
        // `docker save` stores a layer that it has stored before as a link.
        for (target, path) in links {
            if let Some(bytes) = members.get(&target).cloned() {
                members.insert(path, bytes);
            }
        }
        Ok(Self { file, members })
    }

    pub fn contains(&self, name: &str) -> bool {
        self.members.contains_key(&normalise(name.as_ref()))
    }

    /// A member's bytes, decompressed if they are gzip or zstd.
    pub fn read(&self, name: &str) -> io::Result<Box<dyn Read + '_>> {
        let bytes = self.members.get(&normalise(name.as_ref()));
        let bytes = bytes.ok_or_else(|| invalid(format!("it has no member {name:?}")))?;
        decompress(Part { file: &self.file, bytes: bytes.clone() })
    }

    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        serde_json::from_reader(BufReader::new(self.read(name)?))
            .map_err(|error| invalid(format!("{name}: {error}")))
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
            [0x28, 0xb5, 0x2f, 0xfd, ..] => Self::Zstd,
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

pub(crate) fn invalid(problem: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.into())
}
