//! The record: a JSON line for each command that a client gave, with its times and its answer.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Mutex;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// Tidelock's exit code for "no result", which is always an honest answer while servers are away.
pub const NO_RESULT: i32 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub began_ms: u64,
    pub ended_ms: u64,
    /// `None` if we killed the client. Any other signal is 128 plus its number.
    pub exit: Option<i32>,
    /// The end of its diagnostics.
    pub said: String,
    pub is_in_last_round: bool,
    pub request: Request,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Sweep {
        first: u64,
        last: u64,
        screens: bool,
        attaches: bool,
    },
    Results(Vec<Line>),
    /// `left` is what the command left at `--out`.
    Fetch {
        seed: u64,
        left: Option<Folder>,
    },
    /// A plain `run`, which no fleet or store has a part in.
    Run {
        seed: u64,
        left: Option<Folder>,
    },
    Collect,
    VerifyStore,
    /// A `verify` that has named only copies that were destroyed on purpose.
    VerifyAfterLoss,
}

/// A line of `results --json --all`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Line {
    pub seed: u64,
    pub state: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub digests: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outcome: Option<String>,
}

/// A run's folder. What could not be read is left empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Folder {
    pub seed: u64,
    pub digest: String,
    pub outcome: String,
    pub verifies: bool,
    /// Our own hash of the names and bytes of all that the hosts wrote.
    pub output: String,
}

impl Line {
    pub fn is_finished(&self) -> bool {
        self.state == "finished"
    }

    pub fn is_screened(&self) -> bool {
        self.state == "screened"
    }

    pub fn has_failed(&self) -> bool {
        self.outcome.as_ref().is_some_and(|outcome| outcome != "passed")
    }
}

pub struct Recorder(Mutex<File>);

impl Recorder {
    pub fn append_to(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        Ok(Self(file.with_context(|| format!("can't write {}", path.display()))?.into()))
    }

    pub fn write(&self, exchange: &Exchange) -> Result<()> {
        let line = serde_json::to_string(exchange)? + "\n";
        Ok(self.0.lock().expect("no writer panics").write_all(line.as_bytes())?)
    }
}

pub fn read(path: &Path) -> Result<Vec<Exchange>> {
    let text =
        fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))?;
    text.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
}

/// All clients are on one machine, so their times can be compared.
pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
