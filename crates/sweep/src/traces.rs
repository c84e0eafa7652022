//! Moves a run's archive into the store and out again, a part at a time.

use std::collections::BTreeSet;
use std::io::{self, Cursor, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelock_inputs::{ContentFolder, Hash, Listing, Source};
use tidelock_trace::{Digest, Durability, Manifest, commit};
use tokio::runtime::Handle;

use crate::attempt::{Part, RunCopy};
use crate::bundle::Bundle;
use crate::error::cannot;
use crate::store::PIECE_BYTES;
use crate::{Error, History, Result, RunName, State, Store, Sweep, archive, blocking};

const PART_BYTES: usize = 8 << 20;

pub(crate) async fn upload(
    store: &Store,
    copy: RunCopy,
    folder: PathBuf,
    manifest: Manifest,
) -> Result<Vec<Part>> {
    let writer = PartWriter { store: store.clone(), copy, parts: Vec::new(), pending: Vec::new() };
    blocking(move || {
        let stored = archive::pack(&folder, &manifest, writer).and_then(PartWriter::finish);
        stored.map_err(cannot("pack", &folder))
    })
    .await
}

/// Unpacks into `folder`, which is empty, and checks every byte on the way.
pub(crate) async fn download(
    store: &Store,
    copy: RunCopy,
    parts: &[Part],
    folder: &Path,
) -> Result<Manifest> {
    let into = folder.to_owned();
    read_with(store, copy, parts, folder, move |packed, bytes| {
        archive::unpack(packed, bytes, &into)
    })
    .await
}

/// What the run's guests saw. It takes only the first of the parts, as a rule.
pub(crate) async fn inputs(store: &Store, copy: RunCopy, parts: &[Part]) -> Result<Listing> {
    let read = |packed, bytes| Ok(archive::open(packed, bytes)?.0);
    inputs_of(&read_with(store, copy, parts, Path::new("memory"), read).await?)
}

pub(crate) fn inputs_of(manifest: &Manifest) -> Result<Listing> {
    let damaged = |_| Error::Damaged(format!("the manifest of seed {}", manifest.seed));
    Listing::deserialize(&manifest.inputs).map_err(damaged)
}

/// `read` is given the archive and the size of its first part, and puts it in `place`.
async fn read_with(
    store: &Store,
    copy: RunCopy,
    parts: &[Part],
    place: &Path,
    read: impl FnOnce(PartReader, u64) -> io::Result<Manifest> + Send + 'static,
) -> Result<Manifest> {
    let damaged = || Error::Damaged(format!("the run {copy} of seed {}", copy.seed));
    // Only bytes that were really sent earn a budget: none that a record merely claims, or names again.
    if BTreeSet::from_iter(parts.iter().map(|part| part.hash)).len() < parts.len() {
        return Err(damaged());
    }
    let mut parts = Vec::from(parts).into_iter();
    let first = get_part(store, copy, parts.next().ok_or_else(damaged)?).await?;
    let bytes = first.len() as u64;
    let reader = PartReader { store: store.clone(), copy, parts, current: Cursor::new(first) };
    match blocking(move || read(reader, bytes)).await {
        Ok(it) if (it.seed, it.digest) == (copy.seed, copy.digest) => Ok(it),
        Err(error) if error.kind() != ErrorKind::InvalidData => {
            Err(cannot("write in", place)(error))
        }
        _ => Err(damaged()),
    }
}

pub(crate) async fn get_part(store: &Store, copy: RunCopy, part: Part) -> Result<Vec<u8>> {
    let key = copy.slot.map_or_else(|| copy.key(part.hash), |slot| slot.batch.to_string());
    let bytes = match copy.slot {
        Some(slot) => store.get_range(&key, slot.range(part)).await?.1,
        None => store.get(&key).await?,
    };
    if Hash::of(&bytes) == part.hash { Ok(bytes) } else { Err(Error::Damaged(key)) }
}

impl Sweep {
    /// Leaves the seed's whole run at `out`, or nothing. A branch, or a seed that gave two digests,
    /// needs the start of the digest that is wanted.
    pub async fn fetch(&self, seed: u64, digest: Option<&str>, out: &Path) -> Result<Digest> {
        if out.symlink_metadata().is_ok() {
            return Err(tidelock_trace::Error::Exists(out.into()).into());
        }
        // A copy may be collected while it is read, in favour of a later one.
        match self.fetch_listed(seed, digest, out).await {
            Err(Error::Missing(_)) => self.fetch_listed(seed, digest, out).await,
            fetched => fetched,
        }
    }

    async fn fetch_listed(&self, seed: u64, digest: Option<&str>, out: &Path) -> Result<Digest> {
        let (survey, name) = (self.survey_seed(seed).await?, RunName::from(seed));
        let history = survey.get(&name).cloned().unwrap_or_else(|| History::of(name));
        let mut failure = match (history.state(), history.damage.first()) {
            (State::Diverged(results), _) if digest.is_none() => {
                let choices =
                    results.iter().map(|result| format!("--digest {:.12}", result.digest));
                let help = format!("choose with {}", choices.collect::<Vec<_>>().join(" or "));
                return Err(Error::refused(format!("seed {seed} gave different digests"), help));
            }
            (State::Screened(_), _) => Error::refused(
                format!("seed {seed} was only screened: it passed, and its trace was not kept"),
                "sweep it again without --keep-failing-only, and with --retry if it was set aside",
            ),
            (_, Some(_)) => Error::Damaged(format!("the run of seed {seed}")),
            _ => Error::refused(
                format!("{} has no such run of seed {seed}", self.store),
                format!("`tidelock results {}` lists what it has", self.store),
            ),
        };
        let wanted = survey.values().filter(|it| digest.is_some() || it.name.branches.is_empty());
        for (copy, result) in wanted.flat_map(History::copies) {
            if copy.digest.to_string().starts_with(digest.unwrap_or_default()) {
                match self.fetch_copy(copy, &result.parts, out).await {
                    Err(error) if error.is_damage() => failure = error,
                    fetched => return fetched.map(|()| copy.digest),
                }
            }
        }
        Err(failure)
    }

    async fn fetch_copy(&self, copy: RunCopy, parts: &[Part], out: &Path) -> Result<()> {
        let failed = cannot("create", out);
        let out = std::path::absolute(out).map_err(&failed)?;
        let parent = out.parent().unwrap_or(&out);
        tidelock_untrusted::create_directories(parent).map_err(&failed)?;
        let draft = tempfile::Builder::new().prefix(".tidelock-unfinished-").tempdir_in(parent);
        let draft = draft.map_err(&failed)?;
        let manifest = download(&self.store, copy, parts, draft.path()).await?;
        Ok(blocking(move || commit(draft, &manifest, &out, Durability::Synced)).await?)
    }

    /// The bundle's files, copied into `cache`.
    pub async fn copy_inputs(&self, cache: &Path) -> Result<CopiedInputs> {
        let bundle = Bundle::open(self, &self.own_part_of(cache), false, None).await?;
        Ok(CopiedInputs { listing: (*bundle.listing().await?).clone(), folder: bundle.cache })
    }
}

/// All of it has come from one store, so whoever wrote that store may know it.
#[derive(Serialize, Deserialize)]
pub struct CopiedInputs {
    pub listing: Listing,
    folder: ContentFolder,
}

impl CopiedInputs {
    pub fn into_source(self) -> Source {
        Source::recorded(self.listing, self.folder)
    }
}

/// For a thread that may block, as is [`PartReader`].
struct PartWriter {
    store: Store,
    copy: RunCopy,
    parts: Vec<Part>,
    pending: Vec<u8>,
}

impl PartWriter {
    fn finish(mut self) -> io::Result<Vec<Part>> {
        self.flush().map(|()| self.parts)
    }
}

impl Write for PartWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.pending.len() >= PART_BYTES {
            self.flush()?;
        }
        // A manifest comes in one write, however large it is.
        self.pending.write(&bytes[..bytes.len().min(PIECE_BYTES - self.pending.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        let bytes = std::mem::take(&mut self.pending);
        let part = Part { hash: Hash::of(&bytes), bytes: bytes.len() as u64 };
        let (store, key) = (self.store.clone(), self.copy.key(part.hash));
        wait_for(async move { store.put(&key, bytes.into()).await })?;
        metrics::counter!("tidelock_stored_bytes_total").increment(part.bytes);
        self.parts.push(part);
        Ok(())
    }
}

struct PartReader {
    store: Store,
    copy: RunCopy,
    parts: std::vec::IntoIter<Part>,
    current: Cursor<Vec<u8>>,
}

impl Read for PartReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.current.position() == self.current.get_ref().len() as u64
            && let Some(part) = self.parts.next()
        {
            let (store, copy) = (self.store.clone(), self.copy);
            self.current =
                Cursor::new(wait_for(async move { get_part(&store, copy, part).await })?);
        }
        self.current.read(buffer)
    }
}

/// The request is a task of its own, which is dropped if the program ends meanwhile. On this thread
/// its timers would panic.
fn wait_for<T: Send + 'static>(
    request: impl Future<Output = Result<T>> + Send + 'static,
) -> io::Result<T> {
    Handle::current().block_on(tokio::spawn(request))?.map_err(io::Error::other)
}

#[test]
fn the_end_of_the_program_is_an_error_to_a_thread_that_waits() {
    use futures_util::FutureExt;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (started, has_started) = std::sync::mpsc::channel();
    let request = async move {
        started.send(()).unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(3600)).await;
        Ok(())
    };
    let thread = runtime.spawn_blocking(|| wait_for(request));
    has_started.recv().unwrap();
    drop(runtime);
    assert!(matches!(thread.now_or_never(), Some(Ok(Err(_)))));
}

#[tokio::test]
async fn one_huge_write_makes_several_parts() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::in_folder("store", folder.path().into()).unwrap();
    let (attempt, digest) = (crate::attempt::AttemptId::new(), Digest([0; 32]));
    let copy = RunCopy { seed: 1, branch: None, attempt, digest, slot: None };
    let mut writer = PartWriter { store, copy, parts: Vec::new(), pending: Vec::new() };
    let write = move || writer.write_all(&vec![1; PIECE_BYTES + 1]).and_then(|()| writer.finish());
    let sizes = Vec::from_iter(blocking(write).await.unwrap().iter().map(|it| it.bytes));
    assert_eq!(sizes, [PIECE_BYTES as u64, 1]);
}
