//! A daemon that polls and changes its memory is made to nap, though it may be working and not waiting
//! (`kernel/src/run/spin.rs`). Only running its loop can tell. So a run with such naps has a control in
//! which those hosts are *metered*, and no nap is longer than a round would take (`kernel/src/run/meter.rs`).
//!
//! If loops end by themselves there, they are jobs, and the run begins again with their hosts metered until
//! the last has ended. If it still has such naps, its verdict counts only as far as the control agrees.
//!
//! So how a run begins depends on how it goes on. One that must share its past with another, as a branch
//! must, is given that one's jobs, and looks for none.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::record::Status;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{Check, Requirement};
use tidelock_trace::{Draft, Failure, HostSummary, Manifest, Outcome, Verdict};

use crate::Result;
use crate::checks::is_about_input;
use crate::controls::Simulate;

/// A relay that logs now and then does one job after another. The trace isn't filled with more rounds.
const MAX_ROUNDS: u64 = 1 << 20;
const ABORTED: Status = Status::Signalled(6);
/// Where a manifest's settings have the [`Jobs`].
const JOBS: &str = "jobs";

/// The work of each host's jobs, by its number. A host that is replayed alone must be told of it.
#[derive(Default)]
pub struct Jobs(pub BTreeMap<u32, u64>);

impl Jobs {
    pub fn of(manifest: &Manifest) -> Self {
        Self(Self::to_state(manifest).unwrap_or_default())
    }

    /// Those that a scenario must state to give this run, once its chaos is written out. It could find
    /// others itself, since its control has the strikes of the run, and not those that chaos would choose.
    pub fn to_state(manifest: &Manifest) -> Option<BTreeMap<u32, u64>> {
        serde_json::from_value(manifest.settings.get(JOBS)?.clone()).ok()
    }

    /// Even none are listed if the run `has_naps`, since it might then have had some.
    pub fn add_to(&self, settings: &mut serde_json::Value, has_naps: bool) {
        if has_naps || !self.0.is_empty() {
            settings[JOBS] = serde_json::json!(self.0);
        }
    }

    /// Puts them into the plans of `table`.
    pub fn mark(&self, table: &mut Vec<u8>) {
        if !self.0.is_empty() {
            let world = World::new(table).expect("the builder wrote it");
            *table = world.with_plans(|host, plan| plan.allowance = self.0.get(&host.0).copied());
        }
    }

    /// Adds those of the `control`. If there are any, the run must begin again.
    pub(crate) fn find_more(&mut self, control: &Control) -> bool {
        let known = self.0.len();
        for (host, summary) in (0..).zip(&control.draft.hosts) {
            if let Some((work, ..=MAX_ROUNDS)) = summary.jobs {
                self.0.entry(host).or_insert(work);
            }
        }
        self.0.len() > known
    }
}

pub struct Control {
    /// The others run as they did, since translation is slower and lacks a few instructions.
    metered: BTreeSet<HostId>,
    table: Vec<u8>,
    pub draft: Draft,
}

impl Control {
    /// The one that a run of `table` with these `hosts` calls for. That may be the `last` one.
    pub fn of(
        table: &[u8],
        hosts: &[HostSummary],
        mut last: Option<Self>,
        simulate: &mut Simulate<'_>,
    ) -> Result<Option<Self>> {
        let world = World::new(table).expect("the builder wrote it");
        let nappers = |hosts: &[HostSummary]| {
            BTreeSet::from_iter(world.hosts().filter(|it| hosts[it.index()].first_nap.is_some()))
        };
        let mut metered = nappers(hosts);
        if metered.is_empty() {
            return Ok(None);
        }
        metered.extend(world.hosts().filter(|&host| world.plan(host).allowance.is_some()));
        metered.extend(last.iter().flat_map(|last| &last.metered));
        loop {
            let table = world.with_plans(|host, plan| {
                plan.allowance = metered.contains(&host).then_some(plan.work_budget);
            });
            let draft = match last.take().filter(|last| last.table == table) {
                Some(last) => last.draft,
                None => simulate(&table)?,
            };
            let programs =
                |host| Vec::from_iter(world.plan(host).processes.into_iter().map(|it| it.path));
            let kinds =
                BTreeSet::from_iter((&nappers(&draft.hosts) - &metered).into_iter().map(programs));
            if kinds.is_empty() {
                return Ok(Some(Self { metered, table, draft }));
            }
            // The end of one host's job has begun another's, and more of that kind may follow.
            metered.extend(world.hosts().filter(|&host| kinds.contains(&programs(host))));
        }
    }

    pub fn world(&self) -> World<'_> {
        World::new(&self.table).expect("the builder wrote it")
    }

    /// What to say if a loop has outlasted its allowance.
    pub fn caveat(&self) -> Option<String> {
        let (_, label, host) = first_nap(self.world(), &self.draft.hosts)?;
        Some(format!(
            "{label} on {} was taken to be waiting, since its polls had worked for all of `cpu_budget`; if it has a longer job, raise that",
            self.world().name(host)
        ))
    }
}

fn first_nap<'a>(world: World<'_>, hosts: &'a [HostSummary]) -> Option<(Instant, &'a str, HostId)> {
    let naps =
        world.hosts().zip(hosts).filter_map(|(host, it)| Some((it.first_nap.as_ref()?, host)));
    naps.map(|((since, label), host)| (*since, label.as_str(), host)).min()
}

/// What naps may have caused is no blame, and what they may have hidden is no pass.
pub fn compare(
    world: World<'_>,
    hosts: &[HostSummary],
    checks: &[Check],
    verdict: &mut Verdict,
    (control, metered): (Verdict, &[HostSummary]),
) {
    let Some((since, label, host)) = first_nap(world, hosts) else { return };
    let mark = |failure: &mut Failure, otherwise: &str| {
        *failure = failure.clone().undecided();
        failure.text += &format!(
            "; this could not be decided, because {label} on {} kept polling and was slowed down, and {otherwise}: give that host `execution: counted`",
            world.name(host)
        );
    };
    match verdict.outcome {
        Outcome::Stopped => return,
        Outcome::Failed => {
            let otherwise = match control.failures.last() {
                Some(stop) if control.outcome == Outcome::Stopped => {
                    format!("otherwise the run stops with {}", stop.signature)
                }
                _ => "it doesn't happen otherwise".into(),
            };
            let has_jobs = metered.iter().any(|it| it.jobs.is_some());
            let in_doubt = verdict.failures.iter_mut().filter(|failure| {
                failure.at_ns.is_none_or(|at| at >= since)
                    && !failure.undecided
                    && !is_wrong_at_any_speed(world, hosts, checks, has_jobs, failure)
                    && control.failures.iter().all(|it| it.signature != failure.signature)
            });
            in_doubt.for_each(|failure| mark(failure, &otherwise));
        }
        Outcome::Passed | Outcome::Unchecked | Outcome::Undecided => {
            for failure in control.failures {
                // The trace has nothing at that time.
                let mut failure = Failure { at_ns: None, ..failure };
                mark(&mut failure, "it happens only otherwise");
                verdict.failures.push(failure);
                verdict.outcome = Outcome::Failed;
            }
        }
    }
    let met = control.sometimes.into_iter().filter(|(it, is_met)| *is_met && !is_about_input(it));
    verdict.sometimes.extend(met);
    verdict.signature = verdict.failures.first().map(|first| first.signature.clone());
}

/// No slow machine excuses a crash, or an inconsistent history. But a watchdog may abort a late job.
fn is_wrong_at_any_speed(
    world: World<'_>,
    hosts: &[HostSummary],
    checks: &[Check],
    has_jobs: bool,
    failure: &Failure,
) -> bool {
    let host = failure.host.as_ref().and_then(|name| world.resolve(name));
    let mut ends = host.into_iter().map(|host| &hosts[host.index()]).flat_map(|host| {
        let starts = host.processes.iter().filter_map(|it| it.end.as_ref());
        starts.chain(host.descendants.iter().map(|child| &child.end))
    });
    let mut histories =
        checks.iter().filter(|it| matches!(it.requirement, Requirement::History(_)));
    let is_crash = |status: Status| status.is_crash() && !(has_jobs && status == ABORTED);
    ends.any(|end| is_crash(end.status) && Some(end.at) == failure.at_ns)
        || histories.any(|check| check.signature() == failure.signature)
}
