//! Judges how a host's processes ended and what they reported. Each end and each report fails the run
//! unless the scenario expects or allows it, a fault did it, or it is the giving up after an error of
//! the disk. Nothing here asks what a program meant.

mod breach;
mod jobs;
mod unlisted;
mod words;

use std::collections::BTreeMap;

use tidelock_protocol::HostId;
use tidelock_protocol::record::Status;
use tidelock_protocol::world::lifecycle::GRACE_AFTER_DISK_ERROR;
use tidelock_protocol::world::{HostPlan, ProcessPlan};
use tidelock_scenario::{Allowance, EndFacts};
use tidelock_trace::summary::{End, Excuse};
use tidelock_trace::{Draft, HostSummary};

use self::breach::{BadEnd, BadReport, Objection};
pub use self::jobs::Jobs;
use crate::controls::SoundDisk;
use crate::findings::Finding;
use crate::service::Service;
use crate::transcript::Transcript;
use crate::{Result, cause};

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
            let objection = match (ending.follows_disk_error(), gives_up(&ending)) {
                (false, _) => Objection::NotAllowed,
                (true, false) => Objection::Unprovoked(
                    unprovoked.as_ref().and_then(|it| it.fatal_line.as_deref()),
                ),
                _ if ending.end.is_bus_error || conduct.names_its_error(&ending) => continue,
                _ if is_permitted(&|entry| entry.permits_end(&facts)) => continue,
                _ if ending.end.sees_no_room || ending.end.refuses_to_start => continue,
                _ => Objection::ErrorUnnamed,
            };
            let unlisted = conduct.unlisted_files(&ending, gives_up(&ending), self.allowances);
            bad_ends.push(BadEnd { ending, facts, last_words, objection, unlisted });
        }

        let mut bad_reports = Vec::new();
        conduct.for_unexcused_reports(&gives_up, |report, facts, excusing_file| {
            if !is_permitted(&|entry| entry.permits_report(facts)) {
                bad_reports.push(BadReport::new(report, facts, excusing_file));
            }
        });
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
        EndFacts {
            programs: [end.program.as_str()]
                .into_iter()
                .chain(started_as)
                .chain(self.heirs_of(ending))
                .collect(),
            status: end.status,
            last_lines: last_words.iter().map(|said| said.text.as_str()).collect(),
            has_reported: self.dying_reports(ending, None).next().is_some(),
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
}
