//! The report of a sweep: every seed's outcome, and the failures by signature.

use std::collections::BTreeMap;

use serde::Serialize;
use tidelock_trace::Outcome;

use crate::measures::{Plot, Row};
use crate::page::page;
use crate::triage::Triage;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seed {
    pub seed: u64,
    pub outcome: SeedOutcome,
    /// Why it didn't pass. It is shown under each, with the seeds that have the same outcome.
    pub signatures: Vec<String>,
    /// The command that replays it. Those of seeds that passed are left out of the page.
    pub replay: String,
}

/// What so many runs with a result have tested.
#[derive(Default, Serialize)]
pub struct Tested {
    pub runs: u64,
    /// In how many runs each kind of fault struck.
    pub faults: BTreeMap<String, u64>,
    /// In how many runs each assertion was reached. One that must hold sometimes counts only where it held.
    pub assertions: BTreeMap<String, u64>,
    /// In how many runs each of the listed faults struck that need not.
    #[serde(skip)]
    pub optional_faults: BTreeMap<String, u64>,
}

/// The gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SeedOutcome {
    /// It gave two digests.
    Diverged,
    Failed,
    Stopped,
    /// It has no result yet, or was set aside.
    Unfinished,
    /// Nothing failed, but a check had no input.
    Undecided,
    /// It passed, and its trace was not kept.
    Screened,
    /// It passed, and its owner has let its trace go.
    Expired,
    Passed,
}

impl From<Outcome> for SeedOutcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Passed => Self::Passed,
            Outcome::Failed => Self::Failed,
            Outcome::Stopped => Self::Stopped,
            Outcome::Unchecked | Outcome::Interrupted => Self::Unfinished,
            Outcome::Undecided => Self::Undecided,
        }
    }
}

#[derive(Serialize)]
struct Data<'a> {
    title: &'a str,
    totals: &'a str,
    notes: &'a [String],
    tested: &'a Tested,
    triage: &'a Triage,
    plots: Vec<Plot>,
    groups: Vec<Group<'a>>,
}

#[derive(Serialize)]
struct Group<'a> {
    outcome: SeedOutcome,
    signature: Option<&'a str>,
    /// In order, and as text, because a script's numbers have only 53 bits.
    seeds: Vec<String>,
    /// One for each seed, or none.
    replays: Vec<&'a str>,
}

/// `notes` are failures of the sweep as a whole, such as an assertion that no seed reached.
pub fn sweep_report(
    title: &str,
    totals: &str,
    seeds: &[Seed],
    notes: &[String],
    tested: &Tested,
    triage: &Triage,
    measures: &[Row],
) -> String {
    let mut sorted: Vec<&Seed> = seeds.iter().collect();
    sorted.sort_by_key(|seed| seed.seed);
    let mut groups = BTreeMap::new();
    let entries = sorted.into_iter().flat_map(|seed| {
        let none = seed.signatures.is_empty().then_some(None);
        let signatures = seed.signatures.iter().map(|it| Some(it.as_str())).chain(none);
        signatures.map(move |signature| (seed, signature))
    });
    for (&Seed { seed, outcome, ref replay, .. }, signature) in entries {
        let empty = || Group { outcome, signature, seeds: Vec::new(), replays: Vec::new() };
        let group = groups.entry((outcome, signature)).or_insert_with(empty);
        group.seeds.push(seed.to_string());
        if outcome < SeedOutcome::Unfinished {
            group.replays.push(replay);
        }
    }
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.sort_by_key(|group| (group.outcome, std::cmp::Reverse(group.seeds.len())));
    page(
        &Data {
            title,
            totals,
            notes,
            tested,
            triage,
            plots: measures.iter().map(Row::plot).collect(),
            groups,
        },
        &[
            include_str!("../assets/measures.js"),
            include_str!("../assets/triage.js"),
            include_str!("../assets/sweep.js"),
        ],
    )
}
