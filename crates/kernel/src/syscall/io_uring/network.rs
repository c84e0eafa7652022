//! Operations on sockets. Like reads and writes, they are tried without blocking and then poll, so
//! neither `O_NONBLOCK` nor a socket's timeouts make any difference. `MSG_DONTWAIT` does.

use core::mem::{replace, take};

use linux_raw_sys::general::{O_CLOEXEC, O_NONBLOCK};
use syscalls::Sysno;
use tidelock_protocol::io_uring::Opcode;

use super::abi::{CQE_F_MORE, CQE_F_NOTIF, CQE_F_SOCK_NONEMPTY, Sqe, SqeFlags, lacking, require};
use super::calls::{self, FILE_ARGUMENT};
use super::files::Destination;
use super::request::{Action, Completion, FILE, Request};
use super::ring::Ring;
use crate::prelude::*;
use crate::socket::{Address, Incoming, MessageFlags, Socket};
use crate::syscall::allow_only;
use crate::syscall::message::{MsgHdr, Sending, report_message};
use crate::syscall::socket::{read_address, socket_of};
use crate::user::IoVec;

// The flags in `ioprio`.
const RECVSEND_POLL_FIRST: u32 = 1;
const RECV_MULTISHOT: u32 = 2;
const RECVSEND_FIXED_BUF: u32 = 4;
const SEND_ZC_REPORT_USAGE: u32 = 8;
const RECVSEND_BUNDLE: u32 = 16;
const SEND_VECTORIZED: u32 = 32;
const ACCEPT_MULTISHOT: u32 = 1;
const ACCEPT_DONTWAIT: u32 = 2;
const ACCEPT_POLL_FIRST: u32 = 4;

const NOTIF_USAGE_ZC_COPIED: u64 = 1 << 31;

/// Stages the address of a `bind` or a `connect`.
pub fn address(kernel: &mut Kernel, sqe: &Sqe) -> Result<u64> {
    let address = read_address(kernel, UserPtr::new(sqe.addr), sqe.off as i32)?;
    Ok(kernel.user.stage(&address))
}

pub fn socket(_: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let arguments = [sqe.fd as u64, sqe.off, sqe.len.into()];
    calls::opening(sqe, sqe.off, move |kernel| calls::run(kernel, Sysno::socket, arguments))
}

/// Runs the handler of a call that has no flag to keep it from blocking.
fn run_nonblocking(
    kernel: &mut Kernel,
    file: FileId,
    call: Sysno,
    arguments: [u64; 4],
) -> SyscallResult {
    let flags = kernel.files[file].flags;
    kernel.files[file].flags |= O_NONBLOCK;
    let outcome = calls::run(kernel, call, arguments);
    kernel.files[file].flags = flags;
    outcome
}

pub fn accept(_: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let (options, destination) = (u32::from(sqe.ioprio), Destination::of(sqe.file_index));
    let is_multishot = options & ACCEPT_MULTISHOT != 0;
    allow_only(options, ACCEPT_MULTISHOT | ACCEPT_DONTWAIT | ACCEPT_POLL_FIRST)?;
    allow_only(sqe.op_flags, O_CLOEXEC | O_NONBLOCK)?;
    require(destination == Destination::Descriptor || sqe.op_flags & O_CLOEXEC == 0)?;
    require(!is_multishot || !matches!(destination, Destination::Slot(_)))?;
    let arguments = [FILE_ARGUMENT, sqe.addr, sqe.off, sqe.op_flags.into()];
    Ok(Box::new(move |kernel, ring, request| {
        let mut accepted = ring.open_into(kernel, destination, |kernel| {
            run_nonblocking(kernel, request.file(), Sysno::accept4, arguments)
        });
        if options & ACCEPT_DONTWAIT == 0 {
            accepted = request.poll_if_refused(kernel, Events::IN, accepted);
        }
        Ok(Completion::of(accepted?).more_if(is_multishot, ring))
    }))
}

pub fn connect(kernel: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let arguments = [FILE_ARGUMENT, address(kernel, sqe)?, sqe.off, 0];
    Ok(Box::new(move |kernel, _, request| {
        match run_nonblocking(kernel, request.file(), Sysno::connect, arguments) {
            Err(Error::Errno(Errno::EINPROGRESS | Errno::EALREADY | Errno::EAGAIN)) => {
                Err(request.block(kernel, Events::OUT))
            }
            outcome => outcome.map(Completion::of),
        }
    }))
}

/// What a send and a receive have in common.
struct Transfer {
    /// The program's own.
    flags: MessageFlags,
    interest: Events,
    /// Whether the next attempt waits for the socket to be ready before it tries it.
    polls_first: bool,
}

impl Transfer {
    fn new(sqe: &Sqe, interest: Events, allowed_options: u32) -> Result<Self> {
        let options = u32::from(sqe.ioprio);
        allow_only(options, allowed_options | RECVSEND_POLL_FIRST | RECVSEND_BUNDLE)?;
        if options & (RECVSEND_BUNDLE | SEND_VECTORIZED) != 0 {
            let is_bundle = options & RECVSEND_BUNDLE != 0;
            let flag = if is_bundle { "IORING_RECVSEND_BUNDLE" } else { "IORING_SEND_VECTORIZED" };
            return Err(lacking(flag));
        }
        let flags = MessageFlags::from_bits_truncate(sqe.op_flags);
        Ok(Self { flags, interest, polls_first: options & RECVSEND_POLL_FIRST != 0 })
    }

    fn begin(&self, kernel: &mut Kernel, request: &Request) -> Result<Rc<Socket>> {
        let (socket, _) = socket_of(kernel, FILE)?;
        if self.polls_first && !self.flags.contains(MessageFlags::DONT_WAIT) {
            request.await_readiness(kernel, self.interest)?;
        }
        Ok(socket)
    }

    /// Calls `step` once, or under `MSG_WAITALL` until it has moved all of `length` bytes. It returns
    /// how many it has moved in all, and whether it has met a boundary that no transfer crosses.
    fn run(
        &self,
        kernel: &mut Kernel,
        request: &mut Request,
        socket: &Socket,
        length: usize,
        mut step: impl FnMut(&mut Kernel) -> Result<(usize, bool)>,
    ) -> Result<Completion> {
        let may_wait = !self.flags.contains(MessageFlags::DONT_WAIT);
        let wants_all = self.flags.contains(MessageFlags::WAIT_ALL);
        loop {
            let mut stepped = step(kernel);
            if may_wait {
                stepped = request.poll_if_refused(kernel, self.interest, stepped);
            }
            let (done, is_at_boundary) = stepped?;
            let is_short = wants_all && done < length;
            let has_moved = replace(&mut request.bytes_done, done) < done;
            let mut ends = Events::ERR | Events::HUP;
            ends.set(Events::RDHUP, self.interest == Events::IN);
            let is_over =
                is_at_boundary || (!has_moved && request.readiness(kernel).intersects(ends));
            let goes_on = is_short && may_wait && socket.is_stream();
            if goes_on
                && self.interest == Events::IN
                && self.flags.contains(MessageFlags::PEEK)
                && done > 0
            {
                // Linux would fill the buffer with the same bytes again and again.
                return Err(lacking("MSG_PEEK+MSG_WAITALL"));
            }
            if goes_on && is_over && !is_at_boundary {
                // Linux's next try meets the error, and reports the bytes so far in its place.
                socket.endpoint.take_error(kernel);
            }
            if !goes_on || is_over {
                request.bytes_done = 0;
                return Ok(Completion::of(done as u64).failed_if(is_short));
            }
            if !has_moved {
                return Err(request.block(kernel, self.interest));
            }
        }
    }
}

/// `IORING_OP_SEND` and `IORING_OP_SENDMSG`, with or without `_ZC`.
pub fn send(kernel: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let is = |opcode: Opcode| sqe.opcode == opcode as u8;
    let is_zero_copy = is(Opcode::SEND_ZC) || is(Opcode::SENDMSG_ZC);
    let options = if is_zero_copy { RECVSEND_FIXED_BUF | SEND_ZC_REPORT_USAGE } else { 0 };
    let transfer = Transfer::new(sqe, Events::OUT, options | SEND_VECTORIZED)?;
    let flags = (transfer.flags - MessageFlags::ZERO_COPY)
        | MessageFlags::DONT_WAIT
        | MessageFlags::NO_SIGNAL;
    let mut sending = if is(Opcode::SENDMSG) || is(Opcode::SENDMSG_ZC) {
        Sending::read(kernel, UserPtr::new(sqe.addr), flags)?
    } else {
        require(sqe.file_index <= u16::MAX.into())?;
        let destination = match sqe.off {
            0 => Address::new(),
            address => read_address(kernel, UserPtr::new(address), sqe.file_index as i32)?,
        };
        let buffer = Buffer::new(UserPtr::new(sqe.addr), sqe.len as usize);
        Sending { buffer, flags, destination, control: Vec::new() }
    };
    if sqe.has(SqeFlags::BUFFER_SELECT) {
        return Err(lacking("IORING_OP_SEND+IOSQE_BUFFER_SELECT"));
    }
    let length = sending.buffer.remaining();
    let action: Action = Box::new(move |kernel, _, request| {
        let socket = transfer.begin(kernel, request)?;
        if sending.buffer.done() == 0 {
            crate::syscall::texts::on_send(kernel, FILE, &sending.buffer);
        }
        transfer.run(kernel, request, &socket, length, |kernel| {
            Ok((sending.attempt(kernel, &socket)?.bytes, false))
        })
    });
    if is_zero_copy { without_copy(sqe, action) } else { Ok(action) }
}

/// The bytes are copied all the same, so the notification that the buffer is free follows at once.
fn without_copy(sqe: &Sqe, mut send: Action) -> Result<Action> {
    require(!sqe.has(SqeFlags::CQE_SKIP_SUCCESS))?;
    let (options, mut sent) = (u32::from(sqe.ioprio), None::<Completion>);
    Ok(Box::new(move |kernel, ring, request| {
        if let Some(sent) = sent {
            let usage = if options & SEND_ZC_REPORT_USAGE != 0 { NOTIF_USAGE_ZC_COPIED } else { 0 };
            return Ok(Completion::of(usage).with(CQE_F_NOTIF).failed_if(sent.is_failure));
        }
        let mut attempt = || {
            socket_of(kernel, FILE)?.0.endpoint.in_stack().ok_or(Errno::EOPNOTSUPP)?;
            if options & RECVSEND_FIXED_BUF != 0
                && request.is(Opcode::SEND_ZC)
                && !request.has_waited
            {
                ring.fixed_buffers.begin_use(kernel, request)?;
            }
            send(kernel, ring, request)
        };
        let completion = match attempt() {
            Err(Error::Errno(errno)) => errno.into(),
            outcome => outcome?,
        };
        Ok(sent.insert(completion).with(CQE_F_MORE))
    }))
}

/// `IORING_OP_RECV` or `IORING_OP_RECVMSG`.
struct Receive {
    transfer: Transfer,
    header: Option<MsgHdr>,
    /// With `IOSQE_BUFFER_SELECT` only its length counts.
    buffer: Buffer,
    is_multishot: bool,
}

pub fn receive(kernel: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let transfer = Transfer::new(sqe, Events::IN, RECV_MULTISHOT)?;
    let (selects, is_multishot) =
        (sqe.has(SqeFlags::BUFFER_SELECT), u32::from(sqe.ioprio) & RECV_MULTISHOT != 0);
    let wants_all = transfer.flags.contains(MessageFlags::WAIT_ALL);
    require(!is_multishot || (selects && !wants_all))?;
    let (header, buffer) = if sqe.opcode == Opcode::RECVMSG as u8 {
        let pointer = UserPtr::new(sqe.addr);
        let (mut header, buffer) = MsgHdr::read(kernel, pointer)?;
        if is_multishot {
            // The name goes into the buffer, so its length counts even with no pointer to one.
            header.name_length = kernel.user.peek(pointer)?.name_length;
            require(header.name_length >= 0)?;
        }
        require(!selects || header.range_count <= 1)?;
        (Some(header), buffer)
    } else {
        (None, Buffer::new(UserPtr::new(sqe.addr), sqe.len as usize))
    };
    let mut receive = Receive { transfer, header, buffer, is_multishot };
    // A buffer that has been partly filled stays with the request.
    let mut partly_filled = 0;
    Ok(Box::new(move |kernel, ring, request| {
        let socket = receive.transfer.begin(kernel, request)?;
        let selected = match request.bytes_done {
            0 => ring.provided_buffers.select(kernel, &request.sqe, receive.length() as u64)?,
            _ => None,
        };
        let outcome = receive.attempt(kernel, request, &socket, selected.map(|it| it.range));
        let has_data = outcome.as_ref().map_or(request.bytes_done > 0, |it| it.result > 0);
        partly_filled |= ring.provided_buffers.consume(selected.filter(|_| has_data));
        Ok(receive.finish(kernel, ring, &socket, outcome?).with(take(&mut partly_filled)))
    }))
}

impl Receive {
    fn length(&self) -> usize {
        self.buffer.done() + self.buffer.remaining()
    }

    fn attempt(
        &mut self,
        kernel: &mut Kernel,
        request: &mut Request,
        socket: &Socket,
        selected: Option<IoVec>,
    ) -> Result<Completion> {
        let flags = self.transfer.flags | MessageFlags::DONT_WAIT;
        let mut buffer = selected.map(|it| Buffer::new(UserPtr::new(it.base), it.length as usize));
        // Once it has polled, it takes no buffer until there is something to put there.
        self.transfer.polls_first |= selected.is_some();
        if let (Some(header), Some(range), true) = (&self.header, selected, self.is_multishot) {
            let received = receive_framed(kernel, socket, header, range, flags);
            return request.poll_if_refused(kernel, Events::IN, received).map(Completion::of);
        }
        let pointer = UserPtr::new(request.sqe.addr);
        let into = buffer.as_mut().unwrap_or(&mut self.buffer);
        let outcome =
            self.transfer.run(kernel, request, socket, into.done() + into.remaining(), |kernel| {
                let mut message = Incoming::new(into, flags);
                message.control.room = self.header.as_ref().map_or(0, MsgHdr::control_room);
                let bytes = socket.receive(kernel, &mut message)?;
                let is_at_boundary = message.is_at_boundary() || bytes == 0;
                if let Some(header) = &self.header {
                    report_message(kernel, pointer, header, message)?;
                }
                Ok((bytes, is_at_boundary))
            });
        if let Some(buffer) = buffer.filter(|_| request.bytes_done > 0) {
            self.buffer = buffer;
        }
        outcome
    }

    fn finish(
        &mut self,
        kernel: &mut Kernel,
        ring: &Ring,
        socket: &Socket,
        received: Completion,
    ) -> Completion {
        let has_more = socket.is_stream() && socket.endpoint.queues(kernel).readable > 0;
        let framing = self.header.as_ref().map_or(0, framing_bytes);
        received
            .with(if has_more { CQE_F_SOCK_NONEMPTY } else { 0 })
            .more_if(self.is_multishot && received.result as usize > framing, ring)
    }
}

/// `struct io_uring_recvmsg_out`: the lengths of the name, the control messages and the payload, and
/// the flags.
type Frame = [u32; 4];

/// What comes before the payload in each buffer of a multishot `recvmsg`.
fn framing_bytes(header: &MsgHdr) -> usize {
    (size_of::<Frame>() + header.name_length as usize).saturating_add(header.control_length)
}

/// Puts a [`Frame`], the name, the control messages and the payload into one buffer.
fn receive_framed(
    kernel: &mut Kernel,
    socket: &Socket,
    header: &MsgHdr,
    range: IoVec,
    flags: MessageFlags,
) -> SyscallResult {
    let mut buffer = Buffer::new(UserPtr::new(range.base), range.length as usize);
    let framing = framing_bytes(header);
    let room = buffer.remaining().checked_sub(framing).ok_or(Errno::EFAULT)?;
    let mut payload = Buffer::new(UserPtr::new(range.base).at(framing), room);
    let mut message = Incoming::new(&mut payload, flags);
    message.control.room = header.control_length;
    let bytes = socket.receive(kernel, &mut message)?;
    let Incoming { source, control, .. } = &message;
    let lengths = [source.len(), control.bytes.len(), bytes].map(|length| length as u32);
    let frame: Frame = [lengths[0], lengths[1], lengths[2], message.reported_flags()];
    let name = &source[..source.len().min(header.name_length as usize)];
    buffer.put(&kernel.user, frame.as_bytes())?;
    buffer.put(&kernel.user, name)?;
    buffer.skip(header.name_length as usize - name.len());
    buffer.put(&kernel.user, &control.bytes)?;
    Ok((framing + bytes.min(room)) as u64)
}
