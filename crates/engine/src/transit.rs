//! The packets on their way to one host, in the order in which it is to see them.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

use tidelock_protocol::mailbox::Mailbox;
use tidelock_protocol::{Envelope, Instant};

#[derive(Default)]
pub struct Transit(BinaryHeap<Reverse<Packet>>);

#[derive(PartialEq, Eq)]
struct Packet {
    envelope: Envelope,
    bytes: Box<[u8]>,
}

impl Ord for Packet {
    fn cmp(&self, other: &Self) -> Ordering {
        self.envelope.order().cmp(&other.envelope.order())
    }
}

impl PartialOrd for Packet {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Transit {
    pub fn add(&mut self, envelope: Envelope, bytes: &[u8]) {
        self.0.push(Reverse(Packet { envelope, bytes: bytes.into() }));
    }

    pub fn next_arrival(&self) -> Instant {
        self.0.peek().map_or(Instant::NEVER, |packet| packet.0.envelope.arrival)
    }

    /// Fills an inbox with what arrives before the mailbox's horizon, as far as it fits.
    pub fn deliver(&mut self, mailbox: &mut Mailbox) {
        let horizon = mailbox.order.horizon;
        mailbox.inbox.clear();
        while let Some(Reverse(packet)) = self.0.peek()
            && packet.envelope.arrival < horizon
            && mailbox.inbox.push_packet(packet.envelope, &packet.bytes)
        {
            self.0.pop();
        }
        mailbox.order.has_more_packets = (self.next_arrival() < horizon).into();
    }
}
