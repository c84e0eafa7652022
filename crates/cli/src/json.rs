//! `--json` on the commands that run or verify. Each prints one object on one line, and nothing else,
//! however it ends. A field that `results --json` has too means the same here.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde::Serialize;
use tidelock_runner::Finished;
use tidelock_scenario::Branch;
use tidelock_trace::{Digest, Failure, Outcome};

use crate::error::{Exit, Result};
use crate::output;
use crate::sweeping::findings;

pub const COMMANDS: [&str; 5] = ["run", "sweep", "hunt", "replay", "verify"];

/// Whether the command's object is still to be printed.
static IS_OWED: AtomicBool = AtomicBool::new(false);

#[derive(Serialize)]
struct Answer<T> {
    exit_status: u8,
    #[serde(flatten)]
    fields: T,
}

/// The answer of a command that could give no other.
#[derive(Serialize)]
struct Refusal<'a> {
    error: &'a str,
    help: Option<&'a str>,
}

/// From now on, an error that ends the command is its answer.
pub fn promise_answer() {
    IS_OWED.store(true, Relaxed);
}

/// Whether stdout is kept for the command's object.
pub fn is_owed() -> bool {
    IS_OWED.load(Relaxed)
}

/// Prints the command's object, unless an interruption has just printed its own.
pub fn conclude(exit: Exit, fields: impl Serialize) -> Result<Exit> {
    if IS_OWED.swap(false, Relaxed) {
        output::print(|out| {
            let answer = Answer { exit_status: exit as u8, fields };
            serde_json::to_writer(&mut *out, &answer).map_err(std::io::Error::from)?;
            Ok(writeln!(out)?)
        })?;
    }
    Ok(exit)
}

/// Does nothing unless an answer was promised. With stdout gone, stderr has the same error.
pub fn conclude_with_error(exit: Exit, error: &str, help: Option<&str>) {
    conclude(exit, Refusal { error, help }).ok();
}

/// What one run has come to.
#[derive(Serialize)]
pub struct RunResult<'a> {
    seed: u64,
    /// For `jq` and JavaScript, which round large numbers.
    seed_text: String,
    branches: &'a [Branch],
    digest: Digest,
    outcome: Outcome,
    undecided: bool,
    cause: Option<String>,
    /// Every distinct signature.
    failures: Vec<String>,
    /// Each failure, as the manifest has it.
    details: &'a [Failure],
    simulated_s: f64,
    wall_s: f64,
}

impl<'a> RunResult<'a> {
    pub fn of(Finished { manifest, wall, .. }: &'a Finished, branches: &'a [Branch]) -> Self {
        let verdict = &manifest.verdict;
        let (outcome, failures) =
            findings::for_scripts(verdict.outcome, &verdict.signatures(), &verdict.sometimes);
        Self {
            seed: manifest.seed,
            seed_text: manifest.seed.to_string(),
            branches,
            digest: manifest.digest,
            outcome,
            undecided: outcome != verdict.outcome,
            cause: failures.first().cloned(),
            failures,
            details: &verdict.failures,
            simulated_s: manifest.ended_ns.as_nanos() as f64 / 1e9,
            wall_s: wall.as_secs_f64(),
        }
    }
}

/// JSON has only text, and a path may be none.
pub fn text_of(path: &Path) -> String {
    path.to_string_lossy().into()
}
