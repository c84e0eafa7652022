//! The ways to look for a bug, and one trial of one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidelock_tests::binary;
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
    /// The same seeds in a sweep, charged by their `cpu_s`, as a hunt's runs are
    Sweep,
    /// `tidelock hunt --branches`, on the same scenario and the same workers
    Hunt,
}

impl Method {
    pub fn name(self) -> &'static str {
        match self {
            Self::Plain => "plain",
            Self::ByHand => "by-hand",
            Self::Chaos => "chaos",
            Self::Sweep => "sweep",
            Self::Hunt => "hunt",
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

/// A line of `tidelock results --json`.
#[derive(Deserialize)]
struct Ran {
    seed: u64,
    cpu_s: f64,
    failures: BTreeSet<String>,
}

impl Search<'_> {
    pub fn gave(&self, trial: &Trial) -> bool {
        let is_control = self.variant == Variant::Control;
        (&*trial.bug, trial.is_control, &*trial.method, trial.index)
            == (&*self.bug.name, is_control, self.method.name(), self.trial)
    }

    /// Whether `trial` has found this search's bug, by its method.
    pub fn was_found_by(&self, trial: &Trial) -> bool {
        trial.found.is_some() && trial.bug == self.bug.name && trial.method == self.method.name()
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
            Method::Sweep => self.sweep(&mut trial)?,
            Method::Hunt => self.hunt(&mut trial)?,
        }
        Ok(trial)
    }

    fn try_seeds(&self, trial: &mut Trial) -> Result<()> {
        let scenario = self.bug.scenario(self.variant, self.method);
        while self.goes_on(trial) {
            let seed = self.next_seed(trial);
            let (cpu_s, failures) = run_seed(&scenario, seed)
                .with_context(|| format!("{}, seed {seed}", scenario.display()))?;
            self.count(trial, Ran { seed, cpu_s, failures });
        }
        Ok(())
    }

    /// A sweep has no budget, so it is given some seeds at a time. Those past the end aren't charged.
    fn sweep(&self, trial: &mut Trial) -> Result<()> {
        while self.goes_on(trial) {
            let first = self.next_seed(trial);
            let seeds = format!("{first}..{}", first + (trial.runs / 3).min(200));
            let runs = self.runs_of("sweep", &["--seeds", &seeds])?;
            ensure!(!runs.is_empty(), "{}: seeds {seeds} gave no result", self.bug.name);
            for run in runs {
                if self.goes_on(trial) {
                    self.count(trial, run);
                }
            }
        }
        Ok(())
    }

    /// Every run that the hunt made is charged.
    fn hunt(&self, trial: &mut Trial) -> Result<()> {
        let (seed, cap) = (self.trial.to_string(), format!("{:.0}ms", self.cap_s * 1e3));
        let options =
            ["--seed", &seed, "--core-time", &cap, "--until", self.bug.signature.as_str()];
        self.runs_of("hunt", &[&options[..], &["--branches"]].concat())?
            .into_iter()
            .for_each(|run| self.count(trial, run));
        Ok(())
    }

    /// What a command leaves in a new store.
    fn runs_of(&self, verb: &str, options: &[&str]) -> Result<Vec<Ran>> {
        let scratch = tempfile::tempdir()?;
        let (scenario, store) =
            (self.bug.scenario(self.variant, Method::Chaos), scratch.path().join("store"));
        let mut command = tidelock();
        command.arg(verb).arg(scenario).args(options).args(["--jobs", "1", "--store"]).arg(&store);
        let output = command.output()?;
        ensure!(output.status.code() != Some(2), "{}", String::from_utf8_lossy(&output.stderr));
        let lines = tidelock().arg("results").arg(&store).arg("--json").output()?.stdout;
        Ok(serde_json::Deserializer::from_slice(&lines).into_iter().collect::<Result<_, _>>()?)
    }

    fn goes_on(&self, trial: &Trial) -> bool {
        trial.found.is_none() && trial.core_s < self.cap_s
    }

    fn next_seed(&self, trial: &Trial) -> u64 {
        self.trial * SEEDS_PER_TRIAL + trial.runs + 1
    }

    fn count(&self, trial: &mut Trial, run: Ran) {
        trial.runs += 1;
        trial.core_s += run.cpu_s;
        if !trial.is_control && run.failures.iter().any(|it| self.is_the_bug(it)) {
            trial.found = Some(run.seed);
            return;
        }
        for signature in run.failures {
            trial.others.entry(signature).or_default().push(run.seed);
        }
    }

    /// A history that could not be decided fails under its check's name, but shows nothing.
    fn is_the_bug(&self, signature: &str) -> bool {
        self.bug.signature.is_match(signature) && !signature.ends_with("could not be decided")
    }
}

fn tidelock() -> Command {
    Command::new(binary("tidelock"))
}

/// Its cost in core-seconds, and the signatures of its failures.
pub fn run_seed(scenario: &Path, seed: u64) -> Result<(f64, BTreeSet<String>)> {
    let scratch = tempfile::tempdir()?;
    let (run, stderr) = (scratch.path().join("run"), scratch.path().join("stderr"));
    let mut command = tidelock();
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
