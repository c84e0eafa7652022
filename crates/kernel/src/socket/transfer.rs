//! Sending and receiving as a caller sees them: blocking, timeouts, `MSG_WAITALL` and `SIGPIPE`.
//!
//! A stream may move part of a message and then block. The caller keeps the message's buffer, and
//! what has been moved of it is the call's result if anything cuts the wait short.

use linux_raw_sys::net::{AF_NETLINK, AF_UNIX, SOCK_STREAM};

use super::{Incoming, MessageFlags, Outgoing, Socket};
use crate::prelude::*;
use crate::signal::{self, Signal};
use crate::time::Deadline;

/// The options that say how long a call waits.
#[derive(Clone, Copy, Default)]
pub struct Waiting {
    pub send_timeout: Option<Span>,
    pub receive_timeout: Option<Span>,
    /// `SO_RCVLOWAT`.
    pub low_water_bytes: u32,
}

/// How one call waits: the socket's options as they were when it began.
pub(super) struct Wait {
    channel: Channel,
    interest: Events,
    pub may_block: bool,
    deadline: Option<Deadline>,
    low_water_bytes: u32,
}

impl Wait {
    /// Blocks, or gives `EAGAIN` if the call may not wait, or no longer.
    pub(super) fn block(&self, kernel: &mut Kernel) -> Error {
        match self.deadline {
            _ if !self.may_block => Errno::EAGAIN.into(),
            None => kernel.block_on(self.channel, self.interest),
            Some(deadline) if deadline.has_passed(kernel) => Errno::EAGAIN.into(),
            Some(deadline) => {
                kernel.wait_on(self.channel, self.interest);
                deadline.block(kernel, Interruption::Fails)
            }
        }
    }

    /// Turns an endpoint's `EAGAIN` into a wait.
    pub(super) fn if_refused<T>(&self, kernel: &mut Kernel, result: Result<T>) -> Result<T> {
        match result {
            Err(Error::Errno(Errno::EAGAIN)) => Err(self.block(kernel)),
            result => result,
        }
    }

    /// What becomes of a transfer on a stream that has moved `done` bytes and can move no more.
    fn stall(&self, kernel: &mut Kernel, error: Error, done: usize) -> Result<usize> {
        match self.if_refused(kernel, Err(error)) {
            result if done == 0 => result,
            block @ Err(Error::Block(_)) if !signal::is_interrupted(kernel) => block,
            _ => Ok(done),
        }
    }
}

impl Socket {
    /// `interest` is `IN` or `OUT`.
    #[inline]
    pub(super) fn begin_wait(
        &self,
        kernel: &Kernel,
        interest: Events,
        flags: MessageFlags,
    ) -> Wait {
        let Waiting { send_timeout, receive_timeout, low_water_bytes } = self.waiting.get();
        let timeout = if interest == Events::IN { receive_timeout } else { send_timeout };
        Wait {
            channel: self.channel,
            interest,
            may_block: !flags.contains(MessageFlags::DONT_WAIT),
            deadline: timeout.map(|timeout| Deadline::after(kernel, timeout)),
            low_water_bytes,
        }
    }

    /// Runs an operation that may block, with the same [`Wait`] in each attempt.
    #[inline]
    pub(super) fn with_wait<T>(
        &self,
        kernel: &mut Kernel,
        interest: Events,
        flags: MessageFlags,
        attempt: impl FnOnce(&mut Kernel, &mut Wait) -> Result<T>,
    ) -> Result<T> {
        kernel.with_state(|kernel| Ok(self.begin_wait(kernel, interest, flags)), attempt)
    }

    pub fn send(&self, kernel: &mut Kernel, message: &mut Outgoing) -> Result<usize> {
        if self.identity.family != AF_NETLINK {
            kernel.on_send();
        }
        let result = self.with_wait(kernel, Events::OUT, message.flags, |kernel, wait| {
            if self.identity.kind == SOCK_STREAM {
                return self.send_stream(kernel, message, wait);
            }
            let sent = self.endpoint.send(kernel, self, message);
            wait.if_refused(kernel, sent)
        });
        if matches!(result, Err(Error::Errno(Errno::EPIPE)))
            && self.is_stream()
            && !message.flags.contains(MessageFlags::NO_SIGNAL)
        {
            signal::raise(kernel, Signal::SIGPIPE);
        }
        result
    }

    pub fn receive(&self, kernel: &mut Kernel, message: &mut Incoming) -> Result<usize> {
        let is_stream = self.identity.kind == SOCK_STREAM;
        if message.flags.contains(MessageFlags::ERROR_QUEUE)
            || (is_stream && message.flags.contains(MessageFlags::OUT_OF_BAND))
        {
            return self.endpoint.receive(kernel, self, message);
        }
        self.with_wait(kernel, Events::IN, message.flags, |kernel, wait| {
            if is_stream {
                return self.receive_stream(kernel, message, wait);
            }
            let received = self.endpoint.receive(kernel, self, message);
            wait.if_refused(kernel, received)
        })
    }

    fn send_stream(
        &self,
        kernel: &mut Kernel,
        message: &mut Outgoing,
        wait: &mut Wait,
    ) -> Result<usize> {
        let mut done = message.buffer.done();
        while done == 0 || !self.has_error(kernel) {
            if done > 0 {
                message.control = &[];
            }
            match self.endpoint.send(kernel, self, message) {
                Ok(bytes) => done += bytes,
                Err(error) => return wait.stall(kernel, error, done),
            }
            if message.buffer.remaining() == 0 || message.is_complete {
                break;
            }
            // TCP's timeout is for the whole call, and a Unix stream's for each piece.
            if self.identity.family == AF_UNIX {
                *wait = self.begin_wait(kernel, Events::OUT, message.flags);
            }
        }
        Ok(done)
    }

    /// Every call that receives from a stream comes here. All that has arrived comes before an error.
    fn receive_stream(
        &self,
        kernel: &mut Kernel,
        message: &mut Incoming,
        wait: &Wait,
    ) -> Result<usize> {
        let mut done = message.buffer.done();
        let length = done + message.buffer.remaining();
        let enough = match message.flags.contains(MessageFlags::WAIT_ALL) {
            true => length,
            false => length.min(wait.low_water_bytes as usize),
        };
        loop {
            match self.endpoint.receive(kernel, self, message) {
                Ok(0) => break,
                Ok(bytes) => done += bytes,
                Err(error) => {
                    // On a Unix stream, Linux forgets an error that cuts a read short.
                    if let (Error::Errno(errno), 1..) = (&error, done)
                        && self.identity.family != AF_UNIX
                    {
                        self.endpoint.keep_error(kernel, *errno);
                    }
                    return wait.stall(kernel, error, done);
                }
            }
            if done >= enough || message.is_complete {
                break;
            }
        }
        Ok(done)
    }

    pub fn is_stream(&self) -> bool {
        self.identity.kind == SOCK_STREAM
    }

    pub fn is_unix_stream(&self) -> bool {
        self.identity.family == AF_UNIX && self.is_stream()
    }

    /// How many bytes `splice` could take now. It stops the run where `splice` differs from `read`.
    pub fn bytes_to_splice(&self, kernel: &Kernel) -> Result<usize> {
        if self.is_unix_stream() && self.waiting.get().low_water_bytes > 1 {
            return Err(Error::unsupported("splice:AF_UNIX+SO_RCVLOWAT", Errno::EINVAL));
        }
        if self.endpoint.in_stack().is_some_and(|id| kernel.network.stack.at_urgent_mark(id)) {
            return Err(Error::unsupported("splice:MSG_OOB", Errno::EINVAL));
        }
        Ok(self.endpoint.queues(kernel).readable)
    }

    /// A send that has moved some bytes reports those, and leaves the error for the next call.
    fn has_error(&self, kernel: &mut Kernel) -> bool {
        self.endpoint.readiness(kernel).contains(Events::ERR)
    }
}
