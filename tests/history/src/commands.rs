//! Each command that a client can give. All of them end up in the record.

use std::fs::{self, File};
use std::io::{Read, Seek};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::clients::Plan;
use crate::record::{Exchange, Folder, Line, NO_RESULT, Recorder, Request, now_ms};

const SAID_LINES: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Client<'a> {
    pub plan: &'a Plan,
    pub recorder: &'a Recorder,
    /// When any command that is still running is killed.
    pub give_up: Instant,
    /// Until when a command that gives no result is given again.
    pub insists_until: Option<Instant>,
}

struct Ended {
    began_ms: u64,
    ended_ms: u64,
    exit: Option<i32>,
    stdout: String,
    stderr: String,
}

impl Ended {
    fn lines(&self) -> Result<Vec<Line>> {
        let lines = self.stdout.lines().filter(|_| self.exit.is_some()).map(serde_json::from_str);
        lines.collect::<Result<_, _>>().context("a malformed result")
    }
}

impl Client<'_> {
    pub fn killed_after(self, life: Duration) -> Self {
        Self { give_up: self.give_up.min(Instant::now() + life), ..self }
    }

    /// Returns whether it saw the sweep to its end.
    pub fn sweep(&self, last: u64, attaches: bool) -> Result<bool> {
        let Plan { first, screens, .. } = *self.plan;
        let mut command = self.on_store("sweep");
        if !attaches {
            command.arg(&self.plan.scenario);
        }
        command.args(["--seeds", &format!("{first}..{last}"), "--store", &self.plan.store]);
        command.args(screens.then_some("--keep-failing-only")).args(&self.plan.sweep_options);
        let ended =
            self.ask(&mut command, |_| Ok(Request::Sweep { first, last, screens, attaches }))?;
        // A sweep that is over says so on stdout, even if it leaves a seed without a result.
        Ok(ended.exit.is_some() && !ended.stdout.is_empty())
    }

    pub fn results(&self) -> Result<Vec<Line>> {
        let mut command = self.on_store("results");
        command.args([&self.plan.store, "--json", "--all"]);
        self.ask(&mut command, |ended| ended.lines().map(Request::Results))?.lines()
    }

    pub fn fetch(&self, seed: u64) -> Result<()> {
        let mut command = self.on_store("fetch");
        self.make_run(command.arg(&self.plan.store), seed, |left| Request::Fetch { seed, left })
    }

    pub fn run(&self, seed: u64) -> Result<()> {
        let mut command = self.tidelock("run");
        command.arg(&self.plan.scenario).args(["--workers", &self.plan.run_workers.to_string()]);
        self.make_run(&mut command, seed, |left| Request::Run { seed, left })
    }

    pub fn collect(&self) -> Result<()> {
        self.ask(self.on_store("collect").arg(&self.plan.store), |_| Ok(Request::Collect)).map(drop)
    }

    pub fn verify_store(&self) -> Result<()> {
        let mut command = self.on_store("verify");
        let destroyed =
            || String::from_iter(self.plan.destroyed.iter().flat_map(fs::read_to_string));
        let request = |ended: &Ended| match names_only_losses(&ended.stdout, &destroyed()) {
            true => Ok(Request::VerifyAfterLoss),
            false => Ok(Request::VerifyStore),
        };
        self.ask(command.arg(&self.plan.store), request).map(drop)
    }

    fn make_run(
        &self,
        command: &mut Command,
        seed: u64,
        request: impl Fn(Option<Folder>) -> Request,
    ) -> Result<()> {
        // Guests see no name that starts like this.
        let scratch = TempDir::with_prefix(".tidelock-history-")?;
        let out = scratch.path().join("run");
        command.args(["--seed", &seed.to_string(), "--out"]).arg(&out);
        let left = || out.exists().then(|| self.inspect(&out)).transpose();
        self.ask(command, |_| left().map(&request)).map(drop)
    }

    /// Records each try, as `request` describes it.
    fn ask(
        &self,
        command: &mut Command,
        request: impl Fn(&Ended) -> Result<Request>,
    ) -> Result<Ended> {
        loop {
            let ended = execute(command, self.give_up)?;
            self.note(&ended, request(&ended)?)?;
            if ended.exit != Some(NO_RESULT) || self.insists_until < Some(Instant::now()) {
                return Ok(ended);
            }
            sleep(RETRY_PAUSE);
        }
    }

    fn inspect(&self, run: &Path) -> Result<Folder> {
        let manifest = fs::read(run.join("manifest.json")).unwrap_or_default();
        Ok(Folder {
            verifies: self.tidelock("verify").arg(run).output()?.status.success(),
            output: hash_tree(&run.join("hosts")).unwrap_or_default(),
            ..serde_json::from_slice(&manifest).unwrap_or_default()
        })
    }

    fn tidelock(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.plan.tidelock);
        command.arg(verb).stdin(Stdio::null());
        command
    }

    /// A command that names the store, which may be a fleet's.
    fn on_store(&self, verb: &str) -> Command {
        let mut command = self.tidelock(verb);
        if let Some(fleet) = &self.plan.fleet {
            command.arg("--fleet").arg(fleet);
        }
        command
    }

    fn note(&self, ended: &Ended, request: Request) -> Result<()> {
        let Ended { began_ms, ended_ms, exit, .. } = *ended;
        let mut lines: Vec<_> = ended.stderr.lines().collect();
        if !matches!(request, Request::Results(_)) {
            lines.extend(ended.stdout.lines());
        }
        let said = lines[lines.len().saturating_sub(SAID_LINES)..].join(" | ");
        let is_in_last_round = self.insists_until.is_some();
        self.recorder.write(&Exchange { began_ms, ended_ms, exit, said, is_in_last_round, request })
    }
}

fn execute(command: &mut Command, kill_at: Instant) -> Result<Ended> {
    let (stdout, stderr, began_ms) = (tempfile::tempfile()?, tempfile::tempfile()?, now_ms());
    let child = command.stdout(stdout.try_clone()?).stderr(stderr.try_clone()?).spawn();
    let mut child = child.with_context(|| format!("can't start {:?}", command.get_program()))?;
    while child.try_wait()?.is_none() && Instant::now() < kill_at {
        sleep(Duration::from_millis(5));
    }
    let crash = child.try_wait()?.and_then(|status| status.signal()).map(|signal| 128 + signal);
    child.kill()?;
    let (exit, ended_ms) = (child.wait()?.code().or(crash), now_ms());
    Ok(Ended { began_ms, ended_ms, exit, stdout: text_of(stdout)?, stderr: text_of(stderr)? })
}

fn text_of(mut file: File) -> Result<String> {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes))?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn hash_tree(folder: &Path) -> Result<String> {
    let mut hasher = blake3::Hasher::new();
    for entry in WalkDir::new(folder).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() {
            hasher.update(entry.path().strip_prefix(folder)?.as_os_str().as_encoded_bytes());
            hasher.update(blake3::hash(&fs::read(entry.path())?).as_bytes());
        }
    }
    Ok(hasher.finalize().to_string())
}

/// Whether each problem in a `report` of `verify` is a missing copy whose file is among the `destroyed`, a name a line.
/// Copies are listed last, so the problems that a long report only counts are copies too.
fn names_only_losses(report: &str, destroyed: &str) -> bool {
    let is_loss = |line: &str| {
        let copy = line.strip_prefix("  the copy ").and_then(|rest| rest.split_once(" on shelf "));
        copy.is_some_and(|(id, rest)| {
            rest.ends_with(" is missing from the store") && destroyed.contains(&format!(".{id}\n"))
        })
    };
    let mut problems = report.lines().skip(1).filter(|line| !line.starts_with("  and ")).peekable();
    problems.peek().is_some() && problems.all(is_loss)
}

#[test]
fn only_a_copy_that_the_check_has_taken_may_be_missing() {
    let report = "failed:\n  the copy a on shelf s2 is missing from the store\n";
    assert!(names_only_losses(report, "s2/blob.a\ns2/blob.b\n"));
    assert!(!names_only_losses(report, "s2/blob.b\n"));
    assert!(!names_only_losses(&format!("{report}  seed 1 is lost\n"), "s2/blob.a\n"));
    assert!(!names_only_losses("failed:\n", "s2/blob.a\n"));
}
