//! Unix sockets.
//!
//! Each has a queue of the messages that were sent to it. As on Linux, a message counts against
//! its sender's buffer until it is read. Sockets know each other by their channels, which are
//! never reused, so one that has closed is simply missing from the table.

mod ancillary;
mod connection;
mod garbage;
mod listing;
mod name;
mod receive;
mod send;
mod system_log;
mod truesize;

use core::ops::{Index, IndexMut};

use linux_raw_sys::net::{SOCK_DGRAM, SOCK_STREAM};
use tidelock_net::{DATAGRAM_BUFFER_BYTES, Queues};

use super::{Address, Endpoint, Incoming, Outgoing, Shutdown, Socket};
use crate::prelude::*;
use crate::socket::Sockets;
use ancillary::{Ancillary, Credentials, Owner};
use name::{Key, Name};

/// Linux's `net.unix.max_dgram_qlen`, as systemd sets it.
const MAX_QUEUED_DATAGRAMS: usize = 512;

#[derive(Default)]
pub struct Table {
    sockets: BTreeMap<Channel, Box<State>>,
    bound: BTreeMap<Key, Channel>,
    system_log: Option<Channel>,
    /// Files from messages that nobody will read. Releasing one may add more.
    orphans: Vec<FileId>,
    is_releasing_orphans: bool,
    /// Those that may have a Unix socket in their queue.
    carriers: BTreeSet<Channel>,
    is_collection_due: bool,
}

impl Table {
    /// The references that queued messages hold.
    pub fn files_in_flight(&self) -> impl Iterator<Item = FileId> {
        let messages = self.sockets.values().flat_map(|socket| &socket.queue);
        messages.flat_map(|message| &message.ancillary.files).copied()
    }
}

#[derive(Default)]
pub struct State {
    /// `SOCK_STREAM`, `SOCK_SEQPACKET` or `SOCK_DGRAM`.
    kind: u32,
    name: Name,
    /// Under which it can be found. An accepted socket has its listener's name, and no key.
    key: Option<Key>,
    peer: Option<Peer>,
    listener: Option<Listener>,
    queue: VecDeque<Message>,
    /// Senders and connectors that have found it full.
    held_back: BTreeSet<Channel>,
    /// It has found a listener full, which has made no room since.
    awaits_listener: bool,
    /// Of its messages that wait in other sockets' queues.
    sent_bytes: usize,
    send_capacity_bytes: usize,
    shutdown: Shutdown,
    error: Option<Errno>,
    /// `SO_PASSCRED`. Until it is accepted it has that, in case it will.
    passes_credentials: bool,
}

/// It stays known after it has closed.
pub struct Peer {
    id: Channel,
    name: Name,
    owner: Option<Owner>,
}

struct Listener {
    backlog: usize,
    /// The far ends of connections that wait for `accept`.
    waiting: VecDeque<Channel>,
    owner: Owner,
}

struct Message {
    bytes: Vec<u8>,
    /// Only a stream takes pages.
    lent: tidelock_net::LentParts,
    /// How many of them a stream's reader has taken.
    consumed: usize,
    /// What it takes of its sender's buffer.
    cost_bytes: usize,
    sender: Channel,
    source: Name,
    arrival: Instant,
    ancillary: Ancillary,
}

impl Message {
    fn unread(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }
}

impl State {
    fn new(kind: u32) -> Self {
        Self { kind, send_capacity_bytes: DATAGRAM_BUFFER_BYTES as usize, ..Self::default() }
    }

    fn peer_id(&self) -> Option<Channel> {
        self.peer.as_ref().map(|peer| peer.id)
    }

    /// Linux lets a sender sleep until three quarters of its buffer are free.
    fn is_writable(&self) -> bool {
        self.listener.is_none() && self.sent_bytes * 4 <= self.send_capacity_bytes
    }

    /// A socket's own peer is held back by its send buffer alone.
    fn is_full_for(&self, sender: Channel) -> bool {
        self.peer_id() != Some(sender) && self.queue.len() > MAX_QUEUED_DATAGRAMS
    }
}

impl Table {
    fn get(&mut self, id: Channel) -> Option<&mut State> {
        self.sockets.get_mut(&id).map(|state| &mut **state)
    }
}

impl Index<Channel> for Table {
    type Output = State;

    fn index(&self, id: Channel) -> &State {
        &self.sockets[&id]
    }
}

impl IndexMut<Channel> for Table {
    fn index_mut(&mut self, id: Channel) -> &mut State {
        self.get(id).expect("the socket is open")
    }
}

struct Unix(Channel);

pub fn open(sockets: &mut Sockets, id: Channel, kind: u32) -> Box<dyn Endpoint> {
    sockets.unix.sockets.insert(id, Box::new(State::new(kind)));
    Box::new(Unix(id))
}

/// Makes two new sockets a pair.
pub fn join(kernel: &mut Kernel, first: Channel, second: Channel) {
    let owner = Owner::current(kernel);
    for (id, other) in [(first, second), (second, first)] {
        let peer = Peer { id: other, name: Name::default(), owner: Some(owner.clone()) };
        kernel.sockets.unix[id].peer = Some(peer);
    }
}

// Every family has these options, so `id` may be a socket that isn't ours.

pub fn set_send_capacity(kernel: &mut Kernel, id: Channel, bytes: u32) {
    if let Some(state) = kernel.sockets.unix.get(id) {
        state.send_capacity_bytes = bytes as usize;
        kernel.notify(id, Events::ROOM);
    }
}

pub fn set_passes_credentials(sockets: &mut Sockets, id: Channel, on: bool) {
    if let Some(state) = sockets.unix.get(id) {
        state.passes_credentials = on;
    }
}

pub fn peer_credentials(sockets: &Sockets, id: Channel) -> Credentials {
    peer_owner(sockets, id).map_or(Credentials::NOBODY, |owner| owner.credentials)
}

pub fn peer_groups(sockets: &Sockets, id: Channel) -> Result<&[u32], Errno> {
    Ok(&peer_owner(sockets, id).ok_or(Errno::ENODATA)?.groups)
}

fn peer_owner(sockets: &Sockets, id: Channel) -> Option<&Owner> {
    let state = sockets.unix.sockets.get(&id)?;
    match &state.listener {
        Some(listener) => Some(&listener.owner),
        None => state.peer.as_ref()?.owner.as_ref(),
    }
}

/// A socket has made room, or will never take anything again.
fn wake_held_back(kernel: &mut Kernel, id: Channel) {
    for sender in core::mem::take(&mut kernel.sockets.unix[id].held_back) {
        if let Some(state) = kernel.sockets.unix.get(sender) {
            state.awaits_listener = false;
        }
        kernel.notify(sender, Events::ROOM);
    }
}

impl Endpoint for Unix {
    fn bind(&self, kernel: &mut Kernel, address: &[u8]) -> Result<()> {
        name::bind(kernel, self.0, address)
    }

    fn listen(&self, kernel: &mut Kernel, backlog: u32) -> Result<()> {
        connection::listen(kernel, self.0, backlog as usize)
    }

    fn accept(
        &self,
        kernel: &mut Kernel,
        may_wait: bool,
    ) -> Result<(Box<dyn Endpoint>, Channel, Address)> {
        let accepted = Self(connection::accept(kernel, self.0, may_wait)?);
        let (id, peer) = (accepted.0, accepted.peer_name(kernel)?);
        Ok((Box::new(accepted), id, peer))
    }

    fn connect(&self, kernel: &mut Kernel, socket: &Socket, address: &[u8]) -> Result<()> {
        connection::connect(kernel, socket, address)
    }

    /// The name is looked up again only when the listener that it led to has changed.
    fn continue_connect(&self, kernel: &mut Kernel, socket: &Socket, address: &[u8]) -> Result<()> {
        match kernel.sockets.unix[self.0].awaits_listener {
            true => Err(Errno::EAGAIN.into()),
            false => self.connect(kernel, socket, address),
        }
    }

    fn shutdown(&self, kernel: &mut Kernel, how: Shutdown) -> Result<()> {
        connection::shut_down(kernel, self.0, how);
        Ok(())
    }

    fn name(&self, kernel: &Kernel) -> Address {
        kernel.sockets.unix[self.0].name.encode()
    }

    fn peer_name(&self, kernel: &Kernel) -> Result<Address> {
        let table = &kernel.sockets.unix;
        let peer = table[self.0].peer.as_ref().ok_or(Errno::ENOTCONN)?;
        Ok(table.sockets.get(&peer.id).map_or(&peer.name, |state| &state.name).encode())
    }

    fn send(&self, kernel: &mut Kernel, socket: &Socket, message: &mut Outgoing) -> Result<usize> {
        match socket.identity.kind {
            SOCK_STREAM => send::stream(kernel, self.0, message),
            _ => send::datagram(kernel, socket, message),
        }
    }

    fn receive(
        &self,
        kernel: &mut Kernel,
        socket: &Socket,
        message: &mut Incoming,
    ) -> Result<usize> {
        match socket.identity.kind {
            SOCK_STREAM => receive::stream(kernel, socket, message),
            _ => receive::datagram(kernel, socket, message),
        }
    }

    fn readiness(&self, kernel: &mut Kernel) -> Events {
        let table = &mut kernel.sockets.unix;
        let state = &table[self.0];
        let is_idle = state.kind != SOCK_DGRAM && state.peer.is_none() && state.listener.is_none();
        let has_caller = state.listener.as_ref().is_some_and(|it| !it.waiting.is_empty());
        let mut events = Events::empty();
        events.set(Events::READABLE, state.shutdown.read || has_caller || !state.queue.is_empty());
        events.set(Events::ROOM, state.is_writable());
        events.set(Events::RDHUP, state.shutdown.read);
        events.set(Events::HUP, is_idle || (state.shutdown.read && state.shutdown.write));
        events.set(Events::ERR, state.error.is_some());
        if let Some(peer) = state.peer_id().and_then(|peer| table.get(peer))
            && peer.is_full_for(self.0)
        {
            peer.held_back.insert(self.0);
            events.remove(Events::ROOM);
        }
        events
    }

    fn queues(&self, kernel: &Kernel) -> Queues {
        let state = &kernel.sockets.unix[self.0];
        let counted = if state.kind == SOCK_DGRAM { 1 } else { usize::MAX };
        Queues {
            readable: state.queue.iter().take(counted).map(|it| it.unread().len()).sum(),
            unacknowledged: state.sent_bytes,
            unsent: 0,
            send_capacity: state.send_capacity_bytes as u32,
            receive_capacity: DATAGRAM_BUFFER_BYTES,
        }
    }

    fn is_listening(&self, kernel: &Kernel) -> bool {
        kernel.sockets.unix[self.0].listener.is_some()
    }

    fn take_error(&self, kernel: &mut Kernel) -> Option<Errno> {
        kernel.sockets.unix[self.0].error.take()
    }

    fn keep_error(&self, kernel: &mut Kernel, errno: Errno) {
        if [Errno::ECONNRESET, Errno::EFAULT].contains(&errno) {
            kernel.sockets.unix[self.0].error = Some(errno);
        }
    }

    fn close(&self, kernel: &mut Kernel) {
        connection::close(kernel, self.0);
        garbage::collect_soon(kernel);
    }
}
