//! Joins the host's network node to the platform and the trace.
//!
//! There is no protocol here. Sockets as guests see them are in `socket`, and TCP, IP and the link
//! are in the crate `tidelock_net`. The main loop calls the functions below to move packets.

use tidelock_net::{Node, Outside};
use tidelock_protocol::Envelope;
use tidelock_protocol::record::Record;

use crate::platform::Platform;
use crate::prelude::*;
use crate::recorder::Recorder;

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

    #[inline]
    fn records_packets(&self) -> bool {
        !self.recorder.keeps_only_events()
    }
}

fn split(kernel: &mut Kernel) -> (&mut Network, Port<'_>) {
    let port = Port { now: kernel.now, platform: kernel.platform, recorder: &mut kernel.recorder };
    (&mut kernel.network, port)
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

/// Sends what the stack has to send.
pub fn flush(kernel: &mut Kernel) {
    let (network, mut port) = split(kernel);
    network.flush(port.now, &mut port);
}
