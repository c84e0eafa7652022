//! What the trace says of the end of a process, for the verdict to judge. What then becomes of its service
//! is the [`sequel`]'s business.

use tidelock_protocol::record::{Action, Status};
use tidelock_protocol::world::lifecycle::{GRACE_AFTER_DISK_ERROR, Readiness};

use super::bus_errors::{self, ends_of_bus_error};
use super::service::{self, record, service, view};
use super::{barrier, daemons, readiness, sequel, state};
use crate::prelude::*;
use crate::signal::Signal;
use crate::task::Owner;

/// An error that a fault of the disk has given to a call.
#[derive(Clone, Copy)]
pub struct DiskError {
    pub at: Instant,
    /// The end of that fault, or of a repair that is under way if that comes later.
    pub fault_ends: Instant,
    /// The worst of this error, and of those that its start has had before.
    pub harm: Harm,
    /// It came within the first second in which its start was free to run.
    pub is_early: bool,
}

/// What an error of the disk has done, the least first. Only the last can have left anything half written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    SawNoRoom,
    FailedRead,
    FailedChange,
}

/// The power fails while `pid` lives.
pub fn on_power_cut(kernel: &mut Kernel, pid: Pid) {
    super::shell::on_power_cut(kernel, pid);
    if let Some(place) = kernel.supervisor.place_of(pid) {
        daemons::judge_unawaited_children(kernel, place, pid);
        record(kernel, place, Some(pid), Action::EndedByFault);
    }
}

/// The end of one of a service's processes.
#[derive(Clone, Copy)]
pub struct Exit {
    pub place: u32,
    pub pid: Pid,
    pub status: Status,
    /// It is the process that was started, or a daemon that has taken its place.
    pub leads: bool,
    /// A fault's signal accounts for it.
    pub is_struck: bool,
    /// The error from the disk to which it may be the correct answer.
    pub gives_up: Option<DiskError>,
}

impl Exit {
    fn of(kernel: &Kernel, place: u32, pid: Pid, status: Status) -> Self {
        let (service, plan) = view(kernel, place);
        let leads = service.is_led_by(pid);
        let is_struck = service.start.strikes.iter().any(|strike| {
            (strike.told.contains(&pid) || leads && strike.is_relayed)
                && strike.explains(status, kernel.now)
        });
        let gives_up = recent_disk_error(kernel, place, pid, status)
            .filter(|_| !is_struck && (status.is_crash() || leads && !plan.expects(status)));
        Self { place, pid, status, leads, is_struck, gives_up }
    }
}

/// Any process is ending, and that is about to be recorded.
pub fn on_exit(kernel: &mut Kernel, pid: Pid, status: Status) {
    super::shell::on_exit(kernel, pid, status);
    super::upgrade::on_exit(kernel);
    let place = kernel.process_of(pid).origin;
    match kernel.process_of(pid).owner {
        Owner::Order | Owner::Shell => {
            return super::orders::tasks::on_visitor_exit(kernel, pid, status);
        }
        Owner::Probe(first) => {
            if ends_of_bus_error(kernel, place, pid, status) {
                record(kernel, place, Some(pid), Action::EndedByFault);
            } else if status.is_crash() {
                report_failure(kernel, pid, status);
            }
            if pid == first {
                readiness::on_probe_exit(kernel, place, pid, status);
            }
        }
        Owner::Service => {
            let exit = Exit::of(kernel, place, pid, status);
            account_for(kernel, exit);
            daemons::on_exit(kernel, exit);
            sequel::on_exit(kernel, exit);
            let start = &mut service(kernel, place).start;
            start.stopping.remove(&pid);
            start.strikes.iter_mut().for_each(|strike| _ = strike.told.remove(&pid));
        }
    }
    bus_errors::on_exit(kernel, place, pid, status);
    state::settle(kernel, place);
    service::report_if_done(kernel, place);
    let own = view(kernel, place).0;
    if own.is_pending() || own.start.drain.is_some() || !own.start.awaited.is_empty() {
        super::wake_at(kernel, kernel.now);
    }
}

/// Records what is known in defence of the process, or against it.
fn account_for(kernel: &mut Kernel, exit @ Exit { place, pid, status, .. }: Exit) {
    if service(kernel, place).start.over_budget.remove(&pid) {
        super::memory::record_broken_budget(kernel, place);
        return report_failure(kernel, pid, status);
    }
    // A daemon may give up before its launcher has exited.
    let lost_to = recent_disk_error(kernel, place, pid, status).filter(|_| !exit.leads);
    let start = &mut service(kernel, place).start;
    start.lost_child_to = lost_to.or(start.lost_child_to);
    let (own, plan) = view(kernel, place);
    let is_routine =
        plan.expects(status) || status == Status::Exited(0) && plan.lifecycle.always_restarts();
    let is_wrong = if own.pid() == Some(pid) { !is_routine } else { status.is_crash() };
    if exit.is_struck {
        record(kernel, place, Some(pid), Action::EndedByFault);
    } else if exit.gives_up.is_some() || lost_to.is_some() && matches!(status, Status::Exited(1..))
    {
        record(kernel, place, Some(pid), Action::GaveUp);
        if ends_of_bus_error(kernel, place, pid, status) {
            record(kernel, place, Some(pid), Action::EndedByFault);
        } else if let Some(action) = harmless_reason(kernel, exit) {
            record(kernel, place, Some(pid), action);
        }
    } else if is_wrong {
        report_failure(kernel, pid, status);
    }
}

/// Why a process that gives up can have done no harm, whatever it says: none of its service's calls has failed,
/// or only reads have, before it had served anybody.
fn harmless_reason(kernel: &Kernel, Exit { place, status, .. }: Exit) -> Option<Action> {
    let (own, plan) = view(kernel, place);
    let error = own.start.disk_error.filter(|_| matches!(status, Status::Exited(_)))?;
    // Otherwise it has gone on, with a disk that works.
    let is_prompt =
        kernel.now <= error.fault_ends || own.start.holds.last_second_began(kernel.now) <= error.at;
    let is_new = error.is_early && !own.start.has_sent;
    let is_starting = match &plan.lifecycle.ready {
        Readiness::Started => is_new,
        // Many servers listen before they load their data.
        Readiness::Port(_) => is_new || !own.progress.is_ready,
        sign => sign.is_shown() && !own.progress.is_ready,
    };
    match error.harm {
        Harm::SawNoRoom if is_prompt => Some(Action::SeesNoRoom),
        Harm::FailedRead if is_prompt && is_starting => Some(Action::RefusesToStart),
        _ => None,
    }
}

/// The error that an end with this status may answer. To exit or abort does, and `SIGSEGV` doesn't.
pub fn recent_disk_error(
    kernel: &Kernel,
    place: u32,
    pid: Pid,
    status: Status,
) -> Option<DiskError> {
    let error = view(kernel, place).0.start.disk_error?;
    let is_answer = matches!(status, Status::Exited(_))
        || status == Status::Signalled(Signal::SIGABRT.number())
        || ends_of_bus_error(kernel, place, pid, status);
    (is_answer && kernel.now <= error.at + GRACE_AFTER_DISK_ERROR).then_some(error)
}

/// Lets the run end at this failure, unless the scenario may allow it. Only the verdict can tell that.
pub fn report_failure(kernel: &mut Kernel, pid: Pid, status: Status) {
    if !may_be_allowed(kernel, pid, status) {
        barrier::report_failure(kernel);
    }
}

pub fn may_be_allowed(kernel: &mut Kernel, pid: Pid, status: Status) -> bool {
    let process = kernel.process_of(pid);
    let (program, place) = (process.program.clone(), process.origin);
    let names = [&*program, &view(kernel, place).1.path].map(service::file_name);
    let mut allowed = kernel.plan.allowed_ends.iter();
    allowed.any(|end| names.iter().any(|name| end.covers(name, status)))
        || !status.is_crash() && super::container::retries::is_job(kernel, place)
}
