//! Runs variants, each in a child process, and keeps only the little that is needed to judge them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::Variant;
use tidelock_trace::{Digest, Failure, Manifest, Outcome, Run, layout};

use crate::marks::Marks;
use crate::{Budget, Error, Result};

/// Is added to the target's signature in a failure that has other marks.
const LOOKALIKE: &str = ", in another way";
/// With fewer hosts for each, more workers would mostly make a run dearer.
const HOSTS_PER_WORKER: usize = 1000;
const POLL: Duration = Duration::from_millis(2);
/// The exit status for a scenario that isn't valid.
const BAD_INPUT: i32 = 2;
/// The one for a run that was ended because a guest asked for a file that it may not see.
const UNCONFINED: i32 = 1;

/// How variants are run.
#[derive(Clone, Copy)]
pub struct Launcher<'a> {
    /// Starts the child for a scenario's text, with the folder for its run and the file for its messages.
    pub start: &'a (dyn Fn(Manner, String, &Path, File) -> io::Result<Child> + Sync),
    pub scratch: &'a Path,
    /// How many at once.
    pub jobs: usize,
    /// How many of these all the runs may use together.
    pub processors: usize,
    pub is_interrupted: &'a AtomicBool,
}

impl Launcher<'_> {
    /// Returns how many more workers than one suit a run of so many `hosts`, if there are so many runs `at_once`.
    pub(crate) fn more_workers(&self, hosts: usize, at_once: usize) -> usize {
        hosts.div_ceil(HOSTS_PER_WORKER).min(self.processors / at_once.max(1)).saturating_sub(1)
    }
}

/// How one variant is run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manner {
    /// Whether packed hosts are spared the second run that would make it a result.
    pub is_screened: bool,
    /// Besides the first.
    pub more_workers: usize,
    /// Times before which other variants are likely to be the same.
    pub save_at: Vec<Instant>,
    /// The run is cut short here, which shows no more than that it has failed by then.
    pub until: Option<Instant>,
    pub snapshot_folder: Option<PathBuf>,
    pub cast: Option<Cast>,
}

/// The hosts of an excerpt, and the file with the packets that the others send them.
#[derive(Clone, Serialize, Deserialize)]
pub enum Cast {
    /// All hosts run, and the file is written.
    Recorded(Vec<HostId>, PathBuf),
    Alone(Vec<HostId>, PathBuf),
}

/// How a run came out, with regard to the one signature that the search is to keep.
#[derive(Default)]
pub(crate) struct Trial {
    outcome: Outcome,
    /// If not, it was ended early, and nothing else is known of it.
    pub is_confined: bool,
    /// The first failure with that signature, and with the original's [`Marks`].
    pub target: Option<Failure>,
    pub signatures: BTreeSet<String>,
    /// Those of the failures on the one host that counts, or else of all.
    pub of_host: BTreeSet<String>,
    /// Those of the failures before the target.
    pub earlier: BTreeSet<String>,
    /// A hash of the files that the target's host left. A checker's failure has one for each host.
    pub outputs: BTreeSet<u64>,
    /// The hosts that sent or were sent a packet.
    pub talkers: BTreeSet<HostId>,
}

impl Trial {
    /// A checker's failure has no time.
    pub fn failed_at(&self) -> Instant {
        self.target.as_ref().and_then(|failure| failure.at_ns).unwrap_or(Instant::NEVER)
    }

    /// A new failure before the target may be its cause.
    pub fn reproduces(&self, original: &Self) -> bool {
        self.is_confined && self.target.is_some() && self.earlier.is_subset(&original.earlier)
    }

    /// Whether it fails in no new way, and has input for its checks if `whole` has.
    pub fn is_no_worse_than(&self, whole: &Self) -> bool {
        self.signatures.is_subset(&whole.signatures)
            && (self.outcome != Outcome::Undecided || whole.outcome == Outcome::Undecided)
    }

    pub fn was_stopped(&self) -> bool {
        self.outcome == Outcome::Stopped
    }

    /// Whether it shows that the target needn't happen. A run that was stopped, or that skipped a
    /// check, shows nothing. A control decides what the result keeps, so one that read a file that it
    /// shouldn't could spell that file out in hosts.
    pub fn is_control(&self) -> bool {
        let is_judged = !matches!(self.outcome, Outcome::Stopped | Outcome::Unchecked);
        self.is_confined
            && is_judged
            && self.target.is_none()
            && !self.signatures.iter().any(|it| it.ends_with(LOOKALIKE))
    }
}

fn hash_outputs(manifest: &Manifest, only: Option<&str>) -> BTreeSet<u64> {
    let mut by_host = BTreeMap::<&str, String>::new();
    for (path, stored) in &manifest.files {
        let mut names = path.split('/');
        if let (Some(layout::HOSTS), Some(host)) = (names.next(), names.next())
            && only.is_none_or(|only| only == host)
        {
            *by_host.entry(host).or_default() += &format!("{path:?}{stored:?}");
        }
    }
    by_host.values().map(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one(it)).collect()
}

pub(crate) enum Launched<T> {
    Ran(T),
    /// It was ended, since a guest asked for a file that it may not see.
    Unconfined,
    Invalid,
    Needless,
}

pub(crate) struct Trials<'a> {
    pub launcher: Launcher<'a>,
    pub signature: String,
    /// Only a failure on this host counts, if there is one.
    pub host: Option<String>,
    marks: Marks,
    /// How many valid scenarios have been run to their ends.
    pub made: AtomicU32,
    /// Once this is used up, runs are ended with [`Error::OutOfTime`].
    pub budget: Option<Budget<'a>>,
    /// By the hash of the scenario's text.
    known: Mutex<HashMap<Digest, Option<Arc<Trial>>>>,
}

impl<'a> Trials<'a> {
    /// The target is the first failure of `original` that has `signature`.
    pub fn new(launcher: Launcher<'a>, original: &Run, signature: &str) -> Result<Self> {
        let failures = &original.manifest().verdict.failures;
        let target = failures.iter().find(|it| it.signature == signature);
        Self::of(launcher, original, target.ok_or_else(|| Error::NotReproduced(signature.into()))?)
    }

    pub fn of(launcher: Launcher<'a>, original: &Run, target: &Failure) -> Result<Self> {
        let (signature, marks) = (target.signature.clone(), Marks::of(original, target)?);
        Ok(Self {
            launcher,
            signature,
            host: None,
            marks,
            made: AtomicU32::new(0),
            budget: None,
            known: Mutex::default(),
        })
    }

    pub fn read(&self, run: &Run) -> Result<Trial> {
        let manifest = run.manifest();
        let mut failures = manifest.verdict.failures.clone();
        for failure in &mut failures {
            if failure.signature == self.signature && Marks::of(run, failure)? != self.marks {
                failure.signature += LOOKALIKE;
            }
        }
        let counts = |failure: &Failure| self.host.is_none() || failure.host == self.host;
        let place = failures.iter().position(|it| it.signature == self.signature && counts(it));
        let of_host = failures.iter().filter(|it| counts(it)).map(|it| it.signature.clone());
        let signatures = |all: &[Failure]| all.iter().map(|it| it.signature.clone()).collect();
        let target = place.map(|place| failures[place].clone());
        let outputs = target.as_ref().map(|it| hash_outputs(manifest, it.host.as_deref()));
        Ok(Trial {
            outcome: manifest.verdict.outcome,
            is_confined: true,
            signatures: signatures(&failures),
            of_host: of_host.collect(),
            earlier: signatures(&failures[..place.unwrap_or(0)]),
            outputs: outputs.unwrap_or_default(),
            talkers: run.talks()?.into_iter().flatten().collect(),
            target,
        })
    }

    /// `None` if the variant is no valid scenario, or its trial has become needless.
    pub fn run(
        &self,
        variant: &Variant<'_>,
        is_needless: &dyn Fn() -> bool,
    ) -> Result<Option<Arc<Trial>>> {
        self.run_as(variant, &Manner::default(), is_needless)
    }

    pub fn knows(&self, variant: &Variant<'_>) -> bool {
        let key = Digest::of(variant.text().as_bytes());
        self.known.lock().expect("no holder panics").contains_key(&key)
    }

    pub fn run_as(
        &self,
        variant: &Variant<'_>,
        manner: &Manner,
        is_needless: &dyn Fn() -> bool,
    ) -> Result<Option<Arc<Trial>>> {
        let (text, is_plain) = (variant.text(), manner.cast.is_none());
        let key = Digest::of(text.as_bytes());
        let known = || self.known.lock().expect("no holder panics");
        if let Some(trial) = known().get(&key).filter(|_| is_plain) {
            return Ok(trial.clone());
        }
        let trial = match self.launch(text, manner, is_needless, |run| self.read(run))? {
            Launched::Needless => return Ok(None),
            Launched::Invalid => None,
            Launched::Unconfined => Some(Arc::default()),
            Launched::Ran(trial) => Some(Arc::new(trial)),
        };
        let has_failed = trial.as_ref().is_some_and(|trial| trial.target.is_some());
        let is_telling = is_plain && (manner.until.is_none() || has_failed);
        known().extend(is_telling.then(|| (key, trial.clone())));
        Ok(trial)
    }

    /// Runs the scenario with that `text`, and keeps only what is `read` from its run.
    pub fn launch<T>(
        &self,
        text: String,
        manner: &Manner,
        is_needless: &dyn Fn() -> bool,
        read: impl FnOnce(&Run) -> Result<T>,
    ) -> Result<Launched<T>> {
        let folder = tempfile::tempdir_in(self.launcher.scratch)?;
        let [out, said] = ["run", "said"].map(|name| folder.path().join(name));
        let snapshot_folder = Some(self.launcher.scratch.join("snapshots"));
        let manner = Manner { snapshot_folder, ..manner.clone() };
        let child = (self.launcher.start)(manner, text, &out, File::create(&said)?)?;
        let Some(status) = self.wait(child, is_needless)? else {
            return Ok(Launched::Needless);
        };
        let launched = match status.code() {
            Some(BAD_INPUT) => return Ok(Launched::Invalid),
            Some(UNCONFINED) if !out.exists() => Launched::Unconfined,
            _ if out.exists() => Launched::Ran(read(&Run::open(&out)?)?),
            _ => return Err(Error::NoResult { status, said: fs::read_to_string(said)? }),
        };
        self.made.fetch_add(1, Ordering::Relaxed);
        Ok(launched)
    }

    fn wait(&self, mut child: Child, is_needless: &dyn Fn() -> bool) -> Result<Option<ExitStatus>> {
        let is_interrupted = || self.launcher.is_interrupted.load(Ordering::Relaxed);
        let is_out_of_time = || self.budget.is_some_and(|budget| budget.left().is_zero());
        let mut status = None;
        while status.is_none() && !is_needless() && !is_interrupted() && !is_out_of_time() {
            thread::sleep(POLL);
            status = child.try_wait()?;
        }
        child.kill()?;
        child.wait()?;
        match status {
            _ if is_interrupted() => Err(Error::Interrupted),
            None if is_out_of_time() => Err(Error::OutOfTime),
            status => Ok(status),
        }
    }
}
