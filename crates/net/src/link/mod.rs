//! One direction of a host's link: a wire that carries one packet at a time, and its queue.
//!
//! A packet's times on the wire are fixed when it joins the queue, so the queue holds only its
//! length. There are no bursts, and times are rounded against the packet: no span of time, however
//! short, carries more than the rate allows.
//!
//! That holds across a change of rate too. A packet crosses at one even pace, the lowest rate that is
//! in force at any moment of its crossing. If the rate is about to rise, and the packet would be
//! across sooner by starting then, it waits for the rise.
//!
//! Every queue is first in, first out, and its [`Qdisc`] decides only what is dropped. A flow's share
//! of the wire is then its share of the queue. In the fair queue, a flow may hold twice as much as is
//! free (Choudhury and Hahne's dynamic threshold, as in switches). Drops then fall on the largest
//! flows, and there is always room for a newcomer.

mod codel;
mod flow_bytes;

use alloc::collections::VecDeque;

use tidelock_protocol::packet::MTU;
use tidelock_protocol::record::{Crossing, Dropped};
use tidelock_protocol::world::network::{Qdisc, QueueLimit};
use tidelock_protocol::{Instant, Span, prefetch};

use self::codel::Codel;
use self::flow_bytes::FlowBytes;
use crate::collections::release_if_empty;

/// A lone flow may queue a quarter of a second of traffic, the classic size for a router, within
/// these bounds. The lower one takes all the fragments of the largest datagram.
const MIN_QUEUE_BYTES: u64 = 96 << 10;
const MAX_QUEUE_BYTES: u64 = 16 << 20;

/// A host keeps just enough in its own uplink's queue for the wire never to fall idle.
const LEAD: Span = Span::from_millis(2);
const LEAD_BYTES: u64 = 4 * MTU as u64;

#[derive(Clone, Copy)]
pub struct Load {
    /// Equal for the packets of one flow.
    pub flow: u64,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Wire {
    free_at: Instant,
    /// When each waiting packet starts.
    waiting: VecDeque<(Instant, Load)>,
    waiting_bytes: u64,
    flow_bytes: FlowBytes,
    /// The last packet's rate, and the lead that follows from it.
    bits_per_second: u64,
    lead: Span,
    /// One more lead beyond the last packet that found room.
    overdraft_end: Instant,
    /// Its senders wait for room.
    is_paced: bool,
    qdisc: Qdisc,
    codel: Codel,
}

impl Wire {
    pub fn new(qdisc: Qdisc) -> Self {
        Self { qdisc, ..Self::default() }
    }

    /// For senders that wait until it [has room](Self::has_room).
    pub fn paced() -> Self {
        Self { is_paced: true, ..Self::new(Qdisc::Fair) }
    }

    /// Queues a packet, unless the queue drops it. `rates_from` gives the bits a second that are in
    /// force at a time, and then each later change. No rate is zero.
    pub fn carry<Rates: Iterator<Item = (Instant, u64)> + Clone>(
        &mut self,
        now: Instant,
        load: Load,
        rates_from: impl FnOnce(Instant) -> Rates,
    ) -> Result<Crossing, Dropped> {
        let (crossing, rate) = earliest_crossing(load.bytes, rates_from(self.free_at.max(now)));
        let start = crossing.start;
        self.set_rate(rate);
        while let Some((_, left)) = self.waiting.pop_front_if(|(start, _)| *start <= now) {
            self.remove(left);
        }
        let ahead_bytes = self.waiting_bytes;
        if start > now && !self.admit(load) {
            return Err(Dropped::QueueFull);
        }
        if let Qdisc::Codel { target, interval, .. } = self.qdisc {
            // The RFC looks at the bytes behind the packet, but those have yet to come.
            let is_above = start - now >= target && ahead_bytes > MTU as u64;
            // The target is above zero, so only a packet that was admitted is dropped.
            if self.codel.drops(start, is_above, interval) {
                self.remove(load);
                return Err(Dropped::Codel);
            }
        }
        match start == now {
            true => release_if_empty(&mut self.waiting, 64),
            false => self.waiting.push_back((start, load)),
        }
        if self.has_room(now) {
            self.overdraft_end = crossing.end + self.lead;
        }
        self.free_at = crossing.end;
        Ok(crossing)
    }

    pub fn prefetch(&self) {
        prefetch::ends(&self.waiting);
    }

    /// Whether a sender that can wait should send now.
    pub fn has_room(&self, now: Instant) -> bool {
        self.free_at <= now + self.lead
    }

    /// Whether a sender that should not be kept waiting may send now. Such senders may overdraw the
    /// room by as much again, once for each time that there has been room. So they get about half of a
    /// busy wire, and can't keep it from having room again.
    pub fn may_overdraw(&self, now: Instant) -> bool {
        self.has_room(now) || self.free_at <= self.overdraft_end
    }

    /// When a waiting sender should go on: late enough to send several packets in one go.
    pub fn refill_at(&self) -> Instant {
        self.free_at - self.lead / 4
    }

    fn set_rate(&mut self, bits_per_second: u64) {
        if bits_per_second != self.bits_per_second {
            // One lead at a higher rate may be more than the queue holds now, but is soon gone.
            if self.is_paced && bits_per_second < self.bits_per_second {
                self.waiting.clear();
                self.flow_bytes = FlowBytes::default();
                self.waiting_bytes = 0;
            }
            self.bits_per_second = bits_per_second;
            let span_of = |bytes| transmission_time(bytes, bits_per_second);
            self.lead = span_of(LEAD_BYTES).max(LEAD.min(span_of(MAX_QUEUE_BYTES / 2)));
        }
    }

    /// Counts a packet that has to wait as part of the queue, unless there is no room for it.
    fn admit(&mut self, Load { flow, bytes }: Load) -> bool {
        let held_bytes = self.flow_bytes.get(flow) + bytes;
        let total_bytes = self.waiting_bytes + bytes;
        let fits = match limit_of(self.qdisc) {
            None => held_bytes <= 2 * fair_bytes(self.bits_per_second).saturating_sub(total_bytes),
            Some(QueueLimit::Packets(limit)) => self.waiting.len() < limit as usize,
            Some(QueueLimit::Bytes(limit)) => total_bytes <= limit.into(),
        };
        if fits {
            self.flow_bytes.add(flow, bytes);
            self.waiting_bytes = total_bytes;
        }
        fits
    }

    fn remove(&mut self, Load { flow, bytes }: Load) {
        self.waiting_bytes -= bytes;
        self.flow_bytes.remove(flow, bytes);
    }
}

/// The crossing that ends first, and its rate. It starts with `rates`, or where they rise.
fn earliest_crossing(
    bytes: u64,
    mut rates: impl Iterator<Item = (Instant, u64)> + Clone,
) -> (Crossing, u64) {
    let (start, mut rate) = rates.next().expect("a link always has a rate");
    let mut best = crossing_from(start, rate, bytes, rates.clone());
    while let Some((since, next_rate)) = rates.next().filter(|&(since, _)| since < best.0.end) {
        if next_rate > core::mem::replace(&mut rate, next_rate) {
            let later = crossing_from(since, rate, bytes, rates.clone());
            best = core::cmp::min_by_key(best, later, |(crossing, _)| crossing.end);
        }
    }
    best
}

/// A crossing at `rate`, or at the lowest of the `changes` that come before it ends.
fn crossing_from(
    start: Instant,
    mut rate: u64,
    bytes: u64,
    mut changes: impl Iterator<Item = (Instant, u64)>,
) -> (Crossing, u64) {
    loop {
        let end = start + transmission_time(bytes, rate);
        match changes.next() {
            Some((since, next_rate)) if since < end => rate = rate.min(next_rate),
            _ => return (Crossing { start, end }, rate),
        }
    }
}

pub(crate) fn transmission_time(bytes: u64, bits_per_second: u64) -> Span {
    Span::from_nanos((bytes * 8 * 1_000_000_000).div_ceil(bits_per_second))
}

/// The fair queue has no fixed limit.
fn limit_of(qdisc: Qdisc) -> Option<QueueLimit> {
    match qdisc {
        Qdisc::Fair => None,
        Qdisc::Fifo(limit) | Qdisc::Codel { limit, .. } => Some(limit),
    }
}

/// What the fair queue holds for all flows together.
fn fair_bytes(bits_per_second: u64) -> u64 {
    let lone_bytes = (bits_per_second / 8 / 4).clamp(MIN_QUEUE_BYTES, MAX_QUEUE_BYTES);
    lone_bytes * 3 / 2
}

/// Returns the time by which all packets that have joined a host's queues before `at` have crossed its link.
/// Their times are fixed when they join, so only a change of a link from then on has no effect before `at`.
/// `links` are the host's, in order, each with the time from which it may hold.
pub fn booked_until(
    qdisc: Qdisc,
    links: impl IntoIterator<Item = (Instant, tidelock_protocol::world::Link)>,
    at: Instant,
) -> Instant {
    let (mut until, mut ranges) = (at, [(u64::MAX, 0); 2]);
    for (since, link) in links {
        if since >= until && since > Instant::ZERO {
            break;
        }
        let rates = [link.up_bits_per_second, link.down_bits_per_second];
        for ((slowest, fastest), rate) in ranges.iter_mut().zip(rates) {
            (*slowest, *fastest) = (rate.min(*slowest), rate.max(*fastest));
            until = until.max(at + max_crossing(qdisc, *fastest) * fastest.div_ceil(*slowest));
        }
    }
    until
}

/// A packet that joins the queue of a wire with this steady rate has crossed within this time.
pub fn max_crossing(qdisc: Qdisc, bits_per_second: u64) -> Span {
    let limit_bytes = limit_of(qdisc).map_or(0, |limit| match limit {
        QueueLimit::Packets(packets) => u64::from(packets) * MTU as u64,
        QueueLimit::Bytes(bytes) => bytes.into(),
    });
    // A host's own uplink has the fair queue, whatever its downlink has.
    let bits = (limit_bytes.max(fair_bytes(bits_per_second)) + 2 * MTU as u64) * 8;
    // Each packet's own time is rounded up, and none has fewer than 128 bits.
    Span::from_nanos((bits * 1_000_000_000).div_ceil(bits_per_second) + bits / 128)
}
