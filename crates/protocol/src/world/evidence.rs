//! How a record says that a packet has met one of the faults in a link's timeline.

use core::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Chance, Conditions, World, shifted};
use crate::{HostId, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MetChange {
    /// When the change of `host`'s link came, counted from the origin of faults.
    pub since: Instant,
    pub host: HostId,
    pub effect: LinkEffect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkEffect {
    Changed(LinkPart),
    /// A partition has dropped what the host sent to this peer.
    Cut {
        peer: HostId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkPart {
    /// Its rate.
    Uplink,
    /// Its rate.
    Downlink,
    /// The delays and the chances that it adds to a path, either way.
    Path,
}

impl<'a> World<'a> {
    /// Of the changes to `host`'s link that hold at some time `during`, returns the [times](MetChange::since)
    /// of those in which `part` is not normal, or has just been put back.
    pub fn faults_of_part(
        &self,
        host: HostId,
        part: LinkPart,
        during: RangeInclusive<Instant>,
    ) -> impl Iterator<Item = Instant> + use<'a> {
        let (row, header, (from, to)) = (self.row(host), self.header, during.into_inner());
        let (changes, is_lossless) = (row.changes.of(self.conditions), self.is_lossless(from));
        let path = move |link: Conditions| {
            let loss = if is_lossless { Chance::NEVER } else { link.loss };
            (link.latency, link.jitter, loss, link.duplication, link.reordering)
        };
        let differ = move |one: Conditions, other: Conditions| match part {
            LinkPart::Uplink => one.link.up_bits_per_second != other.link.up_bits_per_second,
            LinkPart::Downlink => one.link.down_bits_per_second != other.link.down_bits_per_second,
            LinkPart::Path => path(one) != path(other),
        };
        let with_earlier = move |place: usize| {
            let earlier = place.checked_sub(1).map_or(row.first, |place| changes[place].get());
            (changes[place].get(), earlier)
        };
        let has_come = move |&(change, _): &(Conditions, _)| {
            let since = shifted(change, header.fault_origin).since;
            since <= to && since.max(from) < header.calm_from
        };
        let past = changes.len() - self.split_timeline(host, from).1.len();
        let held = (past.saturating_sub(1)..changes.len()).map(with_earlier).take_while(has_come);
        held.filter(move |&(change, earlier)| differ(change, row.first) || differ(change, earlier))
            .map(|(change, _)| change.since)
    }
}
