//! The `SIGBUS` with which a `disk_full` fault refuses a store into a mapping, and the ends that it accounts for.

use tidelock_protocol::record::Status;
use tidelock_protocol::world::lifecycle::GRACE_AFTER_DISK_ERROR;

use super::service::{service, view};
use super::strikes::dies_of;
use crate::prelude::*;
use crate::signal::Signal;
use crate::task::Owner;

/// How such a signal has last reached a process.
#[derive(Clone, Copy)]
pub struct BusError {
    at: Instant,
    way: Way,
}

#[derive(Clone, Copy)]
enum Way {
    RaisedIn(Tid),
    /// A child has ended of it, with this status.
    EndedChild(Status),
}

/// An access of the caller raises `SIGBUS`. If no fault is the cause, an earlier signal excuses nothing any more.
pub fn note_bus_error(kernel: &mut Kernel, is_injected: bool) {
    if matches!(kernel.process().owner, Owner::Order | Owner::Shell) {
        return;
    }
    let error = BusError { at: kernel.now, way: Way::RaisedIn(kernel.tid()) };
    let (pid, place) = (kernel.pid(), kernel.process().origin);
    let errors = &mut service(kernel, place).start.bus_errors;
    errors.remove(&pid);
    errors.extend(is_injected.then_some((pid, error)));
}

/// Returns whether `pid` dies of the signal, passes on the status of a child that has ended of it, or exits or
/// aborts in answer to it: in its handler, or within a second, since Go's and Java's handlers return first.
pub fn ends_of_bus_error(kernel: &Kernel, place: u32, pid: Pid, status: Status) -> bool {
    let start = &view(kernel, place).0.start;
    let Some(&BusError { at, way }) = start.bus_errors.get(&pid) else { return false };
    let is_deliberate = matches!(status, Status::Exited(1..))
        || status == Status::Signalled(Signal::SIGABRT.number());
    let is_answer = match way {
        Way::EndedChild(Status::Signalled(signal)) => dies_of(status, signal),
        Way::EndedChild(exit) => status == exit,
        Way::RaisedIn(_) if dies_of(status, Signal::SIGBUS.number()) => true,
        Way::RaisedIn(tid) => {
            is_deliberate
                && (start.holds.last_second_began(kernel.now) <= at || is_handling(kernel, tid))
        }
    };
    is_answer && kernel.now <= at + GRACE_AFTER_DISK_ERROR
}

/// A thread that had blocked the signal before would have died of it, so only its handler can have.
fn is_handling(kernel: &Kernel, tid: Tid) -> bool {
    kernel.tasks.thread(tid).is_some_and(|thread| thread.signals.mask.contains(Signal::SIGBUS))
}

/// `pid` ends, and has been accounted for.
pub fn on_exit(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) {
    let is_passed_on = ends_of_bus_error(kernel, place, pid, status);
    let error = BusError { at: kernel.now, way: Way::EndedChild(status) };
    let parent = kernel.process_of(pid).guardian();
    let errors = &mut service(kernel, place).start.bus_errors;
    errors.remove(&pid);
    let has_its_own = matches!(errors.get(&parent), Some(BusError { way: Way::RaisedIn(_), .. }));
    if is_passed_on && !has_its_own {
        errors.insert(parent, error);
    }
}
