//! What is TCP's own. Payload is copied straight between the caller's memory and the stack's
//! buffers.

use linux_raw_sys::net::{SOCK_STREAM, SOL_TCP, TCP_CM_INQ, TCP_INQ};
use tidelock_net::{self as net, Fault, SendFlags, SocketId, State};

use super::ancillary;
use crate::network::Network;
use crate::prelude::*;
use crate::signal;
use crate::socket::options::timestamps;
use crate::socket::{Incoming, MessageFlags, Outgoing, Socket, control};
use crate::time::Deadline;

pub fn send(
    kernel: &mut Kernel,
    id: SocketId,
    socket: &Socket,
    message: &mut Outgoing,
) -> Result<usize> {
    kernel.network.stack.prefetch_socket(id);
    kernel.network.prefetch_way_out(id);
    for control in control::parse(message.control) {
        ancillary::check_socket_level(&control?)?;
    }
    let peer = || kernel.network.stack.peer_address(id).ok();
    timestamps::check_sending(kernel, &socket.settings.borrow(), message.control, peer)?;
    let cut = kernel.may_cut_transfers().then(|| cut_write(kernel, id, socket, message)).flatten();
    let flags = SendFlags {
        more: message.flags.contains(MessageFlags::MORE),
        urgent: message.flags.contains(MessageFlags::OUT_OF_BAND),
        end_of_record: message.flags.contains(MessageFlags::END_OF_RECORD) && cut.is_none(),
    };
    let length = cut.unwrap_or(message.buffer.remaining());
    message.is_complete = cut.is_some();
    let lent = message.buffer.lent_ahead(length);
    let fill = |piece: &mut [u8]| message.buffer.take(&kernel.user, piece).map_err(|_| Fault);
    let sent = kernel.network.stack.send(kernel.now, id, length, flags, fill)?;
    if !lent.is_empty() {
        kernel.network.stack.lend_sent(id, &lent, sent);
    }
    Ok(sent)
}

/// `MSG_FASTOPEN`. With no cookie the SYN carries no data, so this is a `connect` before the send.
pub fn open_fast(kernel: &mut Kernel, socket: &Socket, message: &mut Outgoing) -> Result<()> {
    message.flags.remove(MessageFlags::FAST_OPEN);
    let connected = match kernel.call().has_blocked {
        false => socket.endpoint.connect(kernel, socket, message.destination),
        true => socket.endpoint.continue_connect(kernel, socket, message.destination),
    };
    match connected {
        Err(Error::Errno(Errno::EINPROGRESS | Errno::EALREADY))
            if !message.flags.contains(MessageFlags::DONT_WAIT) =>
        {
            Err(Errno::EAGAIN.into())
        }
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
    let cut = kernel.may_cut_transfers().then(|| cut_read(kernel, id, socket, message)).flatten();
    let capacity = cut.unwrap_or(message.buffer.remaining());
    let peek = message.is_peek().then(|| message.buffer.done());
    let discards = message.flags.contains(MessageFlags::TRUNCATED);
    let stack = &kernel.network.stack;
    message.buffer.lend_ahead(|| stack.lent_unread(id, capacity.min(stack.queues(id).readable)));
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
        tell_what_is_left(&mut kernel.network, id, message);
    }
    Ok(received)
}

/// Linux cuts a write short when it has no room for a new segment, unless the call may wait for that.
/// It has room in a nearly empty buffer, and where it has said so. Room comes back as an event, which a program with edge-triggered `epoll` waits for.
fn cut_write(
    kernel: &mut Kernel,
    id: SocketId,
    socket: &Socket,
    message: &Outgoing,
) -> Option<usize> {
    if !message.flags.contains(MessageFlags::DONT_WAIT)
        || message.flags.contains(MessageFlags::OUT_OF_BAND)
    {
        return None;
    }
    // The last segment may have room for any number of bytes, as long as it has not been sent.
    let stack = &kernel.network.stack;
    let least = if stack.queues(id).unsent > 0 { 1 } else { stack.path_mtu(id).ok()? as usize };
    let least = least.max(stack.certain_room_bytes(id));
    let bytes = kernel.cut_write(least..message.buffer.remaining())?;
    kernel.notify(socket.channel, Events::WRITABLE);
    Some(bytes)
}

/// A read is short if the rest has not arrived yet, so the rest is announced as newly arrived. That
/// can't be if the program knows better: it has measured the queue, or could have seen the FIN.
fn cut_read(
    kernel: &mut Kernel,
    id: SocketId,
    socket: &Socket,
    message: &Incoming,
) -> Option<usize> {
    let measures = message.is_peek() || socket.settings.borrow().is_on(SOL_TCP, TCP_INQ);
    socket.is_measured.update(|was| was || measures);
    let stack = &mut kernel.network.stack;
    if socket.is_measured.get() || stack.readiness(id).contains(net::Events::READ_HANG_UP) {
        return None;
    }
    let available = stack.queues(id).readable.min(message.buffer.remaining());
    let earlier = Vec::from_iter(stack.earlier_lengths(id).take_while(|&bytes| bytes < available));
    // Between hosts, any router or peer may lower the MSS, as far as `net.ipv4.tcp_min_snd_mss`.
    const TCP_MIN_SND_MSS: usize = 48;
    let least = if stack.is_looped_back(id) { available } else { TCP_MIN_SND_MSS };
    let bytes = kernel.cut_read(least..available, &earlier)?;
    kernel.notify(socket.channel, Events::READABLE);
    Some(bytes)
}

/// The end of the stream counts as a byte, so that the reader comes back for it.
fn tell_what_is_left(network: &mut Network, id: SocketId, message: &mut Incoming) {
    let stack = &mut network.stack;
    let left = (stack.queues(id).readable + usize::from(stack.has_fin(id))) as u32;
    // A call that takes several pieces reports only after the last.
    message.control.bytes.clear();
    message.control.put(SOL_TCP, TCP_CM_INQ, &left);
}

/// With `SO_LINGER`, a socket's last `close` waits until the peer has acknowledged everything. A
/// signal or the timeout ends the wait, and the connection then goes on by itself as any other.
pub struct Lingering {
    id: SocketId,
    channel: Channel,
    deadline: Deadline,
}

impl Lingering {
    /// `fd` is about to be closed. If that must wait, the call holds the file from now on.
    pub fn begin(kernel: &mut Kernel, fd: Fd) -> Option<Self> {
        let file = kernel.process().descriptors.get(fd).ok()?.file;
        let socket = kernel.files[file].object_as::<Socket>()?;
        let id = socket.endpoint.in_stack().filter(|_| socket.identity.kind == SOCK_STREAM)?;
        let stack = &mut kernel.network.stack;
        let timeout = stack.options(id).linger.filter(|&timeout| timeout != Span::ZERO)?;
        // Closing with unread data resets the connection, which leaves nothing to wait for.
        if kernel.files[file].is_shared() || stack.queues(id).readable > 0 {
            return None;
        }
        stack.shutdown(kernel.now, id, net::Shutdown::Both).ok()?;
        kernel.hold_file(file);
        Some(Self { id, channel: socket.channel, deadline: Deadline::after(kernel, timeout) })
    }

    pub fn wait(&self, kernel: &mut Kernel) -> Result<()> {
        let state = kernel.network.stack.state(self.id);
        let is_waiting = matches!(state, State::FinWait1 | State::Closing | State::LastAck);
        if !is_waiting || self.deadline.has_passed(kernel) || signal::is_interrupted(kernel) {
            return Ok(());
        }
        kernel.wait_on(self.channel, Events::all());
        Err(self.deadline.block(kernel, Interruption::Fails))
    }
}
