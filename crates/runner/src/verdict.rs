//! Whether a run passed. Every failure has a signature, which leaves out hosts and times so that
//! it is the same for runs that failed in the same way. A run's is that of its earliest failure.

use std::sync::LazyLock;

use regex::Regex;
use tidelock_protocol::Instant;
use tidelock_protocol::world::{HOSTS_FOLDER, World};
use tidelock_scenario::{Consistency, Requirement, Scenario};
use tidelock_trace::show::Invocation;
use tidelock_trace::summary::Stop;
use tidelock_trace::{Failure, HostSummary, Outcome, Verdict};

use crate::addresses::name_hosts_in;
use crate::cause::Causes;
use crate::checks::{self, Evidence, UNDECIDED, is_about_input};
use crate::controls::Wrappers;
use crate::endings::RunEnd;
use crate::{Result, endings, masked, service};

pub fn judge(
    evidence: &mut Evidence<'_>,
    mut wrappers: Wrappers<'_>,
    lists_checkers_inputs: bool,
) -> Result<Verdict> {
    let (resolved, hosts) = (evidence.resolved, &evidence.draft.hosts);
    let world = resolved.world();
    let end = RunEnd::of(world, hosts);
    let (run_end, is_interrupted) = (end.at, end.is_interrupted);
    let stops = world.hosts().zip(hosts).filter_map(|(id, it)| Some((it.stop.as_ref()?.at, id)));
    let stopped_by = stops.min().map(|(_, id)| id);
    let (mut verdict, streams) = (Verdict::default(), evidence.draft.streams()?);
    let calm_since = |at| service::calm_since(world, hosts, at);
    for (host, summary) in world.hosts().zip(hosts) {
        let plan = world.plan(host);
        let judge = |causes: &_| endings::judge(host, &plan, summary, &end, causes, &calm_since);
        // Finding causes takes a pass over the host's trace, which one that passed is spared.
        let is_in_doubt =
            summary.has_uncaught || endings::provisionally_excused(summary).next().is_some();
        if is_in_doubt || !judge(&Causes::default()).is_empty() {
            let causes = Causes::read(streams.records(host, world.name(host)), &plan)?;
            let with_doubts = |causes, wrappers: &mut _| {
                let mut failures = judge(&causes);
                endings::add_doubts(host, &plan, summary, &causes, wrappers, &mut failures)
                    .map(|()| failures)
            };
            let mut failures = with_doubts(causes, &mut wrappers)?;
            if failures.iter().any(|it| it.signature.ends_with(UNDECIDED))
                && let Some(causes) = wrappers.without_copies(host, summary)?
            {
                let without_copies = with_doubts(causes, &mut wrappers)?;
                if without_copies.len() < failures.len() && wrappers.ignores_masks(host)? {
                    failures = without_copies;
                }
            }
            verdict.failures.extend(failures);
        }
    }
    let scenario = evidence.scenario;
    for check in scenario.checks() {
        // These two need a whole run: its last files, or its last reads.
        let is_skipped = match check.requirement {
            Requirement::Checker(_) => is_interrupted || !scenario.are_checkers_allowed(),
            Requirement::History(Consistency::NoLostWrites) => is_interrupted,
            _ => false,
        };
        if is_skipped && !is_interrupted && lists_checkers_inputs {
            checks::list_inputs(check, evidence)?;
        }
        match is_skipped {
            true => verdict.skipped.push(check.name.clone()),
            false => checks::evaluate(check, evidence, &mut verdict)?,
        }
    }
    for masked in evidence.masked {
        masked::compare(world, hosts, masked, &mut verdict.failures);
    }
    if let Some(host) = stopped_by {
        let summary = &hosts[host.index()];
        if let Some(stop) = &summary.stop {
            // What was still to come, such as an exit or a line that must be printed, is unknown.
            verdict.failures.retain(|failure| failure.at_ns.is_some_and(|at| at < stop.at));
            verdict.failures.push(named_error(world.name(host), summary, stop));
        }
        return Ok(conclude(Outcome::Stopped, verdict, world));
    }
    if is_interrupted {
        verdict.failures.retain(|failure| failure.at_ns.is_some_and(|at| at < run_end));
        if verdict.failures.is_empty() {
            verdict
                .failures
                .push(of_the_run("it was cut short by a failure that no check confirms"));
        }
    } else {
        verdict.failures.extend(faults_that_could_not_strike(scenario, world, hosts));
    }
    let outcome = match (verdict.failures.is_empty(), verdict.skipped.is_empty()) {
        (false, _) => Outcome::Failed,
        (true, false) => Outcome::Unchecked,
        (true, true) => faultless(&verdict),
    };
    Ok(conclude(outcome, verdict, world))
}

/// The outcome if nothing has failed, and nothing was skipped.
pub fn faultless(verdict: &Verdict) -> Outcome {
    let lacks_input = verdict.sometimes.iter().any(|(it, is_met)| !is_met && is_about_input(it));
    if lacks_input { Outcome::Undecided } else { Outcome::Passed }
}

/// A run that has waited for `faults_after` until it was too late for a fault has not tested it.
fn faults_that_could_not_strike(
    scenario: &Scenario,
    world: World<'_>,
    hosts: &[HostSummary],
) -> Option<Failure> {
    let origin = world.fault_origin().or(hosts.iter().find_map(|host| host.fault_origin));
    let Some(origin) = origin else {
        return Some(of_the_run("the faults never began: `faults_after` was never ready"));
    };
    let missed = world.hosts().zip(hosts).find_map(|(id, it)| Some((id, it.missed_trigger?)));
    let why = match missed {
        Some((host, at)) => format!("its `nth` came on {} at {at}", world.name(host)),
        None => format!("it is too late for `{}`", scenario.first_fault_too_late(origin)?),
    };
    let failure = of_the_run(MISSED_FAULT);
    let text = format!("{}: `faults_after` has faults begin at {origin}, and {why}", failure.text);
    Some(Failure { text, ..failure })
}

/// The signature of a failure that would be lost if only the faults that struck were written down.
pub const MISSED_FAULT: &str = "a listed fault could not strike";

fn of_the_run(text: &str) -> Failure {
    Failure { host: None, at_ns: None, text: text.into(), signature: text.into() }
}

fn conclude(outcome: Outcome, mut verdict: Verdict, world: World<'_>) -> Verdict {
    static HOSTS_OWN: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(&format!("{HOSTS_FOLDER}/[^/ ]+/")).expect("valid"));
    for failure in &mut verdict.failures {
        name_hosts_in(&mut failure.text, world);
        failure.signature = HOSTS_OWN.replace_all(&failure.signature, "./").into();
    }
    verdict.failures.sort_by_key(|failure| failure.at_ns.unwrap_or(Instant::NEVER));
    let signature = verdict.failures.first().map(|first| first.signature.clone());
    Verdict { outcome, signature, ..verdict }
}

fn named_error(host: &str, summary: &HostSummary, stop: &Stop) -> Failure {
    let Stop { at, name, feature, process, number, arguments, .. } = stop;
    let mut text =
        format!("{name}: {feature}\n  host:    {host}\n  process: {}\n", summary.label(*process));
    if let &Some(number) = number {
        let signatures = tidelock_kernel::syscall::signature;
        let call = Invocation { signatures, number, arguments: *arguments, text: &[] };
        text += &format!("  call:    {call}\n");
    }
    text += &format!("  time:    {at}");
    if name == "UnsupportedSyscall" {
        text +=
            "\nIf the program can do without it, have it reported as absent, as by an older Linux:";
        text += &format!("\n  host_option_defaults:\n    absent: [\"{feature}\"]");
        text += "\nAn entry of '*' does that for everything that would stop the run.";
    }
    let signature = format!("{name}: {feature}");
    Failure { host: Some(host.into()), at_ns: Some(*at), text, signature }
}
