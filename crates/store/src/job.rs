//! What a submitter asks for, an [`Order`], and the pieces in which workers do it, [`Job`]s.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use tidelock_inputs::Hash;
use tidelock_ledger::{self as ledger, Body, Runs};
use tidelock_trace::Digest;

use crate::attempt::Doubt;
use crate::seeds::MAX_SEEDS;
use crate::{RunName, unix_time_ms};

/// Drawn at random when a worker starts.
pub type WorkerId = u64;
/// Drawn at random for each order.
pub type OrderId = ledger::Id;

const DEFAULT_LEASE: Duration = Duration::from_secs(10);
pub const MIN_LEASE: Duration = Duration::from_secs(1);
/// Neither an order nor a worker is believed that names a longer one.
pub const MAX_LEASE: Duration = Duration::from_secs(3600);
/// A job that has been abandoned this often may be what kills the workers. It is split into single
/// runs, and a worker takes no other job while it makes such a run, so that no innocent seed is
/// blamed.
pub const SUSPECT_AFTER: u64 = 2;

/// Runs that somebody wants results for. Orders with one id are one order, which grows.
#[derive(Clone, Debug, PartialEq)]
pub struct Order {
    pub id: OrderId,
    /// The first and last of each range of a sweep's seeds.
    pub seeds: Vec<(u64, u64)>,
    /// Further runs, such as a hunt's. One fact holds either these or seeds.
    pub runs: Vec<RunName>,
    pub terms: Terms,
}

/// How an order is to be carried out, and what that asks of a worker. Ledgers hold this as JSON, so a
/// new field needs a default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// Whose share of a fleet it takes.
    pub user: String,
    pub policy: Policy,
    pub build: Build,
    pub has_checkers: bool,
    /// What the submitter's own run took, or zero.
    pub memory_bytes: u64,
    /// How many runs make a job, if the submitter knows better than the dispatcher.
    pub job_runs: Option<usize>,
    /// A free worker goes to an order of the highest priority that it can serve.
    #[serde(default)]
    pub priority: i32,
    /// Whether the keepers withdraw it once its submitter has been silent for a few leases.
    #[serde(default)]
    pub ends_with_submitter: bool,
    /// Whether its reruns may be [shared](crate::shared_reruns). An earlier release's submitter waits for every one.
    #[serde(default)]
    pub shares_reruns: bool,
    /// Whether it asks nothing of workers, and only keeps the store from deletion while its submitter prepares.
    #[serde(default)]
    pub is_hold: bool,
}

/// The Tidelock that must make a sweep's runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    pub version: String,
    /// The hash of a binary of that version, if the fleet has been given one.
    pub binary: Option<Hash>,
}

/// The submitter's wishes. Unlike the definition, they may differ from one sitting to the next.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    pub keeps_passing: bool,
    pub rerun_percent: f64,
    #[serde(deserialize_with = "sensible_lease")]
    pub lease: Duration,
    /// Whether each result is to list its run's moments, for a hunt.
    pub notes_moments: bool,
    /// Whether a pass that is not kept needs no digest either, and so no exact run.
    #[serde(default)]
    pub screens: bool,
    /// The [numbers](RunName::number) of two runs that are in any sample but an empty one.
    #[serde(default)]
    pub first_run: Option<u64>,
    #[serde(default)]
    pub first_failure: Option<u64>,
}

/// Runs that one worker makes in turn, and stores with one write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub tasks: Vec<Task>,
    pub purpose: Purpose,
    pub policy: Policy,
    /// Whether an earlier attempt at its one run gave no result.
    pub is_retry: bool,
    /// Whether it only races a slow worker that has the same runs.
    pub is_backup: bool,
    /// How many workers went silent with its one run, or may have.
    pub abandonments: u64,
    /// A run that has had a result, by which a worker can try its own health.
    pub control: Option<RunName>,
    #[serde(default)]
    pub passes: Passes,
    /// If it is a trial, how many runs' time its control takes. With 0 it begins with the run itself.
    #[serde(default)]
    pub control_runs: u32,
    /// The lowest failing run that is known to get a rerun.
    #[serde(default)]
    pub first_failure: Option<RunName>,
}

/// The last runs that are known to have passed, by which a worker can try its checkers. There are two,
/// so that no run need be its own control.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Passes(Vec<RunName>);

impl Passes {
    pub fn add(&mut self, run: &RunName) {
        if !self.0.contains(run) {
            self.0.truncate(1);
            self.0.insert(0, run.clone());
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &RunName> {
        self.0.iter()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub run: RunName,
    /// What an earlier run gave.
    pub digest: Option<Digest>,
    /// What a pass would overrule. It is stored with the trace, for a repair of the journal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Box<Doubt>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Run,
    /// To see whether a second run gets the same digest.
    Rerun,
    /// To record that the run is set aside, and why. This and the next run nothing, and let the
    /// worker's log and metrics tell of it.
    SetAside(String),
    /// To record that no machine was fit for the run.
    Postpone(String),
}

impl Order {
    pub fn to_body(&self) -> Body {
        assert!(self.seeds.is_empty() || self.runs.is_empty());
        Body::Order(ledger::Order {
            id: self.id,
            user: self.terms.user.clone(),
            runs: match &self.runs[..] {
                [] => Runs::Seeds(self.seeds.clone()),
                runs => Runs::Chosen(runs.iter().map(Into::into).collect()),
            },
            policy: serde_json::to_string(&self.terms).expect("it is plain data"),
            build: self.terms.build.binary,
            placed_ms: unix_time_ms(),
        })
    }

    /// `None` if it asks nothing of workers, or more than any submitter would.
    pub fn of_fact(order: &ledger::Order) -> Option<Self> {
        let terms: Terms = serde_json::from_str(&order.policy).ok()?;
        let (seeds, runs) = match &order.runs {
            Runs::Seeds(ranges) => (ranges.clone(), Vec::new()),
            Runs::Chosen(runs) => (Vec::new(), runs.iter().cloned().map(Into::into).collect()),
        };
        let add = |count: u64, &(first, last): &(u64, u64)| {
            count.checked_add(last.checked_sub(first)?)?.checked_add(1)
        };
        let is_sensible =
            seeds.iter().try_fold(0, add)? <= MAX_SEEDS && terms.policy.lease <= MAX_LEASE;
        is_sensible.then_some(Self { id: order.id, seeds, runs, terms })
    }

    pub fn seed_runs(&self) -> impl Iterator<Item = RunName> {
        runs_of(&self.seeds)
    }
}

pub(crate) fn runs_of(ranges: &[(u64, u64)]) -> impl Iterator<Item = RunName> {
    ranges.iter().flat_map(|&(first, last)| first..=last).map(RunName::from)
}

impl Job {
    /// Whether its worker's death may count against its run.
    pub fn is_trial(&self) -> bool {
        self.abandonments >= SUSPECT_AFTER
    }

    pub fn new(tasks: Vec<Task>, purpose: Purpose, policy: Policy) -> Self {
        Self {
            tasks,
            purpose,
            policy,
            is_retry: false,
            is_backup: false,
            abandonments: 0,
            control: None,
            passes: Passes::default(),
            control_runs: 0,
            first_failure: None,
        }
    }

    pub fn runs(&self) -> impl Iterator<Item = &RunName> {
        self.tasks.iter().map(|task| &task.run)
    }

    /// Whether its runs are first made in the cheapest way, which shows only whether they pass.
    pub fn screens(&self) -> bool {
        self.policy.screens && !self.policy.keeps_passing && self.purpose == Purpose::Run
    }

    /// For logs.
    pub fn first_seed(&self) -> u64 {
        self.tasks.first().map_or(0, |task| task.run.seed)
    }
}

/// Stored orders of `compare` have a lease of zero, by which every worker would seem silent.
fn sensible_lease<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    Duration::deserialize(from).map(|lease| if lease < MIN_LEASE { DEFAULT_LEASE } else { lease })
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            keeps_passing: false,
            rerun_percent: 0.0,
            lease: DEFAULT_LEASE,
            notes_moments: false,
            screens: false,
            first_run: None,
            first_failure: None,
        }
    }
}

impl Policy {
    /// Whether `run` is to be made twice. Steps of the golden ratio spread the sample evenly over
    /// any range of seeds, where a hash would leave some ranges without one.
    pub fn samples(&self, run: &RunName) -> bool {
        let position = run.number().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        (position as f64) < self.rerun_percent / 100.0 * (1_u64 << 32) as f64
            || self.names_as_first(run)
    }

    pub fn names_as_first(&self, run: &RunName) -> bool {
        self.rerun_percent > 0.0
            && [self.first_run, self.first_failure].contains(&Some(run.number()))
    }
}

#[test]
fn the_sample_has_its_size_in_every_range() {
    let sampled = |rerun_percent, first: u64| {
        let policy = Policy { rerun_percent, ..Policy::default() };
        (first..first + 1000).filter(|&seed| policy.samples(&seed.into())).count()
    };
    for first in [0, 1, 5000, 1 << 60] {
        assert!((8..=12).contains(&sampled(1.0, first)));
        assert_eq!((sampled(0.0, first), sampled(100.0, first)), (0, 1000));
    }
}

#[test]
fn the_terms_of_a_stored_order_are_still_read() {
    let stored = r#"{"user":"ann","policy":{"keeps_passing":true,"rerun_percent":1.0,
        "lease":{"secs":10,"nanos":0},"notes_moments":false},"build":{"version":"1","binary":null},
        "has_checkers":false,"memory_bytes":0,"job_runs":null}"#;
    let terms = serde_json::from_str(stored).unwrap();
    let mut order = Order { id: OrderId::random(), seeds: vec![(1, 9)], runs: Vec::new(), terms };
    let read_back = |order: &Order| match order.to_body() {
        Body::Order(fact) => Order::of_fact(&fact),
        _ => unreachable!(),
    };
    assert_eq!(read_back(&order).as_ref(), Some(&order));
    order.seeds = vec![(0, u64::MAX)];
    assert_eq!(read_back(&order), None);
}

#[test]
fn no_policy_lacks_a_lease() {
    let stored = serde_json::json!(Policy { lease: Duration::ZERO, ..Policy::default() });
    assert_eq!(Policy::deserialize(stored).unwrap().lease, Duration::from_secs(10));
    assert_eq!(Policy::default().lease, Duration::from_secs(10));
}
