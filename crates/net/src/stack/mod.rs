//! One host's IPv4 and IPv6 stack: its sockets, and the tables that lead packets to them.
//!
//! Nothing here blocks: a call that would gives [`Error::WouldBlock`], and [`Stack::next_event`]
//! later names the socket. Packets to the host's own addresses are delivered before the call that
//! caused them returns, as on Linux. Others wait to be pulled by [`Stack::poll_transmit`].
//!
//! Inside, an IPv4 address is always plain. It is mapped only for the user of an IPv6 socket.

pub mod counters;
mod datagram;
mod devices;
mod ends;
mod forward;
mod fragments;
mod groups;
mod handshake;
mod icmp;
mod input;
mod output;
mod ports;
mod prefetch;
mod raw;
mod socket;
mod status;
mod stream;
mod tenants;

use alloc::collections::VecDeque;
use core::net::{Ipv4Addr, Ipv6Addr};

use tidelock_protocol::Instant;
use tidelock_protocol::deadlines::Deadlines;
use tidelock_protocol::random::Random;

use self::counters::Counters;
pub use self::devices::DeviceNews;
use self::devices::Tunnels;
pub(crate) use self::fragments::Reassembly;
pub(crate) use self::output::Detained;
use self::output::Output;
use self::ports::Tables;
use self::socket::{Kind, Owner, Socket, Sockets};
pub(crate) use self::stream::OpenConnection;
use crate::collections::{Pool, SpareChunks};
use crate::routing::{Attachment, Routing};
use crate::tcp::{Connection, STATE_CHANGE};
use crate::{Error, Events, Family, Options, Protocol, Shutdown, SocketId};

pub struct Stack {
    routing: Routing,
    tunnels: Tunnels,
    /// The tables have changed, or a tunnel has a new packet.
    has_device_news: bool,
    /// The interface by which the packet came that is being handled.
    arrival: u32,
    random: Random,
    sockets: Sockets,
    tables: Tables,
    /// Each connection that has a deadline.
    timers: Deadlines<SocketId>,
    /// Sockets with events that the user hasn't taken.
    announced: VecDeque<SocketId>,
    output: Output,
    /// What the host is now delivering to itself comes by `lo`, whichever interface has its destination.
    is_looping_by_lo: bool,
    /// What is lent of the datagram that it is delivering to itself.
    looping_lent: crate::LentParts,
    reassembly: Reassembly,
    pool: Pool,
    counters: Counters,
    tenants: tenants::Tenants,
}

impl Stack {
    pub(crate) fn rekey(&mut self, random: Random) {
        self.random = random;
    }

    /// `random` chooses ports and initial sequence numbers.
    pub fn new(v4: Ipv4Addr, v6: Ipv6Addr, random: Random) -> Self {
        Self::attached(Attachment::new(v4, v6), random)
    }

    pub fn attached(attachment: Attachment, random: Random) -> Self {
        Self::with_tables(Routing::new(attachment), random)
    }

    fn with_tables(routing: Routing, random: Random) -> Self {
        Self {
            routing,
            tunnels: Tunnels::default(),
            has_device_news: false,
            arrival: 0,
            random,
            sockets: Sockets::default(),
            tables: Tables::default(),
            timers: Deadlines::default(),
            announced: VecDeque::new(),
            output: Output::default(),
            is_looping_by_lo: false,
            looping_lent: Default::default(),
            reassembly: Reassembly::default(),
            pool: Pool::default(),
            counters: Counters::default(),
            tenants: Default::default(),
        }
    }

    /// Has the buffers take their memory from `spares`, which other stacks on the same heap use too.
    pub fn share_chunks(&mut self, spares: Option<&'static SpareChunks>) {
        self.pool.shared = spares;
    }

    /// Frees the memory that is kept for buffers to come.
    pub fn free_spare_chunks(&mut self) {
        self.pool.free_own_spares();
    }

    /// The addresses that the network has given the host, whatever its programs have done with them.
    pub fn addresses(&self) -> (Ipv4Addr, Ipv6Addr) {
        let Attachment { v4, v6, .. } = *self.routing.attachment();
        (v4, v6)
    }

    /// Drops every socket and packet, and sends nothing to any peer. All ids become invalid.
    pub fn crash(&mut self, now: Instant) {
        let (pool, tenants) = (core::mem::take(&mut self.pool), core::mem::take(&mut self.tenants));
        *self = Self {
            pool,
            tenants,
            ..Self::with_tables(self.routing.rebooted(now), self.random.clone())
        };
    }

    /// A raw socket comes from [`Self::open_raw`].
    pub fn open(&mut self, family: Family, protocol: Protocol) -> SocketId {
        self.sockets.insert(Socket::new(family, protocol, Options::default()))
    }

    /// The id is invalid afterwards. A connection lives on as an orphan until its FIN has been
    /// acknowledged.
    pub fn close(&mut self, now: Instant, id: SocketId) {
        self.stop_listening(now, id);
        self.sockets[id].owner = Owner::Nobody;
        if self.drive_or_reset(now, id, Connection::close).is_none() {
            self.destroy(id);
        }
        self.run_loopback(now);
    }

    /// Even when this fails because there is no peer, a datagram socket is shut, as on Linux.
    pub fn shutdown(&mut self, now: Instant, id: SocketId, how: Shutdown) -> Result<(), Error> {
        let socket = &mut self.sockets[id];
        match &mut socket.kind {
            Kind::Fresh => {
                socket.options.read_shut |= how != Shutdown::Write;
                socket.options.write_shut |= how != Shutdown::Read;
                self.announce(id, STATE_CHANGE);
                return Err(Error::NotConnected);
            }
            Kind::Listener(_) if how == Shutdown::Write => {}
            Kind::Listener(_) => self.disconnect(now, id),
            Kind::Stream(connection) if connection.is_over() => {
                socket.disconnecting |= core::mem::take(&mut socket.connecting);
                return Err(Error::NotConnected);
            }
            Kind::Stream(connection) if connection.is_opening() => self.disconnect(now, id),
            Kind::Stream(_) => {
                socket.connecting = false;
                self.drive(now, id, |connection, context| connection.shutdown(context, how));
                self.run_loopback(now);
            }
            Kind::Datagram(receive_queue) => {
                receive_queue.read_shut |= how != Shutdown::Write;
                receive_queue.write_shut |= how != Shutdown::Read;
                let peer = socket.remote;
                self.announce(id, STATE_CHANGE);
                peer.ok_or(Error::NotConnected)?;
            }
        }
        Ok(())
    }

    pub fn options(&self, id: SocketId) -> &Options {
        &self.sockets[id].options
    }

    pub fn set_user(&mut self, id: SocketId, user: u32) {
        self.sockets[id].options.user = user;
    }

    pub fn configure(&mut self, now: Instant, id: SocketId, change: impl FnOnce(&mut Options)) {
        let socket = &mut self.sockets[id];
        let before = socket.options;
        change(&mut socket.options);
        let after = socket.options;
        let (was, is) = (before.queue_errors, after.queue_errors);
        if (was.v4 && !is.v4) || (was.v6 && !is.v6) {
            self.discard_queued_errors(id);
        }
        self.drive(now, id, |connection, context| {
            if (before.cork && !after.cork) || (after.no_delay && !before.no_delay) {
                connection.push();
            }
            if after.congestion_control != before.congestion_control {
                connection.switch_congestion_control(&after);
            }
            if after.receive_low_water_bytes < before.receive_low_water_bytes {
                context.user_events.events |= Events::READABLE;
            }
        });
        self.run_loopback(now);
    }

    /// `SO_ERROR`.
    pub fn take_error(&mut self, id: SocketId) -> Option<Error> {
        self.sockets[id].user_events.error.take()
    }

    /// Leaves an error for the next call, because the one that took it has something else to return.
    pub fn keep_error(&mut self, id: SocketId, error: Error) {
        self.sockets[id].user_events.error = Some(error);
    }

    /// Whom to wake, and for what. Each arrival is an event, as edge-triggered polling needs, and a
    /// change of state is all of them. [`Self::readiness`] says what really holds.
    pub fn next_event(&mut self) -> Option<(SocketId, Events)> {
        while let Some(id) = self.announced.pop_front() {
            if let Some(socket) = self.sockets.get_mut(id).filter(|socket| socket.announced) {
                socket.announced = false;
                let events = core::mem::take(&mut socket.user_events.events);
                if socket.owner == Owner::User {
                    return Some((id, events));
                }
            }
        }
        None
    }

    /// Whether [`Self::next_event`] and [`Self::poll_transmit`] have nothing to give, unless the
    /// link has gained room.
    #[inline]
    pub fn is_quiet(&self) -> bool {
        self.announced.is_empty() && !self.output.has_news && !self.has_device_news
    }

    pub fn next_deadline(&self) -> Instant {
        self.timers.first().map_or(Instant::NEVER, |(at, _)| at).min(self.routing.next_expiry())
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while self.routing.next_expiry() <= now
            && let Some(peer) = self.routing.forget_path_mtu(now)
        {
            self.follow_path_mtu(now, peer);
            self.run_loopback(now);
        }
        if self.routing.next_expiry() <= now {
            self.reconfigure(now, |routing| routing.expire(now));
        }
        while let Some((_, id)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.prefetch_socket(id);
            self.drive_or_reset(now, id, Connection::handle_timeout);
            self.run_loopback(now);
        }
    }

    fn announce(&mut self, id: SocketId, events: Events) {
        let socket = &mut self.sockets[id];
        socket.user_events.events |= events;
        if socket.owner != Owner::User {
            socket.user_events.events = Events::empty();
        } else if !socket.user_events.events.is_empty()
            && !core::mem::replace(&mut socket.announced, true)
        {
            self.announced.push_back(id);
        }
    }

    /// The queues may still name it, so whoever pops an id from one checks the socket's flag.
    fn destroy(&mut self, id: SocketId) {
        self.forget_connection(id);
        self.set_claim(id, None);
        if let Kind::Datagram(queue) = &self.sockets[id].kind {
            self.output.orphaned_bytes += u64::from(queue.sending_bytes);
        }
        self.sockets.remove(id);
    }
}
