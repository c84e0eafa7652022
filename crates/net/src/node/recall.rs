//! A packet's fate is drawn when it joins the uplink's queue. If a power cut, or a fault that its host
//! didn't know of yet, comes before it has left, the host *recalls* it: a notice overtakes the packet,
//! and its destination drops it before the downlink.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use tidelock_protocol::record::Dropped;
use tidelock_protocol::world::{Chance, Path};
use tidelock_protocol::{HostId, Instant, Span};

use super::Node;

#[derive(Default)]
pub(super) struct Recalls {
    /// The packets that have been sent, and may still be on the uplink. Only a host that may come to
    /// recall some keeps them.
    leaving: Option<VecDeque<Leaving>>,
    /// Those that other hosts have recalled, by source and sequence number.
    announced: BTreeMap<(HostId, u64), Dropped>,
}

pub(super) struct Leaving {
    pub left_at: Instant,
    pub destination: HostId,
    /// The host that the packet is meant for, which is not `destination` if that is an edge.
    pub peer: HostId,
    pub sequence: u64,
    pub path: Path,
}

/// For the packet's destination, which must hear of it within `latency`.
pub struct Recall {
    pub destination: HostId,
    pub sequence: u64,
    pub why: Dropped,
    pub latency: Span,
}

impl Recalls {
    #[inline]
    pub fn note(&mut self, now: Instant, packet: Leaving) {
        if let Some(leaving) = &mut self.leaving {
            while leaving.pop_front_if(|it| it.left_at <= now).is_some() {}
            leaving.push_back(packet);
        }
    }

    #[inline]
    pub fn take(&mut self, source: HostId, sequence: u64) -> Option<Dropped> {
        if self.announced.is_empty() { None } else { self.announced.remove(&(source, sequence)) }
    }

    fn recall(&mut self, mut fate_of: impl FnMut(&Leaving) -> Option<Dropped>) -> Vec<Recall> {
        let mut recalls = Vec::new();
        self.leaving.iter_mut().for_each(|leaving| {
            leaving.retain(|packet @ &Leaving { destination, sequence, path, .. }| {
                let recall = |why| Recall { destination, sequence, why, latency: path.latency };
                fate_of(packet).map(|why| recalls.push(recall(why))).is_none()
            });
        });
        recalls
    }
}

impl Node<'_> {
    /// Call it at once on a host that may lose its power, or whose faults have yet to begin.
    pub fn prepare_to_recall(&mut self) {
        self.recalls.leaving = Some(VecDeque::new());
    }

    /// Another host has recalled one of its packets.
    pub fn expect_no_packet(&mut self, source: HostId, sequence: u64, why: Dropped) {
        self.recalls.announced.insert((source, sequence), why);
    }

    /// The power has failed, so what has not left the uplink never does.
    pub fn recall_all(&mut self, now: Instant) -> Vec<Recall> {
        self.recalls.recall(|packet| (packet.left_at > now).then_some(Dropped::HostDown))
    }

    /// See [`World::with_faults_from`](tidelock_protocol::world::World::with_faults_from). Returns
    /// the queued packets that meet a partition or more loss after all.
    pub fn begin_faults(&mut self, origin: Instant) -> Vec<Recall> {
        self.world = self.world.with_faults_from(origin);
        self.recalls.recall(|packet| {
            let [path, whole_way] = [packet.destination, packet.peer]
                .map(|end| self.world.path(self.host, end, packet.left_at));
            let mut is_lost = || remaining(packet.path.loss, path.loss).happens(&mut self.fate);
            let is_cut = path.cut || whole_way.cut;
            is_cut.then_some(Dropped::Partition).or_else(|| is_lost().then_some(Dropped::Loss))
        })
    }
}

/// The further chance that makes up `whole`, for a packet that has survived `met`.
fn remaining(met: Chance, whole: Chance) -> Chance {
    let [more, left] = [whole, Chance::ALWAYS].map(|it| u64::from(it.0.saturating_sub(met.0)));
    Chance((more * u64::from(Chance::ALWAYS.0) / left.max(1)) as u32)
}
