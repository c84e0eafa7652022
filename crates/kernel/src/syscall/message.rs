//! Calls that send and receive on sockets: one buffer, one message, or a batch of messages.

use core::mem::offset_of;

use linux_raw_sys::general;

use super::socket::{MAX_ADDRESS_BYTES, count_of, read_address, socket_of, write_address};
use super::timeout;
use crate::prelude::*;
use crate::signal;
use crate::socket::{Address, Incoming, MessageFlags, Outgoing, Socket};
use crate::time::{Deadline, Timespec};
use crate::user::IoVec;

syscalls![
    sendto(_, Data, _, MessageFlags, Address, _),
    recvfrom(_, Data, _, MessageFlags, Address, Int),
    sendmsg(_, Message, MessageFlags),
    recvmsg(_, Message, MessageFlags),
    sendmmsg(_, _, _, MessageFlags),
    recvmmsg(_, _, _, MessageFlags, Timespec)
];

/// Bounds the ranges of a message and the messages of a batch.
const UIO_MAXIOV: usize = general::UIO_MAXIOV as usize;
/// Linux's `net.core.optmem_max`.
const MAX_CONTROL_BYTES: usize = 128 << 10;
/// What it takes Linux to receive a message, after which it looks at the timeout of `recvmmsg`.
const RECEIVING_TIME: Span = Span::from_micros(1);

/// `struct msghdr`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
pub(super) struct MsgHdr {
    name: UserPtr<u8>,
    pub name_length: i32,
    padding: u32,
    ranges: UserPtr<IoVec>,
    pub range_count: usize,
    control: UserPtr<u8>,
    pub control_length: usize,
    flags: u32,
    end_padding: u32,
}

/// `struct mmsghdr`.
#[repr(C)]
struct MMsgHdr {
    header: MsgHdr,
    length: u32,
}

impl MsgHdr {
    pub fn control_room(&self) -> usize {
        if self.control.is_null() { 0 } else { self.control_length }
    }

    pub fn read(kernel: &Kernel, pointer: UserPtr<Self>) -> Result<(Self, Buffer)> {
        let mut header = kernel.user.peek(pointer)?;
        header.name_length = match header.name.is_null() {
            true => 0,
            false => count_of(header.name_length)?.min(MAX_ADDRESS_BYTES) as i32,
        };
        if header.range_count > UIO_MAXIOV {
            return Err(Errno::EMSGSIZE.into());
        }
        let buffer = Buffer::gather(&kernel.user, header.ranges, header.range_count)?;
        Ok((header, buffer.in_user_space()?))
    }
}

fn field<T, F>(structure: UserPtr<T>, offset: usize) -> UserPtr<F> {
    structure.cast::<u8>().at(offset).cast()
}

fn socket_and_flags(kernel: &mut Kernel, fd: Fd, flags: u32) -> Result<(Rc<Socket>, MessageFlags)> {
    let (socket, waiting) = socket_of(kernel, fd)?;
    Ok((socket, MessageFlags::from_bits_truncate(flags) | waiting))
}

/// Unlike `read` and `write`, these calls shorten a range before they check it.
fn data_of(start: UserPtr<u8>, length: usize) -> Result<Buffer> {
    Ok(Buffer::new(start, length.min(Buffer::MAX_BYTES)).in_user_space()?)
}

fn sendto(
    kernel: &mut Kernel,
    fd: Fd,
    data: UserPtr<u8>,
    length: usize,
    flags: u32,
    address: UserPtr<u8>,
    address_length: i32,
) -> SyscallResult {
    let buffer = data_of(data, length)?;
    let (socket, flags) = socket_and_flags(kernel, fd, flags)?;
    let enter = |kernel: &mut Kernel| {
        let destination = match address.is_null() {
            true => Address::new(),
            false => read_address(kernel, address, address_length)?,
        };
        super::texts::on_send(kernel, fd, &buffer);
        Ok(Sending { buffer, flags, destination, control: Vec::new() })
    };
    kernel.with_state(enter, |kernel, sending| Ok(sending.attempt(kernel, &socket)?.bytes as u64))
}

fn recvfrom(
    kernel: &mut Kernel,
    fd: Fd,
    data: UserPtr<u8>,
    length: usize,
    flags: u32,
    address: UserPtr<u8>,
    address_length: UserPtr<i32>,
) -> SyscallResult {
    let buffer = data_of(data, length)?;
    let (socket, flags) = socket_and_flags(kernel, fd, flags)?;
    kernel.with_state(
        |_| Ok((buffer, flags)),
        |kernel, (buffer, flags)| {
            let mut message = Incoming::new(buffer, *flags);
            let received = socket.receive(kernel, &mut message)?;
            if !address.is_null() {
                write_address(kernel, &message.source, address, address_length)?;
            }
            Ok(received as u64)
        },
    )
}

fn sendmsg(kernel: &mut Kernel, fd: Fd, header: UserPtr<MsgHdr>, flags: u32) -> SyscallResult {
    let (socket, flags) = socket_and_flags(kernel, fd, flags)?;
    Ok(send_message(kernel, fd, &socket, header, flags)?.bytes as u64)
}

fn recvmsg(kernel: &mut Kernel, fd: Fd, header: UserPtr<MsgHdr>, flags: u32) -> SyscallResult {
    let (socket, flags) = socket_and_flags(kernel, fd, flags)?;
    Ok(receive_message(kernel, &socket, header, flags)?.bytes as u64)
}

fn sendmmsg(
    kernel: &mut Kernel,
    fd: Fd,
    entries: UserPtr<MMsgHdr>,
    count: i32,
    flags: u32,
) -> SyscallResult {
    let (socket, flags) = socket_and_flags(kernel, fd, flags)?;
    run_batch(kernel, entries, count, |kernel, header, _| {
        send_message(kernel, fd, &socket, header, flags)
    })
}

/// As on Linux, the timeout is looked at only after a message has arrived.
fn recvmmsg(
    kernel: &mut Kernel,
    fd: Fd,
    entries: UserPtr<MMsgHdr>,
    count: i32,
    flags: u32,
    timeout: UserPtr<Timespec>,
) -> SyscallResult {
    let deadline = timeout::after(kernel, timeout, Timespec::span)?;
    let (socket, flags) = socket_and_flags(kernel, fd, flags)?;
    // Alone of the calls that receive, this one begins with an error, before the data that has arrived.
    if !kernel.call().has_blocked
        && !flags.contains(MessageFlags::ERROR_QUEUE)
        && let Some(errno) = socket.endpoint.take_error(kernel)
    {
        return Err(errno.into());
    }
    let received = run_batch(kernel, entries, count, |kernel, header, index| {
        let has_enough = index > 0 && flags.contains(MessageFlags::WAIT_FOR_ONE);
        let flags = flags | MessageFlags::dont_wait_if(has_enough);
        let moved = receive_message(kernel, &socket, header, flags).inspect_err(|error| {
            if let (Error::Errno(errno), 1..) = (error, index) {
                socket.endpoint.keep_error(kernel, *errno);
            }
        })?;
        // An error that is waiting is left for the next call, which has nothing else to report.
        let has_error = socket.endpoint.readiness(kernel).contains(Events::ERR);
        let is_late = deadline != Deadline::NEVER && deadline.left(kernel) <= RECEIVING_TIME;
        Ok(Moved { ends_batch: has_error || is_late, ..moved })
    })?;
    kernel.user.write_optional(timeout, &(deadline.left(kernel) - RECEIVING_TIME).into())?;
    Ok(received)
}

pub(super) struct Moved {
    pub bytes: usize,
    ends_batch: bool,
}

/// Moves messages in order. An error is reported only if it comes first.
fn run_batch(
    kernel: &mut Kernel,
    entries: UserPtr<MMsgHdr>,
    count: i32,
    mut transfer: impl FnMut(&mut Kernel, UserPtr<MsgHdr>, usize) -> Result<Moved>,
) -> SyscallResult {
    kernel.with_state(
        |_| Ok(0),
        |kernel, done: &mut usize| {
            while *done < (count as u32 as usize).min(UIO_MAXIOV) {
                let entry = entries.at(*done);
                let moved = match transfer(kernel, entry.cast(), *done) {
                    Ok(moved) => moved,
                    Err(Error::Errno(_)) if *done > 0 => break,
                    Err(Error::Block(_)) if *done > 0 && signal::is_interrupted(kernel) => break,
                    Err(error) => return Err(error),
                };
                kernel
                    .user
                    .write(field(entry, offset_of!(MMsgHdr, length)), &(moved.bytes as u32))?;
                *done += 1;
                if moved.ends_batch {
                    break;
                }
            }
            Ok(*done as u64)
        },
    )
}

/// A message to be sent, as the call first read it.
pub(super) struct Sending {
    pub buffer: Buffer,
    pub flags: MessageFlags,
    pub destination: Address,
    pub control: Vec<u8>,
}

impl Sending {
    pub fn read(kernel: &Kernel, pointer: UserPtr<MsgHdr>, flags: MessageFlags) -> Result<Self> {
        let (header, buffer) = MsgHdr::read(kernel, pointer)?;
        let destination = read_address(kernel, header.name, header.name_length)?;
        if header.control_length > MAX_CONTROL_BYTES {
            return Err(Errno::ENOBUFS.into());
        }
        let control = kernel.user.read_array(header.control, header.control_length)?;
        Ok(Self { buffer, flags, destination, control })
    }

    #[inline]
    pub fn attempt(&mut self, kernel: &mut Kernel, socket: &Socket) -> Result<Moved> {
        let Self { buffer, flags, destination, control } = self;
        let bytes = socket.send(
            kernel,
            &mut Outgoing { destination, control, ..Outgoing::new(buffer, *flags) },
        )?;
        Ok(Moved { bytes, ends_batch: buffer.remaining() > 0 })
    }
}

fn send_message(
    kernel: &mut Kernel,
    fd: Fd,
    socket: &Socket,
    pointer: UserPtr<MsgHdr>,
    flags: MessageFlags,
) -> Result<Moved> {
    let enter = |kernel: &mut Kernel| {
        Sending::read(kernel, pointer, flags)
            .inspect(|sending| super::texts::on_send(kernel, fd, &sending.buffer))
    };
    kernel.with_state(enter, |kernel, sending| sending.attempt(kernel, socket))
}

fn receive_message(
    kernel: &mut Kernel,
    socket: &Socket,
    pointer: UserPtr<MsgHdr>,
    flags: MessageFlags,
) -> Result<Moved> {
    let enter = |kernel: &mut Kernel| Ok((MsgHdr::read(kernel, pointer)?, flags));
    kernel.with_state(enter, |kernel, ((header, buffer), flags)| {
        let mut message = Incoming::new(buffer, *flags);
        message.control.room = header.control_room();
        let bytes = socket.receive(kernel, &mut message)?;
        report_message(kernel, pointer, header, message)?;
        Ok(Moved { bytes, ends_batch: false })
    })
}

/// Tells the caller all about a received message but its data. `header` was read from `pointer`.
pub(super) fn report_message(
    kernel: &Kernel,
    pointer: UserPtr<MsgHdr>,
    header: &MsgHdr,
    message: Incoming,
) -> Result<()> {
    if !header.name.is_null() {
        let length = field(pointer, offset_of!(MsgHdr, name_length));
        write_address(kernel, &message.source, header.name, length)?;
    }
    let control = &message.control.bytes;
    kernel.user.write_bytes(header.control.address(), control)?;
    kernel.user.write(field(pointer, offset_of!(MsgHdr, control_length)), &control.len())?;
    Ok(kernel.user.write(field(pointer, offset_of!(MsgHdr, flags)), &message.reported_flags())?)
}
