//! The ends of a host's processes that its contract may have to look at, each with the role of its process.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::Instant;
use tidelock_protocol::record::{DiskHarm, GivingUp, ReadyKind, Stage, Status};
use tidelock_protocol::world::ProcessPlan;
use tidelock_protocol::world::lifecycle::GRACE_AFTER_DISK_ERROR;
use tidelock_scenario::FinalState;
use tidelock_trace::HostSummary;
use tidelock_trace::summary::{Command, Descendant, End, Excuse};

use super::judgement::{self, Doubt, Facts, Judgement, Ruling, Terms};
use super::tries::Tries;
use super::{Contract, background};
use crate::cause;
use crate::service::Service;

/// Once a run's summary has so many lines for what was allowed, further dropped statuses share one.
const MAX_NAMES: usize = 64;

/// The end of a process that no fault has ended.
#[derive(Clone, Copy)]
pub struct Ending<'a> {
    pub id: u32,
    /// The place of its service in the host's plan. A readiness probe has none.
    pub place: Option<u32>,
    pub role: Role<'a>,
    pub end: &'a End,
}

#[derive(Clone, Copy)]
pub enum Role<'a> {
    /// The process that the scenario started, its successor, or the server that it has put in the background.
    Leader {
        planned: &'a ProcessPlan,
        started_as: &'a str,
        /// Its policy starts it again, or would but for a fault or an early end of the run.
        comes_back: bool,
        /// It has exited with 0, and what it leaves may or may not be its server.
        may_have_launched: bool,
    },
    /// The [`judgement`] doesn't clear its failure, or it is a daemon that has crashed.
    Descendant {
        doubt: Option<Doubt>,
        /// Its service has gone down with it, and no start has followed.
        is_final: bool,
        /// A parent has collected its status, and may yet pass that on.
        is_below_script: bool,
    },
    /// The command of an `exec` order, with its path.
    Command(&'a str),
    /// Only a crash or a broken budget is held against it.
    Child,
}

/// By the id and the time of an ending, the other descendants that its status came from or went on to.
pub type Owners<'a> = BTreeMap<(u32, Instant), Vec<&'a Descendant>>;

pub struct Ends<'a> {
    /// In order of time.
    pub endings: Vec<Ending<'a>>,
    pub owners: Owners<'a>,
    /// The failures that pass, but that a summary names.
    pub passed: Vec<Judgement<'a>>,
}

impl<'a> Ends<'a> {
    pub fn of(contract: &Contract<'a>, summary: &'a HostSummary, tries: &Tries) -> Self {
        let places = 0..contract.plan.processes.len() as u32;
        let services = Vec::from_iter(places.map(|place| Service::of(summary, place)));
        let mut endings = leaders(contract, summary, &services);
        let mut known = BTreeSet::from_iter(endings.iter().map(|known| (known.id, known.end.at)));
        let mut add = |process: &'a Descendant, role| {
            let is_new = known.insert((process.id, process.end.at));
            let Descendant { id, planned: place, ref end, .. } = *process;
            endings.extend(is_new.then_some(Ending { id, place, role, end }));
        };
        let role_of = |process: &Descendant, doubt| {
            let service = process.planned.and_then(|place| services.get(place as usize));
            let is_final = !contract.is_interrupted
                && service.is_some_and(|service| service.stays_down_after(process.end.at));
            Role::Descendant { doubt, is_final, is_below_script: process.collection.is_some() }
        };

        let facts = Facts { starts: &summary.processes, descendants: &summary.descendants };
        let terms =
            Terms { planned: &contract.plan.processes, strict_children: contract.strict_children };
        let (mut owners, mut passed) = (Owners::new(), Vec::new());
        for judgement in judgement::judge(facts, terms) {
            let doubt = match judgement.ruling {
                Ruling::Fails => None,
                Ruling::Undecided(doubt) => Some(doubt),
                Ruling::Dropped if tries.has_failed_in_vain(judgement.subject) => {
                    Some(Doubt::NeverSucceeded)
                }
                Ruling::Allowed(_) | Ruling::Dropped => {
                    passed.push(judgement);
                    continue;
                }
            };
            let Judgement { subject, owners: mut others, .. } = judgement;
            add(subject, role_of(subject, doubt));
            others.retain(|other| other.id != subject.id);
            owners.insert((subject.id, subject.end.at), others);
        }
        for process @ Descendant { end, .. } in &summary.descendants {
            let is_left_over = end.circumstances.is_some_and(|facts| facts.stage == Stage::Over);
            if end.status.is_crash() && process.is_daemon() && !is_left_over {
                add(process, role_of(process, None));
            } else if end.status.is_crash() || end.breaks_budget || end.giving_up.is_some() {
                add(process, Role::Child);
            }
        }
        for &Command { id, ref path, ref end } in &summary.commands {
            let place = Some(Command::place_of(id));
            endings.push(Ending { id, place, role: Role::Command(path), end });
        }
        endings.retain(|Ending { end, .. }| {
            end.status != Status::Running && end.excuse != Some(Excuse::Fault)
        });
        endings.sort_by_key(|ending| ending.end.at);
        Self { endings, owners, passed }
    }
}

/// Returns the ends that stand for each start, as far as they have come.
fn leaders<'a>(
    contract: &Contract<'a>,
    summary: &'a HostSummary,
    services: &[Service<'a>],
) -> Vec<Ending<'a>> {
    let mut endings = Vec::new();
    for start in &summary.processes {
        let planned = &contract.plan.processes[start.planned as usize];
        let service = &services[start.planned as usize];
        let is_last = service.starts.last().is_some_and(|&last| std::ptr::eq(last, start));
        let comes_back = planned.lifecycle.restart.is_some()
            && (!is_last || service.is_kept_down() || contract.is_interrupted);
        let mut add = |id, started_as: &'a str, end, may_have_launched| {
            let role = Role::Leader { planned, started_as, comes_back, may_have_launched };
            endings.push(Ending { id, place: Some(start.planned), role, end });
        };
        let is_launch = background::is_launch(start, planned, summary);
        if let Some(end) = &start.end
            && !(is_launch && background::is_proven(start, planned))
        {
            add(start.leader, &start.program, end, is_launch);
        }
        if is_launch && let Some(server) = background::lost_server(start, summary) {
            add(server.id, &server.end.program, &server.end, false);
        }
    }
    endings
}

/// Counts in `uses` what the built-in entries have allowed on `host`, and the statuses that parents have dropped.
pub fn count_passed(passed: &[Judgement<'_>], host: &str, uses: &mut BTreeMap<String, u64>) {
    let dropped = |what| format!("{what}, which its parent collected (see `strict_children`)");
    for Judgement { subject: Descendant { end, .. }, ruling, .. } in passed {
        let mut name = if let Ruling::Allowed(built_in) = ruling {
            built_in.name().into()
        } else {
            let service = cause::service_name(host, &end.program);
            dropped(format!("{service}: {}", FinalState::from(end.status)))
        };
        if *ruling == Ruling::Dropped && uses.len() >= MAX_NAMES && !uses.contains_key(&name) {
            name = dropped("another failure".into());
        }
        *uses.entry(name).or_default() += 1;
    }
}

impl Ending<'_> {
    /// Whether it needs an entry of `allow`, or an error of the disk.
    pub fn is_judged(&self) -> bool {
        match self.role {
            Role::Leader { planned, .. } => {
                let always_restarts = planned.lifecycle.always_restarts();
                let starts_again = self.end.is_restarted || self.follows_disk_error();
                let is_routine =
                    self.end.status == Status::Exited(0) && always_restarts && starts_again;
                !is_routine && !planned.expects(self.end.status)
            }
            Role::Descendant { .. } | Role::Command(_) => true,
            Role::Child => self.end.status.is_crash() || self.end.breaks_budget,
        }
    }

    /// Whether the scenario expects the process to fail like this by itself, and not at its shutdown.
    pub fn is_expected_failure(&self) -> bool {
        let (Role::Leader { planned, .. }, End { at, status, .. }) = (self.role, self.end) else {
            return false;
        };
        planned.expects(*status)
            && (status.is_crash() || matches!(status, Status::Exited(1..)))
            && planned.shutdown.is_none_or(|shutdown| *at < shutdown.at)
    }

    /// Whether it is in question though its parent has collected the status, and has gone on.
    pub fn is_collected(&self) -> bool {
        self.has_never_succeeded()
            || matches!(self.role, Role::Descendant { doubt: Some(Doubt::Collected), .. })
    }

    pub fn has_never_succeeded(&self) -> bool {
        matches!(self.role, Role::Descendant { doubt: Some(Doubt::NeverSucceeded), .. })
    }

    pub fn follows_disk_error(&self) -> bool {
        self.end.excuse == Some(Excuse::GaveUp)
    }

    /// Whether it gives up for a full disk, before any call of its start has failed.
    pub fn sees_no_room(&self) -> bool {
        self.prompt_exit().is_some_and(|giving_up| giving_up.error.harm == DiskHarm::SawNoRoom)
    }

    /// Whether it gives up before it has served anybody, and only reads of its start have failed.
    pub fn refuses_to_start(&self) -> bool {
        let Some(GivingUp { error, ready, is_ready, has_sent }) = self.prompt_exit() else {
            return false;
        };
        let is_new = error.is_early && !has_sent;
        error.harm == DiskHarm::FailedRead
            && match ready {
                ReadyKind::Started => is_new,
                ReadyKind::Finished => false,
                // Many servers listen before they load their data.
                ReadyKind::Port => is_new || !is_ready,
                ReadyKind::Other => !is_ready,
            }
    }

    /// How it gives up, if it exits during the fault or within a second. Otherwise it has gone on with a disk that works.
    fn prompt_exit(&self) -> Option<GivingUp> {
        let End { at, last_second, status, giving_up, .. } = *self.end;
        giving_up.filter(|GivingUp { error, .. }| {
            matches!(status, Status::Exited(_))
                && (at <= error.fault_ends || last_second <= error.at)
        })
    }

    /// Whether the `other`, which is of a control, is the same end.
    pub fn is_like(&self, other: &Ending<'_>) -> bool {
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
