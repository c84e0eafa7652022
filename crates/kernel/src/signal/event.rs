//! `struct sigevent`: how a program wants to hear from a timer or a message queue.

use linux_raw_sys::general::{SIGEV_NONE, SIGEV_SIGNAL, SIGEV_THREAD, SIGEV_THREAD_ID};

use super::{Signal, Target};
use crate::prelude::*;
use crate::user::UserMemory;

#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C)]
pub struct SigEvent {
    pub value: u64,
    pub number: i32,
    pub kind: u32,
    thread: u32,
    unused: u32,
}

impl SigEvent {
    /// Programs fill in only the fields that they need, so the rest stays out of the trace.
    pub fn read(user: &UserMemory, pointer: UserPtr<Self>) -> Result<Option<Self>> {
        Ok((!pointer.is_null()).then(|| user.peek(pointer)).transpose()?)
    }

    /// Who in the caller's process gets which signal, if anyone does.
    pub fn notice(&self, kernel: &Kernel) -> Result<Option<(Target, Signal)>, Errno> {
        let (pid, tid) = (kernel.pid(), Tid(kernel.view().find(self.thread)));
        let target = match self.kind {
            SIGEV_NONE => return Ok(None),
            SIGEV_SIGNAL | SIGEV_THREAD => Target::Process(pid),
            SIGEV_THREAD_ID if kernel.tasks.thread(tid).is_some_and(|it| it.pid == pid) => {
                Target::Thread(tid)
            }
            _ => return Err(Errno::EINVAL),
        };
        Ok(Some((target, Signal::new(self.number)?)))
    }
}
