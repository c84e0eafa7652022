//! What `sweep --json` and `hunt --json` print.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Serialize, Serializer};
use tidelock_hunt::Known;
use tidelock_report::triage::{Finding, NotSeen, Triage};
use tidelock_trace::Outcome;

use super::Runs;
use super::findings::{self, FindingsJson, Unmet};
use crate::error::Exit;

#[derive(Serialize)]
pub struct SweepAnswer<'a> {
    store: &'a str,
    state: Progress,
    /// Of the whole, as the exit status gives it. Only a finished sweep has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<Outcome>,
    /// How many runs have each `outcome`, or else each `state`.
    totals: BTreeMap<String, u64>,
    /// Every distinct signature, and one for each assertion that no run has met.
    failures: BTreeSet<String>,
    /// The lines of `results --failures --json`.
    findings: &'a [Finding],
    #[serde(skip_serializing_if = "Option::is_none")]
    not_seen: Option<&'a [NotSeen]>,
    /// Those of the store as a whole.
    problems: &'a [String],
    /// The lines of `results --all --json`.
    results: Results<'a>,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    Finished,
    /// No run has failed, and some have no result.
    Unfinished,
    /// By `--detach`.
    Queued,
    /// By `--cancel`.
    Cancelled,
}

/// There may be millions, so each is made as it is written.
pub struct Results<'a> {
    pub runs: Runs<'a>,
    pub triage: &'a Triage,
    pub known: Option<&'a Known>,
}

impl Serialize for Results<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let findings = FindingsJson::from(self.triage);
        serializer
            .collect_seq((self.runs)().map(|run| findings::to_json(&run, &findings, self.known)))
    }
}

impl<'a> SweepAnswer<'a> {
    /// For a command that has left its runs to a fleet.
    pub fn queued(store: &'a str, results: Results<'a>) -> Self {
        let (mut totals, mut failures) = (BTreeMap::new(), BTreeSet::new());
        for run in (results.runs)() {
            let (word, signatures) = findings::standing_for_scripts(&run.state());
            *totals.entry(word).or_default() += 1;
            failures.extend(signatures);
        }
        let Triage { findings, not_seen, .. } = results.triage;
        Self {
            store,
            state: Progress::Queued,
            outcome: None,
            totals,
            failures,
            findings,
            not_seen: not_seen.as_deref(),
            problems: &[],
            results,
        }
    }

    pub fn ended(
        store: &'a str,
        results: Results<'a>,
        exit: Exit,
        unmet: &Unmet,
        problems: &'a [String],
    ) -> Self {
        let outcome = match exit {
            Exit::Passed => Some(Outcome::Passed),
            Exit::Failed => Some(Outcome::Failed),
            Exit::Stopped => Some(Outcome::Stopped),
            Exit::BadInput | Exit::NoResult => None,
        };
        let state = outcome.map_or(Progress::Unfinished, |_| Progress::Finished);
        let mut answer = Self { state, outcome, problems, ..Self::queued(store, results) };
        answer.failures.extend(unmet.signatures().filter(|_| unmet.is_failure()));
        answer
    }
}

#[derive(Serialize)]
pub struct Cancellation<'a> {
    pub store: &'a str,
    pub state: Progress,
    pub withdrawn_orders: usize,
}
