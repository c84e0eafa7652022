//! The scenario's `checks`, judged on a complete trace.

pub mod assertions;
pub mod checker;
pub mod history;
mod lines;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use tidelock_consistency::{Anomaly, AnomalyKind};
use tidelock_protocol::record::{Status, Stream};
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{Check, FinalState, Pattern, Requirement, Resolved, Scenario};
use tidelock_trace::summary::{End, Excuse};
use tidelock_trace::{Draft, Failure, Verdict};

use crate::Result;

/// How the claim begins that an `assertions` check makes of its own accord.
pub const SDK_CLAIM: &str = "the SDK writes something for check";
const OUTPUT: &[Stream] = &[Stream::Stdout, Stream::Stderr, Stream::Log];

/// A run that is being judged.
pub struct Evidence<'a> {
    pub scenario: &'a Scenario,
    pub resolved: &'a Resolved,
    pub draft: &'a Draft,
    /// Asked now and then whether to go on.
    pub watch: &'a mut dyn FnMut() -> ControlFlow<()>,
}

/// Adds what `check` finds to the verdict.
pub fn evaluate(check: &Check, evidence: &mut Evidence<'_>, verdict: &mut Verdict) -> Result<()> {
    let world = evidence.resolved.world();
    let failure = |host: Option<HostId>, at_ns, problem: String| Failure {
        host: host.map(|host| world.name(host).into()),
        at_ns,
        text: format!("check `{}`: {problem}", check.name),
        signature: check.signature(),
    };
    if let Requirement::Checker(checker) = &check.requirement {
        let problem = checker::run(checker, &check.hosts, evidence)?;
        verdict.failures.extend(problem.map(|problem| failure(None, None, problem)));
        return Ok(());
    }
    let streams = evidence.draft.streams()?;
    if let Requirement::History(consistency) = check.requirement {
        let hosts = check.hosts.iter().map(|&host| (host, streams.records(host, world.name(host))));
        for Anomaly { kind, place, text } in history::judge(hosts, consistency, evidence.watch)? {
            let (host, at) = place.unzip();
            let mut failure = failure(host, at, excerpt(&text));
            if kind == AnomalyKind::Undecided {
                failure.signature += " could not be decided";
            }
            verdict.failures.push(failure);
        }
        return Ok(());
    }
    if let Requirement::Assertions = check.requirement {
        let mut has_written = false;
        for &host in &check.hosts {
            let name = world.name(host);
            has_written |= assertions::judge(name, streams.records(host, name), verdict)?;
        }
        // An SDK may write nothing until an assertion is reached, so one silent run is no failure.
        let claim = format!("{SDK_CLAIM} `{}`", check.name);
        verdict.sometimes.insert(claim, has_written);
        return Ok(());
    }
    for &host in &check.hosts {
        let records = streams.records(host, world.name(host));
        let problem = match &check.requirement {
            Requirement::MustPrint { pattern, by } => {
                let by = by.unwrap_or(Instant::NEVER).min(world.stop_time());
                let found = lines::find(records, OUTPUT, |at, line| {
                    let counts = at <= by && !lines::is_cut(line);
                    (counts && first_match(line, pattern).is_some()).then_some(())
                })?;
                found.is_none().then(|| (by, format!("no line matched `{pattern}`")))
            }
            Requirement::MustNotPrint { pattern } => {
                lines::find(records, OUTPUT, |at, line| Some((at, offence(line, pattern)?)))?
            }
            &Requirement::Deadline(deadline) => late_process(evidence, host, deadline)
                .map(|label| (deadline, format!("{label} had not ended"))),
            Requirement::Assertions | Requirement::History(_) | Requirement::Checker(_) => None,
        };
        verdict.failures.extend(problem.map(|(at, text)| failure(Some(host), Some(at), text)));
    }
    Ok(())
}

/// The line as `pattern` matched it, and where the match starts. No class of Unicode's, not even
/// `.`, takes a byte that isn't UTF-8, so a line with such bytes is tried with U+FFFD for them too.
fn first_match<'a>(line: &'a [u8], pattern: &Pattern) -> Option<(Cow<'a, [u8]>, usize)> {
    if let Some(found) = pattern.find(line) {
        return Some((line.into(), found.start()));
    }
    let Cow::Owned(repaired) = String::from_utf8_lossy(line) else { return None };
    let start = pattern.find(repaired.as_bytes())?.start();
    Some((repaired.into_bytes().into(), start))
}

/// What `must_not_print` has against a line.
fn offence(line: &[u8], pattern: &Pattern) -> Option<String> {
    const CONTEXT_BYTES: usize = 150;
    let Some((line, start)) = first_match(line, pattern) else {
        return lines::is_cut(line).then(|| "printed a line that is too long to be checked".into());
    };
    let shown = &line[start.saturating_sub(CONTEXT_BYTES)..];
    Some(format!("printed {:?}", excerpt(&String::from_utf8_lossy(shown))))
}

/// As much of a guest's text as belongs in a message.
pub fn excerpt(text: &str) -> String {
    text.chars().take(300).collect()
}

fn late_process(evidence: &Evidence<'_>, host: HostId, deadline: Instant) -> Option<String> {
    let expected = &evidence.resolved.expected_final_states[host.index()];
    let is_retried = |end: &End| {
        matches!(end.excuse, Some(Excuse::Restart | Excuse::Allowed))
            && end.status != Status::Exited(0)
    };
    // For each place that has started, whether its next start is another try at this deadline.
    let mut is_owed = BTreeMap::new();
    let late = evidence.draft.hosts[host.index()].processes.iter().find(|process| {
        // What a fault makes start after the deadline can't have met it.
        let is_on_schedule =
            is_owed.get(&process.planned) != Some(&false) && !process.was_held_down;
        let is_held_to_it = is_on_schedule || process.started <= deadline;
        let will_retry = process.end.as_ref().is_some_and(is_retried);
        is_owed.insert(process.planned, is_held_to_it && will_retry);
        let is_to_end = expected.get(process.planned as usize) != Some(&FinalState::Running);
        is_held_to_it && is_to_end && process.end.as_ref().is_none_or(|end| end.at > deadline)
    });
    late.map(|process| process.label())
}
