//! Netlink sockets. A request is answered within the call that sends it, and the changes that it makes are
//! announced before that answer.

mod audit;
mod route;
mod sock_diag;
mod wire;

use core::cell::{Cell, RefCell};
use core::ops::Deref;

use linux_raw_sys::net::{
    AF_NETLINK, AF_UNSPEC, SCM_CREDENTIALS, SO_PASSCRED, SO_RCVBUF, SO_SNDBUF, SOL_NETLINK,
    SOL_SOCKET,
};
use linux_raw_sys::netlink::{
    NETLINK_AUDIT, NETLINK_CAP_ACK, NETLINK_GET_STRICT_CHK, NETLINK_NO_ENOBUFS, NETLINK_PKTINFO,
    NETLINK_ROUTE, NETLINK_SOCK_DIAG, NLM_F_ECHO,
};
use tidelock_net::routing::{Change, Entry};
use tidelock_net::{DATAGRAM_BUFFER_BYTES, ETHERNET_INDEX, Queues};

use super::message::family_of;
use super::{Address, Endpoint, Incoming, MessageFlags, Outgoing, Socket, Sockets};
use crate::prelude::*;
pub(super) use wire::Request;

/// `sockaddr_nl`. The kernel's own is all zero.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct SockAddrNl {
    family: u16,
    padding: u16,
    port: u32,
    groups: u32,
}

impl SockAddrNl {
    fn decode(address: &[u8]) -> Result<Self, Errno> {
        let name = Self::read_from_prefix(address).ok().map(|(name, _)| name);
        name.filter(|name| u32::from(name.family) == AF_NETLINK).ok_or(Errno::EINVAL)
    }

    fn encode(self) -> Address {
        Address::from_slice(Self { family: AF_NETLINK as u16, padding: 0, ..self }.as_bytes())
    }
}

/// The table of ports shares a socket's state, in order to list it.
struct Netlink(Rc<State>);

impl Deref for Netlink {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

pub struct State {
    channel: Channel,
    protocol: u32,
    port: Cell<u32>,
    groups: Cell<Option<u64>>,
    /// Each with the number of the group that it was sent to, or zero.
    replies: RefCell<VecDeque<(u32, Vec<u8>)>>,
    unread_bytes: Cell<usize>,
    /// An answer has been dropped because the socket was full, and nobody has been told yet.
    has_overrun: Cell<bool>,
}

pub fn open(channel: Channel, protocol: u32) -> Box<dyn Endpoint> {
    let (port, groups, replies, unread_bytes, has_overrun) = Default::default();
    Box::new(Netlink(Rc::new(State {
        channel,
        protocol,
        port,
        groups,
        replies,
        unread_bytes,
        has_overrun,
    })))
}

/// As `/proc/net/netlink` has it: the kernel's own sockets, and all that have a port.
pub fn listing(sockets: &Sockets) -> String {
    let kernels = [NETLINK_ROUTE, NETLINK_SOCK_DIAG, NETLINK_AUDIT].map(|it| (it, 0, 0, 0, 0));
    let guests = sockets.netlink_ports.iter().map(|(&port, it)| {
        (
            it.protocol,
            port,
            it.groups.get().unwrap_or(0) as u32,
            it.unread_bytes.get(),
            it.channel.number(),
        )
    });
    let mut text = String::from(
        "sk               Eth Pid        Groups   Rmem     Wmem     Dump  Locks    Drops    Inode\n",
    );
    for (protocol, port, groups, unread, inode) in BTreeSet::from_iter(guests.chain(kernels)) {
        text += &format!(
            "0000000000000000 {protocol:<3} {port:<10} {groups:08x} {unread:<8} \
             0        0     2        0        {inode:<8}\n"
        );
    }
    text
}

impl State {
    /// Queues messages to `group` for the `socket` that this is the state of, unless it is full.
    fn deliver(
        &self,
        kernel: &mut Kernel,
        socket: &Socket,
        group: u32,
        mut messages: Vec<Vec<u8>>,
    ) {
        if let Some(filter) = &*socket.filter.borrow() {
            for message in &mut messages {
                message.truncate(filter.run_on_packet(message) as usize);
            }
            messages.retain(|message| !message.is_empty());
        }
        let settings = socket.settings.borrow();
        if self.unread_bytes.get() < buffer_bytes(socket, SO_RCVBUF) {
            self.unread_bytes.update(|bytes| bytes + messages.iter().map(Vec::len).sum::<usize>());
            self.replies.borrow_mut().extend(messages.into_iter().map(|message| (group, message)));
        } else if !settings.is_on(SOL_NETLINK, NETLINK_NO_ENOBUFS) {
            self.has_overrun.set(true);
        }
        kernel.notify(self.channel, Events::READABLE);
    }
}

/// `name` is `SO_SNDBUF` or `SO_RCVBUF`.
fn buffer_bytes(socket: &Socket, name: u32) -> usize {
    let chosen = socket.settings.borrow().get(SOL_SOCKET, name);
    chosen.map_or(DATAGRAM_BUFFER_BYTES as usize, |bytes| bytes as usize)
}

/// Tells the sockets that listen, and the hosts on the LAN, of changes to the tables. The `cause` is the request
/// that has made them, and its port.
pub(super) fn announce(kernel: &mut Kernel, changes: &[Change], cause: Option<(&Request, u32)>) {
    if changes.is_empty() {
        return;
    }
    let ports = &kernel.sockets.netlink_ports;
    let listeners = Vec::from_iter(super::all(kernel).filter_map(|socket| {
        let is_its = |state: &&Rc<State>| state.channel == socket.channel;
        let state = ports.values().find(is_its).filter(|state| state.protocol == NETLINK_ROUTE)?;
        Some((state.clone(), socket))
    }));
    for change in changes {
        if let Entry::Address(address) = &change.entry
            && address.interface == ETHERNET_INDEX
            && !change.is_deprecation
        {
            kernel.on_ethernet_address(address.local, !change.is_gone);
        }
        let (record, group) = route::announcement(kernel, change);
        let is_link = matches!(change.entry, Entry::Interface(_));
        let cause = cause.filter(|(request, _)| request.kind() == record.kind && !is_link);
        let echoed_to = cause.filter(|(request, _)| request.has(NLM_F_ECHO)).map(|(_, port)| port);
        for (state, socket) in &listeners {
            let is_echo = echoed_to == Some(state.port.get());
            if is_echo || state.groups.get().unwrap_or(0) >> (group - 1) & 1 != 0 {
                let group = if is_echo { 0 } else { group };
                state.deliver(kernel, socket, group, vec![record.as_announcement(cause)]);
            }
        }
    }
}

impl Netlink {
    fn claim(&self, sockets: &mut Sockets, port: u32) -> bool {
        Rc::ptr_eq(sockets.netlink_ports.entry(port).or_insert_with(|| self.0.clone()), &self.0)
    }

    /// The socket's port. If it has none, it gets the caller's pid, or else a negative number.
    fn port(&self, kernel: &mut Kernel) -> u32 {
        if self.port.get() == 0 {
            let pid = kernel.view().show(kernel.pid().0);
            let mut choices = [pid].into_iter().chain((1..=-4096_i32 as u32).rev());
            let port = choices.find(|&port| self.claim(&mut kernel.sockets, port));
            self.port.set(port.expect("a port is free"));
        }
        self.port.get()
    }
}

/// Sockets can't talk to each other, only to the kernel.
fn check_destination(address: &[u8]) -> Result<()> {
    match SockAddrNl::decode(address)? {
        SockAddrNl { port: 0, groups: 0, .. } => Ok(()),
        _ => Err(Error::unsupported("sendmsg:AF_NETLINK+nl_pid", Errno::EPERM)),
    }
}

impl Endpoint for Netlink {
    fn bind(&self, kernel: &mut Kernel, address: &[u8]) -> Result<()> {
        let asked = SockAddrNl::decode(address)?;
        match self.port.get() {
            0 if asked.port != 0 && !self.claim(&mut kernel.sockets, asked.port) => {
                return Err(Errno::EADDRINUSE.into());
            }
            port if port != 0 && port != asked.port => return Err(Errno::EINVAL.into()),
            _ => self.port.set(asked.port),
        }
        // An address has room only for the first 32 groups, and leaves the others as they are.
        if asked.groups != 0 || self.groups.get().is_some() {
            let others = self.groups.get().unwrap_or(0) & !u64::from(u32::MAX);
            self.groups.set(Some(others | u64::from(asked.groups)));
        }
        self.port(kernel);
        Ok(())
    }

    fn connect(&self, kernel: &mut Kernel, _: &Socket, address: &[u8]) -> Result<()> {
        if family_of(address)? != AF_UNSPEC {
            check_destination(address)?;
            self.port(kernel);
        }
        Ok(())
    }

    fn name(&self, _: &Kernel) -> Address {
        let (port, groups) = (self.port.get(), self.groups.get().unwrap_or(0) as u32);
        SockAddrNl { port, groups, ..SockAddrNl::default() }.encode()
    }

    fn peer_name(&self, _: &Kernel) -> Result<Address> {
        Ok(SockAddrNl::default().encode())
    }

    fn send(&self, kernel: &mut Kernel, socket: &Socket, message: &mut Outgoing) -> Result<usize> {
        if message.flags.contains(MessageFlags::OUT_OF_BAND) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        if !message.destination.is_empty() {
            check_destination(message.destination)?;
        }
        if message.buffer.remaining() > buffer_bytes(socket, SO_SNDBUF) {
            return Err(Errno::EMSGSIZE.into());
        }
        let mut bytes = vec![0; message.buffer.remaining()];
        message.buffer.take(&kernel.user, &mut bytes)?;
        let port = self.port(kernel);
        let [is_capped, is_strict] = [NETLINK_CAP_ACK, NETLINK_GET_STRICT_CHK]
            .map(|name| socket.settings.borrow().is_on(SOL_NETLINK, name));
        for request in Request::parse_all(&bytes, self.protocol == NETLINK_ROUTE) {
            let answer = match self.protocol {
                NETLINK_AUDIT => audit::answer(kernel.credentials(), &request),
                NETLINK_SOCK_DIAG => sock_diag::answer(kernel, &request),
                _ => route::answer(kernel, &request, is_strict),
            };
            super::interfaces::pass_on_news(kernel, Some((&request, port)));
            self.deliver(kernel, socket, 0, request.replies(answer, port, is_capped)?);
        }
        kernel.notify(self.channel, Events::READABLE);
        Ok(bytes.len())
    }

    fn receive(
        &self,
        kernel: &mut Kernel,
        socket: &Socket,
        message: &mut Incoming,
    ) -> Result<usize> {
        if message.flags.contains(MessageFlags::OUT_OF_BAND) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        if let Some(errno) = self.take_error(kernel) {
            return Err(errno.into());
        }
        let mut replies = self.replies.borrow_mut();
        let (group, reply) = replies.front().ok_or(Errno::EAGAIN)?;
        let reported = message.put_datagram(&kernel.user, reply);
        let groups = group.checked_sub(1).and_then(|bit| 1_u32.checked_shl(bit)).unwrap_or(0);
        message.source = SockAddrNl { groups, ..SockAddrNl::default() }.encode();
        if socket.settings.borrow().is_on(SOL_NETLINK, NETLINK_PKTINFO) {
            message.control.put(SOL_NETLINK, NETLINK_PKTINFO, group);
        }
        if socket.settings.borrow().is_on(SOL_SOCKET, SO_PASSCRED) {
            // The kernel's own process, user and group are all zero.
            message.control.put(SOL_SOCKET, SCM_CREDENTIALS, &[0_u32; 3]);
        }
        if !message.is_peek() {
            self.unread_bytes.update(|bytes| bytes - reply.len());
            replies.pop_front();
        }
        Ok(reported?)
    }

    fn readiness(&self, _: &mut Kernel) -> Events {
        let mut events = Events::ROOM;
        events.set(Events::READABLE, !self.replies.borrow().is_empty());
        events.set(Events::ERR, self.has_overrun.get());
        events
    }

    fn take_error(&self, _: &mut Kernel) -> Option<Errno> {
        self.has_overrun.take().then_some(Errno::ENOBUFS)
    }

    fn queues(&self, _: &Kernel) -> Queues {
        let capacity = DATAGRAM_BUFFER_BYTES;
        Queues { send_capacity: capacity, receive_capacity: capacity, ..Queues::default() }
    }

    fn netlink_groups(&self) -> Option<&Cell<Option<u64>>> {
        Some(&self.groups)
    }

    fn close(&self, kernel: &mut Kernel) {
        kernel.sockets.netlink_ports.remove(&self.port.get());
    }
}
