//! The few facts about a host that a verdict needs, gathered as its records go by.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::notice::{EndReason, Notice};
use tidelock_protocol::record::{Action, Arguments, Counts, Dropped, Event, Record, Status};
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::Strike;
use tidelock_protocol::{HostId, Instant, Span};

/// Of each kind of thing that a guest can cause without end, the first so many are kept.
const MAX_NOTES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostSummary {
    pub counts: Counts,
    /// Those that the scenario started, in the order in which they started.
    pub processes: Vec<Process>,
    /// Their descendants that died of a fault signal, aborted or gave up.
    pub crashes: Vec<(u32, End)>,
    /// The places in the host's plan that a fault keeps from starting.
    pub held_down: BTreeSet<u32>,
    /// What the times of faults count from, if the run decided that.
    pub fault_origin: Option<Instant>,
    /// When a listed fault first lost its one chance to be set off, because faults had not begun.
    pub missed_trigger: Option<Instant>,
    /// When and why the host was told to stop before the stop time.
    pub early_end: Option<(Instant, EndReason)>,
    /// The supervisor's reason for not blaming the process whose end is recorded next.
    excuse: Option<(u32, Excuse)>,
    /// The program of each of their descendants that lives, or that a note here is about.
    programs: BTreeMap<u32, String>,
    pub spinners: Vec<Spinner>,
    pub stop: Option<Stop>,
    /// The places in the host's list of logs that nothing opened for writing.
    pub unopened_logs: BTreeSet<u32>,
    /// Whom it sent packets to.
    pub destinations: BTreeSet<HostId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Process {
    pub id: u32,
    /// The place in the host's plan. A restart gives one place several processes.
    pub planned: u32,
    /// The file name of the program that it started as.
    pub program: String,
    pub started: Instant,
    /// A fault made it start later than it was due.
    pub was_held_down: bool,
    pub is_paused: bool,
    /// When it started, or was last paused or resumed.
    running_since: Instant,
    /// How long it had run when it was last paused.
    ran_before: Span,
    /// When it showed the sign of readiness that the scenario gives it.
    pub ready_at: Option<Instant>,
    pub end: Option<End>,
    /// If it ended by itself, when a fault then ended the daemon that it had left, or the wait for
    /// its next try.
    pub halted_at: Option<Instant>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct End {
    pub at: Instant,
    pub status: Status,
    pub backtrace: String,
    pub excuse: Option<Excuse>,
}

/// Why a process is not blamed for its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excuse {
    Fault,
    /// It has had an error from a fault of the disk.
    GaveUp,
    /// The scenario allows the program to crash.
    Allowed,
    /// Its restart policy starts it again.
    Restart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spinner {
    pub since: Instant,
    pub process: u32,
    pub thread: u32,
    pub number: Option<u16>,
}

/// A named error.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stop {
    pub at: Instant,
    pub name: String,
    pub feature: String,
    pub process: u32,
    pub thread: u32,
    pub number: Option<u16>,
    pub arguments: Arguments,
}

impl Process {
    /// How long it has gone on by `until`, without its pauses.
    pub fn running_time(&self, until: Instant) -> Span {
        let last = if self.is_paused { self.running_since } else { until.max(self.running_since) };
        (self.ran_before + (last - self.running_since)).min(until.max(self.started) - self.started)
    }

    /// `PROGRAM.PID`, as its output files are named.
    pub fn label(&self) -> String {
        format!("{}.{}", self.program, self.id)
    }
}

impl HostSummary {
    #[inline]
    pub fn observe(&mut self, at: Instant, record: &Record<'_>) {
        self.counts.count(record);
        match record {
            Record::Sent(sent) if sent.dropped != Some(Dropped::NoRoute) => {
                self.destinations.insert(sent.destination);
            }
            Record::Event(event) => self.observe_event(at, event),
            _ => {}
        }
    }

    /// The latest of the scenario's processes to have this id.
    pub fn process(&self, id: u32) -> Option<&Process> {
        self.processes.iter().rfind(|process| process.id == id)
    }

    /// `PROGRAM.PID`, or `process.PID` for a descendant that has been forgotten.
    pub fn label(&self, id: u32) -> String {
        let program = self.program_of(id);
        self.process(id).map_or_else(|| format!("{program}.{id}"), Process::label)
    }

    /// The file name of the program that a descendant ran when it crashed.
    pub fn program_of(&self, id: u32) -> &str {
        self.programs.get(&id).map_or("process", String::as_str)
    }

    fn living(&mut self, id: u32) -> Option<&mut Process> {
        self.processes.iter_mut().rfind(|process| process.id == id && process.end.is_none())
    }

    /// A fault ends whatever is left of the latest start at this place in the plan.
    fn halt(&mut self, at: Instant, planned: u32) {
        if let Some(latest) = self.processes.iter_mut().rfind(|it| it.planned == planned)
            && latest
                .end
                .as_ref()
                .is_some_and(|end| !matches!(end.excuse, Some(Excuse::Fault | Excuse::GaveUp)))
        {
            latest.halted_at.get_or_insert(at);
        }
    }

    fn follow(&mut self, at: Instant, planned: u32, id: u32, action: Action) {
        match action {
            Action::HeldDown => _ = self.held_down.insert(planned),
            Action::Paused | Action::Resumed => {
                if let Some(process) = self.processes.iter_mut().rfind(|it| it.planned == planned) {
                    process.ran_before = process.running_time(at);
                    (process.is_paused, process.running_since) = (action == Action::Paused, at);
                }
            }
            Action::EndedByFault | Action::GaveUp => {
                let excuse = if action == Action::GaveUp { Excuse::GaveUp } else { Excuse::Fault };
                self.excuse = Some((id, excuse));
                self.halt(at, planned);
            }
            Action::WillRestart => self.excuse = Some((id, Excuse::Restart)),
            Action::Ready => {
                // The sign may come from a daemon, after the process that was started has ended.
                if let Some(latest) = self.processes.iter_mut().rfind(|it| it.planned == planned) {
                    latest.ready_at.get_or_insert(at);
                }
            }
            Action::CrashAllowed => self.excuse = Some((id, Excuse::Allowed)),
        }
    }

    pub(crate) fn observe_event(&mut self, at: Instant, event: &Event<'_>) {
        match *event {
            Event::ProcessStarted { process: id, planned: Some(planned), program, .. }
                if self.living(id).is_none() =>
            {
                self.processes.push(Process {
                    id,
                    planned,
                    program: file_name(program),
                    started: at,
                    was_held_down: self.held_down.remove(&planned),
                    is_paused: false,
                    running_since: at,
                    ran_before: Span::ZERO,
                    ready_at: None,
                    end: None,
                    halted_at: None,
                });
            }
            Event::ProcessStarted { process: id, program, .. } => {
                self.programs.insert(id, file_name(program));
            }
            Event::ProcessEnded { process: id, status, backtrace } => {
                let excuse = self.excuse.take().filter(|it| it.0 == id).map(|it| it.1);
                let end = End { at, status, backtrace: backtrace.into(), excuse };
                // Crashes that are excused must not crowd out one that isn't.
                let alike = || self.crashes.iter().filter(|it| it.1.excuse == excuse).count();
                // Whatever gives up may turn out to have reported a defect.
                let is_kept =
                    excuse == Some(Excuse::GaveUp) || status.is_crash() && alike() < MAX_NOTES;
                if let Some(process) = self.living(id) {
                    process.end = Some(end);
                } else if is_kept {
                    self.crashes.push((id, end));
                } else if self.stop.is_none() && self.spinners.iter().all(|it| it.process != id) {
                    self.programs.remove(&id);
                }
            }
            Event::Supervised { planned, process, action } => {
                self.follow(at, planned, process, action)
            }
            Event::Struck {
                strike: Strike { fault: HostFault::Restart { process }, .. }, ..
            } => {
                self.halt(at, process);
            }
            Event::PowerCut { .. } => {
                let places = BTreeSet::from_iter(self.processes.iter().map(|it| it.planned));
                places.into_iter().for_each(|planned| self.halt(at, planned));
            }
            Event::NoticeReceived { notice: Notice::BeginFaults { origin }, .. } => {
                self.fault_origin = Some(origin);
            }
            Event::NoticeReceived { notice: Notice::EndRun { at, reason }, .. } => {
                self.early_end = self.early_end.into_iter().chain([(at, reason)]).min();
            }
            Event::TriggerMissed => _ = self.missed_trigger.get_or_insert(at),
            Event::LogUnopened { place } => _ = self.unopened_logs.insert(place),
            Event::Spinning { process, thread, number } => {
                let is_new = self.spinners.iter().all(|known| known.thread != thread);
                if is_new && self.spinners.len() < MAX_NOTES {
                    self.spinners.push(Spinner { since: at, process, thread, number });
                }
            }
            Event::Stopped { name, feature, process, thread, number, arguments }
                if self.stop.is_none() =>
            {
                let (name, feature) = (name.into(), feature.into());
                self.stop = Some(Stop { at, name, feature, process, thread, number, arguments });
            }
            _ => {}
        }
    }
}

fn file_name(program: &str) -> String {
    let name = program.rsplit('/').next().unwrap_or(program);
    name[..name.floor_char_boundary(200)].replace('\0', "")
}
