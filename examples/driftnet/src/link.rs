//! A TCP connection that carries cells, watched by a level-triggered epoll.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddrV4, TcpStream};
use std::os::fd::OwnedFd;

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};

use crate::{CELL_BYTES, Cell};

/// One of these serves all of a process's links.
pub struct ReadBuffer(Vec<u8>);

impl Default for ReadBuffer {
    fn default() -> Self {
        Self(vec![0; 16 * CELL_BYTES])
    }
}

pub struct Link {
    stream: TcpStream,
    /// What epoll calls it.
    token: u64,
    /// The start of a cell whose rest hasn't come yet.
    partial: Vec<u8>,
    unsent: Vec<u8>,
    /// Connecting, or full. Epoll is then also watching for room to write.
    blocked: bool,
}

impl Link {
    /// Starts to connect. Cells can be queued at once.
    pub fn dial(poller: &OwnedFd, token: u64, address: SocketAddrV4) -> io::Result<Self> {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None)?;
        match net::connect(&socket, &address) {
            Ok(()) | Err(Errno::INPROGRESS) => Self::watch(poller, token, socket.into(), true),
            Err(error) => Err(error.into()),
        }
    }

    pub fn accept(poller: &OwnedFd, token: u64, listener: &OwnedFd) -> io::Result<Self> {
        let socket = net::accept_with(listener, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC)?;
        Self::watch(poller, token, socket.into(), false)
    }

    fn watch(poller: &OwnedFd, token: u64, stream: TcpStream, blocked: bool) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        epoll::add(poller, &stream, EventData::new_u64(token), interest(blocked))?;
        Ok(Self { stream, token, partial: Vec::new(), unsent: Vec::new(), blocked })
    }

    /// Does what epoll says can be done, and gives the cells that came. An error ends the link.
    pub fn handle_event<'a>(
        &mut self,
        poller: &OwnedFd,
        flags: EventFlags,
        buffer: &'a mut ReadBuffer,
    ) -> io::Result<impl Iterator<Item = Cell<'a>> + use<'a>> {
        let mut cells: &[[u8; CELL_BYTES]] = &[];
        if flags != EventFlags::OUT {
            cells = self.read(&mut buffer.0)?;
        }
        if flags.contains(EventFlags::OUT) {
            self.write(poller)?;
        }
        Ok(cells.iter().filter_map(Cell::decode))
    }

    pub fn queue(&mut self, cell: &Cell<'_>) {
        self.unsent.extend_from_slice(&cell.encode());
    }

    /// Writes what is queued, unless there is known to be no room.
    pub fn flush(&mut self, poller: &OwnedFd) -> io::Result<()> {
        if self.blocked { Ok(()) } else { self.write(poller) }
    }

    fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [[u8; CELL_BYTES]]> {
        let (start, room) = buffer.split_at_mut(self.partial.len());
        start.copy_from_slice(&self.partial);
        let length = match self.stream.read(room) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            result => nothing_if_blocked(result)?,
        };
        let (cells, rest) = buffer[..self.partial.len() + length].as_chunks();
        self.partial = rest.to_vec();
        Ok(cells)
    }

    fn write(&mut self, poller: &OwnedFd) -> io::Result<()> {
        if !self.unsent.is_empty() {
            let written = nothing_if_blocked(self.stream.write(&self.unsent))?;
            // This frees the buffer of an idle link, of which a relay has very many.
            self.unsent = self.unsent[written..].to_vec();
        }
        let blocked = !self.unsent.is_empty();
        if std::mem::replace(&mut self.blocked, blocked) != blocked {
            epoll::modify(poller, &self.stream, EventData::new_u64(self.token), interest(blocked))?;
        }
        Ok(())
    }
}

fn interest(blocked: bool) -> EventFlags {
    if blocked { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN }
}

fn nothing_if_blocked(result: io::Result<usize>) -> io::Result<usize> {
    result.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}
