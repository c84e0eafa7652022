//! Packets that wait for a time. Those with the same time go on in the order in which they first came.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;

use tidelock_protocol::Instant;

use super::Flow;

/// Once packets take this much room, holds drop those whose senders can't be made to wait.
pub(super) const MAX_HELD_BYTES: usize = 64 << 20;

pub struct Held<Label> {
    pub flow: Flow,
    pub packet: Box<[u8]>,
    /// False if something else bounds such packets: their socket's buffer, or a link's rate and a delay.
    pub takes_room: bool,
    pub label: Label,
}

/// A packet's place in the order of coming.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

pub struct HeldPackets<Label> {
    by_release: BTreeMap<(Instant, Ticket), Held<Label>>,
    latest: Ticket,
    room_taken_bytes: usize,
}

impl<Label> Held<Label> {
    pub(super) fn room_bytes(&self) -> usize {
        usize::from(self.takes_room) * self.packet.len()
    }
}

impl<Label> Default for HeldPackets<Label> {
    fn default() -> Self {
        Self { by_release: BTreeMap::new(), latest: Ticket::default(), room_taken_bytes: 0 }
    }
}

impl<Label> HeldPackets<Label> {
    pub fn hold(&mut self, release: Instant, held: Held<Label>) {
        self.latest.0 += 1;
        self.hold_again(release, self.latest, held);
    }

    pub fn hold_again(&mut self, release: Instant, ticket: Ticket, held: Held<Label>) {
        self.room_taken_bytes += held.room_bytes();
        self.by_release.insert((release, ticket), held);
    }

    pub fn next_release(&self) -> Instant {
        self.by_release.first_key_value().map_or(Instant::NEVER, |(&(release, _), _)| release)
    }

    pub fn take_released(&mut self, now: Instant) -> Option<(Ticket, Held<Label>)> {
        let first = self.by_release.first_entry().filter(|first| first.key().0 <= now)?;
        let ((_, ticket), held) = first.remove_entry();
        self.room_taken_bytes -= held.room_bytes();
        Some((ticket, held))
    }

    pub fn is_full(&self) -> bool {
        self.room_taken_bytes >= MAX_HELD_BYTES
    }

    pub(super) fn room_taken_bytes(&self) -> usize {
        self.room_taken_bytes
    }

    /// Makes every packet due by `now`.
    pub(super) fn hasten(&mut self, now: Instant) {
        let all = core::mem::take(&mut self.by_release).into_iter();
        self.by_release = all.map(|((at, ticket), held)| ((at.min(now), ticket), held)).collect();
    }

    pub(super) fn count(&self) -> usize {
        self.by_release.len()
    }
}
