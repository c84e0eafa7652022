//! Which of the faults in the links' timelines is behind a change that a packet has met.

use std::ops::Range;

use tidelock_protocol::world::strike::Peers;
use tidelock_protocol::world::{LinkEffect, LinkPart, MetChange};
use tidelock_protocol::{HostId, Instant};

use super::{other_side, peer_ranges};
use crate::document::{Fault, FaultKind, Located};
use crate::error::Result;
use crate::hosts::Hosts;

/// The partitions and the changes of whole links, in order of their starts.
pub struct Layout(Vec<Occurrence>);

struct Occurrence {
    /// Counted from the origin of faults.
    time: Range<Instant>,
    hosts: Vec<Peers>,
    /// Only a partition has another side.
    other_side: Vec<Peers>,
    is_one_way: bool,
    /// For each of a link's values that it sets, the part to which that belongs.
    values: [Option<LinkPart>; 7],
}

impl Occurrence {
    fn new(hosts: &Hosts, fault: &Fault) -> Result<Self> {
        let cut_off = (fault.kind == FaultKind::Partition).then(|| other_side(hosts, fault));
        let path = Some(LinkPart::Path);
        Ok(Self {
            time: fault.start()..fault.end().unwrap_or(Instant::NEVER),
            hosts: match hosts.links_of(fault)? {
                edges if fault.edge.is_some() => {
                    edges.iter().map(|id| Peers { first: id.0, end: id.0 + 1 }).collect()
                }
                named => peer_ranges(hosts, &named),
            },
            other_side: peer_ranges(hosts, &cut_off.transpose()?.unwrap_or_default()),
            is_one_way: fault.one_way == Some(true),
            values: [
                fault.bandwidth.or(fault.bandwidth_up).and(Some(LinkPart::Uplink)),
                fault.bandwidth.or(fault.bandwidth_down).and(Some(LinkPart::Downlink)),
                fault.latency.and(path),
                fault.jitter.and(path),
                fault.loss.and(path),
                fault.duplication.and(path),
                fault.reordering.and(path),
            ],
        })
    }

    fn cuts(&self, source: HostId, destination: HostId) -> bool {
        let parts = |one, other| has(&self.hosts, one) && has(&self.other_side, other);
        parts(source, destination) || !self.is_one_way && parts(destination, source)
    }
}

impl Layout {
    pub fn new<'a>(
        hosts: &Hosts,
        faults: impl Iterator<Item = &'a Located<Fault>>,
    ) -> Result<Self> {
        faults.map(|fault| Occurrence::new(hosts, fault)).collect::<Result<_>>().map(Self)
    }

    /// Whether the occurrence at `place` is behind one of the changes that are `met`, which are in order.
    /// A packet for a side that never `has_power` meanwhile would have been lost anyway.
    pub fn is_met(
        &self,
        place: usize,
        met: &[MetChange],
        has_power: impl Fn(HostId, Range<Instant>) -> bool,
    ) -> bool {
        let fault = &self.0[place];
        let is_dark = |side: &[Peers]| {
            let mut each = side.iter().flat_map(|peers| peers.first..peers.end).map(HostId);
            !side.is_empty() && !each.any(|host| has_power(host, fault.time.clone()))
        };
        if is_dark(&fault.hosts) || is_dark(&fault.other_side) {
            return false;
        }
        let later = &met[met.partition_point(|change| change.since < fault.time.start)..];
        let mut meanwhile = later.iter().take_while(|change| change.since < fault.time.end);
        meanwhile.any(|change| match change.effect {
            LinkEffect::Cut { peer } => fault.cuts(change.host, peer),
            LinkEffect::Changed(part) => (0..).zip(fault.values).any(|(value, set)| {
                set == Some(part)
                    && has(&fault.hosts, change.host)
                    && !self.is_replaced(place, value, change)
            }),
        })
    }

    /// Whether a later occurrence than that at `place` sets the same `value` at the time of `change`, and so wins.
    fn is_replaced(&self, place: usize, value: usize, change: &MetChange) -> bool {
        let mut begun =
            self.0[place + 1..].iter().take_while(|later| later.time.start <= change.since);
        begun.any(|later| {
            later.values[value].is_some()
                && change.since < later.time.end
                && has(&later.hosts, change.host)
        })
    }
}

fn has(side: &[Peers], host: HostId) -> bool {
    side.iter().any(|peers| peers.contains(host))
}
