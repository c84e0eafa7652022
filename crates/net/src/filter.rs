//! What faults do to a host's packets inside the host: a firewall drops them, and a hold-up keeps
//! them from the link for a while. Held packets leave in the order in which they were sent to each
//! peer, and are lost with the host's power.

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::vec::Vec;

use tidelock_protocol::world::strike::{Direction, Peers};
use tidelock_protocol::{HostId, Instant};

/// No more than this is held. TCP stays far below it, because nothing is acknowledged meanwhile.
const MAX_HELD_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Filter {
    /// Each with its end.
    firewalls: Vec<(Peers, Direction, Instant)>,
    holds: Vec<(Peers, Instant)>,
    /// In order of release.
    held: VecDeque<Held>,
    held_bytes: usize,
}

pub struct Held {
    release: Instant,
    pub destination: HostId,
    pub packet: Box<[u8]>,
}

/// What becomes of a packet that the stack sends.
pub enum Verdict {
    Pass,
    Held,
    NoRoom,
}

impl Filter {
    pub fn add_firewall(&mut self, now: Instant, peers: Peers, way: Direction, until: Instant) {
        self.firewalls.retain(|&(.., end)| end > now);
        self.firewalls.push((peers, way, until));
    }

    pub fn add_hold(&mut self, now: Instant, peers: Peers, until: Instant) {
        self.holds.retain(|&(_, end)| end > now);
        self.holds.push((peers, until));
    }

    /// `way` is `In` or `Out`.
    pub fn drops(&self, now: Instant, peer: HostId, way: Direction) -> bool {
        self.firewalls.iter().any(|&(peers, direction, end)| {
            now < end && peers.contains(peer) && (direction == way || direction == Direction::Both)
        })
    }

    pub fn offer(&mut self, now: Instant, destination: HostId, packet: &[u8]) -> Verdict {
        let holds = self.holds.iter().filter(|(peers, _)| peers.contains(destination));
        let release = holds.fold(now, |latest, &(_, end)| latest.max(end));
        // Packets that are released may still be waiting for the link, and none may pass them.
        if release == now && self.next_release() > now {
            return Verdict::Pass;
        }
        if self.held_bytes + packet.len() > MAX_HELD_BYTES {
            return Verdict::NoRoom;
        }
        self.held_bytes += packet.len();
        let place = self.held.partition_point(|held| held.release <= release);
        self.held.insert(place, Held { release, destination, packet: packet.into() });
        Verdict::Held
    }

    pub fn next_release(&self) -> Instant {
        self.held.front().map_or(Instant::NEVER, |held| held.release)
    }

    pub fn take_released(&mut self, now: Instant) -> Option<Held> {
        let held = self.held.pop_front_if(|held| held.release <= now)?;
        self.held_bytes -= held.packet.len();
        Some(held)
    }

    /// Returns how many packets were held.
    pub fn lose_held(&mut self) -> usize {
        self.held_bytes = 0;
        core::mem::take(&mut self.held).len()
    }
}
