//! New threads and processes. Every way of making one comes down to a [`Request`].

use linux_raw_sys::general::{self as linux, CAP_SYS_ADMIN, CAP_SYS_RESOURCE, RLIMIT_NPROC};

use super::context;
use crate::file::PidFd;
use crate::ipc::semaphores;
use crate::memory;
use crate::platform::Registers;
use crate::prelude::*;
use crate::schedule::ThreadContext;
use crate::signal::{Signal, timer};
use crate::task::{Process, Thread};

/// Each address space is a real process, so a fork bomb must end here, not in the real kernel.
const MAX_PROCESSES: usize = 2_048;
const MAX_THREADS: usize = 32_768;

pub struct Request {
    /// `CLONE_*`, checked by the caller.
    pub flags: u64,
    pub exit_signal: Option<Signal>,
    /// Zero to keep the caller's.
    pub stack_pointer: u64,
    pub tid_in_parent: UserPtr<u32>,
    pub tid_in_child: UserPtr<u32>,
    pub pidfd: UserPtr<u32>,
    pub tls: u64,
}

impl Request {
    pub fn has(&self, flag: impl Into<u64>) -> bool {
        self.flags & flag.into() != 0
    }
}

/// Returns the new id; with `CLONE_VFORK`, only once the child has execed or ended. The request is
/// read once, because such a child may overwrite the arguments.
pub fn create(
    kernel: &mut Kernel,
    request: impl FnOnce(&mut Kernel) -> Result<Request>,
) -> SyscallResult {
    kernel.with_state(
        |kernel| request(kernel).and_then(|request| add_task(kernel, &request)),
        |kernel, &mut child| match kernel.tasks.thread(child).and_then(|it| it.vfork_parent) {
            Some(_) => Err(Error::Block(Interruption::Killable)),
            None => Ok(kernel.view().show(child.0).into()),
        },
    )
}

fn add_task(kernel: &mut Kernel, request: &Request) -> Result<Tid> {
    check_room(kernel, request)?;
    let tid = Tid(kernel.tasks.unused_id());
    kernel.view().admit(tid.0);
    let pid = if request.has(linux::CLONE_THREAD) { kernel.pid() } else { Pid(tid.0) };
    if pid != kernel.pid() {
        add_process(kernel, pid, request)?;
    }
    let thread = inherit_thread(kernel, pid, request);
    kernel.tasks.add_thread(tid, thread);
    kernel.process_of(pid).threads.push(tid);
    let context = inherit_context(kernel, pid, request);
    context::add(kernel, tid, context);
    if request.has(linux::CLONE_PARENT_SETTID) {
        tell_parent(kernel, request, request.tid_in_parent, kernel.view().show(tid.0));
    }
    Ok(tid)
}

/// The real fork comes after this handler, and a child with its own memory must not see the value.
fn tell_parent(kernel: &mut Kernel, request: &Request, word: UserPtr<u32>, value: u32) {
    let write = move |kernel: &mut Kernel| {
        let _linux_ignores_it = kernel.admitting_stores(|kernel| kernel.user.write(word, &value));
    };
    if request.has(linux::CLONE_VM) {
        write(kernel)
    } else {
        kernel.scheduler.divert(kernel.tid(), write)
    }
}

fn check_room(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let limit = kernel.process().limits.current(RLIMIT_NPROC);
    let (tasks, caller) = (&kernel.tasks, kernel.credentials());
    let is_exempt =
        caller.uid.real == 0 || caller.can(CAP_SYS_RESOURCE) || caller.can(CAP_SYS_ADMIN);
    let of_user =
        || tasks.threads().filter(|(_, it)| it.credentials.uid.real == caller.uid.real).count();
    if !is_exempt && limit <= tasks.threads().len() as u64 && limit <= of_user() as u64 {
        return Err(Errno::EAGAIN.into());
    }
    if limited_pids(kernel).is_some_and(|(used, most)| used >= most) {
        return Err(Errno::EAGAIN.into());
    }
    let (name, most, what) = if tasks.threads().len() >= MAX_THREADS {
        ("TooManyThreads", MAX_THREADS, "threads")
    } else if tasks.processes().len() >= MAX_PROCESSES && !request.has(linux::CLONE_THREAD) {
        ("TooManyProcesses", MAX_PROCESSES, "processes, zombies included")
    } else {
        return Ok(());
    };
    kernel.stop(name, &format!("a host can have at most {most} {what}"));
    Err(Errno::EAGAIN.into())
}

/// Returns how many threads the caller's container has and may have, if it has such a limit.
pub fn limited_pids(kernel: &Kernel) -> Option<(usize, usize)> {
    let place = kernel.tasks.process(kernel.pid()).filter(|own| own.is_of(own.origin))?.origin;
    let limit = kernel.plan.processes[place as usize].lifecycle.container.as_ref()?.pids_limit?;
    let own = kernel.tasks.processes().filter(|(_, process)| process.is_of(place));
    Some((own.map(|(_, process)| process.threads.len().max(1)).sum(), limit as usize))
}

fn add_process(kernel: &mut Kernel, pid: Pid, request: &Request) -> Result<()> {
    if request.has(linux::CLONE_PIDFD) {
        // The child must not inherit it, so it is opened last, when nothing may fail any more.
        let fd = kernel.free_descriptor(0)?;
        kernel.user.write(request.pidfd, &(fd.0 as u32))?;
    }
    let child = inherit_process(kernel, request);
    kernel.tasks.add_process(pid, child);
    kernel.filesystem.inherit_context(kernel.pid(), pid, request.has(linux::CLONE_FS));
    super::exec::record_start(kernel, pid, None);
    timer::watch_cpu_time(kernel, pid);
    if request.has(linux::CLONE_PIDFD) {
        PidFd::open(kernel, pid, 0)?;
    }
    Ok(())
}

fn inherit_process(kernel: &mut Kernel, request: &Request) -> Process {
    let (caller_pid, caller_tid) = (kernel.pid(), kernel.tid());
    let credentials = kernel.thread().credentials.clone();
    let origin = kernel.process().origin;
    let fresh = Process::new(kernel, origin, credentials);
    let undo_list = request.has(linux::CLONE_SYSVSEM).then(|| semaphores::undo_list(kernel));
    let mut ancestors = kernel.process().history.ancestors.clone();
    ancestors.retain(|&ancestor| kernel.tasks.process(ancestor).is_some());
    ancestors.push(caller_pid);
    let caller = kernel.tasks.process_mut(caller_pid).expect("the caller is live");
    let (descriptors, table_id) = match request.has(linux::CLONE_FILES) {
        true => (caller.descriptors.share(), caller.table_id),
        false => (caller.descriptors.inherit(|file| kernel.files.retain(file)), fresh.table_id),
    };
    let (parent, parent_thread, exit_signal) = match request.has(linux::CLONE_PARENT) {
        true => (caller.parent, caller.parent_thread, caller.exit_signal),
        false => (caller_pid, caller_tid, request.exit_signal),
    };
    let mut signals = caller.signals.inherit();
    if request.has(linux::CLONE_CLEAR_SIGHAND) {
        signals.clear_handlers();
    }
    Process {
        descriptors,
        table_id,
        undo_list,
        left_terminal_of: caller.left_terminal_of,
        notes: caller.notes,
        owner: caller.owner,
        limits: caller.limits.clone(),
        signals,
        parent,
        parent_thread,
        exit_signal,
        is_adopted: caller.is_adopted && request.has(linux::CLONE_PARENT),
        view: caller.view.clone(),
        group: caller.group,
        session: caller.session,
        program: caller.program.clone(),
        history: caller.history.for_child(ancestors),
        is_dumpable: caller.is_dumpable,
        are_huge_pages_off: caller.are_huge_pages_off,
        personality: caller.personality,
        barriers: caller.barriers,
        ..fresh
    }
}

fn inherit_thread(kernel: &mut Kernel, pid: Pid, request: &Request) -> Thread {
    let (is_vfork, shares_memory) = (request.has(linux::CLONE_VFORK), request.has(linux::CLONE_VM));
    let vfork_parent = is_vfork.then_some(kernel.tid());
    let clears = request.has(linux::CLONE_CHILD_CLEARTID);
    let caller = kernel.thread();
    Thread {
        signals: caller.signals.inherit(is_vfork || !shares_memory),
        scheduling: caller.scheduling.inherit(),
        sandbox: caller.sandbox.clone(),
        clear_on_exit: if clears { request.tid_in_child } else { UserPtr::NULL },
        rseq: caller.rseq.filter(|_| !shares_memory),
        vfork_parent,
        ..Thread::new(pid, caller.name, caller.credentials.clone())
    }
}

fn inherit_context(kernel: &mut Kernel, pid: Pid, request: &Request) -> ThreadContext {
    let mut registers = Registers { rax: 0, ..kernel.context().registers };
    if request.stack_pointer != 0 {
        registers.rsp = request.stack_pointer;
    }
    let mut cpu = kernel.cpu_state().clone();
    if request.has(linux::CLONE_SETTLS) {
        cpu.fs_base = request.tls;
    }
    let space =
        if request.has(linux::CLONE_VM) { kernel.spaces.here() } else { memory::fork(kernel) };
    let context = ThreadContext::new(pid, space, registers, cpu);
    if !request.has(linux::CLONE_CHILD_SETTID) {
        return context;
    }
    let word = request.tid_in_child;
    context.with_task_work(move |kernel| {
        let id = kernel.view().show(kernel.tid().0);
        let _linux_ignores_it = kernel.admitting_stores(|kernel| kernel.user.write(word, &id));
    })
}
