//! What the runs of a fork have in common is stored once, as a blob with no runs: their *beginning*.
//!
//! A worker cuts it out of its first run, and all workers get the same bytes. The archive of a run has a [`Gap`]
//! wherever its files have a part that the beginning has too, by its hash. So nothing rests on the runs
//! being alike. The ledger says which beginning a blob continues, and counts its runs as kept only while both
//! blobs are (`watch.rs`). If a beginning is lost, the first run that is made again brings it back for all.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;
use tidelock_ledger::{BlobCopy, Body, Fact, Holdings, Standing, Subject};
use tidelock_protocol::Instant;
use tidelock_trace::{Part, Run, blocks_before};
use tokio::sync::Mutex;

use crate::blob::{self, Archive, Opened};
use crate::error::cannot;
use crate::watch::{Located, loss_of};
use crate::{Error, Result, Sweep, Watch, traces};

/// What an archive leaves out.
#[derive(Serialize, Deserialize)]
pub struct Gaps {
    pub beginning: Hash,
    pub beginning_bytes: u64,
    /// Each file's are in order.
    pub by_file: BTreeMap<String, Vec<Gap>>,
}

/// The offset in the file, the offset in the beginning, and the length.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap(u64, u64, u64);

impl Gaps {
    /// `piece` lies at `offset` in the file at `path`. `fill` is given each stretch of it that is in a gap, with
    /// its offset in the beginning.
    pub fn fill(
        &self,
        path: &str,
        offset: u64,
        piece: &mut [u8],
        fill: impl Fn(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let gaps = self.by_file.get(path).map_or(&[][..], Vec::as_slice);
        let (end, mut done) = (offset + piece.len() as u64, offset);
        let first =
            gaps.partition_point(|&Gap(start, _, bytes)| start.saturating_add(bytes) <= offset);
        for &Gap(start, source, bytes) in gaps[first..].iter().take_while(|gap| gap.0 < end) {
            let (from, to) = (start.max(offset), start.saturating_add(bytes).min(end));
            if from < done || to <= from {
                return Err(tidelock_untrusted::invalid("its gaps are out of order"));
            }
            let stretch = &mut piece[(from - offset) as usize..(to - offset) as usize];
            fill(stretch, source.saturating_add(from - start))?;
            done = to;
        }
        Ok(())
    }
}

pub struct Beginning {
    until: Instant,
    blob: Opened,
    /// Where in the blob each part is, by its hash.
    places: BTreeMap<Hash, u64>,
    output: Vec<Part>,
    /// Those that were last seen to be on their shelves.
    copies: Mutex<Vec<BlobCopy>>,
}

pub(crate) fn open_part(folder: &Path, Part { path, range }: &Part) -> io::Result<io::Take<File>> {
    let mut file = File::open(folder.join(path))?;
    file.seek(SeekFrom::Start(range.start))?;
    Ok(file.take(range.end - range.start))
}

impl Beginning {
    /// Fills `file` from the run in `folder`. Blocks.
    pub fn cut(folder: &Path, until: Instant, naming: Fact, file: File) -> Result<Option<Self>> {
        let (mut output, failed) =
            (Run::open(folder)?.output_before(until)?, cannot("pack", folder));
        output.retain(|part| {
            folder.join(&part.path).metadata().is_ok_and(|file| file.len() >= part.range.end)
        });
        let parts = [blocks_before(folder, until)?, output.clone()].concat();
        if parts.is_empty() {
            return Ok(None);
        }
        let section = Archive::Parts(folder.into(), parts.clone());
        let blob = blob::write(file, &[naming], &[section]).map_err(&failed)?;
        let (mut places, mut place) = (BTreeMap::new(), blob.content.bytes);
        for part in parts.iter().rev() {
            place -= part.range.end - part.range.start;
            places
                .insert(open_part(folder, part).and_then(Hash::of_stream).map_err(&failed)?, place);
        }
        Ok(Some(Self { until, blob, places, output, copies: Mutex::default() }))
    }

    /// What the archive of the run in `folder` can leave out. Blocks.
    pub fn gaps_in(&self, folder: &Path) -> Result<Gaps> {
        let mut by_file = BTreeMap::<String, Vec<Gap>>::new();
        let parts = blocks_before(folder, self.until)?.into_iter().chain(self.output.clone());
        for part in parts.filter(|part| !part.range.is_empty()) {
            let hash = open_part(folder, &part).and_then(Hash::of_stream);
            if let Some(&place) = hash.ok().and_then(|hash| self.places.get(&hash)) {
                let Part { path, range } = part;
                by_file.entry(path).or_default().push(Gap(
                    range.start,
                    place,
                    range.end - range.start,
                ));
            }
        }
        by_file.values_mut().for_each(|gaps| gaps.sort_unstable());
        Ok(Gaps { beginning: self.hash(), beginning_bytes: self.blob.content.bytes, by_file })
    }

    pub fn hash(&self) -> Hash {
        self.blob.content.hash
    }

    /// Returns once the shelves hold it as they must hold a finished run. Unless it `may_be_lost`, the copies
    /// that this worker has written or read are only asked for their size.
    pub async fn keep(&self, sweep: &Sweep, may_be_lost: bool) -> Result<()> {
        let mut copies = self.copies.lock().await;
        if !may_be_lost && sweep.are_enough_there(&copies, false).await? {
            return Ok(());
        }
        let mut watch = Watch::locating(Located::None, &sweep.store.ledger, sweep.id);
        watch.read_about(sweep, Subject::Blob(self.hash())).await?;
        let mut sound = Vec::from_iter(watch.holdings().sound_copies(self.hash()).cloned());
        if !sweep.are_enough_there(&sound, true).await? {
            sound = sweep.store.shelves.store(self.blob.content.clone(), true).await?;
            let facts = sound.iter().cloned().map(Body::Copy);
            sweep
                .commit([Body::Blob(self.blob.blob.clone())].into_iter().chain(facts).collect())
                .await?;
        }
        *copies = sound;
        Ok(())
    }
}

impl Sweep {
    /// Whether two shelves show one of `copies`, or the one shelf of a folder or a bucket does. The ledger is
    /// told of those that turn out to be lost.
    async fn are_enough_there(&self, copies: &[BlobCopy], reads_all: bool) -> Result<bool> {
        let shelves = &self.store.shelves;
        let look = |copy: BlobCopy| async move {
            let read = async {
                match reads_all {
                    true => shelves.check(&copy).await,
                    false => shelves.read(&copy, Some(0..1)).await?.try_next().await.map(drop),
                }
            };
            (read.await.map_err(Error::from), copy)
        };
        let mut looks = FuturesUnordered::from_iter(copies.iter().cloned().map(look));
        let mut holders = BTreeSet::new();
        while let Some((read, copy)) = looks.next().await {
            match read {
                Ok(()) => _ = holders.insert(copy.shelf),
                Err(error) if error.is_damage() => {
                    self.commit(vec![loss_of(copy.id, error)]).await?
                }
                Err(_) => {}
            }
            if holders.len() > 1 || holders.contains("") {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads a whole copy of `beginning` into a nameless file in `folder`.
    pub(crate) async fn download_beginning(
        &self,
        beginning: Hash,
        holdings: &Holdings,
        folder: &Path,
    ) -> Result<Arc<File>> {
        let mut failure = Error::Missing(format!("the beginning {beginning}"));
        let all = holdings.get(beginning).into_iter().flat_map(|holding| &holding.copies);
        let lost = all.filter(|copy| matches!(holdings.standing(copy.id), Standing::Lost(_)));
        for copy in Vec::from_iter(holdings.sound_copies(beginning).chain(lost)) {
            let stream = self.store.shelves.read_checked(copy, None, beginning);
            let read = async { traces::spool(stream.await?, folder).await };
            match self.noting_loss(copy, holdings, read.await).await {
                Err(error) if error.may_pass() && failure.is_outage() => {}
                Err(error) if error.may_pass() => failure = error,
                file => return file.map(Arc::new),
            }
        }
        Err(failure)
    }
}
