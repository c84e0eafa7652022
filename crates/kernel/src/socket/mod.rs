//! Sockets.
//!
//! A [`Socket`] is what all families share: the open file, the options, and the rules for
//! blocking. Behind it is an [`Endpoint`], which never blocks: it answers `EAGAIN`, and announces
//! on the socket's channel when that may have changed.

mod control;
mod inet;
pub mod interfaces;
mod ioctl;
mod message;
mod netlink;
mod open;
pub mod options;
pub mod reconfiguring;
pub mod statistics;
mod tcp_info;
mod transfer;
pub mod tuning;
pub mod tunnel;
mod unix;

use core::cell::{Cell, RefCell};
use core::convert::Infallible;

use linux_raw_sys::general::S_IFSOCK;
use linux_raw_sys::net::{
    AF_INET, AF_INET6, AF_UNIX, IPPROTO_TCP, IPPROTO_UDP, SO_PASSCRED, SO_PRIORITY,
    SO_SELECT_ERR_QUEUE, SOL_SOCKET,
};
use tidelock_net::{Queues, SocketId};
use tidelock_protocol::prefetch::PrefetchBudget;
use tidelock_protocol::world::lifecycle::Port;

use crate::file::{Object, Transfer};
use crate::prelude::*;

pub use inet::channels::{last_used, prefetch_readers};
pub use inet::stream::Lingering;
pub use inet::{announce, inode_of};
pub use message::{Address, Incoming, MessageFlags, Outgoing};
pub use netlink::listing as netlink_listing;
pub use open::{open, open_pair};

#[derive(Default)]
pub struct Sockets {
    inet: inet::channels::Channels,
    unix: unix::Table,
    flows: inet::policy::Flows,
    reachable: inet::networks::Reachable,
    tuning: tuning::Tuning,
    tunnels: tunnel::Readers,
    netlink_ports: BTreeMap<u32, Rc<netlink::State>>,
}

impl Sockets {
    pub fn unix(&self) -> &unix::Table {
        &self.unix
    }

    pub fn prefetch(&self, prefetch_budget: PrefetchBudget) {
        self.inet.prefetch(prefetch_budget);
    }
}

/// Those of the host's open files that are sockets.
fn all(kernel: &Kernel) -> impl Iterator<Item = Rc<Socket>> {
    kernel.files.iter().filter_map(|(_, open)| open.object_as())
}

/// The arguments of `socket`, with defaults filled in.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Identity {
    family: u32,
    kind: u32,
    protocol: u32,
}

pub struct Socket {
    pub endpoint: Box<dyn Endpoint>,
    identity: Identity,
    channel: Channel,
    waiting: Cell<transfer::Waiting>,
    settings: RefCell<options::Settings>,
    /// A TCP listener's options as they were for the oldest connections that wait for `accept`.
    legacies: RefCell<VecDeque<(options::Settings, transfer::Waiting)>>,
    /// The program has asked how much there is to read, and may count on getting all of that.
    is_measured: Cell<bool>,
    /// Which of netlink's messages it takes.
    filter: RefCell<Option<Box<crate::task::seccomp::program::Program>>>,
}

/// Which directions are shut down.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Shutdown {
    pub read: bool,
    pub write: bool,
}

/// One protocol's side of a socket. Addresses are the bytes of a `sockaddr`.
pub trait Endpoint {
    fn bind(&self, _: &mut Kernel, address: &[u8]) -> Result<()>;

    fn listen(&self, _: &mut Kernel, _backlog: u32) -> Result<()> {
        Err(Errno::EOPNOTSUPP.into())
    }

    /// The next connection, and the channel that it announces on.
    fn accept(
        &self,
        _: &mut Kernel,
        _may_wait: bool,
    ) -> Result<(Box<dyn Endpoint>, Channel, Address)> {
        Err(Errno::EOPNOTSUPP.into())
    }

    /// A blocking socket waits after `EINPROGRESS`, `EALREADY` and `EAGAIN`.
    fn connect(&self, _: &mut Kernel, _: &Socket, address: &[u8]) -> Result<()>;

    /// The later attempts at a `connect` that has blocked.
    fn continue_connect(&self, kernel: &mut Kernel, socket: &Socket, address: &[u8]) -> Result<()> {
        self.connect(kernel, socket, address)
    }

    fn shutdown(&self, _: &mut Kernel, _: Shutdown) -> Result<()> {
        Err(Errno::EOPNOTSUPP.into())
    }

    fn name(&self, _: &Kernel) -> Address;

    fn peer_name(&self, _: &Kernel) -> Result<Address>;

    /// A stream takes what it has room for. Any other endpoint takes all or nothing.
    fn send(&self, _: &mut Kernel, _: &Socket, _: &mut Outgoing) -> Result<usize>;

    fn receive(&self, _: &mut Kernel, _: &Socket, _: &mut Incoming) -> Result<usize>;

    fn readiness(&self, _: &mut Kernel) -> Events;

    fn queues(&self, _: &Kernel) -> Queues;

    fn is_listening(&self, _: &Kernel) -> bool {
        false
    }

    /// `SO_ERROR`.
    fn take_error(&self, _: &mut Kernel) -> Option<Errno> {
        None
    }

    /// Leaves `errno` for the next call, if it is an error that a socket can have pending. The call
    /// that took it has something else to return.
    fn keep_error(&self, _: &mut Kernel, _errno: Errno) {}

    /// Its place in the host's IP stack, if it has one.
    fn in_stack(&self) -> Option<SocketId> {
        None
    }

    /// A bit for each netlink group that it is in, or `None` until it has asked for any.
    fn netlink_groups(&self) -> Option<&Cell<Option<u64>>> {
        None
    }

    fn close(&self, _: &mut Kernel);
}

impl Socket {
    pub fn bind(&self, kernel: &mut Kernel, address: &[u8]) -> Result<()> {
        self.endpoint.bind(kernel, address)?;
        if let Some(port) = self.port_for(kernel, IPPROTO_UDP as u32) {
            kernel.on_port(Some(Port::Udp(port)));
        }
        Ok(())
    }

    pub fn listen(&self, kernel: &mut Kernel, backlog: u32) -> Result<()> {
        self.settle_heirs(kernel);
        self.endpoint.listen(kernel, backlog)?;
        kernel.on_port(self.port_for(kernel, IPPROTO_TCP as u32).map(Port::Tcp));
        Ok(())
    }

    /// Its port, if it is a socket of IP with this `protocol`.
    fn port_for(&self, kernel: &Kernel, protocol: u32) -> Option<u16> {
        if !matches!(self.identity.family, AF_INET | AF_INET6) || self.identity.protocol != protocol
        {
            return None;
        }
        let [_, _, high, low, ..] = self.endpoint.name(kernel)[..] else { return None };
        Some(u16::from_be_bytes([high, low]))
    }

    fn new(identity: Identity, channel: Channel, endpoint: Box<dyn Endpoint>) -> Self {
        let (waiting, settings, legacies, is_measured, filter) = Default::default();
        Self { endpoint, identity, channel, waiting, settings, legacies, is_measured, filter }
    }

    /// An option is about to change, which the connections that are already made won't inherit.
    fn settle_heirs(&self, kernel: &Kernel) {
        if let Some(id) = self.endpoint.in_stack() {
            let legacy = || (self.settings.borrow().clone(), self.waiting.get());
            self.legacies.borrow_mut().resize_with(kernel.network.stack.unaccepted(id), legacy);
        }
    }

    /// The next connection, and its peer's address. Over TCP it has the options that this socket had
    /// at the end of the handshake.
    pub fn accept(&self, kernel: &mut Kernel, flags: MessageFlags) -> Result<(Self, Address)> {
        let (endpoint, channel, peer) =
            self.with_wait(kernel, Events::IN, flags, |kernel, wait| {
                let accepted = self.endpoint.accept(kernel, wait.may_block);
                wait.if_refused(kernel, accepted)
            })?;
        let (mut settings, waiting) = match self.legacies.borrow_mut().pop_front() {
            Some(legacy) => legacy,
            None if self.identity.family == AF_UNIX => {
                (self.settings.borrow().for_unix_connection(), transfer::Waiting::default())
            }
            None => (self.settings.borrow().clone(), self.waiting.get()),
        };
        if settings.is_on(SOL_SOCKET, SO_PRIORITY) {
            settings.set(SOL_SOCKET, SO_PRIORITY, 0);
        }
        let passes_credentials = settings.is_on(SOL_SOCKET, SO_PASSCRED);
        unix::set_passes_credentials(&mut kernel.sockets, channel, passes_credentials);
        let (settings, waiting) = (settings.into(), waiting.into());
        let blank = Self::new(self.identity, channel, endpoint);
        let socket = Self { settings, waiting, ..blank };
        // A Unix connection inherits no buffer from its listener.
        tuning::follow(kernel, &socket, self.identity.family == AF_UNIX);
        Ok((socket, peer))
    }

    pub fn connect(&self, kernel: &mut Kernel, address: &[u8], flags: MessageFlags) -> Result<()> {
        // A call that gives up says what it found at first: its own handshake, or an earlier call's.
        let begin = |kernel: &mut Kernel| Ok((self.begin_wait(kernel, Events::OUT, flags), None));
        kernel.with_state(begin, |kernel, (wait, first)| {
            let connected = match kernel.call().has_blocked {
                false => self.endpoint.connect(kernel, self, address),
                true => self.endpoint.continue_connect(kernel, self, address),
            };
            match connected {
                Err(Error::Errno(
                    pending @ (Errno::EINPROGRESS | Errno::EALREADY | Errno::EAGAIN),
                )) => match (*first.get_or_insert(pending), wait.block(kernel)) {
                    (first, Error::Errno(_)) => Err(first.into()),
                    (_, block) => Err(block),
                },
                finished => finished,
            }
        })
    }
}

impl Object for Socket {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        format!("socket:[{}]", self.channel.number()).into_bytes()
    }

    fn read(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        if transfer.buffer.remaining() == 0 {
            return Ok(0);
        }
        let flags = MessageFlags::dont_wait_if(transfer.is_nonblocking);
        Ok(self.receive(kernel, &mut Incoming::new(&mut transfer.buffer, flags))? as u64)
    }

    fn write(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        let flags = MessageFlags::dont_wait_if(transfer.is_nonblocking);
        Ok(self.send(kernel, &mut Outgoing::new(&mut transfer.buffer, flags))? as u64)
    }

    fn can_signal_owner(&self) -> bool {
        true
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn wait_for(&self, kernel: &mut Kernel, interest: Events) -> Error {
        /// A type of its own, so that the transfers that `splice` tries meanwhile don't take it.
        struct SpliceWait(transfer::Wait);
        let enter = |kernel: &mut Kernel| {
            Ok(SpliceWait(self.begin_wait(kernel, interest, MessageFlags::empty())))
        };
        let Err(error) =
            kernel.with_state(enter, |kernel, wait| Err::<Infallible, _>(wait.0.block(kernel)));
        error
    }

    fn readiness(&self, kernel: &mut Kernel, _: FileId) -> Events {
        let events = self.endpoint.readiness(kernel);
        let is_urgent = events.contains(Events::ERR)
            && self.settings.borrow().is_on(SOL_SOCKET, SO_SELECT_ERR_QUEUE);
        if is_urgent { events | Events::PRI } else { events }
    }

    fn ioctl(&self, kernel: &mut Kernel, _: FileId, request: u32, argument: u64) -> SyscallResult {
        ioctl::perform(kernel, self, request, argument).map(|()| 0)
    }

    fn mode_and_inode(&self) -> (u32, u64) {
        (S_IFSOCK | 0o777, self.channel.number())
    }

    fn release(&self, kernel: &mut Kernel, _: FileId) {
        self.endpoint.close(kernel);
    }
}
