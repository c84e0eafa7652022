//! What is TCP's own. Payload is copied straight between the caller's memory and the stack's
//! buffers.

use linux_raw_sys::net::{SOCK_STREAM, SOL_TCP, TCP_CM_INQ, TCP_INQ};
use tidelock_net::{self as net, Fault, SendFlags, SocketId, State};

use super::ancillary;
use crate::prelude::*;
use crate::signal;
use crate::socket::options::timestamps;
use crate::socket::{Incoming, MessageFlags, Outgoing, Socket, control};

pub fn send(kernel: &mut Kernel, id: SocketId, message: &mut Outgoing) -> Result<usize> {
    kernel.network.stack.prefetch_socket(id);
    kernel.network.prefetch_way_out(id);
    for control in control::parse(message.control) {
        ancillary::check_socket_level(&control?)?;
    }
    let flags = SendFlags {
        more: message.flags.contains(MessageFlags::MORE),
        urgent: message.flags.contains(MessageFlags::OUT_OF_BAND),
    };
    let length = message.buffer.remaining();
    let fill = |piece: &mut [u8]| message.buffer.take(&kernel.user, piece).map_err(|_| Fault);
    Ok(kernel.network.stack.send(kernel.now, id, length, flags, fill)?)
}

/// `MSG_FASTOPEN`. With no cookie the SYN carries no data, so this is a `connect` before the send.
pub fn open_fast(kernel: &mut Kernel, socket: &Socket, message: &mut Outgoing) -> Result<()> {
    message.flags.remove(MessageFlags::FAST_OPEN);
    let has_waited = kernel.call().has_blocked;
    match socket.endpoint.connect(kernel, socket, message.destination) {
        Err(Error::Errno(Errno::EINPROGRESS | Errno::EALREADY))
            if !message.flags.contains(MessageFlags::DONT_WAIT) =>
        {
            Err(Errno::EAGAIN.into())
        }
        Err(Error::Errno(Errno::EISCONN)) if has_waited => Ok(()),
        result => result,
    }
}

pub fn receive(
    kernel: &mut Kernel,
    id: SocketId,
    socket: &Socket,
    message: &mut Incoming,
) -> Result<usize> {
    if message.flags.contains(MessageFlags::ERROR_QUEUE) {
        return Err(Errno::EAGAIN.into());
    }
    if message.flags.contains(MessageFlags::OUT_OF_BAND) {
        let Some(byte) = kernel.network.stack.receive_urgent(id, message.is_peek())? else {
            return Ok(0);
        };
        message.result_flags |= MessageFlags::OUT_OF_BAND;
        return Ok(message.put_datagram(&kernel.user, &[byte])?);
    }
    if message.control.room > 0 && timestamps::are_wanted(&socket.settings.borrow()) {
        return Err(Error::unsupported("recvmsg:SOCK_STREAM+SO_TIMESTAMP", Errno::EINVAL));
    }
    let capacity = message.buffer.remaining();
    let peek = message.is_peek().then(|| message.buffer.done());
    let discards = message.flags.contains(MessageFlags::TRUNCATED);
    let drain = |piece: &[u8]| {
        if discards {
            message.buffer.skip(piece.len());
            return Ok(());
        }
        message.buffer.put(&kernel.user, piece).map_err(|_| Fault)
    };
    let received = kernel.network.stack.receive(kernel.now, id, capacity, peek, drain)?;
    message.is_complete |= kernel.network.stack.at_urgent_mark(id);
    if message.control.room > 0 && socket.settings.borrow().is_on(SOL_TCP, TCP_INQ) {
        tell_what_is_left(kernel, id, message);
    }
    Ok(received)
}

/// The end of the stream counts as a byte, so that the reader comes back for it.
fn tell_what_is_left(kernel: &mut Kernel, id: SocketId, message: &mut Incoming) {
    let stack = &mut kernel.network.stack;
    let has_ended = stack.readiness(id).contains(net::Events::READ_HANG_UP);
    let left = stack.queues(id).readable.max(has_ended.into()) as u32;
    // A call that takes several pieces reports only after the last.
    message.control.bytes.clear();
    message.control.put(SOL_TCP, TCP_CM_INQ, &left);
}

/// With `SO_LINGER`, a socket's last `close` waits until the peer has acknowledged everything. A
/// signal or the timeout ends the wait, and the connection then goes on by itself as any other.
pub fn linger(kernel: &mut Kernel, fd: Fd) -> Result<()> {
    let file = kernel.process().descriptors.get(fd)?.file;
    let Some(socket) = kernel.files[file].object_as::<Socket>() else { return Ok(()) };
    let is_stream = socket.identity.kind == SOCK_STREAM;
    let Some(id) = socket.endpoint.in_stack().filter(|_| is_stream) else { return Ok(()) };
    let timeout = kernel.network.stack.options(id).linger.unwrap_or_default();
    if timeout == Span::ZERO {
        return Ok(());
    }
    if !kernel.call().has_blocked {
        // Closing with unread data resets the connection, which leaves nothing to wait for.
        let stack = &mut kernel.network.stack;
        let must_wait = !kernel.files[file].is_shared() && stack.queues(id).readable == 0;
        if !must_wait || stack.shutdown(kernel.now, id, net::Shutdown::Both).is_err() {
            return Ok(());
        }
    }
    let deadline = kernel.deadline_after(timeout);
    let state = kernel.network.stack.state(id);
    let is_waiting = matches!(state, State::FinWait1 | State::Closing | State::LastAck);
    if !is_waiting || kernel.now >= deadline || signal::is_interrupted(kernel) {
        return Ok(());
    }
    kernel.wake_at(deadline);
    Err(kernel.block_on(socket.channel, Events::all()))
}
