//! Gathers the [evidence](crate::evidence) of a process's end. It doesn't depend on what the scenario allows.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex::Regex;
use tidelock_protocol::Span;
use tidelock_protocol::record::Status;
use tidelock_scenario::reports::{CHAIN_LINKS, TRACEBACK};

use super::{Conduct, Ending};
use crate::Result;
use crate::cause::{self, LAST_MOMENT};
use crate::evidence::Evidence;
use crate::passages::Stacks;
use crate::transcript::{Report, Said};

impl Conduct<'_> {
    pub(super) fn evidence_of(&self, ending: &Ending<'_>) -> Result<Evidence> {
        let (&Ending { id, end, .. }, mut evidence) = (ending, Evidence::default());
        let (functions, plan) = (self.contract.functions, self.contract.plan);
        let frames = cause::own_frames(&end.backtrace);
        let mut stack = Vec::from_iter(functions.describe(plan, &frames)?);
        stack.extend(functions.callers(plan, &frames)?);
        evidence.add_stack(stack.iter().map(String::as_str));

        let all = &self.transcript.reports;
        let recent = all.partition_point(|report| report.at + LAST_MOMENT < end.last_second)
            ..all.partition_point(|report| report.at <= end.at);
        let reports = all[recent].iter().filter(|report| report.unlisted.is_none());
        let last = reports.clone().rfind(|report| ending.may_die_with(report));
        for report in reports.filter(|report| last.is_some_and(|last| came_with(report, last))) {
            evidence.add(&report.evidence);
        }

        let words = self.transcript.last_words(id, end);
        if let Some(fatal) = cause::find_fatal(words, id, end) {
            let held_up = self.transcript.held_up(id, end);
            let quotes_report = |said: &Said| {
                last.is_some_and(|last| said.at >= last.at && said.text.contains(&last.gist))
            };
            // Whatever came before a report, the report says more. What came long after it is another reason.
            let later = words.iter().rposition(quotes_report).map_or(0, |report| report + 1);
            let is_aftermath =
                |said: &Said| last.is_some_and(|last| said.at <= last.at + LAST_MOMENT + held_up);
            let exceptions = exceptions(words);
            let chosen =
                reasons(words, &exceptions, fatal, id, held_up).into_iter().filter(|&line| {
                    let said = &words[line];
                    line >= later && (!is_aftermath(said) || cause::is_alarming(&said.text))
                });
            let chosen = BTreeSet::from_iter(chosen);
            let mut messages = &chosen & &exceptions;
            messages.extend((0..later).filter(|&line| quotes_report(&words[line])));
            add_lines(words, &chosen, &messages, &mut evidence);
        }
        Ok(evidence)
    }
}

impl Ending<'_> {
    /// Whether `report` is of its service's last second. A crash takes only those of the process that crashes.
    pub(super) fn may_die_with(&self, report: &Report) -> bool {
        report.planned == self.place
            && (self.end.last_second..=self.end.at).contains(&report.at)
            && (report.process == self.id || matches!(self.end.status, Status::Exited(_)))
    }
}

/// Whether `report` is a part of the same account as the `last` one, as an exception and its cause are.
pub(super) fn came_with(report: &Report, last: &Report) -> bool {
    (report.process, report.kind.name) == (last.process, last.kind.name)
        && report.unlisted == last.unlisted
        && (report.at..=report.at + LAST_MOMENT).contains(&last.at)
        && report.evidence.goes_with(&last.evidence)
}

/// How grave a logger calls a line.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    Routine,
    Warning,
    Other,
}

impl Level {
    /// The first name of a level decides, if it stands as a logger sets it: in capitals, or among marks.
    fn of(line: &str) -> Self {
        static LEVEL: LazyLock<Regex> = LazyLock::new(|| {
            let names = "trace|debug|dbg|info|inf|note|notice|log|warn|warning|wrn|err|error|fatal|ftl|panic";
            let capitals = names.to_uppercase();
            let marked = format!(r#"(?:[\[<\t]|level"?[:=] ?"?)((?i:{names}))(?:[\]>\t" ]|$)"#);
            Regex::new(&format!(r"{marked}|(?:^|\s)({capitals})[\s:]")).expect("valid")
        });
        let name = LEVEL.captures(line).map(|found| found.extract::<1>().1[0].to_lowercase());
        match name.as_deref() {
            None | Some("err" | "error" | "fatal" | "ftl" | "panic") => Self::Other,
            Some("warn" | "warning" | "wrn") => Self::Warning,
            Some(_) => Self::Routine,
        }
    }
}

/// Returns the places among the `words` of the lines that may say why `process` has ended: the `fatal` line, any alarm
/// of its breath, and any that its writer or `process` has raised in the last second. Of the other lines of that
/// breath or later, its two neighbours, the last and any frames count. None does that its logger calls routine.
/// One of the `exceptions` counts as an alarm, and says more than any unmarked line before it, as a report does.
fn reasons(
    words: &[Said],
    exceptions: &BTreeSet<usize>,
    fatal: &Said,
    process: u32,
    held_up: Span,
) -> BTreeSet<usize> {
    let breath = cause::breath_before(words, fatal.at, held_up);
    let (mut chosen, mut unmarked, mut before) = (BTreeSet::new(), Vec::new(), 0);
    for (line, said) in words.iter().enumerate() {
        let is_close = fatal.at <= said.at + breath;
        let is_own = [process, fatal.process].contains(&said.process);
        let is_heading = said.text.ends_with(TRACEBACK) || CHAIN_LINKS.contains(&said.text.trim());
        if is_close && exceptions.contains(&line) {
            chosen.insert(line);
            (unmarked, before) = (Vec::new(), 0);
        } else if std::ptr::eq(said, fatal) {
            chosen.insert(line);
            before = unmarked.len();
        } else if (is_close || is_own) && !is_heading && cause::is_prose(said) {
            match Level::of(&said.text) {
                Level::Routine => {}
                Level::Other if cause::is_alarming(&said.text) => chosen.extend([line]),
                _ if is_close && has_code_address(&said.text) => chosen.extend([line]),
                Level::Warning | Level::Other => unmarked.extend(is_close.then_some(line)),
            }
        }
    }
    let (before, after) = unmarked.split_at(before);
    chosen.extend([before.last(), after.first(), after.last()].into_iter().flatten());
    chosen
}

/// Whether the `line` may be a frame that isn't indented, as those of a crash handler's `backtrace_symbols` are.
fn has_code_address(line: &str) -> bool {
    line.contains("+0x") || line.contains("[0x")
}

/// Calls `visit` for each writer of these `words`, with the places of its lines and with their stacks.
fn for_each_writer(words: &[Said], mut visit: impl FnMut(&[usize], &Stacks<'_>)) {
    for writer in BTreeSet::from_iter(words.iter().map(|said| said.process)) {
        let own = Vec::from_iter((0..words.len()).filter(|&line| words[line].process == writer));
        let lines = Vec::from_iter(own.iter().map(|&line| words[line].text.as_str()));
        visit(&own, &Stacks::of(&lines));
    }
}

/// Returns the places among the `words` of the exceptions that have a stack of their own.
fn exceptions(words: &[Said]) -> BTreeSet<usize> {
    let mut found = BTreeSet::new();
    for_each_writer(words, |own, stacks| {
        let is_alarm = |row: usize| cause::is_alarming(&words[own[row]].text);
        for row in (0..own.len()).filter(|&row| stacks.names_exception(row)) {
            if stacks.follows_traceback(row)
                || is_alarm(row) && stacks.read(row, &is_alarm).evidence.has_stack()
            {
                found.insert(own[row]);
            }
        }
    });
    found
}

/// Adds the `chosen` lines of `words` to `evidence`, each with the details and the stacks that its writer gave it.
/// Each of the `messages` goes on for as long as its lines were written at once.
fn add_lines(
    words: &[Said],
    chosen: &BTreeSet<usize>,
    messages: &BTreeSet<usize>,
    evidence: &mut Evidence,
) {
    for_each_writer(words, |own, stacks| {
        let is_chosen = |row: usize| chosen.contains(&own[row]);
        for (row, &line) in own.iter().enumerate() {
            let Said { text, batch, .. } = &words[line];
            if is_chosen(row) {
                evidence.add_message(&[text]);
                evidence.add(&stacks.read(row, &is_chosen).evidence);
            }
            if messages.contains(&line) && batch.is_some() {
                let mut rest = stacks.rest_of_message(row, |next| words[own[next]].batch == *batch);
                rest.retain(|line| Level::of(line) != Level::Routine);
                evidence.add_message(&rest);
            }
        }
    });
}
