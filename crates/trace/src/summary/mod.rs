//! The few facts about a host that a verdict needs, gathered as its records go by.

mod ends;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::ops::Range;

use tidelock_protocol::counted::{Onset, UNFINISHED_COMPUTATION};
use tidelock_protocol::notice::{EndReason, Notice};
use tidelock_protocol::record::{
    Action, Arguments, Circumstances, Counts, Dropped, Event, HISTORY_PREFIX, Record, State,
};
use tidelock_protocol::world::container::{ProbeRole, SharedUse};
use tidelock_protocol::world::strike::Strike;
use tidelock_protocol::world::{HostFault, MetChange};
use tidelock_protocol::{HostId, Instant};

pub use self::ends::{Command, Descendant, End, Installed, ParentEnd};

/// Of each kind of thing that a guest can cause without end, the first so many are kept.
const MAX_NOTES: usize = 16;
const UNKNOWN_PROGRAM: &str = "process";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostSummary {
    pub counts: Counts,
    /// Those that the scenario started, in the order in which they started.
    pub processes: Vec<Process>,
    /// Their descendants that failed, crashed, gave up or were main processes, in the order of their ends.
    pub descendants: Vec<Descendant>,
    /// The commands of `exec` orders that have failed, in the order of their ends.
    pub commands: Vec<Command>,
    /// The paths of those that are running, by their ids.
    running_commands: BTreeMap<u32, String>,
    /// For each place in the host's plan, the states that its service entered, and when.
    pub states: BTreeMap<u32, Vec<(Instant, State)>>,
    /// When faults were in force, but for those whose effect `states` shows. In order, and merged.
    pub faults_in_force: Vec<Range<Instant>>,
    /// When churn had it away. The last may end never.
    pub absences: Vec<Range<Instant>>,
    /// Its strikes. Of each kind of delay, which may strike at every call, only the first is here.
    pub strikes: Vec<(Instant, Strike)>,
    /// When each fault that needs a target first met one.
    pub faults_on_target: Vec<(Instant, HostFault)>,
    /// The faults in links' timelines that its packets have met.
    pub met_changes: Vec<MetChange>,
    /// What the times of faults count from, if the run decided that.
    pub fault_origin: Option<Instant>,
    /// When a listed fault first lost its one chance to be set off, because faults had not begun.
    pub missed_trigger: Option<Instant>,
    /// When and why the host was told to stop before the stop time.
    pub early_end: Option<(Instant, EndReason)>,
    /// What the supervisor has said of the end that is recorded next.
    remarks: Vec<(u32, Action)>,
    /// The same for its circumstances, and for the file that it runs.
    next_end: Option<(u32, Circumstances, Option<Installed>)>,
    /// By id, the places in `descendants` of those that nobody has collected.
    uncollected: BTreeMap<u32, usize>,
    /// The ids of the parents of those, while they live, and their own.
    waiting_parents: BTreeSet<(u32, u32)>,
    /// The processes that live, or that a note here is about.
    members: BTreeMap<u32, Member>,
    /// Whether it has recorded lines that may be reports.
    pub has_reports: bool,
    /// If not, its records need no reading for a history of operations.
    pub may_have_history: bool,
    pub spinners: Vec<Spinner>,
    pub counted: Option<Counted>,
    pub needs_first_stores: bool,
    pub stop: Option<Stop>,
    /// A thread that was still computing at the end. That has cut nothing short.
    pub unfinished: Option<Stop>,
    /// The places in the host's list of logs that nothing opened for writing.
    pub unopened_logs: BTreeSet<u32>,
    /// The programs that may have left lines in a buffer that could not be read.
    pub holding_programs: BTreeSet<String>,
    /// Each has its time, the place of a shared file in the host's plan, and a path in that.
    pub shared_uses: Vec<(Instant, u32, Vec<u8>, SharedUse)>,
    /// When its disk first had no room.
    pub disk_filled: Option<Instant>,
    /// For each container's place and probe: when that passed or failed, and whether it passed.
    pub probes: BTreeMap<(u32, ProbeRole), Vec<(Instant, bool)>>,
    /// Whom it sent packets to.
    pub destinations: BTreeSet<HostId>,
}

/// Why a host with `execution: auto` came to be counted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counted {
    pub onset: Onset,
    /// The label of the process that had computed for too long, and its innermost frames.
    pub who: String,
    pub backtrace: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Process {
    pub id: u32,
    /// The same, unless it has handed over to a successor. `end` is that of this process.
    pub leader: u32,
    /// The place in the host's plan. A restart gives one place several processes.
    pub planned: u32,
    /// The file name of the program that it started as.
    pub program: String,
    pub started: Instant,
    /// When it showed the sign of readiness that the scenario gives it.
    pub ready_at: Option<Instant>,
    /// That sign may be a copy of an old one, which somebody had read from a file.
    pub may_repeat_sign: bool,
    /// It was to run on, but exited with 0 and left daemons of which one was or could become its server.
    pub may_be_launcher: bool,
    pub main: Option<MainProcess>,
    pub end: Option<End>,
}

/// The latest descendant to [become the main process](Action::BecomesMain) of a start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MainProcess {
    pub id: u32,
    pub since: Instant,
    /// Its place in [`HostSummary::descendants`]. It has none if it lasted until a power cut or the end of the run.
    pub descendant: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Member {
    /// The path of the program that it runs.
    path: String,
    planned: Option<u32>,
    parent: u32,
    is_fork: bool,
    /// It is noted only if a fault was its cause.
    parent_end: Option<ParentEnd>,
}

/// What the supervisor knows in defence of a process that ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excuse {
    Fault,
    /// It exits or aborts soon after an error from a fault of the disk.
    GaveUp,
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
        let program =
            file_name(self.members.get(&id).map_or(UNKNOWN_PROGRAM, |member| &member.path));
        self.process(id).map_or_else(|| format!("{program}.{id}"), Process::label)
    }

    fn living(&mut self, id: u32) -> Option<&mut Process> {
        self.processes.iter_mut().rfind(|process| process.leader == id && process.end.is_none())
    }

    fn follow(&mut self, at: Instant, planned: u32, id: u32, action: Action) {
        let latest = self.processes.iter_mut().rfind(|it| it.planned == planned);
        match action {
            Action::Enters(state) => self.states.entry(planned).or_default().push((at, state)),
            // The sign may come from a daemon, after the process that was started has ended.
            Action::ShowsSign => {
                latest.into_iter().for_each(|it| _ = it.ready_at.get_or_insert(at))
            }
            Action::MayRepeatSign => latest.into_iter().for_each(|it| it.may_repeat_sign = true),
            Action::PassesProbe(role) | Action::FailsProbe(role) => {
                let has_passed = matches!(action, Action::PassesProbe(_));
                self.probes.entry((planned, role)).or_default().push((at, has_passed));
            }
            Action::TakesOver => latest.into_iter().for_each(|it| it.leader = id),
            Action::MayBeLauncher => latest.into_iter().for_each(|it| it.may_be_launcher = true),
            Action::BecomesMain => {
                if let Some(start) = latest {
                    start.main = Some(MainProcess { id, since: at, descendant: None });
                }
            }
            Action::Collects(child) => {
                self.waiting_parents.remove(&(id, child));
                if let Some(place) = self.uncollected.remove(&child) {
                    self.descendants[place].collection = Some((id, at));
                }
            }
            Action::EndedByFault
            | Action::GaveUp
            | Action::HasMet(_)
            | Action::WillRestart
            | Action::BreaksBudget
            | Action::MayFitBudget
            | Action::LastSecondBegan(_) => {
                self.remarks.push((id, action));
            }
            Action::Executes => {
                if let Some(member) = self.members.get_mut(&id) {
                    member.planned = Some(Command::place_of(id));
                    self.running_commands.insert(id, member.path.clone());
                }
            }
            Action::LeavesDaemons(_) => {}
        }
    }

    fn note_start(&mut self, at: Instant, id: u32, parent: u32, planned: Option<u32>, path: &str) {
        self.uncollected.remove(&id);
        if let Some(planned) = planned.filter(|_| self.living(id).is_none()) {
            self.processes.push(Process {
                id,
                planned,
                program: file_name(path),
                started: at,
                leader: id,
                ready_at: None,
                may_repeat_sign: false,
                may_be_launcher: false,
                main: None,
                end: None,
            });
        }
        let inherited = || self.members.get(&parent).or(self.members.get(&id))?.planned;
        let planned = planned.or_else(inherited);
        let before_exec = self.members.get(&id).and_then(|member| member.parent_end);
        let is_fork = !self.members.contains_key(&id);
        let member =
            Member { path: path.into(), planned, parent, is_fork, parent_end: before_exec };
        self.members.insert(id, member);
    }

    /// The last moment of a `strike` that began `at` that time. A heal may have ended it early.
    pub fn last_moment_of(&self, at: Instant, strike: Strike) -> Instant {
        let own_end = strike.lasts.map_or(Instant::NEVER, |lasts| at + lasts);
        let later = &self.strikes[self.strikes.partition_point(|&(when, _)| when < at)..];
        let own = later.iter().take_while(|it| it.0 == at).position(|it| it.1 == strike);
        let mut meanwhile = later.iter().enumerate().take_while(|(_, it)| it.0 < own_end);
        let heal = meanwhile.find(|&(place, &(when, other))| {
            other.fault.heals() && (at < when || own.is_some_and(|own| own < place))
        });
        heal.map_or(own_end, |(_, &(when, _))| when)
    }

    fn note_strike(&mut self, at: Instant, strike: Strike) {
        use HostFault::{HoldIn, HoldOut, ShortRead, ShortWrite, Stall, Starve};
        let is_delay = matches!(
            strike.fault,
            HoldIn | HoldOut { .. } | ShortRead { .. } | ShortWrite { .. } | Stall | Starve
        );
        let is_alike = |(_, known): &(Instant, Strike)| {
            discriminant(&known.fault) == discriminant(&strike.fault)
        };
        if !(is_delay && self.strikes.iter().any(is_alike)) {
            self.strikes.push((at, strike));
        }
        if let Some(last) = self.faults_in_force.last_mut().filter(|_| strike.fault.heals()) {
            last.end = last.end.min(at);
        }
        let Some(end) = in_force_until(at, strike) else { return };
        match self.faults_in_force.last_mut().filter(|last| at <= last.end) {
            Some(last) => last.end = last.end.max(end),
            None => self.faults_in_force.push(at..end),
        }
    }

    pub(crate) fn observe_event(&mut self, at: Instant, event: &Event<'_>) {
        match *event {
            Event::ProcessStarted { process, parent, planned, program } => {
                self.note_start(at, process, parent, planned, program);
            }
            Event::ProcessEnded { process, status, backtrace } => {
                self.note_end(at, process, status, backtrace);
            }
            Event::Ending { process, circumstances, input, names } => {
                let (path, names) = (String::new(), names.map(String::from));
                let installed =
                    (!input.is_empty()).then(|| Installed { input: input.into(), path, names });
                self.next_end = Some((process, circumstances, installed));
            }
            Event::Supervised { planned, process, action } => {
                self.follow(at, planned, process, action)
            }
            Event::NoticeReceived { notice: Notice::BeginFaults { origin }, .. } => {
                self.fault_origin = Some(origin);
            }
            Event::NoticeReceived { notice: Notice::EndRun { at, reason }, .. } => {
                self.early_end = self.early_end.into_iter().chain([(at, reason)]).min();
            }
            Event::Counted { process, thread, work, backtrace } => {
                let (onset, who) = (Onset { at, thread, work }, self.label(process));
                self.counted = Some(Counted { onset, who, backtrace: backtrace.into() });
            }
            Event::Struck { strike, .. } => self.note_strike(at, strike),
            Event::TargetFound { fault } => self.faults_on_target.push((at, fault)),
            Event::LinkFaultMet { change } => self.met_changes.push(change),
            Event::Output { bytes, .. } if !self.may_have_history => {
                let is_cut_in_prefix =
                    (1..HISTORY_PREFIX.len()).any(|cut| bytes.ends_with(&HISTORY_PREFIX[..cut]));
                self.may_have_history =
                    is_cut_in_prefix || memchr::memmem::find(bytes, HISTORY_PREFIX).is_some();
            }
            Event::PipedHistory { .. } | Event::StrayHistory { .. } => self.may_have_history = true,
            Event::Passage { .. } => self.has_reports = true,
            Event::NeedsFirstStores => self.needs_first_stores = true,
            Event::DiskFilled => _ = self.disk_filled.get_or_insert(at),
            Event::Leaves { .. } => self.absences.push(at..Instant::NEVER),
            Event::Returns { .. } if let Some(absence) = self.absences.last_mut() => {
                absence.end = at
            }
            Event::TriggerMissed => _ = self.missed_trigger.get_or_insert(at),
            Event::Shared { place, path, usage } => {
                self.shared_uses.push((at, place, path.into(), usage))
            }
            Event::LogUnopened { place } => _ = self.unopened_logs.insert(place),
            Event::MayHoldOutput { program, .. } => {
                _ = self.holding_programs.insert(program.into())
            }
            Event::Spinning { process, thread, number } => {
                let is_new = self.spinners.iter().all(|known| known.thread != thread);
                if is_new && self.spinners.len() < MAX_NOTES {
                    self.spinners.push(Spinner { since: at, process, thread, number });
                }
            }
            Event::Stopped { name, feature, process, thread, number, arguments } => {
                let first = if name == UNFINISHED_COMPUTATION {
                    &mut self.unfinished
                } else {
                    &mut self.stop
                };
                let (name, feature) = (name.into(), feature.into());
                first.get_or_insert(Stop { at, name, feature, process, thread, number, arguments });
            }
            _ => {}
        }
    }
}

/// Returns when a strike that began `at` that time ends, unless it takes no time or services' states show its effect.
pub fn in_force_until(at: Instant, Strike { fault, lasts, .. }: Strike) -> Option<Instant> {
    match fault {
        HostFault::Kill { .. } | HostFault::Restart { .. } | HostFault::Sync => None,
        HostFault::ShortRead { .. } | HostFault::ShortWrite { .. } => None,
        HostFault::GracefulRestart { .. } | HostFault::OomKill { .. } => None,
        HostFault::MemoryLimit { .. } | HostFault::Heal | HostFault::Quiet => None,
        HostFault::Upgrade { .. } | HostFault::Rollout { .. } | HostFault::Survey { .. } => None,
        HostFault::SkewChoices { .. } => None,
        HostFault::Reset { .. } | HostFault::Damage { .. } | HostFault::Evict => Some(at),
        HostFault::Roam { gap, .. } => Some(at + gap),
        _ => Some(lasts.map_or(Instant::NEVER, |lasts| at + lasts)),
    }
}

fn file_name(program: &str) -> String {
    let name = program.rsplit('/').next().unwrap_or(program);
    name[..name.floor_char_boundary(200)].replace('\0', "")
}
