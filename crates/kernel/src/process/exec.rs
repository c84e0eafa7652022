//! Replacing a process's program: what is kept, and what is reset. `memory` does the loading.

use linux_raw_sys::general::{S_ISGID, S_ISUID};
use tidelock_protocol::record::Event;

use super::{context, exit};
use crate::file::Pipe;
use crate::filesystem::{Access, device};
use crate::memory::{self, Program};
use crate::prelude::*;
use crate::signal::{self, SigAltStack, Signal, timer};
use crate::task::{Life, Name};

/// Makes the caller the only thread of its process, about to run `program`. Nothing can fail here.
pub fn exec(kernel: &mut Kernel, path: &[u8], mut program: Program) {
    let (pid, tid) = (kernel.pid(), kernel.tid());
    for other in kernel.process().threads.clone().into_iter().filter(|&other| other != tid) {
        kernel.record_if_waiting(other);
        exit::remove_thread(kernel, other);
    }
    exit::leave_address_space(kernel, tid);
    exit::close_descriptors(kernel, pid, |close_on_exec| close_on_exec);
    // What was closed may have sent a fatal signal, as the master of its own terminal does.
    if let Life::Dying(ending) = kernel.process().life {
        return exit::end_process(kernel, ending);
    }
    timer::delete(kernel, pid, 0..);
    kernel.on_exec();

    take_credentials(kernel, &mut program);
    let thread = kernel.thread();
    thread.name = Name::of_program(path);
    thread.signals.alternate = SigAltStack::default();
    thread.signals.leave_handler();
    let streams = [Fd(0), Fd(1)].map(|fd| kernel.process().descriptors.get(fd));
    let is_piped = streams.iter().flatten().any(|open| kernel.files[open.file].is::<Pipe>());
    let stderr = kernel.process().descriptors.get(Fd(2)).ok();
    let is_mute = stderr.is_none_or(|open| device::is_null(kernel, open.file));
    let process = kernel.process();
    // What a fork writes on its parent's behalf, such as a here-document, is none of the program's words.
    process.history.deeds.has_written &=
        process.history.has_printed || process.has_execed || process.guardian() == Pid::INIT;
    process.history.note_exec(program.installed.clone(), is_piped);
    process.history.began_mute = is_mute;
    process.signals.clear_handlers();
    process.program = String::from_utf8_lossy(path).into();
    process.exit_signal = Some(Signal::SIGCHLD);
    (process.has_execed, process.barriers) = (true, 0);
    let command = super::site::hash_command(&program.arguments);
    (process.command, process.last_child) = (Some(command), None);
    let planned = kernel.place_in_plan(pid);
    record_start(kernel, pid, planned);

    let leader = take_process_id(kernel);
    context::replace(kernel, leader, |kernel| memory::load(kernel, program));
    signal::alert(kernel, leader);
}

/// Those of the ELF file count, and so a script's don't.
pub(super) fn take_credentials(kernel: &mut Kernel, program: &mut Program) {
    let file = program.dentry.attributes.get();
    let has = |bit: u32| (file.mode ^ file.unprivileged_mode()) & bit != 0;
    let (user, group) = (has(S_ISUID).then_some(file.uid), has(S_ISGID).then_some(file.gid));
    let is_readable = program.dentry.require(kernel.credentials(), Access::READ).is_ok();
    let before = kernel.thread().credentials.clone();
    kernel.change_credentials(|credentials| credentials.exec(user, group));
    let process = kernel.process();
    program.is_secure = process.credentials.are_raised_from(&before);
    process.is_dumpable = is_readable && !program.is_secure;
    process.parent_death_signal.take_if(|_| program.is_secure);
}

/// Whichever thread execs becomes the main one.
fn take_process_id(kernel: &mut Kernel) -> Tid {
    let (tid, leader) = (kernel.tid(), Tid(kernel.pid().0));
    kernel.signals.forget(tid);
    let process = kernel.process();
    (process.threads, process.ended_main_thread) = (vec![leader], None);
    kernel.tasks.rename_thread(tid, leader);
    leader
}

pub(super) fn record_start(kernel: &mut Kernel, pid: Pid, planned: Option<u32>) {
    let process = kernel.process_of(pid);
    let (program, parent) = (process.program.clone(), process.guardian().0);
    kernel.record_event(Event::ProcessStarted {
        process: pid.0,
        parent,
        planned,
        program: &program,
    });
}
