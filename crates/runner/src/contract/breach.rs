//! Puts the ends and reports that break a host's contract into words: a text, a signature, and the
//! entries of `allow` that would permit each.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use tidelock_protocol::record::Status;
use tidelock_scenario::{Allow, EndFacts, FinalState, ReportFacts};
use tidelock_trace::Failure;
use xxhash_rust::xxh3::xxh3_64;

use super::evidence::came_with;
use super::judgement::Doubt;
use super::unlisted::{self, Unlisted};
use super::{Contract, Ending, Role};
use crate::Result;
use crate::cause;
use crate::checks::excerpt;
use crate::endings::wrong_state;
use crate::evidence::Evidence;
use crate::findings::{Finding, Symptom};
use crate::transcript::{Report, Said};

/// Of the different reports of one kind, program and place, so many are listed one by one. A flood would bury the others.
const MAX_ALIKE_REPORTS: usize = 16;

pub struct BadEnd<'a> {
    pub(super) ending: Ending<'a>,
    pub facts: EndFacts<'a>,
    pub last_words: &'a [Said],
    pub evidence: Evidence,
    pub objection: Objection<'a>,
    pub unlisted: Unlisted<'a>,
}

#[derive(Clone, Copy)]
pub enum Objection<'a> {
    NotAllowed,
    /// It followed an error of the disk, which its fatal message doesn't name.
    ErrorUnnamed,
    /// It went on after an error of the disk, and named that only later.
    ErrorNamedLate,
    /// It has named an error of the disk, and then written another to a file that may be a log.
    ErrorOverruled,
    /// It followed an error of the disk, but is the same in the control, which has this fatal line and this evidence.
    Unprovoked(Option<&'a str>, &'a Evidence),
}

pub struct BadReport<'a> {
    pub report: &'a Report,
    pub entry: Allow,
    /// If `logs` listed this file, the report would pass.
    excusing_file: Option<&'a str>,
}

impl<'a> BadReport<'a> {
    pub fn new(
        report: &'a Report,
        facts: &ReportFacts<'_>,
        excusing_file: Option<&'a str>,
    ) -> Self {
        let entry = Allow::for_report(facts, &report.gist, report.evidence.fingerprint());
        Self { report, entry, excusing_file }
    }
}

/// A process that dies with a report is one failure. So are those that only repeat it on its host.
pub fn describe(
    contract: &Contract<'_>,
    ends: Vec<BadEnd<'_>>,
    mut reports: Vec<BadReport<'_>>,
) -> Result<Vec<Finding>> {
    let of_ends = ends.into_iter().map(|end| {
        let [said, filed] =
            [false, true].map(|is_filed| take_dying_reports(&end.ending, &mut reports, is_filed));
        let mut finding = describe_end(contract, &end, &said, &filed)?;
        let is_sure = said.iter().any(|bad| bad.excusing_file.is_none());
        finding.failure = unlisted::add_to_end(finding.failure, &end.unlisted, &filed, is_sure);
        Ok(finding)
    });
    let mut all = of_ends.collect::<Result<Vec<_>>>()?;
    let mut entries = BTreeMap::<_, BTreeSet<String>>::new();
    let (listed, rest): (Vec<_>, Vec<_>) =
        reports.iter().partition(|BadReport { report, entry, .. }| {
            let alike = entries
                .entry((
                    &report.program,
                    report.kind.pattern,
                    &report.place,
                    report.unlisted.is_some(),
                ))
                .or_default();
            alike.extend((alike.len() < MAX_ALIKE_REPORTS).then(|| entry.to_string()));
            alike.contains(&entry.to_string())
        });
    all.extend(listed.iter().map(|report| describe_report(contract, report)));
    all.extend(sum_up(rest.iter().map(|report| describe_report(contract, report)), &all));
    all.iter_mut().for_each(|finding| finding.failure.host = Some(contract.plan.name.clone()));
    Ok(without_repeats(all))
}

/// Returns one failure for those of the `rest` whose signatures aren't `listed`. Its signature stands for exactly
/// that set, so no list of known failures can hide one of them.
fn sum_up(rest: impl Iterator<Item = Finding>, listed: &[Finding]) -> Option<Finding> {
    let mut rest = rest
        .filter(|it| listed.iter().all(|other| other.failure.signature != it.failure.signature));
    let mut first = rest.next()?;
    let mut others = BTreeSet::from_iter(rest.map(|finding| finding.failure.signature));
    others.remove(&first.failure.signature);
    if !others.is_empty() {
        let (count, hash) = (others.len(), xxh3_64(Vec::from_iter(others).join("\n").as_bytes()));
        write!(first.failure.signature, ", and {count} more (set {hash:016x})").ok();
        write!(first.failure.text, "\n  {count} more different reports follow").ok();
    }
    Some(first)
}

/// The last report that the `ending` may have died with, and the rest of the same account.
/// With `is_filed` these are the reports in unlisted files, and otherwise the rest.
fn take_dying_reports<'a>(
    ending: &Ending<'_>,
    reports: &mut Vec<BadReport<'a>>,
    is_filed: bool,
) -> Vec<BadReport<'a>> {
    let is_last_word =
        |report: &&Report| report.unlisted.is_some() == is_filed && ending.may_die_with(report);
    let Some(last) = reports.iter().map(|bad| bad.report).rfind(is_last_word) else {
        return Vec::new();
    };
    reports.extract_if(.., |bad| came_with(bad.report, last)).collect()
}

fn describe_end(
    contract: &Contract<'_>,
    bad: &BadEnd<'_>,
    reports: &[BadReport<'_>],
    filed: &[BadReport<'_>],
) -> Result<Finding> {
    let Ending { id, place, role, end } = bad.ending;
    let mut lines = reports.iter().map(|bad| bad.report);
    let reason = lines.clone().find(|report| report.place.is_some()).or(lines.next_back());
    // A report is followed by a stack, whose lines say less.
    let quotes_reason = |said: &&Said| {
        reason.is_some_and(|report| {
            said.process == report.process && said.text.contains(&report.gist)
        })
    };
    let fatal_line =
        bad.last_words.iter().find(quotes_reason).map(|said| cause::without_stamp(&said.text));
    let fatal_line = fatal_line.or_else(|| cause::fatal_line(bad.last_words, id, end));
    // What it has said of the disk is not why it is blamed.
    let (of_control, mut evidence) = match bad.objection {
        Objection::Unprovoked(line, evidence) => (line, evidence.clone()),
        _ => (None, bad.evidence.clone()),
    };
    let is_said = |gist: &&str| fatal_line.is_some_and(|line| line.contains(gist));
    let says = reason.map(|report| report.gist.as_str()).filter(is_said).or(fatal_line);
    let source_place = reason.and_then(|report| report.place.as_ref());
    let reason =
        reason.map(cause::describe_report).or(of_control.or(fatal_line).map(cause::describe_line));

    let service = test_command(role)
        .unwrap_or_else(|| cause::service_name(&contract.plan.name, &end.program));
    let mut signature = format!("{service}: {}", FinalState::from(end.status));
    let function =
        contract.functions.describe(contract.plan, &cause::own_frames(&end.backtrace))?;
    signature.extend(function.map(|function| format!(" {function}")));
    signature.extend(reason.map(|reason| format!(": {reason}")));

    let mut text = headline(bad);
    let said = reports.iter().map(|bad| bad.report.line.as_str());
    for line in said.chain(fatal_line.filter(|_| reports.is_empty())) {
        write!(text, "\n  it said: {}", excerpt(line.trim())).ok();
    }
    if let Some(line) = of_control.filter(|&line| Some(line) != fatal_line) {
        write!(text, "\n  with a sound disk it said: {}", excerpt(line.trim())).ok();
    }
    text.extend(end.backtrace.lines().map(|frame| format!("\n  {frame}")));

    let entry = Allow::for_end(&bad.facts, says, Some(bad.evidence.fingerprint()));
    let mut allow = vec![entry.to_string()];
    allow.extend(reports.iter().map(|bad| bad.entry.to_string()));
    allow.dedup();
    let stays_down = match role {
        Role::Leader { planned, may_have_launched, .. } => {
            planned.expected == Status::Running && !may_have_launched
        }
        Role::Descendant { .. } => !bad.ending.is_collected(),
        Role::Command(_) | Role::Child => false,
    };
    let source_line = source_place.map(|place| excerpt(&place.to_string()));
    let mut failure =
        Failure { allow, source_line, ..Failure::new(None, Some(end.at), text, signature) };
    // An allowed report may have left the place of the last to an earlier one.
    for bad in reports.iter().chain(filed.iter().filter(|bad| bad.report.evidence.has_stack())) {
        evidence.add(&bad.report.evidence);
    }
    evidence.complete(&mut failure);
    if end.may_fit_budget {
        failure = failure.undecided();
        failure.text +=
            "\n  that could not be decided: it had mapped more, but may have touched less";
    }
    // A process that dies with a report has failed, whoever it was.
    let doubt = match role {
        _ if matches!(bad.objection, Objection::ErrorNamedLate) => {
            Some("it named that error late, so it may be giving up, or may have mishandled it")
        }
        Role::Leader { may_have_launched: true, .. } => Some(
            "it may have put its server in the background, or have left only a helper or a worker",
        ),
        Role::Descendant { doubt, .. } => doubt.map(explain),
        Role::Leader { .. } | Role::Command(_) | Role::Child => None,
    };
    if let (Some(doubt), true) = (doubt, reports.is_empty()) {
        failure = failure.undecided();
        write!(failure.text, "\n  that could not be decided: {doubt}").ok();
    }
    Ok(Finding {
        failure,
        service: place.map(|place| (contract.host, place)),
        symptom: match end.status {
            Status::Exited(_) if reports.is_empty() => Symptom::Exit,
            _ => Symptom::Defect,
        },
        leaves_service_down: stays_down && !end.is_restarted && !bad.ending.follows_disk_error(),
    })
}

/// A test command has one name in all containers, whatever program it goes on to run.
fn test_command(role: Role<'_>) -> Option<String> {
    let Role::Command(path) = role else { return None };
    let name = path.strip_prefix(tidelock_composer::TEST_COMMANDS)?.strip_prefix('/')?;
    Some(excerpt(&format!("test command {name}")))
}

fn explain(doubt: Doubt) -> &'static str {
    match doubt {
        Doubt::SignalledHolder => "it held the port of `ready`, but may be answering a signal",
        Doubt::Server => "it had listened or written the line of `ready`, so it may be the server",
        Doubt::Uncollected => "no parent collected that status",
        Doubt::NeverSucceeded => {
            "its parent went on, but it had printed something, and that program never succeeded"
        }
        Doubt::Collected => "its parent collected that status, and `strict_children` is set",
    }
}

fn headline(BadEnd { ending, objection, .. }: &BadEnd<'_>) -> String {
    let Ending { id, role, end, .. } = ending;
    let what = match role {
        Role::Leader { started_as, .. } if end.is_restarted => {
            format!("{started_as}.{id}: {}, which its `restart` doesn't excuse", end.status)
        }
        Role::Leader { started_as, planned, .. } => {
            wrong_state(&format!("{started_as}.{id}"), end.status, planned)
        }
        Role::Descendant { is_below_script: false, .. } => {
            format!("the daemon {}.{id}: {}", end.program, end.status)
        }
        Role::Command(path) => {
            let name = test_command(*role).unwrap_or_else(|| excerpt(path));
            format!("{name} (process {id}): {}", end.status)
        }
        Role::Descendant { .. } | Role::Child => format!("{}.{id}: {}", end.program, end.status),
    };
    what + match objection {
        _ if end.breaks_budget => "; it has broken its `memory_limit`",
        Objection::NotAllowed => "",
        Objection::ErrorUnnamed => "; it had met an error of the disk, but didn't name that",
        Objection::ErrorNamedLate => "; it went on after an error of the disk",
        Objection::ErrorOverruled => {
            "; it had named an error of the disk, but then wrote of another"
        }
        Objection::Unprovoked(..) => {
            "; it had met an error of the disk, but ends alike without that"
        }
    }
}

fn describe_report(
    contract: &Contract<'_>,
    BadReport { report, entry, excusing_file }: &BadReport<'_>,
) -> Finding {
    let Report { at, process, program, planned, line, .. } = report;
    let service = cause::service_name(&contract.plan.name, program);
    let signature = match report.unlisted {
        Some(_) => format!("{service}: a report in a file that `logs` doesn't list"),
        None => format!("{service}: reported: {}", cause::describe_report(report)),
    };
    let text = format!("{program}.{process} reported: {}", excerpt(line.trim()));
    let allow = vec![entry.to_string()];
    let source_line = report.place.as_ref().map(|place| excerpt(&place.to_string()));
    let mut failure =
        Failure { allow, source_line, ..Failure::new(None, Some(*at), text, signature) };
    // A row of data may look like a report, but hardly has a stack.
    if report.unlisted.is_none() || report.evidence.has_stack() {
        report.evidence.complete(&mut failure);
    }
    if let Some(file) = &report.unlisted {
        failure = unlisted::ask(failure, "that line may be data", file);
    } else if let Some(file) = excusing_file {
        failure = unlisted::ask(failure, unlisted::EXCUSE, file);
    } else if report.is_in_doubt {
        failure = failure.undecided();
        failure.text +=
            "\n  that could not be decided: a harmless exception can give the same lines";
    }
    Finding {
        service: planned.map(|place| (contract.host, place)),
        ..Finding::new(failure, Symptom::Defect)
    }
}

/// Keeps the first of those that have one signature and need the same entries, and has it count the rest.
fn without_repeats(mut findings: Vec<Finding>) -> Vec<Finding> {
    let kind =
        |Finding { failure, .. }: &Finding| (failure.signature.clone(), failure.allow.clone());
    let mut counts = BTreeMap::<_, usize>::new();
    findings.retain(|finding| {
        let count = counts.entry(kind(finding)).or_default();
        *count += 1;
        *count == 1
    });
    for finding in &mut findings {
        if let times @ 2.. = counts[&kind(finding)] {
            write!(finding.failure.text, "\n  that happened {times} times").ok();
        }
    }
    findings
}
