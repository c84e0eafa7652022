//! Judges how a host's processes ended and what they reported. Each end and each report fails the run
//! unless the scenario expects or allows it, a fault did it, or it is the giving up after an error of
//! the disk. Nothing here asks what a program meant.

mod breach;
mod jobs;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use regex::Regex;
use tidelock_protocol::record::Status;
use tidelock_protocol::world::lifecycle::GRACE_AFTER_DISK_ERROR;
use tidelock_protocol::world::{HostPlan, ProcessPlan};
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{Allowance, EndFacts, ReportFacts};
use tidelock_trace::summary::{End, Excuse};
use tidelock_trace::{Draft, HostSummary};

use self::breach::{BadEnd, BadReport, Objection};
pub use self::jobs::Jobs;
use crate::controls::SoundDisk;
use crate::findings::Finding;
use crate::service::Service;
use crate::transcript::{Report, Transcript};
use crate::{Result, cause};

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

/// The terms that a host is held to.
pub struct Contract<'a> {
    pub host: HostId,
    pub plan: &'a HostPlan,
    pub allowances: &'a [Allowance],
    /// The run was cut short, so nobody is blamed for a restart that was still to come.
    pub is_interrupted: bool,
    pub jobs: Jobs,
}

/// The end of a process that no fault has ended.
#[derive(Clone, Copy)]
struct Ending<'a> {
    id: u32,
    /// The place of its service in the host's plan. A readiness probe has none.
    place: Option<u32>,
    role: Role<'a>,
    end: &'a End,
}

#[derive(Clone, Copy)]
enum Role<'a> {
    /// The process that the scenario started, or its successor.
    Leader {
        planned: &'a ProcessPlan,
        started_as: &'a str,
        /// Its policy starts it again, or would but for a fault or an early end of the run.
        comes_back: bool,
    },
    /// It has outlived its parent, or that has exited without waiting for it.
    Daemon {
        /// Its service has gone down with it, and no start has followed.
        is_final: bool,
    },
    /// Its exit status is its parent's business.
    Child,
}

/// An end that followed an error of the disk, but comes without that too.
struct Unprovoked<'a> {
    id: u32,
    end: &'a End,
    /// That of the control.
    fatal_line: Option<String>,
}

/// What a host did in one run.
struct Conduct<'a> {
    summary: &'a HostSummary,
    /// In order of time.
    endings: Vec<Ending<'a>>,
    transcript: Transcript,
}

impl Contract<'_> {
    /// Returns the breaches, and adds to `uses` what each allowance has permitted.
    pub fn judge(
        &self,
        draft: &Draft,
        sound_disk: &mut SoundDisk<'_>,
        uses: &mut BTreeMap<String, u64>,
    ) -> Result<Vec<Finding>> {
        let conduct = self.conduct(draft)?;
        let mut is_permitted = |permits: &dyn Fn(&Allowance) -> bool| {
            let first = self.allowances.iter().find(|allowance| permits(allowance));
            first.inspect(|first| *uses.entry(first.name.clone()).or_default() += 1).is_some()
        };
        let mut open = Vec::from_iter(conduct.endings.iter().copied().filter(Ending::is_judged));
        open.retain(|ending| {
            !is_permitted(&|entry| entry.permits_end(&conduct.facts(ending, false)))
        });
        open.retain(|ending| !self.jobs.excuse(ending));
        let unprovoked = self.first_unprovoked(&conduct, &open, sound_disk)?;
        let gives_up = |ending: &Ending<'_>| {
            let is_it = |it: &Unprovoked<'_>| (it.id, it.end) == (ending.id, ending.end);
            ending.follows_disk_error() && !unprovoked.as_ref().is_some_and(is_it)
        };

        let mut bad_ends = Vec::new();
        for ending in open {
            let facts = conduct.facts(&ending, gives_up(&ending));
            let last_words = conduct.transcript.last_words(ending.id, ending.end);
            let held_up = conduct.transcript.held_up(ending.id, ending.end);
            let names_error = || {
                cause::fatal_message(last_words, ending.id, ending.end, held_up, &DISK_ERROR)
                    .any(|line| conduct.names_error(line, ending.place, ending.end.at))
            };
            let has_logged_it = || {
                conduct.transcript.reports.iter().any(|report| {
                    report.process == ending.id
                        && (ending.end.last_second..=ending.end.at).contains(&report.at)
                        && is_deliberate_panic(report)
                        && conduct.logs_error_with(report, &ending)
                })
            };
            let objection = match (ending.follows_disk_error(), gives_up(&ending)) {
                (false, _) => Objection::NotAllowed,
                (true, false) => Objection::Unprovoked(
                    unprovoked.as_ref().and_then(|it| it.fatal_line.as_deref()),
                ),
                _ if ending.end.is_bus_error || names_error() || has_logged_it() => continue,
                _ if is_permitted(&|entry| entry.permits_end(&facts)) => continue,
                _ if ending.end.sees_no_room || ending.end.refuses_to_start => continue,
                _ => Objection::ErrorUnnamed,
            };
            bad_ends.push(BadEnd { ending, facts, last_words, objection });
        }

        let (mut bad_reports, mut refusals) = (Vec::new(), Vec::new());
        for report in &conduct.transcript.reports {
            let mut next_ends = conduct.ends_soon_after(report);
            let is_expected =
                next_ends.clone().any(|end| end.id == report.process && end.is_expected_failure());
            let is_refusal = is_deliberate_panic(report)
                && next_ends.clone().any(|ending| {
                    ending.id == report.process
                        && gives_up(ending)
                        && (ending.end.refuses_to_start || conduct.logs_error_with(report, ending))
                });
            refusals.extend(is_refusal.then_some(report));
            let follows_disk_error =
                next_ends.any(|end| gives_up(end) && (end.is_judged() || end.id == report.process));
            let (programs, text) = (conduct.programs_of(report), with_place(report));
            let facts = ReportFacts { programs, text: &text, follows_disk_error };
            let is_excused = is_expected
                || is_refusal
                || refusals.iter().any(|refusal| quotes(report, refusal))
                || conduct.tells_of_bus_error(report)
                || follows_disk_error
                    && conduct.names_error(&report.line, report.planned, report.at);
            if !is_excused && !is_permitted(&|entry| entry.permits_report(&facts)) {
                bad_reports.push(BadReport::new(report, &facts));
            }
        }
        Ok(breach::describe(self, bad_ends, bad_reports))
    }

    fn conduct<'a>(&'a self, draft: &'a Draft) -> Result<Conduct<'a>> {
        let summary = &draft.hosts[self.host.index()];
        let places = 0..self.plan.processes.len() as u32;
        let services = Vec::from_iter(places.map(|place| Service::of(summary, place)));
        let leaders = summary.processes.iter().filter_map(|start| {
            let planned = &self.plan.processes[start.planned as usize];
            let service = &services[start.planned as usize];
            let is_last = service.starts.last().is_some_and(|&last| std::ptr::eq(last, start));
            let comes_back = planned.lifecycle.restart.is_some()
                && (!is_last || service.is_kept_down() || self.is_interrupted);
            let role = Role::Leader { planned, started_as: &start.program, comes_back };
            Some(Ending {
                id: start.leader,
                place: Some(start.planned),
                role,
                end: start.end.as_ref()?,
            })
        });
        let descendants = summary.descendants.iter().map(|process| {
            let service = process.planned.and_then(|place| services.get(place as usize));
            let is_final = !self.is_interrupted
                && service.is_some_and(|service| service.stays_down_after(process.end.at));
            let role = if process.is_daemon { Role::Daemon { is_final } } else { Role::Child };
            Ending { id: process.id, place: process.planned, role, end: &process.end }
        });
        let mut endings =
            Vec::from_iter(leaders.chain(descendants).filter(|Ending { end, .. }| {
                end.status != Status::Running && end.excuse != Some(Excuse::Fault)
            }));
        endings.sort_by_key(|ending| ending.end.at);
        let daemons = summary.descendants.iter().filter(|process| process.is_daemon);
        let daemons = daemons.map(|daemon| (daemon.end.at, daemon.id));
        // That takes a pass over the host's records, which most hosts are spared.
        let transcript = match summary.has_reports || endings.iter().any(Ending::is_judged) {
            true => Transcript::read(
                draft.streams()?.records(self.host, &self.plan.name),
                daemons.collect(),
            )?,
            false => Transcript::default(),
        };
        Ok(Conduct { summary, endings, transcript })
    }

    /// The first of the `open` ends that followed an error of the disk, but comes without that too.
    /// One is enough to fail the run, so no control is spent on the rest.
    fn first_unprovoked<'a>(
        &self,
        conduct: &Conduct<'_>,
        open: &[Ending<'a>],
        sound_disk: &mut SoundDisk<'_>,
    ) -> Result<Option<Unprovoked<'a>>> {
        let in_doubt = Vec::from_iter(open.iter().filter(|ending| ending.follows_disk_error()));
        let times = Vec::from_iter(in_doubt.iter().map(|ending| ending.end.at));
        let mut waiting = &in_doubt[..];
        while !waiting.is_empty() {
            let times = &times[times.len() - waiting.len()..];
            let (control, answered) = sound_disk.run(self.host, conduct.summary, times)?;
            let otherwise = self.conduct(&control)?;
            let failed = Vec::from_iter(otherwise.endings.iter().filter(|other| {
                let permits = |entry: &Allowance| entry.permits_end(&otherwise.facts(other, false));
                other.is_judged() && !self.allowances.iter().any(permits)
            }));
            let (asked, rest) = waiting.split_at(answered);
            for ending in asked {
                if let Some(&&Ending { id, end, .. }) =
                    failed.iter().find(|other| ending.is_like(other))
                {
                    let fatal_line =
                        cause::fatal_line(otherwise.transcript.last_words(id, end), id, end)
                            .map(String::from);
                    return Ok(Some(Unprovoked { id: ending.id, end: ending.end, fatal_line }));
                }
            }
            waiting = rest;
        }
        Ok(None)
    }
}

impl Ending<'_> {
    /// Whether it needs an entry of `allow`, or an error of the disk.
    fn is_judged(&self) -> bool {
        match self.role {
            Role::Leader { planned, .. } => {
                let always_restarts = planned.lifecycle.always_restarts();
                let starts_again = self.end.is_restarted || self.follows_disk_error();
                let is_routine =
                    self.end.status == Status::Exited(0) && always_restarts && starts_again;
                !is_routine && !planned.expects(self.end.status)
            }
            Role::Daemon { .. } => true,
            Role::Child => self.end.status.is_crash() || self.end.breaks_budget,
        }
    }

    /// Whether the scenario expects the process to fail like this by itself, and not at its shutdown.
    fn is_expected_failure(&self) -> bool {
        let (Role::Leader { planned, .. }, End { at, status, .. }) = (self.role, self.end) else {
            return false;
        };
        planned.expects(*status)
            && (status.is_crash() || matches!(status, Status::Exited(1..)))
            && planned.shutdown.is_none_or(|shutdown| *at < shutdown.at)
    }

    fn follows_disk_error(&self) -> bool {
        self.end.excuse == Some(Excuse::GaveUp)
    }

    /// Whether the `other`, which is of a control, is the same end.
    fn is_like(&self, other: &Ending<'_>) -> bool {
        let (ours, theirs) = (self.end, other.end);
        let are_leaders =
            [self.role, other.role].iter().all(|role| matches!(role, Role::Leader { .. }));
        (self.place, ours.status) == (other.place, theirs.status)
            && (are_leaders || ours.program == theirs.program)
            && !other.follows_disk_error()
            && ours.at <= theirs.at + GRACE_AFTER_DISK_ERROR
            && theirs.at < ours.at + GRACE_AFTER_DISK_ERROR
    }
}

impl<'a> Conduct<'a> {
    fn facts(&'a self, ending: &Ending<'a>, follows_disk_error: bool) -> EndFacts<'a> {
        let &Ending { id, role, end, .. } = ending;
        let started_as =
            if let Role::Leader { started_as, .. } = role { Some(started_as) } else { None };
        let last_words = self.transcript.last_words(id, end);
        let mut reports = self.transcript.reports.iter();
        EndFacts {
            programs: [end.program.as_str()]
                .into_iter()
                .chain(started_as)
                .chain(self.heirs_of(ending))
                .collect(),
            status: end.status,
            last_lines: last_words.iter().map(|said| said.text.as_str()).collect(),
            has_reported: reports.any(|report| {
                report.process == id && (end.last_second..=end.at).contains(&report.at)
            }),
            is_final_state: matches!(
                role,
                Role::Leader { comes_back: false, .. } | Role::Daemon { is_final: true }
            ),
            follows_disk_error,
        }
    }

    /// The names of the script that has passed the status of this server on as that of their start.
    fn heirs_of(&self, ending: &Ending<'_>) -> Vec<&'a str> {
        let &End { at, status, .. } = ending.end;
        let mut descendants = self.summary.descendants.iter();
        if !descendants.any(|it| it.is_below_script && (it.id, it.end.at) == (ending.id, at)) {
            return Vec::new();
        }
        let mut starts = self.summary.processes.iter();
        let own = starts.rfind(|start| Some(start.planned) == ending.place && start.started < at);
        match own.and_then(|start| Some((start, start.end.as_ref()?))) {
            Some((start, end)) if at <= end.at && status == end.status => {
                vec![&start.program, &end.program]
            }
            _ => Vec::new(),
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
