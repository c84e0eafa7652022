//! Each operation is declared once: what the trace shows of its entry, which fields must be zero,
//! and how it is prepared. The probe follows from this table too.
//!
//! Preparing reads all that Linux reads during submission, so that the program may reuse that memory
//! (`IORING_FEAT_SUBMIT_STABLE`). Most operations then run the handler of the syscall of their name.

use syscalls::Sysno;
use tidelock_protocol::call::Kind;
use tidelock_protocol::io_uring::Opcode;
use tidelock_protocol::record::Arguments;

use super::abi::Sqe;
use super::calls::{self, FILE_ARGUMENT as FILE, bytes, call, path};
use super::request::{Action, failing_later};
use super::{buffers, cancel, files, network, poll, timeout, transfer};
use crate::prelude::*;
use crate::syscall::transfer::Direction::{Read, Write};

pub struct Operation {
    opcode: Opcode,
    pub traits: Traits,
    /// The fields that the trace shows, the last of which is `user_data`, and how it shows them.
    pub shown: fn(&Sqe) -> Arguments,
    pub kinds: &'static [Kind],
    /// The union of the fields that must be zero.
    pub unused: fn(&Sqe) -> u64,
    pub prepare: fn(&mut Kernel, &Sqe) -> Result<Action>,
}

bitflags::bitflags! {
    #[derive(Clone, Copy)]
    pub struct Traits: u8 {
        /// `fd` is a descriptor or a fixed file, which is looked up when the request starts.
        const FILE = 1;
        /// `fd` is left to the handler, and can't be a fixed file.
        const NO_FIXED_FILE = 1 << 1;
        const BUFFER_SELECT = 1 << 2;
        /// `ioprio` may be set.
        const IOPRIO = 1 << 3;
        /// A ring with `IORING_SETUP_IOPOLL` takes it.
        const IOPOLL = 1 << 4;
        /// Linux may well hand it to a worker thread.
        const ASYNC = 1 << 5;

        const PATH = Self::NO_FIXED_FILE.bits() | Self::ASYNC.bits();
        const SOCKET = Self::FILE.bits() | Self::IOPRIO.bits();
        const TRANSFER = Self::SOCKET.bits() | Self::IOPOLL.bits();
    }
}

/// How the trace shows a field: one of the refinements of a syscall's declaration, or a plain kind.
mod kinds {
    pub use tidelock_protocol::call::Kind::{Descriptor, Flags, Pointer, Signed, Text, Unsigned};
    pub use tidelock_protocol::call::refinements::*;
}

macro_rules! operations {
    ($(
        $opcode:ident($($field:ident: $kind:ident),*) [$($trait:ident)*] unused [$($unused:ident)*]
            => $prepare:expr;
    )*) => {
        const OPERATIONS: &[Operation] = &[$(Operation {
            opcode: Opcode::$opcode,
            traits: Traits::empty()$(.union(Traits::$trait))*,
            shown: |sqe| Arguments::new(&[$(sqe.$field as u64,)* sqe.user_data]),
            kinds: &[$(kinds::$kind.kind(),)* Kind::Flags],
            unused: |_sqe| 0 $(| _sqe.$unused as u64)*,
            prepare: $prepare,
        }),*];
    };
}

operations! {
    NOP() [IOPOLL] unused [] => calls::nop;

    READ(fd: Descriptor, addr: Data, len: Unsigned, off: Signed) [TRANSFER BUFFER_SELECT] unused []
        => |kernel, sqe| transfer::single(kernel, sqe, Read);
    WRITE(fd: Descriptor, addr: Data, len: Unsigned, off: Signed) [TRANSFER ASYNC] unused []
        => |kernel, sqe| transfer::single(kernel, sqe, Write);
    READV(fd: Descriptor, addr: IoVecs, len: Unsigned, off: Signed) [TRANSFER BUFFER_SELECT] unused []
        => |kernel, sqe| failing_later(transfer::vectored(kernel, sqe, Read));
    WRITEV(fd: Descriptor, addr: IoVecs, len: Unsigned, off: Signed) [TRANSFER ASYNC] unused []
        => |kernel, sqe| failing_later(transfer::vectored(kernel, sqe, Write));
    READ_FIXED(fd: Descriptor, addr: Data, len: Unsigned, off: Signed) [TRANSFER] unused []
        => |kernel, sqe| transfer::fixed(kernel, sqe, Read);
    WRITE_FIXED(fd: Descriptor, addr: Data, len: Unsigned, off: Signed) [TRANSFER ASYNC] unused []
        => |kernel, sqe| transfer::fixed(kernel, sqe, Write);
    READ_MULTISHOT(fd: Descriptor, buf_index: Unsigned) [FILE BUFFER_SELECT] unused [addr len]
        => transfer::read_multishot;
    SPLICE(file_index: Descriptor, addr: Signed, fd: Descriptor, off: Signed, len: Unsigned)
        [FILE ASYNC] unused [] => transfer::splice;
    TEE(file_index: Descriptor, fd: Descriptor, len: Unsigned) [FILE ASYNC] unused [addr off]
        => transfer::splice;

    FSYNC(fd: Descriptor, op_flags: Flags) [FILE ASYNC] unused [addr buf_index file_index]
        => calls::fsync;
    SYNC_FILE_RANGE(fd: Descriptor, off: Signed, len: Unsigned, op_flags: Flags)
        [FILE ASYNC] unused [addr buf_index file_index]
        => |_, sqe| call(Sysno::sync_file_range, [FILE, sqe.off, sqe.len.into(), sqe.op_flags.into()]);
    FALLOCATE(fd: Descriptor, len: Flags, off: Signed, addr: Signed)
        [FILE ASYNC] unused [buf_index op_flags file_index]
        => |_, sqe| call(Sysno::fallocate, [FILE, sqe.len.into(), sqe.off, sqe.addr]);
    FTRUNCATE(fd: Descriptor, off: Signed)
        [FILE ASYNC] unused [addr len buf_index op_flags file_index addr3]
        => |_, sqe| call(Sysno::ftruncate, [FILE, sqe.off]);
    FADVISE(fd: Descriptor, off: Signed, len: Unsigned, op_flags: Flags)
        [FILE ASYNC] unused [buf_index file_index]
        => |_, sqe| {
            let length = if sqe.addr == 0 { sqe.len.into() } else { sqe.addr };
            call(Sysno::fadvise64, [FILE, sqe.off, length, sqe.op_flags.into()])
        };
    MADVISE(addr: Pointer, len: Unsigned, op_flags: Advice) [ASYNC] unused [buf_index file_index]
        => |_, sqe| {
            let length = if sqe.off == 0 { sqe.len.into() } else { sqe.off };
            call(Sysno::madvise, [sqe.addr, length, sqe.op_flags.into()])
        };

    OPENAT(fd: Descriptor, addr: Text, op_flags: Open, len: Mode, file_index: Signed)
        [PATH] unused [buf_index] => calls::openat;
    OPENAT2(fd: Descriptor, addr: Text, off: Pointer, len: Unsigned, file_index: Signed)
        [PATH] unused [buf_index] => calls::openat2;
    CLOSE(fd: Descriptor, file_index: Signed)
        [NO_FIXED_FILE] unused [off addr len op_flags buf_index] => files::close;
    STATX(fd: Descriptor, addr: Text, op_flags: At, len: Flags, off: Pointer)
        [PATH] unused [buf_index file_index]
        => |kernel, sqe| {
            let path = path(kernel, sqe.addr)?;
            call(Sysno::statx, [sqe.fd as u64, path, sqe.op_flags.into(), sqe.len.into(), sqe.off])
        };
    RENAMEAT(fd: Descriptor, addr: Text, len: Descriptor, off: Text, op_flags: Flags)
        [PATH] unused [buf_index file_index]
        => |kernel, sqe| calls::with_two_paths(kernel, sqe, Sysno::renameat2);
    LINKAT(fd: Descriptor, addr: Text, len: Descriptor, off: Text, op_flags: At)
        [PATH] unused [buf_index file_index]
        => |kernel, sqe| calls::with_two_paths(kernel, sqe, Sysno::linkat);
    SYMLINKAT(addr: Text, fd: Descriptor, off: Text) [PATH] unused [len op_flags buf_index file_index]
        => |kernel, sqe| {
            call(Sysno::symlinkat, [path(kernel, sqe.addr)?, sqe.fd as u64, path(kernel, sqe.off)?])
        };
    UNLINKAT(fd: Descriptor, addr: Text, op_flags: At) [PATH] unused [off len buf_index file_index]
        => |kernel, sqe| {
            call(Sysno::unlinkat, [sqe.fd as u64, path(kernel, sqe.addr)?, sqe.op_flags.into()])
        };
    MKDIRAT(fd: Descriptor, addr: Text, len: Mode) [PATH] unused [off op_flags buf_index file_index]
        => |kernel, sqe| call(Sysno::mkdirat, [sqe.fd as u64, path(kernel, sqe.addr)?, sqe.len.into()]);
    GETXATTR(addr3: Text, addr: Text, off: Data, len: Unsigned) [PATH] unused []
        => |kernel, sqe| calls::with_path(kernel, sqe, calls::getxattr, Sysno::getxattr);
    SETXATTR(addr3: Text, addr: Text, off: Data, len: Unsigned, op_flags: Flags) [PATH] unused []
        => |kernel, sqe| calls::with_path(kernel, sqe, calls::setxattr, Sysno::setxattr);
    FGETXATTR(fd: Descriptor, addr: Text, off: Data, len: Unsigned) [FILE ASYNC] unused []
        => |kernel, sqe| calls::getxattr(kernel, sqe, Sysno::fgetxattr, FILE);
    FSETXATTR(fd: Descriptor, addr: Text, off: Data, len: Unsigned, op_flags: Flags) [FILE ASYNC] unused []
        => |kernel, sqe| calls::setxattr(kernel, sqe, Sysno::fsetxattr, FILE);

    SOCKET(fd: Family, off: SocketType, len: Signed, file_index: Signed)
        [] unused [addr op_flags buf_index] => network::socket;
    BIND(fd: Descriptor, addr: Address, off: Unsigned) [FILE] unused [len op_flags buf_index file_index]
        => |kernel, sqe| call(Sysno::bind, [FILE, network::address(kernel, sqe)?, sqe.off]);
    LISTEN(fd: Descriptor, len: Signed) [FILE] unused [addr off op_flags buf_index file_index]
        => |_, sqe| call(Sysno::listen, [FILE, sqe.len.into()]);
    ACCEPT(fd: Descriptor, addr: Address, off: Int, op_flags: SocketFlags, file_index: Signed)
        [SOCKET] unused [len buf_index] => network::accept;
    CONNECT(fd: Descriptor, addr: Address, off: Unsigned)
        [FILE] unused [len op_flags buf_index file_index] => network::connect;
    SHUTDOWN(fd: Descriptor, len: Shutdown) [FILE ASYNC] unused [addr off op_flags buf_index file_index]
        => |_, sqe| call(Sysno::shutdown, [FILE, sqe.len.into()]);
    SEND(fd: Descriptor, addr: Data, len: Unsigned, op_flags: MessageFlags)
        [SOCKET BUFFER_SELECT] unused [] => network::send;
    SEND_ZC(fd: Descriptor, addr: Data, len: Unsigned, op_flags: MessageFlags)
        [SOCKET] unused [padding] => network::send;
    SENDMSG(fd: Descriptor, addr: Message, op_flags: MessageFlags)
        [SOCKET] unused [off file_index] => |kernel, sqe| failing_later(network::send(kernel, sqe));
    SENDMSG_ZC(fd: Descriptor, addr: Message, op_flags: MessageFlags)
        [SOCKET] unused [off file_index padding] => |kernel, sqe| failing_later(network::send(kernel, sqe));
    RECV(fd: Descriptor, addr: Data, len: Unsigned, op_flags: MessageFlags)
        [SOCKET BUFFER_SELECT] unused [off file_index] => network::receive;
    RECVMSG(fd: Descriptor, addr: Message, op_flags: MessageFlags)
        [SOCKET BUFFER_SELECT] unused [off file_index]
        => |kernel, sqe| failing_later(network::receive(kernel, sqe));

    EPOLL_CTL(fd: Descriptor, len: EpollOperation, off: Descriptor, addr: EpollEvent)
        [] unused [buf_index file_index]
        => |kernel, sqe| {
            let has_event = sqe.len != linux_raw_sys::general::EPOLL_CTL_DEL;
            let event_bytes = size_of::<crate::file::EpollEvent>() * usize::from(has_event);
            let event = bytes(kernel, sqe.addr, event_bytes)?;
            call(Sysno::epoll_ctl, [sqe.fd as u64, sqe.len.into(), sqe.off, event])
        };
    POLL_ADD(fd: Descriptor, op_flags: PollEvents, len: Flags) [FILE] unused [addr off buf_index]
        => poll::add;
    POLL_REMOVE(addr: Flags, len: Flags, op_flags: PollEvents, off: Flags)
        [] unused [buf_index file_index] => poll::remove;
    TIMEOUT(addr: Timespec, off: Unsigned, op_flags: Flags) [] unused [buf_index file_index]
        => timeout::add;
    LINK_TIMEOUT(addr: Timespec, op_flags: Flags) [] unused [off buf_index file_index]
        => timeout::add_linked;
    TIMEOUT_REMOVE(addr: Flags, op_flags: Flags, off: Timespec) [] unused [len buf_index file_index]
        => timeout::remove;
    ASYNC_CANCEL(addr: Flags, op_flags: Flags, fd: Signed) [] unused [off file_index]
        => cancel::prepare;

    PROVIDE_BUFFERS(addr: Pointer, len: Unsigned, fd: Signed, buf_index: Unsigned, off: Unsigned)
        [IOPOLL] unused [op_flags file_index] => buffers::provide;
    REMOVE_BUFFERS(fd: Signed, buf_index: Unsigned) [IOPOLL] unused [addr len off op_flags file_index]
        => buffers::remove;
    FILES_UPDATE(addr: Pointer, len: Unsigned, off: Signed) [IOPOLL] unused [op_flags file_index]
        => files::update;
    FIXED_FD_INSTALL(fd: Signed, op_flags: Flags) [FILE] unused [off addr len buf_index file_index addr3]
        => files::install;
    MSG_RING(fd: Descriptor, addr: Unsigned, len: Signed, off: Flags) [FILE IOPOLL] unused [buf_index personality]
        => files::message;
}

static BY_OPCODE: [Option<&Operation>; Opcode::ALL.len()] = {
    let (mut table, mut index) = ([None; Opcode::ALL.len()], 0);
    while index < OPERATIONS.len() {
        table[OPERATIONS[index].opcode as usize] = Some(&OPERATIONS[index]);
        index += 1;
    }
    table
};

/// `None` for an operation that we lack.
pub fn find(opcode: u8) -> Option<&'static Operation> {
    *BY_OPCODE.get(usize::from(opcode))?
}

/// As [`find`], unless the scenario lists the operation as absent.
pub fn find_for(kernel: &Kernel, opcode: u8) -> Option<&'static Operation> {
    let name = Opcode::new(opcode)?.name();
    find(opcode).filter(|_| {
        kernel.plan.absent.is_empty() || !kernel.is_absent(&format!("io_uring_enter:{name}"))
    })
}
