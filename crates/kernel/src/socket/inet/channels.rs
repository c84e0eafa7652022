//! The way back from a socket of the IP stack to the kernel's side of it: the channel on which it
//! is announced, and some hints for prefetching.

use core::ptr;

use tidelock_net::SocketId;
use tidelock_protocol::prefetch::{self, PrefetchBudget};

use super::Inet;
use crate::prelude::*;
use crate::socket::Socket;

#[derive(Default)]
pub struct Channels {
    /// By the index of the socket's id.
    entries: Vec<Option<Entry>>,
    /// Unless a socket has been written to since.
    last_read: Option<SocketId>,
    last_used: Option<SocketId>,
    /// How many of the entries are set.
    open: u32,
    /// Whether any socket has been bound or has listened, and so may be written to by any host.
    pub(super) has_served: bool,
}

impl Kernel {
    /// How many IP sockets are open, unless any has ever been a server's. The engine bets by this on who will write
    /// to the host.
    pub fn client_sockets(&self) -> Option<u32> {
        (!self.sockets.inet.has_served).then_some(self.sockets.inet.open)
    }
}

#[derive(Clone, Copy)]
struct Entry {
    channel: Channel,
    /// The addresses of the open file, the [`Socket`] and its [`Inet`] when they were last used. A
    /// call finds each only by way of the one before, so it would wait for them one by one.
    objects: [usize; 3],
    /// The socket that was last written to after this one was read, as a proxy's other end is.
    forwards_to: Option<SocketId>,
}

impl Channels {
    fn entry(&self, id: SocketId) -> Option<&Entry> {
        self.entries.get(id.index())?.as_ref()
    }

    pub(super) fn get(&self, id: SocketId) -> Option<Channel> {
        self.entry(id).map(|entry| entry.channel)
    }

    pub(super) fn set(&mut self, id: SocketId, channel: Option<Channel>) {
        self.entries.resize(self.entries.len().max(id.index() + 1), None);
        self.open += u32::from(channel.is_some());
        self.open -= u32::from(self.entries[id.index()].is_some());
        self.entries[id.index()] =
            channel.map(|channel| Entry { channel, objects: [0; _], forwards_to: None });
    }

    pub fn prefetch(&self, prefetch_budget: PrefetchBudget) {
        if prefetch_budget.has_calls {
            prefetch_budget.table(&self.entries);
        }
    }

    fn prefetch_objects(&self, id: SocketId) -> Option<&Entry> {
        let entry = self.entry(id)?;
        let [file, socket, inet] = entry.objects;
        prefetch::lines(file as *const u8, 2);
        // An `Rc`'s counts come before its value.
        prefetch::lines((socket as *const [usize; 2]).wrapping_sub(1), 3);
        prefetch::lines(inet as *const u8, 1);
        Some(entry)
    }
}

/// The present call reads the socket, or writes to it.
#[inline]
pub(super) fn note_use(kernel: &mut Kernel, inet: &Inet, socket: &Socket, direction: Events) {
    let file = kernel.scheduler.first_file().map_or(ptr::null(), |it| &raw const kernel.files[it]);
    let Channels { entries, last_read, last_used, .. } = &mut kernel.sockets.inet;
    *last_used = Some(inet.id);
    if let Some(entry) = &mut entries[inet.id.index()] {
        entry.objects = [file.addr(), ptr::from_ref(socket).addr(), ptr::from_ref(inet).addr()];
    }
    if direction == Events::IN {
        *last_read = Some(inet.id);
    } else if let Some(entry) = last_read.take().and_then(|id| entries[id.index()].as_mut()) {
        entry.forwards_to = Some(inet.id);
    }
}

/// For waking those who watch the socket, and for their reading it. Returns another open socket to
/// which they are then likely to write.
pub fn prefetch_readers(kernel: &Kernel, id: SocketId) -> Option<SocketId> {
    let channels = &kernel.sockets.inet;
    let entry = channels.prefetch_objects(id)?;
    kernel.waits.prefetch(entry.channel);
    entry.forwards_to.filter(|&other| other != id && channels.prefetch_objects(other).is_some())
}

/// The socket that was last read or written, if it is still open.
pub fn last_used(kernel: &Kernel) -> Option<SocketId> {
    let channels = &kernel.sockets.inet;
    channels.last_used.filter(|&id| channels.entry(id).is_some())
}
