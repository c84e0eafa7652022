//! Putting fragmented packets together again: RFC 791 and RFC 8200, 4.5.
//!
//! There is no timer. What has waited too long is dropped when the next fragment comes, which
//! nobody can tell apart: the count of failures includes it from when it was due.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::net::IpAddr;

use tidelock_protocol::{Instant, Span};

use crate::Family;
use crate::collections::Ranges;
use crate::wire::{IpHeader, has_valid_checksum};

/// Linux's `ipfrag_time` and `ipfrag_high_thresh`.
const PATIENCE: Span = Span::from_secs(30);
const MAX_BYTES: usize = 4 << 20;
/// So many packets may be incomplete at once, however short they are.
const MAX_PARTIALS: usize = 4096;

/// A packet is given up once its source has begun this many later ones, as by Linux's `ipfrag_max_dist`. A checksum may
/// miss its being completed by another's fragments, so it must be gone long before its identification recurs.
const MAX_DISTANCE: u64 = 4096;

/// The source, destination, protocol and identification.
type Key = (IpAddr, IpAddr, u8, u32);

#[derive(Default)]
struct Partial {
    /// Its place among all packets that have begun, and among its source's.
    number: u64,
    number_at_source: u64,
    bytes: Vec<u8>,
    held: Ranges,
    length: Option<usize>,
    longest_fragment_bytes: usize,
}

/// A sender that has incomplete packets.
#[derive(Default)]
struct Source {
    begun: u64,
    partials: usize,
}

pub struct Joined {
    pub payload: Vec<u8>,
    /// With its header.
    pub longest_fragment_bytes: usize,
}

#[derive(Default)]
pub struct Reassembly {
    partials: BTreeMap<Key, Partial>,
    /// When each of those began, by its number.
    by_age: BTreeMap<u64, (Instant, Key)>,
    sources: BTreeMap<IpAddr, Source>,
    begun: u64,
    bytes: usize,
    /// Of IPv4 and of IPv6: how many packets have been given up for their age, and for any reason.
    failures: [(u64, u64); 2],
}

impl Reassembly {
    /// Returns the whole, if the fragment with this `header` and `piece` completes it and its checksum is right.
    pub fn add(&mut self, now: Instant, header: &IpHeader, piece: &[u8]) -> Option<Joined> {
        self.expire(now);
        let fragment = header.fragment?;
        let range =
            usize::from(fragment.offset_bytes)..usize::from(fragment.offset_bytes) + piece.len();
        if range.end > usize::from(u16::MAX) {
            return None;
        }
        let key = (header.source, header.destination, header.protocol, fragment.identification);
        let distance = |old: &Partial| self.sources[&header.source].begun - old.number_at_source;
        if self.partials.get(&key).map(distance) > Some(MAX_DISTANCE) {
            self.give_up(key, false);
        }
        let partial = self.partials.entry(key).or_insert_with(|| {
            let source = self.sources.entry(header.source).or_default();
            (self.begun, source.begun, source.partials) =
                (self.begun + 1, source.begun + 1, source.partials + 1);
            self.by_age.insert(self.begun, (now, key));
            Partial { number: self.begun, number_at_source: source.begun, ..Partial::default() }
        });
        if partial.bytes.len() < range.end {
            self.bytes += range.end - partial.bytes.len();
            partial.bytes.resize(range.end, 0);
        }
        partial.bytes[range.clone()].copy_from_slice(piece);
        partial.held.insert(range.start as u64..range.end as u64, |_| {});
        partial.longest_fragment_bytes =
            partial.longest_fragment_bytes.max(header.bytes() + piece.len());
        if !fragment.more {
            partial.length = Some(range.end);
        }
        let is_whole = partial.held.containing(0)?.end == partial.length? as u64;
        let Partial { bytes, longest_fragment_bytes, .. } = is_whole.then(|| self.remove(key))?;
        has_valid_checksum(header, &bytes)
            .then_some(Joined { payload: bytes, longest_fragment_bytes })
    }

    /// Linux's `ReasmTimeout` and `ReasmFails`.
    pub fn failures(&self, now: Instant, family: Family) -> (u64, u64) {
        let is_v6 = family == Family::V6;
        let overdue = self.by_age.values().take_while(|(since, _)| now - *since > PATIENCE);
        let overdue = overdue.filter(|(_, key)| key.0.is_ipv6() == is_v6).count() as u64;
        let (timeouts, all) = self.failures[usize::from(is_v6)];
        (timeouts + overdue, all + overdue)
    }

    fn expire(&mut self, now: Instant) {
        while let Some((_, &(since, key))) = self.by_age.first_key_value()
            && let is_overdue = now - since > PATIENCE
            && (is_overdue || self.partials.len() > MAX_PARTIALS || self.bytes > MAX_BYTES)
        {
            self.give_up(key, is_overdue);
        }
    }

    fn give_up(&mut self, key: Key, is_overdue: bool) {
        let (timeouts, all) = &mut self.failures[usize::from(key.0.is_ipv6())];
        *timeouts += u64::from(is_overdue);
        *all += 1;
        self.remove(key);
    }

    fn remove(&mut self, key: Key) -> Partial {
        let partial = self.partials.remove(&key).expect("the packet has begun");
        self.by_age.remove(&partial.number);
        self.bytes -= partial.bytes.len();
        let source = self.sources.get_mut(&key.0).expect("it has had this packet");
        source.partials -= 1;
        if source.partials == 0 {
            self.sources.remove(&key.0);
        }
        partial
    }
}
