//! A keeper's plain copy of each input, in a file that is named by its hash. A copy is checked
//! whenever it is used, and one that is missing or damaged is taken from another keeper. A damaged
//! copy is put aside, so that the list of files says what the keeper has.

mod freeing;
mod listing;
mod upkeep;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use futures_util::stream::{self, FuturesUnordered};
use futures_util::{StreamExt, TryStreamExt};
use tempfile::NamedTempFile;
use tidelock_ledger::{ByteStream, Content, Error, Hash, Result, blocking, checked, read_stored};
use tidelock_untrusted::create_directories;
use tracing::warn;

use self::freeing::Marks;
use self::listing::Listing;
use self::upkeep::Upkeep;
use super::etcd::{self, EtcdProcess};
use super::peers::{KeepInput, Peers};
use crate::disk::Disk;
use crate::{locked, wire};

/// Room for etcd's log, and for its database and the journal to grow.
const MIN_FREE_BYTES: u64 = 160_000_000;
/// What a running etcd has surely set aside of that, and gives back when it ends: two files of 64 MB.
const ETCD_BYTES: u64 = 128_000_000;
const FETCHES_AT_ONCE: usize = 8;
/// Even the sync of a clean file waits for the disk, and those that wait together share that.
const SYNCS_AT_ONCE: usize = 32;
/// So many files are quicker looked for one by one than a large folder is listed.
const MAX_UNLISTED: usize = 1000;

#[derive(Clone)]
pub struct Inputs {
    folder: PathBuf,
    drafts: PathBuf,
    etcd_folder: PathBuf,
    /// The file that says whose all these are.
    label: PathBuf,
    pub(super) disk: Arc<Disk>,
    peers: Peers,
    /// Held while a copy gets or loses its name.
    naming: Arc<Mutex<Marks>>,
    listing: Arc<Mutex<Arc<Listing>>>,
    upkeep: Arc<Upkeep>,
}

impl Inputs {
    pub(super) fn new(top: &Path, label: &str, peers: Peers) -> Self {
        let [folder, drafts, etcd_folder, label] =
            ["inputs", "drafts", etcd::FOLDER, label].map(|name| top.join(name));
        let disk = Disk::new(top, [folder.clone(), drafts.clone()]).into();
        let (naming, listing, upkeep) = Default::default();
        Self { folder, drafts, etcd_folder, label, disk, peers, naming, listing, upkeep }
    }

    fn path(&self, hash: Hash) -> PathBuf {
        self.folder.join(hash.to_string())
    }

    fn aside(&self, hash: Hash) -> PathBuf {
        self.path(hash).with_extension("damaged")
    }

    /// A backup that is restored while the keeper runs may take the folders away. Nothing is added where the label
    /// has gone too, since the keeper would then refuse its own folder as somebody else's.
    fn make_folders(&self) -> io::Result<()> {
        self.label.metadata()?;
        [&self.folder, &self.drafts].into_iter().try_for_each(|it| create_directories(it))
    }

    /// Makes the folders, and deletes what uploads left when they were cut short. Syncs the inputs,
    /// which may just have been restored from a backup.
    pub fn prepare(&self) -> io::Result<()> {
        self.make_folders()?;
        let inputs = io::Result::<Vec<_>>::from_iter(fs::read_dir(&self.folder)?)?;
        let sync = |inputs: &[fs::DirEntry]| {
            for path in inputs.iter().map(fs::DirEntry::path) {
                // One bad file is no reason for a keeper to stay away.
                if let Err(error) = File::open(&path).and_then(|file| file.sync_all()) {
                    warn!("can't sync {}: {error}", path.display());
                }
            }
        };
        std::thread::scope(|scope| {
            for share in inputs.chunks(inputs.len().div_ceil(SYNCS_AT_ONCE).max(MAX_UNLISTED)) {
                scope.spawn(|| sync(share));
            }
        });
        File::open(&self.folder)?.sync_all()?;
        fs::read_dir(&self.drafts)?.try_for_each(|draft| fs::remove_file(draft?.path()))
    }

    pub fn is_disk_full(&self) -> bool {
        self.disk.free_bytes().is_ok_and(|free_bytes| free_bytes < MIN_FREE_BYTES)
    }

    /// Fails if the keeper couldn't start again with so many `bytes` more on its disk.
    pub fn require_room(&self, bytes: u64) -> Result<()> {
        let failed = Error::io("keep an input");
        let lent_bytes = if EtcdProcess::has_data(&self.etcd_folder) { ETCD_BYTES } else { 0 };
        let room = self.disk.free_bytes().map_err(&failed)? + lent_bytes;
        match room.saturating_sub(bytes) >= MIN_FREE_BYTES {
            true => Ok(()),
            false => Err(failed(rustix::io::Errno::NOSPC.into())),
        }
    }

    /// Returns a new file on the keeper's disk, which the next start deletes unless it has got another name.
    pub async fn draft(&self) -> Result<NamedTempFile> {
        let this = self.clone();
        let begin = move || this.make_folders().and_then(|()| NamedTempFile::new_in(this.drafts));
        blocking(begin).await.map_err(Error::io("write in the keeper's folder"))
    }

    /// Returns this keeper's own copy. One that is damaged counts as missing.
    pub async fn own(&self, hash: Hash) -> Result<Content> {
        let this = self.clone();
        blocking(move || {
            let path = this.path(hash);
            let inode = || path.metadata().ok().map(|file| file.ino());
            let (inode_read, read) = (inode(), read_checked(&path, hash));
            let Err(damage @ Error::Damaged(_)) = read else { return read };
            warn!("{damage}, and is put aside");
            let _naming = locked(&this.naming);
            // A sound copy may have taken its place meanwhile.
            if inode() == inode_read {
                fs::rename(&path, this.aside(hash)).map_err(Error::io("put an input aside"))?;
            }
            Err(missing(hash))
        })
        .await
    }

    /// Takes back a copy that was put aside, if its disk can read it after all.
    async fn reclaim(&self, hash: Hash) -> Result<Content> {
        let aside = self.aside(hash);
        let content = blocking(move || read_checked(&aside, hash)).await;
        self.receive(hash, content.map_err(|_| missing(hash))?.stream()).await
    }

    /// Keeps `bytes` durably, if they have that `hash`.
    pub async fn receive(&self, hash: Hash, bytes: ByteStream) -> Result<Content> {
        let name = format!("the input {hash}");
        let failed = Error::io(format!("keep {name}"));
        let (file, draft) = self.draft().await?.into_parts();
        let this = self.clone();
        let bytes = bytes.and_then(move |piece| {
            std::future::ready(this.require_room(piece.len() as u64).map(|()| piece))
        });
        let content =
            Content::receive(bytes.boxed(), hash, file.try_clone().map_err(&failed)?, &name)
                .await?;
        let this = self.clone();
        let give_name = move || {
            file.sync_all()?;
            let mut marks = locked(&this.naming);
            marks.hashes.remove(&hash);
            draft.persist(this.path(hash))?;
            fs::remove_file(this.aside(hash)).ok();
            Ok(())
        };
        blocking(give_name).await.map_err(&failed)?;
        Ok(content)
    }

    /// Returns a sound copy, which comes from another keeper if this one has none. [`Error::Io`] means
    /// that there is one, which this keeper can't keep.
    pub async fn obtain(&self, hash: Hash) -> Result<Content> {
        let mut denials = match self.own(hash).await {
            Ok(content) => return Ok(content),
            Err(error) => usize::from(matches!(error, Error::Missing(_))),
        };
        let ask = |keeper| self.peers.input(keeper, hash);
        let (mut offers, mut failure) =
            (FuturesUnordered::from_iter(self.peers.others().map(ask)), None);
        while let Some(offer) = offers.next().await {
            match offer {
                Ok(offer) => match self.accept(hash, offer).await {
                    Ok(content) => return Ok(content),
                    Err(error) => failure = Some(error),
                },
                Err(error) => denials += usize::from(matches!(error, Error::Missing(_))),
            }
        }
        match failure {
            Some(own @ Error::Io { .. }) => Err(own),
            Some(failure) => Err(wire::unavailable(failure)),
            None if denials >= self.peers.majority() => self.reclaim(hash).await,
            None => Err(wire::unavailable("no keeper that answers has the input")),
        }
    }

    /// The bytes of an input. One that this keeper can't keep flows from another, through no disk of ours.
    pub async fn read(&self, hash: Hash) -> Result<ByteStream> {
        let failure = match self.obtain(hash).await {
            Err(failure @ Error::Io { .. }) => failure,
            obtained => return Ok(obtained?.stream()),
        };
        let ask = |keeper| self.peers.input(keeper, hash);
        let offers = FuturesUnordered::from_iter(self.peers.others().map(ask));
        let offer = offers.filter_map(|offer| std::future::ready(offer.ok())).next().await;
        Ok(checked(wire::byte_stream(offer.ok_or(failure)?), hash, &format!("the input {hash}")))
    }

    async fn accept(&self, hash: Hash, offer: reqwest::Response) -> Result<Content> {
        self.require_room(offer.content_length().unwrap_or(0))?;
        self.receive(hash, wire::byte_stream(offer)).await
    }

    /// Those of `hashes` of which neither this keeper has a file, nor another that answers.
    pub async fn lacking(&self, hashes: &[Hash]) -> Result<Vec<Hash>> {
        let mut absent = hashes.to_vec();
        if hashes.len() > MAX_UNLISTED {
            let own = self.list().await?;
            absent.retain(|&hash| !own.has(hash));
        } else {
            let this = self.clone();
            absent = blocking(move || (absent.retain(|&hash| !this.path(hash).exists()), absent).1)
                .await;
        }
        let look = |hash| async move {
            match self.obtain(hash).await {
                Err(Error::Missing(_)) => Ok(Some(hash)),
                Err(Error::Io { .. }) => Ok(None),
                obtained => obtained.map(|_| None),
            }
        };
        let looks = stream::iter(absent).map(look).buffered(FETCHES_AT_ONCE);
        Ok(looks.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Returns once this keeper has the input, and a power cut can't take it.
    pub async fn keep(&self, hash: Hash) -> Result<()> {
        self.hold(vec![hash]).await;
        self.obtain(hash).await?;
        let folder = self.folder.clone();
        blocking(|| File::open(folder)?.sync_all()).await.map_err(Error::io("sync the inputs"))
    }

    /// Returns once a majority keeps an input that this keeper has. The others go on fetching it.
    pub async fn spread(&self, hash: Hash) -> Result<()> {
        self.keep(hash).await?;
        let ask = |keeper| {
            let peers = self.peers.clone();
            tidelock_ledger::joined(tokio::spawn(async move {
                peers.ask(keeper, &KeepInput(hash)).await
            }))
        };
        let mut answers: FuturesUnordered<_> = self.peers.others().map(ask).collect();
        let mut failure = wire::unavailable("too few keepers answer");
        let mut holders = 1;
        while holders < self.peers.majority() {
            match answers.next().await {
                Some(Ok(())) => holders += 1,
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            }
        }
        Ok(())
    }
}

/// Reads all of the file at `path`, and so blocks.
fn read_checked(path: &Path, hash: Hash) -> Result<Content> {
    let name = format!("the copy of the input {hash}");
    match read_stored(&name, || Content::of_file(File::open(path)?)) {
        Ok(content) if content.hash != hash => Err(Error::Damaged(name)),
        Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => Err(missing(hash)),
        read => read,
    }
}

fn missing(hash: Hash) -> Error {
    Error::Missing(format!("the input {hash}"))
}
