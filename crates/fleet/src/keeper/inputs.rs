//! A keeper's plain copy of each input, in a file that is named by its hash. A copy is checked
//! whenever it is used, and one that is missing or damaged is taken from another keeper.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::stream::{self, FuturesUnordered};
use futures_util::{StreamExt, TryStreamExt};
use tempfile::NamedTempFile;
use tidelock_ledger::{ByteStream, Content, Error, Hash, Result, blocking};
use tokio::time::timeout;
use tracing::warn;

use super::peers::{Call, KeepInput, ListInputs, Peers};
use crate::wire;

/// etcd sets aside two files of 64 MB for its log. Its database and the journal must be able to grow too.
const MIN_FREE_BYTES: u64 = 160_000_000;
const FETCHES_AT_ONCE: usize = 8;
/// How long a list of inputs is waited for, if enough others have come.
const LIST_GRACE: Duration = Duration::from_millis(500);
/// Each time, a keeper fetches the inputs that it has missed, and checks one in 256 of its own.
const REPAIR_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Inputs {
    folder: PathBuf,
    drafts: PathBuf,
    peers: Peers,
}

impl Inputs {
    pub fn new(top: &Path, peers: Peers) -> Self {
        Self { folder: top.join("inputs"), drafts: top.join("drafts"), peers }
    }

    /// Makes the folders, and deletes what uploads left when they were cut short. Syncs the inputs,
    /// which may just have been restored from a backup.
    pub fn prepare(&self) -> io::Result<()> {
        tidelock_untrusted::create_directories(&self.folder)?;
        for input in fs::read_dir(&self.folder)? {
            let path = input?.path();
            // One bad file is no reason for a keeper to stay away.
            if let Err(error) = File::open(&path).and_then(|file| file.sync_all()) {
                warn!("can't sync {}: {error}", path.display());
            }
        }
        File::open(&self.folder)?.sync_all()?;
        fs::create_dir_all(&self.drafts)?;
        fs::read_dir(&self.drafts)?.try_for_each(|draft| fs::remove_file(draft?.path()))
    }

    pub fn is_disk_full(&self) -> bool {
        let disk = rustix::fs::statvfs(&self.folder);
        disk.is_ok_and(|disk| disk.f_bavail * disk.f_frsize < MIN_FREE_BYTES)
    }

    pub async fn list(&self) -> Result<Vec<Hash>> {
        let folder = self.folder.clone();
        let names = blocking(|| {
            fs::read_dir(folder)?
                .map(|entry| Ok(entry?.file_name()))
                .collect::<io::Result<Vec<_>>>()
        });
        let names = names.await.map_err(Error::io("list the inputs"))?;
        Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
    }

    /// Returns this keeper's own copy. One that is damaged counts as missing.
    pub async fn own(&self, hash: Hash) -> Result<Content> {
        let path = self.folder.join(hash.to_string());
        match blocking(|| Content::of_file(File::open(path)?)).await {
            Ok(content) if content.hash == hash => return Ok(content),
            Ok(_) => warn!("the copy of the input {hash} is damaged"),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(Error::io(format_args!("read the input {hash}"))(error)),
        }
        Err(Error::Missing(format!("the input {hash}")))
    }

    /// Keeps `bytes` durably, if they have that `hash`.
    pub async fn receive(&self, hash: Hash, bytes: ByteStream) -> Result<Content> {
        let name = format!("the input {hash}");
        let failed = Error::io(format!("keep {name}"));
        let (file, draft) = NamedTempFile::new_in(&self.drafts).map_err(&failed)?.into_parts();
        let content =
            Content::receive(bytes, hash, file.try_clone().map_err(&failed)?, &name).await?;
        let path = self.folder.join(hash.to_string());
        blocking(move || file.sync_all().and_then(|()| Ok(draft.persist(path)?)))
            .await
            .map_err(&failed)?;
        Ok(content)
    }

    /// Returns a sound copy, which comes from another keeper if this one has none.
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
                Ok(bytes) => match self.receive(hash, bytes).await {
                    Ok(content) => return Ok(content),
                    Err(error) => failure = Some(error),
                },
                Err(error) => denials += usize::from(matches!(error, Error::Missing(_))),
            }
        }
        Err(match failure {
            Some(failure) => wire::unavailable(failure),
            None if denials >= self.peers.majority() => Error::Missing(format!("the input {hash}")),
            None => wire::unavailable("no keeper that answers has the input"),
        })
    }

    /// Those of `hashes` of which this keeper has no file, and can get none.
    pub async fn lacking(&self, hashes: &[Hash]) -> Result<Vec<Hash>> {
        let own = BTreeSet::from_iter(self.list().await?);
        let absent = Vec::from_iter(hashes.iter().copied().filter(|hash| !own.contains(hash)));
        let look = |hash| async move {
            match self.obtain(hash).await {
                Err(Error::Missing(_)) => Ok(Some(hash)),
                obtained => obtained.map(|_| None),
            }
        };
        let looks = stream::iter(absent).map(look).buffered(FETCHES_AT_ONCE);
        Ok(looks.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Returns once this keeper has the input, and a power cut can't take it.
    pub async fn keep(&self, hash: Hash) -> Result<()> {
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

    /// Fetches what the others have. Fails unless `needed` of them say what that is.
    pub async fn catch_up(&self, needed: usize) -> Result<()> {
        let ask = |keeper| self.peers.ask(keeper, &ListInputs);
        let (mut answers, mut lists) =
            (FuturesUnordered::from_iter(self.peers.others().map(ask)), Vec::new());
        let patience =
            |lists: &Vec<_>| if lists.len() < needed { ListInputs::TIMEOUT } else { LIST_GRACE };
        while let Ok(Some(answer)) = timeout(patience(&lists), answers.next()).await {
            lists.extend(answer.ok());
        }
        if lists.len() < needed {
            return Err(wire::unavailable("too few keepers list their inputs"));
        }
        let own = BTreeSet::from_iter(self.list().await?);
        let lacking: BTreeSet<_> =
            lists.into_iter().flatten().filter(|hash| !own.contains(hash)).collect();
        stream::iter(lacking)
            .map(Ok)
            .try_for_each_concurrent(FETCHES_AT_ONCE, |hash| self.mend(hash))
            .await
    }

    /// An input that is lost to all is no reason for a keeper to stay away.
    async fn mend(&self, hash: Hash) -> Result<()> {
        match self.keep(hash).await {
            Err(lost @ Error::Missing(_)) => warn!("{lost}; submit its sweep again"),
            kept => kept?,
        }
        Ok(())
    }

    pub async fn repair_forever(&self) -> Error {
        let mut turn = fastrand::u8(..);
        loop {
            tokio::time::sleep(REPAIR_INTERVAL).await;
            turn = turn.wrapping_add(1);
            if let Err(error) = self.repair(turn).await {
                warn!("can't repair the inputs: {error}");
            }
        }
    }

    async fn repair(&self, first_byte: u8) -> Result<()> {
        self.catch_up(self.peers.majority() - 1).await?;
        for hash in self.list().await? {
            if blake3::Hash::from(hash).as_bytes()[0] == first_byte {
                self.mend(hash).await?;
            }
        }
        Ok(())
    }
}
