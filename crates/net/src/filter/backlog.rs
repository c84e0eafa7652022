//! The outgoing packets that holds keep, and that then wait for the uplink.
//!
//! A hold must not reach beyond its target or its time by way of the link. So connections get only as much room
//! as the link can soon make up for, and beyond that each waits for its own packet. A sender of datagrams may have
//! other peers, so it never waits for a hold, and is only *paced* as if they had left. Afterwards the backlog shares
//! the uplink with all that is new.

use alloc::collections::{BTreeMap, VecDeque};

use tidelock_protocol::packet::MTU;
use tidelock_protocol::{Instant, Span};

use super::Flow;
use super::held::{Held, HeldPackets, MAX_HELD_BYTES, Ticket};
use crate::link::transmission_time;
use crate::stack::Detained;

/// The room is one part in so many of what the link carries in a second, and for as long as packets have waited.
const SHARE_OF_LINK: u128 = 4;
const MIN_ROOM_BYTES: usize = 4 * MTU;
/// For each byte that the stack may send, the backlog sends so many. It thus shrinks even if all those join it.
const BYTES_PER_NEW_BYTE: usize = 2;
/// Datagrams that join the backlog after their hold are paced at one part in so many of the link's rate. That is less
/// than the stack may send, so they don't fill the queue that all sockets share.
const SHARE_FOR_JOINING: u64 = 4;

/// Datagrams that found no room count as not sent yet. As in the stack, only other datagrams wait for them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Sent,
    Unsent,
}

pub struct Outbound {
    priority: Priority,
    /// The connection that waits until the packet has left.
    pub sender: Option<Detained>,
}

#[derive(Default)]
pub struct Backlog {
    held: HeldPackets<Outbound>,
    released: BTreeMap<(Priority, Ticket), Held<Outbound>>,
    released_room_bytes: usize,
    unsent_count: usize,
    /// When it was last empty.
    since: Instant,
    /// The stack may send while this is above zero.
    credit_bytes: isize,
    /// The senders of datagrams, in order. Each has the bytes for which the next waits, at the rate of that time.
    paced: VecDeque<(Detained, u64)>,
    paced_until: Instant,
}

impl Backlog {
    /// Whether it takes one more segment without making its connection wait.
    pub fn has_room(&self, now: Instant, bits_per_second: u64) -> bool {
        let nanos = u128::from((now - self.since + Span::from_secs(1)).as_nanos());
        let room_bytes = u128::from(bits_per_second / 8) * nanos / 1_000_000_000 / SHARE_OF_LINK;
        let room_bytes = room_bytes.clamp(MIN_ROOM_BYTES as u128, MAX_HELD_BYTES as u128 / 2);
        self.room_taken_bytes() < room_bytes as usize
    }

    pub fn is_full(&self) -> bool {
        self.room_taken_bytes() >= MAX_HELD_BYTES
    }

    fn room_taken_bytes(&self) -> usize {
        self.held.room_taken_bytes() + self.released_room_bytes
    }

    pub fn hold(
        &mut self,
        now: Instant,
        release: Instant,
        flow: Flow,
        packet: &[u8],
        sender: Option<Detained>,
        has_room: bool,
    ) {
        if self.count() == 0 {
            (self.since, self.credit_bytes) = (now, 0);
        }
        let is_unsent = !flow.is_tcp && (!has_room || self.unsent_count > 0);
        self.unsent_count += usize::from(is_unsent);
        let priority = if is_unsent { Priority::Unsent } else { Priority::Sent };
        let (takes_room, label) = (sender.is_none(), Outbound { priority, sender });
        self.held.hold(release, Held { flow, packet: packet.into(), takes_room, label });
        self.release(now);
    }

    /// A datagram of so many `bytes` is kept from the uplink, by a hold or else by the backlog that it `joins`.
    pub fn pace(
        &mut self,
        now: Instant,
        sender: Option<Detained>,
        bytes: usize,
        joins: bool,
        bits_per_second: u64,
    ) {
        if self.paced.is_empty() {
            self.paced_until = if self.count() == 0 { now } else { self.paced_until.max(now) };
        }
        let bytes = bytes as u64 * if joins { SHARE_FOR_JOINING } else { 1 };
        match (sender, self.paced.back_mut()) {
            (Some(sender), _) => self.paced.push_back((sender, bytes)),
            (None, Some((_, earlier_bytes))) => *earlier_bytes += bytes,
            (None, None) => self.paced_until += transmission_time(bytes, bits_per_second),
        }
    }

    pub fn next_paced(&self) -> Instant {
        if self.paced.is_empty() { Instant::NEVER } else { self.paced_until }
    }

    /// Returns the sender of a datagram that would have left by `now`.
    pub fn take_paced(
        &mut self,
        now: Instant,
        bits_per_second: impl Fn() -> u64,
    ) -> Option<Detained> {
        let (sender, bytes) = self.paced.pop_front_if(|_| self.paced_until <= now)?;
        self.paced_until += transmission_time(bytes, bits_per_second());
        Some(sender)
    }

    /// Takes back a released packet, which has met another hold.
    pub fn hold_again(&mut self, release: Instant, ticket: Ticket, held: Held<Outbound>) {
        self.unsent_count += usize::from(held.label.priority == Priority::Unsent);
        self.held.hold_again(release, ticket, held);
    }

    pub fn next_release(&self) -> Instant {
        self.held.next_release()
    }

    pub(super) fn release(&mut self, now: Instant) {
        while let Some((ticket, held)) = self.held.take_released(now) {
            self.released_room_bytes += held.room_bytes();
            self.released.insert((held.label.priority, ticket), held);
        }
    }

    /// Whether released packets are waiting for the uplink.
    pub fn is_draining(&self) -> bool {
        !self.released.is_empty()
    }

    /// Whether some of those come before a new packet of `flow`, if one hold was aimed at both.
    pub fn goes_before(&self, flow: &Flow) -> bool {
        let first = self.released.first_key_value();
        first.is_some_and(|(&(priority, _), _)| priority == Priority::Sent || !flow.is_tcp)
    }

    /// Whether the next packet for the uplink is a released one, and none of the stack's.
    pub fn is_next(&self) -> bool {
        self.is_draining() && self.credit_bytes <= 0
    }

    /// The stack has sent a packet of so many bytes.
    pub fn note_new(&mut self, bytes: usize) {
        if self.is_draining() {
            self.add_credit(-(bytes as isize));
        }
    }

    pub fn take_released(&mut self) -> Option<(Ticket, Held<Outbound>)> {
        let ((priority, ticket), held) = self.released.pop_first()?;
        self.released_room_bytes -= held.room_bytes();
        self.unsent_count -= usize::from(priority == Priority::Unsent);
        self.add_credit((held.packet.len() / BYTES_PER_NEW_BYTE) as isize);
        Some((ticket, held))
    }

    fn add_credit(&mut self, bytes: isize) {
        self.credit_bytes = (self.credit_bytes + bytes).clamp(-(MTU as isize), MTU as isize);
    }

    pub(super) fn hasten(&mut self, now: Instant) {
        self.held.hasten(now);
    }

    pub(super) fn count(&self) -> usize {
        self.held.count() + self.released.len()
    }
}
