//! What the trace says of the end of a process, for the verdict to judge. What then becomes of its service
//! is the [`sequel`]'s business.

use tidelock_protocol::record::{Action, DiskError, GivingUp, Status};
use tidelock_protocol::world::lifecycle::GRACE_AFTER_DISK_ERROR;

use super::bus_errors::{self, ends_of_bus_error};
use super::service::{self, record, service, view};
use super::{barrier, daemons, facts, readiness, sequel, servers, state, stops};
use crate::prelude::*;
use crate::signal::Signal;
use crate::task::Owner;

/// The power fails while `pid` lives.
pub fn on_power_cut(kernel: &mut Kernel, pid: Pid) {
    super::shell::on_power_cut(kernel, pid);
    facts::record_last_second(kernel, pid);
    super::orders::execs::on_power_cut(kernel, pid);
    if let Some(place) = kernel.supervisor.place_of(pid) {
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
    /// It was to run on, but may only be putting its server in the background.
    pub may_be_launcher: bool,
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
        let may_be_launcher = !is_struck
            && !service.is_to_end(kernel.now)
            && servers::may_be_launcher(kernel, place, pid, status);
        let is_unexpected = leads && !plan.expects(status) && !may_be_launcher;
        let gives_up = recent_disk_error(kernel, place, pid, status)
            .filter(|_| !is_struck && (status.is_crash() || is_unexpected));
        Self { place, pid, status, leads, is_struck, may_be_launcher, gives_up }
    }
}

/// Any process is ending, and that is about to be recorded.
pub fn on_exit(kernel: &mut Kernel, pid: Pid, status: Status) {
    super::shell::on_exit(kernel, pid, status);
    super::upgrade::on_exit(kernel);
    super::churn::on_exit(kernel);
    facts::record_last_second(kernel, pid);
    let place = kernel.process_of(pid).origin;
    match kernel.process_of(pid).owner {
        Owner::Order | Owner::Shell => {
            return super::orders::tasks::on_visitor_exit(kernel, pid, status);
        }
        Owner::Exec(first) if pid == first => super::orders::execs::on_exit(kernel, pid, status),
        Owner::Exec(_) => {}
        Owner::Probe(first) => {
            if ends_of_bus_error(kernel, place, pid, status) {
                record(kernel, place, Some(pid), Action::EndedByFault);
            } else if status.is_crash() {
                report_failure(kernel, place, status);
            }
            if pid == first {
                readiness::on_probe_exit(kernel, place, pid, status);
            }
        }
        Owner::Service => {
            servers::follow_fork(kernel, place, pid, status);
            let exit = Exit::of(kernel, place, pid, status);
            let circumstances = facts::of_caller(kernel, status);
            let own = view(kernel, place).0;
            if status != Status::Exited(0) || own.start.main == Some(pid) && own.pid() != Some(pid)
            {
                facts::record_circumstances(kernel, pid, circumstances);
            }
            account_for(kernel, exit);
            daemons::on_exit(kernel, exit, &circumstances);
            stops::note_untold(kernel, exit);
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
    if let Some(charge) = service(kernel, place).start.over_budget.remove(&pid) {
        super::memory::record_broken_budget(kernel, place, charge);
        return report_failure(kernel, place, status);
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
    } else if let Some(error) = exit.gives_up.or(lost_to.filter(|_| status != Status::Exited(0))) {
        let (ready, is_ready) = (facts::ready_kind(kernel, place), own.progress.is_ready);
        let giving_up = GivingUp { error, ready, is_ready, has_sent: own.start.has_sent };
        record(kernel, place, Some(pid), Action::GaveUp);
        record(kernel, place, Some(pid), Action::HasMet(giving_up));
        if ends_of_bus_error(kernel, place, pid, status) {
            record(kernel, place, Some(pid), Action::EndedByFault);
        }
    } else if exit.may_be_launcher {
        record(kernel, place, Some(pid), Action::MayBeLauncher);
    } else if is_wrong {
        report_failure(kernel, place, status);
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

/// Lets the run end at this failure, unless only the verdict can tell whether a process may end like this.
pub fn report_failure(kernel: &mut Kernel, place: u32, status: Status) {
    let mut statuses = kernel.plan.tolerated_statuses.iter();
    let is_tolerated = statuses.any(|tolerated| tolerated.is_none_or(|only| only == status))
        || !status.is_crash() && super::container::retries::is_job(kernel, place);
    if !is_tolerated {
        barrier::report_failure(kernel);
    }
}
