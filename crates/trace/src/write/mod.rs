//! Writing a run, in three steps: a [`Writer`] takes the hosts' streams, the [`Draft`] that it
//! leaves can be examined for a verdict, and publishing that makes it a run.
//!
//! Until then everything is under a temporary name, and dropping either removes it.
//!
//! A host's chunks are checked and copied as they come. When they fill a block they are hashed and
//! compressed together, by the worker that filled it.

mod blocks;
mod commit;
mod draft;
mod host;
mod host_folder;
mod left_out;
mod written;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use rayon::prelude::*;
use tempfile::TempDir;
use tidelock_protocol::HostId;
use tidelock_protocol::world::World;
use tidelock_untrusted::{budget, create_directories, drafts};
use zerocopy::IntoBytes;

use self::blocks::BlockFile;
pub use self::commit::{Durability, commit};
pub use self::draft::{Draft, Publication, confine_attachments};
use self::host::HostWriter;
pub use self::left_out::{LeftOut, PartialFolder, UnreadFile};
use self::written::Written;
use crate::error::IoContext;
use crate::{Error, HostSummary, Result, layout};

/// How much of the hosts' streams is kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Detail {
    #[default]
    Full,
    /// The draft has only events, which are all that a verdict reads, and even those are deleted
    /// when it is published. That makes no run, but a folder with [`layout::DIGEST_ONLY`].
    DigestOnly,
    /// The same, but the draft has all records, for a verdict that measures links.
    DigestAfterAllRecords,
    /// As [`Self::DigestOnly`], but nothing is hashed, so the digest says nothing, and `hosts/` stays empty.
    VerdictOnly,
}

pub struct Writer {
    detail: Detail,
    folder: TempDir,
    destination: PathBuf,
    seed: u64,
    hosts: Vec<Mutex<HostWriter>>,
    blocks: BlockFile,
    written: Written,
}

impl Writer {
    /// Fails with [`Error::Exists`] if there is anything at `destination`. `world` is the table
    /// that the hosts are given.
    pub fn create(destination: &Path, world: &[u8]) -> Result<Self> {
        Self::with_detail(destination, world, Detail::Full)
    }

    pub fn with_detail(destination: &Path, world: &[u8], detail: Detail) -> Result<Self> {
        let table =
            World::new(world).ok_or_else(|| Error::damaged("the world", "it is cut short"))?;
        let (folder, destination) = temporary_folder(destination)?;
        let path = |name| folder.path().join(name);
        let (mut written, block_bytes) =
            (Written::default(), layout::block_bytes(table.host_count()));
        written.write(path(layout::MARKER), b"")?;
        for name in [layout::HOSTS, layout::TRACE] {
            fs::create_dir(path(name)).trying_to("create", &path(name))?;
        }
        write_packed(&mut written, path(layout::WORLD), world)?;

        let hosts = table.hosts().map(|host| {
            HostWriter::new(host, table.name(host), &path(layout::HOSTS), detail).map(Mutex::new)
        });
        Ok(Self {
            detail,
            hosts: hosts.collect::<Result<_>>()?,
            blocks: BlockFile::create(
                folder.path(),
                block_bytes,
                table.time_of_fork().unwrap_or_default(),
            )?,
            written,
            seed: table.seed(),
            folder,
            destination,
        })
    }

    /// Takes the next bytes of `host`'s stream: whole frames. Any thread may call this. After an
    /// error the run is lost.
    pub fn append(&self, host: HostId, frames: &[u8]) -> Result<()> {
        let mut host = self.hosts[host.index()].lock().unwrap_or_else(PoisonError::into_inner);
        host.append(frames, &self.blocks)
    }

    /// Does most of the work of [`Self::finish`] ahead of it. All streams must have ended.
    pub fn settle(&self) -> Result<()> {
        self.hosts.par_iter().try_for_each(|host| {
            host.lock().unwrap_or_else(PoisonError::into_inner).settle(&self.blocks)
        })
    }

    /// Whether `test` holds for what some host has recorded so far.
    pub fn any_host(&self, test: impl Fn(&HostSummary) -> bool) -> bool {
        self.hosts
            .iter()
            .any(|host| test(&host.lock().unwrap_or_else(PoisonError::into_inner).summary))
    }

    /// Stores what is left of every stream.
    pub fn finish(self) -> Result<Draft> {
        let finished = self.hosts.into_par_iter().map(|host| {
            host.into_inner().unwrap_or_else(PoisonError::into_inner).finish(&self.blocks)
        });
        let (digests, hosts, of_hosts, left_out): (_, Vec<HostSummary>, Vec<_>, _) =
            finished.collect::<Result<Vec<_>>>()?.into_iter().collect();
        let mut written = self.written;
        let talks = (0..).zip(&hosts).flat_map(|(source, host)| {
            host.destinations.iter().map(move |&destination| [HostId(source), destination])
        });
        write_packed(
            &mut written,
            self.folder.path().join(layout::TALKS),
            talks.collect::<Vec<_>>().as_bytes(),
        )?;
        let files = self.blocks.finish(&mut written)?;
        written.check(self.folder.path(), &BTreeMap::new())?;
        of_hosts.into_iter().for_each(|of_host| written.add(of_host));
        Ok(Draft {
            detail: self.detail,
            files,
            written: written.into(),
            folder: self.folder,
            destination: self.destination,
            seed: self.seed,
            digests,
            hosts,
            left_out,
        })
    }
}

fn write_packed(written: &mut Written, path: PathBuf, bytes: &[u8]) -> Result<()> {
    let packed = budget::pack(bytes, 1).trying_to("write", &path)?;
    written.write(path, &packed)
}

/// Makes a hidden folder beside `destination`, and gives that an absolute path.
fn temporary_folder(destination: &Path) -> Result<(TempDir, PathBuf)> {
    let absolute = std::path::absolute(destination).trying_to("create", destination)?;
    let absolute: PathBuf = absolute.components().collect();
    let parent = absolute.parent().filter(|_| absolute.symlink_metadata().is_err());
    let parent = parent.ok_or_else(|| Error::Exists(destination.into()))?;
    create_directories(parent).trying_to("create", parent)?;
    let folder = drafts::folder_in(parent);
    Ok((folder.trying_to("create", destination)?, absolute))
}
