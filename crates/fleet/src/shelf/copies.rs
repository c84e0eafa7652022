//! The files of a shelf's copies. A write is confirmed only when the file, and each folder on the
//! way to it, has been synced. No copy is ever replaced.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tempfile::NamedTempFile;
use tidelock_ledger::{ByteStream, Error, Result, blocking, read_stored};
use tidelock_untrusted::Directory;
use tokio::sync::Semaphore;

use super::folder::{BLOBS, Folder, UPLOADS};
use super::tampering::{ADDITION, DELETION, Tampering};
use crate::disk::uncache;
use crate::{is_hex, locked};

pub const PIECE_BYTES: u64 = 256 << 10;
/// So many threads may wait for reads, and as many for writes.
const THREADS: usize = 32;
/// A cold disk seeks for each size.
const SIZES_TIME: Duration = Duration::from_secs(1);

/// A [`BlobCopy::key`](tidelock_ledger::BlobCopy::key).
#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct CopyName(String);

pub struct Copies {
    pub folder: Folder,
    pub tampering: Tampering,
    being_written: Mutex<HashSet<CopyName>>,
    /// For each copy of which a read has failed, the piece at which it did.
    bad_pieces: Mutex<HashMap<CopyName, Range<u64>>>,
    readers: Arc<Semaphore>,
    writers: Arc<Semaphore>,
}

pub struct OpenCopy {
    name: CopyName,
    file: File,
    pub bytes: u64,
}

/// The sole right to write one name.
pub struct Claim {
    copies: Arc<Copies>,
    name: CopyName,
}

impl Copies {
    pub fn new(folder: Folder) -> Arc<Self> {
        let (being_written, bad_pieces) = Default::default();
        let [readers, writers] = [THREADS; 2].map(Semaphore::new).map(Arc::new);
        let tampering = Tampering::watch(folder.path.join(BLOBS));
        Arc::new(Self { folder, tampering, being_written, bad_pieces, readers, writers })
    }

    /// Returns `None` while another write has that name.
    pub fn claim(self: &Arc<Self>, name: CopyName) -> Option<Claim> {
        let is_free = locked(&self.being_written).insert(name.clone());
        is_free.then(|| Claim { copies: self.clone(), name })
    }

    pub async fn open(self: &Arc<Self>, name: CopyName, skips_cache: bool) -> Result<OpenCopy> {
        let this = self.clone();
        in_turn(&self.readers, move || {
            let open = || {
                let file = this.folder.blobs().file(&name.0)?;
                this.folder.sync_one(&file, &name.0[..2])?;
                if skips_cache {
                    uncache(&file)?;
                }
                Ok(OpenCopy { bytes: file.metadata()?.len(), name: name.clone(), file })
            };
            read_stored(&name.0, open)
        })
        .await
    }

    /// Returns the sizes of as many of the first `names` as it finds in good time. A copy has none unless its first
    /// byte can be read.
    pub async fn sizes(self: &Arc<Self>, names: Vec<CopyName>) -> Vec<Option<u64>> {
        self.try_each(names, readable_size).await
    }

    /// The same for whether no file has a copy's name. A copy that merely can't be opened is not missing.
    pub async fn missing(self: &Arc<Self>, names: Vec<CopyName>) -> Vec<bool> {
        self.try_each(names, is_missing).await
    }

    async fn try_each<T: Send + 'static>(
        self: &Arc<Self>,
        names: Vec<CopyName>,
        look: fn(&Directory, &str) -> T,
    ) -> Vec<T> {
        let this = self.clone();
        in_turn(&self.readers, move || {
            let give_up = Instant::now() + SIZES_TIME;
            let names = names.iter().take_while(|_| Instant::now() < give_up);
            names.map(|name| look(this.folder.blobs(), &name.0)).collect()
        })
        .await
    }

    /// Returns the names and the sizes of the copies of the blobs whose hashes begin with `first_byte`. One that
    /// `tries_each` leaves out those that would have no [size](Self::sizes).
    pub async fn list(self: &Arc<Self>, first_byte: u8, tries_each: bool) -> Vec<(String, u64)> {
        let (this, subfolder) = (self.clone(), format!("{first_byte:02x}"));
        let list = move || {
            let folder = this.folder.blobs().directory(&subfolder).ok()?;
            let describe = |entry: std::fs::DirEntry| {
                let name = entry.file_name().into_string().ok()?;
                let bytes = if tries_each {
                    readable_size(&folder, &name)?
                } else {
                    entry.metadata().ok().filter(|file| file.is_file())?.len()
                };
                Some((format!("{subfolder}/{name}"), bytes))
            };
            let entries = std::fs::read_dir(this.folder.path.join(BLOBS).join(&subfolder)).ok()?;
            Some(entries.flatten().filter_map(describe).collect())
        };
        in_turn(&self.readers, list).await.unwrap_or_default()
    }

    /// A stream that breaks off looks like a fault of the network. So the piece at which it did is
    /// remembered, and the next call fails at once if that piece fails again.
    pub async fn read(
        self: &Arc<Self>,
        copy: OpenCopy,
        range: Range<u64>,
    ) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
        let bad = locked(&self.bad_pieces).get(&copy.name).cloned().unwrap_or_default();
        let suspect = bad.start.max(range.start)..bad.end.min(range.end);
        let (this, copy, end) = (self.clone(), Arc::new(copy), range.end);
        let read = move |piece| this.clone().read_piece(copy.clone(), piece);
        if !suspect.is_empty() {
            read(suspect).await?;
        }
        let starts = stream::iter(range.step_by(PIECE_BYTES as usize));
        Ok(starts.then(move |start| read(start..end.min(start + PIECE_BYTES))))
    }

    async fn read_piece(self: Arc<Self>, copy: Arc<OpenCopy>, piece: Range<u64>) -> Result<Bytes> {
        let this = self.clone();
        in_turn(&self.readers, move || {
            let mut bytes = vec![0; (piece.end - piece.start) as usize];
            let read =
                read_stored(&copy.name.0, || copy.file.read_exact_at(&mut bytes, piece.start));
            if read.is_err() {
                locked(&this.bad_pieces).insert(copy.name.clone(), piece);
            }
            read.map(|()| bytes.into())
        })
        .await
    }

    pub async fn delete(self: &Arc<Self>, name: CopyName) -> Result<()> {
        let this = self.clone();
        let delete = move || {
            this.tampering
                .allow(&name.0[3..], DELETION, || this.folder.blobs().remove_file(&name.0))
        };
        in_turn(&self.writers, delete).await.map_err(Error::io("delete a copy"))
    }
}

impl Claim {
    /// Returns once a power cut can't take the copy. Fails with `AlreadyExists` if there is one.
    pub async fn write(self, mut bytes: ByteStream) -> io::Result<()> {
        let (writers, uploads) =
            (self.copies.writers.clone(), self.copies.folder.path.join(UPLOADS));
        let mut draft = in_turn(&writers, || NamedTempFile::new_in(uploads)).await?;
        while let Some(piece) = bytes.try_next().await.map_err(io::Error::other)? {
            draft = in_turn(&writers, move || draft.write_all(&piece).map(|()| draft)).await?;
        }
        in_turn(&writers, move || self.keep(draft)).await
    }

    fn keep(&self, draft: NamedTempFile) -> io::Result<()> {
        let (folder, CopyName(name)) = (&self.copies.folder, &self.name);
        draft.as_file().sync_all()?;
        // Linux reports a failed sync once to each descriptor, so this write opens its own.
        let blobs = File::open(folder.path.join(BLOBS))?;
        let subfolder = folder.blobs().make_directory(&name[..2])?;
        self.copies.tampering.watch_subfolder(&name[..2]).ok();
        let give_name =
            || Ok(draft.persist_noclobber(folder.path.join(BLOBS).join(name)).map(drop)?);
        self.copies.tampering.allow(&name[3..], ADDITION, give_name)?;
        subfolder.as_file().sync_all()?;
        blobs.sync_all()?;
        folder.check()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        locked(&self.copies.being_written).remove(&self.name);
    }
}

impl CopyName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for CopyName {
    type Error = &'static str;

    fn try_from(text: String) -> std::result::Result<Self, Self::Error> {
        let (subfolder, file) = text.split_once('/').unwrap_or_default();
        let (blob, id) = file.split_once('.').unwrap_or_default();
        let is_name = is_hex::<1>(subfolder) && is_hex::<32>(blob) && is_hex::<16>(id);
        if is_name { Ok(Self(text)) } else { Err("that is no name of a copy") }
    }
}

fn is_missing(folder: &Directory, name: &str) -> bool {
    folder.file(name).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

fn readable_size(folder: &Directory, name: &str) -> Option<u64> {
    let file = folder.file(name).ok()?;
    file.read_exact_at(&mut [0], 0).ok()?;
    Some(file.metadata().ok()?.len())
}

/// Does `work` on one of the `threads`, which stays taken even if the client hangs up meanwhile.
async fn in_turn<T: Send + 'static>(
    threads: &Arc<Semaphore>,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let turn = threads.clone().acquire_owned().await;
    blocking(move || (work(), turn)).await.0
}
