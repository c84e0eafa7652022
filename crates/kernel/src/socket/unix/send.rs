//! Putting messages in another Unix socket's queue.

use linux_raw_sys::net::{SOCK_DGRAM, SOCK_STREAM};

use super::ancillary::{Ancillary, Credentials};
use super::{Message, connection, garbage, name, system_log, truesize};
use crate::prelude::*;
use crate::socket::{MessageFlags, Outgoing, Socket};

/// The longest message that Linux cuts from a stream.
const MAX_PIECE_BYTES: usize = 36_544;

/// Sends one piece of the message.
pub fn stream(kernel: &mut Kernel, id: Channel, message: &mut Outgoing) -> Result<usize> {
    let ancillary = Ancillary::parse(kernel, message.control)?;
    if message.flags.contains(MessageFlags::OUT_OF_BAND) {
        return Err(Error::unsupported("sendmsg:AF_UNIX+MSG_OOB", Errno::EOPNOTSUPP));
    }
    // A sender that was waiting for room hears of a reset. A later one only finds the stream shut.
    if kernel.call().has_blocked
        && let Some(errno) = kernel.sockets.unix[id].error.take()
    {
        return Err(errno.into());
    }
    let state = &kernel.sockets.unix[id];
    let peer = match (state.peer_id(), message.destination) {
        (Some(_), []) if state.shutdown.write => Err(Errno::EPIPE),
        (Some(peer), []) => Ok(peer),
        (None, []) => Err(Errno::ENOTCONN),
        (Some(_), _) => Err(Errno::EISCONN),
        (None, _) => Err(Errno::EOPNOTSUPP),
    }?;
    let most = MAX_PIECE_BYTES.min(state.send_capacity_bytes / 2 - 64);
    let length = message.buffer.remaining().min(most);
    if length == 0 {
        return Ok(0);
    }
    // The peer may have been shut before there was a connection to tell.
    let shut = kernel.sockets.unix[peer].shutdown.read.then_some(Errno::EPIPE);
    match kernel.sockets.unix[id].error.take().or(shut) {
        Some(errno) => Err(errno.into()),
        None => deliver(kernel, id, peer, message.buffer, length, ancillary),
    }
}

/// For `SOCK_SEQPACKET` too, which differs only in needing a connection.
pub fn datagram(kernel: &mut Kernel, socket: &Socket, message: &mut Outgoing) -> Result<usize> {
    let id = socket.channel;
    let ancillary = Ancillary::parse(kernel, message.control)?;
    if message.flags.contains(MessageFlags::OUT_OF_BAND) {
        return Err(Errno::EOPNOTSUPP.into());
    }
    let state = &kernel.sockets.unix[id];
    let named = Some(message.destination).filter(|it| state.kind == SOCK_DGRAM && !it.is_empty());
    let (peer, length) = (state.peer_id().ok_or(Errno::ENOTCONN), message.buffer.remaining());
    match named {
        Some(address) => name::check(address)?,
        None => _ = peer?,
    }
    name::autobind_if_passing_credentials(&mut kernel.sockets, socket);
    let state = &mut kernel.sockets.unix[id];
    if length > state.send_capacity_bytes - 32 {
        return Err(Errno::EMSGSIZE.into());
    }
    if let Some(errno) = state.error.take().or(state.shutdown.write.then_some(Errno::EPIPE)) {
        return Err(errno.into());
    }
    let receiver = match named {
        Some(address) => name::find(kernel, id, address)?,
        None => peer?,
    };
    check_receiver(kernel, id, receiver)?;
    deliver(kernel, id, receiver, message.buffer, length, ancillary)
}

fn check_receiver(kernel: &mut Kernel, id: Channel, receiver: Channel) -> Result<(), Errno> {
    let Some(state) = kernel.sockets.unix.get(receiver) else {
        connection::change_peer(kernel, id, None);
        return Err(Errno::ECONNREFUSED);
    };
    connection::check_may_send(state, id)?;
    if state.shutdown.read {
        return Err(Errno::EPIPE);
    }
    if state.is_full_for(id) {
        state.held_back.insert(id);
        return Err(Errno::EAGAIN);
    }
    Ok(())
}

fn deliver(
    kernel: &mut Kernel,
    sender: Channel,
    receiver: Channel,
    buffer: &mut Buffer,
    length: usize,
    mut ancillary: Ancillary,
) -> Result<usize> {
    let state = &kernel.sockets.unix[sender];
    if state.sent_bytes >= state.send_capacity_bytes {
        return Err(Errno::EAGAIN.into());
    }
    let lent = buffer.lent_ahead(if state.kind == SOCK_STREAM { length } else { 0 });
    let mut bytes = vec![0; length];
    buffer.take(&kernel.user, &mut bytes)?;
    if kernel.sockets.unix.system_log == Some(receiver) {
        system_log::receive(kernel, bytes);
        return Ok(length);
    }
    let is_wanted = [sender, receiver].iter().any(|&id| kernel.sockets.unix[id].passes_credentials);
    if !is_wanted && !ancillary.claims_credentials {
        ancillary.credentials = Credentials::UNKNOWN;
    }
    if ancillary.files.iter().any(|&file| garbage::socket_of(kernel, file).is_some()) {
        kernel.sockets.unix.carriers.insert(receiver);
    }
    let state = &mut kernel.sockets.unix[sender];
    ancillary.files.iter().for_each(|&file| kernel.files.retain(file));
    let (source, cost_bytes) = (state.name.clone(), truesize::of(state.kind, length));
    let message = Message {
        bytes,
        lent,
        consumed: 0,
        cost_bytes,
        sender,
        source,
        arrival: kernel.now,
        ancillary,
    };
    state.sent_bytes += cost_bytes;
    kernel.sockets.unix[receiver].queue.push_back(message);
    kernel.notify(receiver, Events::READABLE);
    Ok(length)
}
