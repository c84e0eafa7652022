//! TCP's payload, copied straight between the caller's memory and the stack's buffers.

use tidelock_net::{Fault, SendFlags, SocketId};

use super::ancillary;
use crate::prelude::*;
use crate::socket::{Incoming, MessageFlags, Outgoing, control};

pub fn send(kernel: &mut Kernel, id: SocketId, message: &mut Outgoing) -> Result<usize> {
    if message.flags.contains(MessageFlags::FAST_OPEN) {
        // As with `net.ipv4.tcp_fastopen = 0`.
        return Err(Errno::EOPNOTSUPP.into());
    }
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

pub fn receive(kernel: &mut Kernel, id: SocketId, message: &mut Incoming) -> Result<usize> {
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
    Ok(kernel.network.stack.receive(kernel.now, id, capacity, peek, drain)?)
}
