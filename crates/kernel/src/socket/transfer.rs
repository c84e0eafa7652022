//! Sending and receiving as a caller sees them: blocking, timeouts, `MSG_WAITALL` and `SIGPIPE`.
//!
//! A stream may move part of a message and then block. The bytes moved so far are then the
//! call's `progress`, and are its result if anything cuts the wait short.

use linux_raw_sys::net::{SOCK_SEQPACKET, SOCK_STREAM};

use super::{Incoming, MessageFlags, Outgoing, Socket};
use crate::prelude::*;
use crate::signal::{self, Signal};

/// The options that say how long a call waits.
#[derive(Clone, Copy, Default)]
pub struct Waiting {
    pub send_timeout: Option<Span>,
    pub receive_timeout: Option<Span>,
    /// `SO_RCVLOWAT`.
    pub low_water_bytes: u32,
}

impl Socket {
    pub fn send(&self, kernel: &mut Kernel, message: &mut Outgoing) -> Result<usize> {
        let result = match self.identity.kind {
            SOCK_STREAM => self.send_stream(kernel, message),
            _ => match self.endpoint.send(kernel, self, message) {
                Err(Error::Errno(Errno::EAGAIN)) => {
                    Err(self.wait(kernel, Events::OUT, message.flags))
                }
                result => result,
            },
        };
        if matches!(result, Err(Error::Errno(Errno::EPIPE)))
            && matches!(self.identity.kind, SOCK_STREAM | SOCK_SEQPACKET)
            && !message.flags.contains(MessageFlags::NO_SIGNAL)
        {
            signal::raise(kernel, Signal::SIGPIPE);
        }
        result
    }

    pub fn receive(&self, kernel: &mut Kernel, message: &mut Incoming) -> Result<usize> {
        let is_aside = MessageFlags::OUT_OF_BAND | MessageFlags::ERROR_QUEUE;
        if self.identity.kind == SOCK_STREAM && !message.flags.intersects(is_aside) {
            return self.receive_stream(kernel, message);
        }
        let may_wait =
            self.identity.kind != SOCK_STREAM && !message.flags.contains(MessageFlags::ERROR_QUEUE);
        match self.endpoint.receive(kernel, self, message) {
            Err(Error::Errno(Errno::EAGAIN)) if may_wait => {
                Err(self.wait(kernel, Events::IN, message.flags))
            }
            result => result,
        }
    }

    fn send_stream(&self, kernel: &mut Kernel, message: &mut Outgoing) -> Result<usize> {
        let mut done = resume(kernel, message.buffer);
        while done == 0 || !self.has_error(kernel) {
            if done > 0 {
                message.control = &[];
            }
            match self.endpoint.send(kernel, self, message) {
                Ok(bytes) => done += bytes,
                Err(error) => return self.stall(kernel, error, done, Events::OUT, message.flags),
            }
            if message.buffer.remaining() == 0 {
                break;
            }
        }
        Ok(done)
    }

    fn receive_stream(&self, kernel: &mut Kernel, message: &mut Incoming) -> Result<usize> {
        let enough = match message.flags.contains(MessageFlags::WAIT_ALL) {
            true => message.buffer.remaining(),
            false => message.buffer.remaining().min(self.waiting.get().low_water_bytes as usize),
        };
        let mut done = resume(kernel, message.buffer);
        while done == 0 || !self.has_error(kernel) {
            match self.endpoint.receive(kernel, self, message) {
                Ok(0) => break,
                Ok(bytes) => done += bytes,
                Err(error) => return self.stall(kernel, error, done, Events::IN, message.flags),
            }
            if done >= enough || message.is_complete {
                break;
            }
        }
        Ok(done)
    }

    /// A call that has moved some bytes reports those, and leaves the error for the next call.
    fn has_error(&self, kernel: &mut Kernel) -> bool {
        self.endpoint.readiness(kernel).contains(Events::ERR)
    }

    /// What becomes of a transfer on a stream that has moved `done` bytes and can move no more.
    fn stall(
        &self,
        kernel: &mut Kernel,
        error: Error,
        done: usize,
        interest: Events,
        flags: MessageFlags,
    ) -> Result<usize> {
        let error = match error {
            Error::Errno(Errno::EAGAIN) => self.wait(kernel, interest, flags),
            error => error,
        };
        match error {
            _ if done == 0 => Err(error),
            Error::Block(_) if !signal::is_interrupted(kernel) => {
                kernel.call().progress = done as u64;
                Err(error)
            }
            _ => Ok(done),
        }
    }

    /// Blocks until `interest`, or gives `EAGAIN` if the call may not wait, or no longer.
    pub(super) fn wait(&self, kernel: &mut Kernel, interest: Events, flags: MessageFlags) -> Error {
        if flags.contains(MessageFlags::DONT_WAIT) {
            return Errno::EAGAIN.into();
        }
        let Waiting { send_timeout, receive_timeout, .. } = self.waiting.get();
        let timeout = if interest == Events::IN { receive_timeout } else { send_timeout };
        let Some(timeout) = timeout else { return kernel.block_on(self.channel, interest) };
        let deadline = kernel.deadline_after(timeout);
        if kernel.now >= deadline {
            return Errno::EAGAIN.into();
        }
        kernel.wait_on(self.channel, interest);
        kernel.wake_at(deadline);
        Error::Block(Interruption::Fails)
    }
}

/// Skips what earlier attempts at the call have moved, and returns how much that is.
fn resume(kernel: &mut Kernel, buffer: &mut Buffer) -> usize {
    let done = core::mem::take(&mut kernel.call().progress) as usize;
    buffer.skip(done);
    done
}
