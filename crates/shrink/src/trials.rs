//! Runs variants, each in a child process, and keeps only the little that is needed to judge them.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use tidelock_scenario::Variant;
use tidelock_trace::{Digest, Failure, Manifest, Outcome, Stored, Verdict, layout};

use crate::{Error, Result};

const POLL: Duration = Duration::from_millis(2);
/// The exit status for a scenario that isn't valid.
const BAD_INPUT: i32 = 2;

/// How variants are run.
pub struct Launcher<'a> {
    /// The command that runs the scenario file at the first path into a folder at the second.
    pub command: &'a (dyn Fn(&Path, &Path) -> Command + Sync),
    pub scratch: &'a Path,
    /// How many at once.
    pub jobs: usize,
    pub is_interrupted: &'a AtomicBool,
}

/// How a run came out.
pub struct Trial {
    pub verdict: Verdict,
    /// The files that the host of the first failure left.
    pub(crate) outputs: Vec<Stored>,
}

impl Trial {
    pub fn of(manifest: Manifest) -> Self {
        let host = manifest.verdict.failures.first().and_then(|first| first.host.as_ref());
        let folder = host.map(|host| format!("{}/{host}/", layout::HOSTS));
        let is_its = |path: &str| folder.as_ref().is_some_and(|folder| path.starts_with(folder));
        let files = manifest.files.into_iter().filter(|(path, _)| is_its(path));
        Self { verdict: manifest.verdict, outputs: files.map(|(_, stored)| stored).collect() }
    }

    pub(crate) fn first_failure(&self) -> Option<&Failure> {
        self.verdict.failures.first()
    }

    pub(crate) fn has(&self, signature: &str) -> bool {
        self.verdict.failures.iter().any(|failure| failure.signature == signature)
    }

    /// A run that was stopped was never checked, so it shows nothing.
    pub(crate) fn is_free_of(&self, signature: &str) -> bool {
        self.verdict.outcome != Outcome::Stopped && !self.has(signature)
    }
}

pub(crate) struct Trials<'a> {
    pub launcher: Launcher<'a>,
    /// By the hash of the scenario's text.
    known: Mutex<HashMap<Digest, Option<Arc<Trial>>>>,
}

impl<'a> Trials<'a> {
    pub fn new(launcher: Launcher<'a>) -> Self {
        Self { launcher, known: Mutex::default() }
    }

    /// `None` if the variant is no valid scenario, or its trial has become needless.
    pub fn run(
        &self,
        variant: &Variant<'_>,
        is_needless: &dyn Fn() -> bool,
    ) -> Result<Option<Arc<Trial>>> {
        let text = variant.text();
        let key = Digest::of(text.as_bytes());
        let known = || self.known.lock().expect("no holder panics");
        if let Some(trial) = known().get(&key) {
            return Ok(trial.clone());
        }
        let folder = tempfile::tempdir_in(self.launcher.scratch)?;
        let [scenario, out, said] =
            ["scenario.yaml", "run", "said"].map(|it| folder.path().join(it));
        fs::write(&scenario, text)?;
        let mut command = (self.launcher.command)(&scenario, &out);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&said)?);
        let Some(status) = self.wait(command.spawn()?, is_needless)? else { return Ok(None) };
        let trial = match status.code() {
            Some(BAD_INPUT) => None,
            _ if out.exists() => Some(Arc::new(Trial::of(Manifest::read(&out)?))),
            _ => return Err(Error::NoResult { status, said: fs::read_to_string(said)? }),
        };
        known().insert(key, trial.clone());
        Ok(trial)
    }

    fn wait(&self, mut child: Child, is_needless: &dyn Fn() -> bool) -> Result<Option<ExitStatus>> {
        let is_interrupted = || self.launcher.is_interrupted.load(Ordering::Relaxed);
        let mut status = None;
        while status.is_none() && !is_needless() && !is_interrupted() {
            thread::sleep(POLL);
            status = child.try_wait()?;
        }
        child.kill()?;
        child.wait()?;
        if is_interrupted() { Err(Error::Interrupted) } else { Ok(status) }
    }
}
