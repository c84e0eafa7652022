//! The ways to look for a bug, and one trial of one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidelock_tests::root;
use wait4::Wait4;

use super::bug::{Bug, Variant};

/// Keeps the trials' seeds apart.
const SEEDS_PER_TRIAL: u64 = 1_000_000;

/// A column of the table. A new one needs a name here, and an arm in [`Search::run`].
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Method {
    /// Seeds with no faults
    Plain,
    /// Seeds with the bug's faults.yaml
    ByHand,
    /// Seeds with `chaos`, which is told only which hosts may fail
    Chaos,
}

impl Method {
    pub fn name(self) -> &'static str {
        match self {
            Self::Plain => "plain",
            Self::ByHand => "by-hand",
            Self::Chaos => "chaos",
        }
    }
}

pub struct Search<'a> {
    pub bug: &'a Bug,
    pub variant: Variant,
    pub method: Method,
    pub trial: u64,
    pub cap_s: f64,
}

/// What came of a search.
#[derive(Default, Serialize, Deserialize)]
pub struct Trial {
    pub bug: String,
    pub is_control: bool,
    pub method: String,
    pub index: u64,
    pub runs: u64,
    pub core_s: f64,
    /// The seed that showed the bug. Without one, the trial reached its cap.
    pub found: Option<u64>,
    /// The seeds that failed without showing the bug, by signature. In a control, all that failed.
    pub others: BTreeMap<String, Vec<u64>>,
}

impl Search<'_> {
    pub fn gave(&self, trial: &Trial) -> bool {
        let is_control = self.variant == Variant::Control;
        (&*trial.bug, trial.is_control, &*trial.method, trial.index)
            == (&*self.bug.name, is_control, self.method.name(), self.trial)
    }

    pub fn run(&self) -> Result<Trial> {
        let mut trial = Trial {
            bug: self.bug.name.clone(),
            is_control: self.variant == Variant::Control,
            method: self.method.name().into(),
            index: self.trial,
            ..Trial::default()
        };
        match self.method {
            Method::Plain | Method::ByHand | Method::Chaos => self.try_seeds(&mut trial)?,
        }
        Ok(trial)
    }

    fn try_seeds(&self, trial: &mut Trial) -> Result<()> {
        let scenario = self.bug.scenario(self.variant, self.method);
        while trial.core_s < self.cap_s {
            trial.runs += 1;
            let seed = self.trial * SEEDS_PER_TRIAL + trial.runs;
            let (core_s, signatures) = run_seed(&scenario, seed)
                .with_context(|| format!("{}, seed {seed}", scenario.display()))?;
            trial.core_s += core_s;
            if !trial.is_control && signatures.iter().any(|it| self.is_the_bug(it)) {
                trial.found = Some(seed);
                break;
            }
            for signature in signatures {
                trial.others.entry(signature).or_default().push(seed);
            }
        }
        Ok(())
    }

    /// A history that could not be decided fails under its check's name, but shows nothing.
    fn is_the_bug(&self, signature: &str) -> bool {
        self.bug.signature.is_match(signature) && !signature.ends_with("could not be decided")
    }
}

/// Its cost in core-seconds, and the signatures of its failures.
fn run_seed(scenario: &Path, seed: u64) -> Result<(f64, BTreeSet<String>)> {
    let scratch = tempfile::tempdir()?;
    let (run, stderr) = (scratch.path().join("run"), scratch.path().join("stderr"));
    let mut command = Command::new(root().join("target/release/tidelock"));
    command.arg("run").arg(scenario).args(["--workers", "1", "--seed", &seed.to_string()]);
    command.arg("--out").arg(&run).stdout(Stdio::null()).stderr(File::create(&stderr)?);
    let ended = command.spawn()?.wait4()?;
    let core_s = (ended.rusage.utime + ended.rusage.stime).as_secs_f64();
    match ended.status.code() {
        Some(0 | 1 | 3) => {}
        Some(2) => bail!("{}", fs::read_to_string(stderr)?),
        _ => return Ok((core_s, ["no result".into()].into())),
    }
    let manifest: Value = serde_json::from_slice(&fs::read(run.join("manifest.json"))?)?;
    let failures = manifest["failures"].as_array().into_iter().flatten().chain([&manifest]);
    Ok((core_s, failures.filter_map(|it| Some(it["signature"].as_str()?.into())).collect()))
}
