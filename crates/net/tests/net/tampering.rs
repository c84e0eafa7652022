//! Two stacks in careless use, and a wire that damages what they send each other. Their own
//! packets are right in all but the damage, and so get further than any that a test makes up.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use proptest::prelude::*;
use tidelock_net::{
    Family, Options, Outgoing, Protocol, Room, SendFlags, Shutdown, SocketId, Stack,
};
use tidelock_protocol::random::Random;
use tidelock_protocol::{Instant, Span};

use crate::support::Bytes;

const STEPS: usize = 150;
/// An echo request, for the sockets that care.
static PAYLOAD: [u8; 30_000] = {
    let mut bytes = [0; _];
    bytes[0] = 8;
    bytes
};

struct Game {
    random: Random,
    now: Instant,
    family: Family,
    stacks: [Stack; 2],
    sockets: Vec<(usize, SocketId, Protocol)>,
}

fn addresses(host: usize) -> (Ipv4Addr, Ipv6Addr) {
    (
        Ipv4Addr::new(11, 0, 0, 1 + host as u8),
        Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 1 + host as u16),
    )
}

impl Game {
    fn new(seed: u64, family: Family) -> Self {
        let random = Random::new(seed, "test", "tampering");
        let stacks = [0, 1].map(addresses).map(|(v4, v6)| Stack::new(v4, v6, random.clone()));
        Self { random, now: Instant::ZERO, family, stacks, sockets: Vec::new() }
    }

    fn below(&mut self, bound: usize) -> usize {
        self.random.below(bound as u64) as usize
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())]
    }

    fn address(&mut self, host: usize) -> SocketAddr {
        let (v4, v6) = addresses(host);
        let ip: IpAddr = if self.family == Family::V4 { v4.into() } else { v6.into() };
        SocketAddr::new(ip, self.pick(&[80, 80, 80, 80, 81]))
    }

    fn options(&mut self) -> Options {
        let mut options = Options {
            reuse_address: true,
            receive_buffer_bytes: self.pick(&[None, None, Some(2304), Some(9000)]),
            max_segment_bytes: self.pick(&[None, None, Some(300)]),
            linger: self.pick(&[None, None, Some(Span::ZERO)]),
            user_timeout: self.pick(&[None, None, Some(Span::from_secs(3))]),
            defer_accept: Span::from_secs(self.pick(&[0, 0, 2])),
            keepalive: self.below(4) == 0,
            keepalive_idle: Span::from_secs(1),
            urgent_inline: self.below(4) == 0,
            cork: self.below(8) == 0,
            ..Options::default()
        };
        (options.queue_errors.v4, options.queue_errors.v6) =
            (self.below(2) == 0, self.below(2) == 0);
        options
    }

    /// A server and a client.
    fn open(&mut self) {
        use Protocol::{Ping, Raw, Tcp, Udp};
        let (server, protocol) = (self.below(2), self.pick(&[Tcp, Tcp, Tcp, Tcp, Udp, Ping, Raw]));
        for host in [server, 1 - server] {
            let (address, options) = (self.address(server), self.options());
            let stack = &mut self.stacks[host];
            let id = stack.open(self.family, protocol);
            stack.configure(self.now, id, |own| *own = options);
            self.sockets.push((host, id, protocol));
            _ = match host == server {
                true => stack.bind(id, address).and_then(|()| stack.listen(id, 1)),
                false => stack.connect(self.now, id, address),
            };
        }
    }

    fn use_a_socket(&mut self) {
        let place = self.below(self.sockets.len());
        let (host, id, protocol) = self.sockets[place];
        let (now, peer, length) = (self.now, self.address(1 - host), self.below(PAYLOAD.len()));
        let (bytes, action) = (&PAYLOAD[..length >> self.below(8)], self.below(40));
        let stack = &mut self.stacks[host];
        match (action, protocol) {
            (0, _) => stack.close(now, self.sockets.swap_remove(place).1),
            (1, _) => _ = stack.shutdown(now, id, Shutdown::Write),
            (2, _) if length % 4 == 0 => stack.disconnect(now, id),
            (3, _) => _ = stack.connect(now, id, peer),
            (4..10, Protocol::Tcp) => {
                self.sockets.extend(stack.accept(id).map(|(id, _)| (host, id, protocol)));
            }
            (10..25, Protocol::Tcp) => {
                let flags = SendFlags {
                    more: action == 10,
                    urgent: action == 11,
                    end_of_record: action == 12,
                };
                _ = stack.write_with(now, id, bytes, flags);
            }
            (25, Protocol::Tcp) => _ = stack.receive_urgent(id, false),
            (_, Protocol::Tcp) => _ = stack.read(now, id),
            (4..25, _) => _ = stack.write_datagram(now, id, bytes, Outgoing::default()),
            (25..30, _) => _ = stack.take_queued_error(id),
            _ => _ = stack.receive_datagram(id, false, |_| Ok(())),
        }
        if let Some(&(host, id, _)) = self.sockets.get(place) {
            let stack = &mut self.stacks[host];
            _ = (stack.readiness(id), stack.tcp_info(now, id), stack.list().count());
        }
    }

    fn damage(&mut self, packet: &mut Vec<u8>) {
        let place = self.below(packet.len().min(100));
        let (any, change) = (self.below(256) as u8, self.below(8));
        match change {
            0 => packet.truncate(place.max(1)),
            1..4 => packet[place] ^= 1 << (any % 8),
            4..6 => packet[place] = packet[place].wrapping_add(any % 7).wrapping_sub(3),
            _ => packet[place] = self.pick(&[0, 0xff, any]),
        }
    }

    /// A damaged copy may come before a packet, in its place, or after it.
    fn carry(&mut self, from: usize, rarity: usize) {
        let mut packet = Vec::new();
        while self.stacks[from].poll_transmit(self.now, Room::ForAll, &mut packet) {
            let mut copies = vec![packet.clone()];
            if self.below(rarity) == 0 {
                (0..=self.below(3)).for_each(|_| self.damage(&mut packet));
                copies.insert(self.below(2), packet.clone());
                copies.truncate(self.pick(&[0, 1, 2, 2]));
            }
            copies.iter().for_each(|copy| self.stacks[1 - from].handle_packet(self.now, copy));
        }
        while self.stacks[from].next_event().is_some() {}
    }

    fn wait(&mut self, span: Span) {
        self.now += span;
        self.stacks.iter_mut().for_each(|stack| stack.handle_timeout(self.now));
    }
}

proptest! {
    #[test]
    fn no_damaged_packet_breaks_a_stack_in_use(seed: u64, v6: bool, rarity in 2..20_usize) {
        let mut game = Game::new(seed, if v6 { Family::V6 } else { Family::V4 });
        for step in 0..STEPS {
            if game.sockets.is_empty() || step % 50 == 0 {
                game.open();
            }
            game.use_a_socket();
            game.carry(step % 2, rarity);
            let millis = game.pick(&[0, 1, 1, 1, 10, 10, 10, 50, 300]) * if step % 70 == 69 { 1000 } else { 1 };
            game.wait(Span::from_millis(millis));
        }
    }
}
