//! One send or receive, whichever call it came from. A plain one allocates nothing.

use linux_raw_sys::net::*;

use super::control::ControlWriter;
use crate::prelude::*;

/// The bytes of a `sockaddr`. All but the longer paths of Unix sockets fit in place.
pub type Address = smallvec::SmallVec<[u8; 32]>;

bitflags::bitflags! {
    /// Linux ignores the bits that it doesn't know, and those that don't apply. One that it
    /// knows changes nothing here: `MSG_CONFIRM`, because there is no neighbour table.
    #[derive(Clone, Copy, Default, PartialEq, Eq)]
    pub struct MessageFlags: u32 {
        const OUT_OF_BAND = MSG_OOB;
        const PEEK = MSG_PEEK;
        const DONT_ROUTE = MSG_DONTROUTE;
        const CONTROL_TRUNCATED = MSG_CTRUNC;
        const PROBE = MSG_PROBE;
        const TRUNCATED = MSG_TRUNC;
        const DONT_WAIT = MSG_DONTWAIT;
        const END_OF_RECORD = MSG_EOR;
        const WAIT_ALL = MSG_WAITALL;
        const ERROR_QUEUE = MSG_ERRQUEUE;
        const NO_SIGNAL = MSG_NOSIGNAL;
        const MORE = MSG_MORE;
        const WAIT_FOR_ONE = 0x1_0000;
        const ZERO_COPY = 0x400_0000;
        const FAST_OPEN = 0x2000_0000;
        const CLOSE_ON_EXEC = MSG_CMSG_CLOEXEC;
    }
}

impl MessageFlags {
    pub fn dont_wait_if(is_nonblocking: bool) -> Self {
        if is_nonblocking { Self::DONT_WAIT } else { Self::empty() }
    }
}

pub struct Outgoing<'a> {
    pub buffer: &'a mut Buffer,
    pub flags: MessageFlags,
    /// Empty if the call names none.
    pub destination: &'a [u8],
    pub control: &'a [u8],
    /// A fault has cut a write to a stream short.
    pub is_complete: bool,
}

impl<'a> Outgoing<'a> {
    pub fn new(buffer: &'a mut Buffer, flags: MessageFlags) -> Self {
        Self { buffer, flags, destination: &[], control: &[], is_complete: false }
    }
}

pub struct Incoming<'a> {
    pub buffer: &'a mut Buffer,
    pub flags: MessageFlags,
    pub source: Address,
    pub control: ControlWriter,
    /// For `msg_flags`.
    pub result_flags: MessageFlags,
    /// A stream has met a boundary that even `MSG_WAITALL` doesn't cross.
    pub(super) is_complete: bool,
}

impl<'a> Incoming<'a> {
    /// With no room for control messages.
    pub fn new(buffer: &'a mut Buffer, flags: MessageFlags) -> Self {
        Self {
            buffer,
            flags,
            source: Address::new(),
            control: ControlWriter::default(),
            result_flags: flags & MessageFlags::CLOSE_ON_EXEC,
            is_complete: false,
        }
    }

    pub fn is_at_boundary(&self) -> bool {
        self.is_complete
    }

    /// `msg_flags`, once the message has been received.
    pub fn reported_flags(&self) -> u32 {
        let mut flags = self.result_flags;
        flags.set(MessageFlags::CONTROL_TRUNCATED, self.control.is_truncated);
        flags.bits()
    }

    pub(super) fn is_peek(&self) -> bool {
        self.flags.contains(MessageFlags::PEEK)
    }

    /// Copies as much of a datagram as fits. Returns the length that the call reports.
    pub(super) fn put_datagram(
        &mut self,
        user: &crate::user::UserMemory,
        payload: &[u8],
    ) -> Result<usize, crate::platform::BadAddress> {
        let copied = payload.len().min(self.buffer.remaining());
        self.buffer.put(user, &payload[..copied])?;
        self.result_flags.set(MessageFlags::TRUNCATED, copied < payload.len());
        Ok(if self.flags.contains(MessageFlags::TRUNCATED) { payload.len() } else { copied })
    }

    /// What a datagram socket answers when it is empty and shut down for reading.
    pub(super) fn end_of_datagrams(&self) -> Result<usize> {
        if self.flags.contains(MessageFlags::DONT_WAIT) { Err(Errno::EAGAIN.into()) } else { Ok(0) }
    }
}

/// The `sa_family` that an address starts with.
pub(super) fn family_of(address: &[u8]) -> Result<u32, Errno> {
    Ok(u16::read_from_prefix(address).map_err(|_| Errno::EINVAL)?.0.into())
}
