//! `eventfd`: a counter that can be waited for.

use core::cell::Cell;

use super::{Object, Transfer};
use crate::prelude::*;
use crate::wait::Waits;

const MAX_VALUE: u64 = u64::MAX - 1;
const BYTES: usize = size_of::<u64>();

pub struct EventFd {
    channel: Channel,
    count: Cell<u64>,
    /// A read takes one, and not all.
    is_semaphore: bool,
}

impl EventFd {
    pub fn new(waits: &mut Waits, count: u64, is_semaphore: bool) -> Self {
        Self { channel: waits.channel(), count: Cell::new(count), is_semaphore }
    }

    /// For the kernel's own events, which can't wait for room.
    pub fn add(&self, kernel: &mut Kernel, count: u64) {
        self.count.update(|old| old.saturating_add(count).min(MAX_VALUE));
        kernel.notify(self.channel, Events::READABLE);
    }
}

impl Object for EventFd {
    fn details(&self, _: &Kernel) -> String {
        format!("eventfd-count: {:16x}\neventfd-id: {}\n", self.count.get(), self.channel.number())
    }

    fn describe(&self, _: &Kernel) -> Vec<u8> {
        b"anon_inode:[eventfd]".into()
    }

    fn read(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        let taken = match self.count.get() {
            _ if transfer.buffer.remaining() < BYTES => return Err(Errno::EINVAL.into()),
            0 => return Err(transfer.wait(kernel, self.channel, Events::IN)),
            _ if self.is_semaphore => 1,
            count => count,
        };
        self.count.update(|count| count - taken);
        kernel.notify(self.channel, Events::WRITABLE);
        transfer.buffer.put(&kernel.user, taken.as_bytes())?;
        Ok(BYTES as u64)
    }

    fn write(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        let Transfer { buffer, is_nonblocking, .. } = transfer;
        let enter = |kernel: &mut Kernel| {
            if buffer.remaining() < BYTES {
                return Err(Errno::EINVAL.into());
            }
            let mut added = 0_u64;
            buffer.take(&kernel.user, added.as_mut_bytes())?;
            if added > MAX_VALUE { Err(Errno::EINVAL.into()) } else { Ok(added) }
        };
        kernel.with_state(enter, |kernel, &mut added| {
            if added <= MAX_VALUE - self.count.get() {
                self.add(kernel, added);
                Ok(BYTES as u64)
            } else if *is_nonblocking {
                Err(Errno::EAGAIN.into())
            } else {
                Err(kernel.block_on(self.channel, Events::OUT))
            }
        })
    }

    fn seek(&self, _: &mut Kernel, _: FileId, _: i64, _: u32) -> SyscallResult {
        Ok(0)
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn readiness(&self, _: &mut Kernel, _: FileId) -> Events {
        let mut events = Events::empty();
        events.set(Events::IN, self.count.get() > 0);
        events.set(Events::OUT, self.count.get() < MAX_VALUE);
        events
    }
}
