//! Nothing can end a partition early that is laid out before the run. So where something may heal one, its
//! hosts carry it out as firewalls, which must cut the very same hops.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::HostId;
use tidelock_protocol::world::network::is_one_hop;

use super::other_side;
use crate::document::{Direction, Fault, FaultKind, Located, Words};
use crate::error::Result;
use crate::hosts::Hosts;

/// Returns one firewall for those of the `partition`'s hosts that are behind the same NAT, or behind none.
/// It names only the peers to which they hand packets, since for any other it would cut off a whole NAT.
pub fn as_firewalls(hosts: &Hosts, partition: &Fault) -> Result<Vec<Fault>> {
    let gateway = |host: HostId| hosts.all[host.index()].gateway;
    let names = |side: &[HostId]| {
        let names = side.iter().map(|host| hosts.all[host.index()].name.clone());
        Some(Located { value: Words::new(names.collect()), bytes: 0..0 })
    };
    let peers = other_side(hosts, partition)?;
    let their_nats = BTreeSet::from_iter(peers.iter().copied().filter_map(gateway));
    let mut sides = BTreeMap::<_, Vec<HostId>>::new();
    for host in hosts.select(partition.hosts.as_ref())? {
        sides.entry((gateway(host), their_nats.get(&host))).or_default().push(host);
    }
    let firewalls = sides.into_values().filter_map(|side| {
        let is_next = |peer: &HostId| is_one_hop([side[0], *peer], gateway);
        let next = Vec::from_iter(peers.iter().copied().filter(is_next));
        (!next.is_empty()).then(|| Fault {
            kind: FaultKind::Firewall,
            hosts: names(&side),
            peers: names(&next),
            direction: (partition.one_way == Some(true)).then_some(Direction::Out),
            one_way: None,
            ..partition.clone()
        })
    });
    Ok(firewalls.collect())
}
