//! What a host's processes said: whether one that gave up has named its error, and which reports need an
//! entry of `allow`.
//!
//! Text in a file that `logs` doesn't list excuses nothing. Each question is asked again as if one such file were
//! listed, and if that would change the answer, the failure is undecided and names the file.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex::Regex;
use tidelock_protocol::Instant;
use tidelock_protocol::record::Status;
use tidelock_protocol::world::lifecycle::GRACE_AFTER_DISK_ERROR;
use tidelock_scenario::{Allowance, EndFacts, ReportFacts};
use tidelock_trace::summary::{Command, End, Excuse};

use super::unlisted::Unlisted;
use super::{Conduct, Ending};
use crate::cause;
use crate::transcript::{Report, Said};

/// How C libraries, runtimes and databases name `ENOSPC`, `EIO`, `EROFS` and the short write of a full disk.
const DISK_ERRORS: &str = concat!(
    r"(?i)no space left|(not enough|out of|insufficient) (disk )?space|disk (is )?full|StorageFull",
    r"|short write|input/output error|i/o error|\bE(NOSPC|IO)\b|\b(errno|os error)\W{1,3}(5|28)\b",
    r"|\b(operating system error( number)?|f(data)?sync\(\) returned) (5|28|30)\b",
    r"|read-?only ?file ?system|write a readonly database|\bEROFS\b|\b(errno|os error)\W{1,3}30\b",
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
        self.names_its_error_with(ending, None)
    }

    /// Whether its service was silent for a while after its latest error of the disk, and named that only then. It has
    /// gone on meanwhile, so it may be ending for what it then did with the error.
    pub(super) fn names_its_error_late(&self, ending: &Ending<'_>) -> bool {
        let is_prompt = |&Ending { id, place, end, .. }: &Ending<'_>| {
            let Some(giving_up) = end.giving_up else { return true };
            let due = giving_up.error.at + cause::LAST_MOMENT + self.transcript.held_up(id, end);
            let mut words = self.transcript.last_words(id, end).iter();
            words.any(|said| said.at <= due && self.names_error(&said.text, place, end.at))
        };
        !is_prompt(ending) && !self.descendants_that_gave_up(ending).any(is_prompt)
    }

    /// The unlisted file with an alarm that would leave the error of the disk unnamed, if `logs` listed it.
    pub(super) fn overruling_file(&self, ending: &Ending<'_>) -> Option<&str> {
        let count_alarms = |file| {
            let words = self.transcript.last_words_with(ending.id, ending.end, file);
            words.iter().filter(|said| cause::is_alarm(said, &DISK_ERROR)).count()
        };
        self.transcript.unlisted_files(ending.id, ending.end).find(|&file| {
            count_alarms(Some(file)) > count_alarms(None)
                && !self.names_its_error_with(ending, Some(file))
        })
    }

    /// Whether they would name the error if `logs` listed this `file` too.
    fn names_its_error_with(&self, ending: &Ending<'_>, file: Option<&str>) -> bool {
        let words_of =
            |ending: &Ending<'_>| self.transcript.last_words_with(ending.id, ending.end, file);
        let names_error = |&Ending { id, place, end, .. }: &Ending<'_>, words: &[Said]| {
            let held_up = self.transcript.held_up(id, end);
            cause::fatal_message(words, id, end, held_up, &DISK_ERROR)
                .any(|line| self.names_error(line, place, end.at))
        };
        let words = words_of(ending);
        let has_logged_it = || {
            self.dying_reports(ending, file).any(|report| {
                is_deliberate_panic(report) && self.logs_error_with(report, ending, file)
            })
        };
        // A parent may take its time to shut down, once a child has announced the end.
        let child_has_said_it = || {
            !words
                .iter()
                .any(|said| said.process == ending.id && cause::is_alarm(said, &DISK_ERROR))
                && self.descendants_that_gave_up(ending).any(|child| {
                    let words = words_of(child);
                    cause::announcement(&words, child.id, &DISK_ERROR).is_some()
                        && names_error(child, &words)
                })
        };
        names_error(ending, &words) || has_logged_it() || child_has_said_it()
    }

    /// Those that did so within the grace of an error of the disk, before the end of their `ancestor`.
    fn descendants_that_gave_up(&self, ancestor: &Ending<'_>) -> impl Iterator<Item = &Ending<'a>> {
        let &Ending { id, end: &End { at, .. }, .. } = ancestor;
        let recent =
            self.endings.partition_point(|other| other.end.at + GRACE_AFTER_DISK_ERROR < at);
        let earlier = self.endings[recent..].iter().take_while(move |other| other.end.at <= at);
        earlier.filter(move |other| {
            other.follows_disk_error() && self.transcript.descends_from(other.id, other.end, id)
        })
    }

    /// The reports that a process has made in its last second, if `logs` listed this `file` too.
    pub(super) fn dying_reports(
        &self,
        ending: &Ending<'_>,
        file: Option<&str>,
    ) -> impl Iterator<Item = &Report> {
        let (id, second) = (ending.id, ending.end.last_second..=ending.end.at);
        self.transcript.reports.iter().filter(move |report| {
            report.process == id && second.contains(&report.at) && report.is_said_with(file)
        })
    }

    /// The unlisted files among the last words of an `ending` that fails the run, and whether one would excuse it.
    pub(super) fn unlisted_files(
        &'a self,
        ending: &Ending<'a>,
        gives_up: bool,
        allowances: &[Allowance],
    ) -> Unlisted<'a> {
        let files = Vec::from_iter(self.transcript.unlisted_files(ending.id, ending.end));
        let would_excuse = |&file: &&str| {
            let words = self.transcript.last_words_with(ending.id, ending.end, Some(file));
            let facts = EndFacts {
                last_lines: words.iter().map(|said| said.text.as_str()).collect(),
                has_reported: self.dying_reports(ending, Some(file)).next().is_some(),
                ..self.facts(ending, gives_up)
            };
            allowances.iter().any(|entry| entry.permits_end(&facts, || None))
                || gives_up && self.names_its_error_with(ending, Some(file))
        };
        // A descendant's last words may be in a file that has been silent since.
        let of_descendants = self
            .descendants_that_gave_up(ending)
            .flat_map(|child| self.transcript.unlisted_files(child.id, child.end));
        let candidates = BTreeSet::from_iter(files.iter().copied().chain(of_descendants));
        Unlisted { excusing: candidates.into_iter().find(would_excuse), overruling: None, files }
    }

    /// Calls `ask` with each report that neither an expected failure nor a process that `gives_up` accounts for,
    /// and with the unlisted file whose text would excuse that report, if there is one.
    pub(super) fn for_unexcused_reports(
        &'a self,
        gives_up: &dyn Fn(&Ending<'_>) -> bool,
        mut ask: impl FnMut(&'a Report, &ReportFacts<'_>, Option<&'a str>),
    ) {
        let mut refusals = Vec::<(&Report, Option<&str>)>::new();
        for report in &self.transcript.reports {
            let next_ends = self.ends_soon_after(report);
            let is_expected =
                next_ends.clone().any(|end| end.id == report.process && end.is_expected_failure());
            let is_refusal = |file: Option<&str>| {
                is_deliberate_panic(report)
                    && next_ends.clone().any(|ending| {
                        ending.id == report.process
                            && gives_up(ending)
                            && (ending.refuses_to_start()
                                || self.logs_error_with(report, ending, file))
                    })
            };
            let follows_disk_error = next_ends.clone().any(|end| {
                gives_up(end)
                    && (end.is_judged() && !end.is_collected() || end.id == report.process)
            });
            // A report's own file may account for it. Any other would have to be listed.
            let own = report.unlisted.as_deref();
            let others = next_ends.clone().filter(|end| end.follows_disk_error());
            let others = others.flat_map(|end| self.transcript.unlisted_files(end.id, end.end));
            let others = BTreeSet::from_iter(others);
            let mut files = [own].into_iter().chain(others.iter().copied().map(Some));
            let refused_in = files.clone().find(|&file| is_refusal(file));
            refusals.extend(refused_in.map(|file| (report, file)));
            let quoted = refusals.iter().find(|(refusal, _)| quotes(report, refusal));
            let excusing = refused_in
                .or(quoted.map(|&(_, file)| file))
                .or_else(|| files.find(|&file| self.tells_of_bus_error(report, file)));
            let is_excused = is_expected
                || self.is_of_struck_command(report)
                || excusing.is_some_and(|file| file.is_none() || file == own)
                || follows_disk_error && self.names_error(&report.line, report.planned, report.at);
            if !is_excused {
                let (programs, text) = (self.programs_of(report), with_place(report));
                ask(
                    report,
                    &ReportFacts { programs, text: &text, follows_disk_error },
                    excusing.flatten(),
                );
            }
        }
    }

    /// Whether `report` is among the last words of a command that has given up because of a fault of its own container.
    fn is_of_struck_command(&self, report: &Report) -> bool {
        self.summary.commands.iter().any(|Command { id, end, .. }| {
            report.planned == Some(Command::place_of(*id))
                && end.excuse == Some(Excuse::Fault)
                && matches!(end.status, Status::Exited(_))
                && (end.last_second..=end.at).contains(&report.at)
        })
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
    fn logs_error_with(&self, panic: &Report, ending: &Ending<'_>, file: Option<&str>) -> bool {
        let message = panic.line.split_once("panic: ").map_or("", |(_, message)| message.trim());
        let words = self.transcript.last_words_with(ending.id, ending.end, file);
        !message.is_empty()
            && words.iter().any(|said| {
                said.at <= panic.at && said.text.contains(message) && names_disk_error(&said.text)
            })
    }

    /// Whether `report` is a crash handler's account of a fault's `SIGBUS`, which it may name only in a later line.
    fn tells_of_bus_error(&self, report: &Report, file: Option<&str>) -> bool {
        self.ends_soon_after(report).filter(|ending| ending.end.is_bus_error).any(|ending| {
            let words = self.transcript.last_words_with(ending.id, ending.end, file);
            let mut later =
                words.iter().filter(|said| ending.id == report.process && report.at <= said.at);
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
