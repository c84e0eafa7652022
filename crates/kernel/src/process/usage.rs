//! Adds up what a thread, a process or a whole host has used.

use tidelock_protocol::layout::USER_END;

use crate::memory::AddressSpace;
use crate::prelude::*;
use crate::task::Usage;
use crate::time::Clock;

/// That of a live thread, without its memory.
pub fn of_thread(kernel: &Kernel, tid: Tid) -> Usage {
    let counters = kernel.scheduler.get(tid).map(|context| context.counters).unwrap_or_default();
    Usage { time: kernel.clock(Clock::ThreadCpu(tid)), counters, ..Usage::default() }
}

/// That of all the threads and programs that a process has had. Its memory is as it was last looked at.
pub fn of_process(kernel: &Kernel, pid: Pid) -> Usage {
    let Some(process) = kernel.tasks.process(pid) else { return Usage::default() };
    let mut usage = process.ended;
    for &tid in &process.threads {
        usage += of_thread(kernel, tid);
    }
    if let Some(context) = process.threads.iter().find_map(|&tid| kernel.scheduler.get(tid)) {
        usage += of_memory(kernel.spaces.memory(context.space()));
    }
    usage
}

/// The caller is the last to leave its address space.
pub(super) fn end_program(kernel: &mut Kernel) {
    let memory = kernel.spaces.memory_here();
    memory.forget_residency(&(0..USER_END));
    let used = of_memory(memory);
    memory.residency = Default::default();
    kernel.process().ended += used;
}

fn of_memory(memory: &AddressSpace) -> Usage {
    let (peak_bytes, faults) = (memory.peak_resident_bytes(), memory.residency.faults());
    Usage { peak_bytes, faults, ..Usage::default() }
}

/// That of all the threads since the boot, without their memory.
pub fn of_host(kernel: &mut Kernel) -> Usage {
    let mut usage = kernel.tasks.usage().ended_threads;
    for (tid, _) in kernel.scheduler.threads() {
        usage += of_thread(kernel, tid);
    }
    usage
}
