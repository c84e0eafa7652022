//! What an attempt at a seed leaves in the store. Notes are only ever added.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{SystemTime, UNIX_EPOCH};

use metrics::counter;
use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;
use tidelock_trace::{Digest, Outcome};
use tracing::info;

use crate::{Look, Sweep};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Note {
    pub sweep: Hash,
    pub seed: u64,
    pub attempt: AttemptId,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Event {
    /// Written last, and only after every part that it names.
    Ran(Answer),
    /// It looked outside the bundle.
    Waiting(Look),
    /// It gave no result.
    Failed(String),
    /// The worker before this one went silent.
    TookOver,
    SetAside(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub digest: Digest,
    pub outcome: Outcome,
    /// Every distinct signature, the earliest first.
    pub failures: Vec<String>,
    /// Assertions that some seed must meet, and whether this one did.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sometimes: BTreeMap<String, bool>,
    pub worker: String,
    pub is_rerun: bool,
    /// By the worker's calendar, from taking the seed to having stored the trace.
    pub started_ms: u64,
    pub finished_ms: u64,
    /// How much of that the simulator took.
    pub run_ms: u64,
    /// Empty if the trace was not kept.
    pub(crate) parts: Vec<Part>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub hash: Hash,
    pub bytes: u64,
}

/// Unique, and roughly in order of time. Any order would be safe; this one frees the most space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct AttemptId {
    pub started_ms: u64,
    pub nonce: u32,
}

impl AttemptId {
    pub fn new() -> Self {
        Self { started_ms: calendar_ms(), nonce: fastrand::u32(..) }
    }

    pub fn after(earlier: Self) -> Self {
        Self { started_ms: earlier.started_ms.saturating_add(1), ..Self::new() }
    }

    fn parse(text: &str) -> Option<Self> {
        let (started_ms, nonce) = text.split_once('-')?;
        Some(Self { started_ms: started_ms.parse().ok()?, nonce: nonce.parse().ok()? })
    }
}

pub(crate) fn calendar_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// One attempt's copy of a run. No two share an object, so removing one can't harm another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RunCopy {
    pub seed: u64,
    pub attempt: AttemptId,
    pub digest: Digest,
}

impl RunCopy {
    pub fn key(&self, part: Hash) -> String {
        format!("{}/{self}.{part}", Sweep::folder_of(self.seed))
    }

    /// The copy that an object is a part of.
    pub fn of_key(seed: u64, key: &str) -> Option<Self> {
        let mut fields = key.rsplit('/').next()?.split('.');
        let attempt = AttemptId::parse(fields.next()?)?;
        let copy = Self { seed, attempt, digest: fields.next()?.to_owned().try_into().ok()? };
        (copy.key(fields.next()?.parse().ok()?) == key).then_some(copy)
    }
}

impl fmt::Display for RunCopy {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}.{}", self.attempt.started_ms, self.attempt.nonce, self.digest)
    }
}

impl Note {
    /// Whether we could have given a note this key. Anything else in a store is left alone.
    pub fn is_key(key: &str) -> bool {
        let name = key.rsplit('/').next().and_then(|name| name.strip_suffix(".json"));
        name.is_some_and(|name| name.parse::<Hash>().is_ok())
    }

    pub fn answer(&self) -> Option<(RunCopy, &Answer)> {
        let Event::Ran(answer) = &self.event else { return None };
        Some((RunCopy { seed: self.seed, attempt: self.attempt, digest: answer.digest }, answer))
    }

    /// Tells the worker's log and its metrics that the note is stored.
    pub fn log(&self) {
        let Self { seed, attempt, event, .. } = self;
        let kind = match event {
            Event::Ran(Answer { digest, outcome, run_ms, is_rerun, parts, .. }) => {
                let coordination_ms =
                    calendar_ms().saturating_sub(attempt.started_ms).saturating_sub(*run_ms);
                let kind = match (is_rerun, parts.is_empty()) {
                    (true, _) => "rerun",
                    (false, true) => "screened",
                    (false, false) => "finished",
                };
                info!(seed, %digest, %outcome, run_ms, coordination_ms, "{kind}");
                kind
            }
            Event::Waiting(look) => {
                info!(seed, path = %look.path, "waiting for a path");
                "waiting"
            }
            Event::Failed(reason) => {
                info!(seed, reason, "no result");
                "failed"
            }
            Event::TookOver => {
                info!(seed, "taking over from a silent worker");
                "took_over"
            }
            Event::SetAside(reason) => {
                info!(seed, reason, "set aside");
                "set_aside"
            }
        };
        counter!("tidelock_seeds_total", "event" => kind).increment(1);
    }
}
