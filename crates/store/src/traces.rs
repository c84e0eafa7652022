//! Takes a run out of a store. Its archive is read into a nameless file, and is unpacked only once it has
//! matched its hash.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures_util::TryStreamExt;
use serde::{Deserialize, Serialize};
use tidelock_inputs::{ContentFolder, Hash, Listing, Source};
use tidelock_ledger::{BlobCopy, ByteStream, Held, Holdings, Subject};
use tidelock_trace::{Digest, Durability, Manifest, commit};

use crate::attempt::digest_of;
use crate::error::cannot;
use crate::watch::Located;
use crate::{Error, ExpiredRun, History, Result, State, Store, Sweep, Watch, archive, blocking};

/// All of `stream`, in a nameless file in `folder`, which is ready to be read from its start.
pub(crate) async fn spool(mut stream: ByteStream, folder: &Path) -> Result<File> {
    let failed = cannot("write in", folder);
    let mut file = tempfile::tempfile_in(folder).map_err(&failed)?;
    while let Some(piece) = stream.try_next().await? {
        file = blocking(move || file.write_all(&piece).map(|()| file)).await.map_err(&failed)?;
    }
    file.rewind().map(|()| file).map_err(failed)
}

/// A run's archive, in bytes that have matched their hash.
pub struct Packed {
    file: File,
    range: Range<u64>,
    seed: u64,
    digest: Digest,
    /// What it takes to unpack the run of a fork.
    pub beginning: Option<Arc<File>>,
}

impl Packed {
    /// `file` is the whole blob.
    pub fn in_blob(file: &File, held: &Held) -> Result<Self> {
        // A duplicate would share its position with the readers of the blob's other runs.
        let file = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()));
        let file = file.map_err(cannot("read in", &std::env::temp_dir()))?;
        Ok(Self {
            file,
            range: held.range.clone(),
            seed: held.run.seed,
            digest: digest_of(held.digest),
            beginning: None,
        })
    }

    /// Packs the folder `run` into a nameless file in `place`.
    pub async fn of_run(run: PathBuf, manifest: Manifest, place: &Path) -> Result<Self> {
        let (seed, digest, failed) = (manifest.seed, manifest.digest, cannot("write in", place));
        let file = tempfile::tempfile_in(place).map_err(&failed)?;
        let file =
            blocking(move || archive::pack(&run, &manifest, None, file)).await.map_err(failed)?;
        Ok(Self { file, range: 0..u64::MAX, seed, digest, beginning: None })
    }

    /// Unpacks into `folder`, which is empty.
    pub async fn unpack(self, folder: &Path) -> Result<Manifest> {
        self.unpack_only(archive::Files::All, folder).await
    }

    pub(crate) async fn unpack_only(
        self,
        files: archive::Files,
        folder: &Path,
    ) -> Result<Manifest> {
        let (into, beginning) = (folder.to_owned(), self.beginning.clone());
        let read = move |packed, bytes| {
            Ok((archive::unpack(packed, bytes, beginning.as_deref(), (&into, files))?, ()))
        };
        Ok(self.read_with(folder, read).await?.0)
    }

    /// What the run's guests saw.
    pub async fn inputs(&self) -> Result<Listing> {
        inputs_of(&self.head().await?.0)
    }

    /// Returns the run's manifest, and the hash of any beginning that it needs.
    pub async fn head(&self) -> Result<(Manifest, Option<Hash>)> {
        let read = |packed, bytes| {
            let (head, _) = archive::open(packed, bytes)?;
            Ok((head.manifest, head.gaps.map(|gaps| gaps.beginning)))
        };
        self.read_with(Path::new("memory"), read).await
    }

    /// `read` is given the archive and its size, and puts it in `place`.
    async fn read_with<T: Send + 'static>(
        &self,
        place: &Path,
        read: impl FnOnce(io::Take<File>, u64) -> io::Result<(Manifest, T)> + Send + 'static,
    ) -> Result<(Manifest, T)> {
        let (range, seed, digest) = (self.range.clone(), self.seed, self.digest);
        let mut file = self.file.try_clone().map_err(cannot("write in", place))?;
        let work = move || {
            // Only bytes that were really sent earn a budget, and none that a fact merely claims.
            let length = file.metadata()?.len();
            let (start, end) = (range.start.min(length), range.end.min(length));
            file.seek(SeekFrom::Start(start))?;
            read(file.take(end.saturating_sub(start)), end.saturating_sub(start))
        };
        match blocking(work).await {
            Ok(read) if (read.0.seed, read.0.digest) == (seed, digest) => Ok(read),
            Err(error) if error.kind() != ErrorKind::InvalidData => {
                Err(cannot("write in", place)(error))
            }
            _ => Err(Error::Damaged(format!("the run {digest} of seed {seed}"))),
        }
    }
}

/// Leaves a whole run at `out`, or nothing. `get` is given a folder in which to keep its archive.
pub async fn deliver(
    store: &Store,
    get: impl AsyncFnOnce(&Path) -> Result<Packed>,
    out: &Path,
) -> Result<()> {
    let failed = cannot("create", out);
    let out = std::path::absolute(out).map_err(&failed)?;
    let parent = out.parent().unwrap_or(&out);
    tidelock_untrusted::create_directories(parent).map_err(&failed)?;
    let draft = tidelock_untrusted::drafts::folder_in(parent).map_err(&failed)?;
    let manifest = get(draft.path()).await?.unpack(draft.path()).await?;
    // A store's folder may be closed because the scenario or a side file is.
    if store.folder().is_some() {
        tidelock_trace::confine_attachments(draft.path(), store.readers())?;
    }
    Ok(blocking(move || commit(&draft, &manifest, &out, Durability::Synced)).await?)
}

pub fn inputs_of(manifest: &Manifest) -> Result<Listing> {
    let damaged = |_| Error::Damaged(format!("the manifest of seed {}", manifest.seed));
    Listing::deserialize(&manifest.inputs).map_err(damaged)
}

impl Sweep {
    /// Reads one run from one copy, into `folder`.
    async fn download(
        &self,
        (copy, held): &(BlobCopy, Held),
        holdings: &Holdings,
        folder: &Path,
    ) -> Result<Packed> {
        let stream = self.store.shelves.read_checked(copy, Some(held.range.clone()), held.hash);
        let read = async { spool(stream.await?, folder).await };
        let file = self.noting_loss(copy, holdings, read.await).await?;
        Ok(Packed { range: 0..u64::MAX, ..Packed::in_blob(&file, held)? })
    }

    /// The same, with any beginning that the run's archive names.
    pub(crate) async fn download_whole(
        &self,
        place: &(BlobCopy, Held),
        holdings: &Holdings,
        folder: &Path,
    ) -> Result<Packed> {
        let mut packed = self.download(place, holdings, folder).await?;
        if self.definition.course.fork.is_some()
            && let (_, Some(hash)) = packed.head().await?
        {
            packed.beginning = Some(self.download_beginning(hash, holdings, folder).await?);
        }
        Ok(packed)
    }

    /// What the run's guests saw. `None` if no copy of it can be read.
    pub async fn seen_by(&self, history: &History, watch: &Watch) -> Result<Option<Listing>> {
        let folder = std::env::temp_dir();
        for place in watch.copies_of(history) {
            let read =
                async { self.download(&place, watch.holdings(), &folder).await?.inputs().await };
            match read.await {
                Err(error) if error.may_pass() => {}
                seen => return seen.map(Some),
            }
        }
        Ok(None)
    }

    /// Leaves the seed's whole run at `out`, or nothing. A branch, or a seed that gave two digests,
    /// needs the start of the digest that is wanted. [`Error::Expired`] has what a [`crate::Runner`] is to make again.
    pub async fn fetch(&self, seed: u64, digest: Option<&str>, out: &Path) -> Result<Digest> {
        if out.symlink_metadata().is_ok() {
            return Err(tidelock_trace::Error::Exists(out.into()).into());
        }
        let (mut receipt, mut watch) =
            (self.receipt(), Watch::locating(Located::Seed(seed), &self.store.ledger, self.id));
        // A copy may be collected while it is read, in favour of another.
        let fetch = async || match self.fetch_known(seed, digest, out, &mut watch).await {
            Err(Error::Missing(_)) => self.fetch_known(seed, digest, out, &mut watch).await,
            fetched => fetched,
        };
        match (self.store.patiently(fetch).await, receipt.renew(watch.survey())) {
            (Err(Error::Refused { .. }), Some(Error::GoneBack { store, seeds }))
                if seeds.contains(seed) =>
            {
                Err(Error::GoneBack { store, seeds })
            }
            (fetched, _) => fetched,
        }
    }

    async fn fetch_known(
        &self,
        seed: u64,
        digest: Option<&str>,
        out: &Path,
        watch: &mut Watch,
    ) -> Result<Digest> {
        watch.read_about(self, Subject::Seed(seed)).await?;
        if watch.survey().has_expired_runs() {
            // Whether such a run can be made again depends on other runs.
            watch.read().await?;
        }
        let mut failure = match watch.history(&seed.into()).state() {
            State::Diverged(results) if digest.is_none() => {
                let mut choices =
                    Vec::from_iter(results.iter().map(|it| format!("--digest {:.12}", it.digest)));
                choices.dedup();
                let what = if choices.len() > 1 { "digests" } else { "results" };
                let help = format!("choose with {}", choices.join(" or "));
                return Err(Error::refused(format!("seed {seed} gave different {what}"), help));
            }
            State::Screened(_) => Error::refused(
                format!("seed {seed} was only screened: it passed, and its trace was not kept"),
                "sweep it again without --screen or --keep-failing-only, and with --retry if it was set aside",
            ),
            State::Lost(_) => Error::Missing(format!("seed {seed} is lost: its run")),
            _ if let Some(damaged) = watch.damage().next() => damaged.error().into(),
            _ => Error::refused(
                format!("{} has no such run of seed {seed}", self.store),
                format!("`tidelock results {}` lists what it has", self.store.words()),
            ),
        };
        let is_wanted = |whole: Digest| whole.to_string().starts_with(digest.unwrap_or_default());
        let runs = watch.survey().runs_of_seed(seed);
        let wanted =
            Vec::from_iter(runs.filter(|run| digest.is_some() || run.name.branches.is_empty()));
        let mut has_tried_copy = false;
        for place in wanted.iter().flat_map(|history| watch.copies_of(history)) {
            let its_digest = digest_of(place.1.digest);
            if is_wanted(its_digest) {
                has_tried_copy = true;
                let get =
                    async |draft: &Path| self.download_whole(&place, watch.holdings(), draft).await;
                match deliver(&self.store, get, out).await {
                    // The copy that couldn't be read may be whole.
                    Err(error) if error.may_pass() && failure.is_outage() => {}
                    Err(error) if error.may_pass() => failure = error,
                    fetched => return fetched.map(|()| its_digest),
                }
            }
        }
        for history in wanted {
            let mut results = history.expired().cloned();
            if let Some(result) = results.find(|result| is_wanted(result.digest)) {
                // A run that then lacked a file would be taken for nondeterministic.
                if result.view.is_some_and(|view| watch.survey().unfounded_views().contains(&view))
                {
                    return Err(Error::Missing(format!("the list of the files of seed {seed}")));
                }
                return Err(Error::Expired(
                    ExpiredRun { run: history.name.clone(), result }.into(),
                ));
            }
        }
        Err(match failure {
            Error::Missing(what) if has_tried_copy => {
                Error::Missing(format!("seed {seed} is lost: {what}"))
            }
            Error::Damaged(what) if has_tried_copy => {
                Error::Damaged(format!("seed {seed} is lost: {what}"))
            }
            failure => failure,
        })
    }
}

/// All of it has come from one store, so whoever wrote that store may know it.
#[derive(Clone, Serialize, Deserialize)]
pub struct CopiedInputs {
    pub listing: Listing,
    pub folder: ContentFolder,
}

impl CopiedInputs {
    /// Returns the scenario of one of the runs of the sweep that has this `definition`.
    pub fn scenario_of(
        &self,
        definition: &crate::Definition,
        run: &crate::RunName,
    ) -> Result<tidelock_scenario::Scenario> {
        let mut definition = definition.clone();
        definition.course.branches.extend(&run.branches);
        definition.scenario(&self.folder)
    }

    pub fn into_source(self) -> Source {
        Source::recorded(self.listing, self.folder)
    }
}
