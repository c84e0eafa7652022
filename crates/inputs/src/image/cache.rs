//! Unpacked images on disk, so that an image's layers are decompressed once and not by every command.
//!
//! An entry is named by a hash of all that it was made from, as read now: an image's own digests and
//! its file's times are not believed. It holds the files' bytes, the index of names, and the index's
//! checksum and length. The index has each file's hash, so a file is checked when a guest reads it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use tidelock_untrusted::{budget, invalid};

use super::{Node, Nodes, StoredImage, Unpacked, manifest};
use crate::archive::{Part, open_regular};
use crate::cache_folder::CacheFolder;
use crate::{Hash, Name};

const MAX_TOTAL_BYTES: u64 = 8 << 30;
const PATIENCE: Duration = Duration::from_secs(60);
/// An archive is hashed in pieces of this size, side by side.
const PIECE_BYTES: u64 = 4 << 20;
const TRAILER_BYTES: usize = blake3::OUT_LEN + size_of::<u64>();

#[derive(Clone)]
pub struct ImageCache {
    folder: Arc<CacheFolder>,
    version: &'static str,
}

/// The place of one image in the cache.
pub(super) struct Entry {
    cache: ImageCache,
    name: blake3::Hash,
}

impl ImageCache {
    /// `version` must differ between any two builds. The folder is hidden from guests.
    pub fn open(folder: &Path, version: &'static str) -> io::Result<Self> {
        Ok(Self { folder: CacheFolder::open(folder, MAX_TOTAL_BYTES)?.into(), version })
    }

    pub(super) fn entry(&self, path: &Path, selector: Option<&str>) -> io::Result<Entry> {
        Ok(Entry { cache: self.clone(), name: self.name_of(path, selector, 1)? })
    }

    /// Each thread hashes at least `min_pieces` of the archive, or layers of the layout.
    fn name_of(
        &self,
        path: &Path,
        selector: Option<&str>,
        min_pieces: usize,
    ) -> io::Result<blake3::Hash> {
        let hashes: io::Result<Vec<Hash>> = if path.is_dir() {
            let archive = manifest::open_archive(path)?;
            let StoredImage { layers, diff_ids, .. } = StoredImage::choose(&archive, selector)?;
            layers
                .par_iter()
                .with_min_len(min_pieces)
                .map(|layer| {
                    Hash::of_stream(archive.member(layer)?.0.chain(diff_ids.concat().as_bytes()))
                })
                .collect()
        } else {
            let file = &open_regular(path)?;
            let length = budget::checked_length(file)?;
            let piece = |index| index * PIECE_BYTES..length.min((index + 1) * PIECE_BYTES);
            let pieces =
                (0..length.div_ceil(PIECE_BYTES) as usize).into_par_iter().with_min_len(min_pieces);
            pieces.map(|index| Hash::of_stream(Part { file, bytes: piece(index as u64) })).collect()
        };
        let origin = format!("{} {} {selector:?} {:?}", self.version, path.is_dir(), hashes?);
        Ok(blake3::hash(origin.as_bytes()))
    }
}

impl Entry {
    /// Returns the image at `path`, which is unpacked into the cache unless it is there.
    pub fn read_or_make(&self, path: &Path, selector: Option<&str>) -> io::Result<Unpacked> {
        let make = || {
            let draft = self.cache.folder.draft()?;
            let unpacked = Unpacked::new(path, selector, draft.as_file().try_clone()?)?;
            // A thread that waited for others could take up a task that wants the lock which it holds.
            if self.cache.name_of(path, selector, usize::MAX)? != self.name {
                return Err(invalid("it changed while it was read"));
            }
            self.append_index(&unpacked)?;
            self.cache.folder.keep(self.name, draft).map(|_| unpacked)
        };
        self.cache.folder.read_or_make(self.name, PATIENCE, |file| self.read(file).map(Ok), make)
    }

    pub fn remove(&self) -> io::Result<()> {
        self.cache.folder.remove(self.name)
    }

    fn append_index(&self, unpacked: &Unpacked) -> io::Result<()> {
        let nodes = unpacked.nodes.0.iter().map(|(path, node)| (Name::from(&**path), node));
        let index = serde_json::to_vec(&(unpacked.stored_bytes, Vec::from_iter(nodes)))?;
        let checksum = blake3::keyed_hash(self.name.as_bytes(), &index);
        let rest = [&index[..], checksum.as_bytes(), &(index.len() as u64).to_le_bytes()].concat();
        unpacked.bytes.write_all_at(&rest, unpacked.file_bytes)
    }

    fn read(&self, file: File) -> Option<Unpacked> {
        let mut trailer = [0; TRAILER_BYTES];
        let index_end = file.metadata().ok()?.len().checked_sub(TRAILER_BYTES as u64)?;
        file.read_exact_at(&mut trailer, index_end).ok()?;
        let (checksum, length) = trailer.split_first_chunk()?;
        let file_bytes = index_end.checked_sub(u64::from_le_bytes(length.try_into().ok()?))?;
        let mut index = Vec::new();
        Part { file: &file, bytes: file_bytes..index_end }.read_to_end(&mut index).ok()?;
        (blake3::keyed_hash(self.name.as_bytes(), &index) == *checksum).then_some(())?;
        let (stored_bytes, nodes): (_, Vec<(Name, Node)>) = serde_json::from_slice(&index).ok()?;
        let nodes = nodes.into_iter().map(|(path, node)| (path.as_path().to_owned(), node));
        Some(Unpacked { nodes: Nodes(nodes.collect()), bytes: file, file_bytes, stored_bytes })
    }
}
