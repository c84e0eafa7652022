//! A TCP connection that the supervisor itself makes to a server on its host, to send a request and read the answer.

use core::net::SocketAddr;

use tidelock_net::{self as net, Family, Protocol, SendFlags, SocketId, drain_into, fill_from};

use crate::prelude::*;

/// No thread waits on the socket. It is looked at after this long, and then ever less often.
const FIRST_PAUSE: Span = Span::from_millis(1);

pub struct Dialogue {
    socket: SocketId,
    unsent: Vec<u8>,
    pub received: Vec<u8>,
    pub since: Instant,
    pub next_look: Instant,
}

impl Dialogue {
    pub fn begin(kernel: &mut Kernel, server: SocketAddr, request: Vec<u8>) -> Self {
        let (since, stack) = (kernel.now, &mut kernel.network.stack);
        let socket = stack.open(Family::V4, Protocol::Tcp);
        let _in_progress = stack.connect(since, socket, server);
        Self { socket, unsent: request, received: Vec::new(), since, next_look: since }
    }

    /// Returns the connection's state, and sets the time of the next look.
    pub fn look(&mut self, kernel: &mut Kernel) -> net::State {
        if self.next_look <= kernel.now {
            self.next_look = kernel.now + FIRST_PAUSE.max(kernel.now - self.since);
        }
        kernel.network.stack.state(self.socket)
    }

    /// Sends and receives what it can. Returns whether the server has ended the connection.
    pub fn transfer(&mut self, kernel: &mut Kernel) -> bool {
        let (now, stack, socket) = (kernel.now, &mut kernel.network.stack, self.socket);
        if !self.unsent.is_empty() {
            let (length, flags) = (self.unsent.len(), SendFlags::default());
            let sent = stack.send(now, socket, length, flags, fill_from(&self.unsent));
            self.unsent.drain(..sent.unwrap_or(0));
        }
        loop {
            match stack.receive(now, socket, usize::MAX, None, drain_into(&mut self.received)) {
                Ok(1..) => {}
                other => return other != Err(net::Error::WouldBlock),
            }
        }
    }

    pub fn close(self, kernel: &mut Kernel) {
        kernel.network.stack.close(kernel.now, self.socket);
    }
}
