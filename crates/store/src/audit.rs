//! Checks all that a store holds: the bundle, every copy of every blob, and every run as `verify RUN` would.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::{Arc, Mutex};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::{Hash, Listing};
use tidelock_ledger::{BlobCopy, Body, Held, Holding, Holdings, Standing};
use tidelock_trace::Error::OtherBuild;
use tidelock_untrusted::private::temporary_folder;
use tokio::sync::Semaphore;
use tracing::warn;

use crate::error::cannot;
use crate::layers::Layers;
use crate::traces::{self, Packed};
use crate::watch::loss_of;
use crate::{Error, Result, RunName, State, Sweep, Watch, blocking, contents};

/// Each takes as much temporary space as the blob has.
const PARALLEL_BLOBS: usize = 4;
/// Each run is itself verified on all processors. More at once would only add threads, and their memory.
const PARALLEL_RUNS: usize = 8;
/// The runs that are open at once take at most this much in their blobs, unless one alone takes more.
/// That bounds the memory and the temporary space, however many runs there are.
const OPEN_RUNS_BYTES: u64 = 64 << 20;

#[derive(Debug, Default)]
pub struct Audit {
    pub inputs: usize,
    pub runs: usize,
    pub packets: u64,
    /// Empty if all is well.
    pub problems: Vec<String>,
    /// Another build has made traces that this one can't read, so only their files were checked.
    pub other_build: Option<String>,
    /// Why some copy could not be looked at.
    pub outage: Option<Error>,
    /// What the ledger doesn't know yet: copies that are lost, or are back.
    findings: Vec<Body>,
}

/// One pass over all the copies.
struct Pass<'a> {
    sweep: &'a Sweep,
    holdings: &'a Holdings,
    /// Whether to unpack and verify each run, beyond the hash of its blob.
    opens_runs: bool,
    is_of_this_build: bool,
    /// What the runs' guests must have seen, if that can be read.
    layers: tokio::sync::Mutex<Option<Layers>>,
    /// What is left of [`OPEN_RUNS_BYTES`].
    room: Semaphore,
    /// The shelves that didn't answer, and whether each was waited for. That is done once, for a sound copy.
    silent: Mutex<BTreeMap<String, bool>>,
    /// Those of forks that have been read, with `None` for one that has no whole copy.
    beginnings: tokio::sync::Mutex<BTreeMap<Hash, Option<Arc<File>>>>,
}

impl Sweep {
    /// `progress` is told how much has been checked, and of how much. The ledger is told of the copies that
    /// are lost, if the caller may write to it. `version` is this program's.
    pub async fn audit(&self, version: &str, progress: &dyn Fn(usize, usize)) -> Result<Audit> {
        let mut audit = Audit { problems: self.doubts().await?, ..Audit::default() };
        let layers = audit.unless_damaged(Layers::read(self).await)?;
        for hash in layers.iter().flat_map(|layers| layers.contents(self)) {
            let checked = contents::check(&self.store, hash).await;
            audit.inputs += audit.unless_damaged(checked)?.iter().count();
        }
        audit.unless_damaged(self.requested().await)?;
        let (mut receipt, mut watch) = (self.receipt(), Watch::new(&self.store.ledger, self.id));
        watch.read().await?;
        audit.problems.extend(watch.damage().map(|damaged| damaged.error().to_string()));
        audit.problems.extend(receipt.renew(watch.survey()).map(|rollback| rollback.to_string()));
        {
            let pass = Pass {
                sweep: self,
                holdings: watch.holdings(),
                opens_runs: true,
                is_of_this_build: self.definition.version == version,
                layers: layers.into(),
                room: Semaphore::new(OPEN_RUNS_BYTES as usize),
                silent: Mutex::default(),
                beginnings: Default::default(),
            };
            let (mut blobs, count) = (pass.over_all(), watch.holdings().blobs().count());
            for done in 1..=count {
                audit.add(blobs.try_next().await?.unwrap_or_default());
                progress(done, count);
            }
        }
        let findings = audit.settle(&mut watch).await?;
        if watch.survey().has_expired_runs() && !self.has_a_whole_build().await? {
            audit
                .problems
                .push("it has no whole binary with which to make its expired runs".into());
        }
        if let count @ 1.. = self.strays().await?.len() {
            let causes = "a command is running or was killed, or the journal has gone back";
            warn!(
                "the ledger lacks {count} of the store's blobs: {causes}; `tidelock collect` adopts them"
            );
        }
        match self.commit(findings).await {
            Ok(()) | Err(Error::Denied(_)) => {}
            Err(error) => warn!("what was found is not recorded: {error}"),
        }
        Ok(audit)
    }

    /// Reads every copy, and tells the ledger which are lost and which are back.
    pub async fn check_copies(&self) -> Result<()> {
        let mut watch = Watch::new(&self.store.ledger, self.id);
        watch.read().await?;
        let mut audit = Audit::default();
        let pass = Pass {
            sweep: self,
            holdings: watch.holdings(),
            opens_runs: false,
            is_of_this_build: false,
            layers: None.into(),
            room: Semaphore::new(OPEN_RUNS_BYTES as usize),
            silent: Mutex::default(),
            beginnings: Default::default(),
        };
        pass.over_all().map_ok(|found| audit.add(found)).try_collect::<()>().await?;
        self.commit(audit.settle(&mut watch).await?).await?;
        audit.outage.map_or(Ok(()), Err)
    }
}

impl Pass<'_> {
    fn over_all(&self) -> impl futures_util::Stream<Item = Result<Audit>> + Unpin {
        let blobs = stream::iter(self.holdings.blobs());
        blobs.map(|(hash, holding)| self.audit_blob(hash, holding)).buffered(PARALLEL_BLOBS)
    }

    async fn audit_blob(&self, hash: Hash, holding: &Holding) -> Result<Audit> {
        let (mut audit, mut file) = (Audit::default(), None);
        for copy in &holding.copies {
            let standing = self.holdings.standing(copy.id);
            if matches!(standing, Standing::Doomed(_) | Standing::Deleted(_))
                || self.silent().contains_key(&copy.shelf) && standing != Standing::Sound
            {
                continue;
            }
            match (self.read(hash, copy, &mut file).await, standing) {
                (Ok(()), _) => {
                    let found = |(loss, _)| Body::Found { copy: copy.id, loss };
                    audit.findings.extend(self.holdings.losses(copy.id).map(found));
                }
                (Err(error), _) if !error.may_pass() => return Err(error),
                (Err(error), Standing::Sound) if error.is_damage() => {
                    audit.findings.push(loss_of(copy.id, error))
                }
                (Err(error), Standing::Sound) => audit.outage = Some(error),
                (Err(_), _) => {}
            }
        }
        let Some((file, blob)) = file.zip(holding.blob.as_ref()) else { return Ok(audit) };
        let blob = crate::blob::settled(blob, &file).await;
        let beginning = match self.holdings.beginning_of(hash) {
            // If it can't be read, the audit of its own copies says so.
            Some(beginning) => match self.beginning(beginning).await? {
                None => return Ok(audit),
                file => file,
            },
            None => None,
        };
        let runs = stream::iter(0..blob.runs.len())
            .map(|place| self.audit_run(&file, beginning.clone(), &blob.runs[place]));
        runs.buffered(PARALLEL_RUNS).map_ok(|found| audit.add(found)).try_collect::<()>().await?;
        Ok(audit)
    }

    async fn beginning(&self, hash: Hash) -> Result<Option<Arc<File>>> {
        let mut known = self.beginnings.lock().await;
        if let Some(file) = known.get(&hash) {
            return Ok(file.clone());
        }
        let folder = std::env::temp_dir();
        let read = async || self.sweep.download_beginning(hash, self.holdings, &folder).await;
        let file = match self.sweep.store.patiently(read).await {
            Err(error) if error.is_damage() => None,
            file => Some(file?),
        };
        known.insert(hash, file.clone());
        Ok(file)
    }

    async fn audit_run(
        &self,
        blob: &File,
        beginning: Option<Arc<File>>,
        held: &Held,
    ) -> Result<Audit> {
        let bytes = held.range.end.saturating_sub(held.range.start);
        let share = bytes.clamp(OPEN_RUNS_BYTES / PARALLEL_RUNS as u64, OPEN_RUNS_BYTES);
        let _room = self.room.acquire_many(share as u32).await.expect("nobody closes it");
        let (run, mut found) = (RunName::from(held.run.clone()), Audit::default());
        let mut packed = Packed::in_blob(blob, held)?;
        packed.beginning = beginning;
        let verified = self.verify_run(packed, &mut found).await;
        if let Some(seen) = found.unless_damaged(verified)?
            && let Some(layers) = &mut *self.layers.lock().await
        {
            let problem = found.unless_damaged(layers.disagreement(&seen).await)?;
            found.problems.extend(problem.flatten());
        }
        found.problems.iter_mut().for_each(|problem| *problem = format!("seed {run}: {problem}"));
        Ok(found)
    }

    fn silent(&self) -> std::sync::MutexGuard<'_, BTreeMap<String, bool>> {
        self.silent.lock().expect("no holder panics")
    }

    /// Reads all of `copy`. The first that is whole is left in `file`, if its runs are to be opened.
    async fn read(&self, hash: Hash, copy: &BlobCopy, file: &mut Option<File>) -> Result<()> {
        let shelves = &self.sweep.store.shelves;
        if self.silent().get(&copy.shelf) == Some(&true) {
            return Err(Error::silent_shelf(&copy.shelf));
        }
        let mut read = async || {
            if file.is_some() || !self.opens_runs {
                return Ok(shelves.check(copy).await?);
            }
            let stream = shelves.read_checked(copy, None, hash).await?;
            *file = Some(traces::spool(stream, &std::env::temp_dir()).await?);
            Ok(())
        };
        let waits = self.holdings.standing(copy.id) == Standing::Sound;
        let read = if waits { self.sweep.store.patiently(read).await } else { read().await };
        if read.as_ref().is_err_and(Error::is_outage) {
            *self.silent().entry(copy.shelf.clone()).or_default() |= waits;
        }
        read
    }

    /// Returns what the run's guests saw.
    async fn verify_run(&self, packed: Packed, audit: &mut Audit) -> Result<Listing> {
        let folder = temporary_folder(&std::env::temp_dir(), ".tidelock-");
        let folder = folder.map_err(cannot("write in", &std::env::temp_dir()))?;
        let manifest = packed.unpack(folder.path()).await?;
        match blocking(move || tidelock_trace::verify(folder.path())).await {
            Ok(found) => {
                audit.runs += 1;
                audit.packets += found.packets;
                audit.problems.extend(found.problems.iter().map(ToString::to_string));
            }
            // In a sweep of this build, no run has that excuse.
            Err(OtherBuild(_)) if self.is_of_this_build => {
                audit.problems.push("its trace is another build's".into());
            }
            Err(OtherBuild(build)) => audit.other_build = Some(build),
            Err(error) => return Err(error.into()),
        }
        traces::inputs_of(&manifest)
    }
}

impl Audit {
    fn add(&mut self, other: Self) {
        self.runs += other.runs;
        self.packets += other.packets;
        self.problems.extend(other.problems);
        self.findings.extend(other.findings);
        self.other_build = self.other_build.take().or(other.other_build);
        self.outage = self.outage.take().or(other.outage);
    }

    /// Adds the problems that follow from the findings and the ledger. Returns the findings that still hold.
    async fn settle(&mut self, watch: &mut Watch) -> Result<Vec<Body>> {
        // A copy may have been collected since the ledger was read.
        watch.read().await?;
        let mut findings = std::mem::take(&mut self.findings);
        findings.retain(|finding| match finding {
            Body::Lost { copy, .. } => watch.holdings().standing(*copy) == Standing::Sound,
            _ => true,
        });
        watch.assume(&findings);
        for history in watch.survey().values() {
            let run = &history.name;
            self.problems.extend(history.loss().map(|loss| format!("seed {run} is lost: {loss}")));
            if let State::Diverged(_) = history.state() {
                self.problems.push(format!("seed {run}: it is not deterministic: its runs differ"));
            }
        }
        self.problems.extend(findings.iter().filter_map(|finding| match finding {
            Body::Lost { problem, .. } => Some(problem.clone()),
            _ => None,
        }));
        Ok(findings)
    }

    /// Damage is a finding. Any other error means that the check couldn't be made.
    fn unless_damaged<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() || matches!(error, Error::Split(_)) => {
                self.problems.push(error.to_string())
            }
            result => return result.map(Some),
        }
        Ok(None)
    }
}
