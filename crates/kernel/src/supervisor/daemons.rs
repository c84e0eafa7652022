//! What the failure of a daemon does to its start. The supervisor learns of one as process 1 does: by reaping it.

use tidelock_protocol::record::{Circumstances, Stage, Status};
use tidelock_protocol::world::lifecycle::Runs;

use super::ending::Exit;
use super::family;
use super::sequel::Outcome;
use super::service::{service, view};
use crate::prelude::*;
use crate::process::heir_of;
use crate::signal::Signal;

pub fn on_exit(kernel: &mut Kernel, exit: Exit, circumstances: &Circumstances) {
    let Exit { place, pid, status, is_struck, .. } = exit;
    let has_failed = fails_start(kernel, exit, circumstances);
    kernel.process_of(pid).history.fails_start = has_failed;
    let is_orphan = circumstances.parent == Pid::INIT.0 && view(kernel, place).0.pid() != Some(pid);
    if has_failed && is_orphan {
        spoil_start(kernel, place, pid);
    }
    // A parent that is killed might still have waited for its children.
    if !is_struck && matches!(status, Status::Exited(_)) && heir_of(&kernel.tasks, pid) == Pid::INIT
    {
        for child in
            kernel.tasks.select(|child| child.guardian() == pid && child.history.fails_start)
        {
            spoil_start(kernel, place, child);
        }
    }
}

fn fails_start(kernel: &mut Kernel, exit: Exit, circumstances: &Circumstances) -> bool {
    let Exit { place, pid, status, is_struck, .. } = exit;
    let (own, plan) = view(kernel, place);
    if status == Status::Exited(0)
        || is_struck
        || plan.expects(status)
        || circumstances.stage == Stage::Over
        || circumstances.dies_as_told(status)
    {
        return false;
    }
    // A stage of a pipeline that finds nothing, or loses its reader, is no reason to start a service again.
    own.start.servers.contains(&pid)
        || !(circumstances.exits_in_handler_for_ancestor()
            || is_in_pipeline(kernel, pid)
                && (status == Status::Exited(1)
                    || status.fatal_signal() == Some(Signal::SIGPIPE.number())))
}

fn is_in_pipeline(kernel: &mut Kernel, pid: Pid) -> bool {
    kernel.process_of(pid).history.began_piped
        || [Fd(0), Fd(1)].into_iter().any(|fd| family::pipe_at(kernel, pid, fd).is_some())
}

/// If `pid` was a server, the start fails when a leader next ends. Otherwise it may have been a helper, so the
/// start fails only when the last does. A step that `runs: once` doesn't answer for its daemons.
fn spoil_start(kernel: &mut Kernel, place: u32, pid: Pid) {
    if view(kernel, place).1.lifecycle.runs != Runs::Once {
        let start = &mut service(kernel, place).start;
        start.has_lost_daemon = true;
        if start.servers.contains(&pid) {
            start.outcome = Outcome::Failure;
        }
    }
}
