//! The packets on their way to one host, in the order in which it is to see them.
//!
//! A bulk sender leaves long trains of packets for one host, already in order. A train stays
//! together as one allocation and one entry of the heap.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use tidelock_protocol::mailbox::{Mailbox, split_packet};
use tidelock_protocol::{Envelope, Instant};

/// Larger blocks would be mapped and unmapped by the allocator, and fall out of the cache.
const MOST_TRAIN_BYTES: usize = 60 << 10;

#[derive(Default)]
pub struct Transit {
    trains: BinaryHeap<Train>,
    /// The agenda needn't hear of arrivals from this time on: it knows, or will when the host's
    /// turn is over, of something earlier.
    known_from: Instant,
}

/// Packets for one host, in order, framed as in a mailbox.
#[derive(PartialEq, Eq)]
pub struct Train {
    /// Of the first packet that hasn't been delivered, which starts at `delivered_bytes`.
    pub head: Envelope,
    delivered_bytes: usize,
    frames: Box<[u8]>,
}

/// The earliest is the greatest, and so at the top of the heap.
impl Ord for Train {
    fn cmp(&self, other: &Self) -> Ordering {
        other.head.order().cmp(&self.head.order())
    }
}

impl PartialOrd for Train {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Train {
    /// Takes the first train off what an outbox holds.
    pub fn take(outbox: &mut &[u8]) -> Option<Self> {
        let (head, _, mut rest) = split_packet(outbox)?;
        let mut last = head;
        while let Some((next, _, after)) = split_packet(rest)
            && next.destination == head.destination
            && next.order() > last.order()
            && outbox.len() - after.len() <= MOST_TRAIN_BYTES
        {
            (last, rest) = (next, after);
        }
        let frames = outbox.split_off(..outbox.len() - rest.len())?.into();
        Some(Self { head, delivered_bytes: 0, frames })
    }
}

impl Transit {
    /// Returns whether the agenda must be told to expect it.
    pub fn add(&mut self, train: Train) -> bool {
        let is_news = train.head.arrival < self.known_from;
        self.known_from = self.known_from.min(train.head.arrival);
        self.trains.push(train);
        is_news
    }

    /// What to tell the agenda at the end of a turn, given the host's own next event.
    pub fn next_event(&mut self, own: Instant) -> Instant {
        self.known_from = own.min(self.next_arrival());
        self.known_from
    }

    pub fn next_arrival(&self) -> Instant {
        self.trains.peek().map_or(Instant::NEVER, |train| train.head.arrival)
    }

    /// Fills an inbox with what arrives before the mailbox's horizon, as far as it fits.
    pub fn deliver(&mut self, mailbox: &mut Mailbox) {
        let horizon = mailbox.order.horizon;
        self.known_from = Instant::ZERO;
        mailbox.inbox.clear();
        while let Some(mut train) = self.trains.peek_mut()
            && train.head.arrival < horizon
            && let Some((envelope, packet, rest)) =
                split_packet(&train.frames[train.delivered_bytes..])
            && mailbox.inbox.push_packet(envelope, packet)
        {
            match split_packet(rest) {
                Some((next, ..)) => {
                    (train.head, train.delivered_bytes) = (next, train.frames.len() - rest.len())
                }
                None => drop(PeekMut::pop(train)),
            }
        }
        mailbox.order.has_more_packets = (self.next_arrival() < horizon).into();
    }
}
