//! A program's read from its terminal: a line, or as `VMIN` and `VTIME` say.

use linux_raw_sys::general::{ICANON, VMIN, VTIME};

use super::Terminal;
use crate::file::Transfer;
use crate::prelude::*;
use crate::signal::{self, Signal};
use crate::time::Deadline;

/// When a read returns, by the settings that it began under.
struct Read {
    min_bytes: usize,
    /// How long it waits for more after each byte; zero for ever.
    gap: Span,
    deadline: Deadline,
}

/// Returns how many of `bytes` are used up, and whether the caller has got them all. Linux copies small
/// pieces, and loses the rest of one that meets a bad page.
pub(super) fn copy_out(kernel: &Kernel, transfer: &mut Transfer, bytes: &[u8]) -> (usize, bool) {
    const PIECE_BYTES: usize = 64;
    let moved = transfer.buffer.put_until_fault(&kernel.user, bytes).unwrap_or(0);
    (bytes.len().min((moved + 1).next_multiple_of(PIECE_BYTES)), moved == bytes.len())
}

impl Terminal {
    pub(super) fn read_input(
        &self,
        kernel: &mut Kernel,
        file: FileId,
        transfer: &mut Transfer,
    ) -> SyscallResult {
        let is_over = self.is_hung_up.get() && !kernel.call().has_blocked;
        if is_over || transfer.buffer.remaining() == 0 {
            return Ok(0);
        }
        kernel.with_state(
            |kernel| self.begin_read(kernel),
            |kernel, read| {
                if self.is_hung_up.get() {
                    return transfer.end_with(Errno::EIO);
                }
                if self.slave_readiness(1).contains(Events::IN) {
                    let max_bytes = transfer.buffer.remaining();
                    let bytes = Vec::from_iter(self.discipline.borrow().peek(max_bytes).copied());
                    let (taken, is_whole) = copy_out(kernel, transfer, &bytes);
                    self.discipline.borrow_mut().consume(taken);
                    kernel.notify(self.master_channel, self.master_readiness() & Events::WRITABLE);
                    if !is_whole {
                        return transfer.end_with(Errno::EFAULT);
                    }
                    if transfer.buffer.done() >= read.min_bytes || transfer.buffer.remaining() == 0
                    {
                        return Ok(transfer.buffer.done() as u64);
                    }
                    if read.gap != Span::ZERO {
                        read.deadline = Deadline::after(kernel, read.gap);
                    }
                }
                transfer.reread_flag(&kernel.files, file);
                self.wait_for_input(kernel, transfer, read.deadline)
            },
        )
    }

    fn begin_read(&self, kernel: &mut Kernel) -> Result<Read> {
        self.require_foreground(kernel, Signal::SIGTTIN)?;
        let discipline = self.discipline.borrow();
        let settings = discipline.settings();
        let time = Span::from_millis(100) * settings.keys[VTIME as usize].into();
        let (min_bytes, gap, deadline) = match settings.keys[VMIN as usize] {
            _ if settings.has(ICANON) => (0, Span::ZERO, Deadline::NEVER),
            0 => (1, Span::ZERO, Deadline::after(kernel, time)),
            least => (least.into(), time, Deadline::NEVER),
        };
        Ok(Read { min_bytes, gap, deadline })
    }

    /// Whatever ends the wait, the bytes that the read has taken so far are its result.
    fn wait_for_input(
        &self,
        kernel: &mut Kernel,
        transfer: &Transfer,
        deadline: Deadline,
    ) -> SyscallResult {
        let done = transfer.buffer.done() as u64;
        if deadline.has_passed(kernel) || (done > 0 && signal::is_interrupted(kernel)) {
            return Ok(done);
        }
        if transfer.is_nonblocking {
            return transfer.end_with(Errno::EAGAIN);
        }
        kernel.wait_on(self.slave_channel, Events::IN);
        Err(deadline.block(kernel, Interruption::Restartable))
    }
}
