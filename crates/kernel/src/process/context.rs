//! Gives threads to the scheduler and takes them away, with their hold on an address space.

use tidelock_protocol::counted::Execution;

use crate::memory;
use crate::prelude::*;
use crate::schedule::ThreadContext;

/// Adds a thread that is ready to run.
pub fn add(kernel: &mut Kernel, tid: Tid, mut context: ThreadContext) {
    let origin = kernel.tasks.process(context.pid()).expect("its process is live").origin;
    context.may_be_slowed = kernel.plan.processes[origin as usize].execution == Execution::Native;
    kernel.spaces.join(context.space());
    kernel.scheduler.add(tid, context);
}

/// Removes a thread, whatever it is doing. An address space ends with its last thread. A handler
/// that removes its caller returns [`Error::NoReturn`].
pub fn remove(kernel: &mut Kernel, tid: Tid) {
    let context = kernel.scheduler.remove(tid, &mut kernel.timers, &mut kernel.waits);
    kernel.spaces.leave(context.space(), tid);
    kernel.on_thread_end(tid);
    context.held_files().for_each(|file| kernel.release_file(file));
}

/// For `execve`: the caller becomes `tid`, with a fresh processor, in an address space with nothing
/// in it and no other user, and runs `task_work` there. The handler returns [`Error::NoReturn`].
pub fn replace(kernel: &mut Kernel, tid: Tid, task_work: impl FnOnce(&mut Kernel) + 'static) {
    // A spare has translated the programs before this one, and a fork has only its parent's code.
    let prefers_spare = kernel.spaces.memory_here().is_counted && kernel.spaces.is_fork();
    let space = if kernel.spaces.is_shared() || prefers_spare {
        kernel.spaces.empty()
    } else {
        memory::clear(kernel);
        kernel.spaces.here()
    };
    // The space must not end between the old thread and the new one.
    kernel.spaces.join(space);
    let successor = kernel.context().successor(space).with_task_work(task_work);
    remove(kernel, kernel.tid());
    add(kernel, tid, successor);
    kernel.spaces.leave(space, tid);
}
