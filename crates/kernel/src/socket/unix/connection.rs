//! How Unix sockets meet and part. A connection is whole as soon as it is asked for: its far end
//! exists, and takes messages, before anyone accepts it.

use linux_raw_sys::net::{AF_UNSPEC, SOCK_DGRAM};

use super::enclosures::Owner;
use super::{Listener, Peer, State, name, receive, wake_held_back};
use crate::prelude::*;
use crate::socket::Shutdown;
use crate::socket::message::family_of;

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

pub fn accept(kernel: &mut Kernel, id: Channel) -> Result<Channel> {
    let state = &mut kernel.sockets.unix[id];
    let refusal = if state.kind == SOCK_DGRAM { Errno::EOPNOTSUPP } else { Errno::EINVAL };
    let accepted = state.listener.as_mut().ok_or(refusal)?.waiting.pop_front();
    let accepted =
        accepted.ok_or(if state.shutdown.read { Errno::EINVAL } else { Errno::EAGAIN })?;
    wake_held_back(kernel, id);
    Ok(accepted)
}

pub fn connect(kernel: &mut Kernel, id: Channel, address: &[u8]) -> Result<()> {
    let server_id = name::find(kernel, id, address)?;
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
        return Err(Errno::EAGAIN.into());
    }
    if is_connected || is_listening {
        return Err(if is_connected { Errno::EISCONN } else { Errno::EINVAL }.into());
    }
    listener.waiting.push_back(far_id);
    let name = server.name.clone();
    let far = State { name: name.clone(), peer: Some(near), ..State::new(server.kind) };
    table[id].peer = Some(Peer { id: far_id, name, owner: Some(listener.owner.clone()) });
    table.sockets.insert(far_id, Box::new(far));
    kernel.notify(server_id, Events::READABLE);
    Ok(())
}

/// `connect` on a datagram socket, which only chooses its peer.
pub fn associate(kernel: &mut Kernel, id: Channel, address: &[u8]) -> Result<()> {
    let mut peer = None;
    if family_of(address)? != AF_UNSPEC {
        let found = name::find(kernel, id, address)?;
        check_welcome(&kernel.sockets.unix[found], id)?;
        peer = Some(Peer { id: found, name: kernel.sockets.unix[found].name.clone(), owner: None });
    }
    let state = &mut kernel.sockets.unix[id];
    let former = core::mem::replace(&mut state.peer, peer);
    if former.is_some_and(|former| Some(former.id) != state.peer_id()) {
        receive::discard_queue(kernel, id);
    }
    Ok(())
}

/// A datagram socket that has a peer hears nobody else.
pub fn check_welcome(receiver: &State, sender: Channel) -> Result<(), Errno> {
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
