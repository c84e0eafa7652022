//! Putting fragmented packets together again: RFC 791 and RFC 8200, 4.5.
//!
//! There is no timer. What has waited too long is dropped when the next fragment comes, which
//! nobody can tell apart: the count of failures includes it from when it was due.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use core::net::IpAddr;

use tidelock_protocol::{Instant, Span};

use crate::Family;
use crate::collections::Ranges;
use crate::wire::{Fragment, IpHeader, has_valid_checksum};

/// Linux's `ipfrag_time` and `ipfrag_high_thresh`.
const PATIENCE: Span = Span::from_secs(30);
const MAX_BYTES: usize = 4 << 20;

/// A packet is given up once this many later ones have begun. A checksum may miss its being
/// completed by another's fragments, so it must be gone long before its identification recurs.
const MAX_PACKETS: usize = 4096;

/// The source, destination, protocol and identification.
type Key = (IpAddr, IpAddr, u8, u32);

#[derive(Default)]
struct Partial {
    bytes: Vec<u8>,
    held: Ranges,
    length: Option<usize>,
}

#[derive(Default)]
pub struct Reassembly {
    partials: BTreeMap<Key, Partial>,
    begun: VecDeque<(Instant, Key)>,
    bytes: usize,
    /// Of IPv4 and of IPv6: how many packets have been given up for their age, and for any reason.
    failures: [(u64, u64); 2],
}

impl Reassembly {
    /// Returns the whole payload, if this `piece` completes it and its checksum is right.
    pub fn add(
        &mut self,
        now: Instant,
        header: &IpHeader,
        fragment: Fragment,
        piece: &[u8],
    ) -> Option<Vec<u8>> {
        self.expire(now);
        let range =
            usize::from(fragment.offset_bytes)..usize::from(fragment.offset_bytes) + piece.len();
        if range.end > usize::from(u16::MAX) {
            return None;
        }
        let key = (header.source, header.destination, header.protocol, fragment.identification);
        let partial = self.partials.entry(key).or_insert_with(|| {
            self.begun.push_back((now, key));
            Partial::default()
        });
        if partial.bytes.len() < range.end {
            self.bytes += range.end - partial.bytes.len();
            partial.bytes.resize(range.end, 0);
        }
        partial.bytes[range.clone()].copy_from_slice(piece);
        partial.held.insert(range.start as u64..range.end as u64, |_| {});
        if !fragment.more {
            partial.length = Some(range.end);
        }
        let is_whole = partial.held.containing(0)?.end == partial.length? as u64;
        is_whole.then(|| self.remove(key)).filter(|whole| has_valid_checksum(header, whole))
    }

    /// Linux's `ReasmTimeout` and `ReasmFails`.
    pub fn failures(&self, now: Instant, family: Family) -> (u64, u64) {
        let is_v6 = family == Family::V6;
        let overdue = self.begun.iter().take_while(|(since, _)| now - *since > PATIENCE);
        let overdue =
            overdue.filter(|it| it.1.0.is_ipv6() == is_v6 && self.partials.contains_key(&it.1));
        let (overdue, (timeouts, all)) =
            (overdue.count() as u64, self.failures[usize::from(is_v6)]);
        (timeouts + overdue, all + overdue)
    }

    fn expire(&mut self, now: Instant) {
        while let Some(&(since, key)) = self.begun.front()
            && (now - since > PATIENCE || self.begun.len() > MAX_PACKETS || self.bytes > MAX_BYTES)
        {
            self.begun.pop_front();
            if self.partials.contains_key(&key) {
                let (timeouts, all) = &mut self.failures[usize::from(key.0.is_ipv6())];
                *timeouts += u64::from(now - since > PATIENCE);
                *all += 1;
            }
            self.remove(key);
        }
    }

    fn remove(&mut self, key: Key) -> Vec<u8> {
        let bytes = self.partials.remove(&key).unwrap_or_default().bytes;
        self.bytes -= bytes.len();
        bytes
    }
}
