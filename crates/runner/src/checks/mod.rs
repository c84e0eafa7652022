//! The scenario's `checks`, judged on a complete trace.

pub mod assertions;
pub mod buffers;
pub mod catalog;
pub mod checker;
pub mod containers;
mod copies;
mod decoys;
pub mod history;
pub mod lines;
mod patterns;
pub mod probes;
mod quota;
pub mod readiness;
mod relays;
pub mod room;
mod shared_volumes;
mod unpinned;
pub mod unread;
mod unseen;
mod withheld;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use tidelock_consistency::{Anomaly, AnomalyKind};
use tidelock_inputs::{Inputs, Source};
use tidelock_protocol::record::Status;
use tidelock_protocol::world::HOSTS_FOLDER;
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{Check, FinalState, Requirement, Resolved, Scenario};
use tidelock_trace::summary::End;
use tidelock_trace::{Draft, Failure, Verdict};

pub use self::patterns::Patterns;
use crate::measures::MEASURE_CLAIM;
use crate::service::{Delays, Service};
use crate::{Error, Result};

/// How the claims begin that checks make of their own accord.
const SDK_CLAIM: &str = "the SDK writes something for check";
const CATALOG_CLAIM: &str = "the check has a `must_reach`, since no assertion can be read from";
const LOG_CLAIM: &str = "a program writes to the log";
const UNFLUSHED: &str = "the line never left its buffer. Have the program flush its lines, as `python3 -u` and `stdbuf -oL` do";
const COPIED: &str = "its output has such a line, but a log had one before, so that may be a copy. Have the pattern match only new lines";
/// Until then all seeds make the same run.
pub const FORK_CLAIM: &str = "the run lasts until its fork";

/// Whether `claim`, of a verdict's `sometimes`, is that a check has its input. Until some run meets
/// it, the check is undecided.
pub fn is_about_input(claim: &str) -> bool {
    [SDK_CLAIM, CATALOG_CLAIM, LOG_CLAIM, MEASURE_CLAIM]
        .iter()
        .any(|start| claim.starts_with(start))
        || claim == FORK_CLAIM
}

/// A run that is being judged.
pub struct Evidence<'a> {
    pub scenario: &'a Scenario,
    pub resolved: &'a Resolved,
    pub draft: &'a Draft,
    pub inputs: &'a Inputs,
    pub catalogs: &'a catalog::Catalogs,
    /// Where the inputs come from, for a look that is off the record.
    pub source: &'a Source,
    pub patterns: Patterns,
    /// Asked now and then whether to go on.
    pub watch: &'a mut dyn FnMut() -> ControlFlow<()>,
}

/// Adds to the run's inputs those that `check` would read. What it finds doesn't matter, or whether it ends.
pub fn list_inputs(check: &Check, evidence: &mut Evidence<'_>) -> Result<()> {
    let needs_inputs = |host: &HostId| evidence.draft.left_out[host.index()].needs_inputs();
    if let Requirement::Checker(checker) = &check.requirement
        && check.hosts.iter().any(needs_inputs)
        && let Err(error) = checker::run(checker, &check.hosts, evidence)
        && !matches!(error, Error::Checker { .. })
    {
        return Err(error);
    }
    Ok(())
}

/// Adds what `check` finds to the verdict.
pub fn evaluate(check: &Check, evidence: &mut Evidence<'_>, verdict: &mut Verdict) -> Result<()> {
    let world = evidence.resolved.world();
    let failure = |host: Option<HostId>, at_ns, problem: String| {
        let text = format!("check `{}`: {problem}", check.name);
        Failure::new(host.map(|host| world.name(host).into()), at_ns, text, check.signature())
    };
    let of_anomaly = |Anomaly { kind, name, place, text }| {
        let (host, at) = place.unzip();
        let mut failure = failure(host, at, text);
        failure.signature.extend(name.map(|name| format!(": {name}")));
        if kind == AnomalyKind::Undecided { failure.undecided() } else { failure }
    };
    if let Requirement::Checker(checker) = &check.requirement {
        verdict.failures.extend(checker::run(checker, &check.hosts, evidence)?.map(of_anomaly));
        return Ok(());
    }
    let streams = evidence.draft.streams()?;
    if matches!(check.requirement, Requirement::MustNotPrint { .. } | Requirement::History(_)) {
        claim_logs(check, evidence, verdict);
    }
    if let Requirement::History(consistency) = check.requirement {
        let hosts = check.hosts.iter().map(|&host| (host, streams.records(host, world.name(host))));
        let anomalies = history::judge(hosts, consistency, evidence.watch)?.into_iter();
        let anomalies = anomalies.map(|anomaly| {
            let text = Vec::from_iter(anomaly.text.lines().map(excerpt)).join("\n");
            Anomaly { text, ..anomaly }
        });
        verdict.failures.extend(anomalies.map(of_anomaly));
        return Ok(());
    }
    if let Requirement::Assertions = check.requirement {
        // Test commands have their statuses to tell by, and need no SDK.
        let mut has_written = evidence.scenario.needs_test_commands();
        for &host in &check.hosts {
            let name = world.name(host);
            let catalog = evidence.catalogs.get(&host);
            if let (Some(catalog::Catalog { unread: Some(path), .. }), None) =
                (catalog, &check.must_reach)
            {
                verdict
                    .sometimes
                    .insert(excerpt(&format!("{CATALOG_CLAIM} {}", path.display())), false);
            }
            let declarations = catalog.map_or(&[][..], |catalog| &catalog.declarations);
            has_written |= assertions::judge(
                name,
                (streams.records(host, name), declarations),
                check.must_reach.as_deref(),
                verdict,
            )?;
        }
        // An SDK may write nothing until an assertion is reached, so one silent run is no failure.
        let claim = format!("{SDK_CLAIM} `{}`", check.name);
        let namesakes = verdict.sometimes.keys().filter(|other| other.starts_with(&claim)).count();
        let claim = if namesakes == 0 {
            claim
        } else {
            format!("{claim} (number {} of that name)", namesakes + 1)
        };
        verdict.sometimes.insert(claim, has_written);
        return Ok(());
    }
    let first_own = verdict.failures.len();
    for &host in &check.hosts {
        let (checks, records) =
            (evidence.scenario.checks(), || streams.records(host, world.name(host)));
        let problem = match &check.requirement {
            Requirement::MustPrint { pattern, from, by, .. } => {
                evidence.patterns.search(host, checks, records)?;
                let by = by.unwrap_or(Instant::NEVER).min(world.stop_time());
                let is_late =
                    evidence.patterns.first_printed(host, pattern, *from).is_none_or(|at| at > by);
                let since =
                    if *from > Instant::ZERO { format!(" since {from}") } else { String::new() };
                if !is_late && evidence.patterns.may_be_copy(host, pattern, *from..=by) {
                    let problem = format!(
                        "no line of a log matched `{pattern}`{since}\n  that could not be decided: {COPIED}"
                    );
                    verdict.failures.push(failure(Some(host), Some(by), problem).undecided());
                }
                is_late.then(|| (by, format!("no line matched `{pattern}`{since}")))
            }
            Requirement::MustNotPrint { pattern } => {
                evidence.patterns.search(host, checks, records)?;
                let offence = evidence.patterns.first_offence(host, pattern);
                if let (None, Some(held)) =
                    (&offence, evidence.patterns.first_unflushed(host, pattern))
                {
                    let problem =
                        format!("{}\n  that could not be decided: {UNFLUSHED}", held.offence);
                    verdict.failures.push(failure(Some(host), Some(held.at), problem).undecided());
                }
                offence
            }
            &Requirement::Deadline(deadline) => late_process(evidence, host, deadline)
                .map(|label| (deadline, format!("{label} had not ended"))),
            Requirement::Assertions
            | Requirement::History(_)
            | Requirement::Measure { .. }
            | Requirement::Checker(_) => None,
        };
        verdict.failures.extend(problem.map(|(at, text)| failure(Some(host), Some(at), text)));
    }
    if let Requirement::MustPrint { at_least: Some(wanted), .. } = check.requirement {
        let of_hosts = verdict.failures.split_off(first_own);
        verdict.failures.extend(quota::shortfall(check, wanted, &of_hosts));
    }
    Ok(())
}

/// A check that passes for want of a line could never fail on a log that is misspelt. A log may rightly
/// be made only in some runs, and one of the defaults on only some hosts.
fn claim_logs(check: &Check, evidence: &Evidence<'_>, verdict: &mut Verdict) {
    let world = evidence.resolved.world();
    let (mut checked, mut opened) = (BTreeSet::new(), BTreeSet::new());
    for (host, summary) in world.hosts().zip(&evidence.draft.hosts) {
        let own_folder = format!("{HOSTS_FOLDER}/{}/", world.name(host));
        let is_checked = check.hosts.binary_search(&host).is_ok();
        for (place, log) in (0..).zip(&world.plan(host).logs) {
            let claim = format!("{LOG_CLAIM} {}", log.strip_prefix(&own_folder).unwrap_or(log));
            let is_opened = !summary.unopened_logs.contains(&place);
            match evidence.scenario.owner_of_log(host, place as usize) {
                Some(owner) if is_checked => {
                    let each = if owner == world.name(host) { "" } else { "each host of " };
                    let claim = format!("{claim} on {each}{owner}");
                    *verdict.sometimes.entry(claim).or_insert(true) &= is_opened;
                }
                Some(_) => {}
                None => {
                    opened.extend(is_opened.then(|| claim.clone()));
                    checked.extend(is_checked.then_some(claim));
                }
            }
        }
    }
    verdict
        .sometimes
        .extend(checked.into_iter().map(|claim| (claim.clone(), opened.contains(&claim))));
}

/// As much of a guest's text as belongs in a message.
pub fn excerpt(text: &str) -> String {
    text.chars().take(300).collect()
}

fn late_process(evidence: &Evidence<'_>, host: HostId, deadline: Instant) -> Option<String> {
    let expected = &evidence.resolved.expected_final_states[host.index()];
    let is_retried = |end: &End| end.is_restarted && end.status != Status::Exited(0);
    // For each place that has started, whether its next start is another try at this deadline.
    let mut is_owed = BTreeMap::new();
    let mut delays = Delays::new(evidence.resolved.world(), &evidence.draft.hosts);
    let late = evidence.draft.hosts[host.index()].processes.iter().find(|process| {
        // What a fault makes start after the deadline can't have met it.
        let is_on_schedule = is_owed.get(&process.planned) != Some(&false);
        let mut lost = || delays.of(host, process.planned, process.started);
        let is_held_to_it =
            process.started <= deadline || is_on_schedule && process.started > deadline + lost();
        let will_retry = process.end.as_ref().is_some_and(is_retried);
        is_owed.insert(process.planned, is_held_to_it && will_retry);
        let is_to_end = expected.get(process.planned as usize) != Some(&FinalState::Running);
        is_held_to_it && is_to_end && process.end.as_ref().is_none_or(|end| end.at > deadline)
    });
    let between_tries = || {
        let (plan, summary) =
            (evidence.resolved.world().plan(host), &evidence.draft.hosts[host.index()]);
        let mut to_end =
            (0..).zip(&plan.processes).filter(|(_, one)| one.expected != Status::Running);
        to_end.find_map(|(place, one)| Service::of(summary, place).awaits_retry(one, deadline))
    };
    late.or_else(between_tries).map(|process| process.label())
}
