//! Calls that make, name, connect and configure sockets.

use linux_raw_sys::general::{O_CLOEXEC, O_NONBLOCK, O_RDWR};
use linux_raw_sys::net::{SHUT_RD, SHUT_RDWR, SHUT_WR};

use crate::prelude::*;
use crate::socket::tuning::{self, Tunable};
use crate::socket::{self, Address, MessageFlags, Shutdown, Socket, options};

syscalls![
    socket(Family, SocketType, _),
    socketpair(Family, SocketType, _, Descriptors),
    bind(_, Address, _),
    listen,
    accept(_, Address, Int),
    accept4(_, Address, Int, SocketFlags),
    connect(_, Address, _),
    shutdown(_, Shutdown),
    getsockname(_, Address, Int),
    getpeername(_, Address, Int),
    getsockopt(_, Level, SocketOption, Value, Int),
    setsockopt(_, Level, SocketOption, Value, _)
];

/// The size of `sockaddr_storage`.
pub(super) const MAX_ADDRESS_BYTES: usize = 128;
/// No option that we have is longer.
const MAX_OPTION_BYTES: usize = 256;
const KIND_MASK: u32 = 0xf;

fn socket(kernel: &mut Kernel, family: i32, kind: u32, protocol: i32) -> SyscallResult {
    let flags = file_flags(kind & !KIND_MASK)?;
    let socket = socket::open(kernel, family as u32, kind & KIND_MASK, protocol as u32)?;
    kernel.open_object(Rc::new(socket), flags)
}

fn socketpair(
    kernel: &mut Kernel,
    family: i32,
    kind: u32,
    protocol: i32,
    fds: UserPtr<[Fd; 2]>,
) -> SyscallResult {
    let flags = file_flags(kind & !KIND_MASK)?;
    kernel.promise_pair(fds)?;
    for socket in socket::open_pair(kernel, family as u32, kind & KIND_MASK, protocol as u32)? {
        kernel.open_object(Rc::new(socket), flags)?;
    }
    Ok(0)
}

fn bind(kernel: &mut Kernel, fd: Fd, address: UserPtr<u8>, length: i32) -> SyscallResult {
    let (socket, _) = socket_of(kernel, fd)?;
    let address = read_address(kernel, address, length)?;
    socket.bind(kernel, &address).map(|()| 0)
}

fn listen(kernel: &mut Kernel, fd: Fd, backlog: i32) -> SyscallResult {
    let (socket, _) = socket_of(kernel, fd)?;
    let most = tuning::get(kernel, Tunable::MostBacklog);
    socket.listen(kernel, (backlog as u32).min(most)).map(|()| 0)
}

fn accept(
    kernel: &mut Kernel,
    fd: Fd,
    address: UserPtr<u8>,
    length: UserPtr<i32>,
) -> SyscallResult {
    accept4(kernel, fd, address, length, 0)
}

fn accept4(
    kernel: &mut Kernel,
    fd: Fd,
    address: UserPtr<u8>,
    length: UserPtr<i32>,
    flags: u32,
) -> SyscallResult {
    let (listener, waiting) = socket_of(kernel, fd)?;
    let flags = file_flags(flags)?;
    kernel.install_when_opened(flags & O_CLOEXEC != 0, |kernel| {
        let (socket, peer) = listener.accept(kernel, waiting)?;
        if !address.is_null() {
            write_address(kernel, &peer, address, length)
                .inspect_err(|_| socket.endpoint.close(kernel))?;
        }
        Ok(kernel.files.open(Rc::new(socket), flags & !O_CLOEXEC))
    })
}

fn connect(kernel: &mut Kernel, fd: Fd, address: UserPtr<u8>, length: i32) -> SyscallResult {
    let (socket, waiting) = socket_of(kernel, fd)?;
    kernel.with_state(
        |kernel| read_address(kernel, address, length),
        |kernel, address| socket.connect(kernel, address, waiting).map(|()| 0),
    )
}

fn shutdown(kernel: &mut Kernel, fd: Fd, how: i32) -> SyscallResult {
    let (socket, _) = socket_of(kernel, fd)?;
    let how = match how as u32 {
        SHUT_RD => Shutdown { read: true, write: false },
        SHUT_WR => Shutdown { read: false, write: true },
        SHUT_RDWR => Shutdown { read: true, write: true },
        _ => return Err(Errno::EINVAL.into()),
    };
    socket.endpoint.shutdown(kernel, how).map(|()| 0)
}

fn getsockname(
    kernel: &mut Kernel,
    fd: Fd,
    address: UserPtr<u8>,
    length: UserPtr<i32>,
) -> SyscallResult {
    let name = socket_of(kernel, fd)?.0.endpoint.name(kernel);
    write_address(kernel, &name, address, length).map(|()| 0)
}

fn getpeername(
    kernel: &mut Kernel,
    fd: Fd,
    address: UserPtr<u8>,
    length: UserPtr<i32>,
) -> SyscallResult {
    let name = socket_of(kernel, fd)?.0.endpoint.peer_name(kernel)?;
    write_address(kernel, &name, address, length).map(|()| 0)
}

fn getsockopt(
    kernel: &mut Kernel,
    fd: Fd,
    level: i32,
    name: i32,
    value: UserPtr<u8>,
    length: UserPtr<i32>,
) -> SyscallResult {
    let (socket, _) = socket_of(kernel, fd)?;
    let room = count_of(kernel.user.read(length)?)?;
    let bytes = options::get(kernel, &socket, level as u32, name as u32, room)?;
    kernel.user.write(length, &(bytes.len() as i32))?;
    if bytes.len() > room && !options::reports_whole_length(level as u32, name as u32) {
        return Err(Errno::ERANGE.into());
    }
    kernel.user.write_bytes(value.address(), &bytes[..bytes.len().min(room)])?;
    Ok(0)
}

fn setsockopt(
    kernel: &mut Kernel,
    fd: Fd,
    level: i32,
    name: i32,
    value: UserPtr<u8>,
    length: i32,
) -> SyscallResult {
    let (socket, _) = socket_of(kernel, fd)?;
    let bytes = &mut [0; MAX_OPTION_BYTES][..count_of(length)?.min(MAX_OPTION_BYTES)];
    kernel.user.read_bytes(value.address(), bytes)?;
    options::set(kernel, &socket, level as u32, name as u32, bytes).map(|()| 0)
}

/// `SOCK_NONBLOCK` and `SOCK_CLOEXEC` have the values of the flags that they stand for.
fn file_flags(flags: u32) -> Result<u32, Errno> {
    super::allow_only(flags, O_NONBLOCK | O_CLOEXEC).map(|()| flags | O_RDWR)
}

/// The socket, and `MSG_DONTWAIT` if its file is non-blocking.
pub(super) fn socket_of(kernel: &mut Kernel, fd: Fd) -> Result<(Rc<Socket>, MessageFlags), Errno> {
    let file = kernel.usable_file(fd)?;
    let file = &kernel.files[file];
    let socket = file.object_as().ok_or(Errno::ENOTSOCK)?;
    Ok((socket, MessageFlags::dont_wait_if(file.is_nonblocking())))
}

pub(super) fn count_of(length: i32) -> Result<usize, Errno> {
    usize::try_from(length).map_err(|_| Errno::EINVAL)
}

pub(super) fn read_address(kernel: &Kernel, address: UserPtr<u8>, length: i32) -> Result<Address> {
    let length = count_of(length)?;
    if length > MAX_ADDRESS_BYTES {
        return Err(Errno::EINVAL.into());
    }
    let mut bytes = Address::from_elem(0, length);
    kernel.user.read_bytes(address.address(), &mut bytes)?;
    Ok(bytes)
}

/// Writes as much as there is room for, and then the whole length.
pub(super) fn write_address(
    kernel: &Kernel,
    bytes: &[u8],
    address: UserPtr<u8>,
    length: UserPtr<i32>,
) -> Result<()> {
    let room = count_of(kernel.user.read(length)?)?;
    kernel.user.write_bytes(address.address(), &bytes[..bytes.len().min(room)])?;
    Ok(kernel.user.write(length, &(bytes.len() as i32))?)
}
