//! Connecting and disconnecting Unix sockets. A connection is complete as soon as `connect` is
//! called: its server end exists, and takes messages, before anyone accepts it.

use linux_raw_sys::net::{AF_UNSPEC, SOCK_DGRAM};

use super::ancillary::Owner;
use super::{Listener, Peer, State, name, receive, wake_held_back};
use crate::prelude::*;
use crate::socket::message::family_of;
use crate::socket::{Shutdown, Socket};

pub fn listen(kernel: &mut Kernel, id: Channel, backlog: usize) -> Result<()> {
    let owner = Owner::current(kernel);
    let state = &mut kernel.sockets.unix[id];
    if state.kind == SOCK_DGRAM {
        return Err(Errno::EOPNOTSUPP.into());
    }
    if state.key.is_none() || state.peer.is_some() {
        return Err(Errno::EINVAL.into());
    }
    let waiting = state.listener.take().map(|listener| listener.waiting).unwrap_or_default();
    state.listener = Some(Listener { backlog, waiting, owner });
    wake_held_back(kernel, id);
    Ok(())
}

pub fn accept(kernel: &mut Kernel, id: Channel, may_wait: bool) -> Result<Channel> {
    let state = &mut kernel.sockets.unix[id];
    let refusal = if state.kind == SOCK_DGRAM { Errno::EOPNOTSUPP } else { Errno::EINVAL };
    let accepted = state.listener.as_mut().ok_or(refusal)?.waiting.pop_front();
    let would_wait_in_vain = may_wait && state.shutdown.read;
    let accepted =
        accepted.ok_or(if would_wait_in_vain { Errno::EINVAL } else { Errno::EAGAIN })?;
    wake_held_back(kernel, id);
    Ok(accepted)
}

pub fn connect(kernel: &mut Kernel, socket: &Socket, address: &[u8]) -> Result<()> {
    let id = socket.channel;
    if socket.identity.kind == SOCK_DGRAM && family_of(address)? == AF_UNSPEC {
        change_peer(kernel, id, None);
        return Ok(());
    }
    name::check(address)?;
    name::autobind_if_passing_credentials(&mut kernel.sockets, socket);
    let found = name::find(kernel, id, address)?;
    match socket.identity.kind {
        SOCK_DGRAM => associate(kernel, id, found),
        _ => call(kernel, id, found),
    }
}

fn call(kernel: &mut Kernel, id: Channel, server_id: Channel) -> Result<()> {
    let (far_id, owner) = (kernel.waits.channel(), Owner::current(kernel));
    let table = &mut kernel.sockets.unix;
    let client = &table[id];
    let is_listening = client.listener.is_some();
    let is_connected = client.peer.is_some();
    let near = Peer { id, name: client.name.clone(), owner: Some(owner) };

    let server = &mut table[server_id];
    let listener = server.listener.as_mut().filter(|_| !server.shutdown.read);
    let listener = listener.ok_or(Errno::ECONNREFUSED)?;
    if listener.waiting.len() > listener.backlog {
        server.held_back.insert(id);
        table[id].awaits_listener = true;
        return Err(Errno::EAGAIN.into());
    }
    if is_connected || is_listening {
        return Err(if is_connected { Errno::EISCONN } else { Errno::EINVAL }.into());
    }
    listener.waiting.push_back(far_id);
    let name = server.name.clone();
    let far = State {
        name: name.clone(),
        peer: Some(near),
        passes_credentials: true,
        ..State::new(server.kind)
    };
    table[id].peer = Some(Peer { id: far_id, name, owner: Some(listener.owner.clone()) });
    table.sockets.insert(far_id, Box::new(far));
    kernel.notify(server_id, Events::READABLE);
    Ok(())
}

/// `connect` on a datagram socket, which only chooses its peer.
fn associate(kernel: &mut Kernel, id: Channel, peer: Channel) -> Result<()> {
    check_may_send(&kernel.sockets.unix[peer], id)?;
    let name = kernel.sockets.unix[peer].name.clone();
    change_peer(kernel, id, Some(Peer { id: peer, name, owner: None }));
    Ok(())
}

/// What a datagram socket's former peer had sent is lost, and it is told so if it was listening.
pub fn change_peer(kernel: &mut Kernel, id: Channel, peer: Option<Peer>) {
    let state = &mut kernel.sockets.unix[id];
    let Some(former) = core::mem::replace(&mut state.peer, peer) else { return };
    if Some(former.id) == state.peer_id() || state.queue.is_empty() {
        return;
    }
    receive::discard_queue(kernel, id);
    if let Some(state) = kernel.sockets.unix.get(former.id).filter(|it| it.peer_id() == Some(id)) {
        state.error = Some(Errno::ECONNRESET);
        kernel.notify(former.id, Events::ERR);
    }
}

/// A connected datagram socket accepts messages only from its peer.
pub fn check_may_send(receiver: &State, sender: Channel) -> Result<(), Errno> {
    if receiver.peer_id().is_none_or(|peer| peer == sender) { Ok(()) } else { Err(Errno::EPERM) }
}

pub fn shut_down(kernel: &mut Kernel, id: Channel, how: Shutdown) {
    let state = &kernel.sockets.unix[id];
    if let Some(peer) = state.peer_id().filter(|_| state.kind != SOCK_DGRAM) {
        mark_shut(kernel, peer, Shutdown { read: how.write, write: how.read });
    }
    mark_shut(kernel, id, how);
    wake_held_back(kernel, id);
}

fn mark_shut(kernel: &mut Kernel, id: Channel, how: Shutdown) {
    if let Some(state) = kernel.sockets.unix.get(id) {
        state.shutdown.read |= how.read;
        state.shutdown.write |= how.write;
        kernel.notify(id, Events::all() - Events::PRI);
    }
}

pub fn close(kernel: &mut Kernel, id: Channel) {
    let has_unread = !kernel.sockets.unix[id].queue.is_empty();
    end(kernel, id, has_unread);
}

fn end(kernel: &mut Kernel, id: Channel, resets_peer: bool) {
    let table = &mut kernel.sockets.unix;
    if let Some(key) = table[id].key.take() {
        table.bound.remove(&key);
    }
    if resets_peer
        && table[id].kind != SOCK_DGRAM
        && let Some(peer) = table[id].peer_id().and_then(|peer| table.get(peer))
    {
        peer.error = Some(Errno::ECONNRESET);
    }
    shut_down(kernel, id, Shutdown { read: true, write: true });
    let listener = kernel.sockets.unix[id].listener.take();
    for unaccepted in listener.into_iter().flat_map(|listener| listener.waiting) {
        end(kernel, unaccepted, true);
    }
    receive::discard_queue(kernel, id);
    kernel.sockets.unix.sockets.remove(&id);
}
