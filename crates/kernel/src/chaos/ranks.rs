//! The counts that surveys have brought from other hosts, and the [`Rank`] that they give this host.

use core::cmp::Reverse;

use tidelock_protocol::HostId;
use tidelock_protocol::world::chaos::Rank;

use super::rarity::spread;
use crate::prelude::*;

/// How many packets each host has sent, by the end of the survey and the host.
#[derive(Default)]
pub struct Surveys(BTreeMap<(Instant, HostId), u32>);

impl Surveys {
    /// Returns false unless the counts of all members have come.
    pub fn give(&self, host: HostId, rank: Rank) -> bool {
        let standing = |member: HostId| {
            let packets = *self.0.get(&(rank.surveyed_at, member))?;
            Some((Reverse(packets), spread(member.0 ^ rank.salt), member))
        };
        let bits = (0..u32::BITS).filter(|bit| rank.members >> bit & 1 == 1);
        let standings = bits.map(|bit| standing(HostId(rank.first + bit)));
        let Some(mut standings) = standings.collect::<Option<Vec<_>>>() else { return false };
        standings.sort_unstable();
        standings.get(rank.place as usize).is_some_and(|&(.., member)| member == host)
    }
}

/// A survey on `source` has ended `at` that time. If two have, every host keeps the first count.
pub fn note_survey(kernel: &mut Kernel, source: HostId, at: Instant, packets: u32) {
    if let Some(chaos) = &mut kernel.chaos {
        chaos.surveys.0.entry((at, source)).or_insert(packets);
    }
}
