//! The scenario's `checks`, judged on a complete trace.

mod assertions;
pub mod checker;
pub mod history;
mod lines;

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use tidelock_consistency::{Anomaly, AnomalyKind};
use tidelock_protocol::record::Stream;
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{Check, FinalState, Pattern, Requirement, Resolved, Scenario};
use tidelock_trace::{Cursor, Draft, Failure, Verdict};

use crate::Result;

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
        for Anomaly { kind, place, text } in history::judge(hosts, consistency)? {
            let (host, at) = place.unzip();
            let mut failure = failure(host, at, excerpt(&text));
            if kind == AnomalyKind::Undecided {
                failure.signature += " could not be decided";
            }
            verdict.failures.push(failure);
        }
        return Ok(());
    }
    for &host in &check.hosts {
        let records = streams.records(host, world.name(host));
        let problem = match &check.requirement {
            Requirement::MustPrint { pattern, by } => {
                let by = by.unwrap_or(Instant::NEVER).min(world.stop_time());
                let is_missing = first_match(records, pattern)?.is_none_or(|(at, _)| at > by);
                is_missing.then(|| (by, format!("no line matched `{pattern}`")))
            }
            Requirement::MustNotPrint { pattern } => {
                first_match(records, pattern)?.map(|(at, line)| (at, format!("printed {line:?}")))
            }
            &Requirement::Deadline(deadline) => late_process(evidence, host, deadline)
                .map(|label| (deadline, format!("{label} had not ended"))),
            Requirement::Assertions => {
                assertions::judge(world.name(host), records, verdict)?;
                None
            }
            Requirement::History(_) | Requirement::Checker(_) => None,
        };
        verdict.failures.extend(problem.map(|(at, text)| failure(Some(host), Some(at), text)));
    }
    Ok(())
}

fn first_match(records: Cursor<'_>, pattern: &Pattern) -> Result<Option<(Instant, String)>> {
    lines::find(records, &[Stream::Stdout, Stream::Stderr], |at, line| {
        pattern.is_match(line).then(|| (at, excerpt(&String::from_utf8_lossy(line))))
    })
}

/// As much of a guest's text as belongs in a message.
fn excerpt(text: &str) -> String {
    text.chars().take(300).collect()
}

fn late_process(evidence: &Evidence<'_>, host: HostId, deadline: Instant) -> Option<String> {
    let expected = &evidence.resolved.expected_final_states[host.index()];
    let mut has_started = BTreeSet::new();
    let late = evidence.draft.hosts[host.index()].processes.iter().find(|process| {
        // What a fault starts anew after the deadline can't have met it.
        let is_held_to_it = has_started.insert(process.planned) || process.started <= deadline;
        let is_to_end = expected.get(process.planned as usize) != Some(&FinalState::Running);
        is_held_to_it && is_to_end && process.end.as_ref().is_none_or(|end| end.at > deadline)
    });
    late.map(|process| process.label())
}
