//! Records when a packet first meets a fault that the links' timelines hold. No host carries those out, so
//! nothing else shows that they have had an effect.

use alloc::collections::BTreeMap;
use core::ops::RangeInclusive;

use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::{LinkEffect, LinkPart, MetChange};
use tidelock_protocol::{HostId, Instant};

use super::{Node, Outside};

/// What has been recorded. A change of a link is known by its time in the world's table.
#[derive(Default)]
pub(super) struct Evidence {
    latest_changes: BTreeMap<(HostId, LinkPart), Instant>,
    /// The latest change of the host's own link in which cuts have dropped packets, and their bits.
    cuts: (Instant, u64),
}

impl Node<'_> {
    /// A packet has depended on this `part` of `host`'s link `during` that time.
    #[inline(never)]
    pub(super) fn note_use(
        &mut self,
        (host, part): (HostId, LinkPart),
        during: RangeInclusive<Instant>,
        outside: &mut impl Outside,
    ) {
        for since in self.world.faults_of_part(host, part, during) {
            let latest = &mut self.evidence.latest_changes;
            if latest.get(&(host, part)) < Some(&since) {
                latest.insert((host, part), since);
                record(MetChange { host, since, effect: LinkEffect::Changed(part) }, outside);
            }
        }
    }

    /// A packet for `peer` leaves the uplink `at` that time.
    #[inline(never)]
    pub(super) fn note_path(&mut self, peer: HostId, at: Instant, outside: &mut impl Outside) {
        let [own, other] = [self.host, peer].map(|host| self.world.conditions(host, at));
        let (since, cuts) = (own.since, own.cuts_out & other.cuts_in);
        let known = if self.evidence.cuts.0 == since { self.evidence.cuts.1 } else { 0 };
        if cuts == 0 {
            self.note_use((self.host, LinkPart::Path), at..=at, outside);
            self.note_use((peer, LinkPart::Path), at..=at, outside);
        } else if cuts & !known != 0 {
            self.evidence.cuts = (since, cuts | known);
            record(MetChange { host: self.host, since, effect: LinkEffect::Cut { peer } }, outside);
        }
    }
}

fn record(change: MetChange, outside: &mut impl Outside) {
    outside.record(&Record::Event(Event::LinkFaultMet { change }));
}
