//! Joins the host's network node to the scheduler, the platform, the trace and the sockets.

use tidelock_net::{Node, Outside};
use tidelock_protocol::Envelope;
use tidelock_protocol::record::Record;

use crate::platform::Platform;
use crate::prelude::*;
use crate::recorder::Recorder;
use crate::socket;

pub type Network = Node<'static>;

struct Port<'a> {
    now: Instant,
    platform: &'a dyn Platform,
    recorder: &'a mut Recorder,
}

impl Outside for Port<'_> {
    fn send(&mut self, envelope: Envelope, packet: &[u8]) {
        self.platform.send(envelope, packet);
    }

    #[inline(always)]
    fn record(&mut self, record: &Record) {
        self.recorder.record(self.now, record);
    }
}

fn split(kernel: &mut Kernel) -> (&mut Network, Port<'_>) {
    let port = Port { now: kernel.now, platform: kernel.platform, recorder: &mut kernel.recorder };
    (&mut kernel.network, port)
}

/// When [`advance`] is next due.
pub fn next_event(kernel: &Kernel) -> Instant {
    kernel.network.next_deadline()
}

/// Does what is due now.
pub fn advance(kernel: &mut Kernel) {
    let (network, mut port) = split(kernel);
    network.advance(port.now, &mut port);
}

/// A packet has reached the queue of the downlink.
pub fn receive(kernel: &mut Kernel, envelope: Envelope, packet: &[u8]) {
    let (network, mut port) = split(kernel);
    network.arrive(envelope, packet, &mut port);
}

/// Called after every call, timer and packet: sends what the stack has to send, and announces
/// the sockets that changed.
pub fn settle(kernel: &mut Kernel) {
    if kernel.network.stack.is_quiet() {
        return;
    }
    let (network, mut port) = split(kernel);
    network.flush(port.now, &mut port);
    while let Some((id, events)) = kernel.network.stack.next_event() {
        socket::announce(kernel, id, events);
    }
}
