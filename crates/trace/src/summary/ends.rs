//! The ends of a host's processes, each put together from the records that come with it.

use tidelock_protocol::Instant;
use tidelock_protocol::record::{Action, Circumstances, GivingUp, Status};
use tidelock_protocol::world::lifecycle::LAST_WORDS_SPAN;

use super::{Excuse, HostSummary, Member, UNKNOWN_PROGRAM, file_name};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct End {
    pub at: Instant,
    /// When its last second began. Time in which a fault held its service up doesn't count towards that.
    pub last_second: Instant,
    pub status: Status,
    /// The file name of the program that the process ran last.
    pub program: String,
    pub backtrace: String,
    pub excuse: Option<Excuse>,
    /// Its restart policy starts it again.
    pub is_restarted: bool,
    /// It is killed for breaking a lasting limit on its memory.
    pub breaks_budget: bool,
    /// The pages that it is known to have touched are within that limit.
    pub may_fit_budget: bool,
    pub giving_up: Option<GivingUp>,
    /// A failure of a service's process has them, and any end of a main process. Old formats have none.
    pub circumstances: Option<Circumstances>,
    /// It gives up by the `SIGBUS` that a fault of the disk has raised, in it or in a descendant.
    pub is_bus_error: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Descendant {
    pub id: u32,
    /// The place of its service in the host's plan. A readiness probe has none.
    pub planned: Option<u32>,
    /// The place in [`HostSummary::processes`] of its start.
    pub start: Option<usize>,
    pub installed: Option<Installed>,
    /// It has called no `exec` since it was forked.
    pub is_fork: bool,
    /// The process that waited for it, and when.
    pub collection: Option<(u32, Instant)>,
    /// The end of a parent that had not collected it by then, or that a fault had ended before it.
    pub parent_end: Option<ParentEnd>,
    pub end: End,
}

/// The command of an `exec` order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    pub id: u32,
    /// As it was ordered.
    pub path: String,
    pub end: End,
}

impl Command {
    /// Returns a number that stands for the command with this `id` and its descendants, as a place in the plan does for a service.
    pub fn place_of(id: u32) -> u32 {
        id | 1 << 31
    }
}

/// A program whose file no guest has made or changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Installed {
    /// The path of the input, which no link or bind changes.
    pub input: String,
    /// The path by which it was started.
    pub path: String,
    /// The file names of its first two arguments.
    pub names: [String; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParentEnd {
    pub at: Instant,
    pub last_second: Instant,
    pub status: Status,
    pub is_by_fault: bool,
    /// It came before the child's.
    pub is_earlier: bool,
}

impl Descendant {
    /// Whether it had outlived its parent.
    pub fn is_daemon(&self) -> bool {
        self.end.circumstances.is_some_and(|circumstances| circumstances.parent == 1)
    }
}

impl HostSummary {
    pub(super) fn note_end(&mut self, at: Instant, id: u32, status: Status, backtrace: &str) {
        let is_noted = self.stop.is_some()
            || self.unfinished.is_some()
            || self.spinners.iter().any(|known| known.process == id);
        let member =
            if is_noted { self.members.get(&id).cloned() } else { self.members.remove(&id) };
        let Member { path, planned, is_fork, parent_end, .. } =
            member.unwrap_or_else(|| Member { path: UNKNOWN_PROGRAM.into(), ..Member::default() });
        let start = self
            .processes
            .iter()
            .rposition(|start| Some(start.planned) == planned || start.leader == id);
        let mut end = self.take_end(at, id, status, backtrace, file_name(&path));
        // What an earlier start of its service said is no reason for this end.
        end.last_second =
            end.last_second.max(start.map_or(Instant::ZERO, |at| self.processes[at].started));
        let mut installed = None;
        if let Some((_, circumstances, file)) = self.next_end.take_if(|next| next.0 == id) {
            end.circumstances = Some(circumstances);
            installed = file.map(|file| Installed { path, ..file });
        }
        self.tell_children(id, &end);
        if let Some(process) = self.living(id) {
            process.end = Some(end);
        } else if let Some(path) = self.running_commands.remove(&id) {
            let has_failed = !matches!(status, Status::Exited(0) | Status::Running);
            self.commands.extend(has_failed.then_some(Command { id, path, end }));
        } else if end.circumstances.is_some()
            || status.is_crash()
            || end.excuse == Some(Excuse::GaveUp)
        {
            self.add_descendant(Descendant {
                id,
                planned,
                start,
                installed,
                is_fork,
                collection: None,
                parent_end,
                end,
            });
        }
    }

    /// Makes the end of the process `id` from the supervisor's remarks on it.
    fn take_end(
        &mut self,
        at: Instant,
        id: u32,
        status: Status,
        backtrace: &str,
        program: String,
    ) -> End {
        let remarks = self.remarks.extract_if(.., |(process, _)| *process == id);
        let remarks = Vec::from_iter(remarks.map(|(_, action)| action));
        let has = |action| remarks.contains(&action);
        let excuse = has(Action::GaveUp).then_some(Excuse::GaveUp);
        let mut end = End {
            at,
            last_second: Instant::from_nanos(
                at.as_nanos().saturating_sub(LAST_WORDS_SPAN.as_nanos()),
            ),
            status,
            program,
            backtrace: backtrace.into(),
            excuse: excuse.or(has(Action::EndedByFault).then_some(Excuse::Fault)),
            is_restarted: has(Action::WillRestart),
            breaks_budget: has(Action::BreaksBudget),
            may_fit_budget: has(Action::MayFitBudget),
            giving_up: None,
            circumstances: None,
            is_bus_error: has(Action::GaveUp) && has(Action::EndedByFault),
        };
        for remark in remarks {
            match remark {
                Action::LastSecondBegan(began) => end.last_second = end.last_second.min(began),
                Action::HasMet(giving_up) => end.giving_up = Some(giving_up),
                _ => {}
            }
        }
        end
    }

    /// Notes the `end` of the process `id` for the children that it leaves.
    fn tell_children(&mut self, id: u32, &End { at, last_second, status, excuse, .. }: &End) {
        let is_by_fault = excuse == Some(Excuse::Fault);
        let parent_end = ParentEnd { at, last_second, status, is_by_fault, is_earlier: false };
        for (_, child) in self.waiting_parents.extract_if((id, 0)..=(id, u32::MAX), |_| true) {
            if let Some(&place) = self.uncollected.get(&child) {
                self.descendants[place].parent_end = Some(parent_end);
            }
        }
        if is_by_fault {
            for child in self.members.values_mut().filter(|member| member.parent == id) {
                child.parent_end = Some(ParentEnd { is_earlier: true, ..parent_end });
            }
        }
    }

    fn add_descendant(&mut self, descendant: Descendant) {
        let (id, place) = (descendant.id, self.descendants.len());
        let main = descendant.start.and_then(|start| self.processes[start].main.as_mut());
        if let Some(main) = main.filter(|main| main.id == id) {
            main.descendant.get_or_insert(place);
        }
        if let Some(Circumstances { parent, .. }) = descendant.end.circumstances
            && self.members.contains_key(&parent)
        {
            self.uncollected.insert(id, place);
            self.waiting_parents.insert((parent, id));
        }
        self.descendants.push(descendant);
    }
}
