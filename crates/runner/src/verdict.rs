//! Whether a run passed. Every failure has a signature, which leaves out hosts and times so that
//! it is the same for runs that failed in the same way. A run's is that of its earliest failure.

use tidelock_protocol::Instant;
use tidelock_protocol::world::World;
use tidelock_scenario::antithesis::TEST_COMMANDS;
use tidelock_scenario::{Consistency, Requirement, Scenario};
use tidelock_trace::show::Invocation;
use tidelock_trace::summary::Stop;
use tidelock_trace::{Failure, HostSummary, Outcome, Verdict};

use crate::addresses::name_hosts_in;
use crate::checks::{self, Evidence, is_about_input};
use crate::contract::{Contract, Jobs};
use crate::controls::{Simulate, SoundDisk};
use crate::endings::RunEnd;
use crate::findings::{self, Finding, Symptom};
use crate::functions::Functions;
use crate::measures::Taken;
use crate::{Options, Result, endings, service};

/// `write_out` makes the table of the run with its chaos written out, and `simulate` runs a control.
pub fn judge(
    evidence: &mut Evidence<'_>,
    write_out: &dyn Fn() -> Result<Vec<u8>>,
    simulate: &mut Simulate<'_>,
    Options { lists_checkers_inputs, until, .. }: Options,
) -> Result<Verdict> {
    let (world, hosts) = (evidence.resolved.world(), &evidence.draft.hosts);
    let (run_end, mut verdict) = (RunEnd::of(world, hosts, until), Verdict::default());
    verdict.tested.faults = crate::struck::kinds(evidence.resolved, hosts, run_end.at);
    let sound_disk = &mut SoundDisk::new(hosts, write_out, simulate);
    let mut findings = judge_hosts(evidence, &run_end, sound_disk, &mut verdict)?;
    findings.extend(crate::recoveries::judge(world, hosts, &run_end, simulate)?);
    let taken = take_measures(evidence, run_end.at)?;
    findings.extend(make_checks(evidence, &run_end, &taken, lists_checkers_inputs, &mut verdict)?);
    if !run_end.is_interrupted {
        let doubts = checks::buffers::doubts(evidence, run_end.at, write_out, simulate)?;
        findings.extend(doubts.into_iter().map(|doubt| Finding::new(doubt, Symptom::Defect)));
    }
    verdict.measures = taken.into_iter().map(|one| one.measured).collect();
    findings.extend(crate::test_commands::judge(evidence, &run_end, &mut verdict)?);
    for Finding { failure, .. } in &mut findings {
        make_portable(failure, world);
    }
    verdict.failures = findings::fold(findings, hosts);
    verdict.failures.extend(evidence.resolved.with_test_commands.iter().map(|host| untested(host)));
    verdict.failures.extend(checks::probes::failures(world, hosts, run_end.at));
    verdict.failures.extend(checks::readiness::doubts(world, hosts));

    let full_disk = crate::full_disk::explain(world, hosts, &mut verdict.failures);
    let stop = first_error(world, hosts, |host| &host.stop).or(full_disk);
    let stops = stop.into_iter().chain(checks::containers::first_difference(
        evidence.scenario,
        world,
        hosts,
        run_end.at,
    ));
    if let Some(error) = stops.min_by_key(|error| error.at_ns) {
        // What was still to come, such as an exit or a line that must be printed, is unknown.
        verdict.failures.retain(|failure| failure.at_ns.is_some() && failure.at_ns < error.at_ns);
        verdict.failures.push(error);
        return Ok(conclude(Outcome::Stopped, verdict));
    }
    if run_end.is_interrupted {
        verdict.failures.retain(|failure| failure.at_ns.is_some_and(|at| at < run_end.at));
        if verdict.failures.is_empty() {
            verdict
                .failures
                .push(of_the_run("it was cut short by a failure that no check confirms"));
        }
    } else {
        verdict.failures.extend(endings::never_seen_to_work(world, hosts, &run_end));
        verdict.failures.extend(faults_that_could_not_strike(evidence.scenario, world, hosts));
        if let Some(fork) = evidence.scenario.fork() {
            verdict.sometimes.insert(checks::FORK_CLAIM.into(), fork.at() < run_end.at);
        }
        crate::listed_faults::judge(evidence.resolved, evidence.draft, run_end.at, &mut verdict)?;
        crate::named_targets::judge_orders(world, evidence.draft, &mut verdict)?;
        crate::named_targets::judge_chaos(evidence.scenario, evidence.draft, &mut verdict);
    }
    if verdict.failures.is_empty()
        && let Some(error) = first_error(world, hosts, |host| &host.unfinished)
    {
        verdict.failures.push(error);
        return Ok(conclude(Outcome::Stopped, verdict));
    }
    let outcome = match (verdict.failures.is_empty(), verdict.skipped.is_empty()) {
        (false, _) => Outcome::Failed,
        (true, false) => Outcome::Unchecked,
        (true, true) => faultless(&verdict),
    };
    Ok(conclude(outcome, verdict))
}

/// Returns what the hosts' processes did wrong, and counts in `verdict` what they were allowed.
fn judge_hosts(
    Evidence { scenario, resolved, draft, inputs, source, .. }: &Evidence<'_>,
    run_end: &RunEnd,
    sound_disk: &mut SoundDisk<'_>,
    verdict: &mut Verdict,
) -> Result<Vec<Finding>> {
    let (world, mut findings) = (resolved.world(), Vec::new());
    let calm_since = |at| service::calm_since(world, &draft.hosts, at);
    let functions = &Functions::new(inputs, source);
    for (host, summary) in world.hosts().zip(&draft.hosts) {
        let (plan, allowances) = (&world.plan(host), &scenario.allowances(host));
        for allowance in allowances {
            verdict.allowed.entry(allowance.name.clone()).or_default();
        }
        let (is_interrupted, jobs) = (run_end.is_interrupted, Jobs::of(plan, world, &draft.hosts));
        let strict_children = scenario.has_strict_children(host);
        let contract =
            Contract { host, plan, allowances, strict_children, is_interrupted, jobs, functions };
        for finding in contract.judge(draft, sound_disk, &mut verdict.allowed)? {
            findings.push(crate::old_address::doubt(finding, plan, summary, world.ipv4(host)));
        }
        if scenario.composer() != Some(host) {
            findings.extend(endings::judge(host, plan, summary, run_end, &calm_since));
        }
    }
    Ok(findings)
}

fn take_measures(evidence: &Evidence<'_>, ended: Instant) -> Result<Vec<Taken>> {
    let (measures, world) = (evidence.scenario.measures(), evidence.resolved.world());
    if measures.is_empty() {
        return Ok(Vec::new());
    }
    let streams = evidence.draft.streams()?;
    let records = |host| streams.records(host, world.name(host));
    Ok(crate::measures::take(measures, world.host_count(), ended, records)?)
}

/// Returns the failures of the scenario's checks, and notes the rest of what they find in `verdict`.
fn make_checks(
    evidence: &mut Evidence<'_>,
    run_end: &RunEnd,
    taken: &[Taken],
    lists_checkers_inputs: bool,
    verdict: &mut Verdict,
) -> Result<Vec<Finding>> {
    let (scenario, mut findings) = (evidence.scenario, Vec::new());
    for check in scenario.checks() {
        // These need a whole run: its last files, or its last reads.
        let is_skipped = match check.requirement {
            Requirement::Checker(_) => run_end.is_interrupted || !scenario.are_checkers_allowed(),
            Requirement::History(Consistency::NoLostWrites | Consistency::NoLostMessages)
            | Requirement::Measure { .. } => run_end.is_interrupted,
            _ => false,
        };
        if is_skipped && !run_end.is_interrupted && lists_checkers_inputs {
            checks::list_inputs(check, evidence)?;
        }
        if is_skipped {
            verdict.skipped.push(check.name.clone());
        } else if let Requirement::Measure { place, bounds } = &check.requirement {
            let (checks, taken) = (evidence.scenario.checks(), &taken[*place]);
            crate::measures::judge((check, checks), taken, bounds, run_end.at, verdict);
        } else {
            checks::evaluate(check, evidence, verdict)?;
        }
        let symptom = match check.requirement {
            Requirement::MustPrint { .. }
            | Requirement::Deadline(_)
            | Requirement::Measure { .. } => Symptom::Wait,
            _ => Symptom::Defect,
        };
        findings.extend(verdict.failures.drain(..).map(|failure| Finding::new(failure, symptom)));
    }
    Ok(findings)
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

/// A run can't pass without the workload that `host` has for Antithesis.
fn untested(host: &str) -> Failure {
    let failure = of_the_run(&format!("the test commands in {TEST_COMMANDS} were not run"));
    let advice =
        "add the host `composer: { role: composer }`, or give it `ignore_test_commands: true`";
    Failure { text: format!("{}: {host} has them, so {advice}", failure.text), ..failure }
}

fn of_the_run(text: &str) -> Failure {
    Failure::new(None, None, text.into(), text.into())
}

/// Names the hosts behind the addresses in its text, and takes its host's folder out of its signature.
fn make_portable(failure: &mut Failure, world: World<'_>) {
    name_hosts_in(&mut failure.text, world);
    failure.signature = crate::cause::without_own_folder(&failure.signature).into();
}

fn conclude(outcome: Outcome, mut verdict: Verdict) -> Verdict {
    verdict.failures.sort_by_key(|failure| failure.at_ns.unwrap_or(Instant::NEVER));
    let signature = verdict.failures.first().map(|first| first.signature.clone());
    Verdict { outcome, signature, ..verdict }
}

/// The named error for the earliest of the hosts' stops of one kind.
fn first_error(
    world: World<'_>,
    hosts: &[HostSummary],
    stop_of: fn(&HostSummary) -> &Option<Stop>,
) -> Option<Failure> {
    let stops =
        world.hosts().zip(hosts).filter_map(|(id, host)| Some((id, host, stop_of(host).as_ref()?)));
    let (host, summary, stop) = stops.min_by_key(|(.., stop)| stop.at)?;
    let mut error = named_error(world.name(host), summary, stop);
    make_portable(&mut error, world);
    Some(error)
}

fn named_error(host: &str, summary: &HostSummary, stop: &Stop) -> Failure {
    let Stop { at, name, feature, process, number, arguments, .. } = stop;
    let mut text =
        format!("{name}: {feature}\n  host:    {host}\n  process: {}\n", summary.label(*process));
    if let &Some(number) = number {
        let signatures = tidelock_protocol::call::signature;
        let call = Invocation { signatures, number, arguments: *arguments, text: &[] };
        text += &format!("  call:    {call}\n");
    }
    text += &format!("  time:    {at}");
    if name == "UnsupportedSyscall" {
        text +=
            "\nIf the program can do without it, have it reported as absent, as by an older Linux:";
        let entries = tidelock_protocol::features::entries_to_do_without(feature).join("\", \"");
        text += &format!("\n  host_option_defaults:\n    absent: [\"{entries}\"]");
        text += "\nAn entry of '*' does that for everything that would stop the run.";
    }
    if name == "MemoryLimit" {
        text += "\nLinux would kill it about here, unless it could swap. To go on, raise or remove its `memory_limit`.";
    }
    let signature = format!("{name}: {feature}");
    Failure::new(Some(host.into()), Some(*at), text, signature)
}
