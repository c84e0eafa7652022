//! What a host's processes said: whether one that gave up has named its error, and which reports need an
//! entry of `allow`.

use std::sync::LazyLock;

use regex::Regex;
use tidelock_protocol::Instant;
use tidelock_protocol::world::lifecycle::GRACE_AFTER_DISK_ERROR;
use tidelock_scenario::ReportFacts;

use super::{Conduct, Ending};
use crate::cause;
use crate::transcript::Report;

/// How C libraries, runtimes and databases name `ENOSPC`, `EIO` and the short write of a full disk.
const DISK_ERRORS: &str = concat!(
    r"(?i)no space left|(not enough|out of|insufficient) (disk )?space|disk (is )?full|StorageFull",
    r"|short write|input/output error|i/o error|\bE(NOSPC|IO)\b|\b(errno|os error)\W{1,3}(5|28)\b",
    r"|\b(operating system error( number)?|f(data)?sync\(\) returned) (5|28)\b",
);
static DISK_ERROR: LazyLock<Regex> = LazyLock::new(|| Regex::new(DISK_ERRORS).expect("valid"));

/// How shells, crash handlers, Go and Java name `SIGBUS`.
const BUS_ERRORS: &str = concat!(
    r"(?i)SIGBUS|bus error|\bsignal\W{1,3}7\b|Sanitizer: BUS|unsafe memory access",
    r"|fatal error: (fault|unexpected signal)|unexpected fault address",
);

/// Words of the panics with which Go's runtime reports a mistake.
const RUNTIME_PANICS: [&str; 5] =
    ["runtime error: ", "nil map", "interface conversion: ", " channel", "sync: "];

impl<'a> Conduct<'a> {
    /// Whether the last words of a process that gives up name the error of the disk.
    pub(super) fn names_its_error(&self, ending: &Ending<'_>) -> bool {
        let last_words = self.transcript.last_words(ending.id, ending.end);
        let held_up = self.transcript.held_up(ending.id, ending.end);
        let names_error = || {
            cause::fatal_message(last_words, ending.id, ending.end, held_up, &DISK_ERROR)
                .any(|line| self.names_error(line, ending.place, ending.end.at))
        };
        let has_logged_it = || {
            self.transcript.reports.iter().any(|report| {
                report.process == ending.id
                    && (ending.end.last_second..=ending.end.at).contains(&report.at)
                    && is_deliberate_panic(report)
                    && self.logs_error_with(report, ending)
            })
        };
        names_error() || has_logged_it()
    }

    /// Calls `ask` with each report that neither an expected failure nor a process that `gives_up` accounts for.
    pub(super) fn for_unexcused_reports(
        &'a self,
        gives_up: &dyn Fn(&Ending<'_>) -> bool,
        mut ask: impl FnMut(&'a Report, &ReportFacts<'_>),
    ) {
        let mut refusals = Vec::new();
        for report in &self.transcript.reports {
            let mut next_ends = self.ends_soon_after(report);
            let is_expected =
                next_ends.clone().any(|end| end.id == report.process && end.is_expected_failure());
            let is_refusal = is_deliberate_panic(report)
                && next_ends.clone().any(|ending| {
                    ending.id == report.process
                        && gives_up(ending)
                        && (ending.end.refuses_to_start || self.logs_error_with(report, ending))
                });
            refusals.extend(is_refusal.then_some(report));
            let follows_disk_error =
                next_ends.any(|end| gives_up(end) && (end.is_judged() || end.id == report.process));
            let (programs, text) = (self.programs_of(report), with_place(report));
            let facts = ReportFacts { programs, text: &text, follows_disk_error };
            let is_excused = is_expected
                || is_refusal
                || refusals.iter().any(|refusal| quotes(report, refusal))
                || self.tells_of_bus_error(report)
                || follows_disk_error && self.names_error(&report.line, report.planned, report.at);
            if !is_excused {
                ask(report, &facts);
            }
        }
    }

    fn programs_of(&self, report: &'a Report) -> Vec<&'a str> {
        let started_as = self.summary.process(report.process).map(|start| start.program.as_str());
        [report.program.as_str()].into_iter().chain(started_as).collect()
    }

    /// Whether `line` names an error that a fault of the disk may have given the service at `place` by then.
    fn names_error(&self, line: &str, place: Option<u32>, at: Instant) -> bool {
        let is_recent_bus_error = |&Ending { place: other, end, .. }: &Ending<'_>| {
            other == place
                && end.is_bus_error
                && (end.at..=end.at + GRACE_AFTER_DISK_ERROR).contains(&at)
        };
        names_disk_error(line)
            || names_bus_error(line) && self.endings.iter().any(is_recent_bus_error)
    }

    /// Whether the message of this `panic` has just been logged with an error of the disk, as Go's loggers do before they panic.
    fn logs_error_with(&self, panic: &Report, ending: &Ending<'_>) -> bool {
        let message = panic.line.split_once("panic: ").map_or("", |(_, message)| message.trim());
        let mut words = self.transcript.last_words(ending.id, ending.end).iter();
        !message.is_empty()
            && words.any(|said| {
                said.at <= panic.at && said.text.contains(message) && names_disk_error(&said.text)
            })
    }

    /// Whether `report` is a crash handler's account of a fault's `SIGBUS`, which it may name only in a later line.
    fn tells_of_bus_error(&self, report: &Report) -> bool {
        self.ends_soon_after(report).filter(|ending| ending.end.is_bus_error).any(|ending| {
            let words = self.transcript.last_words(ending.id, ending.end).iter();
            let mut later =
                words.filter(|said| ending.id == report.process && report.at <= said.at);
            names_bus_error(&report.line) || later.any(|said| names_bus_error(&said.text))
        })
    }

    /// The ends in its writer's service among whose last words `report` is.
    fn ends_soon_after(&self, report: &Report) -> impl Iterator<Item = &Ending<'a>> + Clone {
        let later =
            &self.endings[self.endings.partition_point(|ending| ending.end.at < report.at)..];
        let own = later.iter().filter(|ending| ending.place == report.planned);
        own.filter(|ending| ending.end.last_second <= report.at)
    }
}

fn names_disk_error(line: &str) -> bool {
    DISK_ERROR.is_match(line)
}

fn names_bus_error(line: &str) -> bool {
    static NAMES: LazyLock<Regex> = LazyLock::new(|| Regex::new(BUS_ERRORS).expect("valid"));
    NAMES.is_match(line)
}

/// Whether a Go program has called `panic` itself, which is how many of them give up.
fn is_deliberate_panic(report: &Report) -> bool {
    (report.kind.name, report.kind.origin) == ("panic", "Go")
        && report.line.contains("panic: ")
        && !RUNTIME_PANICS.iter().any(|words| report.line.contains(words))
}

/// Whether `report` only passes on the `earlier` one of another program, as a supervisor or a `tee` does.
fn quotes(report: &Report, earlier: &Report) -> bool {
    let (line, quoted) = (report.line.trim(), earlier.line.trim());
    report.planned == earlier.planned
        && report.program != earlier.program
        && report.at <= earlier.at + GRACE_AFTER_DISK_ERROR
        && (line == quoted || line.find(quoted).is_some_and(|start| start > 0))
}

fn with_place(report: &Report) -> String {
    report
        .place
        .as_ref()
        .map_or_else(|| report.line.clone(), |place| format!("{} ({place})", report.line))
}
