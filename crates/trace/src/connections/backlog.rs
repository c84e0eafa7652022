//! Which connection an `accept` returned.
//!
//! The call's record has a hash of the address that it wrote. If it asked for none, it got the connection whose handshake
//! ended first. Where that rule may not hold, as with two ports or a full queue, the connection stays unknown.

use std::collections::VecDeque;
use std::net::SocketAddr;

use linux_raw_sys::net::{AF_INET, AF_INET6};
use tidelock_protocol::record::{DataHash, Event, Received, Record};
use tidelock_protocol::{HostId, Instant};

use super::Leg;

/// The usual sizes that programs give `accept` for an address: `sockaddr_in`, `sockaddr_in6`, Go's, and `sockaddr_storage`.
const ADDRESS_ROOMS: [i32; 4] = [16, 28, 112, 128];
/// Linux's `somaxconn`.
const MAX_WAITING: usize = 4096;
/// The length of a packet that repeats a SYN, in IPv4 and in IPv6.
const SYN_BYTES: [u16; 2] = [60, 80];

/// The connections that a host has answered, and that nobody has accepted.
pub(super) struct Backlog {
    waiting: VecDeque<Waiting>,
    /// With more than so many ready at once, their order is unknown.
    sure_length: usize,
    /// How many more `accept`s may return connections that were given up as unknown.
    in_doubt: usize,
    /// The sizes that the host's programs are known or likely to give for an address.
    rooms: Vec<i32>,
}

struct Waiting {
    leg: Leg,
    opened: Instant,
    /// The packet that ends its handshake, and when the stack gets that.
    last_step: Option<((HostId, u64), Instant)>,
}

impl Default for Backlog {
    fn default() -> Self {
        Self {
            waiting: VecDeque::new(),
            sure_length: MAX_WAITING,
            in_doubt: 0,
            rooms: ADDRESS_ROOMS.into(),
        }
    }
}

impl Backlog {
    pub fn add(&mut self, leg: Leg, opened: Instant) {
        self.waiting.drain(..self.waiting.len().saturating_sub(MAX_WAITING));
        self.waiting.push_back(Waiting { leg, opened, last_step: None });
    }

    /// A listener's queue is that short, or several listeners may share a port.
    pub fn limit_to(&mut self, length: usize) {
        self.sure_length = self.sure_length.min(length.max(1));
    }

    /// An `accept` has found nothing waiting.
    pub fn note_empty(&mut self) {
        self.in_doubt = 0;
    }

    pub fn observe(&mut self, at: Instant, record: &Record<'_>) {
        let (packet, time) = match *record {
            Record::Received(Received {
                source,
                ports,
                sequence,
                length,
                down: Some(down),
                dropped: None,
                ..
            }) => {
                let is_answered = |waiting: &&mut Waiting| {
                    let Waiting { leg, last_step, .. } = waiting;
                    let is_syn = length == SYN_BYTES[usize::from(leg.source.is_ipv6())];
                    last_step.is_none()
                        && leg.next == source
                        && leg.ports() == [ports[1], ports[0]]
                        && !is_syn
                };
                if let Some(waiting) = self.waiting.iter_mut().find(is_answered) {
                    waiting.last_step = Some(((source, sequence), down.end));
                }
                return;
            }
            Record::Event(Event::PacketKept { source, sequence }) => {
                ((source, sequence), Some(Instant::NEVER))
            }
            Record::Event(Event::PacketReleased { source, sequence }) => {
                ((source, sequence), Some(at))
            }
            Record::Event(Event::Firewalled { source, sequence }) => ((source, sequence), None),
            Record::Event(Event::PowerCut { .. }) => return *self = Self::default(),
            _ => return,
        };
        for waiting in
            self.waiting.iter_mut().filter(|one| one.last_step.is_some_and(|step| step.0 == packet))
        {
            waiting.last_step = time.map(|time| (packet, time));
        }
    }

    /// Returns the connection whose address has that `hash`, and the time of its first answer.
    pub fn take_by_address(&mut self, hash: Option<DataHash>) -> Option<(Leg, Instant)> {
        let fits = |waiting: &Waiting, room: i32| {
            forms_of(waiting.leg.destination).any(|form| Some(hash_of_accept(&form, room)) == hash)
        };
        let mut place =
            self.waiting.iter().position(|one| self.rooms.iter().any(|&room| fits(one, room)));
        if place.is_none() {
            // So many sizes would fit some connection by chance, so they are tried only on the one that is next in turn.
            let ready = self
                .waiting
                .iter()
                .enumerate()
                .filter_map(|(place, one)| Some((one.last_step?.1, place)));
            let (_, first) = ready.min()?;
            let mut others = (16..256).chain((8..=16).map(|power| 1 << power));
            self.rooms.push(others.find(|&room| fits(&self.waiting[first], room))?);
            place = Some(first);
        }
        let taken = self.waiting.remove(place?)?;
        Some((taken.leg, taken.opened))
    }

    /// The same for an `accept` that has asked for no address, and returned `now`.
    pub fn take_first(&mut self, now: Instant) -> Option<(Leg, Instant)> {
        let ready_since =
            |waiting: &Waiting| Some(waiting.last_step?.1).filter(|&since| since <= now);
        let ready = self
            .waiting
            .iter()
            .enumerate()
            .filter_map(|(place, one)| Some((ready_since(one)?, place, one.leg.source.port())));
        let ready = Vec::from_iter(ready);
        if let Some(&(_, place, port)) = ready.iter().min()
            && self.in_doubt == 0
            && ready.len() <= self.sure_length
            && ready.iter().all(|other| other.2 == port)
        {
            return self.waiting.remove(place).map(|taken| (taken.leg, taken.opened));
        }
        self.waiting.retain(|waiting| ready_since(waiting).is_none());
        self.in_doubt = (self.in_doubt + ready.len()).saturating_sub(1);
        None
    }
}

/// Returns `address` as each kind of `sockaddr` that can hold it.
pub(super) fn forms_of(address: SocketAddr) -> impl Iterator<Item = Vec<u8>> {
    let head = |family: u32| [(family as u16).to_le_bytes(), address.port().to_be_bytes()].concat();
    let (short, long) = match address {
        SocketAddr::V4(four) => (
            Some([&head(AF_INET)[..], &four.ip().octets(), &[0; 8]].concat()),
            four.ip().to_ipv6_mapped(),
        ),
        SocketAddr::V6(six) => (None, *six.ip()),
    };
    short.into_iter().chain([[&head(AF_INET6)[..], &[0; 4], &long.octets(), &[0; 4]].concat()])
}

/// The kernel reads the room, and then writes the address and its length.
fn hash_of_accept(address: &[u8], room: i32) -> DataHash {
    let written = &address[..address.len().min(room as usize)];
    let parts = [&room.to_le_bytes(), written, &(address.len() as i32).to_le_bytes()];
    parts.into_iter().fold(DataHash(0), |hash, part| hash.then(DataHash::of(part))).stored()
}
