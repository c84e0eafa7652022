//! The packets on their way to one host. It sees them by arrival time, with ties broken by
//! [`Envelope::order`]. That order doesn't depend on which worker queued a packet first.
//!
//! The queue is cold whenever a packet joins it, so that costs one store at the end of an unsorted
//! list. A turn scans the list, and sorts only what is due.

#![allow(unsafe_code)]

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use tidelock_protocol::mailbox::{Queue, split_packet};
use tidelock_protocol::{Envelope, Instant, prefetch};

use crate::packet_log::LoggedPacket;

/// A scan may pass over so many packets, and so many more for each that it takes. Beyond that a heap
/// is cheaper.
const FREE_SKIPS: usize = 128;
const SKIPS_PER_PACKET: usize = 64;
/// How many packets are prefetched before the one that is being copied.
const PACKETS_AHEAD: usize = 8;

pub struct InboundQueue {
    unsorted: Vec<LoggedPacket>,
    /// The first arrival in `unsorted`.
    first_unsorted: Instant,
    /// Most hosts never need one.
    backlog: Option<Box<Backlog>>,
    /// The scheduler need not be told of arrivals at or after this time. It already knows of an
    /// earlier event of this host's, or will learn of one when the host's turn ends.
    known_from: Instant,
    /// In a run with [bets](crate::bets): the host has been computed as if nothing more arrived before this.
    pub reached: Instant,
}

#[derive(Default)]
struct Backlog {
    /// Packets that were due, but didn't fit the inbox. They precede all others, and the first is last.
    overflow: Vec<LoggedPacket>,
    /// Packets that have many turns to wait.
    distant: BinaryHeap<Reverse<LoggedPacket>>,
}

/// The packets that a host is about to be given. The first is last.
#[derive(Default)]
pub struct Due {
    packets: Vec<LoggedPacket>,
    is_sorted: bool,
}

impl Default for InboundQueue {
    fn default() -> Self {
        Self {
            unsorted: Vec::new(),
            first_unsorted: Instant::NEVER,
            backlog: None,
            known_from: Instant::ZERO,
            reached: Instant::ZERO,
        }
    }
}

impl InboundQueue {
    /// Prefetches what [`Self::add`] will touch.
    pub fn prefetch_end(&self) {
        prefetch::lines(self.unsorted.as_ptr_range().end, 1);
    }

    /// Prefetches what [`Self::take_due`] will read first.
    pub fn prefetch_start(&self) {
        prefetch::slice(&self.unsorted[..self.unsorted.len().min(FREE_SKIPS)]);
    }

    /// Returns whether the packet arrives before any event that the scheduler knows of for this host.
    ///
    /// # Safety
    /// The packet must stay in its log for as long as it may be delivered.
    pub unsafe fn add(&mut self, packet: LoggedPacket) -> bool {
        let is_news = packet.arrival < self.known_from;
        self.known_from = self.known_from.min(packet.arrival);
        self.first_unsorted = self.first_unsorted.min(packet.arrival);
        self.unsorted.push(packet);
        is_news
    }

    /// What to tell the scheduler at the end of a turn, given the host's own next event.
    pub fn next_event(&mut self, own: Instant) -> Instant {
        self.known_from = own.min(self.next_arrival());
        self.known_from
    }

    /// The host has lowered its horizon, so new packets may precede those that didn't fit its inbox.
    pub fn requeue_overflow(&mut self) {
        for packet in self.backlog.iter_mut().flat_map(|backlog| backlog.overflow.drain(..)) {
            self.first_unsorted = self.first_unsorted.min(packet.arrival);
            self.unsorted.push(packet);
        }
    }

    /// The earliest event of which the scheduler has been told, or zero during a turn.
    pub fn first_known_event(&self) -> Instant {
        self.known_from
    }

    pub fn next_arrival(&self) -> Instant {
        let Some(backlog) = &self.backlog else { return self.first_unsorted };
        let firsts = [backlog.overflow.last(), backlog.distant.peek().map(|first| &first.0)];
        firsts.into_iter().flatten().fold(self.first_unsorted, |at, first| at.min(first.arrival))
    }

    /// All the packets, in any order.
    pub fn frames(&self) -> Vec<u8> {
        let backlog = self.backlog.iter().flat_map(|backlog| {
            backlog.overflow.iter().chain(backlog.distant.iter().map(|Reverse(packet)| packet))
        });
        // SAFETY: by the promise to `add`.
        Vec::from_iter(self.unsorted.iter().chain(backlog).map(|packet| unsafe { packet.frame() }))
            .concat()
    }

    /// Fills `due`, which is empty, with what did not fit the last inbox and what arrives before
    /// `horizon`. [`Self::deliver`] must follow.
    pub fn take_due(&mut self, horizon: Instant, due: &mut Due) {
        self.known_from = Instant::ZERO;
        let (packets, mut sorted) = (&mut due.packets, 0);
        if let Some(backlog) = &mut self.backlog {
            if !backlog.overflow.is_empty() {
                *packets = std::mem::take(&mut backlog.overflow);
                sorted = packets.len();
            }
            while let Some(first) = backlog.distant.peek_mut()
                && first.0.arrival < horizon
            {
                packets.push(PeekMut::pop(first).0);
            }
        }
        if self.first_unsorted < horizon {
            self.scan(horizon, packets);
        }
        due.is_sorted = packets.len() == sorted;
    }

    fn scan(&mut self, horizon: Instant, due: &mut Vec<LoggedPacket>) {
        // Whether a packet is due can't be predicted, so each is written to both lists.
        let before = due.len();
        due.extend_from_slice(&self.unsorted);
        let (mut taken, mut kept, mut first) = (0, 0, Instant::NEVER);
        for index in 0..self.unsorted.len() {
            let packet = self.unsorted[index];
            let is_due = packet.arrival < horizon;
            (due[before + taken], self.unsorted[kept]) = (packet, packet);
            taken += usize::from(is_due);
            kept += usize::from(!is_due);
            first =
                first.min(std::hint::select_unpredictable(is_due, Instant::NEVER, packet.arrival));
        }
        due.truncate(before + taken);
        self.unsorted.truncate(kept);
        self.first_unsorted = first;
        if kept > FREE_SKIPS + SKIPS_PER_PACKET * taken {
            let distant = &mut self.backlog.get_or_insert_default().distant;
            distant.extend(self.unsorted.drain(..).map(Reverse));
            self.first_unsorted = Instant::NEVER;
        }
    }

    /// Empties `due` into `inbox`, in order. Keeps what doesn't fit, and returns whether there is any.
    pub fn deliver<const BYTES: usize>(&mut self, due: &mut Due, inbox: &mut Queue<BYTES>) -> bool {
        let packets = &mut due.packets;
        if !due.is_sorted {
            let order = |packet| envelope_of(packet).order();
            packets.sort_unstable_by(|&a, &b| {
                b.arrival.cmp(&a.arrival).then_with(|| order(b).cmp(&order(a)))
            });
        }
        inbox.clear();
        // SAFETY: by the promise to `add`.
        while let Some(packet) = packets.pop_if(|packet| inbox.push(&[unsafe { packet.frame() }])) {
            assert!(envelope_of(packet).arrival == packet.arrival, "a packet has left its log");
            packets.iter().nth_back(PACKETS_AHEAD - 1).inspect(|ahead| ahead.prefetch());
        }
        let has_more = !packets.is_empty();
        if has_more {
            self.backlog.get_or_insert_default().overflow = std::mem::take(packets);
        }
        has_more
    }
}

/// The packet must come from a queue.
fn envelope_of(packet: LoggedPacket) -> Envelope {
    // SAFETY: by the promise to `InboundQueue::add`.
    split_packet(unsafe { packet.frame() }).expect("only whole frames are logged").0
}

impl Due {
    /// Prefetches the first packets, and returns how many bytes those have.
    pub fn prefetch(&mut self) -> usize {
        if !self.is_sorted {
            // This leaves only the ties, which can't be broken without reading the packets.
            self.packets.sort_unstable_by_key(|packet| Reverse(packet.arrival));
            self.is_sorted = self.packets.is_sorted_by(|a, b| a.arrival > b.arrival);
        }
        let first = self.packets.iter().rev().take(PACKETS_AHEAD);
        first.inspect(|packet| packet.prefetch()).map(|packet| packet.bytes()).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use tidelock_protocol::mailbox::{frame, packets};
    use tidelock_protocol::{HostId, Span};

    use super::*;
    use crate::packet_log::PacketLog;

    proptest! {
        #[test]
        fn packets_come_once_and_in_order(
            turns in prop::collection::vec(
                (prop::collection::vec((0..900_u64, 0..3_u32), 0..500), prop_oneof![1..5_u64, 1..900_u64]),
                1..12,
            ),
        ) {
            let (mut log, mut queue, mut due) = (PacketLog::default(), InboundQueue::default(), Due::default());
            let (mut plain, mut now, mut sequence) = (BTreeSet::new(), Instant::ZERO, 0);
            let mut inbox = Queue::<2000>::default();
            for (sent, step) in turns {
                for (delay, source) in sent {
                    sequence += 1;
                    let arrival = now + Span::from_nanos(delay);
                    let envelope = Envelope { arrival, sequence, source: HostId(source), destination: HostId(0) };
                    let bytes = frame(&envelope, &[0; 100], |parts| parts.concat());
                    // SAFETY: it expires when `now` has passed its arrival.
                    unsafe { queue.add(log.append(&bytes, arrival, arrival, || now).unwrap()) };
                    plain.insert(envelope.order());
                }
                now += Span::from_nanos(step);
                let mut has_more = true;
                while has_more {
                    queue.take_due(now, &mut due);
                    if step % 2 == 0 {
                        due.prefetch();
                    }
                    has_more = queue.deliver(&mut due, &mut inbox);
                    for (envelope, _) in packets(inbox.contents()) {
                        prop_assert!(envelope.arrival < now);
                        prop_assert_eq!(Some(envelope.order()), plain.pop_first());
                    }
                    prop_assert_eq!(queue.next_arrival(), plain.first().map_or(Instant::NEVER, |first| first.0));
                }
                prop_assert!(queue.next_arrival() >= now);
            }
        }
    }
}
