//! The servers that a NAT runs on its own stack, at each address under which its hosts know it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::net::{IpAddr, Ipv4Addr, SocketAddr};

use tidelock_protocol::Instant;

use super::{Nat, nat_pmp, upnp};
use crate::routing::Address;
use crate::{
    ETHERNET_INDEX, Error, Family, LOOPBACK_INDEX, Outgoing, Protocol, SendFlags, SocketId, Stack,
    drain_into, fill_from,
};

/// No request of UPnP's is nearly as long.
const MAX_REQUEST_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Services {
    /// When the NAT last booted.
    since: Instant,
    /// Inner addresses that packets on the downlink are for.
    pub wanted_at: Vec<Ipv4Addr>,
    inner_addresses: Vec<Ipv4Addr>,
    sockets: BTreeMap<SocketId, Service>,
}

enum Service {
    NatPmp,
    Discovery,
    Listener,
    /// A connection to the listener, and what has come of its request.
    Client(Vec<u8>),
}

/// Who asks what of a NAT, and when.
pub struct Asking<'a> {
    pub now: Instant,
    pub client: Ipv4Addr,
    pub request: &'a [u8],
}

impl Services {
    pub fn since(now: Instant) -> Self {
        Self { since: now, ..Self::default() }
    }

    pub fn uptime_seconds(&self, now: Instant) -> u32 {
        (now - self.since).as_secs() as u32
    }

    fn open(&mut self, stack: &mut Stack, address: (Ipv4Addr, u16), service: Service) -> SocketId {
        let is_listener = matches!(service, Service::Listener);
        let id = stack.open(Family::V4, if is_listener { Protocol::Tcp } else { Protocol::Udp });
        stack.bind(id, address.into()).expect("the address is the NAT's, and the port is free");
        if is_listener {
            stack.listen(id, u32::MAX).expect("it is bound");
        }
        self.sockets.insert(id, service);
        id
    }
}

impl Nat {
    /// Call it before the stack gets a packet.
    #[inline]
    pub fn open_services(&mut self, now: Instant, stack: &mut Stack) {
        let services = &mut self.services;
        while let Some(inner) = services.wanted_at.pop() {
            if services.inner_addresses.contains(&inner) {
                continue;
            }
            let address = Address::new(LOOPBACK_INDEX, inner.into(), 32);
            _ = stack.reconfigure(now, |routing| routing.add_address(address, false));
            if self.plan.has_nat_pmp {
                services.open(stack, (inner, nat_pmp::PORT), Service::NatPmp);
            }
            if self.plan.has_upnp {
                services.open(stack, (inner, upnp::CONTROL_PORT), Service::Listener);
            }
            if self.plan.has_upnp && services.inner_addresses.is_empty() {
                let id =
                    services.open(stack, (upnp::SSDP_GROUP, upnp::SSDP_PORT), Service::Discovery);
                stack
                    .join_group(id, upnp::SSDP_GROUP.into(), ETHERNET_INDEX)
                    .expect("it is a group");
            }
            services.inner_addresses.push(inner);
        }
    }

    /// Answers what has come.
    #[inline]
    pub fn serve(&mut self, now: Instant, stack: &mut Stack) {
        while let Some((id, _)) = stack.next_event() {
            match self.services.sockets.get(&id) {
                Some(Service::NatPmp | Service::Discovery) => self.serve_datagrams(now, stack, id),
                Some(Service::Listener) => {
                    while let Ok((client, _)) = stack.accept(id) {
                        self.services.sockets.insert(client, Service::Client(Vec::new()));
                        self.serve_client(now, stack, client);
                    }
                }
                Some(Service::Client(_)) => self.serve_client(now, stack, id),
                None => {}
            }
        }
    }

    fn serve_datagrams(&mut self, now: Instant, stack: &mut Stack, id: SocketId) {
        let mut request = Vec::new();
        while let Ok(Some(incoming)) = stack.receive_datagram(id, false, drain_into(&mut request)) {
            let (request, IpAddr::V4(client)) =
                (&core::mem::take(&mut request), incoming.source.ip())
            else {
                continue;
            };
            let inners = &self.services.inner_addresses;
            let is_near = |inner: &&Ipv4Addr| inner.octets()[..3] == client.octets()[..3];
            let inner = *inners.iter().find(is_near).unwrap_or(&inners[inners.len() - 1]);
            let (source, answers) = match incoming.destination.is_multicast() {
                true => (inner.into(), upnp::answer_search(request, inner)),
                false => {
                    let answer = self.answer_nat_pmp(&Asking { now, client, request });
                    (incoming.destination, Vec::from_iter(answer))
                }
            };
            for answer in answers {
                let to = Outgoing {
                    destination: Some(incoming.source),
                    source: Some(source),
                    ..Outgoing::default()
                };
                _ = stack.send_datagram(now, id, answer.len(), to, fill_from(&answer));
            }
        }
    }

    /// A connection carries one request, whose answer fits the send buffer.
    fn serve_client(&mut self, now: Instant, stack: &mut Stack, id: SocketId) {
        let Some(Service::Client(mut request)) = self.services.sockets.remove(&id) else { return };
        let read = stack.receive(now, id, MAX_REQUEST_BYTES, None, drain_into(&mut request));
        let may_go_on =
            matches!(read, Ok(1..) | Err(Error::WouldBlock)) && request.len() < MAX_REQUEST_BYTES;
        let answer = match stack.peer_address(id) {
            Ok(SocketAddr::V4(peer)) => {
                self.answer_upnp(&Asking { now, client: *peer.ip(), request: &request })
            }
            _ => None,
        };
        match answer {
            Some(answer) => {
                _ = stack.send(
                    now,
                    id,
                    answer.len(),
                    SendFlags::default(),
                    fill_from(answer.as_bytes()),
                )
            }
            None if may_go_on => {
                self.services.sockets.insert(id, Service::Client(request));
                return;
            }
            None => {}
        }
        stack.close(now, id);
    }
}
