//! The faults `new_address` and `move`, which change a host's place while its programs go on.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::network::Place;
use tidelock_protocol::{HostId, Span};

use crate::document::{Document, Fault, FaultKind, Located};
use crate::error::Result;
use crate::hosts::Hosts;

/// A host takes this many addresses in turn on the other side of the NATs than where it began.
const ADDRESSES_ELSEWHERE: u32 = 4;
const FIRST_PRIVATE: Ipv4Addr = Ipv4Addr::new(10, 64, 0, 2);
const FIRST_PUBLIC: Ipv4Addr = Ipv4Addr::new(14, 0, 0, 2);

impl Fault {
    pub(crate) fn roams(&self) -> bool {
        matches!(self.kind, FaultKind::NewAddress | FaultKind::Move)
    }
}

pub fn check(document: &Document, hosts: &Hosts, fault: &Located<Fault>) -> Result<()> {
    let is_nat = |host: &HostId| hosts.all[host.index()].written(document).nat.is_some();
    if fault.kind == FaultKind::Move && hosts.select(fault.hosts.as_ref())?.iter().any(is_nat) {
        return Err(
            fault.mistake("a NAT can't move", "name the hosts that move, or use `do: new_address`")
        );
    }
    let Some(behind) = &fault.behind else { return Ok(()) };
    let nats = hosts.select(Some(behind))?;
    if nats.is_empty() || !nats.iter().all(is_nat) {
        return Err(behind.mistake(
            "this is not a NAT",
            "name a host that has a `nat`, or leave `behind` out for none",
        ));
    }
    Ok(())
}

/// The hosts of a group move behind the NATs of a group in turn, as by a host's `behind`.
pub fn parts(hosts: &Hosts, fault: &Fault) -> Result<Vec<(HostId, HostFault)>> {
    let nats = fault.behind.as_ref().map(|names| hosts.select(Some(names))).transpose()?;
    let gap = fault.gap.map_or(Span::ZERO, |gap| gap.low.span());
    let part = |host: HostId| {
        let index = hosts.all[host.index()].index.unwrap_or(0) as usize;
        let to = match &nats {
            _ if fault.kind == FaultKind::NewAddress => Place::Same,
            Some(nats) => Place::Behind(nats[index % nats.len()]),
            None => Place::Outside,
        };
        (host, HostFault::Roam { to, gap })
    };
    Ok(hosts.select(fault.hosts.as_ref())?.into_iter().map(part).collect())
}

/// For each host that may move: addresses that no host has, nor has among its `spares`. They lie in different /24s.
pub fn addresses_elsewhere(
    document: &Document,
    hosts: &Hosts,
    spares: &BTreeMap<HostId, Vec<Ipv4Addr>>,
) -> BTreeMap<HostId, Vec<Ipv4Addr>> {
    if !document.has_orders() && document.faults.iter().all(|fault| fault.kind != FaultKind::Move) {
        return BTreeMap::new();
    }
    let secondary = document.hosts.0.iter().filter_map(|(_, host)| host.secondary_ip_addr.as_ref());
    let given = hosts.all.iter().map(|host| host.address).chain(secondary.map(|given| given.0));
    let mut taken = BTreeSet::from_iter(given.chain(spares.values().flatten().copied()));
    let of_host = |&id: &HostId| {
        let first =
            if hosts.all[id.index()].gateway.is_some() { FIRST_PUBLIC } else { FIRST_PRIVATE };
        // Each round has a place for every host, and leaves out the first two and the last of each /24.
        let (place, round_bits) =
            (id.0 / 253 * 256 + id.0 % 253, (hosts.all.len() as u32).div_ceil(253) * 256);
        let each =
            (0..).map(|round| Ipv4Addr::from_bits(first.to_bits() + round * round_bits + place));
        (
            id,
            each.filter(|&address| taken.insert(address))
                .take(ADDRESSES_ELSEWHERE as usize)
                .collect(),
        )
    };
    spares.keys().map(of_host).collect()
}
