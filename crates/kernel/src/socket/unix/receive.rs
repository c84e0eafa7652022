//! Taking messages from a Unix socket's queue.

use linux_raw_sys::net::{SCM_CREDENTIALS, SO_PASSCRED, SOCK_SEQPACKET, SOL_SOCKET};

use super::ancillary::{self, Credentials};
use super::wake_held_back;
use crate::prelude::*;
use crate::socket::options::timestamps;
use crate::socket::{Incoming, MessageFlags, Socket};

/// Reads across messages, but not past one that has files, nor into another sender's if the
/// reader is told who sent them.
pub fn stream(kernel: &mut Kernel, socket: &Socket, incoming: &mut Incoming) -> Result<usize> {
    let id = socket.channel;
    let state = &mut kernel.sockets.unix[id];
    if state.peer.is_none() || incoming.flags.contains(MessageFlags::OUT_OF_BAND) {
        return Err(Errno::EINVAL.into());
    }
    let Some(first) = state.queue.front() else {
        let errno = state.error.take().or((!state.shutdown.read).then_some(Errno::EAGAIN));
        errno.map_or(Ok(()), Err)?;
        if incoming.buffer.done() == 0 {
            // Even the stream's end has a sender, who is all zeros.
            tell(kernel, incoming, credentials_for(socket, Credentials::default()), &[]);
        }
        return Ok(0);
    };
    incoming.source = first.source.as_source();
    let sender = credentials_for(socket, first.ancillary.credentials);

    let (mut copied, mut emptied, mut files) = (0, 0, Vec::new());
    for message in &mut state.queue {
        if sender.is_some_and(|sender| sender != message.ancillary.credentials) {
            incoming.is_complete = true;
            break;
        }
        let (start, length) =
            (message.consumed, message.unread().len().min(incoming.buffer.remaining()));
        let piece = &mut message.bytes[start..start + length];
        message.lent.renew(start as u64, piece);
        incoming.buffer.lend_ahead(|| message.lent.slice(start as u64..(start + length) as u64));
        match incoming.buffer.put(&kernel.user, piece) {
            Ok(()) => copied += length,
            Err(fault) if copied == 0 => return Err(fault.into()),
            Err(_) => break,
        }
        if incoming.is_peek() {
            files = message.ancillary.files.clone();
        } else {
            message.consumed += length;
            emptied += usize::from(message.unread().is_empty());
            files = core::mem::take(&mut message.ancillary.files);
        }
        // On Linux a peek that has its bytes still goes on to the next files.
        if !files.is_empty() || (incoming.buffer.remaining() == 0 && !incoming.is_peek()) {
            break;
        }
    }
    incoming.is_complete |= incoming.is_peek() || !files.is_empty();
    tell(kernel, incoming, sender, &files);
    if !incoming.is_peek() {
        (0..emptied).for_each(|_| discard_first(kernel, id));
        ancillary::release(kernel, files);
    }
    Ok(copied)
}

pub fn datagram(kernel: &mut Kernel, socket: &Socket, incoming: &mut Incoming) -> Result<usize> {
    let id = socket.channel;
    let state = &mut kernel.sockets.unix[id];
    let is_connection = state.kind == SOCK_SEQPACKET;
    if is_connection && state.peer.is_none() {
        return Err(Errno::ENOTCONN.into());
    }
    if incoming.flags.contains(MessageFlags::OUT_OF_BAND) {
        return Err(Errno::EOPNOTSUPP.into());
    }
    if let Some(errno) = state.error.take() {
        return Err(errno.into());
    }
    let state = &kernel.sockets.unix[id];
    let Some(message) = state.queue.front() else {
        return match state.shutdown.read {
            true if is_connection => Ok(0),
            true => incoming.end_of_datagrams(),
            false => Err(Errno::EAGAIN.into()),
        };
    };
    let reported = incoming.put_datagram(&kernel.user, &message.bytes);
    if reported.is_ok() {
        incoming.source = message.source.as_source();
        timestamps::stamp(
            kernel,
            &socket.settings.borrow(),
            message.arrival,
            &mut incoming.control,
        );
        let sender = credentials_for(socket, message.ancillary.credentials);
        let files = message.ancillary.files.clone();
        tell(kernel, incoming, sender, &files);
    }
    if !incoming.is_peek() {
        discard_first(kernel, id);
    }
    Ok(reported?)
}

fn credentials_for(reader: &Socket, credentials: Credentials) -> Option<Credentials> {
    reader.settings.borrow().is_on(SOL_SOCKET, SO_PASSCRED).then_some(credentials)
}

fn tell(
    kernel: &mut Kernel,
    incoming: &mut Incoming,
    sender: Option<Credentials>,
    files: &[FileId],
) {
    if let Some(sender) = sender {
        incoming.control.put(SOL_SOCKET, SCM_CREDENTIALS, &sender.shown_in(kernel.view()));
    }
    ancillary::install(kernel, files, incoming);
}

fn discard_first(kernel: &mut Kernel, id: Channel) {
    let Some(message) = kernel.sockets.unix[id].queue.pop_front() else { return };
    if let Some(sender) = kernel.sockets.unix.get(message.sender) {
        sender.sent_bytes -= message.cost_bytes;
        if sender.is_writable() {
            kernel.notify(message.sender, Events::ROOM);
        }
    }
    wake_held_back(kernel, id);
    ancillary::release(kernel, message.ancillary.files);
}

pub fn discard_queue(kernel: &mut Kernel, id: Channel) {
    while !kernel.sockets.unix[id].queue.is_empty() {
        discard_first(kernel, id);
    }
}
