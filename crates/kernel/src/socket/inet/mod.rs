//! TCP, UDP and ping sockets. The host's IP stack has their state and rules; this is the
//! translation to and from the structures that guests use.

pub(super) mod address;
pub(super) mod ancillary;
pub(super) mod channels;
mod datagram;
pub(super) mod policy;
pub(super) mod stream;

use core::net::SocketAddr;

use linux_raw_sys::net::{AF_UNSPEC, SO_ZEROCOPY, SOL_SOCKET};
use tidelock_net::{self as net, Family, Protocol, Queues, SocketId, State};
use tidelock_protocol::record::Event;
use tidelock_protocol::world::{HostFault, ipv4_for};

use super::interfaces::{ETHERNET_INDEX, LOOPBACK_INDEX};
use super::message::family_of;
use super::{Address, Endpoint, Incoming, MessageFlags, Outgoing, Shutdown, Socket};
use crate::file::owner;
use crate::prelude::*;
use crate::signal::{Info, Signal};
use crate::socket::Sockets;

struct Inet {
    id: SocketId,
    family: Family,
    protocol: Protocol,
}

pub fn open(
    kernel: &mut Kernel,
    channel: Channel,
    family: Family,
    protocol: Protocol,
) -> Box<dyn Endpoint> {
    let id = kernel.network.stack.open(family, protocol);
    if family == Family::V6 {
        // Only `inet_create` turns `IP_MULTICAST_ALL` on.
        kernel.network.stack.configure(kernel.now, id, |options| options.multicast_all.v4 = false);
    }
    Inet { id, family, protocol }.attach(kernel, channel)
}

/// The stack says that a socket may have become ready.
pub fn announce(kernel: &mut Kernel, id: SocketId, events: net::Events) {
    let Some(channel) = kernel.sockets.inet.get(id) else { return };
    kernel.notify(channel, poll_events(events));
    if events.contains(net::Events::URGENT)
        && let Some(file) = kernel.files.announced_on(channel)
    {
        owner::send(kernel, file, Info::kernel(Signal::SIGURG));
    }
}

/// Zero if no file is open on it.
pub fn inode_of(sockets: &Sockets, id: SocketId) -> u64 {
    sockets.inet.get(id).map_or(0, Channel::number)
}

fn poll_events(events: net::Events) -> Events {
    let mut events = Events::from_bits_retain(events.bits());
    events.set(Events::RDNORM, events.contains(Events::IN));
    events.set(Events::ROOM, events.contains(Events::OUT));
    events
}

fn errno_of(error: net::Error) -> Errno {
    Errno::new(error as i32)
}

impl From<net::Error> for Error {
    fn from(error: net::Error) -> Self {
        errno_of(error).into()
    }
}

impl Inet {
    fn attach(self, kernel: &mut Kernel, channel: Channel) -> Box<dyn Endpoint> {
        let user = kernel.credentials().uid.filesystem;
        kernel.network.stack.set_user(self.id, user);
        kernel.sockets.inet.set(self.id, Some(channel));
        Box::new(self)
    }

    fn is_stream(&self) -> bool {
        self.protocol.is_stream()
    }

    /// The interface that is meant by an address with the scope of a link: the one that the address
    /// names, or else the one that the socket is bound to, or else zero.
    fn scope(&self, kernel: &Kernel, address: &[u8]) -> Option<u32> {
        let (named, stack) = (address::scope_of(address)?, &kernel.network.stack);
        let bound =
            || address::scope_of(&address::encode(stack.local_address(self.id))).unwrap_or(0);
        Some(
            [named, stack.options(self.id).device]
                .into_iter()
                .find(|&it| it != 0)
                .unwrap_or_else(bound),
        )
    }

    fn bind_to_scope(&self, kernel: &mut Kernel, scope: Option<u32>) {
        if let Some(index @ 1..) = scope {
            kernel.network.stack.configure(kernel.now, self.id, |options| options.device = index);
        }
    }

    /// Linux sends from an address that isn't the host's under `IP_TRANSPARENT`, and over IPv4 by a
    /// chosen interface whatever the routes say. The stack refuses both with `error`.
    fn stop_if_linux_sends(
        &self,
        kernel: &Kernel,
        call: &str,
        peer: SocketAddr,
        error: net::Error,
    ) -> Error {
        let (options, to) = (kernel.network.stack.options(self.id), peer.ip().to_canonical());
        let is_bound = matches!(options.device, LOOPBACK_INDEX | ETHERNET_INDEX)
            || !self.is_stream() && kernel.network.stack.is_group(to);
        let feature = match error {
            net::Error::NetworkUnreachable | net::Error::Invalid if options.transparent => {
                "IP_TRANSPARENT"
            }
            net::Error::NetworkUnreachable if to.is_ipv4() && is_bound && !options.v6_only => {
                "other_interface"
            }
            _ => return error.into(),
        };
        Error::unsupported(format!("{call}:{feature}"), Errno::ENETUNREACH)
    }

    /// Returns the peer that `connect` gives the socket if it names `asked`.
    fn forward_anew(&self, kernel: &mut Kernel, asked: SocketAddr) -> SocketAddr {
        kernel.network.forget_forwards(self.id);
        let peer = kernel.network.forward(self.id, self.protocol, asked);
        policy::guard_connection(kernel, self.protocol, peer);
        peer
    }

    /// Returns where a datagram for `destination` goes. Without one, the socket is connected to another
    /// pod if its peer has ceased to be an endpoint.
    fn forward_datagram(
        &self,
        kernel: &mut Kernel,
        destination: Option<SocketAddr>,
    ) -> Result<Option<SocketAddr>> {
        let network = &mut kernel.network;
        if kernel.plan.network.follows_pods
            && let (None, Ok(peer)) = (destination, network.stack.peer_address(self.id))
            && let next = network.forward(self.id, self.protocol, network.as_asked(self.id, peer))
            && next != peer
        {
            network.stack.connect(kernel.now, self.id, next)?;
        }
        Ok(destination.map(|asked| network.forward(self.id, self.protocol, asked)))
    }

    /// A server may offer SCTP, but a run in which anybody would take up the offer stops.
    fn refuse_sctp(&self, feature: &str) -> Result<()> {
        match self.protocol {
            Protocol::Sctp => Err(Error::unsupported(feature, Errno::ECONNREFUSED)),
            _ => Ok(()),
        }
    }
}

impl Endpoint for Inet {
    fn bind(&self, kernel: &mut Kernel, address: &[u8]) -> Result<()> {
        let local = address::decode_local(self.family, address)?;
        match self.scope(kernel, address) {
            Some(0) => Err(Errno::EINVAL.into()),
            Some(LOOPBACK_INDEX) if !local.ip().is_multicast() => Err(Errno::EADDRNOTAVAIL.into()),
            Some(index) if index > ETHERNET_INDEX => Err(Errno::ENODEV.into()),
            scope => {
                let bound = kernel.network.stack.bind(self.id, local);
                if bound == Err(net::Error::AddressNotAvailable)
                    && ipv4_for(local.ip()) == Some(kernel.world.ipv4(kernel.host))
                    && kernel.network.stack.addresses().0 != kernel.world.ipv4(kernel.host)
                {
                    // The host has moved from there.
                    kernel.record_event(Event::TargetFound { fault: HostFault::Move });
                }
                bound?;
                kernel.sockets.inet.has_served = true;
                self.bind_to_scope(kernel, scope);
                Ok(())
            }
        }
    }

    fn listen(&self, kernel: &mut Kernel, backlog: u32) -> Result<()> {
        kernel.sockets.inet.has_served = true;
        Ok(kernel.network.stack.listen(self.id, backlog)?)
    }

    fn accept(
        &self,
        kernel: &mut Kernel,
        _: bool,
    ) -> Result<(Box<dyn Endpoint>, Channel, Address)> {
        let (id, peer) = kernel.network.stack.accept(self.id)?;
        let channel = kernel.waits.channel();
        Ok((Self { id, ..*self }.attach(kernel, channel), channel, address::encode(peer)))
    }

    fn connect(&self, kernel: &mut Kernel, _: &Socket, address: &[u8]) -> Result<()> {
        self.refuse_sctp("connect:IPPROTO_SCTP")?;
        if family_of(address)? == AF_UNSPEC {
            kernel.network.stack.disconnect(kernel.now, self.id);
            return Ok(());
        }
        let peer = match self.is_stream() {
            // Linux looks at the address only if it is to begin a handshake.
            true if kernel.network.stack.state(self.id) != State::Closed => {
                kernel.network.stack.local_address(self.id)
            }
            true => self.forward_anew(kernel, address::decode(self.family, address)?),
            false => self.forward_anew(kernel, address::decode_destination(self.family, address)?),
        };
        let has_default = peer.ip().is_multicast()
            && kernel.network.stack.options(self.id).multicast_interface.v6 != 0;
        match self.scope(kernel, address) {
            Some(0) if !has_default => Err(Errno::EINVAL.into()),
            scope @ (None | Some(0 | ETHERNET_INDEX)) => {
                self.bind_to_scope(kernel, scope);
                if kernel.network.stack.would_cross_interfaces(self.id, peer) {
                    return Err(Error::unsupported("connect:other_interface", Errno::ENETUNREACH));
                }
                let connected = kernel.network.stack.connect(kernel.now, self.id, peer);
                connected.map_err(|error| self.stop_if_linux_sends(kernel, "connect", peer, error))
            }
            Some(_) => Err(Errno::ENETUNREACH.into()),
        }
    }

    fn continue_connect(&self, kernel: &mut Kernel, socket: &Socket, address: &[u8]) -> Result<()> {
        let stack = &mut kernel.network.stack;
        // Another thread may have ended the handshake, with `shutdown`. It mustn't begin again.
        if stack.state(self.id) == State::Closed {
            let error = stack.take_error(self.id).unwrap_or(net::Error::ConnectionAborted);
            stack.disconnect(kernel.now, self.id);
            return Err(error.into());
        }
        match self.connect(kernel, socket, address) {
            Err(Error::Errno(Errno::EISCONN)) => Ok(()),
            result => result,
        }
    }

    fn shutdown(&self, kernel: &mut Kernel, how: Shutdown) -> Result<()> {
        let how = match how {
            Shutdown { write: false, .. } => net::Shutdown::Read,
            Shutdown { read: false, .. } => net::Shutdown::Write,
            _ => net::Shutdown::Both,
        };
        Ok(kernel.network.stack.shutdown(kernel.now, self.id, how)?)
    }

    fn name(&self, kernel: &Kernel) -> Address {
        address::encode(kernel.network.stack.local_address(self.id))
    }

    fn peer_name(&self, kernel: &Kernel) -> Result<Address> {
        let peer = kernel.network.stack.peer_address(self.id)?;
        Ok(address::encode(kernel.network.as_asked(self.id, peer)))
    }

    fn send(&self, kernel: &mut Kernel, socket: &Socket, message: &mut Outgoing) -> Result<usize> {
        if !message.destination.is_empty() {
            self.refuse_sctp("sendmsg:IPPROTO_SCTP")?;
        }
        if message.flags.contains(MessageFlags::ZERO_COPY)
            && socket.settings.borrow().is_on(SOL_SOCKET, SO_ZEROCOPY)
        {
            return Err(Error::unsupported("sendmsg:MSG_ZEROCOPY", Errno::ENOBUFS));
        }
        if self.is_stream() && message.flags.contains(MessageFlags::FAST_OPEN) {
            stream::open_fast(kernel, socket, message)?;
        }
        channels::note_use(kernel, self, socket, Events::OUT);
        match self.is_stream() {
            true => stream::send(kernel, self.id, socket, message),
            false => datagram::send(kernel, self, socket, message),
        }
    }

    fn receive(
        &self,
        kernel: &mut Kernel,
        socket: &Socket,
        message: &mut Incoming,
    ) -> Result<usize> {
        channels::note_use(kernel, self, socket, Events::IN);
        match self.is_stream() {
            true => stream::receive(kernel, self.id, socket, message),
            false => datagram::receive(kernel, self, socket, message),
        }
    }

    fn readiness(&self, kernel: &mut Kernel) -> Events {
        let events = poll_events(kernel.network.stack.readiness(self.id));
        if self.is_stream() { events - Events::WRBAND } else { events }
    }

    fn queues(&self, kernel: &Kernel) -> Queues {
        kernel.network.stack.queues(self.id)
    }

    fn is_listening(&self, kernel: &Kernel) -> bool {
        kernel.network.stack.state(self.id) == State::Listen
    }

    fn take_error(&self, kernel: &mut Kernel) -> Option<Errno> {
        kernel.network.stack.take_error(self.id).map(errno_of)
    }

    fn keep_error(&self, kernel: &mut Kernel, errno: Errno) {
        use net::Error::*;
        let pending = [BrokenPipe, ConnectionRefused, ConnectionReset, Fault, TimedOut];
        if let Some(error) = pending.into_iter().find(|&error| errno_of(error) == errno) {
            kernel.network.stack.keep_error(self.id, error);
        }
    }

    fn in_stack(&self) -> Option<SocketId> {
        Some(self.id)
    }

    fn close(&self, kernel: &mut Kernel) {
        kernel.sockets.inet.set(self.id, None);
        kernel.network.forget_forwards(self.id);
        kernel.network.stack.close(kernel.now, self.id);
    }
}
