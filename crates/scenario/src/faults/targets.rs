//! What a fault is aimed at within its hosts: their traffic with some peers, on some ports or in one
//! connection, or some of their files.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use tidelock_protocol::HostId;
use tidelock_protocol::world::strike::{self, Files, Flows, Peers, Ports};

use super::{other_side, peer_ranges};
use crate::document::units::{Count, Drawn};
use crate::document::{Direction, Document, Fault, FaultKind, Located, Words};
use crate::error::Result;
use crate::hosts::Hosts;

/// How many addresses a host that moves takes in turn.
const SPARE_ADDRESSES: usize = 4;
/// The least step from one of a host's addresses to the next. Those of a small scenario stay in its /24.
const MIN_SPARE_STEP: usize = 40;

impl Fault {
    /// Whether it changes whole links at a time that is known before the run. Hosts carry out all others.
    pub fn is_laid_out(&self) -> bool {
        let is_narrow = self.peers.is_some()
            || self.ports.is_some()
            || self.connection.is_some()
            || self.direction.is_some();
        (self.at.is_some() || self.every.is_some())
            && (self.kind == FaultKind::Partition || self.kind == FaultKind::Link && !is_narrow)
    }
}

/// The traffic at which a drawn fault is aimed.
pub struct Traffic {
    peers: Vec<Peers>,
    direction: strike::Direction,
    flows: Vec<Flows>,
    /// If a delay must not be added by both ends: the peers that are struck too, and the others.
    split: Option<[Vec<Peers>; 2]>,
}

impl Traffic {
    pub fn of(hosts: &Hosts, fault: &Fault) -> Result<Self> {
        let is_shared = !fault.is_set_off_by_victim();
        let peers = match &fault.peers {
            _ if fault.kind == FaultKind::Partition && is_shared => {
                peer_ranges(hosts, &other_side(hosts, fault)?)
            }
            Some(names) => peer_ranges(hosts, &hosts.select(Some(names))?),
            None => vec![Peers::ALL],
        };
        let direction = match fault.direction {
            Some(Direction::In) => strike::Direction::In,
            None if fault.one_way != Some(true) => strike::Direction::Both,
            _ => strike::Direction::Out,
        };
        let connection = fault.connection.map(|number| number.low.0 as u32);
        let flows = ports(fault)?.into_iter().map(|ports| Flows { ports, connection }).collect();
        let mut split = None;
        if fault.kind == FaultKind::Link
            && is_shared
            && fault.direction.is_none()
            && connection.is_none()
        {
            let (others, mut struck) =
                (other_side(hosts, fault)?, hosts.select(fault.peers.as_ref())?);
            struck.retain(|peer| others.binary_search(peer).is_err());
            split =
                (struck.len() > 1).then(|| [struck, others].map(|side| peer_ranges(hosts, &side)));
        }
        Ok(Self { peers, direction, flows, split })
    }

    /// What `host`, one of those that are struck, aims at.
    pub fn on(&self, host: HostId) -> Vec<(Peers, strike::Direction, Flows)> {
        let sides = match &self.split {
            Some([struck, others]) if struck.iter().any(|peers| peers.contains(host)) => {
                vec![(struck, strike::Direction::Out), (others, self.direction)]
            }
            _ => vec![(&self.peers, self.direction)],
        };
        let pairs =
            sides.into_iter().flat_map(|(side, way)| side.iter().map(move |&peers| (peers, way)));
        pairs
            .flat_map(|(peers, way)| self.flows.iter().map(move |&flows| (peers, way, flows)))
            .collect()
    }
}

/// In order, and merged where they touch.
fn ports(fault: &Fault) -> Result<Vec<Ports>> {
    let Some(words) = &fault.ports else { return Ok(vec![Ports::ALL]) };
    let parse = |word: &String| {
        let port = |Count(number)| u16::try_from(number).ok().filter(|&port| port > 0);
        let range = word.parse::<Drawn<Count>>().ok();
        let ports = range
            .and_then(|range| Some(Ports { first: port(range.low)?, last: port(range.high)? }));
        let help = "write numbers from 1 to 65535, or ranges of them: `[53, 8000..8010]`";
        ports.ok_or_else(|| words.mistake(format!("`{word}` is no port"), help))
    };
    let mut all = words.0.iter().map(parse).collect::<Result<Vec<_>>>()?;
    all.sort_by_key(|ports| ports.first);
    all.dedup_by(|next, kept| {
        let touches = next.first - 1 <= kept.last;
        kept.last = if touches { kept.last.max(next.last) } else { kept.last };
        touches
    });
    Ok(all)
}

/// The lists of patterns at which the scenario's faults may be aimed.
pub fn file_patterns(document: &Document) -> BTreeMap<Files, &Words> {
    let lists = document.faults.iter().filter_map(|fault| fault.files.as_deref());
    let of_chaos = document.chaos.iter().filter_map(|chaos| chaos.files.as_deref());
    lists.chain(of_chaos).map(|words| (Files::of(&words.0), words)).collect()
}

/// For each host that may move in some seed, by a fault or as one of the `movers`: addresses that no other host has.
pub fn spare_addresses(
    document: &Document,
    hosts: &Hosts,
    mut movers: BTreeSet<HostId>,
) -> Result<BTreeMap<HostId, Vec<Ipv4Addr>>> {
    for fault in
        document.faults.iter().filter(|fault| fault.new_address == Some(true) || fault.roams())
    {
        if let Some(fault) = hosts.without_regions(document, fault)? {
            movers.extend(hosts.select(fault.hosts.as_ref())?);
        }
    }
    if document.has_orders() {
        movers.extend(hosts.select(None)?);
    }
    if movers.is_empty() {
        return Ok(BTreeMap::new());
    }
    let secondary = document.hosts.0.iter().flat_map(|(_, host)| host.further_addresses());
    let primary = hosts.all.iter().map(|host| host.address);
    let mut taken = BTreeSet::from_iter(primary.chain(secondary.map(|given| given.0)));
    // Every host gets some, so that a host's own stay the same when other faults are left out.
    let step = hosts.all.len().max(MIN_SPARE_STEP);
    let spares = hosts.all.iter().map(|host| {
        let (own, host_mask) = (host.address.to_bits(), 0x00ff_ffff);
        let distances = (0..host_mask).step_by(step);
        let above =
            distances.map(|distance| own & !host_mask | own.wrapping_add(distance) & host_mask);
        let usable = above
            .map(Ipv4Addr::from_bits)
            .filter(|address| !matches!(address.octets()[3], 0 | 255));
        usable.filter(|&address| taken.insert(address)).take(SPARE_ADDRESSES).collect()
    });
    Ok((0..).map(HostId).zip(spares).filter(|(host, _)| movers.contains(host)).collect())
}

pub fn check(hosts: &Hosts, fault: &Located<Fault>) -> Result<()> {
    for (key, words) in
        [("ports", &fault.ports), ("files", &fault.files), ("on_hosts", &fault.on_hosts)]
    {
        if let Some(words) =
            words.as_ref().filter(|words| words.0.is_empty() || words.0.contains(&String::new()))
        {
            return Err(words.mistake(
                format!("`{key}` names nothing here"),
                "name something, or remove the key",
            ));
        }
    }
    let (ports, peers) = (ports(fault)?, hosts.select(fault.peers.as_ref())?);
    let struck = hosts.select(fault.hosts.as_ref())?;
    let has_bandwidth = fault.bandwidth.or(fault.bandwidth_up).or(fault.bandwidth_down).is_some();
    let patterns = || fault.files.iter().flat_map(|files| &files.0);
    let (message, help) = match fault.kind {
        FaultKind::Link if has_bandwidth && !fault.is_laid_out() => (
            "a bandwidth can be changed only for a whole link, and at a time",
            "put it in a `link` of its own, with `at` or `every` and only `hosts`",
        ),
        FaultKind::Link | FaultKind::Reset
            if fault.peers.is_some() && peers.len() == 1 && peers == struck =>
        {
            ("no fault strikes what a host sends to itself", "name other hosts in `peers`")
        }
        FaultKind::Truncate if fault.offset.is_some() && fault.value.bytes.is_some() => {
            ("a file is cut either at an `offset` or by some `bytes`", "remove one of the two")
        }
        FaultKind::Restart
            if fault.lasts.is_some() && fault.signal.is_none() && fault.grace.is_none() =>
        {
            ("`for` goes only with a graceful restart", "add `signal: SIGTERM`, or use `do: kill`")
        }
        _ if fault.connection.is_some_and(|number| number.low.0 == 0) => {
            ("connections are counted from 1", "write 1 for the oldest")
        }
        _ if fault.connection.is_some() && ports.len() * peer_ranges(hosts, &peers).len() > 1 => (
            "`connection` counts within one host or group of `peers`, and one range of `ports`",
            "write a fault for each",
        ),
        _ if fault.size.is_some_and(|size| size.low.0 == 0) => {
            ("no process can live within no memory", "give a size such as `256 MiB`")
        }
        _ if patterns().any(|pattern| pattern.contains(['{', '}'])) => {
            ("`files` takes no placeholders", "write `*`, which stands for any text")
        }
        _ => return hosts.select(fault.on_hosts.as_ref()).map(drop),
    };
    Err(fault.mistake(message, help))
}
