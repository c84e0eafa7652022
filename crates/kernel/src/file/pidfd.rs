//! A descriptor that names one process, even after its id has been reused.

use linux_raw_sys::general::{O_CLOEXEC, O_RDWR};

use super::Object;
use crate::prelude::*;
use crate::task::{Process, Tasks};

pub struct PidFd {
    pid: Pid,
    /// No other process ever has the same.
    channel: Channel,
}

impl PidFd {
    pub fn open(kernel: &mut Kernel, pid: Pid, flags: u32) -> SyscallResult {
        let channel = kernel.process_of(pid).channel;
        kernel.open_object(Rc::new(Self { pid, channel }), flags | O_RDWR | O_CLOEXEC)
    }

    /// The process that `fd` names, unless it has been reaped.
    pub fn target(kernel: &mut Kernel, fd: Fd) -> Result<Option<Pid>, Errno> {
        let file = kernel.file(fd)?;
        let this = kernel.files[file].object_as::<Self>().ok_or(Errno::EBADF)?;
        Ok((this.pid == Pid::INIT || this.process(&kernel.tasks).is_some()).then_some(this.pid))
    }

    fn process<'a>(&self, tasks: &'a Tasks) -> Option<&'a Process> {
        tasks.process(self.pid).filter(|process| process.channel == self.channel)
    }
}

impl Object for PidFd {
    fn details(&self, kernel: &Kernel) -> String {
        let exists = self.pid == Pid::INIT || self.process(&kernel.tasks).is_some();
        format!(
            "Pid:\t{0}\nNSpid:\t{0}\n",
            if exists { kernel.view().show(self.pid.0) as i32 } else { -1 }
        )
    }

    fn describe(&self, _: &Kernel) -> Vec<u8> {
        b"anon_inode:[pidfd]".into()
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn readiness(&self, kernel: &mut Kernel, _: FileId) -> Events {
        let has_ended =
            self.pid != Pid::INIT && self.process(&kernel.tasks).is_none_or(Process::is_zombie);
        if has_ended { Events::READABLE } else { Events::empty() }
    }
}
