//! Each host's own name server. It is a program on a second, private stack, so a guest reaches it
//! with ordinary UDP and TCP, whatever its resolver library, and no port of the host's is taken.

mod message;

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cell::Cell;
use core::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use tidelock_protocol::random::Random;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, Span};

use self::message::{Transport, Zone};
use crate::collections::PacketQueue;
use crate::node::Pods;
use crate::{
    Error, Family, Outgoing, Protocol, Room, SendFlags, SocketId, Stack, drain_into, fill_from,
};

const PORT: u16 = 53;

/// How long each packet takes to get there. Answers come back at once.
const DELAY: Span = Span::from_millis(1);

pub struct Resolver {
    host: HostId,
    stack: Stack,
    datagrams: SocketId,
    listener: SocketId,
    /// What each TCP client has sent that isn't a whole query yet.
    clients: BTreeMap<SocketId, Vec<u8>>,
    /// Packets on their way here, each with its time of arrival.
    inbound: PacketQueue<Instant>,
}

impl Resolver {
    pub fn new(world: World, host: HostId) -> Box<Self> {
        let random = Random::new(world.seed(), world.name(host), "resolver");
        let address = world.zone().resolver;
        let mut stack = Stack::new(address, Ipv6Addr::LOCALHOST, random);
        let [datagrams, listener] = [Protocol::Udp, Protocol::Tcp].map(|protocol| {
            let id = stack.open(Family::V4, protocol);
            stack.bind(id, SocketAddr::new(address.into(), PORT)).expect("the port is free");
            id
        });
        stack.listen(listener, u32::MAX).expect("it is bound");
        Box::new(Self {
            host,
            stack,
            datagrams,
            listener,
            clients: BTreeMap::new(),
            inbound: PacketQueue::default(),
        })
    }

    pub fn hear(&mut self, now: Instant, packet: &[u8]) {
        self.inbound.push(now + DELAY, &[packet]);
    }

    pub fn next_deadline(&self) -> Instant {
        self.inbound.label().copied().unwrap_or(Instant::NEVER).min(self.stack.next_deadline())
    }

    /// Does what is due, and hands the answers to `host`. Returns whether a query has failed because DNS `is_failing`.
    pub fn advance(
        &mut self,
        now: Instant,
        world: World,
        moved: &BTreeMap<HostId, Ipv4Addr>,
        pods: Option<&Pods>,
        is_failing: bool,
        host: &mut Stack,
    ) -> bool {
        let (has_failed, mut packet) = (Cell::new(false), Vec::new());
        let zone = Zone { world, moved, pods, host: self.host, is_failing, has_failed };
        while self.next_deadline() <= now {
            if self.inbound.label().is_some_and(|&arrival| arrival <= now) {
                self.inbound.pop_into(&mut packet);
                self.stack.handle_packet(now, &packet);
            }
            self.stack.handle_timeout(now);
            while let Some((id, _)) = self.stack.next_event() {
                self.serve(now, id, &zone);
            }
            while self.stack.poll_transmit(now, Room::ForAll, &mut packet) {
                host.handle_packet(now, &packet);
            }
        }
        zone.has_failed.get()
    }

    fn serve(&mut self, now: Instant, id: SocketId, zone: &Zone) {
        if id == self.datagrams {
            self.serve_datagrams(now, zone);
        } else if id == self.listener {
            while let Ok((client, _)) = self.stack.accept(id) {
                self.stack.configure(now, client, |options| options.no_delay = true);
                self.serve_client(now, client, zone);
            }
        } else {
            self.serve_client(now, id, zone);
        }
    }

    fn serve_datagrams(&mut self, now: Instant, zone: &Zone) {
        let mut query = Vec::new();
        while let Ok(Some(incoming)) =
            self.stack.receive_datagram(self.datagrams, false, drain_into(&mut query))
        {
            if let Some(answer) = zone.answer(&query, Transport::Udp) {
                let outgoing =
                    Outgoing { destination: Some(incoming.source), ..Outgoing::default() };
                // A query from a port that can't be answered gets no answer.
                _ = self.stack.send_datagram(
                    now,
                    self.datagrams,
                    answer.len(),
                    outgoing,
                    fill_from(&answer),
                );
            }
            query.clear();
        }
    }

    /// Each message follows its length: RFC 1035, 4.2.2. A client that sends nonsense, or doesn't
    /// read its answers, is dropped.
    fn serve_client(&mut self, now: Instant, id: SocketId, zone: &Zone) {
        let mut pending = self.clients.remove(&id).unwrap_or_default();
        let ended = loop {
            match self.stack.receive(now, id, usize::MAX, None, drain_into(&mut pending)) {
                Ok(1..) => {}
                other => break other != Err(Error::WouldBlock),
            }
        };
        let mut rest = &pending[..];
        while let Some((length, tail)) = rest.split_first_chunk()
            && let Some((query, tail)) = tail.split_at_checked(u16::from_be_bytes(*length).into())
        {
            let Some(answer) = zone.answer(query, Transport::Tcp) else {
                return self.stack.close(now, id);
            };
            let framed = [&(answer.len() as u16).to_be_bytes(), &answer[..]].concat();
            if self.stack.send(now, id, framed.len(), SendFlags::default(), fill_from(&framed))
                != Ok(framed.len())
            {
                return self.stack.close(now, id);
            }
            rest = tail;
        }
        if ended {
            self.stack.close(now, id);
        } else {
            self.clients.insert(id, rest.to_vec());
        }
    }
}
