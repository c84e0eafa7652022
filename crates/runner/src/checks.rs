//! The scenario's `checks`, judged on a complete trace.

use std::process::{Command, Stdio};

use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{Check, FinalState, Requirement, Resolved};
use tidelock_trace::{Cursor, Draft, Failure, Streams, layout};

use crate::verdict::Finding;
use crate::{Error, Result};

/// A longer line is judged in pieces, so that output with no newline can't fill the memory.
const LONGEST_LINE_BYTES: usize = 1 << 20;

pub fn evaluate(check: &Check, resolved: &Resolved, draft: &Draft) -> Result<Vec<Finding>> {
    let finding = |host: Option<HostId>, at_ns, problem: String| Finding {
        failure: Failure {
            host: host.map(|host| resolved.world().name(host).into()),
            at_ns,
            text: format!("check `{}`: {problem}", check.name),
        },
        signature: format!("check `{}`", check.name),
    };
    if let Requirement::Checker { program, arguments } = &check.requirement {
        let mut command = Command::new(program);
        command.args(arguments).current_dir(draft.path().join(layout::HOSTS)).stdin(Stdio::null());
        let failed = |cause| Error::Checker { program: program.display().to_string(), cause };
        let output = command.output().map_err(failed)?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let said: String = said.lines().take(20).map(|line| format!("\n  {line}")).collect();
        let problem = (!output.status.success()).then(|| format!("{}{said}", output.status));
        return Ok(problem.map(|problem| finding(None, None, problem)).into_iter().collect());
    }
    let (mut findings, streams) = (Vec::new(), draft.streams()?);
    for &host in &check.hosts {
        let problem = problem_on(host, &check.requirement, resolved, draft, &streams)?;
        findings.extend(problem.map(|(at, problem)| finding(Some(host), Some(at), problem)));
    }
    Ok(findings)
}

fn problem_on(
    host: HostId,
    requirement: &Requirement,
    resolved: &Resolved,
    draft: &Draft,
    streams: &Streams,
) -> Result<Option<(Instant, String)>> {
    let records = streams.records(host, resolved.world().name(host));
    Ok(match requirement {
        Requirement::MustPrint { pattern, by } => {
            let by = by.unwrap_or(resolved.world().stop_time());
            let first = first_line(records, &|line| pattern.is_match(line))?;
            first
                .is_none_or(|(at, _)| at > by)
                .then(|| (by, format!("no line matched `{pattern}`")))
        }
        Requirement::MustNotPrint { pattern } => {
            let first = first_line(records, &|line| pattern.is_match(line))?;
            first.map(|(at, line)| (at, format!("printed {line:?}")))
        }
        &Requirement::Deadline(deadline) => {
            let expected = &resolved.expected_final_states[host.index()];
            let late = draft.hosts[host.index()].processes.iter().find(|process| {
                let is_to_end =
                    expected.get(process.planned as usize) != Some(&FinalState::Running);
                is_to_end && process.end.as_ref().is_none_or(|end| end.at > deadline)
            });
            late.map(|process| (deadline, format!("{} had not ended", process.label())))
        }
        Requirement::Checker { .. } => None,
    })
}

/// The first line of the host's output that `matches`, and when it was complete.
fn first_line(
    mut records: Cursor<'_>,
    matches: &dyn Fn(&[u8]) -> bool,
) -> Result<Option<(Instant, String)>> {
    let found = |at, line: &[u8]| {
        let line = line.strip_suffix(b"\n").unwrap_or(line);
        matches(line).then(|| (at, String::from_utf8_lossy(line).chars().take(300).collect()))
    };
    let mut unfinished = std::collections::BTreeMap::<_, (Instant, Vec<u8>)>::new();
    while let Some(entry) = records.read()? {
        let Record::Event(Event::Output { process, stream, bytes }) = entry.record else {
            continue;
        };
        let (at, line) = unfinished.entry((process, stream)).or_default();
        *at = entry.at;
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            line.extend_from_slice(piece);
            if line.ends_with(b"\n") || line.len() > LONGEST_LINE_BYTES {
                if let Some(first) = found(*at, line) {
                    return Ok(Some(first));
                }
                line.clear();
            }
        }
    }
    let last_lines = unfinished.values().filter(|(_, line)| !line.is_empty());
    Ok(last_lines.filter_map(|(at, line)| found(*at, line)).min())
}
