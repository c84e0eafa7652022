//! A connection whose ends send a known stream, check what they get, and close. They act only on
//! events, as an edge-triggered program would, so a missing wake-up stalls the test.

use std::net::SocketAddr;
use std::sync::LazyLock;

use tidelock_net::{
    Error, Family, Listing, Options, Protocol, SendFlags, Shutdown, SocketId, Stack,
};
use tidelock_protocol::Instant;

use super::{Network, bound};

/// A prime, so that no misplaced segment or chunk lines up.
const PERIOD: usize = 65_521;

static PATTERN: LazyLock<Vec<u8>> = LazyLock::new(|| {
    (0..2 * PERIOD).map(|index| ((index % PERIOD).pow(2) % PERIOD) as u8).collect()
});

fn pattern(position: usize, length: usize) -> &'static [u8] {
    &PATTERN[position % PERIOD..][..length]
}

pub struct End {
    pub host: usize,
    pub socket: Option<SocketId>,
    to_send: usize,
    write_bytes: usize,
    sent: usize,
    is_shut: bool,
    pub received: usize,
    pub saw_end: bool,
}

pub struct Flow {
    pub client: End,
    pub server: End,
    listener: Option<SocketId>,
}

impl Flow {
    /// The client sends for ever.
    pub fn bulk(network: &mut Network, client: usize, server: usize, port: u16) -> Self {
        let address = network.v4(server, port);
        Self::new(
            network,
            [(client, usize::MAX), (server, 0)],
            address,
            128 << 10,
            Options::default(),
        )
    }

    /// Each end is a host, and how much it sends.
    pub fn new(
        network: &mut Network,
        ends: [(usize, usize); 2],
        address: SocketAddr,
        write_bytes: usize,
        options: Options,
    ) -> Self {
        let [mut client, server] = ends.map(|(host, to_send)| End {
            host,
            socket: None,
            to_send,
            write_bytes,
            sent: 0,
            is_shut: false,
            received: 0,
            saw_end: false,
        });
        let now = network.now;
        let stack = network.stack(server.host);
        let listener = bound(stack, Protocol::Tcp, address);
        stack.configure(now, listener, |own| *own = options);
        stack.listen(listener, 1).unwrap();
        let stack = network.stack(client.host);
        let socket =
            stack.open(if address.is_ipv4() { Family::V4 } else { Family::V6 }, Protocol::Tcp);
        stack.configure(now, socket, |own| *own = options);
        assert_eq!(stack.connect(now, socket, address), Err(Error::InProgress));
        client.socket = Some(socket);
        Self { client, server, listener: Some(listener) }
    }

    pub fn is_done(&self) -> bool {
        self.client.saw_end && self.server.saw_end
    }

    fn on_event(&mut self, now: Instant, host: usize, mut id: SocketId, stack: &mut Stack) -> bool {
        if (host, Some(id)) == (self.server.host, self.listener) {
            let accepted = stack.accept(id).unwrap().0;
            stack.close(now, id);
            (self.listener, self.server.socket, id) = (None, Some(accepted), accepted);
        }
        let end = [&mut self.client, &mut self.server]
            .into_iter()
            .find(|end| (end.host, end.socket) == (host, Some(id)));
        end.map(|end| end.pump(now, id, stack)).is_some()
    }
}

impl End {
    fn pump(&mut self, now: Instant, id: SocketId, stack: &mut Stack) {
        while self.sent < self.to_send {
            let length = self.write_bytes.min(self.to_send - self.sent);
            let result = stack.send(now, id, length, SendFlags::default(), |piece| {
                piece.copy_from_slice(pattern(self.sent, piece.len()));
                self.sent += piece.len();
                Ok(())
            });
            if would_block(result) {
                break;
            }
        }
        if self.sent == self.to_send && !std::mem::replace(&mut self.is_shut, true) {
            stack.shutdown(now, id, Shutdown::Write).unwrap();
        }
        while !self.saw_end {
            let result = stack.receive(now, id, 64 << 10, None, |piece| {
                assert!(piece == pattern(self.received, piece.len()), "at {}", self.received);
                self.received += piece.len();
                Ok(())
            });
            self.saw_end = result == Ok(0);
            if would_block(result) {
                break;
            }
        }
        if self.saw_end && self.is_shut {
            stack.close(now, id);
            self.socket = None;
        }
    }
}

fn would_block(result: Result<usize, Error>) -> bool {
    assert!(matches!(result, Ok(_) | Err(Error::WouldBlock)), "{result:?}");
    result.is_err()
}

/// Until `limit`, or until all are done.
pub fn run_flows(network: &mut Network, flows: &mut [Flow], limit: Instant) {
    let mut hosts = 0..network.nodes.len();
    while !flows.iter().all(Flow::is_done)
        && let Some(host) = hosts.next().or_else(|| network.step(limit))
    {
        let now = network.now;
        let stack = network.stack(host);
        while let Some((id, _)) = stack.next_event() {
            let is_datagrams = |it: Listing| it.id == Some(id) && !it.protocol.is_stream();
            let is_taken = flows.iter_mut().any(|flow| flow.on_event(now, host, id, stack));
            assert!(is_taken || stack.list().any(is_datagrams));
        }
    }
}
