//! Threads and processes.

use crate::file::Descriptors;
use crate::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pid(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tid(pub u32);

pub struct Process {
    pub descriptors: Descriptors,
    /// The working directory, root and umask.
    pub place: crate::filesystem::Place,
}

impl Process {
    pub fn descriptor_limit(&self) -> usize {
        1024
    }
}

#[derive(Default)]
pub struct Tasks {
    processes: BTreeMap<Pid, Box<Process>>,
}

impl Kernel {
    pub(crate) fn process(&mut self) -> &mut Process {
        self.process_of(self.pid())
    }

    pub(crate) fn process_of(&mut self, pid: Pid) -> &mut Process {
        self.tasks.processes.get_mut(&pid).expect("the process is live")
    }
}

/// Arms the timers that start and stop the plan's processes.
pub fn boot(_kernel: &mut Kernel) {}

/// Records the processes that are still running at the end of the run.
pub fn finish(_kernel: &mut Kernel) {}
