//! Notes who listens and who writes the line of `ready`, and follows a server into the background.
//!
//! A start's *main process* is the one that holds its `ready` port, or that was the first to write its line.
//! With any other kind of `ready`, it is the latest to listen.

use tidelock_protocol::record::{Action, Status};
use tidelock_protocol::world::lifecycle::{Port, Readiness, Runs};

use super::family;
use super::service::{Phase, record, service, view};
use crate::prelude::*;
use crate::socket::Socket;
use crate::task::Owner;

/// From here on, Linux chooses ports for clients.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// The caller listens on a `port`, or on a socket that has none. Returns whether that is the port of `ready`.
pub fn on_listen(kernel: &mut Kernel, place: u32, port: Option<Port>) -> bool {
    let (pid, ready) = (kernel.pid(), &view(kernel, place).1.lifecycle.ready);
    let is_ready_port = port.is_some_and(|port| *ready == Readiness::Port(port));
    let is_main = is_ready_port || !matches!(ready, Readiness::Port(_) | Readiness::Line);
    if is_ready_port || !matches!(port, Some(Port::Udp(FIRST_EPHEMERAL_PORT..))) {
        let deeds = &mut kernel.process().history.deeds;
        deeds.has_listened = true;
        deeds.holds_ready_port |= is_ready_port;
        note_server(kernel, place, pid, is_main);
    }
    is_ready_port
}

/// Whether the caller's service has a line of `ready`, which the caller has not written so far.
pub fn may_write_ready_line(kernel: &Kernel) -> bool {
    !kernel.plan.watches.is_empty()
        && kernel.tasks.process(kernel.pid()).is_some_and(|caller| {
            caller.owner == Owner::Service
                && !caller.history.deeds.has_written_ready_line
                && view(kernel, caller.origin).1.lifecycle.ready == Readiness::Line
        })
}

/// The caller has written the line of the service at `place`, wherever that goes.
pub fn on_ready_line(kernel: &mut Kernel, place: u32) {
    if may_write_ready_line(kernel) && kernel.process().origin == place {
        kernel.process().history.deeds.has_written_ready_line = true;
        note_server(kernel, place, kernel.pid(), view(kernel, place).0.start.main.is_none());
    }
}

/// A probe has succeeded. If that is after the launcher's end, a daemon must have answered it.
pub fn on_probe_passed(kernel: &mut Kernel, place: u32) {
    let own = view(kernel, place).0;
    if let (Phase::Detached, None) = (own.phase, own.start.main)
        && let [daemon] = family::leaders(kernel, place)[..]
    {
        note_server(kernel, place, daemon, true);
    }
}

fn note_server(kernel: &mut Kernel, place: u32, pid: Pid, is_main: bool) {
    let parent = |&pid: &Pid| Some(kernel.tasks.process(pid)?.guardian());
    let lineage = Vec::from_iter(core::iter::successors(Some(pid), parent));
    let start = &mut service(kernel, place).start;
    start.servers.extend(lineage);
    start.has_lost_daemon = false;
    if is_main && start.main.replace(pid) != Some(pid) && view(kernel, place).0.pid() != Some(pid) {
        record(kernel, place, Some(pid), Action::BecomesMain);
    }
}

/// A server that exits with 0, and leaves its socket to a single fork, has gone into the background as that.
pub fn follow_fork(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) {
    let deeds = kernel.process_of(pid).history.deeds;
    if status != Status::Exited(0) || !deeds.has_listened {
        return;
    }
    let mut forks = family::left_by(kernel, place, pid);
    forks.retain(|&other| is_listening_fork(kernel, other, pid));
    if let [heir] = forks[..] {
        let own = &mut kernel.process_of(heir).history.deeds;
        own.has_listened = true;
        own.holds_ready_port |= deeds.holds_ready_port;
        note_server(kernel, place, heir, view(kernel, place).0.start.main == Some(pid));
    }
}

/// A worker that its master has signalled is on its way out, and takes over nothing.
fn is_listening_fork(kernel: &Kernel, pid: Pid, ancestor: Pid) -> bool {
    let Some(process) = kernel.tasks.process(pid) else { return false };
    let mut files = process.descriptors.iter().map(|(_, open)| &kernel.files[open.file]);
    !process.has_execed
        && process.history.ancestors.contains(&ancestor)
        && process.history.senders.ancestors == 0
        && files.any(|file| {
            file.object_as::<Socket>().is_some_and(|socket| socket.endpoint.is_listening(kernel))
        })
}

/// Whether the process that was started, and is to run on, may only be putting its server in the background.
pub fn may_be_launcher(kernel: &Kernel, place: u32, pid: Pid, status: Status) -> bool {
    let (own, plan) = view(kernel, place);
    let lifecycle = &plan.lifecycle;
    let may_serve = || match own.start.main {
        Some(main) => {
            main != pid && kernel.tasks.process(main).is_some_and(|main| !main.is_zombie())
        }
        None => !own.progress.is_ready || !lifecycle.ready.is_shown(),
    };
    // Such a policy must not wait on a mere helper, so it takes a `ready` that will show the server.
    let is_shown = matches!(lifecycle.ready, Readiness::Port(_) | Readiness::Line)
        || lifecycle.ready.is_shown() && !own.progress.is_ready;
    own.pid() == Some(pid)
        && status == Status::Exited(0)
        && !plan.expects(status)
        && (plan.expected == Status::Running || plan.shutdown.is_some())
        && lifecycle.runs != Runs::Once
        && lifecycle.container.is_none()
        && (is_shown || !lifecycle.always_restarts())
        && !family::left_by(kernel, place, pid).is_empty()
        && may_serve()
}
